# 114: Recall on rare topics

Unless a node is named, figures are from the index in process, on 8 cores of a busy AMD EPYC (Zen 5)
virtual machine. Distances are counted per query, and do not depend on its load.

## Problem

The audit of journal 113 measured 0.922 to 0.947 for queries on rare topics: among sums of three topics,
and in one topic of full rank. Both hold 2.7% of 240,000 rows.

## Trace

I measured 8,000 rows of each data set at the calibrated margins, and took the most extreme 3% by
several keys. Cells are recall at k = 10.

| Rows | Sums of topics | Full rank | Reference, 500,000 rows |
|---|---|---|---|
| All | 0.977 | 0.980 | 0.971 |
| Those of the rare topics | 0.946 | 0.968 | |
| Least margin of the first beam, the key of the hard groups | **0.997** | 0.980 | 0.985 |
| Widest beam | 0.935 | 0.975 | 0.983 |
| Farthest from the entry points | 0.968 | 0.997 | 0.975 |
| Farthest from their tenth neighbor | 0.927 | 0.995 | 0.954 |
| Neighbors of the rows that missed results | 0.952 | 0.965 | 0.956 |

There were two causes, and both were in the choice of probes.

- **The wrong key.** Among the sums, the "hardest" groups were the easiest rows, because the margin rule
  already gives those wide beams. The rare rows are linked no worse than others (median in-degree 19
  against 17), but many of their neighbors are in popular topics. They need three times the margin for 0.96.
- **Too few probes.** The full-rank topic has 0.942 at a margin of 0.27 and 0.970 at 0.34. It had about 16
  probes, and the key mixed them with searches that had merely started in a wrong cluster. So the result was
  luck: the audit's failing seed passed when I ran it again.

Linking every row again by a full search lowered the rare sums from 0.936 to 0.854 at a fixed margin,
probably because it replaces the long edges from when the graph was small.

## Design

- A narrow search costs no scan, so eight times as many rows are *screened* as measured.
- The sparsest and the flattest 3% get margins of their own. A query observes both signals, so others do
  not pay. Flatness is relative to the nodes' radius, which excludes searches in a wrong cluster.
- Three rounds of *follow-ups* are drawn near the probes that missed results, separately for k = 10 and 100.
- The newest rows are screened after every 0.5% of changes, and measured if unusually many are extreme.

| Queries on rare topics | Sums, k = 10 | Sums, k = 100 | Full rank, k = 10 |
|---|---|---|---|
| Before | 0.951–0.969 | 0.946–0.957 | 0.965–0.975 |
| No hard groups of any kind | 0.954–0.962 | 0.950–0.955 | 0.945–0.948 |
| Only sparse and flat rows | 0.971–0.978 | 0.955–0.959 | 0.981–0.984 |
| Only follow-ups | 0.975–0.990 | 0.962–0.972 | 0.978–0.982 |
| Both, three calibration seeds | 0.978–0.986 | 0.966–0.981 | 0.983–0.994 |

The sums have four data seeds, and the other kind two.

## Held-out data

I then wrote eight new kinds of 300,000 rows in 2,000 topics. The rarer half has about 14 rows each. Three
kinds still failed. Such topics are not the sparsest rows, which scan anyway, and they are too small for
follow-ups to concentrate on. What identifies them is a low degree: 10 to 17 edges against 19 to 24. A
query that misses the topic cannot observe that, so three further sets constrain the margins of all
queries: few edges among the nearest neighbors, long edges, and a high distance ratio.

| Lower of k = 1 and 10, on rare topics | Before | The design above | With the further sets |
|---|---|---|---|
| A topic plus five popular ones | 0.940 | 0.857 | 0.952–0.999 |
| A topic plus a popular one of random weight | 0.933 | 0.940 | 0.972–0.984 |
| A tree of topics | 0.994 | 0.902 | 0.995–0.996 |
| Sums of three, by dot product | 0.908 | 0.956 | 0.987 |
| Sums of three, with the rare ones added last | 0.844 | 0.970 | 0.989–0.993 |

The first three ranges have eight calibration seeds. The last two rows are from earlier versions of the
further sets. Queries on these topics now mostly scan. These kinds are no longer held out.

## What failed

| Attempt | Result |
|---|---|
| The nodes' radius as the sparseness | It is zero among near copies. The rare sums had 0.951 at k = 100 on one seed. |
| Follow-ups weighted by the greatest loss at any k | Losses at k = 10 took nearly all of them, with the same result. |
| Measuring four times as many rows at k = 100, or a wider ramp | 0.951 and 0.953 |
| The sparseness at rank k | Abandoned before a measurement: every k would need its own screening. |
| The highest 3% or 9% of the distance ratios as a set | The cheapest far ramp started just below the set. One seed had 0.915 and 0.927. The set now samples the highest 24%. |
| Requiring recall in each fifth of the ratios | The same recall as with 24%, but k = 1 on MiniLM took up to 6,400 distances instead of 3,900. |
| Ten kinds with one hard cluster in easy data | They proved nothing, because the old code passed them too. |

Removing the hard groups also removed a sort on which the median margin depended. One data set then
scanned for every query. A test now covers the order.

## Cost

Distances of ordinary queries with three calibration seeds, in simultaneous runs; one seed at 3 M rows.
This is the design without the further sets. With them, k = 10 took 1,970 to 2,040 at 500,000 rows.

| | k = 10, before | After | k = 100, before | After | Calibration, CPU-s | After |
|---|---|---|---|---|---|---|
| 100,000 rows | 1,279–1,333 | 1,274–1,317 | 2,899–2,995 | 2,877–2,993 | 0.4–0.5 | 0.6–0.7 |
| 500,000 | 1,940–2,052 | 1,977–2,040 | 3,963–4,047 | 4,226–4,356 | 5.1–6.5 | 6.7–8.3 |
| 3 M | 4,618 | 4,556 | 8,598 | 9,618 | 26.6 | 31.3 |
| MiniLM | 2,732–3,275 | 2,571–2,713 | 5,766–5,976 | 5,423–5,698 | 6.0–6.4 | 7.0–8.9 |

## On a node

With the further sets, the audit's 23 kinds passed with a new seed, and the sums also with their failing
one. The lowest means were 0.956 and 0.958, for the rare sums at k = 100. Every other kind had 0.967 or more.

## Limits

- Recall remains a result on samples. A hard class of queries that no signal selects, and whose rows are
  not near each other, is protected only by the reserves.
- One calibration seed in eight left the first held-out kind at 0.952.
