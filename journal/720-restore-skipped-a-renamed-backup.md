# 720: `restore` skipped a renamed backup

**Found by** the independent test of the backup fixes. It is a regression of journal 445.

**Symptom.** After the newest record was renamed to `ID-before-migration.backup`, `restore` silently chose an older one.

**Cause.** One list of exact ids decided both what `--keep` may delete and what is newest.

**Fix.** The choice includes renamed records, ordered by the id anywhere in their names. A record without an id is
skipped only if the chosen one has the same UUID and no lower log index. Otherwise the command asks for `--backup-id`.
Modification times were rejected, because a copy changes them.

**Cost.** A damaged renamed record also makes `--backup-id` necessary.

**Test.** `restore_never_skips_a_renamed_backup_that_is_the_newest`.
