# 410: Exact pages repeated and skipped equal scores

**Found by.** The independent test of connectors.

**Symptom.** Of 50 ids in two tenants, 9 came twice and 12 never. A split between two pages had the same effect.

**Cause.** A shard cut ties by row, the router ordered them by shard, and the merge of tenants by id. Rows and
shards change in a move.

**Fix.** Shards and both merges order exact hits by the returned float32 score and then by id. The shard's float64
sort key cannot be kept, because no merge sees it. Only rows that reach the current threshold need their id, so the
memory stays proportional to `k`.

**Cost.** One id lookup for each such row. While replicas run different releases, they order ties differently.

**Tests.** `exact_pages_of_several_tenants_keep_their_order_across_a_split`.
