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
I expected the first fix to suffice. It left 0.94 at k = 1. With both, all ten means are 1.000.
