# 117: Planning with sketches

The machine and the 1 M rows are those of journal 116. Cells are median µs in three alternating runs.

## The trial beam

A filter's matches may be near the query, so a search tried a first beam even where a scan was predicted.
The condition was that the scan cost as much as a search for 16 k nodes. I had taken that to mean 16
trials. But with 62 rows for each topic, the mean beam is 196 wide for 9 nodes and only 374 for 90. The
condition is now that the scan costs 12 trials.

| k = 9, 2.5% | µs |
|---|---|
| Trial, then a scan of codes | 583, 620, 497 |
| Only that scan | 454, 405, 282 |
| Only a scan with sketches | 193, 286, 282 |

A filter whose matches are near the query can now cost a scan of up to 12 beams where one beam would do.

## The break-even point

| k | Matches | Scan | Graph |
|---|---|---|---|
| 9 | 5% | 380, 452, 442 | 530, 534, 610 |
| 9 | 10% | 602, 755, 726 | 343, 394, 408 |
| 40 | 5% | 560, 523, 637 | 1,908, 1,807, 1,894 |
| 40 | 10% | 946, 829, 806 | 917, 912, 967 |
| 40 | 12.5% | 870, 896, 873 | 791, 751, 828 |

A sketch counts as 0.35 codes, and a scattered slot as two. I first set 0.25, to favor scans. The last row
then took 909, 1,162 and 1,063 µs, more than either plan. The likely cause: a search that found its rank
too low compared the whole cost of the wider beam with a scan, including what it had already expanded. It
now compares the remainder. That change was not timed.

The model does not know how many rows the sketches exclude. Where they exclude none, a scan costs about
three times its estimate.

## Small tenants keep their graphs

I had hoped that tenants of tens of thousands of rows would need no graph. One run at k = 10, with
queries spread over 15 to 40 tenants:

| Rows | Scan with sketches | Graph |
|---|---|---|
| 3,000 | 23 | 29 |
| 6,000 | 38 | 34 |
| 12,000 | 59 | 34 |

The plans tie near 5,000 rows, and differ little below that. The threshold stays at 2,560.
