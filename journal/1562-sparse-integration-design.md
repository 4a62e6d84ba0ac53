# Connecting sparse vectors to the product

This is a design. Only the crate `raftvec-sparse` exists ([journal 1560](1560-sparse-posting-lists.md),
[journal 1561](1561-bm25-terms-and-weights.md)), and no other crate uses it. Nothing below has been tested.
[Journal 1720](1720-sparse-vectors-in-item-rows.md) has what was built instead of the tables.

## Decisions

**A field kind beside the generations.** A generation needs vectors of one length, has coverage and activation, and is
replaced by re-embedding. A sparse field has none of these. `SparseFieldSpec { name, modifier, tokenizer_version }` is a
separate list in the collection's spec, and shares the generations' namespace because Qdrant's `using` does.

**Rows are the state, and the index is derived.** Each field has a table like a generation's: the record is the item's row number,
and the data are the indices and values. Gets, exports, moves and digests read only that table. The index is keyed by the
tenant's numeric id and the table's own row numbers, which ascend as `insert_rows` requires, also when a vector is added to an old item.

**The index is part of `View`.** A clone is one log position, so the dense and sparse parts of a query agree, and
the delayed removal of `index_removal.rs` is not needed. The price is that the apply thread indexes: 15 to 28 µs a row, and
up to 39 ms for a batch of 100 rows. If replay misses the time-to-serve gate, pass each tenant's rows of a batch in one call,
and then move the index to a stage of `shard/pipeline.rs` that ends before the view is published. Segment boundaries then depend on
batching, which changes no result, statistic or digest.

**The router tokenizes.** The log holds vectors only. A keyed retry's identity hashes the request, not the vectors.

**Cluster version.** A field, and any message with a sparse vector, needs the first cluster version that is released with
the feature. That is 5 if version 4 has been released by then, because its nodes would drop the unknown protobuf fields silently.

**The statistics round trip.** Without the `idf` modifier there is none. For a tenant on one shard, the shard calls `count_terms`,
`apply_idf` and `search` on one view. Otherwise:

1. The router asks each shard of the layout for `TermStatistics`, under the query's tokens, and gets its log position too.
2. It sums them with `add_shard` and calls `apply_idf` once, so all shards use the same logarithms.
3. Each shard searches with those weights, at or after its position, and returns its statistics from the view that it searched.
4. If their sum equals the first, the result is exactly that of the views searched. Otherwise the router repeats step 3 once with the new
   sum, on views that the shards have retained for this query, briefly and within the memory budget. If a view is gone, it starts again.

A cached sum may replace step 1, since step 4 verifies it. A stale layout restarts both rounds, so no row counts twice. With several
tenants, each has its own weights. Fusion follows the merge of the shards. `compare_tied_rows` compares item ids, as that merge must.

## Events

| Event | Behavior |
|---|---|
| Move, split | The export carries sparse vectors. The target indexes them under the staging record's id, which no query names. The source's cleanup calls `remove_rows` or `remove_tenant`. Rows that await cleanup after the handover must leave the index at the handover, or they would count twice. |
| Tenant deletion | `remove_tenant` in the entry that hides the tenant. A delete in steps removes rows in the step that hides them. |
| Generation added, backfilled, dropped | No effect, except that a backfill which copies an item must copy its sparse rows too. |
| Payload edit | Copies the sparse rows with the item: a removal and an insertion. The vector is not recomputed from the payload. |
| Upsert without the field | The item then lacks it, and leaves the statistics. So does one with an empty vector. |
| Keyed retry | Deduplicated before any row is appended. |
| Purge | The sweep rewrites the table. The replica then runs `purge_next_segment` to its end, in steps between batches, and saves with `SaveMode::Purge` before it reports completion. |
| Backup, restore | The table's files are required and the index's optional. A restore that renumbers rows or tenants, and `restore-items`, insert again. |
| Full disk | A failed save leaves the previous `SavedIndex` valid. |
| Memory limit | `get_usage().memory_bytes` joins the shard's estimate. Admission charges 8 bytes a term for the row and 20 for the index, and reserves a merge's output and buffers. Retained views keep replaced segments alive. |
| Empty or old disk | The index's files are transferred with the snapshot. A header ties the root to the field and log position, as in `snapshot/index_file.rs`. On a `LoadError`, or if `live_row_count` differs from the table's count of nonempty rows, it is rebuilt before the field answers. |
| Rolling upgrade | Refused with the required version until the cluster has it. Snapshots without a field keep their format. |
| Tenant's API key | The statistics request is authorized as a query of that tenant. No count includes another tenant. |
| Proxy | It is a router: it tokenizes and sums. It must refuse a field whose tokenizer version it lacks. |
| Digest | Each field's spec and its table's live checksum sum, and nothing for a collection without fields. The index is not hashed. |

## Steps

Each can land alone. The feature stays refused until step 7.

| Step | Files | Work |
|---|---|---|
| 1 | `api`: `common.proto`, `write.proto`, `read.proto`, `log.proto`, `resharding.proto`, `validation/`, `limits.rs`, `version.rs` | Messages, limits, the version gate |
| 2 | `store`: new `sparse_field.rs` and `apply/sparse_vectors.rs`; `view.rs`, `apply/{items,edits,vectors,bulk_deletes,bulk_writes,tenants,schema}.rs`, `write_plan.rs`, `shard/{digest,memory_estimate}.rs` | The table and index. Every path that kills or copies an item goes through one function. |
| 3 | `store`: `snapshot/{root,save,restore,index_file,purged_files}.rs`, `purge/mod.rs`, `shard/purge.rs` | Files and purge. Move `FileStore` and `FileId`, which `raftvec-index` also defines, to one crate below both. |
| 4 | `store`: `export.rs`, `apply/{moves,quarantine}.rs`, `adoption/plan.rs`; `bulk`: `row.rs`, `line_decoder.rs`, `export.rs`, `item_restore.rs` | Moves, restore, import and export |
| 5 | `store`: new `sparse_read.rs`, `filter/item_filter.rs`; `server/read/`; `client/read/{fan_out,merge}.rs` | Queries. A `RowSelector` wraps the item filter and the deadline. A filter that lists few rows uses `score_row`. The round trip. |
| 6 | `history`: `content.rs`, `checker/{model,queries}.rs`; `faults`: `workload/{writer,reader}.rs` | Sparse vectors in the fault workload, checked by brute force. Deliberate bugs: an edit that loses the vector, and statistics of one shard only. |
| 7 | `http`: `json/point.rs`, `routes/{collections,query}.rs`, `search.rs`; the manual | `sparse_vectors`, `Document`, and a cache of embedders by options |
| 8 | New `raftvec-query` | The typed plan, then `prefetch`, RRF and DBSF |

Text indexes (`MatchText`, and `text` queries) need more than this crate has. Their terms must not collide, as 31-bit hashes do. Their scores
use the measured average length, so postings must hold raw frequencies, segments the rows' lengths, and `TermStatistics` their sum.
