# 1230: A node deleted a replica of which it had become a voter again

**Found by** the independent test of the core, in a run with random faults. 0.2.0 has it too.

**Symptom.** A node returned after its replacement delay, with many replicas to delete. The planner moved a shard back to it, it acknowledged
a write as a voter, and seconds later it deleted that replica. After one disk failure, no replica had the write. A reversed drain
made two of three voters delete theirs, without any failure.

**Cause.** The reconciler approved all deletions at once, and then ran them in sequence. The queued replicas kept running, so they caught up
and were promoted.

**Fix.** Directly before each deletion, the node checks its latest copy of the catalog, and polls the group again. The poll's result counts only
if the membership in the node's own log did not change meanwhile, and no await lies between it and the replica's stop.

**Rejected.** Stopping the replica before the second poll. A failed poll would have to reopen it in the same process, which needs a sync of its log.
That waits for as long as the disk is full, and would block the deletions that free it.

**Limit.** A learner can still be deleted just before its promotion, if the node's copy of the catalog lags. It has then acknowledged nothing as a voter,
and rejoins as an empty disk does.

**Cost.** One more poll for each deleted replica of a shard that still exists.

**Test.** `former_voter_keeps_a_replica_that_is_promoted_while_its_deletion_is_queued` fails without the fix. The tester's two scripts and their controls pass.
