# 125: What a save delays

## Problem

The p99 ratios of `snapshot` were 1.1 to 2.0 for queries and 1.3 to 2.6 for writes, against 1.25 (110).
**The last three runs here meet the target, but three earlier ones show that it is not met reliably.**

All runs have 3,000,000 rows of one tenant and `--cores-per-node 2`, on an 8-core AMD EPYC virtual machine
on a shared host. The nodes share one ext4 file system, mounted with `discard`.

## Trace

We recorded the scheduler, system calls and CPU samples of all nodes for 37 s, with a save each second.

| Suspect | Finding |
|---|---|
| The capture on the apply path | 25 to 30 µs |
| The saving thread holds a core | Waits of over 0.5 ms behind it sum to 3 ms per second of saving, against 33 ms behind the runtime's own threads |
| The save's syncs | 1.6% of the log's fsyncs that overlap one take over 1.5 ms, against 0.9% of the others |
| **Removing obsolete files** | 20% of the fsyncs that overlap an `unlink` take over 1.5 ms. An `unlink` takes up to 7 ms |
| Relocating mapped files (029) | Its huge page faults lead the samples of threads that hold a core for over 0.7 ms, but it runs without saves too |

Earlier entries had not suspected the removal. Index files were 16 MiB, four times the size of a segment.

## Change

Index files now have about 4 MiB. Their buffer also has room for the last section, which used to
reallocate it. The price is about a fifth more files in a snapshot.

The p90 of an fsync beside an `unlink` was 3.0 times that of the others, and is now 1.5 times. That is weak
evidence. The file size cannot alternate within a cluster, and the host was much noisier in the second
trace: the p90s were 2.0 and 0.7 ms before, and 2.9 and 1.9 ms after.

## What gained nothing

A temporary build switched variants after every three saves of one cluster, with 84 saves each.

| Variant, all with 4 MiB files | Query p99, ms | Write p99, ms | Mean save, s |
|---|---|---|---|
| Between the saves | 3.47 | 6.96 | |
| The product | 3.66 | 7.21 | 0.20 |
| Yields in four more loops of a save, and prefetching of the changed edge lists | 4.01 | 8.37 | 0.21 |
| Those, and yields between the huge pages of a relocation | 4.12 | 8.11 | 0.19 |

Reading the edge lists was a third of a save's samples, so we had expected the prefetch to shorten it. We
committed it with the yields on the strength of the profile, and removed both after this series.

- A pause after each `unlink` left 44% of the overlapping fsyncs above 1.5 ms, as without it.
- Writes of 256 KiB, each with `sync_file_range`, left the log's fsync p99 during saves at 2.1 ms,
  against 1.7 ms.
- With relocation off, the query p99 during saves was 9.4 ms, against 11.7 to 12.7 ms for four other
  variants of one noisy series. It stays on, because it ends the dependence on leases.

## `snapshot --steady-phases 1`

All runs are valid. The builds have no LTO and did not alternate. A cell has the p99 without saves, and
then during saves.

| Build | Queries, ms | Ratio | Writes, ms | Ratio | Write amplification |
|---|---|---|---|---|---|
| `f9fd9e8`, 4 MiB files, yields and prefetch | 2.8, 4.9 | **1.74** | 5.5, 8.6 | **1.58** | 5.7 |
| | 3.9, 5.5 | **1.40** | 7.8, 9.2 | 1.18 | 6.0 |
| | 4.6, 4.5 | 0.98 | 7.9, 8.8 | 1.11 | 6.9 |
| `6d6df1f` with the yields and prefetch off | 5.9, 4.8 | 0.81 | 12.0, 8.8 | 0.74 | 6.1 |
| | 5.0, 5.0 | 1.00 | 9.2, 10.3 | 1.12 | 8.4 |
| | 3.7, 4.5 | 1.21 | 7.3, 8.4 | 1.15 | 8.8 |

The p99 during saves varies by under a quarter, and the reference by a factor of two. The ratio of one run
therefore mostly reflects the host's noise, and the quietest reference gives the worst ratio.
