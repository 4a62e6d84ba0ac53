# 1069: A damaged record failed every later backup

**Found by** the independent test of the operator's tools, from the code.

**Cause.** A run reads the newest `.backup` file for the collection's name, and the kept ones for their files. Damage
failed both.

**Fix.** The name comes from the newest intact record. A damaged one does not count for `--keep`, so it displaces no
intact backup. Its files are unknown, so no data file is removed while it remains. A failed read is still an error,
and a restore never skips a damaged record by itself.

**Cost.** Obsolete data files remain until `--keep` or the operator removes the record.

**Test.** `damaged_record_neither_stops_later_backups_nor_counts_as_kept`.
