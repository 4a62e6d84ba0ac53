//! The maintenance of one cell: it is planned without a lock, from the original vectors, and then committed.
//!
//! Every task lets each of its rows move to the nearest cell around it. The splits of a growing
//! table therefore act as iterations of k-means, and nothing is ever trained in bulk.

use std::collections::{BTreeMap, BTreeSet};

use super::cell::{Cell, CellHeader, CellKind, Task};
use super::clustering::{
    Cluster, MIN_TOPIC_ROW_COUNT, OUTLIERS_PER_CELL, bisect_rows, cluster_outliers, compute_mean,
};
use super::directory::Directory;
use super::encoding::{Centroid, EncodedRow, FramedRow};
use super::kernels::vectorize;
use super::layout::{LANE_COUNT, Layout, MAX_CELL_ROW_COUNT, SPLIT_ROW_COUNT};
use super::nearest::{NearestCell, Neighborhood};
use super::strays::{MAX_STRAY_DISTANCE_SHARE, find_strays};
use super::writer::{RowBatches, Target, Writer};

/// A row is an outlier beyond 1.5 times the root mean square radius of its nearest cell.
const OUTLIER_RADIUS_RATIO: f32 = 1.5;
/// A row leaves its new cell only for one within this share of its squared distance. Copies of one
/// vector therefore stay divided.
const MAX_MOVE_DISTANCE_SHARE: f32 = 0.999;
/// It moves up to this multiple of that cell's `outlier_limit`, because a graph's supplement expects a row
/// in its nearest cell. Cells of their own for such rows would multiply (journal 1401).
const MAX_MOVE_LIMIT_FACTOR: f32 = 9.0;
/// A cell that is due for a split may have fewer readable rows than that. It is split if it has this many.
const MIN_BISECTED_ROW_COUNT: usize = SPLIT_ROW_COUNT - 4 * LANE_COUNT;
/// In a table with this many cells, a new row takes a near cell instead of the nearest, and the rows of a
/// rebuilt cell search only its neighborhood (journal 1922).
const MIN_LARGE_CELL_COUNT: usize = 1024;

/// Routes and encodes rows for the cells of one directory.
#[derive(Clone, Copy)]
pub(super) struct Router<'a> {
    pub layout: Layout,
    pub directory: &'a Directory,
    pub origin: &'a Centroid,
}

impl Router<'_> {
    /// Returns a near cell other than `excluded_index`, or the overflow cell if the row is an outlier of
    /// the nearest.
    pub fn find_target(self, row: &FramedRow, excluded_index: Option<usize>) -> Target {
        let Self {
            layout, directory, ..
        } = self;
        let accepts_row = |cell: &NearestCell| {
            cell.squared_distance <= directory.get_cell(cell.index).header.outlier_limit
        };
        let near_cell = self
            .is_table_large()
            .then(|| directory.find_near_cell(layout, &row.values, excluded_index));
        let find_nearest_cell =
            || directory.find_nearest_cell(layout, &row.values, excluded_index, f32::MAX);
        (near_cell.flatten().filter(accepts_row))
            .or_else(|| find_nearest_cell().filter(accepts_row))
            .map_or(Target::Overflow, |cell| Target::Routed(cell.index))
    }

    fn is_table_large(self) -> bool {
        self.directory.totals.cell_count >= MIN_LARGE_CELL_COUNT
    }

    pub fn add_row(self, batches: &mut RowBatches, target: Target, row: &FramedRow) {
        let centroid = match target {
            Target::Routed(index) => &self.directory.get_cell(index).centroid,
            Target::Overflow | Target::Exact => self.origin,
        };
        let encoded = EncodedRow::new(self.layout, row, centroid);
        batches.entry(target).or_default().push(encoded);
    }
}

/// Returns an empty cell around the mean of `members`, and their codes. `members` is not empty.
pub(super) fn create_cell(
    layout: Layout,
    rows: &[FramedRow],
    members: &[usize],
) -> (Cell, Vec<EncodedRow>) {
    let centroid = Centroid::new(&compute_mean(rows, members));
    let encode = |&member: &usize| EncodedRow::new(layout, &rows[member], &centroid);
    let encoded_rows = Vec::from_iter(members.iter().map(encode));
    let radius_sum: f32 = encoded_rows.iter().map(|row| row.squared_radius).sum();
    let outlier_limit = OUTLIER_RADIUS_RATIO.powi(2) * radius_sum / members.len() as f32;
    let header = CellHeader::new(CellKind::Routed, outlier_limit, members.len());
    (Cell::new(header, centroid), encoded_rows)
}

/// Where the readable rows of one cell go. The others stay in it.
pub(super) struct Plan<'a> {
    router: Router<'a>,
    cell_index: usize,
    task: Task,
    /// The size up to which rows that could stay where they are fill a cell.
    max_target_row_count: usize,
    new_cells: Vec<(Cell, Vec<EncodedRow>)>,
    moves: RowBatches,
}

impl<'a> Plan<'a> {
    pub fn new(router: Router<'a>, cell_index: usize, task: Task, rows: &[FramedRow]) -> Self {
        // Only a cell that writes have changed may cause a further split, so maintenance ends.
        let max_target_row_count = match router.directory.get_cell(cell_index).header.change_count {
            0 => SPLIT_ROW_COUNT - 1,
            _ => MAX_CELL_ROW_COUNT,
        };
        let mut plan = Self {
            router,
            cell_index,
            task,
            max_target_row_count,
            new_cells: Vec::new(),
            moves: BTreeMap::new(),
        };
        if matches!(task, Task::Merge | Task::Drain) {
            let mut outliers = Vec::new();
            for (index, row) in rows.iter().enumerate() {
                raftvec_priority::yield_if_due();
                match router.find_target(row, Some(cell_index)) {
                    Target::Overflow if task == Task::Merge => outliers.push(index),
                    target => router.add_row(&mut plan.moves, target, row),
                }
            }
            if outliers.len() < OUTLIERS_PER_CELL {
                for index in outliers.drain(..) {
                    router.add_row(&mut plan.moves, Target::Overflow, &rows[index]);
                }
            }
            plan.add_new_cell(rows, &outliers);
        } else if !rows.is_empty() {
            // The rows of an overflow cell have no common neighborhood.
            let neighborhood = (task == Task::Rebuild && router.is_table_large())
                .then(|| Neighborhood::new(router.layout, router.directory, cell_index));
            for cluster in plan.list_clusters(rows) {
                let members = plan.move_misplaced_rows(rows, cluster, neighborhood.as_ref());
                plan.add_new_cell(rows, &members);
            }
        }
        plan
    }

    fn list_clusters(&self, rows: &[FramedRow]) -> Vec<Cluster> {
        let Router {
            layout, directory, ..
        } = self.router;
        if self.task == Task::ClusterOutliers && directory.has_open_routed_cell() {
            let distances = Vec::from_iter(rows.iter().map(|row| {
                raftvec_priority::yield_if_due();
                let nearest = directory.find_nearest_cell(layout, &row.values, None, f32::MAX);
                nearest.map_or(0.0, |cell| cell.squared_distance)
            }));
            cluster_outliers(rows, &distances)
        } else if rows.len() >= MIN_BISECTED_ROW_COUNT {
            bisect_rows(rows)
        } else {
            vec![Vec::from_iter(0..rows.len())]
        }
    }

    /// Returns the members that are not nearer to an existing cell than to their own mean.
    fn move_misplaced_rows(
        &mut self,
        rows: &[FramedRow],
        mut members: Cluster,
        neighborhood: Option<&Neighborhood>,
    ) -> Cluster {
        let (router, centroid) = (self.router, Centroid::new(&compute_mean(rows, &members)));
        members.retain(|&member| {
            raftvec_priority::yield_if_due();
            let (row, excluded_index) = (&rows[member], Some(self.cell_index));
            let limit = MAX_MOVE_DISTANCE_SHARE
                * vectorize!(centroid.compute_squared_distance(&row.values));
            let nearest = match neighborhood {
                Some(neighborhood) => neighborhood.find_nearest_cell(&row.values, limit),
                None => (router.directory).find_nearest_cell(
                    router.layout,
                    &row.values,
                    excluded_index,
                    limit,
                ),
            };
            let Some(nearest) = nearest else {
                return true;
            };
            let (cell, target) = (
                router.directory.get_cell(nearest.index),
                Target::Routed(nearest.index),
            );
            let row_count = cell.row_count + self.moves.get(&target).map_or(0, Vec::len);
            let stays = row_count >= self.max_target_row_count
                || nearest.squared_distance > MAX_MOVE_LIMIT_FACTOR * cell.header.outlier_limit;
            if !stays {
                router.add_row(&mut self.moves, target, row);
            }
            stays
        });
        members
    }

    fn add_new_cell(&mut self, rows: &[FramedRow], members: &[usize]) {
        if members.is_empty() {
            return;
        }
        raftvec_priority::yield_if_due();
        let (mut cell, encoded_rows) = create_cell(self.router.layout, rows, members);
        let outlier_limit = cell.header.outlier_limit;
        let mut kept_rows = Vec::with_capacity(members.len());
        for (encoded, &member) in encoded_rows.into_iter().zip(members) {
            if self.task == Task::Rebuild && encoded.squared_radius > outlier_limit {
                (self.router).add_row(&mut self.moves, Target::Overflow, &rows[member]);
            } else {
                kept_rows.push(encoded);
            }
        }
        cell.header.built_count = kept_rows.len() as u32;
        self.new_cells.push((cell, kept_rows));
    }

    /// Adds the strays of other cells to the new ones. `read_rows` returns the readable rows of slots.
    pub fn add_strays(&mut self, read_rows: impl Fn(Vec<u32>) -> Vec<FramedRow>) {
        let (
            Router {
                layout, directory, ..
            },
            mut taken_slots,
        ) = (self.router, BTreeSet::new());
        for (cell, rows) in &mut self.new_cells {
            if rows.len() < MIN_TOPIC_ROW_COUNT {
                continue;
            }
            let max_count = self.max_target_row_count.saturating_sub(rows.len());
            let strays = find_strays(
                layout,
                directory,
                &cell.centroid,
                self.cell_index,
                max_count,
            );
            let strays = strays
                .iter()
                .filter(|stray| !taken_slots.contains(&stray.slot));
            let cell_indexes =
                BTreeMap::from_iter(strays.map(|stray| (stray.slot, stray.cell_index)));
            for row in read_rows(cell_indexes.keys().copied().collect()) {
                let encoded = EncodedRow::new(layout, &row, &cell.centroid);
                let old_centroid = &directory.get_cell(cell_indexes[&row.slot]).centroid;
                let old_distance = vectorize!(old_centroid.compute_squared_distance(&row.values));
                let limit =
                    (MAX_STRAY_DISTANCE_SHARE * old_distance).min(cell.header.outlier_limit);
                if encoded.squared_radius < limit {
                    taken_slots.insert(row.slot);
                    rows.push(encoded);
                }
            }
            cell.header.built_count = rows.len() as u32;
        }
    }

    /// Ends the cell's running task, and returns whether any row has moved. A row stays if its target
    /// has been filled or replaced meanwhile, and a later task moves it.
    pub fn commit(self, writer: &mut Writer) -> bool {
        let removed_slots = writer.running_tasks.remove(&self.cell_index);
        let removed_slots = removed_slots.expect("the task was registered");
        let is_present = |row: &EncodedRow| !removed_slots.contains(&row.slot);
        // Another task may have moved any of the rows, so their current cells are collected.
        let mut source_indexes = BTreeSet::new();
        let mut move_rows = |writer: &mut Writer, index, rows: &[EncodedRow]| {
            if !rows.is_empty() {
                source_indexes.extend(rows.iter().map(|row| writer.detach_slot(row.slot)));
                writer.append_to_cell(index, rows);
            }
        };
        for (cell, mut rows) in self.new_cells {
            rows.retain(is_present);
            if !rows.is_empty() {
                let index = writer.add_cell(cell);
                move_rows(writer, index, &rows);
            }
        }
        for (target, mut rows) in self.moves {
            rows.retain(is_present);
            if !rows.is_empty()
                && let Some(index) = writer.resolve_target(target, self.router.directory)
            {
                rows.truncate(writer.directory.get_cell(index).get_free_count());
                move_rows(writer, index, &rows);
            }
        }
        let has_moved_rows = !source_indexes.is_empty();
        if self.task != Task::ClusterOutliers && has_moved_rows {
            writer.edit_cell(self.cell_index, |cell| cell.header.is_open = false);
        }
        source_indexes.insert(self.cell_index);
        source_indexes
            .into_iter()
            .for_each(|index| writer.reclaim_space(index));
        has_moved_rows
    }
}
