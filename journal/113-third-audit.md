# 113: Independent audit before the first release

A model that wrote none of the product, and none of the fixes below, audited the changes from cbc871a
to eefc972. On that commit it found no violation of a promise about writes, reads, generations or
recovery. **Recall is still under 0.95 for some queries on 3 of 23 kinds of data, and as low as 0.922
on rare topics.** The recall runs used f9945f5, whose index code is the same.

## Promises and method

The promises come from the requirements and from `docs/`; [docs/guarantees.md](../docs/reference/guarantees.md)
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

The new data has 240,000 to 720,000 rows in 600 topics of Zipf-distributed size: passages of documents in
four languages, also on four shards; random walks; sign vectors; heavy tails; shells; sums of three
topics; noise that grows with a topic's rarity; and a rare or newly added topic of full rank. Queries
resemble any items, those of rare topics or the newest ones, or are stored rows, analogies, masked,
extrapolated or shifted vectors. There are eight filters, and k is 1 to 100. A mean has 300 queries,
sent after easy ones, before and after an import, a delete and a restart.

## Runs

| Run on eefc972 | Faults | Checked | Violations |
|---|---|---|---|
| Random faults, 6 seeds | 96 | 29,885 acknowledged, 2,767 refused and 261 unknown writes; 13,866 conditional writes; 58,222 reads; 82 migrations | 0 |
| Model, 2 seeds | 38 | 882 writes that affect 2,151,556 items; 20,370 filtered reads; 6 restores | 0 |
| Recovery | 12 | 4,000 queries, with mean recall 0.995; 114,000 rows | 0 |
| Quorum reads | 32 | 15,030 reads, 119 of them on a follower whose link to the leader was blocked | 0 |
| Shares of k | | 2,100 queries | 0 |
| Batching | 8 | 338,700 queries | 0 |
| Drops, API keys, the override, bad input, retried edits, a recreated collection | | 12 drops, 3,600 requests with keys, and the cases of journal 076 | 0 |

The same runs passed on 104d161 and d40178f. On f9945f5 only the API key run failed (finding 7). A pass
on 05c693d was stopped when f9945f5 replaced it.

| Recall | Runs | Means | Under 0.95 | By more than two standard errors | Lowest |
|---|---|---|---|---|---|
| 104d161 | 31 | 5,880 | 25 | 6 | 0.918 |
| f9945f5, the same seeds | 31 | 5,880 | 15 | 6 | 0.926 |
| f9945f5, new seeds | 25 | 5,344 | 14 | 7 | 0.922 |

One model run on 104d161 stopped on an error in the checker, which expected an edit of 130,000 items to
succeed. The limit is 100,000. It now expects a refusal that changes nothing, and ran again with the same seed.

The rare 404s that journal 076 could not explain recurred, with their bodies logged. Each named a
generation that had just been dropped.

## Findings

| | Finding | Outcome |
|---|---|---|
| 1 | A harder topic that added 12.5% to the rows after the calibration had recall 0.840 (2eddd98). No probe came from the new rows. | Fixed in 4dd2c36: at least 0.977 on four seeds. |
| 2 | An exact query across shards returned short results, such as 73 of 100 hits, in 284 of 1,500 attempts with skewed ids (2eddd98). A repeated call lost hits to a delete, and the other shard was not asked again. Found by reading, and also by a code review. | Fixed in 49ee330: 0 of 1,500. |
| 3 | The two-hop filtered search regulated the mean of all traffic, so rare topics got 0.921 to 0.943 on all six kinds of data tried (3e06857). | Removed in b17dad6. Of three kinds that ran again, two have at least 0.985; the third is finding 4. |
| 4 | A harder topic of 2.7% of the rows fell from 0.965 (2eddd98) to 0.940 (4863565). | **Open** after 22cf024 and 05c693d. |
| 5 | At k = 1, with a filter that excludes the query's own cluster, 6,000 queries had 0.933 (4863565). | Fixed in 65774ed: 0.955, and 0.978 on f9945f5. |
| 6 | More kinds of data failed with new seeds. | **Partly open**; see below. |
| 7 | From 05c693d on, a key for one tenant could read another's exact row count in `unlinked_count`, until that graph was calibrated. | Fixed in d40178f. The link backlog is still that of the whole shard, as documented, so a stricter check still fails: it read 4,289 once, right after another tenant wrote 4,321 rows. |

| Data and queries | Lowest of each run on 104d161 | On f9945f5 |
|---|---|---|
| Sums of three topics; queries on rare topics | **0.938** | **0.926, 0.922**; 25 of 512 means fail, also at k = 100 |
| A topic of full rank with 2.7% of the rows (finding 4) | **0.933, 0.938**, 0.955 | 0.958, **0.943, 0.947**, 0.983 |
| Noise that grows with a topic's rarity; filtered queries at k = 1 | 0.957 | 0.950, **0.947** |
| A new topic of full rank with 2.5% of the rows | **0.933** | 0.950, 0.953 |
| Dot product with varied norms, right after the import and restart | **0.918** | 0.960, 0.963 |

The standard errors of the first two rows are at most 0.007. That of the third is 0.013, so it may be
noise; it is the only failure on f9945f5 whose queries are not on a rare topic. The causes come from
reading, not tracing:

- The hardest group of probes has 8 members at 240,000 rows, too few to bound its mean. Groups are chosen
  by beam width, which may not identify the rare topics of the first row.
- New rows are measured only after 4% of change, and searches kept their old margins until then. With 40
  idle seconds after the restart, the last row had 0.967 on 104d161. 05c693d adds a reserve for that interval.

The first row had passed with another seed on 2eddd98, so one passing seed proves little. Wrong guess:
that finding 5 was sampling noise, since it began as one mean of 160 at 0.933 ± 0.014.

Reading found no fault in quorum reads, the log pin, the reported commit position, the contact deadline,
catalog deltas, saved payload indexes, bitmap filters, the deferred cleanup or batching.

## Changed tests

| Change | Verdict |
|---|---|
| be74619 turned `>` into `>=` in `recall_holds_for_queries_from_another_distribution` | **The assertion could no longer fail; restored.** |
| The history checker accepts a version at which a payload edit applied | Unchanged for histories without edits, which includes all earlier ones. |
| Failover time and catalog traffic have lower limits | Stricter. |
| A fitted far margin may be up to 1.1 instead of 0.92 | Accepted. The fit now adds a reserve, and the lower bound, which protects recall, is the same. |
| The tests of the streaming snapshot writer, of `Coverage`, of the two-hop search and of the sustained backlog went with their code | Accepted. The writer's replacement checks that a large file has several syncs, but no longer how many bytes are durable. |
| The sweep backlog, the batch delay and one file hash have new expected values | They follow changed constants and formats, and are still exact. |
| The store's model refuses an unsafe drop; files were split and names changed | Stricter or equivalent. |

No recall threshold, fault schedule or bound of a model check changed.

## Not checked

- Loss of unsynced pages, full disks, TLS, direct gRPC clients, more than six nodes, and tenants of more
  than 810,000 rows.
- How many calls of the batching run were delayed for a batch, and how many queries were answered by scans.
  A busy machine delays calibrations, and the scans meanwhile can hide low recall.
- Quorum reads during a membership change have no directed run; only the random faults replace a node.
- Bulk linking, transfer and backup pacing, thread priorities and the allocator were not read.
