# 806: A small scroll page always got 429

**Found by.** The independent test of the clients.

**Symptom.** On 8 shards with 1 GiB, a page of 50 kB failed if large items followed it.

**Cause.** Every shard was asked for twice its share with `fills_page`, and so returned up to 60 MiB that the merge
discarded.

**Fix.** The first round has the limit of 8 MiB. The router then asks again only the shard whose `next_id` ends the
page, one at a time. Each shard's items still come from one response.

**Cost and limits.** A page with over 8 MiB from a shard takes another round trip for each such shard.

**Tests.** `only_shards_that_truncate_the_page_are_asked_for_a_large_response`.
