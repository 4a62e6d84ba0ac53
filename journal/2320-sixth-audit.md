# 2320: Sixth audit

The [fifth audit](250-fifth-audit.md) used only HTTP, had no partitions, and its reboots kept the page cache. No fault workload had
covered aliases, deleted shard keys, fused queries, continuous backups or restarts under a query load. This audit adds those to
`audit/`. Its author wrote none of the product. In 58a885d1 it found no lost write and no wrong answer. One wait for a recovery exceeded its 60 s.

## Method

| Need | Options | Choice |
|---|---|---|
| Partitions | Relays between the nodes; routes of the type `blackhole`; a wrong static neighbor entry | The last, in one network namespace for each node. It drops packets silently and in one direction, and the product's addresses stay as they are. The other two were not built. |
| Power loss | Deleting the runtime directory, as before; copying a disk image; ext4's shutdown without a journal flush | The last, on a loop device for each node. The node is paused and cut off first, so it closes no connection. A file that is written without fsync before each loss was empty or absent every time. |
| Three APIs | A workload for each; converting one workload's requests | Conversion, so one checker covers all. A retry keeps its API. A session is native, or uses the header of HTTP and Qdrant's gRPC. |

## Promises and their checks

"Allowed state" has the meaning of entry 250: no older than the last write that was acknowledged, or read by anyone, before the read
began, and no newer than the last write that began before it ended.

| Promise | Source | Check |
|---|---|---|
| Acknowledged writes survive a minority's crash and a power loss of all nodes. Deleted items never reappear. | Requirements | Each key of each read, and of the final reads through every host, equals an allowed state. |
| Without a majority writes are refused, and a refused write never applies. | Requirements | Refused writes are in no state. Partitions and power losses remove majorities. |
| A token covers the session's writes and reads. A lagging or recovering replica never answers stale. | Requirements | No state before the token's write, the session's last read, or `max_staleness_ms`. Many reads name one node's own replicas. |
| A read without a token is linearizable. | guarantees | Allowed states |
| Every result has one generation, and a backfill attaches no stale vector. | Requirements | Each score identifies its generation and upsert. One collection is re-embedded continuously. |
| Recall is at least 0.95, also after a recovery. No result is short. Exact queries are exact. | Requirements, guarantees | 10,000 to 60,000 vectors of 128 dimensions under replacements, with and without graphs. The mean of every 200 consecutive queries, and of each host, is compared with brute force. |
| A retry applies once, in all APIs, across moves and the upgrade. | guarantees | Allowed states, and the first `affected_count` |
| Batches, replacements, and deletes and edits in steps are atomic on a shard. | guarantees | All keys of a tenant on one shard match one state. |
| Versions never repeat. Tenants are isolated. Moves keep items, and sums count each tenant once. | guarantees | As in entry 250 |
| Every request after an alias's switch uses the new collection. The actions apply together. | http-api | Each collection has a marker item. Each read and write must reach one collection that had the alias during it. A 404 must overlap a switch. A session reads its own write. |
| A deleted shard key answers 404, and neither a late write nor a keyed retry revives its items. | http-api | The key is deleted and created on one to three shards. Between the changes each status is fixed, no earlier item is returned, and no later one is missing. |
| Sparse and fused results equal a brute-force search at one log position on each shard, with the whole tenant's IDF. | hybrid-search | The ids and scores of sparse, RRF and DBSF queries equal those of one allowed state. On a split tenant any subset of the concurrent writes is allowed. |
| A backup, in a directory or a bucket, is one instant after its start. `--keep` removes no file of a kept backup. | data | Restored ranges are reads during the backup, and have a common instant. |
| A recovery point is the instant in its name, also during moves and expiry. Points continue after faults. | data | `restore --to-time` gives states that were allowed within 2 ms of that name. A new point follows the last fault. |
| A restore is hidden until it is complete, and can be repeated. | data | Restores run during faults. Any read of one must be the backup's state. |
| An absent bucket only delays a recovery. Its credentials enter no file. | guarantees | An empty disk recovers while the S3 server is paused. The logs, disks and backups are searched for the secret. |
| No query through the proxy fails while a minority is killed, paused or cut off. | proxy | Every query succeeds from before such a failure until after its end. |
| An overload refuses queries whole, and changes no answer. | guarantees | 1,500 clients of exact queries and a kill, beside all other checks |
| A complete purge has left no bytes. | purge | A random payload string is in no file of any node. |
| Nodes recover unaided from any one disk's damage, a full disk, and a power loss; or with `cluster recover` if one is lost. | rejoin | Within 60 s every small range acknowledges a write and every node passes `/readyz?full=true`. No process exits by itself. |
| A cluster of 0.3.0 upgrades one node at a time without a wrong answer, and a node can go back. | operations | The key ranges and the recall, with faults in the mixed cluster. A disk of cluster version 3 returns at version 4. |

### The checker can fail

`audit.plant` alters a valid history in 30 ways, among them a stale alias, a revived item of a deleted key, fused scores that are off by 1%,
a recovery point with later writes, and a recall of 0.9. It detected all 30. With `--plant-violation` a real cluster applies retries
twice, and one short run had 6,540 violations of seven checks.

## Results

Two clusters at a time shared four cores of a machine with a load average of 100 to 235, so the request rates were low.

| Quantity | 21 runs (seeds 1 to 13 and 101 to 108) |
|---|---|
| Fault sequences | 205, and three rolling upgrades |
| Partitions; nodes that lost power | 56; 160 |
| Acknowledged writes of key ranges | 83,291, of which 19,448 had needed a retry |
| Refused writes; repetitions of earlier writes | 274; 20,717 |
| Checked reads over HTTP, native gRPC and Qdrant's gRPC | 84,434, 42,464 and 64,623, of which 7,255 through the proxy |
| Switches of the alias; its successful requests | 281; 49,007 |
| Creations and deletions of the shard key; its answers 200 and 404 | 923; 26,530 |
| Answered sparse and fused queries | 34,524 |
| Approximate queries; lowest mean recall | 31,795; 0.999 |
| Queries refused with 429 in overloads | 25,517 |
| Proxy queries during a minority's failure | 2,399, none failed |
| Accepted moves; migrations; checked purges | 3,561; 248; 5 |
| Completed restores | 239, of which 124 of recovery points |
| Lost writes and wrong answers | 0 |

**One slow recovery.** In seed 108 all six nodes rebooted during a drain, and the 60 s expired. The status listed no outage, and the
shards acknowledged writes meanwhile, but single keyed writes took up to 62 s, through attempts that timed out after at most 6 s. The
likely cause is the saturated cores, together with keyed writes that first ask the shards of up to 16 earlier layouts. That is not proven.
As a control, the same seed ran for 110 s as the only cluster on those cores, and its two waits of that fault took 6 and 8 s. Three other waits took 49 to 58 s.

### The audit's own mistakes

- Seed 1 reported 59 refused creations of the shard key. Each new number of shards moves the tenant, and the audit exceeded the
  [documented](../docs/internals/resharding.md) 16 moves in 15 minutes. It now stays below that. The HTTP reference does not mention this limit.
- The first overload, 96 clients of query batches, caused 408 but never 429, because a batch slows down instead. Single exact queries reach the admission.
- In seed 9 a recovery took 52 s, although the isolated node's replicas served 2 s after its return. Calls of the Python gRPC client had outlasted their
  deadline of 6 s by 30 s. They now have a second timeout.
- In seed 105 a write got 503 and had applied. Its node lost power during the request, and the 503 came from the node's next process: aiohttp repeats a PUT
  whose connection breaks. The audit now turns that off. Any client whose library does this must treat a refusal as unknown, or send an `Idempotency-Key` and repeat it.

### Observations

- 14 attempts got `UNAVAILABLE` with a message that begins with "the write may or may not apply", although that code means the opposite. The five first attempts among
  them were payload edits of tenants that may be split, so the message is probably that of their dry run. None of the five was seen to apply.
- Keyed writes of a key that keeps moving took 0.3 to 0.4 s at the median, and those without a key 0.12 s (seed 11). The manual says that they first ask the shards of earlier layouts.
- With an interval of 3 s, recovery points were up to 37 s apart under faults and on saturated cores (seeds 1 to 4). They continued while one node was isolated for 30 s.
- Restoring a backup of a running move still logs a warning for each failed step, until the collection is visible.

## Not checked

- Scale: the speed of recovery, replay and transfers, every latency, and shards of over 60,000 items. The replicas here warm up in under 1 s, so a cold replica refuses reads only briefly.
- TLS, API keys and their tenants; the Rust client's streams, except inside the proxy and forwarding nodes.
- Concurrent writers of one key, and retries older than five minutes.
- Filters other than `match`, payload indexes, paging, groups, facets, formulas, BM25's tokenizer, models, and float16.
- Backups of sparse vectors, damaged objects in a bucket, the purge of a bucket, the check for deleted tenants, and `restore-items`.
- `force-rejoin`, replaced machines, removed nodes, the planner's own decisions, the memory limit itself, and clocks that differ.
- Packet delay and reordering, and writes that a disk tears or reorders below the file system.
- That an upgrade fails no request: the audit kills nodes during it, and its clients name stopped nodes.
- A sparse or fused query is skipped if two of its sparse scores differ by less than a millionth, or if over ten writes of a split tenant overlap it.

## A later build

Seeds 101 to 108 ran again on a release build of f30fcff4, which has the changes of journals 2200 to 2410. They found no violation, and the checker detected all 30 planted ones.

They ran once more on 3c6d26f5, beside two builds. No write was lost and no answer was wrong, but seed 105 exceeded its 60 s wait after a partition. Clients were answered throughout that minute, and the status
listed no outage. Moves, a restore and a replica's copy were in progress. The cause is not established.
