# 3606: Similar queries missed the same row

**Found by** an independent test of the index, on 0.4.0. Of 700 `Dot` tenants with 150 items and queries with cosines of 0.9, two kept a recall of 0.94 at k = 5.

**Cause.** The bounds were 2.7 deviations wide at that k. Similar queries share a row's error, so no mean evens it out, and up to k = 20 one such row breaks the promise.

**Fix.** Up to k = 20, a sketch's bound is 4 deviations wide and a code's 3.6. The excess over 2.3 falls in proportion to k. It applies to tables of any size, since the error does not depend on that.

| Width of both bounds | Of 2,000 tables with nearly equal queries: under 0.95 | With any miss | Time at 20,000 rows, µs: 128-d | 768-d |
|---|---|---|---|---|
| 2.7 (2.5 for the times, at k = 10) | 18 | 36 | 54 | 97 |
| 3.3 | 2 | 4 | 61 | 114 |
| 4 | 0 | 1 | 69 | 140 |

With 4 deviations for codes too, isotropic queries at 4,096 dimensions read more originals than an existing test permits. A code's error is smaller, so fewer results are within it of the k-th score.

The bound remains statistical: a row at exactly the k-th score is missed once in about 5,000 times, by calculation. [3608](3608-cpu-cost-of-the-recall-fixes.md) has the cost.

**Test.** `recall_holds_in_each_small_table_for_queries_that_resemble_each_other`, which is the table's second column.
