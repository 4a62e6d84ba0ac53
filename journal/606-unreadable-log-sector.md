# 606: An unreadable sector that stopped every start

Found by the independent test of storage.

## Symptom

The node exited at each start with "pread: pread".

## Cause

Every I/O error counted as an inaccessible directory.

## Fix

If the device fails a read four times, and again in a second attempt 3 s later, the log is moved aside unchanged. It is kept until the node has caught up (journal 603), so an outage of the device that outlasts this destroys nothing. The message names the file.

## Tests

`log_that_stays_unreadable_is_moved_aside_unchanged`
