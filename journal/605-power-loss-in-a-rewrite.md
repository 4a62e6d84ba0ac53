# 605: A power loss in a rewrite that destroyed synced entries

Found by the independent test of durability.

## Symptom

If the end of a copy reached the disk and an earlier page did not, the corrupt copy replaced the intact entries.

## Cause

raft-engine leaves several batches of a rewrite unsynced, and recovery verifies the entries of a file's last batch only.

## Fix

Each batch of the rewrite queue is synced before the next. Syncing only before the end of an atomic group would miss the copies that use none. Cost: up to one more fsync for each 128 KiB that is copied, on the reader thread.

## Tests

`power_loss_that_keeps_only_the_end_of_a_rewrite_loses_no_entry`
