# 2102: The third run on 144 machines

## Question

After [the second run](2101-second-run-on-144-machines.md), moves survive leader changes (2260), read replicas leave memory free (2262), audits have left the queries of large tables (2220),
and the binary is profile-guided (2300). Does the undeclared load now finish without an operator, and does each shard's p99 stay under 50 ms through a rack's loss?

The failures were of 3.9 M-row tables, 8 GB nodes and a split under a load of 150 M rows. One machine holds none of those beside the deployment's traffic, so the cluster is again the full one.

**The load finishes, no query fails, and both times to serve meet their gates. The worst shard's p99 is 56 to 100 ms, so the run is not valid.** One run of 33ebefbb, profile-guided, with the method of journal 2100.
No answer of 8.1 M and no row of 3.1 M was incorrect, no write failed, and recall was 0.996 or more. The hosts took 3% of the median node's CPU in steady state, 17% at the 90th percentile and 36% at most.
The changes were not run separately, and the machines were other ones, so no gain below belongs to one change.

| | Second run | Third | Gate | Target |
|---|---|---|---|---|
| Worst shard's p99 while the rack is down, ms | 74, 65 | **69, 100** | 50 | 25 |
| While it returns with its disks | 110 | **56** | 50 | 25 |
| While it returns empty | 96 | **91** | 50 | 25 |
| Failed queries in the outages; before them | 25; 188 | 0; 0 | 0 | 0 |
| Slowest time to serve with disks, s | 4.8 | 3.3 | 5 | 2 |
| The same, empty | 68 | 55.5 | 90 | 55 |
| Load until indexed, s | 937, with an operator | 609, and 670 until settled | | 200 |

## Where the time goes

Shares are those of the median machine, in percent of its two cores. For the load they cover the first 336 s, when its last row was acknowledged.

| Phase | Limit | Half | 90% | Last | Computing; kernel; host; disk; idle | Why the last were last |
|---|---|---|---|---|---|---|
| Load, until a node has no unindexed row | 150 s | 167 s | 333 s | 609 s | 24; 13; 3; 1; 58 | More work. The largest tenant was split twice, and its four graphs of 3.9 M rows came last, while most nodes were idle. |
| A rack reboots: time to serve | 2.1 s | 2.1 s | | **3.3 s** | 40; 36; 4; 4; 16 | Read replicas followed, until 16 s. The shares include that time. |
| It returns empty: time to serve | 43 s, for 54 GB | 41 s | 51 s | **55 s** | 12; 44; 7; 1; 34 | The link was full for 45 s. |

All 31 attempts of moves finished, and no node exceeded 5.9 GB.

| 25,000 queries/s | Median, ms | p99 of all | Of the median shard | Of the worst shard | Shards at 50 ms or more, of 63 |
|---|---|---|---|---|---|
| The first 15 s of traffic | 6 | 72 | 59 | 190 | 49 |
| The next 77 s | 5 | 34 | 27 | 53 | 4 |
| The rack is down | 4 | 32 | 17 | 71 | 4 |
| It returns with its disks | 5 | 35 | 23 | 59 | 5 |
| It is down again | 6 | 62 | 30 | 110 | 11 |
| It returns empty | 6 | 56 | 36 | 92 | 19 |
| The next 41 s | 5 | 33 | 25 | 58 | 4 |

These windows are whole seconds, so they differ a little from the report's. In steady state the median node was 60% idle, and the busiest 24%. At 50,000 queries/s no query failed, with a p99 of 75 ms.
At 100,000, 3.2% failed, and 62,600 a second were answered within 50 ms, as in the second run.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The two largest tenants wait for the slowest of four shards. | In steady state, in the first downtime and after the outages, only their shards missed the limit. Their median was 6 to 26 ms, against 4 to 6 for all queries. On four nodes of the largest tenant, a read took 2.5 to 3.9 ms on average, waits included. | More read replicas, so that those nodes are under half busy with a rack down. The median node has the room. |
| Machines stall. | In the second downtime, the host took 53% of a node of the largest tenant, whose p99 was then 110 ms. It took 14% of the median load generator and 30% of the worst, and latency includes that. | Dedicated cores would separate this from the product's share. |
| The first second of traffic | Its p99 was 240 ms, down from 950. Read replicas were copied from the ninth second on. | Audits of new classes take CPU in those seconds ([2281](2281-the-first-seconds-of-traffic.md)). They could be run on sampled rows before the first query. |
| An empty return costs kernel time everywhere. | The median node's kernel share rose from 15 to 25%, and its shard's p99 from 27 to 36 ms. | As in the second run: the tunnel and its rate limiter are part of it. |

On three nodes of the largest tenant, `perf` gave beams 5 to 7% of the machine, the rest of a query's search 6 to 8%, index threads with their audits 4 to 8%, and the kernel 12%. They were 38 to 49% idle.
Scans no longer dominate, as they did in the second run.

**A wrong guess.** I expected the hosts' stalls to explain which shards are slow. The correlation between a shard's p99 and the largest share that a host took from one of its voters is only 0.04 to 0.29,
and two shards without such a voter missed the limit even in steady state. A tenant's size predicts it far better.
