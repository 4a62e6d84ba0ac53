# 3605: Unverified classes were trusted, also after a restart

**Found by** an independent test of the index, on 0.4.0. After each restart of a replica without writes, the first 100 queries of a class that had failed had a recall of 0.88 to 0.94.

**Cause.** Only a snapshot saves the classes, no audit made one due, and a class without saved state was trusted ([1900](1900-audits-of-real-queries.md)).

**Fix.** Every new class scans until 13 audits have passed, as truncated beams did. That also covers a download and a migration's new table.
A snapshot could still hold a class as verified that has failed since. Such a failure now counts as unsaved work, once for each save, so an idle replica saves again.

| Option | Why not |
|---|---|
| Verify all classes again after a load | A returned replica would scan for seconds under its full load ([2161](2161-saved-audits.md)). |
| Verify classes with synthetic queries before the first real one | That is the calibration, which these queries pass. |

A crash between the failure and that save restores the class as verified. It then fails again as it did at first, after about three missed results.

**Cost.** The first 13 queries of each class scan in the query, and 21 on 16 shards at k = 10 ([3608](3608-cpu-cost-of-the-recall-fixes.md)).
Journal 2220 counted 35 classes and 16 to 20 ms for a scan of 3.9 M rows, which makes up to 12 to 15 s of CPU for a new table of that size. I did not measure that.

**Tests.** `graph_answers_no_query_before_its_class_is_verified_also_after_a_restart_from_an_earlier_save` and `class_that_fails_after_its_save_is_unsaved_work`. Each asserts a counter that 0.4.0 moves the other way; I did not run them on it.
The other tests of the index keep trusting a calibrated beam from the first query, by `Context::trusts_calibration`. They have few queries, and would otherwise check only scans.
