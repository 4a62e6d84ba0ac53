# 043: The cost of a save

## Problem

During a save, query and write p99 were up to 1.43 times those without saves (journal 026). The goal
is 1.25. **It is still missed, and the ratios are now higher,** although the latencies are lower.

## Changes

**Files are written in 1 MiB blocks again.** In a profile of the saving thread, 56% of the samples
zeroed new pages. Journal 029 had chosen 2 MiB writes so that the page cache would hold huge pages,
which a restore no longer needs (journal 041). `measure_shard`, 1,000,000 rows, alternating, on a
busy 32-core machine:

| Writes | First save, s | Warm restore, ms |
|---|---|---|
| 2 MiB | 4.29, 4.60, 4.79 | 142, 140, 74 |
| 1 MiB | 1.62, 1.54, 1.67 | 106, 71, 154 |

**A save runs at the priority of the index workers.** This was not measured alone.

## Result

`raftvec-bench compare 'snapshot --steady-phases 3' --tenants 188`: 3,000,000 rows, with three nodes
and the load generator on the 8 cores and one disk. All runs are valid.

| Run | Query p99 without saves, during saves, ms | Ratio | Write p99, ms | Ratio | Write amplification | Mean save, s |
|---|---|---|---|---|---|---|
| 1 | 2.4, 4.9 | 2.06 | 5.1, 9.5 | 1.84 | 6.1 | 0.49 |
| 2 | 2.9, 5.0 | 1.72 | 6.5, 9.6 | 1.48 | 7.5 | 0.53 |
| 3 | 4.0, 6.4 | 1.61 | 8.3, 12.0 | 1.44 | 7.2 | 0.62 |

A save adds 2 to 2.5 ms to the query p99 and 3 to 4.5 ms to the write p99. Over the whole period with
default settings, the ratios were 1.00 to 1.37 for queries and 0.99 to 1.47 for writes. The runs did
not alternate with the old code. An earlier one, with 1,500,000 rows and 2 MiB writes, had ratios of
0.69 and 0.76, which shows how much a noisy reference period matters.

## Not tried

The source of the added milliseconds was not isolated. Two candidates:

- The log's fsync waits behind a snapshot file. Pauses between slices gained about 1 ms in journal
  031, for a save five times as long.
- Each replica's first save follows over 30 s without one, so it is probably the longest, at about 2 s.
