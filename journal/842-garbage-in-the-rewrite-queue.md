# 842: Garbage in the rewrite queue filled a small disk

Found by the independent test of the fix in journal 608.

## Symptom

With less free space than live entries, overwrites filled the disk, and upserts were refused until a restart.

## Cause

1. Garbage in either of raft-engine's queues made the store replace files of the append queue. That frees none of
   the rewrite queue's garbage, so every new entry was copied there, where it became further garbage.
2. Only a complete copy frees the rewrite queue, and it did not fit. Most live entries were fallback logs of idle
   groups. A full disk released a fallback only after a save, and an idle group saves nothing. A restart helped
   because its elections append entries.

## Fix

1. The store also needs garbage in the append queue itself. raft-engine does not report which queue holds an entry,
   so `AppendHistory` samples each group's end index for each file. The estimate uses mean entry sizes. An error in it
   changes only when a file is copied.
2. On a full disk, an idle replica releases a fallback of more than 1 MiB.

A bound from the sizes of the queues alone was rejected on paper: it becomes accurate only after all sealed files
are copied, and that copy creates the next garbage.

Cost: one index in memory for each group and log file. Idle replicas on a full disk lose their fallback, as busy ones did.

## Tests

`garbage_in_the_rewrite_queue_causes_no_early_copies_on_a_nearly_full_disk` ended with 73 rewrite files without the
fix, and allows 25. `idle_replica_on_a_full_disk_releases_its_fallback_without_a_further_write` failed without the fix.
Its first version filled the leader's disk, and passed without the fix, so it now fills a follower's.

The finder's script passes. With 200 MiB free, 3 of its first 850 overwrites were refused while the idle groups' files
were copied. With 260 MiB, none was, and the rewrite queue stayed at 270 MiB. Each is one run of a debug build.
