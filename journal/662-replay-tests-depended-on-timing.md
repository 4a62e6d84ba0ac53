# 662: The replay tests depended on timing

Found by repeated runs of `compatibility/replay.rs` on a loaded machine.

## Symptom

15 of 18 runs failed the precondition that node 0 has no snapshot.

## Cause

Whatever the recovery budget, a shard saves after 1 s without an entry if it has unsaved index work, and after 10 s if its
entries took 5 ms to apply. A slow run has such pauses.

## Fix

The test removes node 0's shard snapshot directories while it runs, so that its saves fail. That works with the released
binaries too. The precondition is now that the directories are absent and the logs are untrimmed, so the last start must
replay every entry. `scripts/test` runs the tests.

## Tests

`entries_of_release_0_1_replay_with_equal_digests` and `entries_of_release_0_2_replay_with_equal_digests`.
