# 452: A restore undid acknowledged schema changes

**Found by** the independent test of routing.

**Symptom.** A backup during a move to an added shard was restored without an acknowledged tenant policy and payload
index, and a deleted tenant accepted writes.

**Cause.** An added shard ignores changes until its first switch, but the restore compared it with the others as soon
as it was frozen.

**Fix.** A frozen added shard counts only if its home shard has committed the move. Any other attempt is aborted after
the restore.

**Cost.** None.

**Test.** `restore_keeps_the_changes_that_a_frozen_added_shard_has_ignored`.
