# 2371: Two blind spots of a table without cells

**Problem.** Until an index of 0.3.0 is converted, dense `dot` subtopics had a recall of 0.92 at k = 1, and a small distant topic 0.947 at k = 10 ([2340](2340-review-of-changed-tests.md)).
The earlier fix scanned every query of a `dot` table with varied norms, which breaks the latency limit during a rolling upgrade. It also kept a list of isolated rows, which took 300 lines and a pass over the graph.

The figures are the lowest of the eight sets in `tests/blind_spots.rs`, with the tests' own seeds only. Times are the CPU of a query at a load of 200.

| Margin, as a multiple | 1 | 1.5 | 2 | 3 |
|---|---|---|---|---|
| `dot` subtopics, k = 1 | 0.92 | 0.92 | **1.0** | 1.0 |
| µs at k = 1 and k = 10 | 536, 663 | 660, 710 | 641, 865 | 867, 975 |
| The same, covering the norms of 90% of the neighbors instead of 75% | 0.92 | 0.96 | 1.0 | |
| Distant topics, k = 10 | 0.947 | 0.950 | 0.950 | 0.973 |
| µs | 319 | 570 | 889 | 1,745 |

## Decision

- **A `dot` table with varied norms doubles its margins.** That cost 20 to 30% here. It was not measured on millions of rows. Tables with equal norms are unaffected.
- **A query in a small distant topic scans,** since wider beams hardly help. Its squared distance from its nearest rows shows it: the sampled queries of the failing set had 2.3 to 2.9 times the
  calibration's threshold for an extreme row, and those of the 150-row topic, with a recall of 1.0, had 1.3 to 1.6. The limit is 2.

A scan that the model puts at over 1 ms, from about 230,000 rows at 128 dimensions, needs the audits' budget: a third of a core, or a sixteenth while queries are late. So a workload of only distant queries cannot overload a node.

**What remains.** Queries beyond that budget search the graph as before. If they are a table's usual queries, the calibration on sampled queries covers them. A burst of them in a large table still has the old recall.
