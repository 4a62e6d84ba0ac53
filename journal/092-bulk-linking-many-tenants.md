# 092: Bulk linking with many tenants

## Problem

Loading 3,000,000 x 128-d in 188 tenants took 93 to 110 s on 8 shared cores, against about 60 s for
five times Qdrant. Sixty seconds allow 50 CPU-µs for each row and replica, and a node took 80 to 87.

Index threads had three quarters of the profile, but no function had over 11%. The dense kernel, which
is the only unavoidable arithmetic, took 8 µs. The linker had been sized for one table of millions of
rows (journal 054), while half of these rows are in tenants of under 55,000.

## Method

A temporary program built the index alone from 1,500,000 rows in 94 tenants, with the backlog at the
write throttle's limit, on an 8-core AMD EPYC (Zen 5) virtual machine. *Distances* are those that a plain
beam search needs for recall@10 of 0.97, in four groups of tenants by size. The expected neighbors come
from a beam of 1,500. Each line is one run, and the two runs of the old code show how much time varies.

| Variant | CPU-µs per row | Distances: largest tenant, 2-5, 6-30, the rest |
|---|---|---|
| Before | 60, 72 | 690, 554, 422, 336 |
| Batches, pruning and deferred calibration as below; clusters of 2√n; every row is searched | 55 | 688, 550, 426, 341 |
| **A:** the same, searching only where hints miss 5% | 37 | 696, 551, 436, 343 |
| A without any search | 30 | 701, 555, 436, 343 |
| A without deferred calibration | 40 | 698, 557, 436, 343 |
| A with 40 nearest hints instead of 24 | 44 | 690, 554, 428, 343 |
| A with clusters of 4√n | 39 | 682, 553, 440, 348 |
| A with clusters of √n | 34, 31 | 678, 554, 422, 341 |
| **Chosen:** √n, 32 hints, searching where hints miss 8% | **33** | 695, 547, 418, 341 |
| The same with 0.7√n and 20 probed clusters | 35 | 697, 553, 425, 345 |

With 24 hints, small tenants needed 5% more hops than before, and with 32 up to 3%.

## Changes

- **The search after the partition is measured, not assumed.** One row in 32 gets it. A table keeps a
  moving average of the neighbors that its hints lacked, and searches for all rows while that is high.
  It chose the search for 12% of these rows. A size threshold would do the same here, but the right
  size depends on the data.
- **Clusters and batches follow the table's size.** Sixteen clusters of 1,024 were all of a small
  tenant. Seven concurrent batches of 512 were most of one, so hints named rows without edges. A batch
  is now 1/16 of the rows before it, and linking waits for a small batch instead of searching.
- **Pruning uses bit sets,** and sorts by counting ranks in SIMD registers. This, the batches and
  dropping a pass over all visited nodes were not timed apart.
- **A loading tenant without queries is not calibrated.** The result was outdated before its first use.

One tenant of 3,000,000 went from 110 to 80 µs per row, with 1,989 and 1,949 distances (24 hints, 5%).
Nearly all its rows are searched. Clusters of at most 512 saved 4% there and cost 4% in distances.

## Rejected

| Idea | With | Without |
|---|---|---|
| Linking a batch in cluster order, for the cache: 94 tenants | 36.9 µs | 38.5 µs |
| The same, one tenant | 81.9 µs, 2,001 distances | 79.5 µs, 1,949 |
| A worker stays with one tenant for 32 steps | 36.1 µs | 36.9 µs |

We had expected cache misses to dominate, and both ideas to gain a tenth or more.

## On a cluster

`raftvec-bench search --tenants 188`, with three nodes and the load generator on the 8 cores. The last four
runs alternated. Their new build also has the costlier calibration and the yielding of other changes.

| Build | Until indexed, s | CPU-µs per row and replica |
|---|---|---|
| Variant A, four runs | 58, 59, 54, 55 | 45 to 48 in three of them |
| Chosen, two runs | 60, 61 | 50, 52 |
| Final, seed 21 | 78 | 66 |
| Before, seed 21 | 109 | 90 |
| Final, seed 22 | 48 | 40 |
| Before, seed 22, stopped before its checks | 105 | |

Queries also took 1.5 times the CPU in the 78 s run, so the host's load is the likely cause. There was no
time for a third pair, and Qdrant was not run again.

A tenth of the remaining profile is the kernel zeroing new pages, and another 12% is the dense kernel.
