# 097: Growth to 1,000 nodes

## Problem

In entry 075, 144 idle nodes took three of eight cores, and the run was invalid on latency. Nothing
larger had run. All machines here are AMD EPYC virtual machines.

## What the first run had measured

- **Memory was full.** A repetition used all 31 GB. Each node sized its thread pools for eight cores and
  held 229 MB, of which 217 MB were huge pages. With `--cores-per-node 2`, as in the deployment, it
  held 117 MB. Without huge pages and with eight cores, it held 107 MB.
- **The restart time was the harness's.** It started nodes in sequence, so at 432 nodes the first
  waited 7.6 s for their peers. Started in parallel, the same build took 3.1 s.

## Costs that grew faster than the cluster

These were found by reading. None stopped 999 nodes on loopback, where a message is cheap.

| Cost | Change | Gain |
|---|---|---|
| Each change and each registration sent the whole catalog | The missing commands, with a digest of the result | Creating a one-shard collection on 144 simulated nodes: 7,457 to 581 bytes for each node |
| While a collection was created, every node sent 20 heartbeats/s | Only a changed report is sent early | Not measured |
| Without a catalog leader, every node probed the same few nodes twice a second | The interval grows with the node count | Not measured |
| The planner searched all nodes for each group without a leader | An index of reported leaders | Not measured |

A digest is needed because a catalog log that has lost entries can reuse a version. A whole state
repaired that silently, and a delta would not.

## Constants

| Change | Gain for each idle node |
|---|---|
| Index workers poll every 200 ms instead of 20 ms after 3 idle seconds | 1.9 to 0.2 ms of CPU per second |
| The snapshot policy no longer locks every tenant's table five times a second | It was 4% of the busy samples at 9,000 tenants |
| The leader's periodic ReadIndex round replaces its heartbeats | By count, 20 of a shard's 48 calls per second |
| An unchanged catalog heartbeat is sent every second | 2 to 1 requests per second |
| One disk health timer for each node instead of each replica | Not measured alone |
| Connections between nodes that share no group close when idle | 34 to 14 sockets |

Three alternating pairs with 144 nodes on 8 cores gave 0.0124, 0.0120 and 0.0122 cores before, and
0.0090, 0.0079 and 0.0071 after. A full restart took 0.89, 0.93 and 1.07 s before, and 1.26, 0.88 and
1.12 s after.

Rejected without being built: a slower ReadIndex refresh on followers, which shortens the time that
token reads survive an election, and stopping the heartbeats of idle groups, which needs a second
failure detector. The remaining profile is flat: about 100 thread wakeups per second of 55 µs each.

## Growth

`scale --nodes N --shards N/3 --rows 100N --tenants N --cores-per-node 2 --query-rate 20 --outages cluster`,
on 16 cores of a busy 32-core machine, with data on tmpfs. One run each, all valid. Before is `9b86479`,
and after is `9052aa3`. The maximum is the catalog leader's.

| Nodes | Build | Idle cores, mean / max | Resident MB | Sockets | Catalog requests/s | kB/s | Full restart, s |
|---|---|---|---|---|---|---|---|
| 144 | before | 0.013 / 0.055 | 66 / 83 | 34 / 296 | 283 | 21 | 1.3 |
| 144 | after | 0.007 / 0.030 | 66 / 83 | 14 / 157 | 142 | 11 | 1.2 |
| 432 | before | 0.011 / 0.087 | 70 / 107 | 33 / 872 | 864 | 66 | 3.1 |
| 432 | after | 0.006 / 0.052 | 70 / 95 | 14 / 449 | 449 | 34 | 3.7 |
| 999 | before | 0.011 / 0.158 | 73 / 155 | 35 / 2,008 | 1,981 | 152 | 3.3 |
| 999 | after | 0.007 / 0.100 | 71 / 151 | 14 / 1,013 | 1,007 | 77 | 3.7 |

Restart time and memory did not improve. About 22 MB of each resident set is the shared binary. The
catalog leader's load is still linear in the node count, and that node also hosts shard replicas.

## 144 nodes under load

`scale --rows 1500000 --cores-per-node 2`, at the default 250 queries/s. Every run was correct. The
figures are the p99 in ms of the slowest affected shard after the nodes return.

| Build | Cores | Data | One node | Rack | Empty rack | Paused rack | Valid |
|---|---|---|---|---|---|---|---|
| `9b86479` | 8 | disk | 10 | 45 | 120 | 420 | no |
| `4942614` | 8 | disk | 7 | 23 | 83 | 14 | no |
| `4942614` | 8 | tmpfs | 6 | 28 | 62 | 20 | no |
| `77ea98a` | 8 | tmpfs | 4 | 13 | 49 | 18 | yes |
| `77ea98a` | 16 | tmpfs | 4 | 12 | 18 | 13 | yes |
| `77ea98a` | 16 | tmpfs | 4 | 8 | 17 | 17 | yes |

Entry 098 explains the paused rack. For the empty rack we suspected the one shared disk, but tmpfs did
not make the run valid. Sixteen nodes load 490 MB at once beside 128 others, and eight cores are
marginal for that.

## Leadership after a rack returns

With 18 nodes and 2,000 queries/s, two leaderships moved back 30 s after the return. The new leaders
logged about 1.5 ms without a leader, and the p99 of the seconds around that was 2 to 7 ms, against 2 to
6 ms otherwise. Nothing was changed.

## Placement of large tenants

A model of the client's rule, not a measurement: 150 M rows, 9,000 Zipf tenants, 48 shards, and queries
in proportion to size. Medians of 100 seeds, with the worst in parentheses.

| Declarations | Largest shard over the mean | Queries that reach the hottest shard | Shard requests per query |
|---|---|---|---|
| From 250,000 rows, largest first | 1.24 (1.37) | 12.1% (12.5%) | 3.4 |
| The same in random order | 1.27 (1.46) | 13.6% (17.1%) | 3.4 |
| From 1 M rows | 1.49 (2.03) | 12.5% (13.1%) | 3.4 |
| From 50,000 rows | 1.09 (1.20) | 11.9% (12.2%) | 3.4 |
| From 250,000 rows, with 2 M rows for each shard instead of 1 M | 1.30 (1.53) | 11.7% (12.2%) | 2.0 |

Every shard of the largest tenant sees all its queries, 10.3% of the total, so a better placement could
gain at most 15%. The imbalance in size comes from the tenants that are not declared.
