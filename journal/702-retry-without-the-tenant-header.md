# 702: A retry without the redundant tenant header applied twice

**Found by** the independent test of the clients.

**Symptom.** Two attempts had the same `Idempotency-Key` and `shard_key`, but only one had
`x-raftvec-tenant`. The second stored a deleted item again.

**Cause.** The id hashed the header, not the tenant.

**Fix.** The id lists the hash with the other choice of the header in `unscoped_client_ids`. From cluster
version 3, the shard looks up both. The id of a collection or cluster change ignores the header.

**Rejected.** One id for both forms. Proxies are upgraded after the nodes, and a proxy of 0.2.0 would
miss the record of an attempt through a node. Recording both ids would halve the table's capacity.

**Cost.** A tenant's keyed write hashes its body twice, and its log entry has 36 more bytes.

**Test.** `retry_applies_once_with_and_without_the_tenant_header`.
