# Bounded memory in apply and replay

## Problem

Three crashes of release 0.4.0 ([3500](3500-compaction-refers-to-item-segments.md), [3502](3502-deletes-aborted-full-followers.md), [3503](3503-replay-of-sparse-edits.md)) had one shape: a
tiny committed entry copies megabytes, and whatever frees the original runs only between batches or only on a serving replica. Apply cannot refuse an entry.

## Design

`shard/apply_memory.rs` wraps each view of a batch, so no kind of entry can avoid it.

1. The view ends once its entries have appended or replaced a 256th of the available memory, from 256 KiB to 64 MiB. It used to end only after 1,024 entries.
2. After the publication, the applying thread frees what has been replaced: item segments, dead postings and, while memory is short, vector segments.
3. Each view holds a permit of 32 MiB plus four times that size, out of the memory below a quarter of the headroom. Views that get none take turns on one lock. A wait ends after
   5 s, so that a shard with a stalled disk does not stop the others.

The permits have their own total. In the pool of the writes' reservations, they would refuse writes on a node that has room.

None of this affects the state, so it also rescues logs that 0.4.0 has committed.

| Option | Why it lost |
|---|---|
| A counting allocator that ends the batch (not built) | It finds the moment, but the hard part is to free memory on the applying thread. The tables already count their bytes, and large columns bypass the allocator. |
| One replay at a time (not built) | It would lengthen every restart. With permits, only a node that is short of memory is serial. |
| Waiting for a save or for maintenance, as bulk edits do | Neither runs during a replay. |

## What is not bounded

- The live data of a log can exceed the memory, if the limit was lowered or a voter was down. Only bulk edits then move payloads to disk.
- With `--payloads-on-disk`, the rows that a replay appends stayed in memory until the first save. [3551](3551-missed-edits-aborted-followers.md) bounds them.
- The 32 MiB are an estimate of one entry or one copy. The largest sparse rewrite can take 48 MiB.

## Cost

Above about the growth limit, shards apply one at a time. In a profile of 3,000 single upserts, the new functions and the measurement of memory had under 0.2% of the node's samples.

A comparison with the release binary does not isolate this change: my build had no LTO and included other fixes, and the load average was 80. In three alternating runs, it took 910 to 945 µs of CPU
time for a single upsert against 595 to 742, and 4.1 s for overwriting 40,000 items of 2 KB three times against 3.4 to 3.8.

## Tests

`memory::random_load` fills nodes under `RLIMIT_DATA`, sends bursts of expensive operations in a seeded order, and restarts all nodes between them. Seeds 1 to 7 pass. On 0.4.0, a node of the default
variant aborts after the edits of sparse items, and the variant with payloads on disk did not get past its deletes in 170 s. It has too few shards for the merges of reads, and no moves or backfills.
