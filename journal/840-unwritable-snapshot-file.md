# 840: A snapshot file whose fsync kept failing was never repaired

Found by the independent test of the fix in journal 660, which caused it.

## Symptom

One file of one replica failed reads and writeback. The replica never served again, although its peers had the file.

## Cause

Since journal 660 no failure removes a partial file, so each attempt wrote to the same bad sectors.

## Fix

After a failed open, write or sync, the next attempts only read the partial file, and write to a temporary one.
Garbage collection removes the partial file once the new one has its durable name. If the new file does not fit,
the next attempt writes in place again, so one transient failure on a full disk does not block the repair.

Two designs were rejected on paper. Copying the valid blocks and then replacing the partial file loses the blocks
that were unreadable only during the copy. A fixed name for the new file lets one attempt publish the incomplete
file of a concurrent one.

Cost: such a file is on the disk twice during its repair, and an interrupted attempt fetches its missing blocks again.

## Tests

`file_whose_fsync_keeps_failing_is_repaired_in_a_new_file` and `repair_reuses_the_quarantined_file_if_a_new_one_does_not_fit`.
Both failed without the fix.
