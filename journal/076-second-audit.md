# 076: Independent audit after the speed work

A model that wrote none of the product audited the changes since 2161c96. It took the promises from
the requirements, the README and `docs/`; [docs/guarantees.md](../docs/reference/guarantees.md) lists them. The
auditor wrote the fixes for findings 1 and 3, and nobody else has reviewed those.

## Method

The auditor read the diff, and extended the Python client and checker of journal 021, which are not
in this repository. They drive release processes over HTTP, on one virtual machine with eight cores.
Requests reach the multiplexed streams when a node forwards them.

| Run | What it records and checks |
|---|---|
| Random faults | As in journal 021, with filters on half of the queries and scrolls, and a 16th fault that keeps closing peer connections. Four more clients append to shared lists by conditional upserts and edits. Each outcome and each read must agree with the final list. With retries that lacked an idempotency key, this check failed as it should. |
| Model | Five tenants of 20 to 90,000 items, with random payloads, edits, conditional writes, deletes by filter, tenant deletions and payload indexes. Every `affected_count`, and filtered counts, scrolls and queries on single replicas, must agree with a model that has its own predicate. Nodes are killed, wiped, paused and partitioned. Three times per run the collection is restored from a backup, with a node crashing at about that time, and compared row by row. |
| Recovery | As in journal 021: 12 recoveries of a shard of 300,000 rows. |
| API keys | 3,600 requests that combine routes, keys, `shard_key` and the tenant header. No response to a tenant's key may show another tenant, and that tenant must not change. |
| Recall | Eleven data sets against brute force: separated clusters, near duplicates, outliers, mixed ranks and scales, 3 to 768 dimensions. Each gives 160 means: five kinds of query, four filters, k from 1 to 1,000, before and after deletes and a restart. A mean has 300 queries (30 for k = 1,000), sent right after easy ones. |

## Counts

Commit 0b65e3f is the first pass, speed work ended at eb0c696, and 3661f71 has the last fixes.

| Random faults | Runs | Faults | Acknowledged | Refused | Unknown | Conditional writes | Reads checked | Migrations | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 0b65e3f, old checker | 3 | 45 | 18,599 | 1,255 | 78 | | 30,289 | 40 | 0 |
| eb0c696 | 6 | 96 | 24,002 | 2,438 | 202 | 11,179 | 44,550 | 71 | 0 |
| 326522a | 12 | 192 | 45,797 | 4,559 | 400 | 21,121 | 84,665 | 139 | 0 |
| 3661f71 | 6 | 96 | 15,323 | 1,912 | 224 | 6,992 | 30,068 | 52 | 0 |

| Model | Runs | Faults | Writes | Items affected | Filtered reads | Restores | Violations |
|---|---|---|---|---|---|---|---|
| 0b65e3f | 1 | 18 | 412 | 1,135,453 | 9,917 | 3 | 0 |
| eb0c696 | 2 | 56 | 1,188 | 1,708,119 | 28,387 | 6 | 0 |
| 326522a | 4 | 104 | 1,818 | 3,842,144 | 42,829 | 12 | 0 |
| 3661f71 | 2 | 44 | 460 | 864,961 | 10,541 | 6 | 0 |

The 48 recoveries on the last three builds passed. Mean recall was 0.977 to 0.980, and the lowest of 100
queries was 0.957. The API key run, and the override, deleted collection and bad input cases of journal
021, passed on all four builds.

The four recall sets of journal 021 passed on eb0c696. On 3661f71 **the Gaussian set failed**, with 0.945
for one mean of 20 queries. That sample is too small for the narrower margin: 4,000 queries on new data
of the same kind gave 0.965, and 28 of their 200 groups of 20 were under 0.95.

Three reads on 326522a got 404, and their bodies were not kept. They probably named a generation that
had just been added or dropped. That did not recur once the bodies were logged, so it is unconfirmed.

## Findings

**1. An edit checked its ids outside the log.** Fixed in f12c4a7. Found by reading. Over HTTP, a payload
edit or vector update first read its ids, to answer 404 for a missing one. The retry of an applied edit
got 404, which means no effect, once an item had been deleted. With a token the read could also be
stale: 30 of 390 edits of an acknowledged item got 404, and 49 of 390 edits that listed a deleted id
got 200. A linearizable read would have fixed only the second part. The shard now checks the ids when it
applies the entry, after deduplication. An edit across shards goes first to a shard that lacks an id,
and to the others only if that shard reports a duplicate. Test:
`retry_of_an_applied_edit_succeeds_after_its_item_is_deleted`.

**2. Recall fell to 0.62 for queries between two clusters. Only partly fixed,** in a0858d5 and
face019. A calibration on distant queries was applied at distances that it had not measured (journal
052). Four earlier fixes passed their own tests and did not fix this run. The table has the lowest of
each set's 160 means, from one run each. They vary with the timing of the calibrations: the second set
also gave 0.62. The last column has another seed, and the same code as 3661f71.

| Data, 200,000 rows | 2161c96 | 0b65e3f | eb0c696 | 326522a, first fix | 750e046, both |
|---|---|---|---|---|---|
| 90 clusters | 0.700 | 0.835 | 0.819 | 0.963 | 0.991 |
| 3,600 small clusters | 0.939 | 0.657 | 0.970 | 0.979 | 0.987 |
| The same with 2% outliers | | | 0.662 | 0.970 | 0.960 |
| 2,700 groups of near duplicates | | 0.925 | 0.903 | 0.920 | 0.976 |
| Clusters of rank 5 and 48 | | 0.850 | 0.891 | 0.996 | 1.000 |

On 326522a, at 16,000 rows and at full size, 13 of 3,520 means were under 0.95. All were for midpoints,
and the lowest was 0.905. Queries that resemble the data had at least 0.983. When a tenant sent only hard
queries, 15,000 in a row, the means were 0.961 to 1.000 on four sets. A run with three kinds of query
that the fix's author had not seen had 1 of 960 means under 0.95, at 0.943 with a standard error of 0.013.

With both fixes, none of the 3,520 means was under 0.95; the lowest was 0.960. The unseen kinds still
failed on 3661f71, with a new seed: 5 of 960 means were under 0.95, all for the mean of three rows on the
90 clusters. The lowest was **0.893**, with a standard error of 0.018. Its cause was not traced.

So **recall of 0.95 does not hold for every kind of query**, and the guarantees say so. The audit did not
record how many queries the fixes turn into scans.

**3. A list of alternatives delayed a shard's writes.** Fixed in 07e831d. Without an index, each condition
parsed the payload again. A delete with 1,000 `should` conditions on one key took 4.7 s on 100,000
items, inside `apply`, against 0.04 s for one `any` condition. Such conditions are now merged: 0.11 s
(one run each). Thousands of ranges or distinct keys still cost one parse each. Test:
`alternative_values_of_one_key_become_one_condition`.

Wrong guesses, dropped after reading further: that two indexing threads break an index file's position,
that a follower's vote can confirm a stale read index, and that a payload index mistakes a reused slot.
Payload edits did bypass the link throttle, which their author fixed independently (1aa1bda).

## Changed tests

| Change | Verdict |
|---|---|
| ecf50a9: `overwrites_do_not_accumulate_in_snapshots` waits up to 3 minutes for its size bound | **Less strict in timing; accepted.** The bound is the same, and accumulation still exceeds it. The old test raced with maintenance. |
| The store's crash test detects a compaction by fewer row bytes alone | A slightly weaker precondition; accepted. Its log has 30 compactions that copy live rows, and its assertions are unchanged. |
| The store's random workload has new operations, so its seeds give other logs | A wider workload, with the same checks. |
| 3d554c3 dropped the overlapping clusters from a new recall test | **Less strict; undone.** The case passes. |
| `only_a_connection_that_was_never_established_is_a_refusal` moved to unary calls | **It no longer covered the default client.** Added `write_on_a_stream_that_breaks_has_an_unknown_outcome`. |
| The harness's checks take k, filters and payloads | Stricter. They excuse a missing vector only before a tenant's backfill, which is a new scenario. |
| The tests of the read pool, the wait queue and the kernels were replaced with their code | Equivalent for the new designs. |
| HTTP's bad inputs that became features were replaced; messages and one file hash changed | Equivalent. |

The history checker, the fault schedules, the simulation and the model checks did not change, nor did
any earlier recall threshold.

## Not checked

- Loss of unsynced pages, full disks, TLS, client expiry, direct gRPC clients and high request rates.
  The repository's own tests cover these.
- Import and export, beyond loading the recall data; the dashboard; the benchmark code.
- Bulk linking, pruning and the record layout were not read. Only the recall runs cover them.
- The new unsafe code was read, except the bodies of the SIMD kernels. No sanitizer ran.
- Memory under a client that stops reading. From the code, a stream then takes no new call, but keeps
  the responses of all calls that it had started.
