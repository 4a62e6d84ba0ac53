# 703: The retry of a tenant's deletion deleted new items after a move

**Found by** the independent test of routing.

**Symptom.** The keyed deletion of an explicit tenant applied on one of two shards. The tenant was
created again, written and moved. The retry then also deleted the items where it had already applied.

**Cause.** After a move, the router limits the retry to the remaining ids. Shards ignored that limit for
an explicit tenant, because a tenant that is marked as deleted must be empty.

**Fix.** From cluster version 3 the limit always applies, and a shard marks the tenant as deleted only if
no item is left there. Any item that is left was written after a later creation. As without a move, the
tenant can then be deleted on only some shards, until it is created or deleted again. The retry reports
that with `OUTCOME_UNKNOWN`.

**Cost.** None.

**Tests.** `remainder_of_a_deletion_spares_the_deleted_slices` expected the old result, and still does at
cluster version 2. `remainder_that_leaves_no_item_deletes_an_explicit_tenant`.
