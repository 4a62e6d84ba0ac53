# 3200: After an election, a delete used a key's earlier meaning

**Found by** an independent test of the core.

**Symptom.** A `uuid` index was acknowledged, and all nodes were killed. Deletes by a lower-case UUID then got 200 with `affected_count` 0, and left their items.
After a drop of the index, they removed items that no longer matched.

**Cause.** A new leader planned a write before it had applied its predecessor's entries. Apply trusted the plan's rows, although the declared `uuid` keys, on which a
match depends, had changed in between.

**Fix.** From cluster version 5, a plan has a `PlanBasis` with those keys. If they differ, apply ignores the plan's rows, or defers the write, and the leader plans again.
All planned writes share that check, dry runs and bulk writes included.

**Rejected.** Planning only after an entry of the leader's own term has applied. It would also help at cluster version 4, but leaves the same race with a
declaration that applies while a slow filter runs. The exact check covers both, so the wait was not built, and version 4 keeps the bug.

**Cost.** Each planned entry has the `uuid` keys and one count for each generation.

**Test.** `plan_is_not_used_after_the_uuid_indexes_have_changed`. It was not run without the fix. The finder's script fails on 0.4.0, and passes now.
