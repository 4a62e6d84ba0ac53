# One tenant filled a shard's deduplication table

**Found by** the independent tests of clients and of resharding.

**Symptom.** After one tenant had sent 1,000,000 keyed writes in 15 minutes, the shard refused its
other tenants' writes. After 15 moves of the tenant, 63,000 writes sufficed.

**Cause.** The table's limit was for the whole shard. A keyed write also visits each recently retired
layout, and each visit recorded a `STALE_LAYOUT` with the whole layout in it.

**Fix.** The leader refuses a new client id of a tenant that has nine times as many records as the
table has free entries, so each tenant leaves a tenth of the space that it found. Retries and routers'
own ids pass. From cluster version 3, a refusal that names a later layout is not recorded: layout
versions never fall, so it is final without a record.

**Cost.** A single tenant can use 900,000 records instead of 1,000,000. A record takes 8 more bytes
of memory.

**Remaining.** Snapshots do not store a record's tenant, so after a restart the tenant can take nine
tenths of the rest. Several such tenants together can still fill the table, as can a gRPC caller that
never raises `lowest_outstanding_sequence`.

**Tests.** `record_quota_leaves_space_for_other_tenants`,
`refusal_of_a_retired_layout_is_final_without_a_record`.

**The reproduction scripts** later ended in `BrokenPipeError`. They reuse connections that were idle while
the table filled, which a node closes after 120 s (journal 527). With new connections, both pass.
