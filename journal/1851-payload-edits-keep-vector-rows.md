# 1851: A payload edit keeps its vector rows and slots

An edit appended a copy of the item and of every dense vector, and the index removed one row and added another. Setting one boolean on 20,000 items
of 512 dimensions took 1.3 times the CPU of their import in 0.3.0, and about as much with cells. This is step 9 of journal 1402.

Two things depended on the copy. A vector row stores its item's row number, and never changes. And a payload index addresses slots, and learns
of a change only when a slot is reused.

## From a vector to its item

| Option | Verdict |
|---|---|
| Copy the vector row, and only renumber its slot | No new format, but it still writes every vector to memory and to the next snapshot, and reads those on disk. A search of an earlier view needs the old number, so a slot would need both. |
| Store a map from vector rows to item rows in the snapshot's state | A new kind of delta, with its own purge, repair and digest. |
| **Store the *origin* in the new item row** | Chosen. The map is derived on load, and row checksums cover the origin. |

The origin is the number of the item's first row, to which all its vector rows refer, also those that a backfill adds later. The 24-byte record had no
free bit. But a text id leaves `id_number` unused, and no id is 2,047 bytes long. So that length means a numeric id in the first 8 bytes of the data,
and `id_number` holds the origin whenever the length is not zero. Both stay in memory when payloads are on disk, and other rows keep their bytes.

A view has a persistent tree from origin to row number. It is searched only if the referenced row is dead, so unedited items do not use it.

## From an edit to its slot

Journal 1402 planned to mark the slot in the index's `ReuseLog`. That was wrong twice. The index has no map from rows to slots. And a reuse count is
not tied to a log position: a build from the view before the edit could read the count after it, and stay stale for good.

Instead each view has an `EditLog` per generation and tenant, with the latest edited vector rows, up to an eighth of the tenant. An index remembers
the log's length in the view that built it, so every later view knows exactly which edits it lacks. It finds their slots through its own hash table
of 16-bit offsets, once per edit, and keeps the result. That may include edits which an earlier view lacks. It is harmless, since a stale slot is tested on
the view's own payload. If the log has forgotten an edit, the block is indexed again.

A snapshot's view does not delay removals from the index. So a row could be edited, captured, deleted and lose its slot before the save looked for it,
and the saved payload index would have claimed the old value. The save therefore locates the edits while the index's capture still pins the slots.

## Old entries

Row numbers are in the digests, so an entry of version 4 that is already in a log must still copy. A leader sets `ShardCommand.keeps_vector_rows`
from version 4 on, and each entry follows its own flag, also within one large edit. The limits and step sizes of an edit still count its vectors.

## Events

| Event | Behavior | Test |
|---|---|---|
| Searches and saves beside edits | Exact at their position. | `queries_and_snapshots_beside_edits_match_the_payloads_at_their_position`, `payload_indexes_follow_edits_before_during_and_after_a_save` |
| Deletion of items or of a tenant | Removes the origins and the vectors. | `deletions_remove_the_vectors_of_edited_items_and_spare_other_tenants` |
| A generation's addition, backfill and drop | A later vector refers to the origin. | `edited_item_gains_keeps_and_loses_generations` |
| Rolling upgrade | Version 3 ignores the flag. | `entries_that_copy_vectors_mix_with_those_that_keep_them`, the compatibility tests |
| Purge | The old item row is dead and swept as before, and payload indexes are rebuilt. | The store's purge tests, which now keep rows |
| Keyed retry | Unchanged. | The store's bulk write tests |
| Move, split, backup, restore, empty or old disk, proxy | A move stores new rows without origins. Files carry them. | The fault workload, and a run on real processes |
| Full disk, memory limit | The edit writes less, and reserves as much as before. | The store's crash tests, the node's memory tests |
| API key | Unchanged. | No test of its own |

The fault workload already filters on a field that its edits set. It catches the mutation `HideEditsFromPayloadIndexes`.

## Measurement

Three replicas on four shared cores of a busy 32-core virtual machine. The figure is the CPU time of all nodes from an edit of all 20,000 items until two
seconds later and an idle index, against that of the import. The builds ran one after the other, not alternately.

| Build | Edit | Import | Ratio |
|---|---|---|---|
| 0.3.0, three runs | 58.1 to 59.4 s | 36.9 to 43.4 s | 1.37 to 1.59 |
| Cells, test profile, one run | 5.0 s | 4.1 s | 1.21 |
| This change, test profile, four runs | 1.4 to 1.7 s | 3.4 to 4.3 s | 0.38 to 0.45 |
| This change, release profile without LTO, three runs | 0.7 s | 2.6 to 2.9 s | 0.24 to 0.27 |
| The same with an edit of 20 items, one run | 0.2 s | 2.6 s | 0.07 |

That leaves about 8 µs for each item and replica. A profile of the test build was flat, with no function above 4%.

## Open

None of these is measured.

- The tree takes roughly 40 bytes for each edited item and generation, and a load builds it on one thread. A restore's memory estimate omits it.
- After a tenant's first edit since a load, the first filtered query or refresh builds the hash tables of all its blocks. Later builds make their own.
- Each edit is looked up in every block of its tenant, so its cost grows with the tenant: 46 lookups per indexed key at 3 M rows.
