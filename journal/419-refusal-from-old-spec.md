# 419: A deleted collection's spec refused valid requests

**Found by.** The independent test of connectors.

**Symptom.** After a collection was recreated with tenants, other nodes answered 400 for up to 5 s.

**Cause.** The router checked the tenant against its cached spec, before any shard could report a stale topology.

**Fix.** It refreshes the topology before that refusal, and routes again if the collection was replaced.

**Cost.** One catalog read for each such refusal.

**Tests.** `tenant_is_not_refused_with_the_spec_of_a_deleted_collection`.
