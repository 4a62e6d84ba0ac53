# 808: A deleted explicit tenant could not be created with more shards

**Found by.** The independent test of the clients.

**Symptom.** `PUT C/shards` with `shards_number=2` got 409.

**Cause.** The declaration took the record of a deleted tenant for that of a written one.

**Fix.** From version 3, the declaration starts a move of the empty tenant. The move's reason identifies a repetition.
The first plan, to accept the declaration as for a new tenant, is unsafe: no token covers a declaration, and a lagging
replica that knows the tenant would return its deleted items to a session.

**Cost and limits.** The response has the shards before the move. If the deleted tenant's shards exclude its home shard,
that shard has no record of the deletion, and another size still gets 409. Create it without a size and move it.

**Tests.** `deleted_explicit_tenant_is_created_with_more_shards`.
