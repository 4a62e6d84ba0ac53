# 2000: Why a burst of writes failed queries

## Problem

3 s of 40,000 writes/s at 80% of the capacity failed 716, 3,260 and 0 queries, although [writes wait for queries](1640-write-admission.md).

## Where a node's time goes

`overload` at an eighth of its size: three nodes of one core, 560,000 rows in 6 shards, and 5,000 writes/s in the burst. A throwaway build of a6428ad0 logged each
thread's CPU time and each kind of wait every 250 ms. The 32-core virtual machine was loaded, and **one core's speed varied by a factor of two within seconds**,
so the shares are more reliable than any count of failures. The node was saturated in both columns.

| One node | Ordinary writes | At the budget's floor |
|---|---|---|
| Applied entries per second | 35 | 125 |
| Searches, % of the core | 60 | 32 |
| Apply, with the insertion into cells, % | 1.5 | 8 |
| Log thread, % | 1.5 | 6 |
| Index threads, with payload indexes, % | 3 | 2 to 3 |
| Saves, % | under 1 | under 1 |
| Mean wait of the reads that wait for the log, ms | 5 to 8 | 8 to 12; 65 in the worst 250 ms |
| Mean and longest wait for a thread, ms | 13, 110 | 25, 290 |

The rest is the runtime's: sockets, TLS, Raft, and decoding. There were two causes.

**1. The floor was three times too high.** It assumed 200 µs for an entry, so that 4 MB/s would take a tenth of a core. 90 more entries a second took over a quarter of it from
the searches, about 3 ms each in that slow period. Apply and the log explain 1.2 ms; the remainder was not profiled. A node at 80% has a fifth to spare, so the budget could not stop the backlog.

**2. The busiest tenants waited for the whole backlog,** and reached the 125 ms at which refusals begin while the mean wait was 25 ms. [Journal 2001](2001-order-of-work.md) changes that.

Index work stayed deferred at its 5%, and no replica's became due. **One queue for all background work would therefore gain nothing here,** and was not built.

## Options

| Option | |
|---|---|
| A lower constant floor | The ordinary writes of `peak` need 1 MB/s for each core at 128 dimensions, and over 4 at 768. A query overload would delay them by seconds. |
| A greater cost for each entry | Group commit makes small entries cheap exactly when they are frequent, so no constant fits. |
| Release paced writes together, for fewer fsyncs | At the floor, a shard has one entry in 50 ms. |
| **1.5 times the node's usual rate, from 1 to 4 MB/s for each core** | It protects the writes that the node had before, which is the floor's only purpose. |

Only the last was built. The usual rate cannot rise while the budget exists, or a lasting burst would raise its own floor.

A low floor makes the controller matter, which had mostly stayed on the floor. One batch of 24 queries waits 3 ms on average, so a target of 4 ms was exceeded on nodes with spare time, and
each excess cost 30%. The target is now 6 ms, and the step follows the ratio of the delay to it.

## Results

The same small cluster, with the first version of the new order of work in every row. Each row is one run.

| Floor | Failed queries in each burst |
|---|---|
| 4 MB/s, with the old order and controller | 19,517, 17,082. The base load alone overloaded the nodes in that period. |
| 1.5 MB/s, in the same run | 3,542 |
| Usual rate (1.9 MB/s), alternating with the next row | 0, 557 |
| 4 MB/s | 0, 0 |

**These runs do not show the floor's gain;** [journal 2003](2003-overload-in-small.md) has later ones. In the burst with 557 failures, searches took twice as long for 250 ms. The model in `write_budget.rs`, with the measured cost,
keeps the queries' wait under 20 ms; the old floor exceeds its spare time by arithmetic.
