//! All cells of a table at one time, with the arrays that rank them for a vector.

use std::sync::Arc;

use bytemuck::Zeroable;

use super::blob::{prefetch_line, prefetch_values};
use super::cell::{Cell, CellKind};
use super::encoding::SignTables;
use super::kernels::{CellSimd, SignBlock};
use super::lanes::{Lanes, map_lanes};
use super::layout::{LANE_COUNT, Layout};

/// In groups. A group's codes are prefetched at half this distance.
const PREFETCH_DISTANCE: usize = 8;

/// The cells with `LANE_COUNT` consecutive indexes. The alignment keeps the reference counts, which
/// every write changes, out of the lines that searches read.
#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct Group {
    pub squared_norms: Lanes,
    /// For the leading signs of the routing codes, as many as a sketch has.
    pub sign_scales: Lanes,
    pub code_scales: Lanes,
    pub squared_radii: Lanes,
    /// 0 unless the cell is routed.
    pub row_counts: Lanes,
    /// The routing codes, by plane and chunk.
    pub codes: Arc<[SignBlock]>,
    /// The open routed cells.
    pub open_mask: u32,
    pub cells: [Option<Arc<Cell>>; LANE_COUNT],
}

impl Group {
    pub fn new(layout: Layout) -> Self {
        Self {
            squared_norms: Lanes::default(),
            sign_scales: Lanes::default(),
            code_scales: Lanes::default(),
            squared_radii: Lanes::default(),
            row_counts: Lanes::default(),
            codes: vec![SignBlock::zeroed(); layout.get_routing_block_count()].into(),
            open_mask: 0,
            cells: Default::default(),
        }
    }

    /// Sets the routing code of `lane` to that of `cell`.
    pub fn set_centroid(&mut self, layout: Layout, lane: usize, cell: &Cell) {
        let code = cell.centroid.encode_routing_code(layout);
        for (block, signs) in Arc::make_mut(&mut self.codes).iter_mut().zip(&code.signs) {
            block.set_signs(lane, signs);
        }
        (self.squared_norms[lane], self.code_scales[lane]) = (code.squared_norm, code.scale);
        self.sign_scales[lane] = code.sign_scale;
    }

    pub fn copy_lane(&mut self, lane: usize, source: &Self, source_lane: usize) {
        for (block, source) in Arc::make_mut(&mut self.codes)
            .iter_mut()
            .zip(&*source.codes)
        {
            block.set_signs(lane, &source.get_signs(source_lane));
        }
        self.squared_norms[lane] = source.squared_norms[source_lane];
        self.sign_scales[lane] = source.sign_scales[source_lane];
        self.code_scales[lane] = source.code_scales[source_lane];
        self.cells[lane] = source.cells[source_lane].clone();
        self.update_lane(lane);
    }

    /// Starts loading the fields that an estimate from the leading signs needs.
    #[inline(always)]
    pub fn prefetch_sign_fields(&self) {
        prefetch_line(&self.codes);
        prefetch_line(&self.squared_norms);
        prefetch_line(&self.sign_scales);
    }

    /// Must follow every change of a cell.
    pub fn update_lane(&mut self, lane: usize) {
        let cell = self.cells[lane].as_deref();
        let cell = cell.filter(|cell| cell.header.kind == CellKind::Routed);
        let is_open = cell.is_some_and(|cell| cell.header.is_open);
        self.row_counts[lane] = cell.map_or(0.0, |cell| cell.row_count as f32);
        self.squared_radii[lane] = cell.map_or(0.0, |cell| cell.header.squared_radius);
        self.open_mask = self.open_mask & !(1 << lane) | u32::from(is_open) << lane;
    }

    pub fn get_memory_bytes(&self) -> usize {
        2 * align_of::<Self>() + size_of::<Self>() + size_of_val(&*self.codes)
    }

    #[inline(always)]
    pub fn get_routes(&self) -> GroupRoutes<'_> {
        GroupRoutes {
            squared_norms: &self.squared_norms,
            code_scales: &self.code_scales,
            squared_radii: &self.squared_radii,
            row_counts: &self.row_counts,
            codes: &self.codes,
        }
    }
}

/// The fields of a [`Group`] that rank its cells for a query.
#[derive(Clone, Copy)]
pub(super) struct GroupRoutes<'a> {
    pub squared_norms: &'a Lanes,
    pub code_scales: &'a Lanes,
    pub squared_radii: &'a Lanes,
    pub row_counts: &'a Lanes,
    pub codes: &'a [SignBlock],
}

impl GroupRoutes<'_> {
    /// Estimates the products of a vector with the centroids.
    #[inline(always)]
    pub fn estimate_products(self, simd: impl CellSimd, vector: &SignTables) -> Lanes {
        let mut sums = [0i32; LANE_COUNT];
        for plane in self.codes.chunks_exact(vector.tables.len()) {
            let terms = simd.sum_signs(plane, &vector.tables);
            sums = map_lanes(|lane| (sums[lane] << 1).wrapping_add(terms[lane]));
        }
        map_lanes(|lane| sums[lane] as f32 * vector.step * self.code_scales[lane])
    }
}

/// Clones share the groups.
#[derive(Clone, Default)]
pub(super) struct Directory {
    pub groups: Vec<Arc<Group>>,
    /// For each group, a positive number that every change of it increases.
    pub group_revisions: Vec<u64>,
    /// The indexes of the cells that are not routed, oldest first.
    pub unrouted_indexes: Vec<usize>,
    pub totals: Totals,
    /// The revision of the locations that match these cells.
    pub location_revision: u64,
}

/// Sums over the cells.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Totals {
    pub cell_count: usize,
    pub row_count: usize,
    /// The rows of closed cells that are due to be drained.
    pub backlog_count: usize,
    pub memory_bytes: usize,
}

impl Totals {
    /// Adds the summands of `cell` if `sign` is 1, and subtracts them if it is -1.
    pub fn add_cell(&mut self, cell: &Cell, sign: isize) {
        let is_backlog = !cell.header.is_open && cell.header.kind != CellKind::Exact;
        for (total, summand) in [
            (&mut self.cell_count, 1),
            (&mut self.row_count, cell.row_count),
            (
                &mut self.backlog_count,
                usize::from(is_backlog) * cell.row_count,
            ),
            (&mut self.memory_bytes, cell.get_memory_bytes()),
        ] {
            *total = total.strict_add_signed(sign * summand as isize);
        }
    }
}

impl Directory {
    #[inline(always)]
    pub fn find_cell(&self, index: usize) -> Option<&Cell> {
        self.groups.get(index / LANE_COUNT)?.cells[index % LANE_COUNT].as_deref()
    }

    #[inline(always)]
    pub fn get_cell(&self, index: usize) -> &Cell {
        self.find_cell(index).expect("the cell index is in use")
    }

    pub fn iter_cells(&self) -> impl Iterator<Item = (usize, &Cell)> {
        let cells = self.groups.iter().flat_map(|group| &group.cells);
        (cells.enumerate()).filter_map(|(index, cell)| Some((index, cell.as_deref()?)))
    }

    pub fn list_routed_cells(&self) -> Vec<usize> {
        for group in &self.groups {
            prefetch_values(std::slice::from_ref(&**group));
        }
        let counts = self.groups.iter().flat_map(|group| &group.row_counts);
        let mut indexes = Vec::with_capacity(self.totals.cell_count);
        indexes.extend(
            (counts.enumerate()).filter_map(|(index, &count)| (count > 0.0).then_some(index)),
        );
        indexes
    }

    pub fn has_open_routed_cell(&self) -> bool {
        self.groups.iter().any(|group| group.open_mask != 0)
    }

    /// Returns the group with `index`, and prefetches later ones.
    #[inline(always)]
    pub fn read_group(&self, index: usize) -> &Group {
        if let Some(group) = self.groups.get(index + PREFETCH_DISTANCE) {
            prefetch_values(std::slice::from_ref(&**group));
        }
        if let Some(group) = self.groups.get(index + PREFETCH_DISTANCE / 2) {
            prefetch_values(&group.codes);
        }
        &self.groups[index]
    }
}
