# 3027: A tenant's read-write key could move that tenant

An independent test of permissions sent a routed `MergeDeletedTenant` with `deleted_layout_version: 0` and a key for one tenant. The live tenant moved back to its home shard.

**Cause.** A home shard outside the tenant's layout cannot see the deletion, and trusts the router's field. Proxies and Rust clients are routers with the caller's key, and the
operation has the role of a creation.

**Fix.** If the caller may not administer, the node that receives the routed request reads the tenant itself, linearizably, and clears the field unless the tenant is deleted. It takes
the collection from the route, since the shard ignores `target.collection`. Requiring the role for a move would have refused `PUT shards` with `shards_number: 1` through a proxy, which works today.

Of the other native operations that a tenant's key may send, `DeclareTenant` already needs the role of a move for the same field, and the rest change only that tenant's items or write ids.

The report's script passes without this fix once routes without `max_cluster_version` are refused (journal 3020), so it proves nothing.

**Test.** `key_of_a_tenant_merges_it_only_after_its_deletion` sends a current route.
