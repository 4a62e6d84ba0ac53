# 1081: A calibration lowered the recall of a rare topic to 0.90

**Found by** the independent test of clients, in 5 of 10 runs: two distant topics of 600 items are upserted into 100,000,
and 60,000 further items start a calibration. A topic that release 0.2.0 had written had 0.928 after an upgrade.

**Cause.** The topic was linked in several components, as in journal 555. In one run, 27 rows were not found by their own
vectors, and a screening had checked all of them. The likely reason is that the first repaired row connects the components, so the
searches for the other rows succeed as long as they start in their own component. Three siblings skipped the check altogether:
a calibration ended the scan of unscreened rows, a sample after a bulk load omitted most of the rows that had waited, and
the calibrated rows of an earlier release had never had one.

**Fix.** A row that lacks edges to its nearest rows gets new edges, and so do all its neighbors, whatever their searches find.
A calibration starts with the same check. A sample includes the oldest 2,000 rows. The first calibration of an earlier
release's graph checks a sample of all rows.

**First attempt.** The check in the calibration, with new edges only for the neighbors that lacked edges themselves. The script
still had 0.84 to 0.94 in four of six runs. With the fix, eight runs had at least 0.997.

**Cost.** A calibration starts with up to 10,192 narrow searches on one thread. A check links at most two further rows again for
each checked row. No search scans more rows than before, but a first calibration ends that much later.

**Tests.** The two `calibration_joins_the_components_of_a_topic_` tests fail without the check in the calibration, and
`rows_that_waited_for_a_screening_are_all_checked_after_a_bulk_load` without the oldest rows. In the sampled graph of an earlier release, 3 of
a component's 50 rows keep no edge from the other component.

**Still open.** A topic of 900 items that release 0.2.0 had written had 0.941, 0.966 and 0.999 at k = 10 in three upgrades, and
the same 10 s later. The cause is not confirmed. The check of such a graph samples 8,192 rows, so it may have to cover all.
