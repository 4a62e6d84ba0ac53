# Markers for the deleted items of a restore-items list

**Problem.** `restore-items --only --undelete` revived an item that was written and deleted after the list was made. An absent item has no version, and no shard recorded anything about it.

| Option | Verdict |
|---|---|
| Refuse the list after any later deletion in the tenant | Right, but a tenant with traffic could never be restored. |
| Hashed tombstones for all deletions | Every delete pays, bulk deletes most. They must move with the tenant and outlive purges, and losing one revives an item. |
| Mark the listed absent ids, and unmark an id at each write to it | Chosen. Only listed ids cost memory, and losing a marker can only prevent an insertion. |

A deletion by filter needs no hook, because the item must first have been inserted. A delete by id unmarks even an absent id, so an erasure request during the review is respected. The check is part of the insertion's log entry, so no deletion can race with it. This replaces `FILE.undeleted`, which covered only repetitions. A file of bare ids can no longer be undeleted directly, because it looks like a list whose markers were stripped.

| Event | Effect | Tested |
|---|---|---|
| Move, split, merge | The layout version differs, so the marker is refused, also after a move back | Move and move back |
| `force-rejoin` | The layout epoch differs; refused | No |
| Tenant deletion | Removed; refused | Yes |
| Backup and restore | Removed; refused | Yes |
| Purge | Kept. The first purge dates it, and the first one 7 days later removes it | Yes |
| Restart; empty or old disk | It is replicated state | Snapshot and delta |
| Generations, payload edits | No effect. The insertion is checked like an upsert | No |
| Keyed retry, API key, proxy, full disk, memory limit | Those of `ConditionalUpsert`, of which both operations are modes | No |
| Rolling upgrade | Refused before version 4; `--list` writes no marker | The refusal |

The fault workload does not use markers.

**Found by a tester.** "A deletion by filter needs no hook" was wrong. An erasure by filter during the review matches nothing,
because the item is absent, and `--undelete` then revived it. A shard cannot test a filter on an item that it lacks, so any delete by
filter now ends the tenant's markers. That is the first option above, for filters only; deletes by id still leave the list usable.
