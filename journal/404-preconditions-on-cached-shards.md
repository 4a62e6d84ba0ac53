# 404: An idle node applied a drop that the guard must refuse

**Found by.** The independent test of resharding.

**Symptom.** A drop or activation got 504, and had applied on shard 0 although an added shard refused it.

**Cause.** The router checked preconditions only on the shards of its cached count, and followed dependencies only
after it had written.

**Fix.** `check_change_for_all_tenants` uses a description that follows dependencies, also if the router knows of
one shard.

**Cost.** One linearizable read for a drop or activation in a collection with one shard.

**Tests.** `router_with_an_old_shard_count_checks_preconditions_on_added_shards`.
