//! The part of a root that format 7 adds: which structures each table has, and the root of all cells.

use std::sync::Arc;

use raftvec_mutation::Mutation;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{FileId, FileStore};
use crate::cells::{CellCapture, CellFiles, LoadedCells, Placement, SavedCells};
use crate::config::IndexConfig;
use crate::parse::{LoadError, LoadResult, append_value, check_equal, take_value};
use crate::row_source::RowSource;
use crate::table::Table;

/// A load appends the rows that the cells lack in tasks of this many slots.
const SLOTS_PER_TASK: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum CellCoverage {
    None,
    /// A conversion is adding the table's rows.
    Partial,
    /// A load appends any row that they lack.
    Complete,
}

/// The structures that a table's files hold besides its slots.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct TableParts {
    pub has_records: bool,
    pub cells: CellCoverage,
}

/// The cells of a table at the log position of a capture.
pub(super) struct CapturedCells {
    pub coverage: CellCoverage,
    capture: Option<CellCapture>,
}

impl CapturedCells {
    pub fn new(table: &Table) -> Self {
        let is_complete = table.state.lock().has_complete_cells;
        let capture = table.cells.get().map(|cells| cells.capture());
        let coverage = match (&capture, is_complete) {
            (None, _) => CellCoverage::None,
            (Some(_), false) => CellCoverage::Partial,
            (Some(_), true) => CellCoverage::Complete,
        };
        Self { coverage, capture }
    }
}

/// Returns `None` if no table has cells.
pub(super) fn save_cells<'a, S: FileStore>(
    history: &CellFiles,
    config: IndexConfig,
    tables: impl Iterator<Item = (&'a Table, &'a CapturedCells)>,
    store: &S,
    is_deleted_row: &dyn Fn(u64) -> bool,
) -> Result<Option<SavedCells>, S::Error> {
    let (mut tables, mut captures): (Vec<_>, Vec<_>) = tables
        .filter_map(|(table, cells)| Some((table, cells.capture.clone()?)))
        .unzip();
    if raftvec_mutation::is_enabled(Mutation::SaveOtherTableCells) {
        tables.reverse();
        captures.reverse();
    }
    // The capture's pin keeps each captured slot from being reused.
    let is_deleted = |index: usize, slot| is_deleted_row(tables[index].slots.get_row(slot));
    let save = || history.save(config, &captures, store, is_deleted);
    (!captures.is_empty()).then(save).transpose()
}

/// It follows the extensions, and precedes the root of the cells.
#[derive(Serialize, Deserialize)]
pub(super) struct CellHeader {
    /// In the order of the root's tables.
    pub tables: Vec<TableParts>,
    /// The total length of the cells' files.
    pub file_bytes: u64,
}

impl CellHeader {
    pub fn encode(tables: Vec<TableParts>, saved: &SavedCells) -> Vec<u8> {
        let header = Self {
            tables,
            file_bytes: saved.files.iter().map(|file: &FileId| file.length).sum(),
        };
        let mut bytes = Vec::new();
        append_value(&mut bytes, &header);
        bytes.extend_from_slice(&saved.root);
        bytes
    }

    /// Returns the header that a root of format 6 stands for.
    pub fn for_tables_without_cells(table_count: usize) -> Self {
        let parts = TableParts {
            has_records: true,
            cells: CellCoverage::None,
        };
        Self {
            tables: vec![parts; table_count],
            file_bytes: 0,
        }
    }

    /// Removes the header from the start of `bytes`.
    pub fn take(bytes: &mut &[u8], table_count: usize) -> LoadResult<Self> {
        let header: Self = take_value(bytes)?;
        check_equal("table count", header.tables.len(), table_count)?;
        for parts in header.tables.iter().filter(|parts| !parts.has_records) {
            check_equal("cells without records", parts.cells, CellCoverage::Complete)?;
        }
        Ok(header)
    }

    /// Gives `tables`, whose slots are loaded, their cells from the start of `root`, which it removes.
    /// Returns where their blobs are.
    pub fn load_cells(
        &self,
        (config, root): (IndexConfig, &mut &[u8]),
        tables: &[&Arc<Table>],
        store: &impl FileStore,
        may_keep_files: bool,
        rows: &(dyn RowSource + Sync),
    ) -> LoadResult<CellFiles> {
        let tables = tables.iter().zip(&self.tables);
        let tables = Vec::from_iter(tables.filter(|(_, parts)| parts.cells != CellCoverage::None));
        if tables.is_empty() {
            return Ok(CellFiles::default());
        }
        let live_slots = Vec::from_iter(tables.iter().map(|(table, _)| {
            let slot_count = table.state.lock().slot_count;
            let mut words = vec![u64::MAX; slot_count.div_ceil(u64::BITS) as usize];
            table.slots.searchable.intersect_words(0, &mut words);
            words
        }));
        let LoadedCells {
            indexes,
            history,
            root_length,
        } = CellFiles::load(config, root, store, &live_slots, may_keep_files)?;
        *root = &root[root_length..];
        (tables.into_par_iter().zip(indexes)).try_for_each(|((table, parts), index)| {
            let row_count = table.cells.get_or_init(|| index).get_statistics().row_count;
            let mut state = table.state.lock();
            state.has_complete_cells = parts.cells == CellCoverage::Complete;
            let (lacks_rows, slot_count) = (row_count < state.get_live_count(), state.slot_count);
            drop(state);
            match parts.cells == CellCoverage::Complete && lacks_rows {
                true => append_missing_rows(table, slot_count, rows),
                false => Ok(()),
            }
        })?;
        Ok(history)
    }
}

/// Those are the rows of an unreadable file, and those that a migration copied during the save.
fn append_missing_rows(
    table: &Table,
    slot_count: u32,
    rows: &(dyn RowSource + Sync),
) -> LoadResult {
    let tasks = (0..slot_count).into_par_iter().chunks(SLOTS_PER_TASK);
    tasks.try_for_each(|slots| {
        match table
            .append_missing_cell_rows(&slots, rows, Placement::Deferred)
            .1[..]
        {
            [] => Ok(()),
            [slot, ..] => Err(LoadError::Unreadable(format!(
                "the cells lack row={}, whose vector is unreadable",
                table.slots.get_row(slot)
            ))),
        }
    })
}
