# 031: Saving rows under writes

## Problem

Snapshots come every few seconds. Each one rewrote the unsealed segments (up to 16 MiB each), all
liveness bitmaps, all tenants and the whole deduplication table. One entry could copy 128 MiB.

## Decisions

**Smaller segments: 8,192 vectors or 32,768 items.** The unsealed segment is still rewritten, but
averages 2 MiB at 128-d, at any shard size. Writing it in pieces was rejected by reasoning: every row
would be written twice, which costs more once snapshots are over about 5,000 upserts apart.

**State as a base and deltas.** A delta holds newly dead offsets and changed tenant and client
records, found by comparing persistent maps. The cost is that state files now differ between
replicas; segments do not. The model test therefore restores the follower's chain before it compares
files. The manifest still lists every file, at under 30 bytes each.

**Compaction in proportion to the entry.** A small write rewrites at most one segment for each table.

**No pacing of writeback.** A script timed a 10 KB append and `fdatasync` every 4 ms while another
process saved six files of 4 MiB. Three alternating runs on the machine in journal 029:

| Saving | Append p99, ms | Save, ms |
|---|---|---|
| None | 1.1, 1.8, 1.2 | |
| `fdatasync` for each file, as in the product | 3.3, 3.3, 4.0 | 59, 54, 68 |
| `sync_file_range` in 256 KiB slices | 3.2, 3.6, 3.5 | 67, 51, 47 |
| The same with 2.5 ms pauses | 2.6, 2.0, 2.4 | 328, 324, 317 |

Slices gain nothing. Pauses gain a millisecond for a save that is five times as long.

## Results

Row and state bytes written, over the bytes of upserted vectors, at 3,000,000 x 128-d with compaction
running and a snapshot every 15,000 operations. The two runs cover different parts of the workload.

| | Snapshots | Ratio | New files in a snapshot |
|---|---|---|---|
| Before | 30 | 5.17 | 5.4 |
| After | 67 | 3.57 | 10.0 |

The files doubled, and each has an fsync.

One run of `raftvec-bench snapshot --rows 1000000 --steady-phases 4`, with three nodes and the client
on the 8 cores: during saves, query p99 was 1.08x and write p99 1.24x that without saves. All disk
writes, log and index included, were 6.0x the ingested bytes.

**Memory misses the goal of 1.7x under churn.** A restored shard of 3,000,000 x 128-d is resident at
1.71x the raw vectors, and its peak fell from 2.30x to the same figure. After 3,000,000 operations
it restores at 2.21x, and the process that applied them held 2.52x. The nodes of the run above held
2.3x to 2.4x, with peaks of 3.0x. Up to 20% of rows are dead, which a lower threshold would trade for
more writes, and the index had grown from 792 to 1,217 MiB.

## Bugs found

- **Deletes could not free a full disk.** `deletes_free_space_on_nearly_full_volumes` began to fail
  with `ENOSPC` forever. The compacted segments had to fit beside the files that they replace. That
  limit was older, and probably hidden because releasing the fallback snapshot used to free a whole
  index. A snapshot can now list a compacted segment as a subset of its old files, and write 4, 1
  or 0 of them, so each snapshot makes room for the next.
- **The files fitted, but the manifest did not.** The new test of that path found it. Every retry
  would have chosen the same files. A save now checks for the manifest's space before it succeeds.
- **The same process test then ended 0.1 MB over its size limit.** Each table could keep 1 MiB of
  dead rows beyond the 20%, which is now a whole item segment. The allowance is 64 KiB.
