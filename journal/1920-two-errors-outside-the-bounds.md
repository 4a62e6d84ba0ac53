# 1920: Two errors that no bound covered

**Problem.** With Euclid and norms from 1e-15 to 1e12, recall at k = 1 was 0.81 on a server, and 0.93 after searches began to scan every cell
(journals 1870 and 1871). Only the estimates or their bounds could lose a row. Reading them for terms that assume rows of similar norms gave two causes.

| Cause | Why these norms expose it | Fix |
|---|---|---|
| **The limit was an estimate.** Rows were excluded by the k-th code estimate less half its bound, about 1.4 standard deviations. | Thousands of rows have errors far greater than the distance to the true neighbor. One of them exceeds that margin, and its score then excludes precise rows. | The exact k-th score checks the limit afterwards. If the limit was higher, a second scan uses the exact score. |
| **The query's rounding was assumed independent of the residuals.** Queries and centroids are both rounded to 127 steps of their greatest component. | All short vectors coincide in the frame, at minus its center. Their residual is the centroid's rounding error, and the query has the same error, so the products add up instead of cancelling. | Every bound includes the product of the two rounding errors. It is about 0.3% of an ordinary code's bound. |

The second cause applies to any cluster whose radius is under about 1% of its distance from the frame's center.

## Options for the limit

| Option | Result |
|---|---|
| Subtract the whole bound | Not built: it widens every search, and enough wide rows still exceed it. |
| Only exact scores raise the limit | Not built: each raise reads originals, which may be on disk. |
| **Check it afterwards** | No row is then excluded by anything but its own bound and an exact score. |

## Results

`recall_holds_if_the_norms_of_one_table_span_many_orders_of_magnitude` has 10,000 rows and 200 queries for each of five distributions, and failed before.
I expected the first fix to suffice. It left 0.94 at k = 1. With both, all ten means are 1.000. The original script on a real node gave 0.754, 0.930 and 0.808 before, and passed
once, because the cells depend on the timing of maintenance. It now gave 1.000 three times.

On `shard`, 2% of the searches for 10 results scan a second time, 3.5% of those for one, and 0.2% of those for 40 with a filter of 50%.

## A third, statistical miss

After the changes of journal 1921, the recall suite had 0.895 for queries on two axes of `shard_768` at k = 1, with seed 1921 and 20,000 rows, where the earlier code had 0.99 or more.
I suspected the coarser tables. But over eight other seeds the two builds were alike, with 0.989 or more. These queries lie on a circle, so few rows are the results of them all,
and one error beyond a bound of 2.9 standard deviations costs a tenth of the recall. I did not identify that row.

The bound is now 3.6 standard deviations at k = 1, 2.69 instead of 2.57 at 5, and about the same from 10 on. That mean became 1.000. Since seed 1921 guided this, the check used seed 1931: the lowest
of 1,922 means was 0.990, on all 31 kinds of data with 30,000 rows and 100 queries, without a graph. The bounds remain statistical, so such a family of queries can still share a miss.
