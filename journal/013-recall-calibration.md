# 013: Recall calibration

## Problem

Recall must be at least 0.95 under default settings, from the first query. Earlier research showed
that the beam width for that differs by two orders of magnitude between data sets.

## First design

Scan until calibrated. Then compare 200 stored rows, and later 200 real queries, with a scan, and keep
the narrowest beam whose lower confidence bound reaches 0.96. One resumable search per query yields
the recall of every width and every k. Triggers count changes and query cost instead of time, which
bounds the CPU share and keeps tests deterministic. Rerank depth needs no calibration (journal 006).

For queries unlike the calibrated ones, the beam widened until the gap between its k-th and its last
distance reached the 10th percentile of the calibrated gaps. I expected that to be enough. The tests
found four faults:

| Test | Result | Cause |
|---|---|---|
| Queries from another distribution | recall 0.58 | The gap between two distances is mostly noise. |
| A query's nearest 2,000 deleted and repaired | 0.87 | The same: the query is now unlike the rows. |
| New rows at an offset of 100 | 0.56 | The quantization error exceeded their distances, so the beam's order was random. A search now checks the error bound against the beam's range. |
| 2,000 duplicates | beam 2,991, not 32 | Searches counted equal distances once, but the measurement did not. They now share that code. |

## Can one query tell that it is hard?

300,000 rows of the reference distribution, k = 10, beam 32. Each rule widens the beam until its
signal reaches the 25th percentile of ordinary queries. Cells are recall and mean beam width.

| Signal | Ordinary | New topics | Isotropic | Reversed spectrum |
|---|---|---|---|---|
| None | 0.978, 32 | 0.744, 32 | 0.385, 32 | 0.382, 32 |
| Last against k-th distance | 0.983, 34 | 0.837, 48 | 0.860, 342 | 0.704, 135 |
| Last against mean of the first k ("contrast") | 0.986, 36 | 0.874, 64 | 0.980, 1,679 | 0.880, 411 |
| Edges from the beam into the first k | 0.987, 37 | 0.908, 93 | 0.719, 211 | 0.700, 193 |

No signal is enough by itself, nor was the product of the last two. But contrast separates
populations well. So a query below the 15th percentile is *hard* and widens to the 70th, and a CUSUM
test watches the share of hard queries. While it is high, all queries use at least 12 times the width
and recalibration comes sooner. The test starts in that state, which protects the first queries after
a build or a load.

Keeping a wide beam until real queries were calibrated was rejected: it depends on low-priority
threads exactly when the node is busiest, and does nothing when the queries change later.

## The margin was counted twice

At 3 M rows, recall was 0.99 and a query took 530 µs. Calibration had chosen a beam of 193 as if no
query were widened, but the widening repairs exactly the searches that end in the wrong cluster: at a
beam of 67 it lifts recall from 0.939 to 0.975. The measurement now replays the real stopping rule.
Eight calibrations of one graph, with a bound of 0.955, chose 50 to 91, for 128 to 214 µs and a recall
of 0.967 to 0.982 on 1,500 other queries.

That removed slack that rare foreign queries had used: at 20,000 rows, with one query in ten on a new
topic, their recall fell from 0.92 to 0.86. The bound went back to 0.96, and the narrowest beam from 16
to 32.

## Result

Recall at k = 10 without any recalibration, after 300 ordinary queries:

| Rows | Foreign queries | New topics | Added noise | Isotropic | Reversed spectrum |
|---|---|---|---|---|---|
| 300,000 | all, the first 20 | 0.975 | 0.980 | 0.995 | 0.965 |
| 300,000 | all, 400 | 0.993 | 0.995 | 1.000 | 0.981 |
| 300,000 | one in ten | 0.915 | 0.966 | 0.951 | 0.894 |
| 20,000 | one in ten | 0.973 | 0.999 | 1.000 | 1.000 |

The four failing tests now give 0.98 or more. The suite also passed with five other sets of seeds.

## Limits

- The third row is a miss. The tenant's mean stays near 0.97, but a minority of foreign queries can be
  below 0.95 by itself.
- Dot product with log-normal norms needs a beam of 1,415 for 10,000 rows, because the edges are
  Euclidean. Such tenants are correct but scan.
- Calibration uses no filters. A filtered search needs the calibrated number of *matching* rows in its
  beam, which gave 0.997 or more in the tests and is wider than necessary.
