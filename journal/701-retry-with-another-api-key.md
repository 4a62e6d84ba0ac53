# 701: A retry with an API key of another scope applied twice

**Found by** the independent test of the clients.

**Symptom.** An upsert was sent with a key for all tenants, and its item was deleted. The retry, with a
key for that tenant, stored the item again.

**Cause.** Only the second key hashed the tenant into the id. A node did so before it scoped the id to a
layout, but for the Rust client afterwards, so one write had three possible ids.

**Fix.** A node that scopes an id keeps the original in `WriteId.unscoped_client_ids`, which routers scope
to layouts too. From cluster version 3, the shard derives the record's id from that (journal 700).
`client_id` is unchanged, so older nodes and older records see the ids that they did before.

**Cost.** 18 more bytes in the log entry of a tenant key's write.

**Remaining.** A first attempt from before version 3 may be found only with a key of the same kind.

**Tests.** `test_retry_with_a_key_of_another_scope_applies_once`,
`write_id_deduplicates_only_within_a_tenant`.
