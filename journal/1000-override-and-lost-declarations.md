# 1000: An override hid the rows of a declared tenant's intact shards

**Found by** the review of [740](740-override-and-moved-tenants.md).

**Symptom.** A tenant was declared on three shards, and `force-rejoin` continued its home shard from an empty disk. Reads
returned none of the 33 items on the other two.

**Cause.** Only the home shard stores a declaration. Without it, routers send everything there.

**Fix.** The recovery looks for tenants that have records on other shards, no moved layout, and no record on the overridden
home shard. Each shard reports one hash of the tenant's ids, and the greatest common divisor of their differences. Those give
the layouts that assign every row to the shard that has it. One of them is adopted as if by a move, so no row is copied or deleted.
With more than a few rows on a shard, it has the declared size.

Journal 740 rejected this, because a router with the lost layout could write rows that a wrong guess would delete. The layout epoch
of [900](900-override-and-cached-layouts.md) now stops those routers, and the hashes are read after it has risen.

**Rejected.** Sending the declaration with each write, for the other shards to store: it misses the tenants that have not been
written since the upgrade. Hashing a sample of the ids: a wrong layout deletes rows.

**Cost and limits.** A recovery reads the placements two or three times, and scans the ids of the affected tenants.
The declaration's version is lost with it. Write ids are scoped to that version, so the keyed retry of a write from before the
override applies again, as it did before (`retry_applies_again_after_lost_declaration.py`). The expected item count is lost too. Rows stay hidden if the home shard has served the tenant since an
override below cluster version 3.

**Tests.** `override_that_loses_a_declaration_keeps_the_rows_of_the_other_shards`, `override_leaves_a_tenant_that_its_home_shard_knows`,
`items_of_intact_shards_stay_visible_after_the_home_shard_loses_the_declaration`.
