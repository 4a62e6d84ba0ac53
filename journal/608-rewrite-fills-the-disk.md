# 608: Freeing log files that used up the disk

Found by the independent test of storage.

## Symptom

On a small disk, the log grew while it was being freed, and upserts were refused until a restart.

## Cause

raft-engine copies the live entries of all old files before it deletes one.

## Fix

With less free space than twice the live entries, the store copies and deletes one file at a time. That alone still ended with a full disk at 270 MiB of log, of which 119 were live: nothing was freed below half garbage. On such a disk, one file of garbage now suffices. Cost: live entries are then copied earlier.

## Tests

The finder's script, which needs root, passes. The independent test of the fix found a remainder, which is open: entries that are copied early become garbage in the rewrite queue, and only a complete copy of that queue frees it. `tests/known_issues/storage/rewrite_queue_garbage_fills_disk.py` shows it.
