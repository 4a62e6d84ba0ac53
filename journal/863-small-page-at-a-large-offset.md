# 863: A small page at a large offset was refused as too large

**Found by** the audit of the known faults (reads-18): ten payloads of 100 kB at `offset` 900.

**Cause.** Shards return `offset + limit` hits with their payloads, and only the HTTP layer drops the first ones.
The same held for a query without a vector, and for the candidates that MMR does not select.

**Fix.** A refused search that reads data outside its page runs again in two steps: it ranks without that data,
and repeats the query for the page's ids only. If one of them no longer matches, or has another version or score,
both steps repeat until the timeout. A page therefore never has a payload that is newer than its ranking.

**Rejected without a run.** An offset in the shard's request serves only one shard of one tenant, and released nodes
would ignore it. Two steps for every page would add a read, and retries under writes, to queries that work.

**Cost.** None for a query that succeeded before. The others first build a response of 63 MiB in vain. A query
with an offset that is invalid for another reason is refused twice.

**Test.** `test_size_limit_applies_only_to_the_hits_of_the_page` got 400 without the fix. No test forces a write between the steps.
