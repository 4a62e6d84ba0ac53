# 071: Backup and restore

## Problem

Replication does not protect against a mistaken deletion or the loss of a whole cluster. A backup has
to be incremental, consistent under writes, and restorable without the hours of linking that the
product exists to avoid.

## Options

| Design | Graphs | Verdict |
|---|---|---|
| Export and import the items | Rebuilt | Built, as [072](072-import-and-export.md). At 3 M rows, loading and linking take 221 s against 10.6 s for the chosen restore. It is not incremental or consistent, and loses versions and generation state. |
| Copy the nodes' data directories | Kept | Not built. They hold the cluster's identity and membership, so they restore only into an identical cluster, and an old disk is what the rejoin rule exists to refuse. |
| Send the snapshot through the new shard's log | Kept | Not built. Every byte is written twice, and the state machine gains a half-restored state that snapshots must also capture. |
| Start the new group from the snapshot | Kept | Chosen |

One voter stores the snapshot as if the group had committed it. For the other voters that is the
tested case of two empty disks, so the rejoin rule and the paced transfer do the rest. The seed is
installed at the point where a new group would write its first entry, so it has the same
precondition: a complete poll found no log. The catalog already hides a collection until all its
replicas serve, which makes the restore atomic without a new state.

## Decisions

- **Versions.** The first plan continued the log at the backup's index. That repeats the versions that
  the source assigned after the backup, and a backfill job that holds one could attach a vector to
  another text. A fixed gap repeats them when one backup is restored twice. The log therefore starts
  at the Unix time in microseconds. This trusts the clock to be later than at the previous restore.
- **Identity.** State and index roots name the collection's UUID. The node loads the snapshot under the
  old UUID and saves it under the new one, which rewrites only those small files. It costs one more
  load, and proves that the snapshot is usable before Raft depends on it.
- **Unary calls.** Admission buffers a request's body, up to 64 MiB, so a client stream for each file
  was not possible. Ranges of 20 blocks hold a segment each and need no upload state on the node.
- **Pins.** The node keeps a snapshot's files while the response stream that carried the manifest is
  open. A dead client releases them through HTTP/2 keepalive, so there is no lease to renew.
- **Records, not published manifests.** A repository keeps two manifests, so two interrupted runs would
  have evicted the only complete backup. One record lists all shards' manifests and is written last.
- **All backups are kept by default.** A nightly run that replaced the previous backup would also
  replace the only copy of items deleted by mistake that day.
- **Reused files are verified.** Each run therefore reads the whole backup. Without that, one damaged
  segment would break every later backup unnoticed.

## Measurements

Three nodes and the command on one 8-core AMD EPYC virtual machine with one disk. One shard, 128-d,
release build, one run each.

| Rows | Size | First backup | Unchanged | After replacing 1% | Restore, 3 replicas |
|---|---|---|---|---|---|
| 10,000 | 8.2 MiB | 0.08 s | 0.05 s | 0.07 s, 1.6 MiB | 0.49 s |
| 300,000 | 257 MiB | 0.69 s | 0.09 s | 0.10 s, 5.5 MiB | 1.42 s |
| 3,000,000 | 2.56 GiB | 6.5 s | 0.31 s | 0.83 s, 48 MiB | 10.6 s |
| 3,000,000, later build | 2.54 GiB | 5.9 s | 0.24 s | 0.57 s, 53 MiB | 10.0 s |

The reused files were in the page cache. Each restore went into a new cluster, left no unlinked
vector, and exported the same bytes as the source. Time grows no faster than size, so nothing was tuned.

## Not done

- The copy is not paced, and its effect on query latency was not measured.
- All bytes pass through one machine. For 48 shards of 40 GB, that is at least 26 minutes at 10 Gbit/s.
- A restore keeps the catalog's faster heartbeats for collection creation until it ends.
