# A declared tenant's keyed retry applied in a recreated collection

**Found by** the independent test of the routing fixes.

**Symptom.** A tenant was declared on two shards, and 20 items were deleted, each with its own
`Idempotency-Key`. After the collection was deleted, recreated and refilled, the retries deleted 8 of
the 20 new items instead of getting 409. No fault was needed.

**Cause.** Routers scope a write id to the tenant's layout version. `check_deleted_writes` searched
each former shard's ids only under the versions that the same shard had saved. Only the home shard
stores a declared layout's version, so the ids on the tenant's other shards never matched. The
earlier test's batch reached the home shard too, which hid this.

**Fix.** Search every shard's ids under the tenant's versions from all shards. No format changes.

**Cost.** While a deleted collection's ids are kept, a keyed write to its successor takes one binary
search for each pair of a former shard and a saved layout version of its tenant.

**Remaining.** The same test showed two limits of journal 570, which are not fixed and are now in
docs/http-api.md. A shard's ids are lost if its only voter is down during the deletion. Keyed writes
to the successor get 503 while no former voter of some shard is reachable.

**Test.** `recreated_collection_refuses_keys_from_every_shard_of_a_declared_tenant`.
