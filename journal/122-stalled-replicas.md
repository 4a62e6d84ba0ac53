# 122: Stalled replicas and saturated survivors

## Problem

`failover` was valid in three of six runs, at a third of its earlier query rate (journal 110). With two
cores for each node it was mostly invalid.

All runs here use 16 cores of a 32-core AMD EPYC virtual machine, without LTO. The other cores were
saturated by builds, and the host took up to 2 of our cores. A throwaway build switched each change on
and off in one loaded cluster, and logged hedges, queue waits and CPU for every 100 ms.

## The tail

| Observation | Cause | Change |
|---|---|---|
| A paused node kept getting up to 200 reads in 100 ms | Its latency estimate decayed while it was avoided. With the squared weight of 108, it then won every choice until the first hedge. | A silent node is pinged, and gets no read until it answers. The wait for a replica's next response also counts as its latency. |
| With a slow follower, the p99 was several times the median | The hedge delay is four mean latencies, so it grows with the queues of the healthy replicas. | A replica that answers nothing for four usual waits has stalled. Its reads are hedged at once, and need no permit. |
| A median of 12 ms beside a p99 of 134 ms, and hedges for 45% of the reads | Direct reads (090) overtook those in the lane, and kept the mean latency low. | One batch of the lane precedes each direct read. |
| Up to 40% of a node's queries ran on blocking threads | Costs were wall time, so one preemption made a class look slow. | Lanes measure CPU time. A direct sample is capped, since that clock is a system call. |
| In 2 of 40 pauses of the leader, only one follower answered token reads | By the code, a commit notice in flight blocked the next entry until the follower's fsync ended. | Appends are pipelined behind such a notice. The 40 pauses were not repeated. |

The first four changes together, alternating, with 1 M rows, two cores for each node, 14,000 queries/s
and phases of 3 s. They were not timed separately.

| | Capacity, queries/s | Token p99, paused leader, ms | Slow follower, ms |
|---|---|---|---|
| Without | 20,700, 17,300 | 98, refused | 30, 58 |
| With | 26,200, 20,900, 20,000 | 102, 23 | 21, 22 |

A limit of 32 reads in flight to a failed replica was built first. It bounds the harm, but with a rack
down, a query of 16 shards would still often include one such read.

The 102 ms is the second after the election. Delayed reads, 450 ms of writes and a save arrive together,
and the index threads take up to 0.7 of the two cores.

## The rate

**We suspected the batching of 108, and it explains only about a tenth.** Capacity of two four-core
replicas with 1 M rows, in thousands of queries/s, alternating:

| Variant | One tenant | 188 tenants |
|---|---|---|
| As before | 39.1, 38.0 | 61.8, 45.4, 48.7 |
| Batches of at most 8 calls | 35.3, 38.0 | |
| No batching | 41.4, 41.3 | |
| Neither batching nor latency weights | 43.3, 43.6 | |
| **Batching only above 15% overhead** | | 60.8, 55.5, 57.4 |

The overhead is the share of the node's cores that the kernel and other processes use. It is mostly 2 to 14%
here, and was over a third on the tunneled network of 107, where the change was not measured. The
latency estimate now covers eight round trips instead of eight responses, so that it does not oscillate.

The rest is the cost of a query. At 3 M rows it took 200 µs on this busy machine, 240 µs beside the
writes, and about a tenth more on a node that had restarted and mapped its files. It also drifts. Within
two minutes it rose by a third, while the index's time stayed at 32 to 37 times that of protobuf. So the
machine had probably slowed.

## Runs

`raftvec-bench compare failover` with 3 M rows, four cores for each node, and the tracing above.
"Refused" means that over 1% of the token queries failed.

| Build, seed | Tenants | Queries/s | Writes resume: killed, paused, ms | Token p99: killed, paused, slow, ms | Valid |
|---|---|---|---|---|---|
| Before (1fdc312), 61 | 1 | 17,525 | 101, 483 | 21, 68, 34 | no |
| 6d75656, 61 | 1 | 20,461 | 27, 428 | 21, 28, 98 | no |
| | 1 | 13,072 | 43, 435 | 19, 34, 45 | yes |
| | 1 | 11,440 | 27, 445 | 73, 25, 29 | no |
| About a73634d, with the batching change, 62 | 1 | 18,900 | 39, 446 | 22, 174, 53 | no |
| | 1 | 15,886 | 37, 433 | 16, refused, refused | no |
| | 1 | 15,541 | 26, 436 | 8, 49, 27 | yes |
| The same, 63 | 188 | 44,508 | 20, 418 | 13, 14, 11 | yes |
| | 188 | 43,124 | 17, 418 | 10, 8, 7 | yes |

A third run with 188 tenants was stopped for lack of time. The whole scenario was not run with two cores.

**With one tenant the query target is still missed, in four of six runs.** Both survivors were saturated
in each miss, because a query cost 40 to 60% more than when the capacity was measured. That is
**unexplained**. A busy host fits the profiles, but not that the change always had the same direction.

| Other suspect | Test |
|---|---|
| An open loop, with its staleness probes, costs more | At 1 M rows, two replicas carried 90% of their capacity with a p99 of 12 to 22 ms, in five phases of 3 s. |
| Restarted nodes search files in small pages | Capacity fell by at most 4% at 1 M rows. The cost rose by about a tenth at 3 M. |
| Margins grow as the calibration ages | The index's share did not grow over 240,000 writes. The margins themselves were not logged. |

## Single upserts and the request path

Neither was improved. Both profiles have 1 M rows in 188 tenants.

- Single upserts take 13 ms, although an idle fsync takes 0.5 ms. Index threads use 62% of the cores and
  the runtime's threads 22%. With no idle core, Linux wakes the runtime's threads and the log writer on
  the same one: over two thirds of their wait for a core is behind each other. `SCHED_IDLE` for two of
  the four index threads raised the rate from 12,000 and 14,700 to 16,700 and 18,200. It was not adopted,
  because queries could starve such a thread while it holds a lock.
- Pipelining behind every request gave 16,000 and 14,100 against 13,800 and 13,900.
- In `search`, the request path and the kernel take about a quarter of the CPU, and no function of it
  over 1.4%. The batching change, ReadIndex rounds 3 ms apart, and a direct wait of 20 ms each changed
  the CPU per query by 2% or less, in three alternating runs.
