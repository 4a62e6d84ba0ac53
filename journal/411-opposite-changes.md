# 411: Concurrent opposite changes both succeeded, and the shards differed

**Found by.** The independent test of routing.

**Symptom.** An activation and a deactivation, two tenant policies or two index types both got 200. Moves then
failed.

**Cause.** Each shard applied them in its own order, and nothing compared the results.

**Fix.** After the change the router describes all shards, and returns `OUTCOME_UNKNOWN` if they differ in that
setting. The later of two changes sees the final state. `GenerationStatus.active` also depends on single tenants, so
the comparison uses the new `Description.default_activations`. Sending both through shard 0 would not order them on
the others, and an automatic repair could make an old retry undo a later change.

**Cost.** One more read for each such change. The shards can still differ until the caller repeats the change with a
new key. Activations are not compared on nodes before 0.3.0.

**Tests.** `change_that_leaves_the_shards_different_is_not_acknowledged`.
