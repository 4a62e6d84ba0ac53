# 420: Two concurrent unforced drops destroyed part of both generations

**Found by.** The independent tests of clients and of the core.

**Symptom.** A tenant on shards 1 and 2 had two complete generations. Both drops got 504, and no generation could
answer a query.

**Cause.** Each drop relied on the other's generation. Shard 0 lacked the tenant and applied both, and each other
shard applied the first to arrive.

**Fix.** The router counts only generations that shard 0 still has, and sends those that it relied on to shard 0.
From cluster version 3, that shard refuses the drop if one of them is gone. For earlier versions, the router repeats
its check after shard 0 has applied the drop. That alone keeps the other shards' vectors, but can leave both drops
unfinished until a third generation is complete.

**Cost.** A second description of all shards for each unforced drop. A drop can get 409 although a third generation
covers its items, and then succeeds as a new request.

**Tests.** `drop_does_not_rely_on_a_generation_that_shard_zero_has_dropped`,
`shard_zero_refuses_the_second_of_two_drops_that_rely_on_each_other`.
