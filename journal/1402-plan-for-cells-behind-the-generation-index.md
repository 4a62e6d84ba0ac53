# 1402: The plan for cells behind `GenerationIndex`

`raftvec_index::cells` is complete for one table, and the product does not call it (journal 1401). This is the design for the rest, in steps that
can be built separately. Nothing here is built or measured. Paths are in `crates/raftvec-index/src`, unless they start with `store/`.

## Design

**A table keeps its slots, and gains cells.** The caller of `CellIndex` assigns the slots, and `Table` already does: states, row numbers, the free
list, the `ReuseLog` and the grace periods. A split moves positions, never slots. Payload indexes address slots, so `store/filter` and its files do
not change, and the graph's edges stay valid. Payload bitmaps in cell order would have made filtered scans about a third cheaper, but each split would
invalidate them.

| Part of a table | Exists |
|---|---|
| Slots: state, row number | Always |
| `CellIndex` | Always, from cluster version 4 |
| *Graph part*: int8 records, edges, entry points, link queue, calibration | Only where it pays. It is built from the originals, and can be dropped at any time. |

The graph keeps its int8 records at first. With half of the rows in graphs, that is about 0.5 × 900 + 270 = 720 bytes at 768 dimensions, which is within the gate.

**Writes.** `append_rows` fills slots and then calls `CellIndex::append_rows`, before the view is published, as today. A replay or a large batch
uses `Placement::Deferred`, because routing at apply time would make a 5 s replay of 3 M rows take most of a minute. Removals stay in
`removed_rows` until the sweep's mark phase, which calls `remove_slots`. A slot is freed after the next grace period, which is what `CellIndex`
requires. Until then `find_row` rejects the dead row. `CellStatistics::backlog_count` replaces the unlinked rows in `get_backlog_count` and
`get_unindexed_count`, so a link backlog stops no write.

**Searches.** `TableFilter::accepts_slot` becomes `find_row`, and `select_indexed_slots` plus `list_unindexed_slots` fill one bitmap for
`candidate_slots`. Without a graph part, that is the whole search. With one, the planner takes the cheaper of:

- the cells, whose cost per selectivity the table learns from `SearchCost`, and
- the graph's beam, plus the *minimal scan*: the first round of the stopping rule, the overflow cells, and the rows that are not linked.

Unlinked rows go through cells as a filter: the bitmap is the `UnlinkedSet`. While they are few, `Selection::Located` reads only them. Whenever
the beam gives up, it falls back to the cells instead of a scan. `Dot` with varied norms never gets a graph.

**When a graph is built.** A table counts the CPU of its cell searches. It gets a graph once it has at least 100,000 rows, and the CPU that a
graph would have saved since the last decision exceeds its build and its linking at the current write rate. It loses the graph if that balance stays
negative for as long as a build costs. Replicas decide alone, since results do not depend on it. A generation in backfill has no queries, so it
takes the decision of the same tenant in the active generation. Journal 1401 has the break-even sizes.

**Frames.** A table's `Frame` replaces its center. `maintenance/migration.rs` already samples the rows and copies them to a new table. It should do so once
at 512 rows whenever the fitted frame gains a factor of 1.3 in squared norm, or the scale is off by 2^10, and by today's factor of 4 later. The recall
figures so far all used a fitted frame.

**Files.** At cluster version 4 an index has format 7. Its root has today's tables, followed by `SavedCells::root`, whose captures are in the order of the tables.

| Content | Files | If lost |
|---|---|---|
| States and row numbers | Today's graph base and delta, which are without edges for a table that has no graph | As today |
| Cells | `CellFiles` | `has_lost_rows`: append the missing slots, deferred |
| Edges and int8 records | Today's files, only for tables with a graph part | The graph part is dropped |

`IndexCapture` takes each `CellCapture` with its pin, so both describe the same log position. `is_live` is today's `finish_table` test, and runs after the
slots are loaded. The caller keeps the previous `CellFiles` until a save is confirmed. A load copies the blobs, so cells need no in-place view.

**Rolling upgrade.** Release 0.3.0 rebuilds an index that it cannot read, and scans meanwhile, which breaks the latency limit. So:

1. Below cluster version 4, a node keeps today's index and format, and builds no cells. Both releases exchange snapshots as now.
2. At version 4, `GenerationIndex::enable_cells` starts a job per table. New rows enter the cells at once, and the job appends the old slots from their
   originals, skipping those for which `contains_slot` holds. Searches use today's path until it ends. Slots, edges and payload indexes are kept.
3. Then a table without the right to a graph drops its graph part. One table is converted at a time, smallest first, so memory falls before it rises.
4. A table's header says whether its cells are complete. An unfinished conversion is saved, and continues after a load.

A restored backup of any release takes the same path. The reader of format 6 is the reader of slots and graph parts, so it stays.

**Events.**

| Event | What cells do |
|---|---|
| A tenant's move, split or deletion; a generation's addition or drop; a keyed retry; API keys; the proxy | Nothing of their own: rows are appended and removed, or the table is dropped. |
| A backfill | Appends with `Placement::Nearest`. |
| A payload edit | Today a new row. Step 9 keeps the slot. |
| A purge | New files hold no code of a dead row. But a centroid is a mean, and that of a small cell reveals a deleted member. Step 4 rebuilds those cells first. |
| Backup and restore; an empty or old disk | The files travel with the snapshot. |
| A full disk | A failed save leaves the previous `CellFiles` usable (tested). |
| The memory limit | A capture holds the blobs that are replaced during a save: at most the index's size. Blobs are in the heap, and jemalloc's rounding is not counted. |
| Originals on disk | A split reads up to 480 scattered originals, and a search calls `read_vectors` twice. |

## Steps

Steps 1, 4, 5 and 9 depend on nothing. Steps 2 and 3 follow 1, and together make cells usable. Steps 6 to 8 follow them.

| Step | Files | Work | Done when |
|---|---|---|---|
| 1. Make the graph part optional | `table.rs`, `table_state.rs`, `slots.rs`, `tenant.rs`, `context.rs` | Move records, sketches, adjacency and their state into a `GraphPart`. Add `cells: Option<CellIndex>`, fed by appends and by the sweep, behind a `Context` flag. Land this first and fast: every later step edits these files. | The crate's tests pass with the flag off and on. |
| 2. Search and maintain through cells | `search.rs`, `table_filter.rs`, `generation.rs`, `maintenance/{mod,sweep,migration}.rs`, `memory_estimate.rs`; `store/{index_appends,shard/pipeline,shard/statistics}.rs` | Tables without a graph part; frames; deferred placement; the backlog and unsaved-work counters. Let `ExactSearch` span both tables of a migration. | The recall suite and the store's tests pass with cells only. |
| 3. Files and conversion | `file/*`, a new `maintenance/conversion.rs`; `store/snapshot/{index_file,save}.rs` | Format 7, gated on the view's cluster version, and the four upgrade stages. Add a mutation that loads another table's cells. | The compatibility tests pass, also with a kill during the conversion. |
| 4. Purge | `cells/{cell,index}.rs`; `store/purge` | A call that makes each cell with `change_count` above 0 due, and a count of those left, for which the purge's snapshot waits. | No centroid of a deleted outlier is in the files. |
| 5. Speed and margin of cells | `cells/search/*`, `cells/{blob,kernels}` | The open items of journal 1401. Run the kernel tests on a CPU with AVX-512 first. | At most 1.1 times the prototype's CPU; no mean under 0.96. |
| 6. The graph as an accelerator | `search.rs`, `planner.rs`, `workload.rs`, a new `maintenance/graph_policy.rs` | The minimal scan (a round limit in `CellQuery`), the planner, and the decision to build or drop. | The mix on 1 M and 3 M aged rows meets its gate. |
| 7. Bulk graph builds | `bulk/*`, `dense/*` | Candidates from a row's cell and its nearest cells, in place of `bulk/partition.rs`. | A bulk build costs half of today's. |
| 8. Deletions | below | One at a time, each only if the suite passes without it. | `docs/index.md` explains recall on one page. |
| 9. Payload edits | `store/apply/{edits,vectors}.rs`, `store/filter/block.rs`, `reuse_log.rs` | An edit keeps the vector's row and slot, and marks the slot as changed for payload indexes. | An edit appends nothing to any index. |

| To delete in step 8 | Replaced by |
|---|---|
| `sketch/`, `sketch_scan.rs`, `searchable_set.rs`, the scans in `search.rs` | Cells. `append_set_bits` moves to `kernels`. A table that is not yet converted scans its records. |
| `graph_limits.rs` except the norm range, `maintenance/limit_check.rs`, `graph/beam/norms.rs`, `anchor_missed_result`, deferred rows | The minimal scan, and no graph for varied norms |
| `maintenance/{edge_check,graph_check,screening,reachability}.rs`, `graph/connect.rs`, `coverage.rs` | The minimal scan |
| Provisional calibrations, `maintenance/load_status.rs`, `write_pacer.rs`, `in_place.rs`, `saved_blocks.rs` | Cells answer while a graph is built, calibrated or loaded. |
| Most of `calibration/` | One margin per k from an audit against cells, which turns the graph off where none holds. A fixed margin is not enough: it gave 0.44 on isotropic rows. |

Keep the graph-only index runnable in the recall suite until step 8, and then move it to `experiments/`.
