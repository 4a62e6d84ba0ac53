# 2280: The returned node is the busiest

**Problem.** `peak` survives a rack's loss, and fails queries in the first seconds of its return ([2110](2110-peak-with-full-scans.md)). That entry suspected work on the survivors.
**At a quarter of the size, a return with disks costs the survivors nothing. The returned node saturates instead.** Three causes are removed.

## Method

`peak --nodes 6 --racks 6 --cores-per-node 1 --shards 12 --rows 750000 --tenants 2250 --declare-tenants --clients 2 --write-rate 1000 --backfill-rate 500 --phase-s 4`, on eight cores of a
32-core virtual machine (Intel Xeon) whose other cores were busy, in a release build without LTO. A script read each thread's CPU time every 500 ms. A throwaway build logged the jobs of each kind,
and switched the changes between the outages of one cluster, in turn. The machine has no instruction counters. No answer was incorrect.

## Where the time goes

CPU time in % of a core at 9,000 queries/s, in three reboots and three empty returns. The latter have the first two changes below.

| | The 2.5 s before the start | The 1.5 s after it | The 3.5 s after the node serves |
|---|---|---|---|
| Survivors, return with disks | 73, 76, 75 | 75, 73, 75 | 64, 64, 64 |
| Survivors, empty return | 77, 74, 74 | 86, 82, 83, of which transfers take 7 | 67, 63, 63 |
| **The rebooted node** | | | **93, 94, 89** |

Catch-up, handshakes, saves and leadership are therefore not the cause here. The rebooted node ran 35 to 55% more jobs than a survivor, and each cost more.

## Changes

1. **Lookups for one node join its batches.** The benchmark sends a returned replica its third of the queries with `RequestOptions::node_id`. Each was a message of its own, and took the node's open batch
   along. The node then seemed faster than its peers, and got further reads. This gain applies only to callers that name a node.
2. **Requested payload indexes are due work.** A restored replica lacks the blocks that were built after its snapshot, so filtered queries parse payloads. Once its vectors were in memory,
   the builds shared the 5% of deferrable work, one block for each round of vector work. In one reboot, query threads took 25 to 30% of the core for 2 s, and the index thread 1 to 4%.
   A block is requested only if it has no index or once reads have cost as much as its update, so deferring it saves nothing.
3. **Hedges leave half of the attempt budget.** On busy nodes, hedges that lose spend all of it. A read that one replica refused then failed without trying another. A simulated client shows that
   (`hedges_that_lose_leave_the_budget_for_the_refusals_of_one_node`). Its gain was not measured by itself on real processes.

The rebooted node, in the 3.5 s after it serves. *Scans* are filtered queries that were classified as lacking an index, from a second earlier on.

| Queries/s | Changes | Socket threads, % | Query threads, % | Index thread, % | Scans | Failed queries |
|---|---|---|---|---|---|---|
| 9,000 | None | 73, 75, 74 | 7, 6, 6 | 10, 10, 7 | 73, 62, 59 | 0 |
| | 1 | **62, 59, 63** | 6, 6, 7 | 14, 18, 11 | 59, 64, 74 | 0 |
| | 1, 2 | 66, 60, 59 | 6, 5, 6 | 10, 15, 12 | 60, 52, 51 | 0 |
| 12,000 | None | 79, 84, 77, 64 | 14, 9, 10, 11 | 4, 3, 6, 6 | 344, 152, 209, 151 | In one of four |
| | 1 | 70, 71, 64, 67 | 9, 6, 13, 20 | 10, 10, 5, 3 | 145, 65, 258, 614 | In two of four |
| | 1, 2 | 72, 76, 68, 73 | 8, 7, 8, 8 | 9, 7, 9, 10 | **90, 72, 107, 124** | In one of four |

The second change gains only on a saturated node. **The failures compare nothing:** at 12,000 the survivors were 87 to 92% busy, and four consecutive trials failed while the machine was slower, three of them before the return.

## What failed

| Option | Result |
|---|---|
| Queries of an unknown class on the socket threads. They are a quarter of a started node's first queries. | Query threads fell from 6 to 1%, and socket threads rose from 59–66 to 66–69%. No gain. |
| A donor's rate falls up to fourfold with its queries' mean wait | Transfers took 6.0 and 6.4% instead of 6.7 to 7.2, and the survivors' waits stayed. Dropped. |
| Donors always send at 20 MB/s for each core | 4.1 and 4.4%, and the survivors' mean wait did not rise at all, instead of by 0.6 to 5 ms. But the time to serve was 7.5 and 8.1 s instead of 3.2 to 4.0. Dropped. |
| Building payload indexes before a replica serves | Not built. It adds to the time to serve, which is near its gate. |

**A wrong start.** The first runs failed at 65% CPU. Linux's autogroups gave compilers of other terminal sessions a full share of the nodes' cores, despite `SCHED_IDLE`.

**Roofline.** A returned node cannot cost less than a survivor, 64 to 70% here. It now takes 79 to 86%, and the difference is the index work that its snapshot lacks.

**Open.** The whole of `peak` was not run with these changes. The saturation of the survivors that 2110 saw in a return with disks was not reproduced, and neither were the planner's moves.
