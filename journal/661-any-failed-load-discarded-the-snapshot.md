# 661: Any failed load discarded the snapshot

Found by reading the code during the fix of transient read errors in backups.

## Symptom

After one `EMFILE` or `ENOMEM` in a load, a replica reported damage, used another source, and removed its intact snapshot.
It was shown on simulated nodes only. By reading, a replica without a fallback could discard its log too, or advise
`force-rejoin`.

## Cause

`load_snapshot` took every `Failure::Recoverable` for a bad snapshot, and that included the repository's plain I/O errors.

## Fix

Those errors are now `Failure::SnapshotIo`, which restarts the replica with the same snapshot. `EBADMSG` and `EUCLEAN` mean
corrupt metadata and would be retried forever, so the repository now treats them like `EIO`.

Cost: a replica whose file stays inaccessible, such as with `EACCES`, waits for the operator instead of using another source.

Remaining: an `EIO` that outlasts three reads and the repair's own read still selects the fallback. If the log is lost as
well, that is the empty state, whose load removes the snapshots.

## Tests

`load_that_lacks_a_resource_is_retried_and_discards_no_snapshot` and
`persistent_corruption_error_of_the_file_system_is_damage`. Both failed without the fix.
