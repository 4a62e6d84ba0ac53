# 700: Another tenant's write id discarded a write

**Found by** the independent test of the clients.

**Symptom.** A gRPC client with a key for all tenants numbered each tenant's writes from 1. The second
tenant's write was acknowledged with the first one's result, and not stored.

**Cause.** A shard has one deduplication table. Only a key that is limited to tenants hashed the tenant
into the client id.

**Fix.** From cluster version 3, apply records each caller's id under a hash with the tenant. The ids
that routers allocate stay as they are, since one record serves all tenants. Apply also looks up the
id as it was sent, which finds a record from before version 3.

**Rejected.** Hashing in the routers for all keys changes the ids during an upgrade, so a retry through
a node of the other release would apply twice. Storing a tenant with each result leaves one
`lowest_outstanding_sequence` for the client, which refuses the second tenant's low numbers forever.

**Cost.** Up to three BLAKE3 hashes and four lookups for each keyed write; not measured. A client has a
record for each tenant that it writes. Its `lowest_outstanding_sequence` no longer stops its abandoned
write to another tenant of the same shard: that request equals a new write of a client that numbers
each tenant separately.

**Remaining.** A record from before version 3 has no tenant, so it matches all tenants until it expires.

**Tests.** `each_tenant_has_its_own_sequences_from_cluster_version_3`,
`record_of_cluster_version_2_holds_at_version_3`, `write_id_deduplicates_only_within_a_tenant`.
