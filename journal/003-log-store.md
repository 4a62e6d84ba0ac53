# 003: The log store

## Problem

A node hosts several Raft groups, and each acknowledgement needs an fsync. The log must also tell a
torn tail, which is harmless, from the loss of synced data, after which the replica must not vote.

## Options

Earlier research compared libraries. raft-engine 0.4.2 opened a warm 2 GB log in 0.12–0.19 s against
raft-log's 2.9 s, with a median synced append of 1.2 ms against 1.8–3.5 ms. An LSM tree would rewrite
entries. Both libraries truncate at a damaged length field and report success, so detection has to
come from outside the log. We use raft-engine, and add a marker on tmpfs (entry 008).

## Design

- **Pending state, not a queue of operations.** The writer takes everything that changed in a group
  since its last batch. Appends, truncations and votes then become durable as one atomic prefix, and
  after ENOSPC the same batch is simply written again.
- **One record per group, rewritten in every batch.** It holds the vote, the index range, the token
  and the counter. raft-engine cannot truncate, so the range decides which entries exist. It also
  exposes a missing old file.
- **The committed index causes no fsync.** It goes with the next batch, or within 200 ms.
- **One reader thread that also purges.** That avoids both the engine's thread-local block cache,
  which is not keyed by engine, and its race between reads and purges. The cost is that a purge
  delays reads that miss the 32 MiB tail.
- **Purge only when half of the sealed bytes are garbage.** After ten calls the engine copies live
  entries, so a plain timer would write most of a long log twice.

## Measurements

Three runs of a development build on the shared development machine, at a load average of about 45
on 32 cores.

| | Runs |
|---|---|
| Marker update by `pwrite` on an open file (chosen) | 0.62, 0.73, 0.76 µs |
| Marker update by write and rename | 15.7, 18.1, 18.8 µs |
| Synced 600-byte appends, one group, one outstanding | 4,423, 3,557, 3,452 per second |
| The same in each of 16 groups, total | 22,158, 19,415, 20,318 per second |
| Write 1 GB of 500 kB entries, syncing every 4 MB | 2.44, 2.86, 2.95 s |
| Open that log, warm | 22, 26, 55 ms |
| Read it, warm | 147, 154, 189 ms |

## What raft-engine's source showed

| Behavior | Handling |
|---|---|
| A failed fsync panics, and the destructor syncs again while unwinding. | A file system layer intercepts the failure, drops the cached pages, deletes the markers and exits. |
| Every ENOSPC creates a new file. If its header does not fit, writing continues in a file that recovery considers sealed. | The layer hides the error message that triggers this. |
| Recovery does not sync what a killed process left in the page cache. | The layer syncs writable files when they are opened. |
| The first files' directory entries are not synced. | We sync the directory. |
| A damaged last batch in a sealed file gives an I/O error, from truncating a read-only descriptor. | Classified as damage. Treating every I/O error as environmental would be a crash loop. |
| Files before a gap in the numbering are ignored. | The record's range is compared with the engine's. |

## Tests

A workload of appends, truncations, purges and removals runs until both of the engine's queues have
been purged. Every file operation is a crash point, checked with unsynced writes dropped, kept and
torn by sector: 1,370 points in one run. A second sweep fails each of the first 119 fsyncs, and a
third flips, zeroes and truncates each of three files at 51 offsets.

They found no bug in the store. One assertion was wrong: it required that no fsync at all follow a
failed one, but the purge thread can already be syncing another file. It now requires that the failed
file is never synced again; the check that nothing unsynced is acknowledged is unchanged.

raft-engine syncs directories outside its file system trait, so a failure of that call is not injected.

## A purge raced with a reset

The log tests once exited with status 74. Looping `random_operations_match_the_model_across_restarts`
on oversubscribed cores repeated it in 8 of 524 runs: raft-engine 0.4.2 asserts in `MemTable::rewrite`
that the entry before a copied range was copied too, which is false if the group was reset or
truncated and rewritten while the purge ran. The node would have exited and rejoined, losing nothing.

A first regression test ran the random workload with slow purges and passed, because its entries
rarely live long enough to be copied. The test now waits for the copy of an idle group's entry.

Purging on the writer thread would stall every append during a copy. Instead, only a batch that
clears a group or overwrites entries waits for a running purge.
