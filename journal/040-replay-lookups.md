# 040: Replay is bound by lookups

## Problem

Replay ran at 380,000 to 470,000 operations/s (journal 030), against a goal of 1,000,000.
**The goal is still missed: mixed operations replay at 580,000 to 780,000 per second.** Inserts reach
1,150,000 to 1,240,000.

Journals 040 to 044 use an 8-core AMD EPYC virtual machine with 32 GB and ext4, unless they name
another. Its host is shared, and identical runs differ by up to 40%.

## Measurements

`measure_shard DIRECTORY insert replay replay replay` on 4 cores, 3,000,000 x 128-d. Each cell has
thousands of operations/s in the first, second and third million. The two cells of a row ran one
after the other. Only the last row has more than one pair.

| Change | Before | After | Kept |
|---|---|---|---|
| A directory from row number to segment; index calls in batches; two quantizing threads | 414, 380, 363 | 515, 412, 424 | yes |
| Twice the entries in a view and in a pipeline group; mapped columns (journal 042) | 515, 412, 424 | 666, 496, 517 | yes |
| An id map with linear probing; a prefetch loop for each step of a lookup; AVX2 checksums | 504, 364, 388 | 648, 659, 688 | yes |
| Prefetching the next vector's source and destination | 717, 695, 739 | 705, 735, 812; 637, 609, 643 | no |
| Normalizing and hashing vectors on the decoding thread | 610, 621, 580; 677, 638, 711 | 580, 670, 742; 684, 784, 755; 609, 740, 778 | yes |

The code before all of these ran at 489, 424 and 373 beside the last row. The changes within a row
were not timed apart. `apply` also gets up to 8 MiB of a backlog instead of 2 MiB, which this tool
does not show.

## What the profiles showed

- Replacing an item follows about twelve dependent reads: the id map, and for both the item and its
  vector the segment, a rank word, a liveness word and three columns. They took 0.8 of the applying
  thread's 1.5 µs, although a prefetch pass existed. That pass followed each chain to its end before
  it began the next, so few misses overlapped.
- `hashbrown` reads a control byte and then a slot, and has no prefetch. The id map is now 120 lines
  of our own, with one address for each key, and takes about as much memory.
- We expected page faults to be the limit, as journal 030 did. They were under 10% of the samples
  once the host had backed the guest's memory, and they are on other threads.

The decoding thread predicts each generation's metric from the published view. A prepared vector is
used only if its bytes and metric match, so a wrong prediction costs time and changes no state.

## Distance to the roofline

All threads together use about 2.6 CPU-µs for an operation, so four cores allow 1,500,000 per second.
The applying thread is always busy, and no function takes over 7% of it. More would need the tables
partitioned between threads, with compaction decided after each batch instead of each entry. That
would make the state depend on batching, or need batch boundaries in the log. It was not built: a
restart replays about 55,000 operations, so the remaining gain is about 25 ms.

In a cluster, with the log arriving from the leader and three nodes on the 8 cores, 1,040,000
operations were caught up in 2.3 s (one run).
