# 054: Bulk linking

## Problem

Three 4-core replicas indexed 3 M rows in about 125 s, or 167 CPU-µs per row. Five times Qdrant is
about 115 s, and the aim was 60 s. Query CPU is proportional to the distances that the graph needs,
and matters more than either.

## Method

A temporary program built the index alone with a backlog near the write throttle's limit, without
calibration. It then ran 4,000 queries with a plain beam search on the full codes, from the nearest 8 of
1,024 random entry points. *Distances* and *hops* are interpolated at recall@10 of 0.95, without the
entry points. The machine is an 8-core AMD EPYC (Zen 5) virtual machine with all cores busy.

Each figure is from one run. Repeated builds differ by about 2% in distances and 10% in time.

## Design

**Dense kernel.** Sixteen codes are transposed, so each lane of a VNNI register accumulates another
pair and no horizontal sum is needed. Pruning computes all pairs of its candidates this way.

**Partition.** While a table has a large backlog, its slots are kept in clusters that split by 2-means
at 1,024 members. One mechanism thus covers an empty table, a loaded one and sorted arrivals. A batch
of up to 16,384 queued rows is compared with each row's nearest clusters, one cluster at a time.

**Hints.** The results only seed the ordinary link operation. Rows stay in the link queue, so searches,
saves and sweeps see no new state, and a row with poor hints gets a full search. Building a whole
graph at once was not tried: queries would scan everything until the load ends.

## Results at 3 M x 128-d

The first group uses the search code from before the coarse plane, and the second the code with it.

| Candidates | CPU-µs per row | Distances | Hops |
|---|---|---|---|
| Vamana: degree 32, beam 128, one pruning pass with alpha 1.2 | 298 | 1,708 | 106 |
| As before (beam 64, two pruning passes), with dense pruning | 155 | 1,472 | 90 |
| Nearest 64 in 24 clusters, no search | 77 | 1,382 | 73 |
| The same, and the nearest of each cluster | 86 | 1,384 | 69 |
| 40 clusters of half the size, no search | 98 | 1,363 | 73 |
| 12 clusters, then a beam of 24 | 124 | 1,312 | 76 |
| 24 clusters and the nearest of each, then a beam of 48 | 204 | 1,223 | 62 |

| Candidates | CPU-µs per row | Distances | Hops |
|---|---|---|---|
| No partition, beam 48 | 135 | 1,616 | 96 |
| 16 clusters, beam 24 | 124 | 1,282 | 67 |
| The same, with a vectorized code copy, half the hints and a faster search loop | 88 | 1,282 | 70 |
| **16 clusters, beam 40 (chosen)** | **102** | **1,215** | **65** |
| 28 clusters, beam 32 | 113 | 1,273 | 66 |
| 10 clusters, beam 52 | 97 | 1,274 | 70 |
| 16 clusters, beam 40, pruning to 29 edges instead of 26 | 110 | 1,230 | 62 |

Only the variant without a search comes near 60 s. The chosen one takes a third longer, and saves 12%
of the distances of every query, or 17% against the previous graph.

Earlier research reported 1,184 distances for Vamana with the parameters of the first row. That was
not reproduced here. Its pruning, number of passes or entry points may have differed.

At 400,000 x 768-d, two simultaneous runs took 368 µs per row for 424 distances with the old search
alone, and 171 µs for 406 with 16 clusters and a beam of 24.

## On a cluster

`raftvec-bench ingest`, one valid run each; the first row is the load of a `churn` run. Three nodes and the
load generator share the 8 cores, and the CPU time is that of a whole node.

| Shard | Until indexed | CPU-µs per row and replica | Single upserts/s |
|---|---|---|---|
| 3 M x 128-d | 146 s | 125 | |
| 3 M x 128-d, 188 tenants | 104 s | 87 | 9,400 |
| 1 M x 128-d | 43 s | 107 | 11,500 |
| 400,000 x 768-d | 50 s | 304 | 6,500 |

The first row's CPU time corresponds to 94 s on four cores per node, which misses the aim of 60 s.
Linking and sweeping a single upsert takes about 140 µs, which limits four cores to 28,000 per second
before any cost of the request.

## Wrong guesses

- **35 µs per row.** That came from the kernel's peak of one pair per cycle and about 30,000 pairs.
  The kernel does take only about 16 µs. Without a search, selecting the nearest, pruning and
  the reverse edges take the rest, and no other function exceeds 7% of the profile.
- **Exact neighbors from a partition are enough.** At 1 M rows they beat the search (693 against 751
  distances), and 48 clusters gave 665. At 3 M, a wider search gains more than further clusters.
- **A second pass improves the graph.** Relinking every row of 1 M with a beam of 128 raised the
  distances from 693 to 730. It removes the long edges of the early rows (journal 055).
- **Other pruning.** Against 693: one pass with alpha 1.2 gave 803, a second pass with 1.1 or 1.4 gave
  721 and 712, 16 edges for a new row gave 709, and 128 candidates gave 724.
- **Better entry points.** At 3 M, the rows nearest to 256, 1,024 or 2,048 k-means centroids gave 1,404,
  1,378 and 1,371, against 1,382 for 1,024 random rows and 1,316 for 4,096.
- **The compiler vectorizes short loops.** It left three of them scalar: a lane minimum, a byte sum,
  and the parity correction in the copy of a code. The last took a quarter of the build.
