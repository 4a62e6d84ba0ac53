# 119: The cost of the search loop

The goal was 40% less CPU per query at unchanged recall. **Wide beams gained 22 to 25%, and narrow ones
8 to 12%.**

## Method

The machine is a shared 32-core AMD EPYC (Zen 5) virtual machine without performance counters. Its load
changed one binary's time by a factor of two. So each variant is a process that loads the same saved
index, and they take turns on one core every 100 to 2,000 queries. Figures are the median ratio of CPU
time over 11 to 61 such rounds. Differences under 3% are noise.

| Per query at k = 10 | 10,000 rows | 3 M in 188 tenants | *Sparse*: 1 M, 62 per topic |
|---|---|---|---|
| Distances | 912 | 1,237 | 6,160 |
| Expansions | 43 | 50 | 231 |
| Entries admitted to the beam | 154 | 181 | 614 |
| Reranked rows | 12 | 12 | 13 |
| µs before, medians of different series | 22 to 30 | 55 to 61 | 153 to 231 |

## Roofline

A prefetched random line took 5.7 ns within 256 MB, and 13 within 1 GB. A dependent read took 290 and
370 ns, in huge pages. That suggests small pages on the host. The loaded core ran ten simple instructions
per ns. Bursts of prefetches did not overlap computation: 5.7 ns and 8.6 ns made 16.8 together.

A sparse query reads about 5,700 random lines, which is 33 µs. At an estimated 45 instructions per
distance, it computes for 28 µs. It now takes 125 to 175 µs, or two to three times their sum. Before, a
third of it went to the sorted beam, a fifth to prefetches, 14% to distances and 12% to the visited set.

## Changes

| Cumulative ratio, one series | 10,000 rows | Sparse |
|---|---|---|
| Masks partition a step's entries and find the unexpanded ones; one pass merges eight entries | 0.94 | 0.87 |
| A mirror search reuses its buffers | 0.93 | 0.85 |
| One gather per 16 edges, on 16-bit cells | 0.87 | 0.79 |
| Addresses in blocks of eight; lists and records in one burst | 0.88 | 0.75 |

Rounds of that series went from 24–35 µs to 21–31, and from 139–299 to 109–224. A later series gave 0.92
and 0.78, and 0.88 with 188 tenants. On the sparse graph, filters of 50% and 10% gave 0.76 and 0.75,
k = 100 gave 0.77, and k = 1,000 gave 0.88. Recall of 500 ordinary queries stayed within 0.0004 on all
three sets. The order of expansions is the same, except that the visited set forgets less.

With AVX2 alone, the first version gave **1.11** and 1.00. A sorting network, and a partition that
touches only the near entries, brought that to 1.03 and 0.89.

The merge took four attempts. Shares are of the sparse profile:

| Merge | Share |
|---|---|
| Eight binary searches in lockstep, then expanding loads. The compiler made gathers of the searches, and narrow beams were 7% slower than before. | 18% |
| Rewriting the whole beam with minima and maxima. It is kept for narrow beams. | 19% |
| Shifting vectors from the end, then a pass that drops duplicates. I had assumed that duplicates are rare, but that pass took 7%. | 17% |
| **Independent binary searches, then one `memmove` per gap** | 17% of a smaller total |

The last was only 1% faster than the third with duplicates dropped at once, but needs no unsafe code.

## What gained nothing

| Variant, against its predecessor | 10,000 rows | 188 tenants | Sparse |
|---|---|---|---|
| Coarse planes in a column of their own | | 1.11 | 1.02 |
| Gathers and scatters on 32-bit cells, from a scalar copy of the list | 1.02 | | 0.99 |
| Four times as many cells | | | 1.01 |
| Up to eight nodes per step, growing with the expanded part of the beam | 1.02 | 0.99 | 0.98 |
| Prefetching the lists of the next two candidates | 0.99 | 0.99 | |
| Prefetching after the distances, so that the wait overlaps the merge | 1.05 | 1.05 | 0.98 |
| Separate loops for the scales, products and distances | 1.01 | | 1.00 |
| Vectorizing the distance ratio and the stopping rule | 0.97 | 1.00 | 1.00 |

`experiments/prefetch-schedules` puts one prefetch before each computation. That took 14 to 16 ns per
read instead of 22 at 125,000 rows, but 23 to 27 instead of 17 to 23 at 1 M, and 50 to 73 instead of 21 to
27 at 8 M. A server's tables together are large, so I did not try it in the index.

## In a server

One node with 1 M rows in 188 tenants had 780 of its 880 MB in huge pages, which is about the size of its
vectors, codes and edges. I did not check that after a restart. Without huge pages, the sparse query
took 195 µs, within its usual range. Their absence is thus unlikely to explain a machine that is twice
as slow.

In that node's profile the index has 45%, the kernel 13% and the row store 5%. Outside the search loop,
no function has much over 2%.

## What remains

About a fifth of a query waits for address translation, once per step. Only larger bursts share that wait,
and within one query they waste expansions. Advancing several queries together would not, but it needs
batches from the server, and journal 050 found little gain. The rest is spread evenly, so a large gain
must come from fewer distances.
