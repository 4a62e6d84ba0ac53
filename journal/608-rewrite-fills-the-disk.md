# 608: Freeing log files that used up the disk

Found by the independent test of storage.

## Symptom

On a small disk, the log grew while it was being freed, and upserts were refused until a restart.

## Cause

raft-engine copies the live entries of all old files before it deletes one.

## Fix

With less free space than twice the live entries, the store copies and deletes one file at a time.

## Tests

`log_rewrite_fills_disk.py`, which needs root
