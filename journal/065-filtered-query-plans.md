# 065: Filtered query plans

## Problem

With the indexes of journal 064, a query that matches 1% of 3,000,000 rows still took 2 ms, or 70 ns
for each match. Listing the matches takes under 1 ns each.

## Plan

A graph search for k matches costs as much as one for k / selectivity nodes, and a scan of the matches
costs in proportion to their number. The index gives the second cost before the search starts. The
first is measured on the beam, because a filter may be correlated with the query. The global
selectivity is the prior of that estimate, so that a beam without matches ends the search at once.

## Scanning the matches

`measure_filters` on the machine of journal 064, k = 40 with payloads, µs, three alternating runs in
one process. The distance kernels had become faster since the 2 ms above.

| Variant | 0.1% | 1% | 3% |
|---|---|---|---|
| Test each slot that enters the nearest k | 212, 232, 216 | 845, 1,021, 831 | 3,501, 2,979, 2,836 |
| **Keep a shortlist untested, then test it nearest first** | 177, 185, 179 | 726, 778, 766 | 3,749, 3,163, 2,688 |
| Shortlist, with the slots sorted by address | 265, 269, 264 | 946, 925, 975 | 3,074, 2,804, 2,890 |
| Shortlist, after a pass over half of each code | 179, 190, 195 | 651, 683, 624 | 2,005, 2,160, 2,306 |
| Shortlist, without reading the slots' states | 140, 144, 146 | 488, 480, 486 | 2,479, 1,872, 1,774 |

- Sorting was meant to save TLB misses, and cost more than it saved.
- The pass over half codes was nearly kept. Its recall was 0.984 at 3% where a scan has 1.000: those
  estimates have no error bounds, so the cut was a guess that no calibration checks. It was removed.
- Without the state, a scan could read a code while an append overwrites it, which is a data race.

## Result

Three runs, µs for each query. Recall is the mean of 48 queries on the large tenant.

| Filter | 3,000,000 rows | Before (one run) | Recall | 16,000 rows (one run) |
|---|---|---|---|---|
| None | 168, 202, 189 | 715 | | 59 |
| Integer range, 100% | 206, 233, 221 | 1,159 | 0.968 | 66 |
| 50% | 360, 310, 367 | 2,201 | 0.975 | 105 |
| 10% | 1,178, 840, 997 | 6,677 | 0.973 | 66 |
| 3% | 2,469, 2,919, 2,045 | 26,884 | 1.000 | 62 |
| 1% | 710, 630, 701 | 80,862 | 1.000 | 28 |
| 0.1% | 276, 237, 229 | 303,107 | 1.000 | 12 |
| Keyword, 25% | 585, 491, 478 | 4,402 | 0.972 | 90 |
| Bool, 90% | 251, 177, 206 | 1,892 | 0.967 | 74 |
| Float range, 1% | 1,173, 961, 912 | 56,136 | 1.000 | 41 |
| Array element, 1% | 845, 1,037, 782 | 94,407 | 1.000 | 49 |
| Dotted keyword, 0.001% | 348, 346, 346 | 1,316,990 | 1.000 | 4 |
| 25% and 4% | 3,518, 3,953, 3,503 | 75,501 | 1.000 | 46 |
| 1% or 1% | 2,312, 2,292, 2,610 | 48,868 | 1.000 | 66 |
| One half of the vector space | 1,455, 1,602, 1,583 | 6,262 | 0.967 | 145 |
| One eighth of it | 3,850, 4,112, 3,299 | 135,299 | 0.985 | 82 |
| 10 ids | 899, 1,178, 932 | 317,017 | 1.000 | 625 |

"Before" also precedes the faster graph search, which alone explains about 4x.

## Distance to the roofline

A match costs two cache lines of code and one of state. At an assumed 10 GB/s for one core, 1% needs
0.55 ms and 3% needs 1.5 ms, so the scan is within 1.2 to 2x of that. Larger gains must read less:

- From 3% to 10% both plans take milliseconds. A search that computes distances only for matching
  nodes might halve that, but needs a calibration of its own. It was not built.
- The conjunction spends over 2 ms in testing 120,000 rows in order of value, at scattered addresses.
  Intersecting the posting lists through a bitmap would read them sequentially. It was not tried.
- Required ids are searched in each segment, because only the writer's position has an id map.
