# Idempotency keys on collection and cluster routes, and across a re-creation

**Found by** the independent tests of histories, connectors and routing.

**Symptom.** A retried or delayed `DELETE /collections/c` with the same `Idempotency-Key` deleted
the recreated collection. Keyed creations and placement changes applied twice too, and a delayed
keyed upsert stored an item of a deleted collection in its successor.

**Cause.** Only shards recorded keys, and their records were deleted with them.

**Fix,** from cluster version 3:

- The catalog records a request's id in the same entry as its change. A deletion or an addition of
  shards first binds the id to a collection UUID, or to its absence, and every attempt acts on that.
- `recover` and `force-rejoin` run without the catalog, so each reachable node records them in a file.
- Each voter saves the write ids of a deleted replica. Leaders of a new collection with the name
  fetch them once, and refuse those ids with 409. An answer of 200 would lose the writes of a job
  that refills the collection under its earlier keys. A restored collection is exempt, so that
  clients can replay the writes that its backup lacks.

**Rejected or failed.** Refusing the header breaks clients that always send it. A delayed request
has no token and no reliable age, so neither can bind it to a UUID. The ids of writes, up to a
million for each shard, are too many for the catalog. The first version reused the derived write id,
and its test showed that two collections' deletions then shared an id: nested routers remove the
collection from the path.

**Cost.** A keyed deletion or addition of shards takes one more catalog commit. The catalog holds at
most 20,000 keys, for 16 to 32 minutes, or longer if its leader changes. After a re-creation, a
node's first keyed write waits up to 2 s for the former voters. It gets 503 while none that answers
has the ids of some former shard and another is unreachable. Cached ids take 16 bytes each.

**Remaining.** An id is unknown if no reachable former voter had applied its write and saved the
file. An override whose coordinator stops before it is recorded can run again.

**Tests.** `keyed_creation_and_deletion_apply_once`, `keyed_cluster_changes_apply_once`,
`keyed_write_does_not_apply_again_to_a_recreated_collection`,
`retry_of_a_keyed_override_does_not_override_a_later_outage`.
`retry_of_an_applied_edit_succeeds_after_its_item_is_deleted` expected a key to apply again after a
re-creation. It now has a key for each collection, and the same assertions.
