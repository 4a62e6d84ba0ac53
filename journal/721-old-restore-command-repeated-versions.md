# 721: The restore command of 0.2.0 repeated versions

**Found by** the independent test of the backup fixes. It is a regression of journal 451.

**Symptom.** A moved tenant whose versions exceeded the time continued with the source's versions, so a stale backfill
attached.

**Cause.** The node subtracts the skipped indexes from the tenants' offsets, but relied on the command for the greatest
version. The old command does not send it.

**Fix.** The node also reads that bound from the snapshot. Refusing the old command would have worked too, but would
break a working procedure.

**Cost.** A restore reads the shard's state file once more.

**Test.** `restore_without_max_item_version_skips_the_versions_of_a_moved_tenant`.
