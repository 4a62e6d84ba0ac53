# Replacing an article in one write

## Problem

With an upsert and then a delete of older revisions, 99 of 435 concurrent queries mixed two revisions of one article.

## Options

| Option | Verdict |
|---|---|
| A log entry with a list of any operations | Each operation's plan and checks assume the state before the entry, and a refusal must change nothing. Later operations would need an undo. |
| A new operation `Replace` | About twenty matches on the operation (models, sparse vectors, permissions, memory, admission) would need a new arm, and a missed one fails silently. |
| **`ConditionalUpsert.delete_filter`** | Those matches already cover its items. A node of 0.3.0 would ignore the field, so routers and leaders refuse it before cluster version 4. |

Qdrant's clients cannot add a field, so `points/batch` joins a delete by filter with the upsert that follows it. That has the same result as the sequence.
The reverse order is not joined, since the filter could match the new items.

The leader plans the filter as for a delete. The apply lists the matches, upserts, and deletes the matches that are still live. So a refused
upsert deletes nothing. Beyond 32,768 matches a delete is applied in steps, which would have to store the items; it is refused instead.

A split tenant's shards each get the filter, most of them without items. The router used to skip its check of the vectors when all items have one shape,
because all shards then agree. Here a shard without items would delete while the others refuse. The router therefore always checks a replacement.

## During other events

| Event | Behavior | Test |
|---|---|---|
| Move, split, merge | Shards that have applied are excluded from the items and the filter. | `write_batches`: keyed retries after a split and a merge |
| Keyed retry | Each write of a batch has its own id, so it applies once. | `write_batches` |
| Tenant's deletion, generations, payload edits, snapshots, compaction | As an upsert and a delete | The store's model test draws replacements. |
| Purge, backup, return with an old disk | It leaves only ordinary live and dead rows. | None of its own |
| Full disk, memory limit | Refused whole, as an upsert | None of its own |
| Tenant's key, proxy | The role of an upsert, checked for every operation first | `test_api_keys.py`, `test_qdrant_grpc.py` |
| Rolling upgrade | Refused before version 4 | `new_conditions_and_operations_need_cluster_version_4` |

The fault workload sends replacements: see 2151.
