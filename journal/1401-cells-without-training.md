# 1401: Cells without training, as immutable directories

**Problem.** A prototype showed that cells of about 256 rows, with one stopping rule, fix both recall bugs and replace a row some 20 times more
cheaply than the graph. It had no concurrency, files, merges or growth from an empty table, and needed `target-cpu=native`. `raftvec_index::cells`
is its product form. Journal 1402 has the plan for using it.

## Decisions

| Question | Choice | Rejected, and why |
|---|---|---|
| Searches beside writes | A write copies a cell's tail of up to 32 rows, and publishes a new directory. A capture is one reference. | The prototype's writes in place: 16 rows share each byte column of their sketches, so a write would race with readers. |
| Row addresses | The caller's slots, with a map to positions | Positions: each split would invalidate payload bitmaps and edges. |
| Training | None. A split lets each of its rows move to the nearest cell of the table. | k-means in bulk is a long job with twice the memory. It scanned 27% of 200,000 `shard` rows, and splits alone 28%. |
| Maintenance that lags | A full cell is closed, and another takes its centroid. No task has over 480 rows. | Unbounded cells make appends and tasks unbounded. |
| Codes | Whole, in fields that one shift unpacks | Bit planes without the sketch's signs save 16 to 32 bytes, but unpack slowly with AVX2, and a graph could not use them alone. |
| Queries for which sketches exclude little | Their candidates are refined in scan order, every 4,096 rows. | A separate scan: the stopping rule still needs the sketches. |
| Files | Blocks as they are in memory, written once. Files under half used are rewritten. | Deltas per row write less, but a load would have to transpose them. A test bounds a replacement at 3.5 kB, at 128-d. |
| Vectors that could overflow | A cell whose originals every search reads | Infinite scales put NaN into the rule. |

## What failed

| Symptom | Cause | Fix |
|---|---|---|
| A new topic had 0.87 to 0.92, and 0.27 under a filter. | Its first rows stayed in the old cells around it, and its queries stopped among its own cells. I first suspected the routing codes, but 2.5 times their weight gained only 0.01. | A new cell takes the *strays* of its 48 nearest cells, which their codes identify. The test has 0.87 without that. |
| Queries near the center of `histograms` had 0.24 to 0.93. | A split left a row in place if its nearest cell was full or called it an outlier. Better routing or more strays made it worse. | Such a row moves up to 4.5 radii, and may cause a split. Four seeds then had 0.985 or more. |
| Instead, I gave those rows cells of two or one. | A cell of one row has no radius, so its neighbors become outliers too. | Reverted: recall was 0.998, but with 22,000 to 40,000 cells instead of 1,200, and writes cost up to 900 µs. |
| Dot had 0.27 for rows with a large offset and no fitted frame. | The rows of a tight cluster share their error. | Limits are also compared with estimates, and bounds are wider below 64 dimensions. I did not separate the two. |
| One dimension had 0.6 at k = 1. | The query's rounding error was parallel to the residuals. | Its step makes the error orthogonal to the query. |
| With every cell scanned, k = 1 had 0.976 in an isotropic topic. | Bounds of 2.4 standard deviations | 2.3 + 0.6 / √k |
| After 95% of the rows were deleted, 20 topics had 41 to 48 cells. | A merge made outliers of whole topics, or gave each outlier a cell. | Eight or more stay together, and fewer overflow: 21 cells. |
