# 3801: One read aborted the node or proxy that merged it

**Found by** independent tests of the memory limits and of the clients.

**How it showed.** Under an `RLIMIT_DATA` of 512 or 600 MiB, each of these ended the receiving node with `memory allocation of N bytes failed`. A retry ended the next node.

| Request | Cause | Now |
|---|---|---|
| A facet of 48 shards with 80,000 values each | Only the encoded lists were reserved. The decoded lists, the table and its sorted copy took over ten times that. | 429. Each list is merged as it arrives, and the table is reserved before it grows. |
| An `order_by` page of 20,000 from 32 shards | One page was reserved, but each shard returns a whole one, and all were copied into one list. | 200. The merge holds two pages. |
| 1,000 groups of one item with a sparse vector of 512 KiB | The item was cloned for each group before the size was checked. | 400. Each clone is checked and reserved before it is made. |
| 300 concurrent `recommend` queries of 200 ids | The examples were kept without a reservation. | 200. Their page is reserved, and so are the vectors that the query keeps. |

**The same mistake elsewhere,** found by reading. [3800](3800-reserved-streaming-merges.md) has the design.

- Every other read of several shards reserved its responses' encoded size instead of the decoded one. A description of all tenants reserved nothing.
- The copies of a comparison's examples counted as at most 96 KiB for each shard, although they have up to 3.2 MB, and as nothing on one shard.
- Nothing was reserved for the hits of several tenants, for the hits of earlier rounds of groups, for hits that are read again by id, for MMR's candidates, or for a result that waits for the thread that formats it.
- A batch reserved each search's hits, but one hit kept the whole response of its search in memory. With 1,000 searches at offset 99, a proxy of 256 MiB filled up, and answered 429 after its timeout of 120 s. It now answers 200.

**Cost.** A query of one shard does no further work. One of several shards adds up its hits' struct sizes. Batches, groups and queries of several tenants copy the payloads and vectors that they keep.

**Tests.** `tests/test_read_memory.py` sends each request through a proxy of 256 MiB. Seven fail on 0.4.0: five abort the proxy, and the ordered page and the batch get 429. That of MMR was not run without the fix.
No test shows the reservations of descriptions, of several tenants or of the formatting alone: bursts of the last two aborted nothing on 0.4.0 either.
