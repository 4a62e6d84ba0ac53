# 685: A restore resumed that of another backup with the same label

**Found by** the independent test of the operator's tools. Two backups were both renamed to `weekly.backup`. The restore
of one stopped at a damaged file, and that of the other then succeeded with shards of both.

**Cause.** An unfinished restore was identified by the backup's file name.

**Fix.** A name that raftvec did not generate is qualified with the collection's UUID and the sum of the shards' log
indexes. Generated ids stay as they are, so that a restore that an earlier release began still resumes.

**Test.** `restore_does_not_resume_another_backup_with_the_same_label`.

**Open.** The same test found that `restore-items --only --undelete` revives an item that was written and deleted again
after the list was made. Shards keep no tombstones, so both absences are the same state. Refusing a list that is older
than the tenant's last deletion would need a new field in the shard, and would refuse every list of a busy tenant. It was
not tried.
