# 113: Independent audit before the first release

A model that wrote none of the product, and none of the fixes below, audited the changes from cbc871a
to 104d161. On that commit it found no violation of a promise about writes, reads, generations or
recovery. **Recall was under 0.95 for a minority of the queries on 4 of 23 kinds of data.**

## Promises and method

The promises come from the requirements and from `docs/`; [docs/guarantees.md](../docs/guarantees.md)
lists them. The auditor read the diff, and extended the Python clients and checkers of journals 021 and
076, which are not in this repository. They drive release processes over HTTP, on 16 cores of one busy
virtual machine. Peer connections pass through proxies.

| Promises | Run |
|---|---|
| Acknowledged writes survive and apply once. Refused ones never apply, and none is acknowledged without a majority. Deleted items stay deleted. Reads are linearizable or respect their token. Generations are never mixed. | Random faults, as in journal 076 |
| A payload index, saved or not, changes no match. Large deletes, edits and restores are exact. Tenants are isolated. | Model, as in journal 076. One tenant now has 130,000 items, so that the id map is cleaned up in steps. |
| A recovering replica answers nothing stale, whatever its disk holds. | Recovery, as in journal 021 |
| Quorum reads are linearizable. An isolated node is not ready. | New. A counter rises with pauses while every one of 3 or 5 replicas is read. The leader is killed, paused or partitioned from some followers. A restored disk ends at the same entry as a stale follower. |
| Asking each shard for its share of k changes no result. | New. Ids are chosen so that one shard holds the nearest items. Queries have ties, offsets and filters, or race with deletes. |
| A batched call gets its own, current reply. | New. Twelve sessions send 300 queries at a time through nodes without a replica, while replicas fail. |
| A drop never removes an item's last vector. | New. Drops race with upserts that carry only that generation. |
| Mean recall is at least 0.95, also for a rare kind of query. | The 11 kinds of data of journal 076, and 12 new ones |

The new data has 240,000 to 480,000 rows in 600 topics of Zipf-distributed size: passages of documents in
four languages, also on four shards; random walks; sign vectors; heavy tails; shells; sums of three
topics; noise that grows with a topic's rarity; and a rare or newly added topic of full rank. Queries
resemble any items, those of rare topics or the newest ones, or are stored rows, analogies, masked,
extrapolated or shifted vectors. There are eight filters, and k is 1 to 100. A mean has 300 queries,
sent after easy ones, before and after an import, a delete and a restart.

## Runs on 104d161

| Run | Faults | Checked | Violations |
|---|---|---|---|
| Random faults, 6 seeds | 96 | 45,234 acknowledged, 3,025 refused and 203 unknown writes; 20,774 conditional writes; 76,905 reads; 100 migrations | 0 |
| Model, 2 seeds | 37 | 1,494 writes that affect 3,374,272 items; 33,642 filtered reads; 6 restores | 0 |
| Recovery | 12 | 4,000 queries, with mean recall 0.989; 114,000 rows | 0 |
| Quorum reads | 32 | 25,017 reads, 149 of them on a follower whose link to the leader was blocked | 0 |
| Shares of k | | 2,100 queries | 0 |
| Batching | 8 | 399,900 queries | 0 |
| Drops, API keys, the override, bad input, retried edits, a recreated collection | | 12 drops, 3,600 requests with keys, and the cases of journal 076 | 0 |
| Recall, 31 runs | | 5,880 means | **25** |

One model run first stopped on an error in the checker, which sent an edit of 130,000 items and expected
success. The limit is 100,000. It now expects a refusal that changes nothing, and ran again with the same seed.

On 2eddd98, three random fault runs (48 faults, 16,841 acknowledged writes, 30,539 reads) and a model run
also passed. The rare 404s that journal 076 could not explain recurred five times, with their bodies
logged. Each named a generation that had just been dropped.

## Findings

| | Finding | Outcome on 104d161 |
|---|---|---|
| 1 | A harder topic of 12.5% of the rows, added after the calibration, had recall 0.840 (2eddd98). No probe came from the new rows. | Fixed in 4dd2c36: at least 0.980 on two seeds. See 6 for a smaller topic. |
| 2 | An exact query across shards returned 73 of 100 hits, in 284 of 1,500 attempts with skewed ids (2eddd98). A repeated call lost hits to a delete, and the other shard was not asked again. Found by reading, and also by a code review. | Fixed in 49ee330: 0 of 1,500. |
| 3 | The two-hop filtered search regulated the mean of all traffic, so rare topics got 0.921 to 0.940 on all six kinds of data tried (3e06857). | Removed in b17dad6: at least 0.955 on three of them. |
| 4 | A harder topic of 2.7% of the rows fell from 0.965 (2eddd98) to 0.940 (4863565). | **Not fixed** by 22cf024; see below. |
| 5 | At k = 1, with a filter that excludes the query's own cluster, 6,000 queries had 0.933 (4863565). | Fixed in 65774ed, narrowly: 0.955 ± 0.003. |
| 6 | Three more kinds of data failed with a new seed. | **Open**; see below. |

| Data and queries, on 104d161 | Means under 0.95 | Lowest at k = 10, with its standard error |
|---|---|---|
| A topic of full rank with 2.7% of the rows (finding 4), two seeds | 7 of 512 | 0.933 ± 0.005 and 0.938 ± 0.004 |
| Sums of three topics; queries on rare topics | 7 of 256 | 0.938 ± 0.007 |
| A new topic of full rank with 2.5% of the rows; queries on or near it | 6 of 256 | 0.944 ± 0.005 |
| Dot product with varied norms; mostly queries on new clusters, right after the restart | 5 of 160 | **0.918 ± 0.006** |

All 25 are at k = 10 or less, and 6 are more than two standard errors under 0.95. Queries that resemble a
random item never failed; their lowest mean was 0.957 ± 0.012. The causes come from reading, not tracing:

- The hardest group of probes has 8 members at this size. Its mean has a standard error of about 0.03, and
  its threshold leaves a reserve of 0.01.
- New rows are measured only after 4% of change.
- Searches keep their old margins while that measurement is due. A diagnostic run of the last case, with
  40 idle seconds after the restart, gave at least 0.967.

The second and third case had passed with another seed on earlier commits, so one passing seed proves
little. Wrong guess: that finding 5 was sampling noise, since it began as one mean of 160 at 0.933 ± 0.014.

Reading found no fault in quorum reads, the log pin, the reported commit position, the contact deadline,
catalog deltas, saved payload indexes, bitmap filters, the deferred cleanup or batching.

## Changed tests

| Change | Verdict |
|---|---|
| be74619 turned `>` into `>=` in `recall_holds_for_queries_from_another_distribution` | **The assertion could no longer fail; restored.** |
| The history checker accepts a version at which a payload edit applied | Unchanged for histories without edits, which includes all earlier ones. |
| Failover time and catalog traffic have lower limits | Stricter. |
| A fitted far margin may be up to 1.1 instead of 0.92 | Accepted. The fit now adds a reserve, and the lower bound, which protects recall, is the same. |
| The tests of the streaming snapshot writer, of `Coverage` and of the two-hop search went with their code | Accepted. The writer's replacement checks that a large file has several syncs, but no longer how many bytes are durable. |
| The sweep backlog, the batch delay and one file hash have new expected values | They follow changed constants and formats, and are still exact. |
| The store's model refuses an unsafe drop; files were split and names changed | Stricter or equivalent. |

No recall threshold, fault schedule or bound of a model check changed.

## Not checked

- Loss of unsynced pages, full disks, TLS, direct gRPC clients, more than six nodes, and tenants of more
  than 540,000 rows.
- How many calls of the batching run were delayed for a batch, and how many queries were answered by scans.
- Quorum reads during a membership change have no directed run; only the random faults replace a node.
- Bulk linking, transfer and backup pacing, thread priorities and the allocator were not read.
