# 049: When a graph search stops

## Problem

At 3 M x 128-d, one thread answered about 5,500 queries per second. Calibration chose a beam of 78,
and widened it for hard queries (journal 013). I expected poor entry points to be the main waste.

## Counting before building

I exported one graph of the reference data and replayed 2,000 to 3,000 queries on it in a scratch
program that counts distances. These figures do not depend on the machine.

| Variant, fixed width | Distances for recall 0.95 | For 0.97 |
|---|---|---|
| As it was, with 1,161 entry points | 1,395 | 2,158 |
| 433 random entry points | 1,436 | 2,177 |
| 8,660 random entry points | 1,302 | 2,065 |
| 1,732 well spread nodes of high in-degree | 1,367 | 2,128 |
| Starting at the true nearest neighbor | 1,067 | 1,799 |
| Added edges into nodes with fewer than 16 | 1,444 | 2,159 |
| Beyond rank 40, comparing a node only when a second edge leads to it | 1,383, with 228 expansions instead of 85 | |

So the guess was wrong: even a perfect start saves only a quarter. The waste is that every query gets
nearly the same width. For each signal below, the search stops when it passes one threshold. The last
column is the recall of queries from topics that no row has, at that threshold.

| Signal | Distances for 0.95 | For 0.965 | Foreign recall |
|---|---|---|---|
| Width | 1,429 | 2,245 | 0.825 |
| Distances computed | 1,943 | 2,741 | 0.788 |
| Expansions since the nearest ten were found | 1,435 | 1,871 | 0.879 |
| Edges seen into the nearest ten | 1,213 | 1,627 | 0.917 |
| Last distance against the tenth | 1,122 | 1,415 | 0.868 |
| Last distance against the mean of the nearest ten | 1,115 | 1,416 | 0.904 |

Products of these signals gained at most 2%. Overshooting for the hardest 15%, as before, gave
foreign queries 0.942 for 1,624 distances. A higher threshold for all gave 0.916 for 1,486 and 0.954
for 1,874, which is the same trade. So there is one calibrated number, the *margin*.

## Filters and dead rows

A filtered search used to need the calibrated number of *matches* in its beam, and tested every node
of it. If the k matches are spread over the nearest r nodes, a search for r results finds them. Nodes
are now tested nearest first until k match. With a modulus as the filter, in queries per CPU-second:

| | Journal 006 | Now | Recall now |
|---|---|---|---|
| k = 10, three runs | 5,445 to 5,657 | 18,926 to 21,750 | 0.969 to 0.972 |
| k = 100 | 1,299 | 3,695 | 0.969 |
| k = 1,000 | 250 | 467 | 0.981 |
| 50% match | 1,484 | 7,051 | 0.972 |
| 10% | 614 | 4,071 | 0.963 |
| 1% | 52 | 312 | 0.979 |
| 0.1% | 26 | 19 | 1.000 |

These are single runs of `examples/measure.rs` on different machines, and include journals 048 to 051.
The last row is worse: the search tries the graph for longer before it scans. A payload index avoids
that.

## Calibration

With 200 queries, the confidence interval put the real recall at 0.978 to 0.984. On one graph, a
margin of 0.8 times the calibrated one gave 0.9645 at 23,964 queries per second instead of 12,390.

| Change | Effect at 3 M rows |
|---|---|
| One pass over the table for all 200 queries | None: 7.5 s. The scan was bound by instructions, not memory. |
| The dense kernel of bulk linking as a prefilter, and 1,000 queries | 5.2 to 5.7 s; recall 0.976 |
| Ignoring a difference of 8% between the margins of stored rows and of queries | Recall 0.967 |
| Calibrating half as often | Rejected. Three tests failed, and mid-size tenants kept a calibration from when they were too small for a graph. |

The target for the lower confidence bound stays at 0.96. The floor on the mean width fell from 32 to
about 21, which took 188 Zipf tenants from recall 0.994 to 0.984.

A chance alarm of the shift test made a measurement due at a tenth of the usual serving cost, so a
saturated node calibrated every 40 s. Now only a persistent shift does.
