# 951: One batch of queries with large filters aborted a node

**Found by** the independent test of memory, with 1,000 queries of 1,700 conditions each.

**Cause.** Conditions were not counted, because one filter has at most 4,096. A batch parses all its filters at once.

**Fix.** The pass of journal 950 counts them. The tree of `serde_json` exists for one filter at a time, so only the largest
counts.

That alone would refuse the batch on every node: its elements need over 1 GiB, and a request may exceed that total of
large requests only if no other reservation exists, while its own body has one. Elements are now limited only by the free memory.

**Test.** The shape `filters` of `no_request_allocates_more_than_it_reserves`, and
`elements_may_exceed_the_request_total_but_not_the_memory`.
