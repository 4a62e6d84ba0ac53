# 042: Where the memory goes

## Problem

A node held 2.0 to 2.6 times its raw vectors, against a goal of 1.7 when fresh, and 1.3 times that
under churn. After 1,600,000 operations the leader of 3,000,000 x 128-d held 4,003 MiB, of which
rows, index and id map explained about 2,950.

**The goal for a fresh node is missed: it holds 1.90 to 1.95 times.** The goals under churn are
met, except briefly during full-speed writes.

## Accounting

Computed from the layouts, for 3,000,000 x 128-d with numeric ids and no payloads:

| Part | Bytes per row | MiB |
|---|---|---|
| Vectors | 512 | 1,465 |
| Vector records and checksums | 12 | 34 |
| Item records, checksums and key order | 30 | 86 |
| Id map | 15 to 20 | 43 to 57 |
| Index | 277 | 793 |
| Sum, 1.66 times the vectors | about 850 | 2,430 |
| Program, log cache, spare columns | | at most 55 |
| Measured just after the bulk load, two runs | | 2,776, 2,860 |

The remaining 290 to 375 MiB are in the allocator's arenas: in an aged process, the mappings outside
them matched our estimate for vectors and index. We did not separate live buffers from free space
there. Even with none of it the node would hold 1.70 times, so the goal also needs smaller rows.

Under churn a fifth of the rows are dead, compacted segments list their row numbers at 8 bytes each,
and the index has dead slots.

## Changes

**Columns of 2 MiB or more are mapped directly.** mimalloc gave a compacted segment of 2.70 MB a
stride of 2.95 MB, and a shard that was reset kept 817 of its 977 MiB resident. After 3,000,000
operations `measure_shard` now holds 2,840 to 2,880 MiB instead of 3,175 to 3,225.

**The allocator purges in 64 KiB ranges.** Three nodes with 300,000 rows in 188 tenants on 4 cores,
one run each, in MiB. Rows and index take about 230.

| mimalloc setting | Nodes |
|---|---|
| Default, which purges whole huge pages | 437, 418, 408 |
| Purge delay of 100 ms | 394, 410, 398 |
| 64 KiB purges (chosen) | 376, 373, 357 |
| Both | 362, 369, 366 |
| No huge pages | 349, 324, 324 |
| No huge pages and no delay | 320, 318, 317 |

The log cache was also halved to 16 MiB for each group, which was not measured alone.

## Rejected

- **A heap without huge pages,** while rows and index keep theirs, saved 110 MiB at 1,000,000 rows.
  But replay fell from 494, 510 and 478 thousand operations/s to 501, 404 and 386 (one run each).
  A killed process also closes its sockets only after freeing its pages, which delays failover.
- **Collecting an index worker's heap when it becomes idle.** We suspected blocks that other threads
  had freed. A node with 600,000 rows held 628 MiB without it, 632 with it, and 612 if forced.

## Result

One run, three nodes, 3,000,000 rows, three backlogs of 1,000,000 operations:

| Figure | Measured | Goal |
|---|---|---|
| Memory afterwards, over fresh | 1.18 | 1.3 |
| Peak during the full-speed writes, over fresh | 1.35 | |
| Peak of six recoveries, over the size after each | 1.14 to 1.19 | 1.25 |
| Disk afterwards, over fresh | 1.23 | 2 |

During full-speed writes on 1,500,000 rows in 188 tenants, the disk briefly held 2.2 times its fresh
size: two snapshots and the log between them. That run predates the faster saves of journal 043.
