# 131: Similar queries repeat a scan's miss

## Problem

The audit measured each of 1,200 small tenants by itself: 900 rows in eight clusters, and 100 queries
that share an offset. Overall recall was above 0.9995, but single tenants were far below the promise. A
scan's error bounds fail rarely, and I had treated those failures as independent. The rotation is fixed,
so similar queries miss the same row every time.

## Attempts

Cells are the lowest mean of a tenant, at k = 1 or 10, from one run with the seed that had failed.

| Bounds, in standard deviations | 128-d | 12-d | 2-d |
|---|---|---|---|
| Sketches 3, codes 2 | 0.73 | 0.89 | 0.85 |
| Sketches 4.5 at k = 1, falling to 3 at k = 10; codes 3 | 0.961 | 0.946 | 0.87 |
| **Sketches 3 + 1.5 / √k, codes 2; both times √(64 / dimension), from 1 to 3** | 0.989 | 1.0 | 1.0 |

The 2-d failure predates sketches. I expected three deviations to end it, and was wrong. Two Hadamard
rounds turn two numbers into small integer combinations of them, so components repeat, and their rounding
errors probably add up instead of averaging out. Three deviations for all codes also broke a test's limit
on the number of selected rows.

| Not built | Why |
|---|---|
| A third round of the rotation | It addresses that cause, also for vectors with one or two nonzero components in any dimension. But it changes every code, and not the correlation between queries. |
| Collecting at least four rows | It does nothing for the failure at k = 10. |

The wider bounds make scans read more codes. I did not time that by itself; the figures of journal 132
include it. A miss is now rarer, not impossible.

## Another gap: means of four or five rows

The same audit found 0.945 to 0.948 on three of eight tenants of MiniLM embeddings, for queries that are
the mean of four or five stored rows. Calibration had probes for two, three and eight, and I had assumed
that counts between them are no harder. A probe kind of five rows raised the lowest mean of four such
tenants to 0.965. Means of four are still the hardest. The tenant of 14,000 rows now has recall 1.0, so
it probably scans.

Follow-up probes (114) that are much harder than the rows also got a reserve. Rare tags at k = 100 had
0.956 and 0.958 on two seeds without it, and 0.985 to 0.990 on three other seeds with it. Reference
queries cost up to 2% more, and k = 100 on one of three shard calibrations 60% more.
