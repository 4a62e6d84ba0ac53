# 443: The backup command of 0.1.0 was accepted for added shards

**Found by** the independent test of the operator's tools.

**Symptom.** The old command captured the shards at different times, and a tenant that moved meanwhile was in none of
them.

**Cause.** `PinSnapshot` tested the shard list from when the replica was opened.

**Fix.** It tests the node's current topology, and after the capture also the shard's own records of moves, which
cannot be outdated. The command of 0.2.0 has the fault of journal 442, so a shard at cluster version 3 that records a
move refuses its save.

**Cost.** The host that takes backups must be upgraded with the cluster.

**Test.** `backup_commands_of_earlier_releases_are_refused_after_a_move`.
