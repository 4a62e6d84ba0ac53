# 052: Queries unlike the calibrated ones

Calibration describes the queries that it has seen. Each fault below is a case in which the margin of
journal 049 was applied to others.

## Found by the index's tests

- **Rows at a large offset: 0.936.** Their codes cannot tell them apart, so their edges are arbitrary.
  If the error bound exceeds the distances, the beam now doubles.
- **3,000 duplicates between the clusters, added after the calibration: 0.75.** They filled the beam and
  hid the path to the query's cluster. The test had passed only because a new calibration happened to
  be due. A beam that is mostly duplicates now grows past them: 0.999.

## Found by the audit

The audit queried a real node with midpoints of rows in two separated clusters. With 90 clusters of
2,200 rows, recall was 0.80 to 0.84, and 0.70 before the margin existed. With 3,600 clusters of 55 rows
it was 0.66, where the old twelvefold widening had given 0.94 or more. It took five attempts.

| Attempt | Result |
|---|---|
| A very wide beam also starts from a sample of nodes, because a third of the clusters have no entry point | Fixed my reproduction, 0.94 to 1.00, but not the audit's |
| A query scans if it is twice as far from its nearest rows as any calibrated one | Held until distant queries entered the sample |
| That limit becomes a quantile of the queries with good recall | No change |
| A beam of three times the median width is always hard | No change |
| A calibration applies only at the distances that it has measured | 0.99 and 0.97 or more on those two sets |

The first four were reasoned from reproductions in process, which all passed. Only a trace of the real
node showed the cause. The audit also sends queries that are far from *every* cluster. Those need a
small margin, 0.16 against 0.51 for the stored rows, and the calibration on them then applied to the
midpoints, which lie in between and had never been measured. I should have traced first.

A calibration on sampled queries now records the ranges of distance in which groups of them had good
recall. Any other query uses the margin of the stored rows, or scans if it is far beyond those.

The sampled starts cost 9% at 3 M rows and 13% on text embeddings, for no gain in recall there. They
are now skipped where the sample is too small to hit another cluster.

## The last failures

Three of the audit's eleven data sets still had 13 of their 480 means between 0.90 and 0.95, all for
midpoints. Easy and hard queries can have the same distance. So sampled queries no longer lower the
margin within twice the distance of the stored rows, and beyond that their margin is multiplied by 1.5.
All eleven sets now pass, and the lowest mean is 0.976.

A first version also raised the margin with the square of the distance. That slowed ordinary queries at
3 M rows by half, because the farthest of them already have the widest beams. The margin now grows only
from 1.5 times the distance. Three simultaneous pairs of runs gave 15,700, 16,400 and 17,000 queries per
second with the change, and 17,800, 17,400 and 15,300 without. Journal 050 compares the code before it.

## Limits

- A workload whose queries are all far from the rows now costs more than its calibration requires. I
  did not measure how much.
- Before the last change, one query in ten from topics that no row has got 0.894 at 3 M rows and 0.853 at 700,000. Journal
  013 had 0.915 at 300,000, so this is probably worse than before. The tenant's mean holds.
  By the counts in journal 049, 0.95 for them would cost all queries about 30% more.
- A search for a row's own vector missed 34 of 300,000 rows in a fresh graph, against 248 in journal
  028. That includes the changes to linking. After 700,000 replacements of 700,000 rows, it missed
  0.10%.
