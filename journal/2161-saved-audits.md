# 2161: A snapshot holds what a table has learned from its queries

**Problem.** A loaded table of 3.1 M rows had new audit classes and no measured scan costs. In its first 10,000 queries of the deployment's mix, 2.3 to 3.3% scanned
because their truncated beams were unverified, against 0.1 to 0.2% afterwards. Those scans alone were 3.5 to 4.9 s of CPU on a busy machine (journal 2160). No budget limits them, and a returned replica
gets its whole share of the queries at once. Urgent audits took a third of a core besides.

Journal 1900 rejected saving, because a snapshot may predate every query. Under writes, one node of journal 2100 saved each of its shards every 10 to 55 s.

## Decision

The root of format 7 ends with each table's audit classes and scan costs: about 13 bytes per class, and 2 for a table without any. The earlier loader ignores trailing bytes, and a root without them
loads as before.

| Option | Why not |
|---|---|
| Count the learning as unsaved work, so that it causes a snapshot | Not built. It would help only a table without writes. |
| Trust truncated beams at first | They have no calibration, so nothing would back the promise. |
| Ask a peer | The verdicts describe one graph, and each replica builds its own. A fetched snapshot has the peer's graph, and so brings the right ones. |

| Event | Effect |
|---|---|
| Log replay, or an old disk | The verdicts are as old as the graph. Later rows are covered as in a running process. |
| A lost graph file | The table starts with new classes. |
| A move, a split, a new generation, a restored backup, a purge's or a new center's migration | A new table has new classes. A deleted one takes them along. |
| A purge within a table | They hold no row's data. |
| Out-of-range values | That class is new. |
| A rolling upgrade | Format 7 needs cluster version 4. |
| Payload edits, retries, a full disk, the memory limit, API keys, the proxy | None of their own |

One test covers the restart, for a verified class and a failed one. The other lines follow from the code, and have no test of their own.

## A restart before the first calibration

A root has no extension until its table is calibrated, and a load took that for a graph of release 0.2.0, whose edges must all be checked. For 520,000 rows, that was unfinished after 330 s of CPU, while
building the graph had taken 62 s on three cores. A table with cells and no calibration now loads its linked rows as unscreened, which they were. A graph of 0.2.0 that was never calibrated and has since got cells
skips the check too. Its calibration and its audits still apply.
