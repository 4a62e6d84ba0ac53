# 3651: A prefetch's threshold replaced a stricter one in the audits

**Found by** an independent test of the recall fixes. A prefetch had `score_threshold` 0.3, and the root had 0.62 with the same vector. The recall was 0.17, and most results were wrongly empty.

**Cause.** `combine_selections` kept the innermost threshold, so an audit counted the miss of the only passing row as one of many.

**Fix.** A search with two different thresholds scans, like that of [3652](3652-threshold-on-other-scores-hid-misses.md). The test's script now has 1.000.
Keeping the stricter threshold would use the graph for some of those queries, but needs the metric, which that function does not have. A prefetch's weaker threshold changes no result there, so a caller can omit it.

**Cost.** 3.7 ms of CPU instead of 1.7, measured as in [3650](3650-groups-hid-misses-from-audits.md).

**Tests.** `test_recall_holds_if_few_queries_pass_a_threshold_above_a_prefetch` fails without the fix, on one shard and on eight.
`search_of_a_prefetch_has_the_limits_and_thresholds_of_the_parts_above_it` checks that equal thresholds do not cause a scan.
