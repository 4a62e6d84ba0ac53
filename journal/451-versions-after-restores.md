# 451: Restores inflated versions, or repeated them after a clock step

**Found by** the independent test of durability.

**Symptom.** Each cycle of a move and a restore added the Unix time to a tenant's versions, which passed 2^53 after
six. After a clock had been ahead, a restore repeated the source's versions.

**Cause.** The restore raised the log index but kept the tenants' offsets. If the time was below the backup's index,
it continued at that index, as the source had.

**Fix.** The restore subtracts the skipped indexes from each offset. It compares the time with the greatest version of
all shards, and if that is greater it leaves a gap of 2^40 to 2^41 that depends on the new UUID.

**Cost.** Versions that are already above 2^53 stay there.

**Test.** `versions_stay_below_the_current_time_across_restores_and_moves`,
`restores_of_a_backup_from_the_future_skip_the_versions_of_the_source_and_of_each_other`.
