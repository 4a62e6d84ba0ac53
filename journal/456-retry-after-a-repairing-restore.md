# 456: After a restore with a repair, a retry revived a deleted item

**Found by** the independent test of the operator's tools.

**Symptom.** A half-created payload index sufficed for a retried upsert to apply twice.

**Cause.** Any repair expired all recorded results, because a result did not say which write it belonged to.

**Fix.** From cluster version 3, the recorded result of a schema change, or of an explicit tenant's deletion, is
followed by its request. A restore removes only the results whose requests that shard's repair undoes. Keeping all
results was rejected: the retry of an undone change would then apply on the other shards only.

**Cost.** A backup of cluster version 2 has no requests. There a repaired shard also forgets the writes that affected
no item, and all writes if it undoes a tenant's deletion.

**Test.** `repair_forgets_only_the_results_of_the_changes_that_it_undoes`,
`restore_finishes_a_drop_in_progress_and_recognizes_earlier_write_ids`.
