# 3652: A threshold on other scores hid the graph's misses from the audits

**Found by** an independent test of the recall fixes. The root had a formula and a threshold that 3% of the queries passed. Their recall was 0.3.

**Cause.** A shard cannot apply that threshold to the rows of an audit. It counted a missed best row as a whole miss, but the queries with an empty final result counted as audits without one, so the mean stayed under 4%.

**Fix.** `HitSelection.has_other_threshold` makes the search of such a prefetch scan without a beam. The test's script now has 1.000. This replaces the least n of 1 from [3600](3600-a-miss-is-a-share-of-the-final-result.md).

| Option | Why not |
|---|---|
| Set `exact` | It reads every original vector, also in tenants without a graph. |
| Except fusions | A threshold that only an item of two lists passes can be just as rare. |

**Cost.** 2.9 ms of CPU instead of 1.0, measured as in [3650](3650-groups-hid-misses-from-audits.md). It grows with the shard's rows, and applies to every hybrid query with a threshold above its prefetches.
A tenant without a graph is unaffected.

**Test.** `test_recall_holds_if_few_queries_pass_a_threshold_above_a_prefetch` fails without the fix, on one shard and on eight.
