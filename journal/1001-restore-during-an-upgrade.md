# 1001: A restore during an upgrade forgot write ids

**Found by** the independent test of the backup fixes. It is the rest of [724](724-retries-after-a-repair.md).

**Symptom.** A backup with a partly deleted tenant was restored at cluster version 2. Retries of other tenants' upserts
revived deleted items.

**Cause.** Below version 3, a repaired shard forgets every result that the repair may concern, and a node of 0.2.0 forgets all.

**Fix.** Below version 3, the command refuses a backup of one instant if a shard that needs a repair has recorded results.

**Rejected.** Keeping the results on upgraded nodes: a node of 0.2.0 can receive the shard. Omitting the repair: the restored
shards would disagree.

**Cost and limits.** Such a backup restores only after the upgrade, or into a new cluster. The command of 0.2.0 lacks the check.

**Test.** `restore_that_would_forget_write_ids_waits_for_cluster_version_3`.
