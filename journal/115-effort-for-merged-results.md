# 115: The effort of a shard's search

Figures are distances per query, from the index in process. The shard has 1 M rows of the reference
distribution with 16,000 topics, as one of 16 shards of a tenant does.

## Problem

In journal 107 a shard's search for 5 of 10 hits cost more than one for all 10, and the merged recall
was 0.99. Its margin lay between those for k = 1 and 10, and the fit for k = 1 is the noisiest.

## Design

A hit of the merged result has, on average, the same rank in its shard as a result of a search for
1 + (k − 1) / shards rows. That is 2 for k = 10 and 4 for k = 40, rounded up. The client sends it as
`effective_k`. The shard returns its usual share, with the margin for `effective_k`. A filter multiplies
both by its inverse selectivity, so filtered searches gain without any new calibration.

At one margin, a search misses about half as many of its nearest two rows as of its nearest ten: 0.020
against 0.037. Calibration therefore records both in the curves for k = 10, and fits one factor for those
margins. Journal 082 fitted a whole profile, which was unstable. Probes that include their summed rows count
for a third, since at most three of ten merged hits are such rows. Below k = 10 nothing changes.

| | Before | After | Recall of the nearest `effective_k` |
|---|---|---|---|
| 5 of 10 hits | 6,854 | 5,000 | 0.983 |
| The same, eight further calibration seeds | | 4,330–5,097 | 0.978–0.985 |
| 9 of 40 hits, 50% match | 7,134 | 6,328 | 0.977 |
| 10% match | 11,673 | 8,704 | 0.964 |
| 2% match, without a payload index | 27,869 | 18,174 | 0.980 |

"Before" includes the first design of journal 114. With its further sets, one seed's factor rose to 0.99,
because the lowest of many noisy means decided it. Small sets now object only if they fail by more than a
standard error, and four seeds took 4,667 to 5,035.

## Reserves for an aging calibration

Two replicas of one table had differed sixfold in cost. One had a far margin of 1.30 instead of 0.71,
probably from a hard group of 12 probes. Without those groups, eight seeds gave 0.59 to 0.67. It had also
been calibrated at three quarters of its size. I made two changes, whose gains follow from the formulas
and were not measured.

- A table whose queries have cost 20,000 scans is calibrated again from an age of 0.2 instead of 0.5.
- The reserve for unmeasured rows averaged 5% of the margin under steady writes. It now counts only the
  rows that are unscreened or overdue.

## Not taken

| Option | Reason |
|---|---|
| Linking with a beam of 90 instead of 40 | 6,215 distances instead of 6,473 at k = 10, which is within the spread of seeds |
| Less effort for filters on a single shard | Their recall on this shard is 0.967 to 0.970, so there is no surplus. |
| No mirror search for merged results | It needs curves of its own, and separate clusters depend on it (journal 082). |
| A higher threshold for the mirror search on small tables | Journal 082 measured a loss of recall. |

## Limit

On the hardest data of journal 114, one calibration seed in eight gave queries on rare topics 0.929 for
their shard's nearest two rows. The other seven gave 0.983 or more. A merged result averages over the
independent calibrations of its shards.
