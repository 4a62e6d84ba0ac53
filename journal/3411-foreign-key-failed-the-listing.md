# 3411: One foreign key stopped a prefix's backups and restores

**Found by** an independent test of problems that users of similar systems report, and by a code review.

**How it showed.** With an object `PREFIX//notes.txt`, `backup` and `restore` failed with "contained empty path segment", and no recovery point followed a restart.

**Cause.** `object_store` fails a whole listing if one key is no valid `Path`, and has no listing of raw keys.

**Fix.** The [HTTP layer](3403-delayed-record-completed-a-backup-without-files.md) removes those entries from the response. A listing of our own would have needed its own
signing and paging.

**Test.** `only_invalid_keys_are_removed`. The finder's script, whose store keeps such keys, fails on 0.4.0.
