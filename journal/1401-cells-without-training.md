# 1401: Cells without training, as immutable directories

**Problem.** A prototype showed that cells of about 256 rows, with one stopping rule, fix both recall bugs and replace a row some 20 times more
cheaply than the graph. It had no concurrency, files, merges or growth from an empty table, and needed `target-cpu=native`. `raftvec_index::cells`
is its product form. Journal 1402 has the plan for using it. The rule's constants are the prototype's, in which twice the
permitted misses gave 0.93 for means of two rows.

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

## Recall

The recall suite ran with seed 1001, which tuning had not used: 23 data sets of 200,000 rows, all kinds of query after replacing half of the rows, and a
new topic. Of 1,840 means of 250 queries, the lowest was 0.956, and seven were under 0.97. Both recall bugs' inputs are tests, which also pass with two other seeds.

## Cost

```sh
cargo run --release -p raftvec-index --example recall_suite -- --indexes graph,cells --data shard,shard_768 --row-count 20000 \
    --seed 1001 --phases fresh,churn --churn-share 0.2 --kinds ordinary --deployment-mix --query-count 300 --query-thread-count 1
```

The indexes get the same writes, and alternate for each of the mix's 13 requests. Times are µs of thread CPU with AVX2, on an EPYC virtual machine with a load of 40 to 140 on 32
cores, so compare only within a row. Ranges cover seeds 1001 to 1003, and 1 M rows had one run. The graph includes the scan of isolated rows (journal 1400).
*Aged* is right after the replacements. The graph may then have up to 1/16 of its rows unlinked, as it does under a write burst, while the cells' far cheaper
maintenance has finished and is counted. *Text* is documentation passages with real questions, embedded by an int8 build of all-MiniLM-L6-v2.

Each entry is the graph, then cells.

| Data | Rows | Query, fresh | Query, aged | Import per row | Replacement | Bytes per row, aged |
|---|---|---|---|---|---|---|
| 128-d | 5,000 | 26–41, 24–32 | 36–60, 24–36 | 189–240, 7–9 | 46–71, 4–6 | 335, 119 |
| | 20,000 | 48–72, 46–70 | 86–110, 55–61 | 183–222, 8–11 | 87–112, 6–7 | 311, 118 |
| | 100,000 | 98–157, 128–179 | 254–477, 135–248 | 146–200, 12–13 | 109–177, 9–13 | 304, 118 |
| | 1 M | 343, 1,363 | 2,975, 1,019 | 285, 40 | 201, 37 | 303, 118 |
| 768-d | 5,000 | 60–91, 38–53 | 68–113, 39–54 | 513–580, 19–24 | 140–207, 8–11 | 1,231, 279 |
| | 20,000 | 101–154, 77–109 | 150–206, 74–108 | 541–622, 21–26 | 256–311, 12–17 | 1,120, 275 |
| | 100,000 | 241–282, 205–215 | 591–696, 214–239 | 484–520, 26–28 | 382–396, 17–19 | 1,083, 275 |
| | 1 M | 756, 1,467 | 5,782, 1,532 | 952, 66 | 623, 61 | 1,075, 274 |
| Text, 384-d | 56,000 | 153–183, 168–173 | 263–290, 170–183 | 293–333, 15–18 | 182–204, 10–11 | 620, 171 |

The lowest mean recall in those runs was 0.973 for the graph and 0.992 for cells. A fresh graph breaks even at about 20,000 rows at 128-d, 56,000 on
text, and over 100,000 at 768-d. Up to 100,000 rows cells are never over 1.31 times as dear, and they win at every size under a burst of writes.
At 1 M rows a fresh graph wins by 2 to 4 times. Its aged figures there overstate steady writes: the tool writes as fast as the backlog allows, and searches probably scan the
unscreened rows too, since they were no cheaper once all rows were linked. I did not run release 0.3.0 under that load, so the share of journal 1400's checks is unknown.

## Open

- **The AVX-512 kernels have never run.** This machine lacks it. `cells::kernels::tests` compares them with the definitions wherever it exists.
- **Queries cost about 1.6 times the prototype's:** 237 against 146 µs for the mix on 200,000 rows, and 207 against 160 without a filter. It had FMA,
  huge pages and filters in cell order. Huge pages changed nothing at that size, and are untested at 1 M, where a scanned row costs 7 ns instead of 4. The profile's largest
  parts are the sketches, the list of batches and the translation of filters. The prototype also skipped the exact centroid for cells with few matches.
- **Some queries read thousands of originals.** Two-axis queries for 100 results took 12 to 17 ms on 200,000 768-d rows, because two bits cannot rank
  them. Ties do the same. The prototype's figures for such queries were from another machine, so the gain of the sequential refinement is unmeasured.
- **Outlier cells can be many:** 7,000 instead of 900 for `varied_norms`, and 5,200 for `coordinates`. A replacement then costs 70 to 130 µs.
- **The rule has little reserve** for new isotropic topics at k = 1, and for negated queries on `topic_sums`. Before it stops, it could compare the exact centroids
  of the best unscanned cells.
- **Not measured:** 3 M rows, text above 56,000 rows, the time of a load, the allocator's overhead, the default frame on text, and queries during writes.
