# 788: With local routing, no node accepted a moved tenant's writes

**Found by.** The independent test of routing.

**Symptom.** Every node answered 503 `NOT_LEADER`, also the leader of the tenant's new shard.

**Cause.** A router learns a layout from a shard of an earlier one, and a keyed write asks those shards for its
results. Both calls were restricted to the local node. A read had the same problem on a node without a replica of
the home shard.

**Fix.** Calls to retired layouts, which apply nothing, go to any node. After a refusal for being the wrong node, the
router asks any replica for the layout in the background, so that a retry succeeds. Waiting for that answer would
have delayed each refusal during an outage.

**Cost.** One empty read for such a refusal, at most 16 at a time for a collection. The first attempt after a move
can still get 503.

**Tests.** `local_routing_reaches_a_moved_tenant`.
