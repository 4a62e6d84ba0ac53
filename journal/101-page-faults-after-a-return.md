# 101: Page faults after a return

## Problem

One `rack` outage with intact disks had a query p99 of 176 ms (046). Only the returning replicas were
slow, for about 1 s after they began to serve.

## Cause

A profile of the 16 returning nodes showed their cores saturated for 1.5 s. **Half of that time went to
zeroing new huge pages.** These virtual machines give free memory back to the host after 2 s, so the
first touch of a huge page takes about 8 ms, during which this kernel preempts nothing. A query is a
chain of wakeups, and each can wait for such a fault.

| Faults in | CPU-s |
|---|---|
| The allocator, for the first blocks of new threads | 2.2 |
| The copy of the loaded index into its table | 2.0 |
| Others | 0.5 |

We had suspected only the copy. The allocator gives each thread a block for each size class, and a
thread touches a few bytes of each. Many of those faults are on the threads that serve queries.

## Changes

1. Background threads yield (100), and at most half of the cores copy an index at a time.
2. The first 96 MiB of the heap use small pages. A whole heap in small pages would add about 15 ms
   for each 100 MB to the exit of a killed process, and so to a failover (047).
3. A search reads each copied block from the table at once, instead of after the last block. Reading
   in place had cost about 1 ms per query in edge deltas alone. This change was not timed.

`rack --rows 2400000 --link-mbit-s 250` with nine intact outages of one cluster, on a 32-core AMD EPYC
virtual machine with ext4. The returning nodes shared three cores, and their builds alternated.

| Build | Query p99, ms | Time to serve, s |
|---|---|---|
| `cbc871a` | 39, **184** with 6 failed queries, **61** | 1.9, 2.5, 2.0 |
| Change 1 | 15, 45, **52** | 0.9, 1.7, 2.3 |
| Changes 1 and 2 | 15, 10, 11 | 1.0, 0.6, 0.7 |

With 3,200,000 rows and six cores for the rack, `cbc871a` was valid: 43, 6, 7, 7, 9, 10 and 14 ms with
intact disks, and 15 ms with empty ones.

One replica of 3,000,000 rows on two cores of an 8-core machine, one run each:

| Build | p99 and slowest query, ms: warm | Cold | Empty disk | Time to full speed, s |
|---|---|---|---|---|
| `cbc871a` | 6.0, 37 | 11.6, 70 | 6.6, 29 | 5.5, 8.8, 10.6 |
| Change 1 | 4.3, 34 | 6.0, 26 | 4.7, 17 | 12.4, 9.6, 7.4 |
| `2eddd98`: changes 1 and 2, and costlier queries | 16.6, 98 | 15.7, 75 | | 9.1, 11.4 |

**The limit has a cost.** On two cores the copy takes about 3.5 s on its one thread, and no row is
linked meanwhile. Linking while the records are still in place would halve that, and was not built.

## Cold restores

A restore read with one thread for each core, and those threads also verified. Eight threads now read
ahead. Time to serve on two cores in seconds, alternating; the last two pairs have `--phase-s 3`:

| | Cold | Warm | Write p99 in the cold run, ms |
|---|---|---|---|
| Without | 1.91, 1.37, 1.67 | 0.52, 0.45, 0.40 | 11, 10, 13 |
| Always prefetching | 1.43, 0.90, 1.12 | 0.75, 0.52, 0.59 | 41, 25, 25 |

We had assumed that the threads cost nothing when they find every file cached. They now start only if
a sample of the files is mostly uncached. The slower writes are probably because the three nodes share
one disk here.

An idle 32-core machine once needed about 40 s to full speed in two of three cold restarts of
`cbc871a`. Small pages in the page cache were suspected. A profiled run of `2eddd98` on four cores took
3.4 s, so that was neither reproduced nor explained. One paced sweep lasted 37.5 s at that load.
