# 086: Two-hop filtered search, built and removed

## Problem

Journal 065 left filters that match 3% to 10% with two slow plans. A scan reads every match. A beam for
k / selectivity nodes computes nine or more of every ten distances to rows that the filter rejects.

All figures are for one thread, 1,000,000 x 128-d and payloads, from a scratch copy of `measure_filters`
that switched parameters within one process. The AMD EPYC VMs were busy with other work, so times vary
by 30% or more. Recall and counts do not depend on that.

## Idea

An expansion costs about 15 random cache lines. Reading only a node's edge list costs two, and a bitmap
of the matches (journal 085) then selects the few neighbors worth a distance. So the search expands a
beam for the rank *k / selectivity / divisor*, and reads the lists of the nearest nodes outside it.

Recall at k = 40 and 5%, before the calibration of journal 080:

| Divisor | Beam | 2 lists for each beam node | 4 | 8 | All visited nodes |
|---|---|---|---|---|---|
| 3 | 428 | 0.966 | 0.982 | 0.991 | 0.992 |
| 5 | 261 | 0.924 | 0.956 | 0.974 | 0.977 |
| 8 | 168 | 0.865 | 0.912 | 0.948 | 0.955 |
| 12 | 113 | 0.809 | 0.863 | 0.912 | 0.931 |

I had estimated a fivefold gain, from a divisor of 8 and 25 ns for each list. Recall allows about 4, and
a list takes about 100 ns. More than four lists for each node cost as much as the wider beam that they
replace. Reading the lists of the results too adds 0.002 to 0.008 for 60 lists.

## Gain

Microseconds, alternating in one process. The other plan is the better of the beam and the scan.

| Rows | k | Matches | Other plan | Recall | Two hops | Divisor | Recall |
|---|---|---|---|---|---|---|---|
| 1 M | 40 | 5% | 930, 991 | 1.000 | 721, 682 | 4.5 | 0.978 |
| 1 M | 40 | 10% | 768, 848 | 0.986 | 505, 511 | 4.5 | 0.973 |
| 1 M | 40 | 17% | 367, 517 | 0.983 | 451, 371 | 4.5 | 0.978 |
| 1 M | 40 | 25% | 400, 401 | 0.981 | 449, 447 | 4.5 | 0.982 |
| 1 M | 10 | 2% | 364, 346, 369, 365 | 1.000 | 347, 392, 404, 439 | 5 | 0.975 |
| 1 M | 10 | 5% | 665, 277, 279, 320 | 0.984 | 273, 207, 217, 289 | 5 | 0.975 |
| 1 M | 10 | 10% | 208, 140, 163, 140 | 0.985 | 219, 198, 163, 153 | 5 | 0.989 |
| 150,000 | 40 | 17% | 289, 293, 275, 283 | 0.998 | 133, 127, 134, 157 | 5 | 0.992 |

The planner therefore used two hops from six rows for each match and a rank of 160. Below that, the
bitmap costs what the narrower beam saves.

A search continues if it counts more nodes nearer than its results than its beam was meant for. With a
fixed tolerance of 1.5, searches for k = 9 took 1.33 rounds by chance alone. A tolerance of three
standard deviations gave 1.10 rounds. At 2% and a divisor of 5, that took 361 to 385 µs down to
309 to 317, and recall from 0.979 to 0.965.

## Keeping the recall

| Option | Outcome |
|---|---|
| A fixed divisor | 4 gave at least 0.977 for ordinary queries, midpoints, foreign topics and whitened queries. Nothing would notice rows or filters for which it fails. |
| Stop by the share of results that the beam itself had visited | It predicts recall well here (80% to 89% gave 0.92 to 0.98), but has the same flaw. |
| Calibrate in the background with random filters | Not built: it would not see correlated filters. |
| Repeat an occasional query as a scan | Not built: those queries would take many milliseconds. |
| **Scan the matches among 4,096 slots in every query** | Built. It adds 400 distances at 10%. |

A row from those slots that displaces a result is a miss. Each lowers the tenant's divisor by 2.5%, and
each query raises it by what 3.5% of misses would cost. It starts at 3 and stays within 1 and 6. At
1,000,000 rows it takes thousands of queries to adapt, so the initial value has to be safe by itself,
and that is measured only on synthetic rows. The mean is over all of a tenant's two-hop searches.

A filter for one eighth of the vector space, independent of the query, gained little: 1,318 µs before and
1,138 after, at recall 0.990. A third of those queries end in a scan.

## Why it was removed

The independent audit sent 1,500 ordinary filtered queries to 480,000 rows, and then 300 that resemble
items of rare topics. Three such cases had recall 0.921, 0.939 and 0.946. I had tested queries far from
all rows, but not those near rare ones. The loop holds the mean of all traffic, so it spends the surplus
of easy queries, and the promise also covers a rare kind of query.

A low fixed divisor might be safe, but at 2 the gain was gone: 525 µs against 584 at 10%, and none for
the other kinds of query. A shard of a large tenant is also asked for only about nine results, where two
hops gained little at any divisor. That did not justify 450 lines and a second mechanism for recall. A
divisor that calibration measures for each kind of probe was not tried.

`experiments/two-hop-search` keeps the algorithm. On its 100,000 rows, recall 0.972 takes 2,475 cache
lines. A plain beam reads 2,240 for 0.939 and 3,803 for 0.983.
