# 3040: After an override, a split tenant's deletion skipped its later shards

**Found by** an independent test of the fix in [3280](3280-retry-of-a-finished-tenant-deletion.md), whose regression it is.

**Symptom.** An override made the first shard of a tenant lose a deletion and a creation. A later deletion and its keyed retry got 504, reads got 404, and the next creation returned 53 of 100 items.

**Cause.** The first shard limits the other parts of a deletion to its own incarnation, which assumes that all unmarked shards have the same one. The second shard had a greater one, and ignored its part.
The result is indistinguishable from a complete deletion and a partial creation, so the next creation kept the items.

**Fix.** If the collection has had an override, the router first reads the tenant's incarnations, and raises each unmarked shard's to the greatest.
That cannot clear a concurrent deletion's mark, because that deletion has raised the shard too.

| Rejected | Reason |
|---|---|
| No limit after an override | The bug of 3280 would return for the rest of the collection's life. |
| The same read in every collection | No other known state needs it. |

**Cost.** After an override, a split tenant's deletion takes one more read of its shards, and applies on none while one is unavailable.

**Not tried.** Whether a restore, or the end of explicit tenants after a partial creation, can leave unequal incarnations too.

**Test.** `deletion_reaches_all_shards_after_an_override_has_lost_a_recreation`. The tester's script passes on real processes.
