# 080: Recall for each kind of query

Times are CPU microseconds per query of the index alone, on a shared 32-core AMD EPYC (Zen 5) virtual
machine. They are single runs, and vary by about 30% with its load. Beam widths do not.

## Problem

The audit of journal 076 measured 0.893 for means of three rows, and journal 052 left queries on other
topics at 0.85 to 0.89. Five patches had each added a special case.

## Trace

A real node printed the margin and width of every search during the audit's run. All four seeds failed
the same way, with 0.90 to 0.92.

- The audit first sends rows with added noise. They are far from all rows but easy, so their calibration
  lowered the margin from 0.31 to 0.096.
- The means of three have the same distance, so they got that margin times 1.5, and beams of about 80.
- 266 of 267 missed rows were in a cluster that the search never entered.

My first reproduction, with another order of queries, got 0.996 or more. Recall depended on history.

I then ran nine kinds of query on 16 data sets in process, each hard query after nine ordinary ones. It
was worse than reported. On 500,000 reference rows, seven of the nine kinds had 0.78 to 0.88 at k = 10.

## Which signal?

I recorded recall and several signals at every beam width, and replayed stopping rules on those records.
Each rule raises the margin with its signal until all nine kinds reach 0.96. Cells are the mean width of
ordinary queries.

| Signal | 100,000 rows | 3 M rows | MiniLM |
|---|---|---|---|
| None, and only ordinary queries reach the target | 19 | 36 | 31 |
| Distance from the nearest rows | 24 | not reached | 56 |
| Edges among the nearest 16 | not reached | not reached | not reached |
| Distance over the nearest rows' own edge lengths (*distance ratio*) | 22 | 67 | 45 |
| That and the edges | 25 | 80 | 56 |
| A linear discriminant of seven signals | 21 | 67 | 50 |

I had expected the edges to be the best signal. They detect other topics, but a query between two
clusters finds a well linked set in the wrong one. The ratio alone is as good as any combination.

A margin that shrinks with the fourth root of the work left ordinary queries unchanged, and cut the beams
of noisy MiniLM queries from 1,238 to 289. With clusters of ranks 5 and 48, it cut those of ordinary
queries from 343 to 60.

## Design

- The margin is a function of the ratio. It is fitted to stored rows and six kinds of sums of rows, and
  each kind must pass by itself.
- Sampled queries can only raise it. The shift detector, the distance coverage and the sampled starts
  are gone, and no state depends on the order of queries.
- A distant query also searches for the mirror image of its nearest node. If the query is the mean of
  two rows, that is the other row.

| k = 10, calibrated, recall and µs | Without reflection | With it |
|---|---|---|
| 90 clusters, midpoints | 0.974, 212 | 0.998, 54 |
| 3,600 clusters, midpoints | 0.935, 169 | 0.998, 101 |
| 3,600 clusters, new clusters | 1.000, 1,690 | 1.000, 378 |
| 500,000 reference rows, means of two stored rows | 0.924, 62 | 0.961, 65 |

## What failed on the way

| Attempt | Result |
|---|---|
| Probes that leave out the rows they are made of | Ordinary queries took 35 µs instead of 53 at 500,000 rows. But means of stored rows, which recommendations use, got 0.93: they miss one of those rows. Rejected. |
| The plain mean of the nearest ten distances | One very near row ends the search early. A stored row as the query got 0.967 instead of 0.987. The nearest three now count as the fourth. |
| Interpolating recall between two measured widths | A step that finds a nearer cluster ends with a huge margin, so the replay gave 0.942 where real searches had 0.958. With the margin from before the step it gives 0.952. |
| Reflecting two nodes, or with a beam of 8 or 32 | No cheaper at equal recall. |
| Reflecting only after the first narrow search | At 3 M rows that search often ends in a third cluster: width 119 instead of 101. |
| Two standard errors and one unseen miss as the bound | 0.947 at k = 1 on clusters with outliers. Rare total misses need a wider interval. |
| Margins that grow by 0.3 times the squared share of changed rows | One audited mean was 0.933 after a churn of 35%. The factor is now 1. |
| Probes that are only sums of rows | Isotropic queries on anisotropic rows got 0.934 in a test. One kind now adds noise. |
| Requiring good recall only of the hardest fifth of the rows | A hard topic of 2.7% of the rows got 0.939. The hardest 5% and 1.25% must now pass too. |
| Taking the ratio from nodes that a filter rejects | With its own small cluster excluded, a query got 0.945 at k = 1. It now counts as distant, and gets 0.959. |
| Calibrating only after half of the rows have changed | An independent audit added a hard topic of 12% of the rows, and measured 0.84 on it. The newest rows are now measured after every 4% of changes. |

The ratio is measured once, after the first narrow search. Measuring it again later gained nothing.

## Cost

Ordinary queries pay for this, because about a third of them look like hard ones. Journal 081 has the
figures. Means of two stored rows decide the margins at 3 M rows.

## Limits

- Recall is measured on samples, for the kinds of query that the probes resemble. One can still construct
  a query whose nearest row no graph search finds.
- Calibration uses no filters.
- `recall_holds_for_queries_from_another_distribution` required that sampled queries widen the beam. They
  no longer need to, so it requires that they do not narrow it. Its recall assertions are unchanged, and
  `sampled_queries_raise_the_margins_and_never_lower_them` covers the widening.
