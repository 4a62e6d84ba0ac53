# 1760: What limits `peak` with cells and batching

## Method

Full-size runs of `peak` on 32-core virtual machines (AMD EPYC; runs 2 to 4 without AVX-512). A load takes 100 s, so runs 2 and 3 used a throwaway build that switched
variants in one loaded cluster, and logged each wait of over 35 ms with its node. It had frame pointers, and `perf` sampled three nodes. All four runs
precede the recall fixes, and only runs 2 and 3 had the cells in huge pages. [The manual](../docs/reference/benchmarks.md#the-deployment-on-one-machine) has later figures.

| Run | Commit | Wait for the host's CPUs, s | Use |
|---|---|---|---|
| 1 | 5e9b9980 | 1,162 | None. The host took 3 to 9 cores, and even 28,000 queries/s failed without an outage. |
| 2 | e7df36a1 and the changes below | 22 | The profile. Its placement had not settled after 40 s. |
| 3 | 70a3dab2 and the same changes | 30 | Variants, and the waits by node |
| 4 | dcc0cfd2, unchanged | 78 | The verdicts: 3,417,825 answers, no violation, recall 0.999 |

## Three limits

**The gate of 35,000 is missed: run 4 was valid at 16,000.** Each outage ends at another rate, for another reason.

| Queries/s | No outage | Empty return | Return with disks |
|---|---|---|---|
| 16,000 | Valid | Valid | Valid |
| 20,000 | Valid | Valid | **446 failed** |
| 24,000 | Valid | **p99 52 ms** | 669 failed |
| 28,000 | | 1,570, 60, 0 and 2 failed; p99 65 ms or more | 1,535 failed |
| 35,000 | **Valid in 5 of 17 trials**, most with a variant; 2 had failures | 13,978 failed | 7,868 failed |
| 42,000 | 4% failed | | |

**1. A rebooted node serves before its vectors are in memory.** It served after 1.1 to 2.3 s, and the benchmark then sends it a third of its shards' single-shard queries, without a retry. At 28,000 its
reads waited 200 to 440 ms for the threads that read from files, for about five seconds, while no other node's waited over 74 ms until the last two. It used 1.2 to 1.9 of its two cores. Whether
the disk or the CPU holds those threads was not measured. The first errors of these trials are refusals of such pinned queries, so a router would have avoided some of them. This is the
cost that [journal 931](931-cold-replicas.md) accepted. Loading the vectors before serving would remove it, at about 4 s of time to serve.

**2. A download's first second delays all donors.** With a rack down, 28,000 queries/s keep the other nodes about 85% busy, and 92 to 98% during the download. In its first second, five or more of them
had waits of 60 to 160 ms at the same time, in each of three returns. Their profile then has only 4% in transfer threads. A guess, not tested: the returning replicas refuse their first reads,
which then reach the donors without batches. The journal's suspect, [the receiver's own queries](1700-empty-return.md), shows later and less: waits of up to 146 ms in one return.

**3. The CPU.** A query costs 530 to 670 µs at 35,000/s, writes included, so a failed rack leaves nodes 94 to 100% busy. The gate needs about 430. Load is even: the busiest node is within 6 points of the median.

| Share of a node at 35,000/s | % |
|---|---|
| Sketches, with the lists of their batches | 31 |
| Codes, and the lookups of their rows | 8 |
| Stopping rule, routing, and the positions of a filter's rows | 7 |
| Originals | 3 |
| Rest of the read: filter, ids, payloads | 7 |
| Decoding, scheduling and encoding | 10 |
| Client connections | 7 |
| Index threads, half of it payload indexes | 6 |
| Peers, apply, log and saves | 10 |
| tokio, the kernel and the rest | 11 |

**Roofline.** The sketches take about 190 µs of a query. Their AVX2 loop has about 190 instructions for 16 rows and 320 bytes, and no call or obvious waste. [Journal 1621](1621-speed-of-cell-searches.md) puts it within
about twice the memory's limit, so only fewer sketches can gain much. No other part can supply the missing quarter.

## Attempts

CPU time per query at 35,000/s, in µs. Equal trials differ by 6%, and the cost falls by a tenth in the first 30 s.

| Change | With it | Without it | |
|---|---|---|---|
| Look up the rows of 64 candidates together, with prefetches | 635, 642; 587, 623 | 664; 559, 566 | Dropped. The lookups had been 6%, and their prefetches took 3%. |
| Prefetch sketches past the caches (`prefetchnta`) | 649, 593, 588 | 656, 587, 623 | Dropped. I expected the rest of the node to gain from a warmer L2. |
| Prefetch them into L2, or three times as far ahead | 591, 605; 574 | 587, 623 | Dropped |
| Batch delays 1.6 times as long | 670, with failures | 642 | Dropped |
| The heap in huge pages, by `MADV_COLLAPSE` | 529 | 552 | Not built. One trial each, and it added 350 MiB to 1,950. |
| A returning node reports 20 ms more delay | | | Dropped. The shard's p99 was 65 ms, against 67 and 91. |
| **A status request visits no tenant** | | | Kept. It took 3.8% of a node with 2,250 tenants in a three-node profile, about 17 ms of a socket thread for each request. Its gain was not measured by itself. |

## Overloads

**The write burst** failed 0 queries twice in run 2, at a base of 28,000 queries/s, and 4,009 in run 4, at 26,400. The latter began seconds after a rack's reboot; the cause is unknown. Halving the
[budget's floor](1640-write-admission.md) raised the writes' p99 from 3.7 to 8.7 s, and left the queries' at 55 ms.

**The flood** of 105,000 queries/s gave the other tenants a p99 of 450 to 660 ms, and 145 failures. The load generator lagged by 340 ms in the first second, 98 in the next, and 10 to 22 afterwards.
The nodes admit 30,000 to 45,000 of the small tenant's queries a second, and an admitted query costs the generator about 100 µs, so its eight cores cannot show this gate. Its schedules now run on each
client's runtime. That removed 6% of its samples in `clock_nanosleep`, but no run shows a gain: it used 3.6 to 4.2 cores at 35,000/s, and journal 1660 has 4.1 to 4.4 at 36,000. The rest of its profile is flat, with 11% in the allocator and 10% in making vectors.

## Three pairs against 0.3.0

fb3b28b0 alternated with 3cfc68e2, and no run waited over 15 s for the host's CPUs. **16,000 queries/s were valid in only one of three runs,** so run 4 was
a favorable sample. No lower rate was tried, and the capacity of 30,000 for the burst was assumed. 9ac836f4 then made searches scan every cell, which no run here includes.

| | 0.4.0 | | 0.3.0 | |
|---|---|---|---|---|
| Queries/s | 16,000 | 20,000 | 4,000 | 8,000 |
| **Runs that are valid through both outages** | **1 of 3** | 0 | **3 of 3** | 0 |
| Without an outage: worst shard's p99, ms | 24, 25, 32 | 17, 23, 19 | 10, 10, 9 | 22, 29, 22 |
| Empty return: worst shard's p99, ms | 26, 6,500, 2,400 | 29, 44, 41 | 25, 31, 23 | 230, failed, 87 |
| Its failed queries | 0, 42, 1 | 0 | 0 | 7, 511, 0 |
| Its time to serve, s | 5.3, 9.9, 4.2 | 4.0, 4.8, 4.5 | 3.1, 3.9, 3.1 | 48, 33, 41 |
| Return with disks: worst shard's p99, ms | 22, 210, failed | failed | 17, 17, 18 | 130, failed, 48 |
| Its failed queries | 0, 18, 151 | 475, 933, 356 | 0 | 0, 309, 0 |
| Its time to serve, s | 1.3, 2.1, 1.5 | 1.3, 1.5, 1.6 | 1.3, 1.1, 1.3 | 1.3, 1.8, 1.4 |
| Server cores in use without an outage | 14.5–16.0 | | 11.5–12.5 | 18.7–20.0 |
| Shard requests per query | 1.5–1.6 | | 3.3–3.4 | |
| Load until indexed, rows/s | 61,000–93,000 | | 39,000–47,000 | |
| Failed queries in the write burst, at 24,000 queries/s | 716, 3,260, 0 | | | |

The return with disks failed queries in five of six trials, as in limit 1. Two failures are new. Both were in a run's first empty return, about 15 s after the aging, and the later return at 20,000 was valid each time:

| Run | Worst shard's p99 | Failed | First error |
|---|---|---|---|
| 2 | 6.5 s; writes 4 s; served after 9.9 s | 42 | `OVERLOADED: shard 55 is overloaded after 4714 ms` |
| 3 | 2.4 s | 1 | `UNAVAILABLE: node 9 has no replica of shard 23` |

The second error is that of a query pinned to a node, so a replica had probably just moved. A move that the outage interrupts could explain both, but **neither was investigated.**
