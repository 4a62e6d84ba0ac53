# 921: Rounding excluded the only node of a rack

**Found by** the independent test of the fix of journal 680. A node with memory for about 240 replicas reported 128. All 130
new shards had two voters in another rack, until the planner moved them.

**Cause.** The number was rounded down to a power of two, and a node that lacks memory for its share receives no replica.

**Fix.** The number keeps five significant bits, so it is at most 6% too low.

**Rejected.** Giving a smaller node as many replicas as fit would fill it to its growth limit, where it refuses writes.

**Cost.** Up to 16 further heartbeats, instead of one, while a node's free memory halves.

**Test.** `new_shards_use_the_only_node_of_a_rack_if_it_has_memory_for_them`.
