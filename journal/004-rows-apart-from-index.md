# 004: Rows apart from the index

## Problem

If applying a log entry means inserting into a graph, replay is as slow as a rebuild. Here, linking
3,000,000 x 128-d rows took 103 s on 16 threads, and appending the same rows took 9 s on one (run 1
below). Graphs built in parallel also differ between replicas, so they cannot be compared, repaired
block by block, or fetched from two peers at once.

## Decision

The state machine is an exact row store that the log alone determines. The index is derived from it
and refers to rows by number. Applying an entry copies and quantizes vectors and computes no
distance between rows. A lost index file costs relinking and nothing else.
[docs/storage.md](../docs/internals/storage.md) describes the result.

The alternatives below were rejected by reasoning, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reads during writes | Immutable views over shared append-only columns, with copy-on-write bitmaps | One read-write lock: a filtered scan would block apply, and every query queued behind apply |
| Where vectors live | A table for each generation, with its own row numbers | In the item row: backfill and drop would rewrite every segment, and transfer them again |
| Item to vector row | Write-once atomic cells shared by all views | A copy-on-write array: 512 KiB copied for each segment that a backfill touches |
| Scroll order and tenant scans | A u16 permutation in each sealed item segment, merged for each page | An ordered map for each tenant: another copy of every key, rebuilt on each restore |
| Id map | One hash table at the newest position, with 12-byte slots; a get takes a lock | A persistent map in each view: path copying for every upsert, and more memory |
| Compaction trigger | 20% dead bytes in the table, sparsest segment first | 25% dead in a segment: always copies 3 bytes to free 1, whereas the sparsest segment is sparser than the mean |
| Where compaction runs | In apply, with a byte budget | In the background: it needs a log-determined position for installing the result |
| Size of the deduplication table | A count of results | Bytes, as first written: error messages may differ between releases, so replicas could disagree on when the table is full |

## Measurements

`cargo run --release -p raftvec-store --example measure_shard`: 3,000,000 x 128-d, cosine, one
tenant, numeric ids, no payloads, 20 upserts in an entry, 250 entries in a call, restore on 4
threads. The vectors repeat 16 random values, so the link time is not that of real data. The machine
was a 32-core AMD EPYC virtual machine at a load average of 50 to 110, so every time is pessimistic
and should be measured again on idle cores.

Run 1 used the system allocator and linked the graph before saving. Runs 2 and 3 used mimalloc and
skipped the linking; run 2 was under `perf record`.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Insert, upserts/s | 336,000 | 189,000 | 194,000 |
| Replace uniform ids, one entry in a call | 202,000 | 166,000 | 144,000 |
| Replace, before compaction starts | 275,000 | 183,000 | 170,000 |
| Replace, with compaction | 87,000 | 147,000 | 134,000 |
| Longest call with compaction (5,000 upserts) | 255 ms | 156 ms | 113 ms |
| Snapshot capture | 24 µs | 6 µs | 6 µs |
| First save | 6.9 s | 8.6 s | 12.2 s |
| Save after 100,000 replacements | 1.1 s | 1.3 s | 1.8 s |
| First restore in the process | 4.5 s | 7.6 s | 6.5 s |
| Second and third restore | 415 and 542 ms | not run | not run |
| Scroll page of 100, first call | 1.6 ms | 1.8 ms | 2.5 ms |

Rows take 1,647 MiB and the linked index 781 MiB. With the id map and the item-to-vector cells
(75 MiB, computed), that is 1.71x the 1,465 MiB of raw vectors. Under replacement the rows settle at
2,058 MiB, which is 20% dead.

## What is still slow

Replay is well below the target of 1,000,000 operations/s.

- **New memory.** The kernel's page zeroing took 53% of the samples of the insert phase in run 2, and
  86% of the restore threads' samples. That fits the difference between the first restore and the
  next ones. The likely cause, not confirmed, is that the host backs a guest page on first use.
  Mapping files would avoid it on restore, and reusing segment buffers would avoid it under churn.
- **Finding a row in a compacted segment** is a binary search, and took 10% of all samples. Queries
  pay it too after churn. A rank bitmap over the segment's row numbers would make it constant.
- **Id map cache misses** took 6%. An entry's keys could be hashed and prefetched together.
- Decoding, normalization and quantization run on the apply thread, though they depend on no other
  row and could run in parallel.
- Every snapshot writes the whole index, and writes its files one after another.
