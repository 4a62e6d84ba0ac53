# 2400: The bugs known at 0.3.0, and new inputs, on a build of 0.4.0

A tester who wrote none of the fixes ran 167 of the 170 scripts of the bugs known at 0.3.0 on 33ebefbb, with and without their triggers, at a load average of 80 to 330.
The other three need idle cores. With the triggers, 146 passed. Five more ended in their set-up or at a timeout, and passed later: four in their second run, and in its fourth the one that adds 255 shards, which had cost the catalog its leader.

| The other 16 | Reason |
|---|---|
| 5 | Documented and open: an unreadable log sector, a single replica's corrupt entry, two duties of the client, and the cost of deleting a tenant. |
| 1 | Edits of a counter still starve a backfill that names no `embedded_fields`. |
| 3 | They need a node whose `--join` lists only itself to grow, which is refused. The tests in `join_addresses.rs` are as strict, on a simulated network. |
| 3 | They need a binary of 0.1.0 or 0.2.0, and were not run. The retry after an upgrade from 0.2.0 is now tested only in the store, without its HTTP header. |
| 2 | Their set-up is outdated, and they pass once adapted: a tenant needs 20 M expected items to span two shards, and the catch-up of a needed voter is not paced. |
| 1 | It prolongs a move with a payload edit that is now refused. `restore_keeps_the_changes_that_a_frozen_added_shard_has_ignored` checks the same rule in the store. |
| 1 | Its million writes did not finish in 400 s, nor did its control. |

## Two open bugs

**`offset` pages repeat ids on one unchanged replica if the tenant uses a graph:** 12 and 16 of 800 queries of five pages, in two runs at 520,000 rows with default settings, and none without a graph.
A page repeats the earlier pages' searches, which assumes that a search is deterministic. Audits are the likely cause that it is not: an audited query gets the scan's hits, and each audit moves the margin.
Both the test and the expected failure for several replicas had 60,000 rows, which no longer get a graph, so the first passed and the second no longer failed.
The second now lowers the threshold, and `offset_pages_of_one_replica_repeat_ids.py` is new. No fix was attempted. The first page would have to be reproducible, and nothing marks it as a page.

**Regions (journal 2200) fail from about 40 languages, not 60.** Paraphrases in another language were 5% of the queries, at k = 1 and 96 dimensions.

| Equal languages | 24 | 32 | 40 | 50 |
|---|---|---|---|---|
| Recall at 100,000 rows, with a low `--graph-threshold` | 1.0 | 1.0 | 0.93 | 0.31, 0.57, 0.61 and 1.0 for four seeds |
| At 600,000 rows with shared topics and default settings | | | | 0.93 |

The suspected cause is a k-means group that spans two languages, and is then wide enough to absorb all others.

## What held

No answer had a deleted, foreign or repeated item, a wrong score or too few results, and no node panicked.

| Input | Lowest mean recall |
|---|---|
| Five uneven languages, one of them new, with indexed and unindexed filters: under writes, after a kill, and during another tenant's purge. 850,000 rows with default settings, and 60,000 on three nodes, also after an empty disk. | 0.99 |
| The same on a data directory and a backup of 0.3.0, with 12,000 rows | 0.96 |
| 20 variants of 30,000 rows: near, narrow, rotated and Zipf-distributed languages, offsets by topic, Dot with scaled queries, extreme scales, float16 | 0.975 |

After each purge, no file held the deleted tenant's text or sampled vectors.

**Wrong guess:** the short catch-up suggested that a new leader ignores `--max-transfer-mbit-s`. It sent 3.8 Mbit/s at a limit of 4.
