# Rewrites of the sparse index outside apply

## Problem

A node that was full of sparse vectors aborted when every fourth item was deleted. Each segment passed the threshold of a fifth of dead postings
in the same log entry, which rewrote them all, while the published view kept the old ones. Deletes are exempt from admission, and every replica
applies the entry. A payload edit had the same effect. A single merge or purge step also took 15 to 44 ms of apply ([journal 1720](1720-sparse-vectors-in-item-rows.md)).

## Options

| Option | Memory | Time of an entry |
|---|---|---|
| A budget for each entry, as for rows (not built) | A batch of entries, a bulk write or a snapshot still keeps every replaced segment. | At least one segment |
| Smaller segments (not built) | Unchanged | Shorter, but a query's lookups grow with the number of segments. |
| Rewrites in index maintenance | Can wait for the old segments' release | A few milliseconds |

Rows must be compacted in entries, because their segments are equal on all replicas. Those of the index need not be, so I chose the last.

## Design

- A write still does small rewrites, or a replay would leave a segment for each entry. Each inserted posting adds 16 to a budget of at most 65,536. A delete adds
  nothing, so a batch of deletes in many tenants is bounded too.
- Maintenance reserves adjacent segments under the state's lock, merges them without it, and then installs the result, with the rows that died meanwhile marked
  as dead. Writes do not merge reserved segments, or a busy tenant would cancel every merge. The installation publishes a view of the same log position.
- A rewrite is charged 48 MiB, and then the size of its sources until the last view releases them. Without available memory, one starts only while the process's charges
  are at most 8 MiB. Refusing all of them would keep a full node from freeing memory.
- A purge is the same work, for the segments that have dead rows and are older than its start. The sweep's steps for the index are gone, and a snapshot counts as
  purged only once maintenance has finished, as for cells.
- Due postings count as unmaintained values, so a backlog raises the share of the index threads.

## Measurements

One node, items of 2,000 distinct terms, filled until `MEMORY_FULL`; then a quarter of the items are deleted. The figures are the peak resident size before and after, in MiB,
of debug builds on a busy 32-core virtual machine. Each is one run.

| Case | Before | After |
|---|---|---|
| `--memory-limit-mib=1024` | 816, 1,215 | 820, 919 |
| The same with 200 terms of a vocabulary of 30,000 | Peak of 1,034 | 819, 891 |
| `RLIMIT_DATA` of 1,024 MiB | Aborts | 706, 896; 720, 914 |
| `RLIMIT_DATA` of 768 MiB | Aborts | 503, 592; 502, 628 |
| A payload edit of a quarter of 9,000 items, limit of 1,024 MiB | 589, 910, in 10.4 s | 588, 802, in 0.3 s |

The remaining rise of 70 to 190 MiB is more than one rewrite needs. I did not profile it; the compaction of the rows and the allocator are the suspects.

In `raftvec-sparse`'s `measure 200000 1`, the longest batch of 100 writes took 3.9, 7.2, 7.9 and 9.4 ms of wall time at a load average near 100, against the 26 to 39 ms
of [journal 1560](1560-sparse-posting-lists.md). These are not alternating runs. Three million rows were not measured. A write still visits each segment of its tenant.

## Other bugs of hybrid search

| Bug | Cause and fix |
|---|---|
| `exact` had no effect on prefetches, and offset pages repeated ids. | It now passes down the tree, as filters do. |
| A grouped query returned no groups. | A round without new hits ended it, although a rescoring can drop all new candidates. That rule is gone, so groups that cannot be filled take more rounds. |
| A query for one hit exceeded the response size. | Several tenants, an offset and groups read every candidate's payload. After that error, the query runs without payloads, and its hits are read by id and compared by version. A gRPC query on a tenant of several shards still has the bug. |
| `import` refused a file of `export`. | The limit of a line was 8 MiB, and an item can take 15 MB. |
| A query value of 1e15 was refused. | The limit was checked again after the weighting by IDF. |
| `restore-items` missed an added sparse vector. | It treated it as a backfilled one, but no backfill adds sparse vectors. |
| Admission ignored what a vector update copies. | On a collection with sparse fields, an update now has a plan, which measures it. A replacement by a backfill is still not charged. |
| A query of 64 sparse prefetches on 16 shards was refused on every retry. | Each part read its statistics by itself: 1,024 concurrent reads, of which one refusal failed all. The parts of a field now share one read on each shard. |
