# 445: `--keep` deleted other programs' files

**Found by** the independent test of durability.

**Symptom.** `--keep 2` deleted `2020-01-01-postgres.backup`.

**Cause.** Every `*.backup` name counted as a backup.

**Fix.** Only a name in the exact format of a backup id counts. That alone would delete the data files of a record
that an operator has renamed, so any other `*.backup` file that starts like a record protects its files.

**Cost.** A renamed record is never removed, and is restored only with `--backup-id`.

**Test.** `keep_ignores_the_backup_files_of_other_programs`, `keep_spares_a_renamed_backup`.
