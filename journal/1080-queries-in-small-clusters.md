# 1080: Recall was 0.74 for queries in new clusters of fewer than k rows

**Found by** the independent test of clients. After upserts of documents with 20 passages into 150,000 items of large
topics, k = 70 had 0.74, and k = 10 with a filter 0.86. Deleting 30% of documents of 50 passages gave 0.943 at k = 45.

**Cause.** A search judged a query by its nearest six nodes, and measured its margin from the mean distance of the
nearest k. In a small cluster, those nodes make the query look ordinary and lower the mean, although the query is
distant from all its other results. The margins covered that only if the calibrated rows had such clusters.

**Wrong guess.** The report blamed the screening, which ends the scan of new rows for every k but measures only k = 10.
But the missed rows are old ones. Recall at k = 70 was 0.73 with 20 documents that were all still scanned, and k = 10 had
0.87 with documents of 5 passages. A measurement of new rows at every k would come too late for both.

**Fix.** Each query checks whether the calibration covers it. Its *distance growth* is its k-th distance over its fourth.
A profile records the 90th percentile for rows. Beyond that, the margin's start moves from the mean to the k-th distance.
The distance ratio is also measured at the k-th node, which selects the margin of distant queries where they need it.
For an index of an earlier release, the limit is estimated from the near margin until the calibration after the load.

**First attempt.** Multiplying the distance ratio by the growth left sparse documents of 8 passages at 0.88, because their
growth is ordinary. It also cost 7 times as much at k = 100 for documents inside old topics. The ratio is therefore measured, and
also for the sparsest 15% of queries.

**Cost.** With 150,000 rows of 128 dimensions, in the planner's unit:

| Queries | Cost |
|---|---|
| Ordinary, k = 10 to 100 | Up to 2% more, plus about 200 distances for at most a quarter of them |
| In new documents inside old topics | 1 to 5.5 times as much |
| In new documents far from all topics, with k above their size | Most end in a scan: 2.4 to 4.8 ms instead of 0.1 to 0.4 ms, where a scan alone takes 2.2 ms |

The added work is per query and within the existing limit of a graph search, so it builds no backlog.

**Test.** `recall_holds_for_new_small_clusters_before_and_after_their_screening` had 0.915 without the fix.
