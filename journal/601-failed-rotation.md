# 601: A failed rotation that discarded the log

Found by the independent tests of storage and durability.

## Symptom

After a failed directory fsync or a shortage of descriptors during an erasure, the next kill made the node move its intact log aside.

## Cause

The rotation had created file N+1, and the writer continued in file N. Recovery accepts a preallocated tail only in the last file. The erasure also caught the panic by which raft-engine reports the failed fsync.

## Fix

After any failed call, the file above the engine's span is durably deleted before the writer continues. The directory stays open for that. A panic in the middle of a rotation exits with status 74. A new file is created only while a descriptor for the directory is held, so a shortage usually fails before that point.

The first version let that panic unwind to the thread's handler. The independent test of the fix showed that the unwinding released the writer, which extended file N before the exit, in 20 of 20 runs under writes. The process now exits with the lock held.

## Tests

`nothing_is_written_between_a_failed_directory_sync_and_the_exit`, `erasure_that_fails_at_any_file_operation_loses_no_entry`, `only_an_error_that_a_rewrite_unwraps_is_an_erasure_error`
