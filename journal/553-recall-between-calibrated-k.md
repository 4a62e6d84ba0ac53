# 553: Recall was 0.7 between the calibrated values of k

**Found by** the independent test of search. On documents of 20 similar passages, k = 10 and 100 had over 0.95,
k = 70 had 0.68, and k = 10 with a filter for a quarter had 0.81.

**Cause.** Only k = 1, 10, 100 and 1,000 were measured. Other margins were interpolated or extrapolated. A search
that stays in one cluster says nothing about one that must leave it.

**Fix.** No margin is interpolated. A search runs with both the rank and the margin of the next greater
calibrated k, or scans if there is none. To keep that cheap, 15 values are calibrated. Siblings:

- A search accepted matches up to 25% beyond its rank. It now continues unless its calibrated rank covers them.
- The lower margins for a shard's share were measured for two results, and interpolated up to ten. They now
  apply only up to two.
- If k = 10 scanned, no check ran between calibrations, while other values used the graph. All now scan.

The added margins are saved in an extension after the root, which both releases ignore. Their indexes round up
to their four values, and are calibrated again after the load.

**Rejected.** The greater of the two neighboring margins, with the requested rank. A margin is relative to the mean
distance of the nearest k, which is low just beyond a cluster's size, so neither neighbor bounds it. That
alternative was not run.

**Cost.** A search may run for up to 1.56 times its rank. One for over 1,300 nodes scans. A calibration fits 15
profiles instead of 4.

**Test.** `recall_holds_for_a_k_that_exceeds_the_cluster_of_the_query` had 0.916 at k = 30 without the fix. It also
loads the index without the extension.
