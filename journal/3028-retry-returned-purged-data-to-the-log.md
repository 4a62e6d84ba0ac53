# 3028: A retry or a refused write put a purged tenant's data back on every disk

An independent test of replication deleted a tenant, waited for a complete purge, and sent the keyed retry of one of its upserts. The payload was in all three logs ten purge
intervals later, and the status was complete. A late upsert that got 404 did the same.

**Cause.** An entry is logged before apply finds its recorded result. Purges were scheduled by dead rows, and such an entry kills none.

**Fix.** From cluster version 5, the apply pipeline compares the rows that each write has appended with the items that it carries. That needs no knowledge of why data was
discarded, so it also covers conditions, skipped backfills and future operations' refusals. A shortfall schedules a purge. If the tenant is empty on the shard, it requests one at once, unless the write was
refused for another reason than `NOT_FOUND`: a new tenant is empty too, and a client with a wrong dimension would keep its shard sweeping. The first version missed a tenant that had been filled again; a retry whose recorded position precedes
the tenant's last erasure now requests one too.

Letting the leader remove the data from a write that it expects to be refused would avoid the purge. But the tenant can be created again by an entry ahead of it in the log, and the emptied write would then be recorded as applied.

**Cost.** A client that keeps writing to a deleted tenant keeps its shard purging, one sweep after the other. A shard with only inserts now sweeps once in an interval in which it has seen a retry.

**Tests.** `retry_or_refusal_with_the_items_of_a_purged_tenant_requests_another_purge`, `retry_with_a_purged_item_schedules_another_purge`.
