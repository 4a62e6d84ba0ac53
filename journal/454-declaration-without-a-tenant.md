# 454: A declaration without a tenant panicked after a move

**Found by** the independent test of the clients.

**Symptom.** `DeclareTenant` for a moved collection without tenants returned `INTERNAL`.

**Cause.** The router planned the declaration from the descriptions of only the layout's shards, before a shard could
refuse the empty name.

**Fix.** Request validation requires the tenant.

**Cost.** None.

**Test.** `declaration_without_a_tenant_is_refused_after_a_move`.
