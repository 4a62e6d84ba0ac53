# 081: What recall for each kind of query costs

This measures the design of journal 080. The machines are AMD EPYC (Zen 5) virtual machines.

## Recall

In process, I ran twelve kinds of query at k = 1, 10 and 100 on 17 data sets: the reference data from
10,000 to 3 M rows, MiniLM embeddings with and without copies, Gaussian vectors and ten of the audit's
sets. None of the 612 means was under 0.95, and the lowest was 0.960. Before, 54 of 432 means for nine of
those kinds were, down to 0.78. I had used these sets while designing. An independent audit with other
data then found three more faults, which journal 080 lists with their fixes.

## Speed

Ordinary queries at k = 10 on the index alone, in three alternating runs on an idle 8-core machine. The
new build also has the cheaper bulk linking.

| Rows | Before, µs | After, µs | Recall before | After | Calibration before, CPU-s | After |
|---|---|---|---|---|---|---|
| 10,000 | 18, 20, 20 | 41, 30, 40 | 0.983 | 0.981 | 0.02 + 0.02 | 0.08 + 0.01 |
| 100,000 | 22, 24, 25 | 46, 33, 37 | 0.980 | 0.975 | 0.09 + 0.10 | 0.43 + 0.04 |
| 3,000,000 | 49, 65, 51 | 140, 129, 129 | 0.977 | 0.989 | 4.3 + 4.3 | 25 + 3.0 |

The first part of a calibration follows the load, and the second the first queries. The second is
cheaper now, because it measures only k = 10, and it is paced.

That is a large loss, accepted because recall is a promise and speed a target. At 3 M rows the beams must
be wide enough for means of two stored rows whose distance ratio is that of an ordinary query. A better
signal for those, or a graph with more edges between topics, would win it back. The ratio itself took
about 14% of a query at 100,000 rows, before I replaced its selection of the shortest edges.

## Copies of a vector

With 25 copies each of 10,000 MiniLM vectors among 314,000 rows, the nearest ten nodes are one point.
Their mean distance and their edge lengths then mean nothing, and calibration chose beams of 2,100.
Counting copies once took a query from 1,866 µs to between 152 and 227, against about 90 without copies
(single runs on a busy machine).

Two versions failed the test with rows at a large offset, with recall 0.24. Different vectors can have
the same code, so all copies of a possible result must be expanded, and the choice of precision must
still count them.

## Scans

A scan of 500,000 isotropic rows takes 3.1 to 5 ms. I tried starting each scan at the block where the
latest one is, so that concurrent scans share the cache. With eight threads it took 5,057, 5,185 and
5,387 µs against 5,001, 4,915 and 4,981 without, so I dropped it. In a profile, half of a scan is the
kernel, and the rest is listing slots, locating records and waiting for them. A kernel for contiguous
slots, or the dense kernel over a batch of queries, remains untried.
