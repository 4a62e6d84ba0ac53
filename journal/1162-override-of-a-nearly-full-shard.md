# 1162: The recovery after an override never finished on a nearly full shard

**Found by** the independent test of the recovery after `force-rejoin`.

**Symptom.** A target at 95% of its growth limit had to import 10 rows. Each attempt got `MEMORY_FULL`, and the shard refused all requests.

**Cause.** A move aborts rather than use the last tenth of a target's memory. The recovery had the same check, but cannot abort.

**Fix.** Its imports are admitted like a client's writes.

**Rejected.** Exempting them from the memory limit, which could abort the node. Admitting deletions during the recovery: the copy could
restore the deleted items.

**Cost and limits.** The copy can use the memory that the node's other shards have for writes. If the rows do not fit, the shard stays down
until its nodes have more memory (`override_of_full_shard_never_finishes.py`).

**Test.** `recovery_import_is_exempt_from_the_memory_reserve_of_moves`.
