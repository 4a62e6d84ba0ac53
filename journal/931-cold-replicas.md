# 931: Ready nodes refused queries after a power loss

**Found by** the independent test of load. At 70% of the capacity, 2,928 to 4,551 of 34,000 queries failed in the 7 s after each of three restarts.

**Cause.** A replica serves while it still reads its index and vectors from files, at about 60% of its capacity, and its node
was ready then. The overload then starved the loading (journal 930).

**Fix.** A restored replica counts for `/readyz` only once its index, and the vectors that fit, are in memory. It still serves
at once: after a power loss, all replicas are cold, and some answers are better than none. Clients that choose replicas
themselves can therefore still overload a cold shard.

**Result.** No query of 151,625 failed in three restarts. In another run on a busier machine, 506, 238 and 0 failed, from the fourth second on.

**Cost.** A node is ready later, by the time to read its vectors, and each step of a rolling restart takes that much longer.

**Tests.** `node_with_a_cold_replica_serves_but_is_not_ready` and `restarted_node_is_ready_only_with_its_vectors_in_memory`.
