# 680: Full nodes accepted new collections until they aborted

**Found by** the independent test of other systems' bug reports. An empty replica takes about 240 kB, and only their
number was limited.

**Cause.** Placement preferred nodes with space, but fell back to any live node. A node also reported full memory only
above its growth limit, which it never reaches while it refuses writes.

**Fix.** A heartbeat says how many further replicas fit. Placement subtracts those that the node has yet to open,
excludes each node that its share would overfill, and otherwise answers `MEMORY_FULL`. A flag would not do, since one
collection can have 1,024 shards. The number is rounded to a power of two, because each change sends a heartbeat.

**Cost.** A creation can be refused although a node has up to twice the memory that it needs.

**Test.** `new_shards_are_placed_only_on_nodes_with_memory_for_them`. The nodes of
`repair_waits_for_enough_memory_but_a_node_always_recovers_its_own_replica` now have 1 MiB instead of none, so that it
can create its collection. They still report a capacity of 0.
