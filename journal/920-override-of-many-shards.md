# 920: The recovery after an override was quadratic in the shard count

**Found by** the independent test of the fix of journal 740. With 256 shards on three cores, a collection was readable
53 s after `force-rejoin`, instead of 6 s. With 384 it was still unreadable after 84 s.

**Cause.** Each overridden shard read all shards at once. The reads overloaded the nodes, and one failure repeated them all.
Raising the layout epoch later added as many writes.

**Fix.** A node recovers all overridden shards that it leads in a collection together: one read and one write for each shard,
32 at a time, and one plan for each tenant. It notes the epochs before the reads, so no plan precedes its override.

**Cost.** A failed step of one tenant defers all those shards to the next round.

**Tests.** `overridden_shards_share_one_plan_for_a_tenant` and `calls_to_many_shards_overload_no_node_and_keep_their_order`.
They test the parts, because the outcome on a cluster depends on the available CPU.
