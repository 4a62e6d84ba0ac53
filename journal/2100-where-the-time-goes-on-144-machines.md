# 2100: Where the time goes on 144 machines

## Question

Does the target load hold through a rack's loss on separate, unequal machines, with no tenant declared? If it does not, where does the time go?

`peak` cannot answer that. It has a thirty-third of the rows, so its largest tables have no graph, and its nodes are equal and share loopback. A rehearsal
on 18 machines predicted nothing in journals 107 and 147, because the busiest shards' load grows with the deployment. So the smallest cluster that answers
it is the full one: 144 nodes of 2 cores, and ten load generators of 8.

The build is a6428ad0, whose `peak` is not valid at 25,000 queries/s. The run is made anyway, to choose what to speed up.

## Method

One run, with `scripts/deployment`. All machines were AMD EPYC with AVX-512, and their network is tunneled, with a round trip of 2 ms or more. **Their hosts took 7% of the median
node's CPU, 16% at the 90th percentile and 33% at most,** and up to 51% in single minutes. Every machine sampled its CPU states, disk, network and each thread's running and
runnable time twice a second. `perf` sampled 26 machines.

The undeclared load was abandoned after 11 minutes, and the run repeated with `--declare-tenants`. No answer of 7.1 M and no row of 3.1 M was incorrect, and recall was 0.998 or more.

## The table

Shares are those of the median machine, in percent of its two cores. For the loads they cover the first 150 and 300 s. Kernel time includes the tunnel.

| Phase | Limit | Half | 90% | Last | Computing; kernel; host; disk; idle | Why the last were last |
|---|---|---|---|---|---|---|
| Undeclared load | 150 s | | | **Not finished**: 133 M rows at 640 s | 14; 14; 5; 1; 60 | More work. Three shards held the three largest tenants, and all other nodes waited for them. |
| Declared load, until a node has 98% of its rows | 150 s | 343 s | 466 s | 482 s | 42; 13; 5; 1; 37 | More work: a row of a large table costs more. |
| The same, until indexed | 150 s | 445 s | 599 s | Over 1,000 s | | A slower machine, of which the host took a third. It was wiped, and fetched its peers' index in 44 s. |
| A rack reboots: time to serve | 2.1 s | 2.9 s | 5.9 s | 6.4 s | 36; 31; 7; 5; 18 | Slower machines restored for up to 5.5 s. The busiest shards' replicas needed 3 s to catch up. |
| It returns empty: time to serve | 48 s | 45 s | 152 s | 261 s | 16; 48; 11; 1; 25 | Waiting for others: saturated donors sent 3 to 15 MB/s. The other nodes took 25 to 52 s. |

| Queries at 25,000/s, without an outage | Limit | Median | p99 | Computing; kernel; host; disk; idle | Why |
|---|---|---|---|---|---|
| The largest tenant, on 5 shards | 3 ms | **71% failed** | | 75; 18; 7; 0; 1 | More work: a shard request cost 2.5 ms, and 2,700 arrived each second for six cores. |
| The second, on 3 shards | 3 ms | 180 ms | 36% failed | | The same, at 1,470 a second |
| The other 40 shards | 3 ms | 5 to 22 ms | 32 to 140 ms; median 46 | 21; 18; 8; 0; 45 | Waiting. Their nodes were half idle, so I attribute it to the hosts' stalls, which was not measured per query. |

**The limits.** The load is 450 M replica rows at about 30 µs, plus 126 M graph rows at about 150 µs, on 288 cores: 110 s, or 150 s with the measured kernel share. Those costs are
today's for small tables and for linking, so the hardware's own limit is lower. Reading all files of a node took 2.1 s in journal 107. The empty rack received 60 GB over 10 Gbit/s. A query needs one round trip and about 1 ms.

9.8% of the queries failed before any outage, 11.7% in the reboot and 13.9% in the empty return. During that return, the p99 of the shards without failures was 58 to 540 ms.

## What it showed

**The cluster was 45% idle while it refused a tenth of its queries.** No run on one machine had shown any of these causes.

| Cause | Measurement |
|---|---|
| A query of a 3.1 M-row table costs four times as much as in 0.3.0. | 2.5 ms against about 0.65. Scans of cells were 23% of the node, their routing 5% and the beam 13%. 22% of the searches used no graph. |
| Such queries run on blocking threads, which outnumber the cores. | 13 of them were runnable on average, and the socket threads waited for a core 90% of the time. 103 leader changes were logged in the first minute. |
| Read replicas come too late. | 33 copies started at once from saturated donors, with 4 to 20 minutes to go. Eight voters of idle shards moved in the same minute. |
| Finding a row's cell is linear in the cells. | 47% of a node at 2.5 M rows, which then took 5,000 rows/s and built no graph. |
| The planner splits late. | It waits for 4.8 M rows. The largest tenant had 2.5 M after 400 s, while 782 attempts moved small tenants, each followed by a purge. |
| A move does not converge under a bulk load. | A manual split copied 300 to 1,100 rows/s, while its tenant grew by 5,000. |
| Fresh memory is expensive on these machines. | Clearing pages was 20% of a downloading node, and its decryption 1%. |

**A wrong guess.** Journal 1760 treated the CPU of small tables as the main limit, because `peak` has no others. It understates search.

The report also called three rates valid that began during the outage and had failures. It now judges them.
