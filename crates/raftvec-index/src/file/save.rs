//! Writes what changed since the previous save, while the index keeps changing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::cells::{CapturedCells, CellHeader, TableParts, save_cells};
use super::encode::{TableEncoder, TakenChanges};
use super::extension::TableExtension;
use super::layout::{Layout, select_small_files};
use super::query_statistics::QueryStatistics;
use super::section::{Section, SectionWriter, parse_sections};
use super::{CELL_ROOT_SIGNATURE, Content, FileId, FileStore, Root, SIGNATURE};
use crate::cells::{CellFiles, SavedCells};
use crate::context::Context;
use crate::parse::append_value;
use crate::pin::Pin;
use crate::slots::SlotState;
use crate::table::Table;
use crate::tenant::Tables;

/// The result of [`IndexCapture::save`]. All its files are pinned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedIndex {
    /// The part of [`Self::encode_root`] that every release has.
    pub root: Vec<u8>,
    /// The part that release 0.3.0 added.
    pub(crate) root_extension: Vec<u8>,
    /// Empty unless a table has cells.
    cell_root: Vec<u8>,
    /// The files whose content only linking can recompute.
    pub graph_files: Vec<FileId>,
    /// The files whose content a load can recompute from the rows.
    pub code_files: Vec<FileId>,
    /// The files of cells. A load appends the rows of an unreadable one again.
    pub cell_files: Vec<FileId>,
}

/// One element per table.
type RootExtensions = Vec<Option<TableExtension>>;

impl SavedIndex {
    /// Returns the argument for [`GenerationIndex::load`](crate::GenerationIndex::load), which the
    /// caller stores.
    pub fn encode_root(&self) -> Vec<u8> {
        [&self.root[..], &self.root_extension, &self.cell_root].concat()
    }

    /// Lists all files that `root` refers to.
    pub fn list_files(&self) -> Vec<FileId> {
        [&self.graph_files[..], &self.code_files, &self.cell_files].concat()
    }
}

/// What the files of one save hold.
#[derive(Default)]
pub(super) struct Checkpoint {
    pub graph: Layout,
    pub codes: Layout,
    pub cells: CellFiles,
    /// By table id.
    pub states: HashMap<u64, Vec<SlotState>>,
}

impl Checkpoint {
    /// Pins the files that exist, and returns the number of the others.
    fn pin_files(&self, store: &impl FileStore) -> usize {
        let files = self.graph.list_files().chain(self.codes.list_files());
        files
            .chain(self.cells.list_files())
            .filter(|&file| !store.pin_file(file))
            .count()
    }
}

/// The saves that the next one can build on.
///
/// The caller may discard a completed save, for example if the disk fills up before its snapshot is
/// published. The next save notices that its files are gone, and builds on the one before it.
#[derive(Default)]
pub(crate) struct SaveHistory {
    confirmed: Option<Checkpoint>,
    /// The newest save, and the changes between `confirmed` and it.
    unconfirmed: Option<(Checkpoint, Vec<TakenChanges>)>,
}

impl SaveHistory {
    pub(super) fn new(loaded: Checkpoint) -> Self {
        Self {
            confirmed: Some(loaded),
            unconfirmed: None,
        }
    }

    /// Afterwards the tables' change records are relative to the returned checkpoint.
    fn select_checkpoint(&mut self, store: &impl FileStore) -> &Checkpoint {
        if let Some((newest, changes)) = self.unconfirmed.take() {
            let missing_count = newest.pin_files(store);
            let is_more_complete = |older: &Checkpoint| older.pin_files(store) < missing_count;
            if missing_count > 0 && self.confirmed.as_ref().is_some_and(is_more_complete) {
                changes.into_iter().for_each(TakenChanges::return_to_table);
            } else {
                self.confirmed = Some(newest);
            }
        }
        self.confirmed.get_or_insert_default()
    }
}

/// Keeps the rows of one log position in an index until they are saved.
pub struct IndexCapture {
    context: Arc<Context>,
    history: Arc<Mutex<SaveHistory>>,
    position: u64,
    tables: Vec<CapturedTable>,
}

struct CapturedTable {
    tenant: u32,
    table: Arc<Table>,
    cells: CapturedCells,
    _pin: Pin,
}

impl IndexCapture {
    pub(crate) fn new(
        context: Arc<Context>,
        history: Arc<Mutex<SaveHistory>>,
        position: u64,
        tenants: impl Iterator<Item = (u32, Tables)>,
    ) -> Self {
        let mut tables = Vec::new();
        for (tenant, tenant_tables) in tenants {
            tables.extend(tenant_tables.iter().map(|table| {
                // The pin comes first, so that no slot of the captured cells is reused.
                let _pin = table.state.lock().capture_pin.clone();
                CapturedTable {
                    tenant,
                    table: table.clone(),
                    cells: CapturedCells::new(table),
                    _pin,
                }
            }));
        }
        Self {
            context,
            history,
            position,
            tables,
        }
    }

    /// Saves the index while appends, maintenance and searches continue. It reuses the files of the
    /// previous save or load that `store` still has.
    ///
    /// # Errors
    ///
    /// Returns the first write error of `store`. The next save then includes this one's changes.
    pub fn save<S: FileStore>(&self, store: &S) -> Result<SavedIndex, S::Error> {
        self.save_without_deleted_rows(store, &|_| false)
    }

    /// Like [`Self::save`], but new files have no code of a row for which `is_deleted_row` is true.
    /// It must be false for the rows that are appended after the capture.
    ///
    /// # Errors
    ///
    /// Returns the first write error of `store`.
    pub fn save_without_deleted_rows<S: FileStore>(
        &self,
        store: &S,
        is_deleted_row: &dyn Fn(u64) -> bool,
    ) -> Result<SavedIndex, S::Error> {
        let mut history = self.history.lock();
        let link_count = self.context.link_count.load(Ordering::Relaxed);
        let previous = history.select_checkpoint(store);
        let mut encoders = Vec::from_iter(self.tables.iter().map(|captured| {
            let saved_states = previous.states.get(&captured.table.id);
            TableEncoder::new(
                &captured.table,
                saved_states.map_or(&[], Vec::as_slice),
                is_deleted_row,
            )
        }));
        let result = self.write_files(store, previous, &mut encoders, is_deleted_row);
        let parts = Vec::from_iter(std::iter::zip(&self.tables, &encoders).map(
            |(captured, encoder)| TableParts {
                has_records: encoder.has_records,
                cells: captured.cells.coverage,
            },
        ));
        let (states, changes): (_, Vec<_>) = std::iter::zip(&self.tables, encoders)
            .map(|(captured, encoder)| ((captured.table.id, encoder.states), encoder.changes))
            .unzip();
        let (root, extensions, cells) = match result {
            Ok(written) => written,
            Err(error) => {
                changes.into_iter().for_each(TakenChanges::return_to_table);
                return Err(error);
            }
        };
        let mut saved = SavedIndex {
            root: SIGNATURE.to_vec(),
            root_extension: Vec::new(),
            cell_root: Vec::new(),
            cell_files: Vec::new(),
            graph_files: root.graph.list_files().collect(),
            code_files: root.codes.list_files().collect(),
        };
        let cells = cells.map_or_else(CellFiles::default, |cells| {
            saved.root = CELL_ROOT_SIGNATURE.to_vec();
            saved.cell_root = CellHeader::encode(parts, &cells);
            let tables = self.tables.iter();
            let statistics = tables.map(|captured| QueryStatistics::new(&captured.table));
            append_value(&mut saved.cell_root, &Vec::from_iter(statistics));
            saved.cell_files = cells.files;
            cells.history
        });
        append_value(&mut saved.root, &root);
        append_value(&mut saved.root_extension, &extensions);
        let Root { graph, codes, .. } = root;
        history.unconfirmed = Some((
            Checkpoint {
                graph,
                codes,
                cells,
                states,
            },
            changes,
        ));
        self.context
            .saved_link_count
            .store(link_count, Ordering::Relaxed);
        Ok(saved)
    }

    fn write_files<S: FileStore>(
        &self,
        store: &S,
        previous: &Checkpoint,
        encoders: &mut [TableEncoder],
        is_deleted_row: &dyn Fn(u64) -> bool,
    ) -> Result<(Root, RootExtensions, Option<SavedCells>), S::Error> {
        let mut write_content = |content, layout: &Layout| {
            let writer = ContentWriter {
                store,
                content,
                layout: layout.clone(),
                target_file_bytes: self.context.file_sizes.target_file_bytes,
            };
            writer.write_files(encoders)
        };
        let graph = write_content(Content::Graph, &previous.graph)?;
        let codes = write_content(Content::Codes, &previous.codes)?;
        let tables = (self.tables.iter()).map(|captured| (&*captured.table, &captured.cells));
        let cells = save_cells(
            &previous.cells,
            self.context.config,
            tables,
            store,
            is_deleted_row,
        )?;
        let (tables, extensions) = std::iter::zip(&self.tables, encoders)
            .map(|(captured, encoder)| encoder.create_header(captured.tenant))
            .unzip();
        let root = Root {
            config: self.context.config,
            position: self.position,
            tables,
            graph,
            codes,
        };
        Ok((root, extensions, cells))
    }
}

/// Brings the layout of one content up to date.
struct ContentWriter<'a, S> {
    store: &'a S,
    content: Content,
    layout: Layout,
    target_file_bytes: u64,
}

impl<S: FileStore> ContentWriter<'_, S> {
    fn write_files(mut self, encoders: &mut [TableEncoder]) -> Result<Layout, S::Error> {
        let missing_files = self
            .layout
            .list_files()
            .filter(|&file| !self.store.pin_file(file));
        for file in Vec::from_iter(missing_files) {
            self.layout.invalidate_file(file);
        }
        self.merge_small_delta_files()?;
        self.write_sections(encoders)?;
        self.layout.remove_unused_files();
        Ok(self.layout)
    }

    fn merge_small_delta_files(&mut self) -> Result<(), S::Error> {
        let mut writer = SectionWriter::new(self.store, self.target_file_bytes);
        for file in select_small_files(self.layout.delta_files.keys(), self.target_file_bytes) {
            let bytes = self.store.read_file(file).ok();
            let Some(Ok(sections)) = bytes.as_deref().map(parse_sections) else {
                self.layout.invalidate_file(file);
                continue;
            };
            self.layout.delta_files.remove(&file);
            let mut current = sections
                .iter()
                .filter(|section| self.layout.is_current_delta(section));
            current.try_for_each(|section| writer.add_section(section))?;
        }
        self.layout.add_delta_files(writer.finish()?);
        Ok(())
    }

    fn write_sections(&mut self, encoders: &mut [TableEncoder]) -> Result<(), S::Error> {
        let mut delta_sizes = BTreeMap::new();
        for encoder in &*encoders {
            delta_sizes.extend(encoder.list_blocks(self.content).filter_map(|block| {
                Some((block, encoder.estimate_delta_bytes(self.content, block)?))
            }));
        }
        self.layout.plan_save(&delta_sizes, self.target_file_bytes);

        let mut bases = SectionWriter::new(self.store, self.target_file_bytes);
        let mut deltas = SectionWriter::new(self.store, self.target_file_bytes);
        let mut payload = Vec::new();
        for encoder in encoders {
            for block in encoder.list_blocks(self.content) {
                payload.clear();
                let writer = if !self.layout.blocks.contains_key(&block) {
                    encoder.encode_base(self.content, block, &mut payload);
                    &mut bases
                } else if delta_sizes[&block] > 0 {
                    encoder.encode_delta(self.content, block, &mut payload);
                    &mut deltas
                } else {
                    continue;
                };
                writer.add_section(&Section {
                    block,
                    sequence: self.layout.sequence,
                    payload: &payload,
                })?;
            }
        }
        self.layout.add_base_files(bases.finish()?);
        self.layout.add_delta_files(deltas.finish()?);
        Ok(())
    }
}
