# 724: After a repair, the wrong retries applied again

**Found by** the independent test of the backup fixes. This replaces the mechanism of journal 456.

**Symptom.** After the restore of a backup in which an explicit tenant was deleted on only some shards:

1. If the deletion had finished and a new creation was partial, a retry of the deletion deleted new items.
2. If the backup was of 0.2.0, retries of other tenants' upserts revived deleted items.
3. If 0.2.0 had recorded the deletion and 0.3.0 took the backup, its retry succeeded but skipped the repaired shards.

**Cause.** The restore chose the results to forget by the requests stored with them. Results of 0.2.0 have none (2, 3),
and a request does not say whether it reached the other shards (1). A finished index creation followed by a partial drop
had fault 1 too.

**Fix.** The restore forgets nothing. It marks results with the number of shards that have a result of the same write,
and stores the repair as one record of the deduplication table, which expires like the others. A retry brings its own
request. It loses its result and applies again only if the repair undoes that request and fewer shards had it than it concerns. Its new result
has no mark. A retry under a retired layout keeps its result, and a deletion that is still running in steps counts as applied.

**Rejected.**

- Finishing the deletion: after a partial creation, that deletes acknowledged items.
- Leaving the shards as they were: every retry is then right, but the shards refuse different requests.
- Choosing by the shard count during the restore: a deletion that reached one shard looks like any upsert.

**Cost.** A repair sends about one byte for each recorded result. A replica of 0.2.0 would ignore the marks, so below
cluster version 3 a repaired shard still forgets every result that the repair may concern, as 0.2.0 forgot all.

**Test.** `retry_of_an_undone_tenant_deletion_applies_once_and_no_other_retry_does`,
`retry_of_a_finished_tenant_deletion_is_recognized_after_a_partial_creation`,
`retry_of_a_finished_index_creation_is_recognized_after_a_partial_drop`.
