# 1181: Near duplicates disabled the check for small clusters

**Found by** the independent test of clients. If a fifth of 150,000 items are in groups of six near duplicates, queries in new
documents of 20 passages had a recall of 0.83 at k = 45.

**Cause.** The limit of the distance growth (journal 1080) was the 90th percentile of all rows. A near duplicate has a great growth,
but its other results are near and easy. So once a tenth of the rows were such, the limit exceeded the growth of queries whose
other results are distant, and which no probe resembled.

**Fix.** The limit comes from the rows outside small clusters: the sorted growths end where one exceeds the square of the median
of the lower ones. A second limit covers the growth from the mean distance, at which a margin starts.

**First attempt.** The first change alone gave at least 0.999 with up to 92% near duplicates, but 0.93 to 0.96 at k = 30 with
96% and 100%, where too few other rows remain. With both, the script has at least 0.999 with 0%, 20%, 96% and 100%.

**Cost.** Queries in the calibrated small clusters now count as not covered too, and more of them scan. In the recall suite with
100,000 rows, on a loaded machine:

| Data | k | Share that scans | CPU time |
|---|---|---|---|
| `reference`, `shard` | 10, 100 | 0% before and after | No increase beyond the noise |
| `small_groups` | 10 | 22% before, 68% after | 2.2 times |
| `small_groups` | 100 | 13% before, 75% after | 2.0 times |
| `near_duplicates` | 100 | 7% before, 83% after | 3.2 times |

**Tests.** The two `recall_holds_for_new_small_clusters_if_` tests had 0.889 and 0.949 without the fix.
