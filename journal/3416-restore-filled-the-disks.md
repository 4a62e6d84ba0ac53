# 3416: A restore that did not fit filled the disks

**Found by** an independent test of the operator's tools.

**How it showed.** Two restores of 105 MiB onto nodes with 90 MiB free left two of three catalog voters with 0 bytes. The catalog then committed nothing, so the unfinished
collections could not be deleted.

**Cause.** A restore reserved memory on every voter, but nothing compared its files with the free disk space, and downloads write past the disk's reserve.

**Fix.** The request for memory also has each shard's size on disk. A node refuses it with `DISK_FULL` if the files that it lacks exceed its free space beyond the reserve. The
command sends it for the whole collection before the first copy, and for each shard before its followers fetch it.

**What remains.** This is a check, not a reservation. Concurrent restores or writes can still take the space between the check and the copy.

**Test.** `restore_that_exceeds_a_disk_is_refused_before_it_copies_a_file`. On the binary of 0.4.0 it fails, with another refusal. The finder's script fills real disks.
