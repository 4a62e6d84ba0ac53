# 093: The allocator and the size of a row

## Problem

A fresh node held 1.80 to 1.95 times its raw vectors, against a goal of 1.7, or 2,490 MiB at
3,000,000 x 128-d. Journal 078 showed that both the live bytes and the free ones had to shrink.

**One tenant now meets the goal with almost no room. With 188 tenants it is missed by about 65 MiB.**

All runs are `raftvec-bench search` with three nodes on an 8-core AMD EPYC virtual machine, so each node
has the threads of an 8-core one. The ratio is read just after the queries.

## Live bytes

These gains are computed from the layouts.

| Change | MiB |
|---|---|
| An id map entry is 8 bytes instead of 12: 24 bits of hash, and the row number modulo 2^39. A lookup tries every congruent number, so there is no limit on rows. | 16 |
| A vector segment omits its item row numbers if they equal its own | 23 |
| Index chunks grow by 1/16 instead of 1/8 (188 tenants) | 15 |
| The bulk linker's partition is freed 5 s after the backlog ends | 17 |

An index worker also moves to a new thread after 2 s without work. Stack samples of the live blocks
showed 11 MiB of search buffers in those threads.

## Free bytes

One run each, with 188 tenants:

| Allocator | Ratio on the three nodes |
|---|---|
| mimalloc, a forced collection every second (one node) | 1.88 to 1.91 |
| The same without huge pages (one node) | 1.83 |
| No huge pages, index chunks from 1 KiB outside the heap, a periodic collection | 1.84 to 1.85 |
| All chunks outside the heap, a collection on each runtime thread | 1.82 to 1.83 |
| **jemalloc with a background purging thread and 4 arenas** | **1.74** |
| jemalloc with one arena in huge pages | 1.74 to 1.75 |

Three guesses were wrong in turn: that the excess was unpurged free ranges, that it was huge pages, and
that it was pages which small index chunks kept alive. Visiting mimalloc's pages with `mincore` showed
215 MiB live and 351 resident. The difference was spread over 40 size classes. For example, nine blocks
of 40 KiB kept 8 MiB resident. mimalloc has a page for each thread and class, and never purges part of one.

## Cost of jemalloc

| | mimalloc | jemalloc |
|---|---|---|
| µs per query, 100,000 rows in 30 tenants, four alternating pairs | 61, 61, 73, 74 | 59, 66, 65, 73 |
| Warm start of one 4-core node with 3,000,000 rows, ms, nine alternating runs | 196 to 217, median 203 | 186 to 222, median 214 |

The first restart comparison looked far worse: 0.13 to 0.17 s against 0.25 to 0.29 s at 1,000,000 rows,
and 0.21 to 0.23 against 0.29 to 0.31 when alternated under a profiler. Its mimalloc had the whole heap in huge
pages, which the product no longer had (journal 101). With small pages for both, three alternating runs gave
0.13 to 0.20 s and 0.17 to 0.21 s. Huge pages for jemalloc's four arenas did not close the profiled gap,
which remains unexplained.

One arena in huge pages started in 185 ms. It was not adopted, because its effect on request latency after
a start and on machines with many cores was not measured. Building now also needs `make`.

## Result

| Tenants | Before | After | Peak during the load, GB |
|---|---|---|---|
| 1 | 1.80 to 1.91 (journal 078) | 1.689 to 1.699, one run | 2.82 to 2.84 |
| 188 | 1.90 to 1.94, one run | 1.73 to 1.75, four runs | 2.77 to 2.84, from 3.01 to 3.09 |

The one-tenant run predates the last change of calibration. Rows with payloads were not measured.

## Remaining

With 188 tenants, these would together just reach the goal. None was built.

| Option | MiB |
|---|---|
| Sampled queries as 16-bit values | 15 |
| Item records of 20 bytes instead of 24 | 11 |
| 32-bit row numbers in the index, with a second column for the high bits | 11 |
| Releasing spare vector columns when idle | up to 16 |
| Half of the log cache | 8 |
