# 205: One recall suite, and the audit's two open findings

## Problem

Each audit wrote its own data sets, and none remained in the repository. Journal 134 left two means open:
0.945 ± 0.016 for stored rows as queries on sparse counts, and 0.889 ± 0.005 during an import for queries
that keep two of 129 components.

## The suite

The `recall_suite` example has 23 kinds of synthetic data and 13 kinds of query from journals 080 to 134, and
reads embeddings of Debian's documentation with its real questions. [The index](../docs/internals/index.md#the-recall-suite)
describes it. All figures here are from 8-core virtual machines, with 200,000 rows.

## The two findings, on the graph of 0.1.0

| Case | Queries | Lowest mean |
|---|---|---|
| Finding 4: sparse counts, dot product, stored rows, after churn and recovery | 6 seeds × 4,000 | 1.0 |
| Finding 5: 129 dimensions, two components, an import in 12 parts | 6 seeds × 2,000 | 0.9993 |
| Two components, reference data, one shard's share of the results | 1,000 | **0.878 ± 0.008** |
| The same on the busiest shard's data | 1,000 | **0.938** |
| Two components, groups of near duplicates | 1,000 | **0.914 ± 0.005** |

Neither finding recurred as reported, but in both reconstructions the calibration chose to scan, so they say
nothing about the graph. Finding 4 is within one standard error of the promise, and remains unreproduced.
Finding 5 is twelve standard errors below it, and its kind of query failed in two other ways.

## Two causes of those

**A shard's share lowered every margin.** The factor for a share is measured on rows, whose merged hits are
the very nearest of each shard. It was also applied to distant queries, which need their margin to reach the
right region at all. It now lowers only the near and region margins. The lowest mean of four seeds is 0.983.
Removing the factor altogether was simpler, but raised the busiest shard's mix from about 150 to 225 µs.

**Distant queries miss the nearest group of near duplicates.** Probably too many edges stay within a group, and all groups
are about equally far from the query. The distance ratio is then far above that of any probe. A search now
scans above a ratio of 10, which raised 0.909 and 0.911 to 0.998. Limits of 4, 8, 15 and 30 worked too.
No query on MiniLM or mpnet embeddings scanned because of it.

A wrong lead: means of three rows had 0.927 to 0.944 with a share. The suite had put all three rows on one
shard, which routing does not do.

## A third cause, from the first reserved seed

With seed 1000, 2 of 9,750 means failed. Both were for a new topic: 0.934 for a shard's share, and 0.930 at
k = 100. On five other seeds the share failed every time, with 0.911 to 0.941. I did not run this phase on 0.1.0.

A new topic's rows are measured only with the whole margins for k = 10. Those sufficed, so nothing was raised.
But a share has 0.6 of them, and k = 100 had a margin of 0.21 against 1.43. Once a screening has found unusual
rows, every search now gets at least the measured margins until the next calibration. The lowest mean of four
seeds is 0.963. Under ordinary churn, 2 of 204 screenings found such rows, both shortly before a calibration.

## A third cause

Seed 1001, all synthetic data and both text models, 500 queries for each of 9,750 means.

| Phase | Import | Fresh | Churn | Settled | Recovery | New topic |
|---|---|---|---|---|---|---|
| Lowest mean | 0.976 | **0.866** | 0.973 | 0.953 | 0.961 | 0.963 |

Half of the queries on fresh indexes scanned, and 79% during imports, so many means say nothing about the graph.

**Two means failed, so finding 5 was still open.** Both are queries of two components on the reference data:
0.943 ± 0.003 at k = 10, and 0.866 ± 0.012 for a share. All other means are at least 0.953. The first cause
above was therefore not the only one, and its four passing seeds were partly luck. The calibration decides: in
the failing run 7 to 17% of these queries scanned, and in a second run with the same seed 99%, with recall 1.0.

These queries are far outside the data and resemble each other, and no probe stands for them. Their nearest row
seems harder to find than their tenth. The next guess was to scan whenever the distance ratio exceeds what the probes
covered, instead of a fixed 10. With a fixed 2.5, all of them scanned in one run, and at most 3% of the means of
rows.

That guess was wrong. The failures are rare, so each option was measured on the same calibrations, of which there were
63 for the scans and 95 for the margins. The data is `reference` and `shard`. The cost is that of ordinary queries in
`--deployment-mix` on 1 M rows, on two machines.

| Option | Lowest mean of these queries | CPU |
|---|---|---|
| Unchanged | 0.919 in the first series, 0.912 in the second | |
| Scan above a distance ratio of 2.5 | 0.919 | |
| Scan above 2 | 0.992 | +43%, +49%; p99 four times as high |
| Above 2, the far margin with its whole reserve | 0.926 | +3%, +5% |
| **The same, times 1.3** | 0.973 | +11%, +23% |
| The same, times 1.6 | 0.973 | +30%, +44% |

The queries that fail have ratios between 2 and 2.5, and mostly fail for a shard's share. A ramp can end at the greatest
ratio of any row. I think they then get part of the margin of rows, and no reserve, but did not print a failing profile.
Up to 4% of the ordinary synthetic queries exceed 2 as well, which is the cost. Of 667 real questions on 20,000 MiniLM
passages, at most 0.4% do, by an estimate of the ratio from exact neighbors.

With the chosen option and new seeds, 2,356 means on fresh indexes of all data are at least 0.962. Queries of two
components have at least 0.970, in 132 more calibrations of the two data sets that had failed. Seed 1001 ran four times
among them. This is a reserve found by measurement, not a bound.
