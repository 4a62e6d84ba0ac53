# 1160: An override hid a tenant that had been created again

The fix was reverted, with its tests, in [1164](1164-override-cleared-a-deletion-mark.md).

**Found by** the random test of rollbacks, during the work on [1140](1140-override-revived-deleted-tenant.md).

**Symptom.** An explicit tenant was deleted and created again, and one of its shards was rolled back to between the two. The tenant
answered 404, although its other shards had later items and accepted writes. Another creation showed all of them.

**Cause.** That shard had the current layout, so the recovery left its mark as deleted. One mark fails every request to all shards.

**Fix.** After the layouts are recovered, the leader of an overridden shard compares the marks, and clears its own if another member
has none. It keeps the mark if an intact member has one, or if the others have missed every deletion under this layout. The command has
no effect after the end of the recovery. It covers declared tenants that have never moved.

**Wrong report.** The test's model also reported items as lost in two seeds. In each of the three tenants, a shard had kept a later
deletion. With that rule in the model, both seeds pass without this fix.

**Rejected.** Completing the deletion on a member that has lost it: the marks cannot always tell that from an unfinished creation, whose
acknowledged items it would delete. That member keeps its items, and the deletion must be repeated.

**Cost and limits.** With explicit tenants, a recovery reads the placements once more, and waits for the shard's large deletions. If two
members are rolled back and their order is unknown, the tenant exists.

**Tests.** `items_of_intact_shards_stay_visible_after_the_home_shard_loses_a_creation`, `recovery_keeps_the_creation_that_follows_a_deletion`,
`recovery_keeps_a_deletion_mark_that_no_later_creation_contradicts`, `delayed_recovery_of_a_creation_has_no_effect`,
`recovery_finds_the_lost_creation_of_a_declared_tenant`.
