# 120: Searches on loaded files, and a query with equal distances

The machine, the method and the sparse graph of 1 M rows are those of journal 119.

## Searches on loaded files

After a restart, searches read the files in place for a few seconds (journal 029). On a 2-core node they
then cost four to five times as much, which overloaded the returning replica. Their prefetches covered
the table's memory, or only part of what they read.

Cells are median µs per query over 15 alternating rounds, with the ratio to a copied table in the build
before journal 119. The last row is from a second series, in which the first took 518 and 1,224 µs.

| Cumulative | Base files only | After eight saves of 4,000 new rows each |
|---|---|---|
| Before | 674 (3.3) | 1,494 (7.2) |
| Prefetching base lists and deltas; skipping eight controls at a time; a shift instead of a division | 519 (2.6) | 926 (4.4) |
| Prefetching the locations of a batch's records | 358 (1.8) | 695 (3.3) |
| Prefetching the second line of a misaligned record | 180 (1.2) | 411 (2.5) |

I had not suspected the last. The profile showed 45% in the distance kernel, because records in a file are
aligned only to a word.

Half of what remains with deltas is seeking in them, once to prefetch and once to read. A bitmap of the
changed lists would skip most deltas, but needs a new format or a pass during the load. It was not built.

## A query with equal distances

A faulty prototype that read wrong records took many seconds for some queries, which suggested that real
input could too. It could. Nodes with equal estimates count as copies, and all copies of a possible result
are expanded (journal 081). The first, narrow search had no limit on its width.

A zero vector has the same inner product with every row. In f32, a query of norm 10^10 has the same
squared distance from every unit vector. Such a search put the whole graph into the sorted beam, in
quadratic time. I stopped one after 15 s.

The planner's width limit is no remedy. It applies once the start of the beam is expanded, and new copies
keep arriving there. Calibration also replays sampled queries without that limit. So the frontier itself
now selects nothing once it has over 16,384 copies, and the query scans. It took 110 to 156 ms, for a scan
that can exclude no row. The same happens near a vector that really has that many copies.
