# 723: A restored shard answered by the rules of its backup

**Found by** the independent test of storage.

**Symptom.** Just after the restore of a backup of 0.2.0, `is_empty` matched `[null]` at cluster version 3.

**Cause.** The first snapshot kept the backup's format version until a periodic entry raised it (journal 611).

**Fix.** The node that builds the first snapshot gives it the cluster version. All replicas start from that snapshot, so
they agree.

**Cost.** None.

**Test.** `first_read_of_a_restored_shard_follows_the_cluster_version`.
