# 405: A keyed change for all tenants applied again after a shard was added

**Found by.** The independent tests of resharding and of connectors.

**Symptom.** A retry undid later activations, payload indexes and tenant policies.

**Cause.** The router sent the change to all shards that it knew. An added shard had no record and applied it, and
its dependencies then caused a second round on all shards.

**Fix.** The change goes to the initial shards, and then only to the shards that the responses name. Recorded
responses name the shards of the first attempt. The ids are those of earlier releases. Skipping added shards after a
duplicate on shard 0 would have acknowledged a partly applied first attempt.

**Cost.** Added shards get the change at least one round trip later.

**Tests.** `keyed_change_for_all_tenants_does_not_apply_again_on_an_added_shard`.
