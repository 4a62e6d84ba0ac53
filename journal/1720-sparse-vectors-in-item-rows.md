# Sparse vectors live in the item's row

## Problem

[Journal 1562](1562-sparse-integration-design.md) planned a table for each sparse field, like a generation's. Listing what that
touches showed the risk: compaction, the sweep, the state files and their deltas, the digest, the row keys of a move, and each path that
deletes or copies an item would all need a third kind of table. Each omission would lose a vector silently.

## Options

| | A table for each field | A section in the item's row |
|---|---|---|
| Compaction, purge, snapshots, digests, transfers, eviction | New code for each | Unchanged, since the row has the bytes |
| Finding an item's vector | A map of row numbers for each field | None |
| A move notices an added vector | Needs more bits in the row key, which 0.3.0 also reads | The item has a new row |
| Adding a vector to an item | One append | Copies the payload and the dense vectors |
| A filter on payloads that are on disk | Reads the payload | Also reads the vectors, typically 500 bytes |

I chose the section, and did not build the tables, so their column is not measured. The last two costs are rare:
a sparse vector is derived from the text, so it arrives with the upsert.

The record had no spare field, and a wider one would enlarge every collection and change every checksum. An id has at most
1,024 bytes, so its length leaves 21 bits for the section's size in words. Eight fields of 65,536 terms need just over 20. A row without
a section has the bytes that it had before, and the released data directories open with their recorded digests.

## Other decisions

- **Any change of a sparse vector gives a new version.** An attached dense vector keeps the version. Here that would let
  `UPDATE_AT_VERSION` overwrite a vector that its sender has never seen.
- **Replacing a dense vector keeps the sparse ones,** although it drops the other generations. No backfill could restore them.
- **An empty vector is none.** That gives updates a deletion without another operation.
- **Release 0.3.0 is refused on such a collection.** Its proxy and its `export` drop unknown fields, so a read followed by an upsert would
  lose the vectors. A route now says that its sender knows them. The Rust client checks the cluster version before a creation, because a 0.3.0
  node would create the collection without the field. That check also covers a model's name.
- **The index changes once for each write,** from the rows that the write appended and that are still live. A rebuild calls the same function.
- **The index is purged in the sweep's log entries.** A background purge would hold the state's lock on a low-priority thread for a merge. Purging only
  the saved copy would rewrite it in every save. The index's segments differ between replicas, so the number of steps follows from the
  live vectors' size, and the last step does what remains.
- **A root file has no header.** The manifest already ties it to a log position. A load compares the index's size with the sections' sizes, which the records
  hold. `FileStore` is still defined in both index crates.

## Events

| Event | Behavior | Test |
|---|---|---|
| Move, split, merge, tenant deletion | The export has the vectors. A shard's rows leave its index with their partition. | `moves_splits_and_other_tenants_change_no_score` |
| Quarantine | Each copy keeps them, also in its export. | `quarantined_copies_keep_their_sparse_vectors` |
| Generation added, backfilled, dropped | No effect. It cannot take a field's name. | `generation_changes_leave_sparse_vectors_alone` |
| Payload edit, upsert without the field, vector update | Kept; removed; changed only where named | `random_writes_keep_sparse_vectors_and_queries_equal_brute_force`, `queries_see_none_or_all_of_a_write_in_steps` |
| Keyed retry | No effect | `keyed_retry_neither_restores_nor_counts_a_vector_again` |
| Purge | No file has a deleted term. | `purge_removes_the_terms_of_deleted_data_from_all_files` |
| Backup, restore, `restore-items`, export, import | Kept. `--backfill` refuses them. | `backups_exports_and_imports_keep_sparse_vectors` |
| Full disk | The previous snapshot stays, or the index is omitted. | `full_disk_keeps_the_previous_index_and_then_saves_rows_without_one` |
| Memory limit | `MEMORY_FULL`; the node restarts and answers. | `node_full_of_sparse_vectors_refuses_writes_and_answers_after_a_restart` |
| Empty or old disk, lost index file | Loaded; rebuilt | `replicas_with_an_empty_old_or_restarted_disk_return_the_same_scores`, `loss_of_any_derived_file_changes_no_result` |
| Rolling upgrade, old proxy, old commands | Refused | `sparse_fields_need_upgraded_nodes_proxies_and_commands` |
| A tenant's API key | Only that tenant's counts | `term_statistics_have_only_the_tenant_of_the_key` |
| Digest | The rows' checksums cover the vectors. | `digest_covers_each_sparse_value` |

The fault workload has sparse vectors on its moving tenants, not in the recorded history as planned. BM25 depends on all items of a tenant, and
only a tenant with one client has one right answer for each query. It catches `LoseSparseVectorsInEdit`, `KeepDeadSparseRows` and
`OmitShardStatistics`. Queries that race with their own tenant's writes are therefore not checked under faults.

## Measurement

`measure_sparse 200000 TENANT_COUNT` of `raftvec-store`, with the workload of [journal 1560](1560-sparse-posting-lists.md) and dense vectors of two
dimensions. The figures are CPU time in three runs, on a 32-core virtual machine that other work kept busy. With 9,000 tenants, most entries have one item.

| | One tenant | Without the field | 9,000 tenants | Without the field |
|---|---|---|---|---|
| Insert an item, µs | 11.9, 10.7, 12.2 | 1.7, 1.8, 1.9 | 32, 37, 35 | 17, 18, 17 |
| Replace an item, µs | 14.2, 16.2, 10.5 | 2.4, 2.4, 2.4 | 43, 44, 47 | 16, 18, 19 |
| Longest upsert, ms | 25, 21, 15 | 2.0, 1.9, 1.9 | 14, 27, 14 | 5.0, 2.0, 5.2 |
| Restore from memory, µs an item | 1.0, 2.2, 1.1 | 0.3, 0.2, 0.2 | 2.6, 2.9, 2.7 | 1.3, 1.2, 1.3 |
| The same without any index file | 4.1, 6.8, 4.7 | 1.3, 1.0, 1.0 | 12, 13, 12 | 7.2, 6.6, 7.8 |
| Longest step of a purge, ms | 21, 44, 23 | | 28, 38, 35 | |
| Top 10, µs | 484, 332, 348 | | 32, 38, 40 | |
| With an unindexed filter that keeps 50% | 718, 433, 549 | | 64, 78, 74 | |
| With one that keeps 1% | 3,312, 3,022, 2,759 | | 211, 208, 186 | |
| Rows and indexes, MB | 135 and 159 | 20 and 26 | 135 and 253 | 20 and 61 |

Decoding and appending an item's 480 bytes should take about 1 µs, so the index is most of a write's cost. At 4,000 writes/s that is a twentieth to a tenth of a core
on each replica. The replay budget uses measured apply time, so such a shard saves more often. A merge runs in apply, so a rare write delays
the shard's others by up to 27 ms. Moving merges to a background thread is the next step if that matters.

For a collection without the field, I alternated the builds before and after the change 15 times. The medians were 943 and 967 ms of CPU time for
400,000 operations of `measure_shard`, and 32.5 and 33.7 ms for an unindexed count of `measure_filters`. Single runs varied by 30% or more, and the machine has no
instruction counters, so a cost of a few percent is neither shown nor excluded. The snapshots had equal sizes, within 10 of 117 million bytes.

## Not done

- Not measured: real text, a million rows, the time to serve of a node, and Qdrant.
- A collection needs a dense generation, and its sparse fields are fixed at its creation.
- Admission does not charge for the payloads and dense vectors that a sparse update copies, at most 32 MiB on a shard.
