# 3800: A read reserves what it keeps, and large merges are streaming

**Problem.** Four kinds of read aborted the process that merged them ([3801](3801-merges-aborted-their-process.md)). The budget measures the usage, so a
large allocation needs no declaration once it exists. Two cases escape that:

1. One synchronous step allocates many times what the last check saw: a merge of 48 decoded lists, or 1,000 clones of an item.
2. A response of up to 512 KiB is admitted even in a full process, so that it still answers queries. Its reservation ends when it is
   handed over. Whatever keeps such responses can grow without any check.

**Options.**

| | An account for each request, fed by the allocator | Streaming merges, and a reservation for what is kept |
|---|---|---|
| A new kind of read | Covered, if it has checkpoints | Covered if it collects shard responses; other state needs a `RetainedMemory` |
| Case 1 | It sees an allocation only afterwards. One table's growth of 69 MB was the abort, so each such step still needs an estimate before it. | The estimate precedes the step. |
| Attribution | A response is received by its connection's task, or built on a read thread, and freed by the request's task. The account would see frees without their allocations, unless each block had a header with its owner. | By ownership |
| A plain query | A thread-local update at every allocation and free, and a switch at every poll | Nothing on one shard. On several, one more pass over the hits. |
| A page of 30,000 entries from 32 shards, with 512 MiB | Refused, since the merge needs as much as before | Answered |
| Programs with the Rust client | They have their own allocator, so the account does nothing. | Their merges need less memory too. |

I chose the second. The account was not built or timed: it loses on the second and third rows whatever it costs, and it only turns aborts into refusals.

**Design.**

- `RetainedMemory` is the one reservation for what a read keeps across an `await`. Sizes are those of decoded structs (`raftvec-api/src/item/memory.rs`), since an entry
  of 20 encoded bytes occupies 128.
- `StreamingMerge` takes the responses of facets and ordered scrolls as they arrive. Only in these can every shard return as much as the whole result.
  Queries and scrolls ask each shard for its share and may replace a response, so they still collect them, at their decoded size.
- A hit that outlives its response gets its own copy of its payload and dense values. A decoded `Bytes` keeps its whole response alive, which no size of the hit shows.

**Rejected details.**

- Fewer concurrent shard reads would bound the responses in flight, but make every small facet of many shards slower. Those responses are already charged while they are built and received.
- The shards' 192 bytes for each facet value would refuse merges that fit. The merge reserves the table's real size instead, and selects its result without a sorted copy of the table.
- My first version kept the table's reservation to the end, so the table counted twice. A proxy of 256 MiB then refused a million values on 20 shards, which 0.4.0 answered.
  A table of over 1 MiB is now reserved only while it is allocated.
- Reserving MMR's candidates in full refused 49 of 100 concurrent queries of 3.6 MB at that proxy, which 0.4.0 answered. The selection now reads the hits' own vectors
  instead of copies. Hits of over 1 MiB only cause a check of the measured usage, which already includes them. In two runs, 5 and 8 of the 100 were still refused, while their hits filled the proxy.
- Charging every read of a request until its end needs no care at call sites, but would refuse queries of 100 tenants that keep one tenant's worth of hits.

**Cost.** Reserved memory that is already allocated counts twice, as an unread response does. A facet is still exact, so one whose distinct values do not fit in one table is refused.
A plain query was not timed.
