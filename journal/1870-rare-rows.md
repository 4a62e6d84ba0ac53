# 1870: A last round for rare rows

**Problem.** Cells missed zero vectors (0.45) and the rows of a rare subject across topics (0.54), where release 0.3.0 had 1.0 (journal 1601). In both, the
fitted tail is light and correct for all but ten rows, which may all be unscanned. No sample reveals them.

Journal 1803 has since replaced this for searches without a graph, because further inputs broke it. It remains beside a graph.

**Decision.** A search ends by scanning every cell whose mean is within a threshold, in spreads, of the effective k-th score. That also holds beside a graph.
A rare row is a result only if the ordinary rows explain little of the query, so the threshold grows with that. Nothing stored changes.

## Options

*x* is the squared distance of the nearest cells' best rows, in squared radii, and *L* their standardized score. Recall is the lowest over subjects of ten rows
and zero vectors, among 40,000 to 100,000 rows. From the fifth line on, I logged each query's cost and results for 16 thresholds, and compared formulas offline.
Cost is on `shard` without a graph: CPU of the mix at 400,000 rows, or added sketches at 200,000 rows, without and with a filter, beside 55,000 and 31,000.

| Threshold | Recall | Cost | Remark |
|---|---|---|---|
| None | 0.25 | 490 µs | |
| 0.6 | 0.90 | 530 µs | It covers zero vectors, but not subjects of tighter topics. |
| 0.6, or 1.1 times the second highest score seen | 0.93 | | Often no rare row has been seen. |
| 1 | 1.00 | 1,560 µs | Beside a graph, 1,180 instead of 190 µs |
| *x* − 0.9 | 0.98 | 8,400; 21,900 | The first fix. A filter made every query look unexplained. |
| The k-th estimate's distance − 0.85 | 0.61 | | Sketches overestimate the best of many rows, which cancels the round at k = 1. |
| *x* − 0.9, for a full cell and the effective k | 0.96 | 2,900; 1,400 | |
| **The same − 3 *L* + 1.2, with *x* at most 0.2 over the nearest cell's** | 0.97 | About 2,500; 2,000 | Interpolated between offsets. Isotropic data gets the maximum of 1. |

I expected the query's distance from its nearest centroids to suffice. On `shard` it is 0.8 to 1.8 squared radii, and for subjects 1.1 to 2.6.
Moving unusual rows to cells that every search reads was not built: those of a subject are no farther from their centroids than the queries are.

## Results

With seed 1871, 100,000 rows and 200 queries per mean, the suite's eight new data sets and ten variants (64 to 768 dimensions, 4 to 2,000 topics, all metrics) had
0.990 or more. Four of them with a graph and 200,000 rows had 0.965 or more. Those runs cover only the fresh phase.

CPU of the deployment's mix on `shard`, in µs, on a 32-core virtual machine at a load over 100, with three seeds:

| Rows | Before | After |
|---|---|---|
| 20,000 | 46, 51, 54 | 45, 47, 52 |
| 100,000 | 125, 130, 152 | 143, 152, 161 |
| 400,000 | 380, 402, 484 | 497, 508, 616 |
| 1 M with a graph, one run | 364, with a p99 of 2,600 | 735, with a p99 of 6,200 |

A test's bound on the scanned share rose from 0.5 to 0.6, as that share rose from 0.37 to 0.55.

## Open

- **The cost beside a large graph.** A few hard queries seem to scan most sketches. At 200,000 rows, each 0.1 less of the threshold halved the added sketches, and
  cost subjects of ten rows one to three points of recall.
- Subjects of ten rows beside a graph have the least reserve, and are unmeasured above 200,000 rows. So is real text at any size.
- Euclidean norms from 1e-15 to 1e12 have 0.81 at k = 1 on a server. Also scanning every cell whose centroid is within its radius of the query left 0.89 to 0.96 in
  the index alone, so I dropped that. Recall is equal for k = 1 and 10, which suggests that a few queries fail entirely.
