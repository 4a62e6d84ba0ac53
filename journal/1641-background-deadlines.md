# Deadlines for background work

## Problem

Index threads had an urgency that rose with the backlog and with time ([1472](1472-index-urgency.md) found no gain), and extra steps for throttled
replicas. Saves had their own 5%, however long they took.

## Decision

A background thread has a deadline. Before it, all threads share one 5% of a saturated node. After it, the thread gets its priority's share.
A save is due after 30 s. Index work is due for a cold replica, or at a backlog of 3 Mi values, and workers take replicas in that order.

The rule that index work is due after a minute was deleted. With cells, the remaining work is a graph's build, which would then take 40% for as long as it lasts.

This is less than the single queue that was planned. Transfers keep their 25%, because a returning node's threads are the same as a donor's.
Scrubs, compaction and purges keep their fixed rates. Moves and backfills go through [write admission](1640-write-admission.md). **The change was not measured by itself.**

## The load scripts

One run of each, four at a time on a 32-core virtual machine, with cells and all changes of 1640 to 1643.

| Script | Result |
|---|---|
| `queries_refused_after_full_restart` | Passes narrowly: 0, 373 and 0 queries failed |
| `read_replica_copy_refuses_queries` | Fails: 335 of 38,666, all in the first 4 s |
| `write_burst_causes_lasting_query_overload` | **Fails: 77% of the queries, 10 to 20 s after the burst** |
| `periodic_calibration_refuses_queries` | Stopped after 170 s, without a result |

The third has 600,000 rows, and so a graph. The suspected cause, not profiled: rows that an existing graph has yet to link make its queries dearer, but
count in no backlog. Their linking is therefore never due, and slows no write. The script was not run between the arrival of cells and these changes.
