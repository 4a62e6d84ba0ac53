# 1902: What a graph's bulk build costs

**Problem.** The gate is half of release 0.3.0's CPU per row. On 144 machines, the graph of 3.1 M rows took 200 to 400 s on two cores. **The gate is not met,** and
nothing here changed the linking.

Times are µs of thread CPU per row of the recall suite's `shard` with seed 1, on a busy 32-core virtual machine. The four builds of 1 M rows ran at once, one per core.
The width and recall are those of unfiltered queries with each build's own calibration.

| Build | Hints | Linking | Calibration and checks | Cells' maintenance | Total | Width | Recall |
|---|---|---|---|---|---|---|---|
| 1 M rows: 16 clusters, then a beam of 40 | 21 | 68 | 37 | 17 | 156 | 137 | 0.989 |
| The link queue sorted by cell, a third of the graph at a time | 20 | 62 | 37 | 19 | 155 | 124 | 0.986 |
| The same with a beam of 20 | 21 | 47 | 34 | 18 | 135 | 129 | 0.984 |
| The same with 40 clusters and no beam | 38 | 27 | 36 | 18 | 134 | 142 | 0.990 |
| 3 M rows, as the first line | 33 | 79 | 28 | 19 | 205 | 378 | 0.984 |

- **Wrong guess: the beams wait for memory.** Sorting by cell lets consecutive rows read the same records, and saved 9% of the linking. I deleted it.
- **Dense products cannot replace the beam at 3 M rows.** The hints there lack 41% of a row's 16 nearest neighbors, because those are spread over far more than
  16 clusters. A further cluster costs 0.7 µs, or 1 ns per pair, which is within twice the kernel's peak. I did not finish a build of that size without the beam.
- **A narrower beam trades queries for the build.** It saves 60 s of CPU at 3 M rows. If queries then cost 5% more, 2,500 of them per second use that up in
  under 20 minutes.

## What would reach the gate

By estimate, a build of the whole graph at once, as in PiPNN: all pairs within 20 overlapping leaves of 1,000 rows take 10 µs, and one pruning per row 8, where
reverse edges now cause 13 more. With a calibration that measures a large k only once a query needs it, the total would be about 75. It needs a new way to anchor
the nodes, memory for the candidates beside a running node, and evidence that its graph is as good on data whose neighbors are this spread out.
