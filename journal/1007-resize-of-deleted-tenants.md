# 1007: Some deleted explicit tenants kept their size

**Found by** the independent test of the clients. It is the rest of [808](808-resize-deleted-tenant.md).

**Symptom.** A creation with `shards_number=1` kept the former shards. If those excluded the home shard, any other size got 409.

**Cause.** Only a size above 1 sent a declaration, and the home shard resized only a tenant that it had deleted itself.

**Fix.** The router describes the tenant first. If all its shards have deleted it, the declaration names that layout's version, and the
home shard starts the move. Only a key that may move tenants can set that field. With size 1, a deleted tenant that has several shards is
declared on its home shard. A concurrent creation is harmless, because a move keeps items.

**Cost.** One read of the tenant's shards for each declaration, and each creation with `shards_number=1`. Through a proxy, a resize
needs an admin key.

**Test.** `deleted_explicit_tenant_is_resized_from_any_shards`.
