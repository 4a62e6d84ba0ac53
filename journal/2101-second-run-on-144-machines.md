# 2101: The second run on 144 machines

## Question

[The first run](2100-where-the-time-goes-on-144-machines.md) led to cheaper inserts and graph searches, early splits, read replicas before the first query, and early hedges. The last three were tested only in models or
at a thirtieth of the size. Does an undeclared load now finish, and does the target load then hold through a rack's loss?

The causes were the sizes of the largest tables, the memory of real nodes and the hosts' stalls, so the smallest cluster that has them is again the full one. The build is 1a8bf4b6.

**Neither holds yet, but both are much closer.** One run, with the method of journal 2100. No answer of 8.4 M and no row of 3.1 M was incorrect, and recall was 0.996 or more.

**These machines were a newer AMD EPYC model than the first run's, and their hosts took less:** 4% of the median node's CPU, 10% at the 90th percentile and 26% at most. The first build was not run
on them, so part of every gain below is theirs.

## The load needed an operator

91 M rows were in after 110 s, and 134 M after 175 s. The planner split the largest tenant in two and then in four, and its rows were in after 450 s.

The second tenant's split failed five times, because its home shard's leader changed. The logs show transfers every 10 to 30 s, away from the preferred leader and back. I attribute them to
[the rule that moved leadership by steal time](2081-stalled-leaders.md), and removed it. The tenant
then grew to 6 M rows on one shard, whose nodes refused the load until its generator gave up after 120 s. I deleted that tenant, placed it on three new shards, and restarted its generator at 530 s.

Two defects remain. Any change of the home shard's leader restarts the whole copy, and a failed split is not retried for five minutes.

## The table

Shares are those of the median machine, in percent of its two cores. For the load they cover the first 180 s. The limits are those of journal 2100.

| Phase | Limit | Half | 90% | Last | Computing; kernel; host; disk; idle | Why the last were last |
|---|---|---|---|---|---|---|
| Load, until a node's last replica is indexed, read replicas included | 150 s | 650 s | 858 s | 957 s | 32; 18; 4; 1; 44 | A fault: the failed split. Its tenant's graphs and their copies came last. |
| A rack reboots: time to serve | 2.1 s | 2.6 s | 4.2 s | **4.8 s** | 40; 36; 5; 4; 16 | A slower machine, of which the host took 46%. Read replicas followed, until 13 s. |
| It returns empty: time to serve | 49 s | 45 s | 63 s | **68 s** | 13; 44; 6; 1; 33 | More work, probably: the last two had shards of the largest tenant, with 3.9 M rows. |

| 25,000 queries/s | Median, ms | p99 of all | Of the median shard | Of the worst shard | Shards at 50 ms or more, of 62 | Failed |
|---|---|---|---|---|---|---|
| The first 15 s of traffic | 8 | 240 | 72 | 660 | 45 | 188, all in the first 2 s |
| The next 84 s | 5 | 54 | 31 | 110 | 7 | 0 |
| The rack is down | 5 | 41 | 27 | 74 | 5 | 0 |
| It returns with its disks | 6 | 40 | 35 | 110 | 4 | 0 |
| It returns empty | 7 | 58 | 43 | 96 | 17 | 25, in 2 s |

In steady state, the median node computed for 27% of the time, was in the kernel for 18% and idle for 45%. **The busiest was 20% idle.** At 50,000 queries/s no query failed, with a p99 of 120 ms. At 100,000,
4.2% failed, and 61,000 a second were answered within 50 ms. The first run had failed 9.8% at 25,000 without an outage.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The largest tenant's queries are dear, and wait for four shards. | 1.8 ms for each shard request on 3.9 M rows, with 13 replicas of each shard. Their median is 9 to 15 ms and their p99 75 to 97 after the first 15 s, except during the return with disks. On one such node, scans of cells took four times as much as the beam. | Find which queries scan. This build lacks the contiguous routing codes of journal 2160. Hedges should follow a query's expected cost, not its shard's mean. |
| The first seconds of traffic | The p99 was 950 ms in the first second, and over 70 for most of 25 s. | Not attributed. Six more read replicas were copied in the first 40 s. New connections, audits that start from nothing, and vectors on disk are the other suspects. |
| The hosts' stalls | They took 42% of one node in steady state, 54% during the empty return, and a third of one load generator. | Latency counts the generator's stalls too. [Journal 2081](2081-stalled-leaders.md) has the limit for reads without a token. |
| An empty return costs kernel time everywhere. | The median node's kernel share rose from 18 to 26%, and its shard's p99 from 31 to 43 ms. | The link was full for 40 s, and part of the cost may be that of its rate limiter. Measure a return without it. |
| Read replicas fill nodes. | 56 existed before the first query. Two writes got `MEMORY_FULL` from a follower of shard 31, two of whose nodes held one. | The planner must leave room for the second generation and for a download. |

**A wrong guess.** The leadership rule had a correlation behind it and passed the planner's model, which has no moves in progress and no noise in its steal times.
