# Deletes loaded payloads from disk and aborted every replica

## How it showed

An independent test at the limits of release 0.4.0 deleted half of 960 MB of payloads on three nodes of 500 MiB with `--payloads-on-disk`. All nodes aborted within 2 s,
and again at every start.

## Cause

Compaction is part of apply. It read the payloads of an item segment into the merged one, which stayed in memory until a snapshot had it. A delete of a few hundred
bytes could thus load 16 MiB, deletes pass no admission, and a replay saves nothing.

## Fix

A merged item segment copies its keys and refers to its sources for the rest, as a vector segment already did (`rows/merge.rs`). Apply reads no file for it. The save
streams the rows, and the segment then reads its own file. The purge and the load of a subset use the same function. The files are the same, so no cluster version is needed.

A segment whose sources are all in memory is still copied at once if that fits below 90% of the growth limit, so a node with free memory does what it did before.

A chain of merges keeps only the sources that still have a merged row. A segment with sources on disk and in memory gets its own copy once those in memory are as large as it is.

| Option | Why it lost |
|---|---|
| Throttle deletes on the leader | It does not help a replay, or a log that is already committed. |
| Save during a replay | It needs disk space when the operator is deleting to get some, and still reads and writes every payload several times. |
| Always refer to the sources | Each payload read would copy the row until a background thread had merged it, also on nodes with free memory. |

## Cost

Until the next save, the files of the replaced segments stay open, and the save reads them in runs of live rows instead of whole.

## Tests

- `deletes_and_their_replay_leave_payloads_on_disk` fails on 0.4.0, with a peak of 400 MiB at a limit of 256.
- `state_and_files_do_not_depend_on_memory_views_or_saves` compares a replica without any memory with one that has plenty.
- Once, by hand: a cluster of 0.4.0 in this crash loop started with the new build in 0.7 s and used 49 to 52 MiB. Every acknowledged delete had applied, and all 73,800 remaining payloads
  were unchanged on all three nodes.
