# 1600: Cells for every row, and a graph where it pays

**Problem.** Linking took 4.4 of the `peak` benchmark's 24 cores, and its backlog slowed writes, queries and recovery. Cells (journal 1401) were
built but unused. This entry records steps 1, 2, 6 and 8 of journal 1402, and where they depart from it.

All times are µs of thread CPU from the recall suite, with AVX-512, on a 32-core virtual machine at a load of 40 to 90. Each is one run, and repeats
differ by up to 50%, so compare only within a line. The cells' AVX-512 kernels passed their tests at the first run.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| An optional graph | A table only gains cells, records and edges. It loses a graph by a migration, which exists anyway. | A replaceable graph part: files would have to notice that deltas no longer match their base. |
| Small tables of 0.3.0 | The same migration, which also fits the frame | A conversion in place, and then a migration to drop the records |
| When to build | Always from 500,000 rows. From 100,000 by a balance of the savings against the linking. | The balance alone: by estimate, 3 M rows need 300,000 queries to repay a build, and those take the cores that it needs. The fixed size also serves backfills. |
| Choosing a path | The mean counted cost of the cells, per table, range of k and selectivity | Measured times, which preemption distorts |
| Selective filters beside a graph | Scan the matches' records | Cells: at 1 M rows and 0.25 to 2.5% they took 590 to 1,900 µs, and the records 190 to 410. A cell's centroid and a batch of 16 sketches are read for one match. |
| Rows that the graph lacks | Scan up to 4,096. Beyond that, continue the stopping rule with more permitted misses. | A search of the cells with those rows as its filter. Not built: a filter of 5% costs as much as none. |
| Replays | Up to 16,384 rows of a table wait in overflow cells. | No limit: every search scans them. The gain in time to serve is unmeasured. |
| Removed rows in a closed cell | Maintenance takes them out at once. | Waiting for a sweep: with under 2.5% dead slots none comes, and the backlog never ends. |

The first round beside a graph has 2,048 rows, the overflow cells and four wide cells (journal 1601). The graph's exact scores seed its limits, so
it reads about one more original. I did not tune that size.

## The permitted misses

With 5% of 1 M rows just replaced, and *u* the share that the graph lacks, the rule may miss 0.025 × (0.5 / *u*)^*p*. A fresh query costs 21,000 of the planner's units.

| *p* | Units | Recall |
|---|---|---|
| 1 | 81,000 | 1.000 |
| 1.5 | 57,000 | 0.999 |
| **2** | 39,000 | 0.999 |

Lowering the rank of the target cell from 16 to 8, 4 or 1 gained under 7%. A first estimate of the local share took one unlinked row among four results for 25%.

## Wrong guesses

- **The first measurements had no link-time optimization,** which leaves iterators as calls inside the kernels. Cells then imported 1 M rows at 87 µs each.
- **I took a sketch of a cell for 0.6 of a record.** Cells ran at 4 to 8 ns per unit and the graph at 13, so hard queries spent up to three times the cells' cost
  on a beam before they fell back. It is 0.28 at 128 dimensions and 0.16 at 768, and a filter doubles it.
- **I gave linking no urgency,** since cells answer anyway. But a tenant whose load needs its graph stays overloaded after a burst. The rows that a
  calibrated graph lacks now raise the index threads' share. They still delay no write.

## Results

The deployment's mix on `shard` with 1 M rows and seed 1601. *Aged* is right after replacing 20% with up to 3% unlinked, and *settled* is when all are linked.
The graph alone is this code below cluster version 4, which searches as release 0.3.0 does.

| | Fresh | Aged | Settled | Import per row | Replacement | Bytes per row |
|---|---|---|---|---|---|---|
| Graph alone | 261 | 1,736 | 1,180 | 194 | 271 | 281 to 298 |
| Cells and a graph | 345 | 878 | 994 | 185 | 301 | 385 to 410 |
| The same, in a later run with the last change below | 359 | 727 | 675 | 189 | 390 | 385 to 410 |

Screenings fall behind the writes, and the graph alone scans the rows that await one. At first those counted in *u* too. Now only the rows without edges do, plus
any significant excess of either kind around the query. An aged query still costs twice a fresh one, against a gate of 1.3.

With 150,000 rows, an import costs 15 µs per row with cells and 142 with a graph too, and 32 against 445 at 768 dimensions. The graph then
makes ordinary queries for 10 results 1.2 to 1.5 times as fast, and hard ones slower.

| Recall suite, 200 queries per mean | Means | Lowest | Under 0.97 |
|---|---|---|---|
| Seed 1600, 23 data sets of 150,000 rows, cells alone and with a graph; fresh, aged and a new topic | 6,532 | 0.90, fixed in journal 1601; then 0.965 | 7 |
| Seed 1601, after that fix, 100,000 rows, with queries that prefer the graph; aged, loaded and a new topic | 6,532 | 0.959 | 6 |
| Seed 1602, after the last change, 13 data sets of 80,000 rows with a graph; aged, settled and a new topic | 1,747 | 0.960 | 2 |

## Deletions

The scans of isolated rows, their check after a load and their part of the files are gone. Below cluster version 4, both recall bugs of
journal 1400 are therefore back, as in 0.3.0. The range of the norms stays, and a load computes it.

Sketches of records, screenings, edge checks, provisional calibrations and the in-place view all stay. A node below version 4 needs them to match 0.3.0's latency
and recall, and the first also serves selective filters. They can go with the support for that release.

## Open

- A fresh graph costs 1.3 times as much with its first round of cells. I have not profiled that round.
- A table without a graph has no cheap path for selective filters.
- Screenings run on one thread and fall behind fast writes. A table with cells may not need them.
- The least reserve is in cells: 0.959 for a new topic under `dot` with varied norms, and 0.96 for means of two rows among small groups.
- A beam may still cost twice the cells before it gives up.
- Not measured: 3 M rows, 768 dimensions above 150,000 rows, real text, and the two sizes' effect on the whole deployment.
