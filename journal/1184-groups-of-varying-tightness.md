# 1184: Groups of varying tightness disabled the check for small clusters

**Found by** the independent test of the fix of journal 1181. If all 150,000 items are in documents of 20 passages with a noise from
0.1 to 0.7, queries in documents on new subjects had a recall of 0.89 to 0.91 at k = 70.

**Cause.** Every stored row was in a small cluster, and their distance growths had no gap, so all counted as ordinary. With 30,000
such rows, the limit at k = 70 was 9 to 15, while one kind of synthetic probe had about 1.1. Those rows' other results are in their
own topic, so they do not cover a query whose other results are distant. A growth alone cannot tell the two apart.

**Fix.** A profile also records the 90th and 99th percentiles of the rows' k-th distances. Between them, a query's growth limit falls
to the least one of the synthetic sets, because only those probes have such distant results.

**First attempt.** With the dot metric, the k-th distance was scaled by the norm of the nearest row. The new rows have lower norms,
so their queries looked near, and recall stayed as low as 0.87. That metric now uses the angle to the k-th node.

**Result.** The report's script has at least 0.999 with three seeds, as does its control.

**Cost.** The script's queries now scan. In the recall suite with 100,000 rows of `reference` and `shard`, at most 1% of the ordinary
queries scan at k = 10 and 100, and they took 9% to 20% more CPU time. That was one run each on a heavily loaded machine,
where other means differed by more in both directions.

**Not covered.** A profile of release 0.2.0 has no such percentiles, so it keeps its estimated limit between the graph check
(journal 1180) and the end of the first calibration. Recall with such groups was not measured on running nodes in that period.

**Tests.** The two `_if_all_rows_are_in_groups_of_varying_tightness` tests had 0.944 (Cosine) and 0.898 (Dot) without the fix.
