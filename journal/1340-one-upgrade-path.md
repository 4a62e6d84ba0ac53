# One upgrade path

## Problem

Release 0.3.0 could run beside 0.1.0 and 0.2.0, and four known wrong answers needed one of their programs: a keyed retry
that applied twice, an edit that applied in part, a retry that got 400, and a restore beyond a follower's memory. The nodes
lacked the information to repair any of them. A rolling upgrade is now supported from 0.3.0 only. Old data must still open.

## Nodes

At cluster version 3 or greater, an old node already exits. Versions 1 and 2 were the open case.

| Option | Result |
|---|---|
| Answer old nodes as at version 3 | Rejected from reading the code. That answer poses as the catalog leader so that the caller exits. One upgraded node would have stopped a serving cluster. |
| Stay up and ignore old nodes | Raft's messages do not name the sender's release, so the node would still replicate with them and could lead a shard that refuses every write. |
| **The new node exits** | It asks its peers for their status before it opens a replica, and every second until the version is 3. With real 0.1.0 and 0.2.0 nodes it exited, and the old binary then served from the same disk. |

Below version 3 no shard serves and no collection is created. That one check replaced the version gates of the client, the
HTTP routes, the backup commands and the write path. The catalog, the planner and `cluster recover` still work at versions 1
and 2, because a node can be lost during the full stop, and the version rises only once it has been replaced.

## Proxies and Rust clients

No release sends its version, and all three use the same tonic, so the user agent is equal.

| Evidence | Result |
|---|---|
| `follows_dependencies` without `layout_epoch` | A wrong guess: 0.2.0 sets it only on requests for all tenants. |
| **A route without `layout_epoch`** | 0.3.0 always sets it, and earlier releases never do. The manual tells other gRPC clients to leave the route unset. |

One case remains. With an API key that is limited to tenants, a proxy of 0.2.0 forwards a keyed write without a route. That
request is byte for byte what a plain gRPC client may send, so it is accepted, and a node routes it. An edit is then checked on
all shards. A retry that adds or drops the tenant header has another id, as it did in 0.2.0. All reads of that proxy fail.

## Commands

| Command | Evidence |
|---|---|
| `backup` of 0.1.0 | `PinSnapshot`, which now only refuses. Deleting the call would have given `UNIMPLEMENTED` and no advice. |
| `backup` of 0.2.0 | No `verifies_shard_count` |
| `backup` of 0.3.0, at version 4 | No `max_cluster_version`. It cannot decode the tagged shard state, and reported the snapshot as damaged. |
| `restore` of both | `max_item_version` is 0. The preceding `CreateCollection` has no evidence, so a hidden collection remains. The new command resumed it in the test. |

## Tests

CI built 0.1.0 and 0.2.0 for the replay tests. Each release now has an archive of three killed nodes, about 60 kB: one has the
whole log and no shard snapshot, and two have the release's own snapshots. The new build starts on all three, and their
digests must agree. The client refuses a cluster of version 1 or 2, so those two archives were written through a connector that
reported version 3 to it.

0.3.0 does not compile without optimization: a future exceeds the recursion limit. The build script raises that limit.
