# 954: Small requests that grow with their shards or results were not charged

**Found by** reading each route after journal 950, and by the test that compares allocations with reservations.

**Cause.** The router charged only the values of a filter for each shard. It also copies conditions, selected keys and
payload edits. Each leader parses an edit: 1 MB with 100,000 keys took about 150 MB on 16 shards. A page of small items takes
many times its encoding, so 32 concurrent scrolls of 100,000 took a node with a limit of 256 MiB to 266.

**Fix.** The router reserves for all that it copies, and for the items that a large get or scroll may return. A leader
reserves for an edit as it does for a filter.

**Cost.** A scroll counts by its `limit`, even if the collection has fewer items.

**Test.** The shapes for the collection `sharded` in `no_request_allocates_more_than_it_reserves`, and
`concurrent_pages_of_small_items_stay_within_the_limit`.
