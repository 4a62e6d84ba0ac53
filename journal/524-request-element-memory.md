# 524: One large filter aborted each node that received it

**Found by** the independent test of the clients, with a `match_any` of 4,600,000 integers in 30 MiB.

**Cause.** A request counted four times its size. A decoded and compiled value takes about 200 bytes, and followers
checked nothing for a delete.

**Fix.** Before a request is decoded, a pass over its bytes counts the elements of its lists, by the protobuf
descriptors or by the filter keys of JSON. Each replica that evaluates a filter reserves for it too. A write's filter
of more than about 100,000 values counts as growth, so all voters must have room. There is no new limit: the same
request succeeds on nodes with enough memory.

A burst of such filters on 16 shards still aborted a proxy, because the router copies a filter for each shard. It
now reserves for the copies first (`copies_of_a_filter_for_many_shards_stay_within_the_limit`).

**Cost.** That pass, and one more copy of a large unary gRPC request; not measured.

**Test.** `request_whose_elements_exceed_the_memory_is_refused_before_it_is_decoded`.
