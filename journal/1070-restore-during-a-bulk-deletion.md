# 1070: A restore left an explicit tenant deleted on one shard

**Found by** the independent test of the operator's tools, from the code.

**Cause.** If a backup has a tenant's deletion on only some shards, the restore clears the mark on those. A deletion of
over 32,768 items sets the mark with its last step, which ran after the repair.

**Fix.** The restore runs the remaining steps before the repair.

**Cost.** Those steps delay the start of the shard.

**Test.** `undone_tenant_deletion_that_was_applying_in_steps_leaves_the_tenant_on_all_shards`.
