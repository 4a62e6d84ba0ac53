# 418: A deleted tenant made a drop apply on some shards only

**Found by.** The independent test of resharding.

**Symptom.** Shard 0 dropped the generation, and each repetition got 504.

**Cause.** A deleted tenant keeps its activations, which refuse a drop, but its home shard's description omitted it.

**Fix.** The shard lists such a tenant to the router, which refuses the drop on all shards and says to deactivate
the generation for all tenants. Ignoring the activation would have changed apply.

**Cost.** None.

**Tests.** `activation_of_a_deleted_tenant_refuses_a_drop_on_every_shard`.
