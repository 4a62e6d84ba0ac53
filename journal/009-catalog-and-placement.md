# 009: The catalog, node identity and placement

## Problem

Nodes must agree on who holds each shard. But a rack restart must not depend on that agreement being
available, the same command line must work with any disk, and the traffic must suit 1,000 nodes.

## Decisions

The alternatives in this section were rejected by reasoning, not built.

**Every node stores the whole catalog.** Deltas, or only a node's own share, would be smaller. But
every node routes requests and so needs all placements anyway, and a whole copy lets any peer tell a
wiped node who it is. The copies also turned out to be a backup: after the operator override the
leader imports the newest one, by the command that also loads a new cluster's first state. The file
has 3.5 KB with 144 nodes and 26 KB with 999 (in simulation, with one short address per node).

**A copy from disk may open replicas, but not delete or initialize them.** It may be old. Those two
actions wait for one linearizable read of the catalog in the current process. A group whose only
voter is this node also waits for one round of probes, since it has no peer to poll: without that, an
old disk from a cluster's one-node days would elect itself.

**`init` has one deciding node.** A reservation protocol among the waiting nodes would need leases
and a recovery for a coordinator that dies after deciding. Instead, every join address must answer,
and the one with the lowest name decides by writing its own file. A later `init` cannot avoid that
node. With a single join address, one wiped disk would defeat the check, so that node waits until
it has been up for 3 s, in which an existing cluster probes it. If it is also cut off, `init` makes
a separate cluster with another id; three join addresses prevent that.

**A creation that loses a node is aborted and placed again.** A group is initialized only if all its
voters answer, and has taken no write yet, so new group ids are simpler than a repair.

**`cluster status` asks the nodes, not the leader.** One code path works with and without a leader,
and heartbeats carry only what the planner needs.

**Changed addresses travel in probes and expire after 10 s.** Recording them only in the catalog
deadlocks when the catalog's own nodes have all moved.

## Measurements

Requests between nodes per second, Raft excluded, in simulation with one shard replica per node:

| Nodes | With a leader (all to the leader) | Bytes/s at the leader | Without one: total | Busiest node |
|---|---|---|---|---|
| 144 | 288 | 15,388 | 723 | 235 |
| 999 | 1,998 | 111,910 | 5,140 | 1,660 |

Real processes, release build, 5,000 small items, single runs on a heavily loaded machine:

| | 4 nodes | 27 nodes |
|---|---|---|
| `cluster init` | 0.52 s | 0.54 s |
| Create a collection (4 and 9 shards) | 0.36 s | 0.40 s |
| Ready after kill -9, disk intact | 0.14–0.15 s | |
| Ready with an empty disk | 0.21–0.30 s | |
| All ready after a simulated reboot of all | | 0.62 s |

A run of 144 processes on 16 cores that were already saturated **failed**: `init` took 11 s, the
catalog kept no leader, and creating a collection timed out. The load average reached 760. An idle
node then used 2.8% of a core, and its 16 polling index threads woke five times as often as its async
runtime. Whether overload alone explains the failure was not established.

## Bugs found

- **A deleted collection kept acknowledging writes.** Found by the audit on real processes. Two of a
  shard's three replicas were cut off from the catalog; the collection was deleted and created again;
  the old group still had a majority and answered under the name. Deletion waited only for
  *reachable* nodes. Now a tombstone reserves the name until no shard can have a majority. A node
  counts once it has deleted its replica, not once it has heard of the deletion, because until then
  it still acknowledges a leader's entries.
- **Replacing disks in turn, each after `/readyz`, wiped the whole catalog.** Readiness ignored the
  catalog replica, so that it would not depend on the catalog, and a node without shards was ready
  before that replica had rejoined. Suspected in review and reproduced in simulation. Readiness now
  waits for it, for at most 3 s.
- An administrative request in a node's first moments was refused as "not joined". It now waits up
  to 1 s.
