# 3601: `score_threshold` hid the graph's misses from the audits

**Found by** an independent test of the index, on 0.4.0. With 505,000 items and a threshold that only a duplicate passes, the mean recall was 0.11, and most results were wrongly empty.

**Cause.** The router applied the threshold, and the index never got it. The miss of the only passing row counted as 1 / k, which is under the permitted 4% or is diluted by queries without such a row.

**Fix.** An audit compares only the rows that pass ([3600](3600-a-miss-is-a-share-of-the-final-result.md)), in classes of their own. If the graph finds no passing row, the search scans.
Such a result is either right or entirely wrong, so an audit of it could never count in the graph's favor.

**Cost.** A query whose result is empty on a shard costs a beam and a scan there. [3608](3608-cpu-cost-of-the-recall-fixes.md) has the times.
The scan does not yet use the threshold as its first limit, which would save reading codes but no sketch.

**Tests.** `test_recall_holds_for_the_hits_that_the_caller_receives` has 0.44 on one shard and 0.86 on eight with 0.4.0, and 1.0 now.
`recall_holds_for_the_rows_that_a_threshold_or_a_reranking_keeps` covers the index alone.
