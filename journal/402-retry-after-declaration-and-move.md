# 402: A keyed retry applied again after a declaration and a move

**Found by.** The independent test of resharding.

**Symptom.** A retried delete by filter removed 100 items that were written after its first attempt.

**Cause.** No shard lists the initial layout that a declaration retires. The router added it to a declared layout,
but not to a moved layout whose oldest predecessor was declared.

**Fix.** `LayoutCache::insert` prepends the initial layout in both cases. Listing it at the home shard would have
changed apply, and protected nobody before the end of an upgrade.

**Cost.** One more call to the home shard for such a tenant's keyed writes, for about 16 minutes after its first
move.

**Tests.** `keyed_retry_applies_once_across_a_declaration_and_a_move`.
