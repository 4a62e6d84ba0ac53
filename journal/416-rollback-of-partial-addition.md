# 416: The rollback of a partly added generation never finished

**Found by.** The independent test of resharding.

**Symptom.** Every drop got 504, a new addition got 409, and moves failed.

**Cause.** A shard refuses to drop a name that it never had, so only shard 0 recorded it as dropped.

**Fix.** Once shard 0 has dropped a name, the router adds and drops it on each shard that lacks it. That changes no
apply, and also repairs collections that are in this state. Refusing the drop would not have.

**Cost.** Two more writes on such a shard. If the router fails between them, the shard lists an inactive generation
of one dimension until the drop is repeated.

**Tests.** `drop_finishes_after_an_addition_that_reached_only_shard_zero`.
