# 786: The tenant list omitted an empty declared tenant's activation

**Found by.** The independent test of resharding.

**Symptom.** After an acknowledged activation, `GET R/tenants` listed the generation as inactive.

**Cause.** The home shard lists a declared tenant even if it is not in the layout, and then has the default
activations. The merge ignored that entry only if another shard had items.

**Fix.** The merge ignores it whenever the layout excludes the home shard and another shard lists the tenant.

**Cost.** None.

**Tests.** `tenant_list_has_the_activation_of_an_empty_declared_tenant`.
