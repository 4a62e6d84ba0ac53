# 3417: An interrupted backup could fill its directory for good

**Found by** an independent test of the operator's tools.

**How it showed.** On a volume with room for 2.6 backups, one `--keep 1` was killed late. Every later run ended with `DISK_FULL`, and no command freed the space.

**Cause.** Unlisted files were removed only after a successful run.

**Fix.** After the capture and before the copy, a backup to a directory removes the files that neither a record nor the captured snapshots list. The directory's lock makes that
safe, and the files that the run can reuse stay. A bucket has no lock, and no such limit of size.

**Test.** `backup_frees_the_files_of_an_interrupted_run_before_it_copies`. It was not run without the fix.
