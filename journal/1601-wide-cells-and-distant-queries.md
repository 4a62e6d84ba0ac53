# 1601: Two recall failures of cells

## Small topics in wide cells

**Problem.** Without the scans of isolated rows, the test of small distant topics beside a wide one had 0.93. I printed the cell of each missed row and the rounds of its
search. The rows were in cells with a squared radius of 1.9 and 3.4, which no first round had. The whole stopping rule missed one of them too, so cells alone were affected.

Such a cell mixes outliers, and its wide limit then accepts further rows of any small topic. A row is placed by its distance from the centroid, but a cell is ranked by
its mean score, which falls with its radius. So the cell ranks behind most of the table.

| Option | Result |
|---|---|
| A limit from the median radius | Not built. It helps only where one topic dominates the cell. |
| Scan every cell that is wider than the nearest ones | Not built. Data of varied density would scan many. |
| **Scan the four cells with the greatest squared radius over their distance** | Those are the cells that would accept a row like the query. |

I ran 300 means of 20 queries on cells alone: four seeds, three metrics, and five sizes and distances of the topics. Two were under 0.95 before, and the lowest is 0.99 now.

## Queries far from all rows

**Problem.** The suite's negated queries on `offset` had 0.900 with a standard error of 0. They are 2,000 from rows whose spread is about 2, so all 200 are in effect one query.

Permitting 100 times fewer misses among the cells changed nothing. Bounds that were one standard deviation wider gave 1.0, for 15 to 50% more CPU. So the miss was an ordinary error of an
estimate, which here repeats for every query. A cell's bounds are now 1.4 times as wide for a query that is over 10 radii away. With `dot`, the frame's center along the query
stands for that distance, which no test covers.

## Open

An independent test then found two more inputs. Both are regressions: release 0.3.0 has 1.0 on them, because it scans tenants of that size. Journal 1870 fixes both, by neither of these proposals.

| Input, with 40,000 rows in four topics | Recall | Cause | Proposal |
|---|---|---|---|
| Ten zero vectors among unit vectors, Euclidean, 384 dimensions | 0.45 at k = 10 | A short row is within its cell's radius, but scores far above that cell's mean for every query. | Treat a row as an outlier if its squared norm in the frame is under half of its cell's mean, in `find_target`, `move_misplaced_rows` and `add_new_cell`. |
| A rare subject that adds one direction to 10 to 100 rows of all topics | 0.54 to 0.78 | Suspected: its rows are no outliers, and the fit of the tail averages their few extreme scores away. | When a scanned cell's best score is far beyond the fitted tail, predict the unscanned cells from the rate of such cells. |

Scanning every cell's sketches below some size would fix both for small tables only.
