# 055: The graph under churn

## Problem

Up to 0.22% of the rows missed a search for their own vector, for no known reason (journal 028).
Delete repair also cost about as much as linking.

The method and machine are those of journal 054, at 400,000 x 128-d with 800,000 random replacements,
one run each. *Misses* counts the rows of 50,000 that a beam of 48 does not find by their own vector.

## Cause of the misses

The guess was that those rows lack incoming edges. They have 12 to 18 on average. For most of them,
the search ends at a node that is farther from the row than two or more of the row's own neighbors:
it is in another cluster.

The edges between clusters came from the rows that were linked while the graph was sparse. Searches
start from a table of entry points, so a later row's candidates are nearly all in one cluster. Churn
deletes the early rows, and repair replaces a long edge with a shorter one. Replacing the rows twice took
the graph from 465 distances, 26 hops and 53 misses to 587, 42 and 522. Recall held only because
calibration widened the beam. Relinking a fresh graph has the same effect (36 to 347 misses at 1 M).

## Attempts

All figures are after the churn, with single linking and the search code from before the coarse plane.

| Change | CPU-µs per replacement | Distances | Hops | Misses |
|---|---|---|---|---|
| None but dense pruning | 178 | 587 | 42 | 522 |
| Repair only up to 20 edges, and anchors without a search | 115 | 608 | 47 | 767 |
| The same, up to 12 edges | 101 | 652 | 54 | 879 |
| Replacements that are also near the deleted target, two weights | 167, 168 | 566, 580 | 40, 41 | 487, 481 |
| Every eighth visited node as a candidate | 208 | 543 | 34 | 317 |
| The same, with 4 edges reserved for far candidates | 222 | 575 | 35 | 272 |
| Descents from the 12 nearest entry points | 238 | 510 | 31 | 138 |
| Descents, and repair up to 20 edges | 199 | 522 | 34 | 170 |

The last row was chosen, with two steps per descent instead of three. The end of each descent is a
near row of another cluster, and a descent that finds the row's own cluster moves the beam there.
Most repair is unnecessary, because each new row adds about as many reverse edges as a deleted one takes.
A lost anchor is replaced from an older row with edges in both directions, if there are two such rows.

With the current search code, in simultaneous runs (a fresh graph has about 450, 24 and 10):

| Variant | CPU-µs per replacement | Distances | Hops | Misses |
|---|---|---|---|---|
| **Chosen** | **108** | **503** | **32** | **169** |
| No descents | 95 | 560 | 40 | 421 |
| Repair up to 24 edges | 134 | 530 | 33 | 176 |
| Chosen, with a backlog that enables bulk linking | 95 | 487 | 29 | 68 |

Bulk linking gets its edges between clusters from the nearest member of each scanned cluster. By
itself that changed 484, 30 and 119 to 465, 25 and 38 after churn, and 436, 23 and 13 to 460, 23 and 7 before it.

Clearing lost edges by a bit mask, instead of rebuilding the list, had no measurable gain (107 µs).

The misses are reduced, not gone: a churned graph still has ten times those of a fresh one.

## The `churn` scenario

One valid run of `raftvec-bench churn` at 3 M x 128-d, with three nodes and the load generator on the
same 8 cores. It replaced 12,200 rows/s, and recall was 0.973.

| | Fresh | After five replacements | Ratio | Limit |
|---|---|---|---|---|
| CPU per query | 151 µs | 182 µs | 1.21 | 1.3 |
| Memory | 2.88 GB | 3.71 GB | 1.29 | 1.3 |
| Disk | 2.82 GB | 3.54 GB | 1.26 | 2 |
| Time to serve | 0.51 s | 0.64 s | 1.26 | 1.3 |

The margins are small. An earlier build at 500,000 rows gave 0.95, 1.31, 1.41 and 1.10, which misses
the memory limit. By design the row store holds up to 25% more than its live rows, and the index about 12%.
