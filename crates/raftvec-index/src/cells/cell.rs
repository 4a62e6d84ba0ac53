//! The rows around one centroid.

use serde::{Deserialize, Serialize};

use super::block::Block;
use super::encoding::{Centroid, EncodedRow};
use super::layout::{
    BATCHES_PER_CELL, LANE_COUNT, Layout, MAX_CELL_ROW_COUNT, MAX_TAIL_ROW_COUNT, SPLIT_ROW_COUNT,
};
use crate::kernels::iter_set_bits;

/// The position of each block's first row: that of the base, and that of the tail.
pub(super) const BLOCK_STARTS: [usize; 2] = [0, MAX_CELL_ROW_COUNT];
/// The overflow cell's rows are clustered once it has this many.
const MAX_OVERFLOW_ROW_COUNT: usize = 256;
/// A cell is rebuilt after this many appends and removals per row that it was built from, plus
/// `MIN_CHANGE_COUNT`. That is one replacement of all rows, so its centroid follows a drift.
const CHANGES_PER_BUILT_ROW: u32 = 2;
const MIN_CHANGE_COUNT: u32 = 16;
/// A cell is merged into its neighbors if it has fewer rows, and has lost half of those it was built from.
const MERGE_ROW_COUNT: usize = 64;
/// A cell is compacted if it has a dead row for this many live ones.
const LIVE_ROWS_PER_DEAD_ROW: usize = 3;

/// A bit for each position of a cell.
pub(super) type PositionSet = [u16; BATCHES_PER_CELL];

pub(super) fn iter_positions(set: &PositionSet) -> impl Iterator<Item = usize> {
    let batches = set.iter().zip((0..).step_by(LANE_COUNT));
    batches.flat_map(|(&mask, start)| iter_set_bits(mask.into()).map(move |lane| start + lane))
}

#[inline(always)]
pub(super) fn insert_position(set: &mut PositionSet, position: usize) {
    set[position / LANE_COUNT] |= 1 << (position % LANE_COUNT);
}

pub(super) fn contains_position(set: &PositionSet, position: usize) -> bool {
    set[position / LANE_COUNT] >> (position % LANE_COUNT) & 1 == 1
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum CellKind {
    /// A search scans it if its centroid is near enough.
    Routed,
    /// Holds rows that are far from every centroid, or that were appended without routing. Its centroid
    /// is the origin, and every search scans it.
    Overflow,
    /// Holds blank rows, whose vectors are too large to encode. Every search reads their originals.
    Exact,
}

/// The maintenance that a cell needs. That of the first variants is more urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Task {
    /// Gives the overflow cell's rows cells of their own.
    ClusterOutliers,
    /// Replaces the cell with one or two cells around new centroids.
    Rebuild,
    /// Moves the rows of a cell that has shrunk to other cells. Many outliers among them stay together.
    Merge,
    /// Moves the rows of a closed cell to other cells.
    Drain,
}

/// The fields of a cell that are saved as they are.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct CellHeader {
    pub kind: CellKind,
    /// A closed cell gets no further rows. It was full or was replaced, and waits to be drained.
    pub is_open: bool,
    /// A running mean of the rows' squared distances from the centroid.
    pub squared_radius: f32,
    /// A row at a greater squared distance is an outlier.
    pub outlier_limit: f32,
    /// The number of rows that the cell was built with. It is 0 if the centroid is that of a full cell,
    /// whose rows it waits for.
    pub built_count: u32,
    /// The appends and removals since then. Moves by maintenance do not count, so that it ends.
    pub change_count: u32,
}

impl CellHeader {
    pub fn new(kind: CellKind, outlier_limit: f32, built_count: usize) -> Self {
        Self {
            kind,
            is_open: true,
            squared_radius: 0.0,
            outlier_limit,
            built_count: built_count as u32,
            change_count: 0,
        }
    }
}

/// Clones share the centroid and the blocks.
#[derive(Clone)]
#[repr(align(64))]
pub(super) struct Cell {
    pub header: CellHeader,
    pub centroid: Centroid,
    /// The base and the tail.
    pub blocks: [Block; 2],
    pub live: PositionSet,
    /// The size of `live`.
    pub row_count: usize,
}

impl Cell {
    pub fn new(header: CellHeader, centroid: Centroid) -> Self {
        Self {
            header,
            centroid,
            blocks: [Block::new_empty(), Block::new_empty()],
            live: PositionSet::default(),
            row_count: 0,
        }
    }

    /// Returns the block of `position`, and the offset in it.
    #[inline(always)]
    pub fn locate_position(&self, position: usize) -> (&Block, usize) {
        let index = usize::from(position >= BLOCK_STARTS[1]);
        (&self.blocks[index], position - BLOCK_STARTS[index])
    }

    #[inline(always)]
    pub fn get_slot(&self, layout: Layout, position: usize) -> &u32 {
        let (block, offset) = self.locate_position(position);
        &block.get_slots(layout).as_flattened()[offset]
    }

    pub fn iter_slots(&self, layout: Layout) -> impl Iterator<Item = u32> {
        iter_positions(&self.live).map(move |position| *self.get_slot(layout, position))
    }

    pub fn get_free_count(&self) -> usize {
        MAX_CELL_ROW_COUNT - self.row_count
    }

    pub fn get_memory_bytes(&self) -> usize {
        let blobs = self.blocks.iter().map(|block| &block.blob);
        let blobs = blobs.chain([&self.centroid.components]);
        let blob_bytes: usize = blobs.map(|blob| blob.get_memory_bytes()).sum();
        align_of::<Self>() + size_of::<Self>() + blob_bytes
    }

    pub fn find_due_task(&self) -> Option<Task> {
        let CellHeader {
            built_count,
            change_count,
            ..
        } = self.header;
        let is_outdated = built_count > 0
            && change_count.saturating_sub(MIN_CHANGE_COUNT) / CHANGES_PER_BUILT_ROW >= built_count;
        let has_shrunk = change_count > 0 && self.row_count <= built_count as usize / 2;
        match self.header.kind {
            CellKind::Exact => None,
            _ if !self.header.is_open => Some(Task::Drain),
            CellKind::Overflow => {
                (self.row_count >= MAX_OVERFLOW_ROW_COUNT).then_some(Task::ClusterOutliers)
            }
            CellKind::Routed if has_shrunk && self.row_count < MERGE_ROW_COUNT => Some(Task::Merge),
            CellKind::Routed => {
                (is_outdated || self.row_count >= SPLIT_ROW_COUNT).then_some(Task::Rebuild)
            }
        }
    }

    pub fn record_changes(&mut self, count: usize) {
        self.header.change_count = self.header.change_count.saturating_add(count as u32);
    }

    /// `position` is live.
    pub fn remove_position(&mut self, position: usize) {
        self.live[position / LANE_COUNT] &= !(1 << (position % LANE_COUNT));
        self.row_count -= 1;
    }

    pub fn needs_compaction(&self) -> bool {
        let dead_count = self.blocks[0].row_count + self.blocks[1].row_count - self.row_count;
        dead_count >= LANE_COUNT.max(self.row_count / LIVE_ROWS_PER_DEAD_ROW)
    }

    /// Returns whether appending `row_count` rows changes the positions of other rows.
    pub fn needs_merge(&self, row_count: usize) -> bool {
        self.blocks[1].row_count + row_count > MAX_TAIL_ROW_COUNT
    }

    /// Adds up to `get_free_count` rows. Passes each slot that gets a position to `set_position`.
    pub fn append_rows(
        &mut self,
        layout: Layout,
        rows: &[EncodedRow],
        mut set_position: impl FnMut(u32, usize),
    ) {
        for (row, count) in rows.iter().zip(self.row_count + 1..) {
            let mean = &mut self.header.squared_radius;
            *mean += (row.squared_radius - *mean) / count as f32;
        }
        if self.needs_merge(rows.len()) {
            return self.merge_blocks(layout, rows, set_position);
        }
        let old_count = self.blocks[1].row_count;
        self.blocks[1] = self.blocks[1].copy_resized(layout, old_count + rows.len(), |block| {
            for (row, offset) in rows.iter().zip(old_count..) {
                block.write_row(offset, row);
                insert_position(&mut self.live, BLOCK_STARTS[1] + offset);
                set_position(row.slot, BLOCK_STARTS[1] + offset);
            }
        });
        self.row_count += rows.len();
    }

    /// Replaces both blocks with a base of the live rows and `new_rows`. Most of the old base's rows keep
    /// their positions, and the others fill its gaps.
    pub fn merge_blocks(
        &mut self,
        layout: Layout,
        new_rows: &[EncodedRow],
        mut set_position: impl FnMut(u32, usize),
    ) {
        let row_count = self.row_count + new_rows.len();
        let moved_positions = iter_positions(&self.live).filter(|&position| position >= row_count);
        let moved_rows = Vec::from_iter(moved_positions.map(|position| {
            let (block, offset) = self.locate_position(position);
            block.read_row(layout, offset)
        }));
        let base = self.blocks[0].copy_resized(layout, row_count, |block| {
            let gaps = (0..row_count).filter(|&position| !contains_position(&self.live, position));
            for (position, row) in gaps.zip(moved_rows.iter().chain(new_rows)) {
                block.write_row(position, row);
                set_position(row.slot, position);
            }
        });
        self.blocks = [base, Block::new_empty()];
        self.live = PositionSet::default();
        (0..row_count).for_each(|position| insert_position(&mut self.live, position));
        self.row_count = row_count;
    }
}
