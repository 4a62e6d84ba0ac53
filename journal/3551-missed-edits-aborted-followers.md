# Missed payload edits aborted a follower at every start

## How it showed

An independent test of the bounds on apply found it, also on release 0.4.0. Three nodes with `--payloads-on-disk` and 400 MiB held 400 MB of payloads. A follower was paused while 250 requests
set one field on all items. It aborted a second after it resumed, and at every start.

## Cause

An edit of about 1 KB copies 1.6 MB of payloads from their files into new rows. A follower checks its memory before it appends a request, so all of these entries reached its log. New rows left
memory only through a save, which cannot capture the state during a batch or a replay. [3501](3501-memory-of-apply.md) took those rows to have been in memory before the restart,
which is false for a replica that catches up.

## Fix

The applier passes its repository to the state machine. After each view that appended rows, a shard with `keeps_payloads_on_disk` whose node is above the growth limit *spills*: it writes each
sealed item segment that has data in memory to its file, and reads it from there.

These are the files that a save would write, and the open file pins each. The next save lists them without writing them again. No manifest names them before that, so after a crash they are
garbage. Neither the state nor a format changes, and the fix ends the loops that earlier builds began.

| Option | Why it lost |
|---|---|
| Ending the batch, saving and continuing (not built) | A replay runs before the task that saves, and Raft expects a result for the whole batch. |
| Bounding an append request by what its edits copy (not built) | It would not end existing loops, and a follower cannot know that size before the earlier entries apply. |

## Cost and remainder

- Above the growth limit, the applying thread writes and syncs a segment of 16 MiB whenever one is sealed. Below it, a view costs one more read of the memory status, and only with the option.
- Spilled files take disk space before a snapshot lists them. If a spill fails, as on a full disk, it logs a warning, the rows stay in memory, and the node can still abort.
- A shard spills only its own segments, and not the unsealed one.

## Tests

`memory::replay::follower_applies_missed_edits_of_payloads_that_exceed_its_memory` fails with the binary from before the fix.
`full_memory::spilled_payloads_leave_the_state_and_the_files_unchanged` compares the digests, items and files of a replica that always spills with those of one that never does.

The tester's script passes. In a variant, the earlier build aborted on resuming and at two starts, and this one then started on the same data, with 141 MiB in use.
