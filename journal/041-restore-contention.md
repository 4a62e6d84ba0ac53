# 041: What a restore waited for

## Problem

A warm restart slowed from 0.6 to 2 s as a collection aged, and a core stayed busy for 20 s after it
(journal 026). A cold restore added twice the time to read its files, against a goal of 1.3 times.

## Age was mostly the page cache

In `compare`, an aged replica is also one that has downloaded its files, so the page cache holds
them in 1 MiB folios. A profile of such a restore showed two busy cores of eight. `mlock` populates
a mapping under the lock of the address space, and each other thread's `mmap` waits for that.

A file that `mincore` finds cached is now locked with `MLOCK_ONFAULT` and then touched, since page
faults lock only their mapping. `measure_shard`, 3,044 MiB after 2,000,000 operations, 4 cores,
alternating:

| Files written in | `mlock`, ms | Lock on fault, ms |
|---|---|---|
| 2 MiB | 535, 340, 341 | 316, 272, 424 |
| 1 MiB, as by a download | 493, 466, 792 | 296, 325, 330 |

If a page is evicted between the two calls and its sector is unreadable, the process gets `SIGBUS`.
The next start finds the file uncached and reports the damage.

Smaller causes:

| Cause | Change | Gain |
|---|---|---|
| Checksums used SSE2, and the id map was built without prefetching | See journal 040 | 404, 403, 362 to 365, 344, 363 ms |
| The replayed backlog exceeded the recovery budget, so a save began during the catch-up | No such save before the replica serves | Not timed |
| With 188 tenants, each tenant's first append faulted in a huge page: 0.6 CPU-s at 1,500,000 rows | The tables' last chunks are allocated together | Not timed alone |
| `open` waited 15 to 29 ms whenever the descriptor table doubled | The table grows once, at startup | Not timed alone |

## Cold restores

Page faults read each file into new huge pages, which this guest has returned to its host. 1,562 MiB,
4 cores, two alternating runs, 3 s after the eviction. Reading the files took 683 and 614 ms.

| Reading by | Cold restore, ms | The next warm one, ms |
|---|---|---|
| Huge page faults | 619, 1,540 | 147, 215 |
| The same on 16 threads | 2,460, 2,590 | |
| `MADV_SEQUENTIAL` | 793, 803 | 279, 262 |
| `POSIX_FADV_WILLNEED` | 740, 714 | 281, 274 |
| `read` | 812, 868 | 275, 257 |
| `sendfile` to `/dev/null` (chosen) | 630, 721 | 209, 235 |

A cold cache now adds 0.6 to 0.8 times the read time. Before, at 3,044 MiB, restores took 3.42, 2.99
and 2.94 s against reads of 1.41, 1.35 and 1.28 s. Our guess had been too few outstanding reads.

## Time to full speed

- **Calibration.** A profile of the returning replica against a peer showed the extra core in the
  scans of a recall measurement, which a restart repeated from the start. The index now scans once
  for all of a measurement's queries.
- **Relocation** of mapped files used 5% of a core for a minute, which is about what a replica with
  33 queries/s uses in all. It now uses 0.5%. Files therefore stay mapped ten times as long, and so
  does the limit on paused processes in journal 029.
- **Peak memory** was 1.30 times the steady size, because all index files stayed mapped until the last
  block was copied. Edge lists and codes are now copied and released in turn, and seven recoveries at
  1,000,000 rows peaked at 1.09 to 1.21 times.
