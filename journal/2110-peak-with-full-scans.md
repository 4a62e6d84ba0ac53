# 2110: `peak` with full scans, warm-up and the new scheduler

**Problem.** Since [1760](1760-the-limits-of-peak.md), searches scan every cell (1803, 1921), rebooted replicas warm up (1940), and elections (1960) and the scheduler (2000) have changed. No run had them together.
**The result is 18,000 queries/s in two of three runs, against a gate of 35,000. This entry changes nothing in the server.**

## Where the limit is

80f675e7 alternated with the same code and jemalloc's `thp:always,metadata_thp:always`, on a 32-core virtual machine (AMD EPYC), with `--settle-s 20`. A script read each thread's CPU time every second.
A cell has the worst shard's p99 in ms, or the failed queries. No run had a violation.

| Run | Heap | Wait for the host, s | Queries/s | µs per query | No outage | Empty return | Return with disks |
|---|---|---|---|---|---|---|---|
| 1 | Ordinary | 37 | 18,000 | 931 | 28 | 37 | 26 |
| | | | 24,000 | 791 | 34 | **4,587 failed** | 42 |
| 2 | Huge pages | 83 | 18,000 | 978 | 34 | 37 | 30 |
| | | | 24,000 | 976 | **3,159 failed** | **36,510 failed** | **19,468 failed** |
| 3 | Ordinary | 5 | 21,000 | 929 | **71** | **3,513 failed** | 39 |
| | | | 24,000 | 847 | 41 | **9 failed** | **3,605 failed** |
| 4 | Huge pages | 3 | 21,000 | 917 | 35 | 41 | 41 |
| | | | 24,000 | 759 | 32 | **3,098 failed** | **55** |
| 5 | Ordinary | 15 | 21,000 | 874 | 32 | **371 failed** | 32 |
| 6 | Huge pages | 8 | 21,000 | 842 | 28 | **1,225 failed** | 34 |

Every first error was `OVERLOADED`, "too many requests of the tenant wait for a thread", mostly from a shard that resharding had added. The long stalls of 1760 did not recur.

- **The rack's loss is rarely the trigger; its return is.** With the rack down, the median node is 70 to 100% busy. Without run 2, six of the seven trials with failures had them only after the nodes' start. This is run 4's empty return at 24,000, as the p99 of all queries in each second,
  with the start at the seventh: 30, 33, 25, 25, 31, 31, 52, 120, failed, failed, failed, 58, 43, 37, 26. The median node went from 70–90% to over 90% for those seconds.
- **A return with disks does the same,** without a download: run 3 failed 595, 2,056 and 926 queries in its first three seconds. Transfer threads therefore cannot be the whole cause, which fits the failed limit of [2061](2061-what-a-transfer-costs.md).
- **The planner moved replicas** during all three empty returns that failed at 21,000, with 79 to 99 changes of leader in the nodes' logs, against 29 to 45 in the other invalid outages. Those trials began about 15 s after the first query. Whether the moves caused the failures was not tested.
- Index threads take 0.5 to 0.6 of the 24 cores, so deferring them cannot help.

## Profile

Run 1, four nodes for five seconds at 24,000 queries/s with a rack down, by symbol.

| Share, % | |
|---|---|
| 32 | The AVX2 kernels: sketches, codes and centroids |
| 8 | The loop around them, and its prefetches |
| 11 | The operating system |
| 5 | Lookups of rows, and their prefetches |
| 44 | The rest, of which no symbol has over 2.4% |

**Roofline.** 35,000 queries/s on 20 cores at 85% allow 490 µs for a query, and 25,000 allow 680. At 24,000 it takes 760 to 850, of which about 320 are the scan. Reading its 1.6 MB takes 70 µs on a core alone (22 to 24 GB/s),
and 310 to 340 µs when 24 cores read at once (111 to 124 GB/s together, from a C loop over huge pages, on the machine of the final runs).

I guessed that the machine's memory bandwidth was saturated, which would explain why a returning node slows all others at once. It is not: 24,000 scans a second read at most 38 GB/s, a third of it. Contention for L3 remains possible, and needs hardware counters.

## Options

| Option | Result |
|---|---|
| The heap in huge pages | Dropped. In the two undisturbed pairs a query took 1%, 10% and 4% less, and 1760 measured 350 MiB more for each node. |
| A lower limit on donors | Not built; see 2061. |
| Graphs for smaller tables | Not tried. Journal 1923 found a flat optimum, and `peak` has too few rows to choose an index. |

Each change since 1760 was not measured by itself here, and the failure was not reproduced at a smaller size.

## Three pairs against 0.3.0

8a6e167f alternated with 3cfc68e2. It adds early hedges and expected read replicas to the build above. [The manual](../docs/reference/benchmarks.md#the-deployment-on-one-machine) has the tables.

| Run | Wait for the host, s | 18,000 | 21,000 |
|---|---|---|---|
| 1 | 109 | 258 failed in the empty return | 15,744 and 1,025 failed |
| 2 | 4 | Valid | Valid |
| 3 | 3 | Valid | A p99 of 80 ms in the return with disks |

0.3.0 was valid at 4,000 in all three. No rate under 18,000 was tried for 0.4.0, and the valid empty returns have a margin of only 1 to 8 ms.

- Against 1760, reboots have improved: no query failed in five reboots at 18,000, where two of three had failed at 16,000. They serve after 1.8 to 2.6 s instead of 1.3 to 2.1.
- Attempts without an outage rose from 1.00–1.01 to 1.03–1.04 between the two builds, probably by the early hedges. Their effect on the valid rate is within the noise.
- The overloads of runs 5 and 6 above, at the same assumed capacity of 27,000, had a goodput of 55,700 and 58,100, no failed query in the write burst, and a p99 beside the flood of 78 and 50 ms for the busy tenants and 58 and 42 for the rest.

## What stands in the way

1. **A query costs about 800 µs.** Even a free scan would leave about 480, which is the gate's whole budget. The gate needs both fewer sketches and a cheaper request path ([1980](1980-what-a-query-costs-outside-its-search.md)). 25,000 needs about 15% less.
2. **The first three seconds of a return** cost the other nodes their remaining CPU time, for an unknown reason. The next step is a profile of the survivors in exactly those seconds of a reboot, against the three before.
