# 3201: A delete of the items without a generation removed items that had it

**Found by** an independent test of replication.

**Symptom.** While the leader evaluated `must_not: has_vector v2`, a backfill attached v2 to all 100 items, and v1 was dropped. The delete removed all 100.

**Cause.** A plan with `has_vector` held while the sum of the tenant's vectors was unchanged. The backfill and the drop cancelled out.

**Fix.** The `PlanBasis` of [3200](3200-plan-with-outdated-uuid-keys.md) has each generation's id and count. That is exact: without a new row, a generation can only gain
vectors, and ids are never reused.

**Cost.** An addition or drop of a generation now also defers a bulk write that was planned before it.

**Test.** `plan_is_not_used_after_a_backfill_and_a_drop_of_as_many_vectors`. It was not run without the fix. The finder's script fails on 0.4.0, and passes now.
