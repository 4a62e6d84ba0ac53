# 109: Hard topics, and the time before the first calibration

Both problems appeared in the checks of 104d161, after the calibration of journal 080.

## An uncalibrated graph counted as indexed

Calibration had become six times as expensive, and was also deferred during a bulk load. Each change was
harmless alone. Together, a fresh 3 M-row graph had no usable calibration, while status showed no
unlinked rows. 500 queries/s then scanned, overloaded the nodes, and starved the calibration. The first
`restart` run and two `backlog` runs were invalid, with a time to serve of up to 140 s.

| Change | Reason |
|---|---|
| A table of over 524,288 rows is calibrated during its load | Its first queries then have an old calibration instead of none |
| Status counts the rows of a graph with an overdue calibration as unlinked | `ingest` had stopped its clock too early |
| A finished calibration counts as unsaved work | By the code, an idle shard would never have saved it |

Every one-tenant `restart` and `backlog` run since has been valid, but those now wait for the
calibration. Queries that start before it ends have not been measured again. The one-tenant load on 8
shared cores went from 106–146 s to 101–198 s.

My first version showed the new count to every tenant of the shard, which revealed another tenant's exact
size. The audit found that within minutes.

## Rare hard topics

The audit queried only one small topic of a tenant, harder than the rest. Each cell is a mean at k = 10.

| Data | 104d161 | After |
|---|---|---|
| New clusters, just after a churn and a restart | 0.918 | 0.960 |
| A new hard topic of 2.5% of the rows | 0.944 | 0.950 |
| A full-rank cluster of 2.7%, two seeds | 0.933, 0.938 | 0.958, **0.943** |
| Rare tags | 0.938 | **0.926** |

Two changes were made together. The hardest groups of probes must pass with two standard errors to
spare. And the margin grows by 2.5 times the share of rows that no measurement has seen, up to 30%.

**Two cases still fail.** Probes count as hard by the width of their beams, and the rare tags probably
have ordinary widths. Choosing the groups by measured loss, and then drawing more probes near those that
lost, is the next thing to try. A flat reserve would need about 25% more margin for all queries, by the
slope in journal 049; I did not measure it.
