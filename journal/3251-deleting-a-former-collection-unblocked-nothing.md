# 3251: Deleting an alias's broken former collection unblocked nothing

**Found by** an independent test of the fixes in [3205](3205-shards-refuse-an-outdated-alias.md) and [3206](3206-retry-after-an-alias-switch.md).

**Symptom.** With the only node of a former shard down, the manual advised to delete that collection. The switch still got 504, and keyed writes through the alias got 503,
with a message that blamed the new collection's leader.

**Cause.** The advice, and the cost in 3205, were incomplete. A deletion waits for nodes that may still serve the collection, and the switch waits for the deletion. Keyed writes need the lost shard's write ids.
The leader says so, but the router reports the last error of its round, which was the refused connection.

**Fix.** The waits stay: without them, a node that is only cut off acknowledges writes in the former collection, and a retry applies twice. The manual has the whole remedy, which is to drain and remove the lost node too.
The 503 names the deleted collections and that remedy. On four nodes, the switch and the keyed write both got 200 after the removal.

**Remaining.** Until the removal, the deletion widens the 503 from the keyed writes that concern the lost shard to all of them. Writes without a key, and reads, are not affected. 0.4.0 had neither wait.

**Test.** `unavailable_keyed_write_names_the_deleted_former_collection`. It was not run without the fix. A script of the remedy on real nodes failed for the message before, and passes now.
