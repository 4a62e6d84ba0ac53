# 423: A tenant creation at cluster version 1 was acknowledged without a write

**Found by.** The independent tests of clients and of the operator's tools.

**Symptom.** `PUT C/shards` got 200 during an upgrade from 0.1.0. With explicit tenants, its upsert later got 404.

**Cause.** 0.1.0 has no `CreateTenant`, so the route did nothing while its cached cluster version was 1.

**Fix.** The route confirms the version with the catalog, and at version 1 declares the tenant on its home shard.
An empty write would not do, since it stores no tenant record.

**Cost.** At version 1, a creation needs the catalog, and through a proxy an admin key. As at later versions, a
tenant that has been created cannot be declared with a size afterwards.

**Tests.** `tenant_creation_at_cluster_version_1_is_recorded`.
