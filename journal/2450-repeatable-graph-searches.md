# 2450: Repeatable graph searches for `offset` pages

**Problem.** A page repeats the earlier pages' searches to exclude their hits (journal 1382). With a graph, those
returned other hits, so pages repeated ids on one unchanged replica (journal 2400).

All runs have 60,000 vectors of 128 dimensions, `--graph-threshold=8000`, one node of a debug build on busy cores, and queries of five pages of ten.

## Cause

| Change, one run each | Of 400 queries, those that repeat an id |
|---|---|
| None | 27 |
| Frozen margins | 14 |
| A trusted search returns the graph's hits, also if it is audited | 0 |
| Both | 0 |

The main cause is that an audited search returns the scan's hits. These runs do not show that a moving margin causes repeats by itself.

## Options

| Option | Assessment |
|---|---|
| Never return an audit's hits | 0 of 400, but it discards the scan's recall, on which a new class and a node with few queries rely. Classes that become trusted, and margins, would still change hits. |
| Quantized margins | Not built. Even frozen margins left half of the repeats. |
| Later pages exclude all that the first could have returned | Not built. They would skip every hit up to the last one of the narrowest beam, even in a class whose graph fails. |
| Record the path, and scan again if the first search did | Not built. A frequent query that was audited once would always scan. |
| Cache the results | Not built. The index cannot compare filters, so a narrow filter's results could answer a wide one. |
| **Record the margin of a graph search, and the rows of a scan** | Below |

The key is a hash of the vector, k, the filter's selectivity and the graph's change count. A repetition of a graph search uses the recorded margin and
scan cost, which sets the truncation. It is still audited, but keeps the graph's hits, and moves the class's margin only if it used that margin. A repetition of a scan is an
ordinary search, which adds the recorded rows that are live and match its own filter. Equal keys of different filters therefore cannot cause a wrong hit.

| Version | Queries that repeat an id |
|---|---|
| Before | 21, 33 and 38 of 500 |
| First attempt | 1 and 0 of 400 |
| Final | 0 of 3,500, in eight runs |

The remaining repeat was not diagnosed. The final version closes two gaps that could explain it, and was measured only with both changes. An audited search returns the nearest of the scan's and the
graph's hits, since a scan of cells can miss a row too. And a class just above the deficit at which it scans still repeats its earlier graph searches, up to 3.5 instead of 2.5.

| 1,500 queries without `offset`, three concurrent runs of each version | Before | After |
|---|---|---|
| Recall, first pass | 0.9999 | 0.9996-0.9999 |
| Recall, the same queries again | 0.9997-0.9999 | 0.9996-0.9999 |
| Node's CPU time per query, first pass | 1.72-1.91 ms | 1.71-1.89 ms |
| The same queries again | 1.75-1.81 ms | 1.67-1.88 ms |

The unoptimized server dominates those times, so they exclude only a large cost. A search adds one hash of its vector and two map accesses under a table's mutex.
Release builds, high query rates and large tables were not measured.

## Limits

- A table keeps 7,168 to 14,336 records of graph searches. A scan's record counts as one more for every four rows. After that many other searches, a page can repeat an id as before.
- So it can if the class has failed in between, or if the same vector is searched with another filter of equal selectivity.
- A frequent query keeps its first margin until the graph changes or its class fails. If the graph answered it first, audits no longer improve its hits.
