# 1096: A creation with `shards_number=1` needed an admin key, and ignored its idempotency key

**Found by** the independent test of the fixes of tenants. Both are regressions of [1007](1007-resize-of-deleted-tenants.md).

**Symptom.** For a deleted tenant that had been split, a read-write key got 403 through a proxy. The keyed retry of an
acknowledged creation moved the tenant.

**Cause.** The route sent a `DeclareTenant`, which needs the admin role, without a write id.

**Fix.** `MergeDeletedTenant` has the role of a creation, because it cannot choose shards. With an idempotency key it is always
sent, so the home shard records the first attempt even if that changes nothing. A home shard outside the layout trusts the
router that the tenant is deleted. A key that forges this gets only the layout that a deletion and a creation would give it.

**Cost.** From cluster version 3, such a creation of an absent explicit tenant, or with an idempotency key, has one more write, to the home shard.

**Tests.** `test_tenant_key_creates_a_deleted_split_tenant_through_a_proxy`, `keyed_retry_of_a_creation_does_not_move_the_deleted_tenant`.
