//! All cells of a table at one time, with the arrays that rank them for a vector.

use std::sync::Arc;

use bytemuck::Zeroable;

use super::blob::prefetch_values;
use super::cell::{Cell, CellKind};
use super::encoding::SignTables;
use super::kernels::{CellSimd, SignBlock, run_kernel};
use super::lanes::{Lanes, map_lanes, reduce_max, select_lanes, select_max};
use super::layout::{LANE_COUNT, Layout};
use crate::kernels::{Kernel, iter_set_bits};

/// An insert compares the centroids that are within this many standard deviations of being the nearest.
const INSERT_BOUND_WIDTH: f32 = 1.5;
/// In groups. A group's codes are prefetched at half this distance.
const PREFETCH_DISTANCE: usize = 4;

/// The cells with `LANE_COUNT` consecutive indexes. The alignment keeps the reference counts, which
/// every write changes, out of the lines that searches read.
#[derive(Clone)]
#[repr(C, align(64))]
pub(super) struct Group {
    pub squared_norms: Lanes,
    pub code_scales: Lanes,
    pub squared_radii: Lanes,
    /// 0 unless the cell is routed.
    pub row_counts: Lanes,
    /// The routing codes, by plane and chunk.
    codes: Arc<[SignBlock]>,
    /// The open routed cells.
    open_mask: u32,
    pub cells: [Option<Arc<Cell>>; LANE_COUNT],
}

impl Group {
    pub fn new(layout: Layout) -> Self {
        Self {
            squared_norms: Lanes::default(),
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
        let code = cell.centroid.encode_routing_code(layout.routing_quantizer);
        for (block, signs) in Arc::make_mut(&mut self.codes).iter_mut().zip(&code.signs) {
            block.set_signs(lane, signs);
        }
        (self.squared_norms[lane], self.code_scales[lane]) = (code.squared_norm, code.scale);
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

    /// Estimates the products of a vector with the centroids.
    #[inline(always)]
    pub fn estimate_products(&self, simd: impl CellSimd, vector: &SignTables) -> Lanes {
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

/// An open routed cell, and a vector's squared distance from its centroid.
#[derive(Clone, Copy)]
pub(super) struct NearestCell {
    pub index: usize,
    pub squared_distance: f32,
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

    /// Returns the open routed cell other than `excluded_index` that is probably nearest to `vector`, if
    /// its squared distance is under `limit`.
    pub fn find_nearest_cell(
        &self,
        layout: Layout,
        vector: &[f32],
        excluded_index: Option<usize>,
        limit: f32,
    ) -> Option<NearestCell> {
        if !self.has_open_routed_cell() {
            return None;
        }
        let tables = SignTables::new(vector);
        run_kernel!(Kernel::get_fastest(), |simd| {
            let bounds = self.bound_scores(simd, layout, &tables, excluded_index);
            self.compare_centroids(simd, vector, bounds, limit)
        })
    }

    /// Lists about the `count` open routed cells other than `excluded_index` that are nearest to `vector`.
    pub fn list_near_cells(
        &self,
        layout: Layout,
        vector: &[f32],
        excluded_index: usize,
        count: usize,
    ) -> Vec<usize> {
        let tables = SignTables::new(vector);
        let bounds = run_kernel!(Kernel::get_fastest(), |simd| {
            self.bound_scores(simd, layout, &tables, Some(excluded_index))
        });
        let bounds = bounds.as_flattened();
        let mut indexes =
            Vec::from_iter((0..bounds.len()).filter(|&index| bounds[index] > f32::MIN));
        if indexes.len() > count {
            indexes.select_nth_unstable_by(count, |&a, &b| bounds[b].total_cmp(&bounds[a]));
            indexes.truncate(count);
        }
        indexes
    }

    /// Returns upper bounds of minus half the squared distances, and the minimum for excluded cells.
    #[inline(always)]
    fn bound_scores(
        &self,
        simd: impl CellSimd,
        layout: Layout,
        vector: &SignTables,
        excluded_index: Option<usize>,
    ) -> Vec<Lanes> {
        let error = INSERT_BOUND_WIDTH
            * layout.routing_quantizer.get_product_error()
            * vector.squared_norm.sqrt();
        let mut bounds = Vec::with_capacity(self.groups.len());
        for index in 0..self.groups.len() {
            let group = self.read_group(index);
            let products = group.estimate_products(simd, vector);
            let values = map_lanes(|lane| {
                products[lane] + error * group.code_scales[lane]
                    - 0.5 * (vector.squared_norm + group.squared_norms[lane])
            });
            bounds.push(select_lanes(group.open_mask, &values, f32::MIN));
        }
        if let Some(bound) = excluded_index.and_then(|at| bounds.as_flattened_mut().get_mut(at)) {
            *bound = f32::MIN;
        }
        bounds
    }

    #[inline(always)]
    fn compare_centroids(
        &self,
        simd: impl CellSimd,
        vector: &[f32],
        mut bounds: Vec<Lanes>,
        limit: f32,
    ) -> Option<NearestCell> {
        let mut maxima = [f32::MIN; LANE_COUNT];
        for bounds in &bounds {
            maxima = map_lanes(|lane| select_max(bounds[lane], maxima[lane]));
        }
        let (mut nearest, mut limit, mut indexes) = (None, limit, Vec::new());
        // The cell with the greatest bound comes first, because its distance excludes most others.
        for min_bound in [reduce_max(maxima).next_down().max(f32::MIN), f32::MIN] {
            let min_bound = min_bound.max(-0.5 * limit);
            indexes.clear();
            for (group_index, bounds) in bounds.iter().enumerate() {
                for lane in iter_set_bits(simd.find_greater_lanes(bounds, min_bound)) {
                    let index = group_index * LANE_COUNT + lane;
                    prefetch_values(std::slice::from_ref(&self.get_cell(index).centroid));
                    indexes.push(index);
                }
            }
            for (rank, &index) in indexes.iter().enumerate() {
                if let Some(&later) = indexes.get(rank + PREFETCH_DISTANCE) {
                    prefetch_values(self.get_cell(later).centroid.get_components());
                }
                let bound = std::mem::replace(&mut bounds.as_flattened_mut()[index], f32::MIN);
                if bound <= -0.5 * limit {
                    continue;
                }
                let squared_distance =
                    (self.get_cell(index).centroid).compute_squared_distance(vector);
                if squared_distance < limit {
                    limit = squared_distance;
                    nearest = Some(NearestCell {
                        index,
                        squared_distance,
                    });
                }
            }
        }
        nearest
    }
}
