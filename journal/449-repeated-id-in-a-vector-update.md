# 449: A vector update that listed an id twice left a stale generation

**Found by** the independent test of routing.

**Symptom.** `{v1, v2}` of one text and then `{v1}` of another left `v2` of the first, and no backfill listed the
item.

**Cause.** The entries of one id were merged by generation. Backfill did the same.

**Fix.** From cluster version 3, an entry whose vector differs from what the earlier entries leave discards them, as a
separate request would. The active generations are checked on the final result. A backfill has one vector in each
entry, so there only a second, different vector of one generation discards the earlier ones. The reference model of
the store's tests had the same mistake, and now applies the entries one at a time.

**Cost.** Entries of cluster version 2 keep the old effect.

**Test.** `repeated_id_in_a_vector_update_leaves_no_stale_generation`,
`repeated_id_in_a_backfill_leaves_no_stale_generation`.
