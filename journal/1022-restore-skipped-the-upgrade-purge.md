# 1022: A restore of an earlier release's backup skipped the purge of the upgrade

**Found by** the independent test of the operator's tools.

**Symptom.** The status said `Purge: complete` while the restored segments held a tenant that had been deleted under 0.1.0.

**Cause.** A shard requests a purge at the entry that raises it to cluster version 3. A restore raises the version without an entry.

**Fix.** The adoption of a snapshot runs the same step.

**Cost.** A restored shard of version 1 or 2 that has deletions rewrites its segments once.

**Test.** `restore_of_an_earlier_version_requests_a_purge_of_its_deletions`.
