//! Loads the files of a save in parallel, and reconciles them with the rows.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use hashbrown::{HashMap, HashSet};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::cells::{CellHeader, TableParts};
use super::decode::BlockDecoder;
use super::extension::{TableExtension, restore_extension};
use super::layout::Layout;
use super::query_statistics::QueryStatistics;
use super::read::read_blocks;
use super::save::{Checkpoint, SaveHistory};
use super::section::strip_signature;
use super::{BlockId, CELL_ROOT_SIGNATURE, Content, FileStore, Root, TableHeader};
use crate::column::{MAX_SLOT_COUNT, get_chunk_start};
use crate::context::Context;
use crate::graph::EntryPoints;
use crate::in_place::InPlaceView;
use crate::parse::{LoadResult, check_below, check_equal, take_value};
use crate::row_source::RowSource;
use crate::slots::SlotState;
use crate::table::Table;
use crate::table_state::RecordCoverage;
use crate::tenant::{Tables, Tenant};

const SLOTS_PER_TASK: usize = 1 << 14;
/// The current table, and the previous one during a migration.
const MAX_TENANT_TABLE_COUNT: usize = 2;
/// A counter below this cannot overflow.
const COUNTER_LIMIT: u64 = u64::MAX / 2;

/// A graph that has lost more than this fraction of its nodes is discarded. The others would have
/// too few edges until they are repaired.
const MAX_LOST_NODE_FRACTION: f64 = 1.0 / 8.0;

/// The slots whose base section is unreadable, by table id.
type LostSlotCounts = HashMap<u64, usize>;
type SharedRows<'a> = &'a (dyn RowSource + Sync);

pub(crate) fn load_tenants(
    context: &Arc<Context>,
    position: u64,
    root: &[u8],
    store: &impl FileStore,
    rows: SharedRows,
) -> LoadResult<(Vec<(u32, Tenant)>, SaveHistory)> {
    let cell_root = root.strip_prefix(CELL_ROOT_SIGNATURE);
    let mut bytes = cell_root.map_or_else(|| strip_signature(root), Ok)?;
    let root: Root = take_value(&mut bytes)?;
    let extensions = take_extensions(&mut bytes, root.tables.len())?;
    let cell_header = match cell_root {
        Some(_) => CellHeader::take(&mut bytes, root.tables.len())?,
        None => CellHeader::for_tables_without_cells(root.tables.len()),
    };
    check_equal("config", root.config, context.config)?;
    check_equal("position", root.position, position)?;
    let tables = LoadedTables::create(context, &root.tables, &cell_header.tables)?;
    let files = root.graph.list_files().chain(root.codes.list_files());
    let lengths = files.map(|file| file.length);
    let may_keep_files =
        store.may_keep_files(lengths.fold(cell_header.file_bytes, u64::saturating_add));
    let lost_counts = tables.load_blocks(&root, store, may_keep_files, rows)?;
    let states = tables.copy_states();
    let mut tenants = tables.create_tenants(&root.tables, rows)?;
    let ordered_tables =
        Vec::from_iter((root.tables.iter()).map(|header| &tables.0[&header.table_id].1));
    let cells = cell_header.load_cells(
        (root.config, &mut bytes),
        &ordered_tables,
        store,
        may_keep_files,
        rows,
    )?;
    (context.uses_cells).fetch_or(cell_root.is_some(), Ordering::Relaxed);
    for (header, extension) in root.tables.iter().zip(extensions) {
        if header.has_graph {
            let table = &tables.0[&header.table_id].1;
            restore_extension(table, extension);
        }
    }
    let statistics = QueryStatistics::parse_list(bytes, root.tables.len())?;
    for (statistics, table) in statistics.into_iter().zip(ordered_tables) {
        if statistics.has_regions {
            table.detect_regions(rows);
        }
        // No audit has verified a graph that has lost nodes.
        if !lost_counts.contains_key(&table.id) {
            statistics.restore_table(table);
        }
    }
    tenants.retain(|(_, tenant)| {
        tenant.get_tables().iter().all(|table| {
            lost_counts
                .get(&table.id)
                .is_none_or(|&count| adapt_to_loss(table, count))
        })
    });
    tenants
        .iter()
        .for_each(|(_, tenant)| tenant.publish_backlog());
    let last_table_id = tables.0.keys().copied().max();
    context
        .next_table_id
        .store(last_table_id.map_or(0, |id| id + 1), Ordering::Relaxed);
    let Root { graph, codes, .. } = root;
    Ok((
        tenants,
        SaveHistory::new(Checkpoint {
            graph,
            codes,
            cells,
            states,
        }),
    ))
}

/// Removes one value per table from `bytes`, which are empty if an earlier release saved the root.
fn take_extensions(
    bytes: &mut &[u8],
    table_count: usize,
) -> LoadResult<Vec<Option<TableExtension>>> {
    let extensions: Vec<_> = match bytes {
        [] => (0..table_count).map(|_| None).collect(),
        _ => take_value(bytes)?,
    };
    check_equal("extension count", extensions.len(), table_count)?;
    Ok(extensions)
}

/// Returns whether a table that has lost `lost_count` slots is still usable.
fn adapt_to_loss(table: &Table, lost_count: usize) -> bool {
    let mut state = table.state.lock();
    if state.has_complete_cells && !state.has_graph {
        return true;
    }
    let mut entry_slots = state.entry_points.get_slots().to_vec();
    entry_slots.retain(|&slot| table.slots.get_state(slot).is_searchable());
    let is_usable = !entry_slots.is_empty()
        && lost_count as f64 <= state.get_live_count() as f64 * MAX_LOST_NODE_FRACTION;
    state.entry_points = EntryPoints::new(entry_slots).into();
    state.change_count += lost_count as u64;
    is_usable
}

fn has_records(table: &Table) -> bool {
    table.state.lock().records == RecordCoverage::All
}

fn reserve_slots(table: &Table, slot_count: u32) {
    table.slots.reserve(slot_count);
    if has_records(table) {
        table.slots.reserve_records(slot_count);
    }
}

/// The tables that are being loaded, by id.
struct LoadedTables<'a>(BTreeMap<u64, (&'a TableHeader, Arc<Table>)>);

impl<'a> LoadedTables<'a> {
    /// Creates tables whose slots are reserved and free.
    fn create(
        context: &Arc<Context>,
        headers: &'a [TableHeader],
        parts: &[TableParts],
    ) -> LoadResult<Self> {
        let mut tables = BTreeMap::new();
        for (header, parts) in headers.iter().zip(parts) {
            header.validate(context.config.dimension)?;
            let table = Table {
                id: header.table_id,
                ..Table::new(context.clone(), header.center.clone())
            };
            if !parts.has_records {
                check_equal("has_graph without records", header.has_graph, false)?;
                table.state.lock().records = RecordCoverage::None;
            }
            reserve_slots(&table, get_chunk_start(header.slot_count));
            table.adjacency.reserve(header.get_list_count());
            tables.insert(table.id, (header, Arc::new(table)));
        }
        check_equal("distinct table count", tables.len(), headers.len())?;
        // The replay appends to each table's last chunk. Adjacent chunks share their page faults.
        for (header, table) in tables.values() {
            reserve_slots(table, header.slot_count);
        }
        Ok(Self(tables))
    }

    /// Lists the tables whose files have `content`, by id.
    fn iter_tables(
        &self,
        content: Content,
    ) -> impl Iterator<Item = &(&'a TableHeader, Arc<Table>)> {
        (self.0.values()).filter(move |(_, table)| content == Content::Graph || has_records(table))
    }

    fn load_blocks(
        &self,
        root: &Root,
        store: &impl FileStore,
        may_keep_files: bool,
        rows: SharedRows,
    ) -> LoadResult<LostSlotCounts> {
        let lost_counts = Mutex::new(LostSlotCounts::new());
        self.validate_layout(Content::Graph, &root.graph)?;
        self.validate_layout(Content::Codes, &root.codes)?;
        let mut lists = read_blocks(store, Content::Graph, &root.graph, |block, sections| {
            let decoder = self.create_decoder(block, may_keep_files);
            if sections.base.is_empty() {
                *lost_counts.lock().entry(block.table_id).or_default() += decoder.slots.len();
            }
            decoder.decode_graph(sections)
        })?;
        lists.retain(|block, _| has_records(&self.0[&block.table_id].1));
        let mut lists = lists.into_values();
        let mut records = read_blocks(store, Content::Codes, &root.codes, |block, sections| {
            self.create_decoder(block, may_keep_files)
                .decode_codes(sections, rows)
        })?
        .into_values();
        for (header, table) in self.iter_tables(Content::Codes) {
            let block_count = table
                .context
                .file_sizes
                .list_blocks(table.id, header.saved_slot_count)
                .count();
            let view = InPlaceView::new(
                (&table.slots, &table.adjacency),
                header.saved_slot_count,
                table.context.file_sizes.block_slot_count,
                records.by_ref().take(block_count).collect(),
                lists.by_ref().take(block_count).collect(),
            );
            table.state.lock().in_place_view = Some(Arc::new(view));
        }
        Ok(lost_counts.into_inner())
    }

    fn validate_layout(&self, content: Content, layout: &Layout) -> LoadResult {
        check_below("sequence", layout.sequence, COUNTER_LIMIT)?;
        let expected_blocks = self.iter_tables(content).flat_map(|(header, table)| {
            table
                .context
                .file_sizes
                .list_blocks(table.id, header.saved_slot_count)
        });
        let mut blocks = layout.blocks.keys().copied();
        for expected in expected_blocks.map(Some).chain([None]) {
            check_equal("block", blocks.next(), expected)?;
        }
        Ok(())
    }

    /// `block` is in a validated layout.
    fn create_decoder(&self, block: BlockId, may_keep_files: bool) -> BlockDecoder<'_> {
        let (header, table) = &self.0[&block.table_id];
        BlockDecoder {
            table,
            slots: table
                .context
                .file_sizes
                .get_block_slots(block, header.saved_slot_count),
            list_count: header.get_list_count(),
            may_keep_files,
        }
    }

    fn copy_states(&self) -> HashMap<u64, Vec<SlotState>> {
        let tables = self.0.values();
        tables
            .map(|(header, table)| (table.id, table.slots.copy_states(header.saved_slot_count)))
            .collect()
    }

    fn create_tenants(
        &self,
        headers: &[TableHeader],
        rows: SharedRows,
    ) -> LoadResult<Vec<(u32, Tenant)>> {
        let groups = Vec::from_iter(headers.chunk_by(|a, b| a.tenant == b.tenant));
        for pair in groups.windows(2) {
            check_below("preceding tenant", pair[0][0].tenant, pair[1][0].tenant)?;
        }
        let tenants = groups.into_par_iter().map(|headers| {
            check_below(
                "table count of a tenant",
                headers.len(),
                MAX_TENANT_TABLE_COUNT + 1,
            )?;
            Ok((
                headers[0].tenant,
                self.create_tenant(&headers[0], headers.get(1), rows),
            ))
        });
        tenants.collect()
    }

    fn create_tenant(
        &self,
        current: &TableHeader,
        previous: Option<&TableHeader>,
        rows: SharedRows,
    ) -> Tenant {
        let slots = 0..current.slot_count;
        let current = self.finish_table(current, |row| rows.is_live(row));
        // The migration restarts, so the rows that it has copied are dropped from the previous table.
        let previous = previous.map(|header| {
            let searchable = slots.filter(|&slot| current.slots.get_state(slot).is_searchable());
            let copied_rows: HashSet<u64> =
                searchable.map(|slot| current.slots.get_row(slot)).collect();
            self.finish_table(header, |row| {
                rows.is_live(row) && !copied_rows.contains(&row)
            })
        });
        let tables = Tables { current, previous };
        let row_count = tables
            .iter()
            .map(|table| table.state.lock().get_live_count() as u64)
            .sum();
        Tenant::new(tables, row_count)
    }

    /// Deletes the rows that are not live, and restores the table's bookkeeping.
    fn finish_table(
        &self,
        header: &TableHeader,
        is_live: impl Fn(u64) -> bool + Sync,
    ) -> Arc<Table> {
        let table = &self.0[&header.table_id].1;
        let slots = &table.slots;
        let mut dead_slots: Vec<u32> = (0..header.slot_count)
            .into_par_iter()
            .with_min_len(SLOTS_PER_TASK)
            .filter(|&slot| {
                !(slots.get_state(slot).is_searchable() && is_live(slots.get_row(slot)))
            })
            .collect();
        let mut state = table.state.lock();
        state.deleted_count = dead_slots.len();
        slots.searchable.fill_slots(header.slot_count);
        // Free slots become deleted too. They are then reused only after a sweep, so the reuse
        // invariant holds whatever edges the files contain.
        dead_slots.retain(|&slot| {
            let was_free = slots.get_state(slot) == SlotState::Free;
            slots.set_state(slot, SlotState::Deleted);
            was_free
        });
        state.loaded_free_slots = dead_slots;
        state.slot_count = header.slot_count;
        state.append_count = header.slot_count.into();
        state.entry_points = EntryPoints::new(header.entry_points.clone()).into();
        state.change_count = header.change_count;
        state.checked_change_count = header.checked_change_count;
        state.calibrations = header.calibrations.clone().into();
        if header.has_graph {
            table.enable_graph(&mut state);
        }
        table.clone()
    }
}

impl TableHeader {
    fn get_list_count(&self) -> u32 {
        if self.has_graph { self.slot_count } else { 0 }
    }

    fn validate(&self, dimension: usize) -> LoadResult {
        check_below("table_id", self.table_id, COUNTER_LIMIT)?;
        check_below("change_count", self.change_count, COUNTER_LIMIT)?;
        check_below("slot_count", self.slot_count, MAX_SLOT_COUNT)?;
        check_below(
            "saved_slot_count",
            self.saved_slot_count,
            self.slot_count + 1,
        )?;
        for &slot in &self.entry_points {
            check_below("entry_point", slot, self.get_list_count())?;
        }
        if self.center.is_empty() {
            return Ok(());
        }
        check_equal("center dimension", self.center.len(), dimension)
    }
}
