//! Appends, removals, searches and maintenance of the cells in one frame.

use std::ops::Bound;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashSet;
use parking_lot::{Mutex, MutexGuard};

use super::cell::{Cell, Task};
use super::directory::Directory;
use super::encoding::{Centroid, EncodedRow, FramedRow};
use super::frame::Frame;
use super::layout::{LANE_COUNT, Layout};
use super::locations::Locations;
use super::packed_routes::RouteCache;
use super::packing::Packer;
use super::rebuild::{Plan, Router, create_cell};
use super::search::{CellQuery, CellResults, SearchedTable};
use super::writer::{RowBatches, Target, Writer};
use crate::config::IndexConfig;
use crate::metric::Metric;
use crate::row_source::{RowSource, SearchError};

/// Which cell an appended row enters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// That of the nearest centroid, or in a large table of one about as near. It compares the row with a short code of every centroid.
    Nearest,
    /// One that every search scans, until maintenance moves the row. It takes constant time, for a
    /// replay of the log.
    Deferred,
}

/// Counters of a [`CellIndex`](super::CellIndex).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CellStatistics {
    /// Appended minus removed rows.
    pub row_count: usize,
    /// The cells that hold them.
    pub cell_count: usize,
    /// The rows that wait for maintenance in full or replaced cells.
    pub backlog_count: usize,
    /// The bytes that the index has allocated, without those that only searches and captures still hold.
    pub memory_bytes: usize,
}

/// The rows of a [`CellIndex`](super::CellIndex) at one time. Later changes do not affect it.
#[derive(Clone)]
pub struct CellCapture {
    pub(super) frame: Arc<Frame>,
    pub(super) directory: Arc<Directory>,
}

/// The cells of a [`CellIndex`](super::CellIndex) in one frame. That type documents the methods.
pub(super) struct Partition {
    pub layout: Layout,
    pub frame: Arc<Frame>,
    /// The centroid of the cells that are not routed.
    pub origin: Centroid,
    pub locations: Arc<Locations>,
    published: ArcSwap<Directory>,
    packer: Packer,
    route_cache: RouteCache,
    /// Never held while a distance is computed, and never taken by a search.
    pub writer: Mutex<Writer>,
    /// The groups with a lower index may have blocks in loaded files.
    pub loaded_group_count: AtomicUsize,
}

impl Partition {
    pub fn new(config: IndexConfig, frame: Frame) -> Self {
        let (layout, locations) = (Layout::new(config), Arc::new(Locations::new()));
        let origin = Centroid::new(&vec![0.0; layout.dimension]);
        Self {
            layout,
            frame: frame.into(),
            writer: Writer::new(layout, locations.clone(), origin.clone()).into(),
            origin,
            locations,
            published: ArcSwap::default(),
            packer: Packer::default(),
            route_cache: RouteCache::default(),
            loaded_group_count: AtomicUsize::new(0),
        }
    }

    pub fn publish_changes(&self, writer: MutexGuard<Writer>) {
        let replaced = self.published.swap(writer.copy_directory());
        // The replaced blocks are freed after the lock.
        drop((writer, replaced));
    }

    pub fn transform_row(&self, slot: u32, vector: &[f32]) -> Option<FramedRow> {
        let is_zero_direction =
            self.layout.metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0);
        Some(FramedRow {
            slot,
            values: self.frame.transform_row(self.layout, vector)?,
            score_offset: if is_zero_direction { -0.5 } else { 0.0 },
        })
    }

    fn create_router<'a>(&'a self, directory: &'a Directory) -> Router<'a> {
        Router {
            layout: self.layout,
            directory,
            origin: &self.origin,
        }
    }

    pub fn append_rows(&self, rows: &[(u32, &[f32])], placement: Placement) {
        let directory = self.published.load_full();
        let (router, mut batches) = (self.create_router(&directory), RowBatches::new());
        for &(slot, vector) in rows {
            debug_assert!(!self.contains_slot(slot), "slot={slot} is in use");
            match (self.transform_row(slot, vector), placement) {
                (Some(row), Placement::Nearest) => {
                    router.add_row(&mut batches, router.find_target(&row, None), &row);
                }
                (Some(row), Placement::Deferred) => {
                    router.add_row(&mut batches, Target::Overflow, &row);
                }
                (None, _) => {
                    let blank = EncodedRow::new_blank(self.layout, slot);
                    batches.entry(Target::Exact).or_default().push(blank);
                }
            }
        }
        let (mut writer, mut rejected_slots) = (self.writer.lock(), HashSet::new());
        for (&target, batch) in &batches {
            match writer.resolve_target(target, &directory) {
                Some(index) => writer.append_new_rows(index, batch),
                None => rejected_slots.extend(batch.iter().map(|row| row.slot)),
            }
        }
        self.publish_changes(writer);
        // Another thread has replaced their cells. Each repetition needs another such replacement.
        if !rejected_slots.is_empty() {
            let rejected = rows
                .iter()
                .filter(|(slot, _)| rejected_slots.contains(slot));
            self.append_rows(&Vec::from_iter(rejected.copied()), placement);
        }
    }

    pub fn remove_slots(&self, slots: &[u32]) {
        let mut writer = self.writer.lock();
        slots.iter().for_each(|&slot| writer.remove_slot(slot));
        self.publish_changes(writer);
    }

    pub fn contains_slot(&self, slot: u32) -> bool {
        self.locations.find_location(slot).is_some()
    }

    pub fn search(
        &self,
        query: &CellQuery,
        rows: &impl RowSource,
    ) -> Result<CellResults, SearchError> {
        let table = SearchedTable {
            layout: self.layout,
            frame: &self.frame,
            directory: &self.published.load(),
            locations: &self.locations,
            packer: &self.packer,
            route_cache: &self.route_cache,
        };
        table.search(query, rows)
    }

    pub fn run_maintenance(
        &self,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
    ) -> bool {
        let mut start = Bound::Unbounded;
        while let Some((task, cell_index, directory)) = self.start_task(start) {
            start = Bound::Excluded((task, cell_index));
            let slots = Vec::from_iter(directory.get_cell(cell_index).iter_slots(self.layout));
            // A new centroid needs at least half of the rows.
            let min_count = if task == Task::Drain {
                1
            } else {
                slots.len().div_ceil(2)
            };
            let framed_rows = self.read_rows(slots, min_count, rows, &find_row);
            let mut plan = Plan::new(
                self.create_router(&directory),
                cell_index,
                task,
                &framed_rows,
            );
            plan.add_strays(|slots| self.read_rows(slots, 1, rows, &find_row));
            let mut writer = self.writer.lock();
            let revision = self.locations.get_revision();
            let has_moved_rows = plan.commit(&mut writer);
            // A commit without moves may still drop or compact its cell.
            if self.locations.get_revision() != revision {
                self.publish_changes(writer);
            }
            if has_moved_rows {
                return true;
            }
        }
        false
    }

    pub fn is_packing_due(&self) -> bool {
        (self.packer).is_update_due(self.layout, self.published.load().totals.row_count)
    }

    pub fn pack_sketches<T>(&self, reserve_bytes: impl FnOnce(usize) -> Option<T>) -> bool {
        (self.packer).update_sketches(self.layout, &self.published.load_full(), reserve_bytes)
    }

    pub fn has_due_task(&self) -> bool {
        self.loaded_group_count.load(Ordering::Relaxed) > 0
            || !self.writer.lock().due_tasks.is_empty()
    }

    /// Copies the blocks of one group from the loaded files. Returns false if none is left.
    pub fn copy_loaded_group(&self) -> bool {
        let take_group = |count: usize| count.checked_sub(1);
        let Ok(end) =
            (self.loaded_group_count).try_update(Ordering::Relaxed, Ordering::Relaxed, take_group)
        else {
            return false;
        };
        let directory = self.published.load_full();
        for index in (end - 1) * LANE_COUNT..end * LANE_COUNT {
            raftvec_priority::yield_if_due();
            let Some(cell) = directory.find_cell(index) else {
                continue;
            };
            let copies = cell
                .blocks
                .each_ref()
                .map(|block| block.blob.copy_to_heap());
            let mut writer = self.writer.lock();
            if writer.directory.find_cell(index).is_some() {
                writer.edit_cell(index, |cell| {
                    for (block, copy) in cell.blocks.iter_mut().zip(copies) {
                        if block.blob.get_id() == copy.get_id() {
                            block.blob = copy;
                        }
                    }
                });
            }
        }
        self.publish_changes(self.writer.lock());
        true
    }

    /// Returns a cell around the mean of `rows`, and their codes.
    pub fn encode_cluster(&self, rows: &[FramedRow]) -> (Cell, Vec<EncodedRow>) {
        create_cell(self.layout, rows, &Vec::from_iter(0..rows.len()))
    }

    /// Adds a result of `encode_cluster`, whose slots are unused.
    pub fn add_cluster(&self, cell: Cell, rows: &[EncodedRow]) {
        let mut writer = self.writer.lock();
        let index = writer.add_cell(cell);
        writer.append_to_cell(index, rows);
        self.publish_changes(writer);
    }

    /// Registers the first due task from `start` on that is not running.
    fn start_task(&self, start: Bound<(Task, usize)>) -> Option<(Task, usize, Arc<Directory>)> {
        let mut writer = self.writer.lock();
        let mut tasks = writer.due_tasks.range((start, Bound::Unbounded));
        let &(task, index) = tasks.find(|(_, index)| !writer.running_tasks.contains_key(index))?;
        writer.running_tasks.insert(index, HashSet::new());
        Some((task, index, self.published.load_full()))
    }

    /// Returns the readable rows of `slots`, or none if they are fewer than `min_count`.
    fn read_rows(
        &self,
        slots: Vec<u32>,
        min_count: usize,
        rows: &impl RowSource,
        find_row: impl Fn(u32) -> Option<u64>,
    ) -> Vec<FramedRow> {
        let find_live_row = |slot| Some((find_row(slot).filter(|&row| rows.is_live(row))?, slot));
        let mut pairs = Vec::from_iter(slots.into_iter().filter_map(find_live_row));
        let mut framed_rows = Vec::new();
        if pairs.len() >= min_count {
            pairs.sort_unstable();
            let row_numbers = Vec::from_iter(pairs.iter().map(|&(row, _)| row));
            // The rows that precede an unreadable one are usable, and the others stay in the cell.
            _ = rows.read_vectors(&row_numbers, &mut |row, vector| {
                raftvec_priority::yield_if_due();
                let (_, slot) = pairs[row_numbers.partition_point(|&other| other < row)];
                framed_rows.extend(self.transform_row(slot, vector));
            });
        }
        if framed_rows.len() < min_count {
            framed_rows.clear();
        }
        framed_rows
    }

    pub fn capture(&self) -> CellCapture {
        CellCapture {
            frame: self.frame.clone(),
            directory: self.published.load_full(),
        }
    }

    pub fn get_statistics(&self) -> CellStatistics {
        let directory = self.published.load();
        let group_bytes = (directory.groups.first()).map_or(0, |group| group.get_memory_bytes());
        CellStatistics {
            row_count: directory.totals.row_count,
            cell_count: directory.totals.cell_count,
            backlog_count: directory.totals.backlog_count,
            memory_bytes: size_of::<Self>()
                + self.frame.get_memory_bytes()
                + self.locations.get_memory_bytes()
                + self.route_cache.get_memory_bytes()
                + self.packer.get_sketches().get_memory_bytes()
                + directory.groups.len() * group_bytes
                + directory.totals.memory_bytes,
        }
    }
}
