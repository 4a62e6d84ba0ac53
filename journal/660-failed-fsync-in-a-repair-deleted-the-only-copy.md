# 660: A failed fsync in a repair deleted the only copy of a file

Found by the independent test of the core.

## Symptom

For a few seconds, reads and one fsync of an intact vector file got `EIO`. The file was deleted, and queries failed after a
restart. It took one replica, or three with the same outage.

## Cause

A quarantine renames the file to `.partial`, and the repair treats it as a download. A download removed its file at any
failed write or sync, so that a later attempt would not trust blocks that were only in the page cache.

Reading the code showed a second path. If the quarantine's rename failed, the file kept its `.data` name, the repair started
from an empty file, and the next garbage collection deleted the only copy.

## Fix

No failure removes a partial file. The removal was redundant, since `open_partial_file` writes every valid block again.
After a failed rename, garbage collection keeps the file while it is pinned, and the repair repeats the rename.

Cost: a failed download occupies its space until it is resumed or collected.

## Tests

`failed_fsync_of_a_repair_keeps_the_quarantined_file` and `failed_rename_of_a_quarantine_keeps_the_file_for_its_repair`.
Both failed without the fix.

The finder's script fails two reads of each thread, which no longer quarantines a file. With four, it showed the loss
before the fix and passed after it, twice each with one replica and with three.
