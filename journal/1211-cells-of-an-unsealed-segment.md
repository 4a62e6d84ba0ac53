# 1211: The first vector of an added generation took 256 KiB in each shard

**Found by** reading the code for siblings of [1210](1210-segment-after-a-purge.md). It was not reproduced on a node.

**Cause.** Where an item's row number differs from its vector's, a generation allocated cells for all 32,768 rows that the unsealed item segment can
reach. No write was charged for them, and one batch could allocate 256 MiB for each generation of 1,024 shards.

**Fix.** The cells are allocated in pages of 8 KiB, when one of them is set.

**Cost.** A page table of under 1 KiB for each item segment and generation.

**Test.** `first_cell_of_an_unsealed_segment_allocates_one_page`.
