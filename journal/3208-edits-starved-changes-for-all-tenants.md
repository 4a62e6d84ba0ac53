# 3208: Overlapping large edits starved every change for all tenants

**Found by** an independent test of moves.

**Symptom.** While ten tenants edited 12,000 to 30,000 items in loops, `generation add` failed for 45 s, and an overridden shard stayed down.

**Cause.** A write for all tenants polled for an instant without any bulk write, and nothing held new ones back.

**Fix.** The leader's tenant locks include a fair read-write lock. A bulk write shares it, and a write for all tenants takes it. A bulk write waits for it holding nothing, so its tenant's upserts continue.

**Cost.** A large write can wait for the longest running one on its shard, and gets `OVERLOADED` after 5 s. A single edit of more than 5 s still makes the change repeat its wait.

**Test.** `change_for_all_tenants_succeeds_beside_overlapping_large_edits`. It was not run without the fix. Both scripts fail on 0.4.0, and pass now.
