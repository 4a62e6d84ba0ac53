# 027: Incremental index snapshots

## Problem

Every snapshot wrote the whole index, 820 MB at 3 M x 128-d. Saves were therefore rare, and a restart
replayed and relinked a long tail. The goal: a save every few seconds under 3,200 replacements per
second, for at most five times the vector bytes, and a load that fits in a restart of 0.7 s.

The figures come from `experiments/whole-index-snapshots`, at 3 M x 128-d, on four cores of an 8-core
AMD EPYC virtual machine with ext4.

## What a save writes

One replacement changes about 55 edge lists all over the table. By arithmetic, then, three seconds
dirty every 4 KiB page, and writing the changed lists would cost 14 times the vector bytes. Neither
was built. The unit of change has to be the edge.

- An edge now keeps its word in the list until it is removed, and each list has a 32-bit mask of
  changed words. A log of edge operations would grow without bound while saves fail. The masks cost
  4 bytes per row, and the vacant words cost search time (journal 028).
- Rewriting the base once the deltas reach a threshold would rewrite all of it at once, because all
  blocks age together. Instead each delta byte pays for three bytes of the oldest base files.
- A save cannot know whether its snapshot will be published, and pinning its files would keep a full
  disk full. So it keeps the masks that it took. If the next save finds the files gone, it puts the
  masks back and builds on the save before.

Three alternating runs of three saves, each after 9,600 replacements:

| | Whole index | Incremental |
|---|---|---|
| Written, over the vector bytes | 176x | 3.7x |
| Time per save | 2.58, 2.87, 2.72 s | 0.24, 0.24, 0.23 s |
| Stored | 863 MB | 1,057 MB in 100 files |

Longer runs that include delete repair wrote 4.7x (32 saves) and 4.1x (51 saves), and stored up to
1,151 MB in 112 files. The whole index wins only on stored bytes, which an empty replica must fetch.

## Loading

The first loader copied the mapped files into the table once, in parallel. I took that one copy for
the minimum, since codes and edges are both mutable. But this machine returns free pages to its host,
and merely touching 800 MiB of new huge pages took 0.77 to 0.96 s on four cores (0.03 s if they had
just been freed). No copying loader can meet the goal here.

Searches now read the files in place. A code is found through a 4-byte location per slot. An edge list
is its base plus a seek into each delta of its block. Maintenance copies the blocks before it does
anything else, so nothing changes them meanwhile.

| Alternating runs | Load | Until the table holds its data |
|---|---|---|
| Copy | 2.50, 1.32, 1.19 s | the same |
| In place | 1.10, 0.20, 0.17 s | 1.25, 1.37, 1.21 s later |

In the first run of each, the files had been idle for a while. A profile of another such run showed the
time in page zeroing and checksums. Six further in-place loads took 0.21 to 0.23 s. That includes
verifying 1,050 MB and checking the liveness of every row, which were not timed separately.

The price is paid by the queries of the first second. The first 90 averaged 4 to 7 ms, against 0.3 to
0.4 ms for the next 90, after the copy. Part of that is the widened beam of a table that has never
been queried.

## Limits

- A missing graph file costs a rebuild of the whole generation, because one delta file spans all
  blocks. A missing code file costs only encoding its blocks again.
- A save scans 5 bytes per slot for changes and writes a root of about 40 bytes per block, so a small
  part of its cost follows the size.
- A block with more than 128 deltas is copied during the load.
- The first save after a bulk load or a migration has everything to write.
