//! Finds the cells whose centroids are near a vector, to assign rows to them.
//!
//! Centroids pass three stages, like the rows of a search: the leading signs of the routing code, the whole
//! code, and the centroid itself. A wrong choice costs only speed (journal 1922).

use std::sync::Arc;

use super::blob::{prefetch_line, prefetch_values};
use super::directory::{Directory, Group};
use super::encoding::SignTables;
use super::kernels::{CellSimd, run_kernel};
use super::lanes::{Lanes, map_lanes, reduce_max, select_lanes, select_max};
use super::layout::{LANE_COUNT, Layout};
use crate::kernels::{Kernel, iter_set_bits};

/// A centroid passes a stage if it is within this many standard deviations of being the nearest.
const SIGN_BOUND_WIDTH: f32 = 2.0;
const CODE_BOUND_WIDTH: f32 = 1.5;
/// In groups. A group's signs are prefetched at half this distance.
const PREFETCH_DISTANCE: usize = 12;
const GROUPS_PER_STEP: usize = 32;
/// The size of a [`Neighborhood`].
const NEIGHBOR_COUNT: usize = 512;

/// An open routed cell, and a vector's squared distance from its centroid.
#[derive(Clone, Copy)]
pub(super) struct NearestCell {
    pub index: usize,
    pub squared_distance: f32,
}

/// Converts upper bounds of the products to those of minus half the squared distances. The lanes that
/// `mask` lacks get the minimum.
#[inline(always)]
fn bound_scores(group: &Group, vector: &SignTables, products: Lanes, mask: u32) -> Lanes {
    let bounds =
        map_lanes(|lane| products[lane] - 0.5 * (vector.squared_norm + group.squared_norms[lane]));
    select_lanes(mask, &bounds, f32::MIN)
}

#[inline(always)]
fn bound_scores_by_codes(
    simd: impl CellSimd,
    layout: Layout,
    group: &Group,
    vector: &SignTables,
) -> Lanes {
    let error = CODE_BOUND_WIDTH
        * layout.routing_quantizer.get_product_error()
        * vector.squared_norm.sqrt();
    let estimates = group.get_routes().estimate_products(simd, vector);
    let products = map_lanes(|lane| estimates[lane] + error * group.code_scales[lane]);
    bound_scores(group, vector, products, group.open_mask)
}

impl Directory {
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
            let mut bounds = Vec::with_capacity(self.groups.len());
            self.visit_sign_bounds(
                simd,
                layout,
                &tables,
                excluded_index,
                #[inline(always)]
                |_, lanes| bounds.push(lanes),
            );
            let mut comparison = Comparison::new(self, vector, limit);
            // The cell with the greatest bound comes first, because its distance excludes most others.
            if let Some(index) = find_greatest_value(simd, &bounds) {
                comparison.compare_cell(
                    std::mem::replace(&mut bounds.as_flattened_mut()[index], f32::MIN),
                    index,
                );
            }
            let mut candidates =
                self.list_candidates(simd, layout, &tables, &bounds, -0.5 * comparison.limit);
            comparison.compare_cells(&mut candidates);
            comparison.nearest
        })
    }

    /// Returns an open routed cell other than `excluded_index` that is about as near to `vector` as the
    /// nearest. It compares only the centroid with the best leading signs in each lane of the groups.
    pub fn find_near_cell(
        &self,
        layout: Layout,
        vector: &[f32],
        excluded_index: Option<usize>,
    ) -> Option<NearestCell> {
        let tables = SignTables::new(vector);
        run_kernel!(Kernel::get_fastest(), |simd| {
            let (mut maxima, mut group_indexes) = ([f32::MIN; LANE_COUNT], [0; LANE_COUNT]);
            self.visit_sign_bounds(
                simd,
                layout,
                &tables,
                excluded_index,
                #[inline(always)]
                |index, bounds| {
                    let old_indexes = group_indexes;
                    group_indexes = map_lanes(|lane| {
                        if bounds[lane] > maxima[lane] {
                            index as u32
                        } else {
                            old_indexes[lane]
                        }
                    });
                    maxima = map_lanes(|lane| select_max(bounds[lane], maxima[lane]));
                },
            );
            let (maxima, group_indexes) = std::hint::black_box((maxima, group_indexes));
            let mut candidates = Vec::with_capacity(LANE_COUNT);
            for lane in iter_set_bits(simd.find_greater_lanes(&maxima, f32::MIN)) {
                let index = group_indexes[lane] as usize * LANE_COUNT + lane;
                prefetch_line(&self.get_cell(index).centroid);
                candidates.push((maxima[lane], index));
            }
            let mut comparison = Comparison::new(self, vector, f32::MAX);
            comparison.compare_cells(&mut candidates);
            comparison.nearest
        })
    }

    /// Passes the index of each group and the bounds from its leading signs to `visit`.
    #[inline(always)]
    fn visit_sign_bounds(
        &self,
        simd: impl CellSimd,
        layout: Layout,
        vector: &SignTables,
        excluded_index: Option<usize>,
        mut visit: impl FnMut(usize, Lanes),
    ) {
        let error = SIGN_BOUND_WIDTH * layout.get_sketch_error() * vector.squared_norm.sqrt();
        let (excluded_index, mut sums) = (
            excluded_index.unwrap_or(usize::MAX),
            [[0; LANE_COUNT]; GROUPS_PER_STEP],
        );
        for start in (0..self.groups.len()).step_by(GROUPS_PER_STEP) {
            // One loop would be a dependency chain longer than the CPU's instruction window. A constant
            // lets the compiler unroll the common layouts.
            match layout.sketch_chunk_count {
                1 => self.sum_leading_signs(simd, 1, vector, start, &mut sums),
                2 => self.sum_leading_signs(simd, 2, vector, start, &mut sums),
                count => self.sum_leading_signs(simd, count, vector, start, &mut sums),
            }
            for ((sums, group), index) in sums.iter().zip(&self.groups[start..]).zip(start..) {
                let products = map_lanes(|lane| {
                    (sums[lane] as f32 * vector.step + error) * group.sign_scales[lane]
                });
                let excluded_mask = u32::from(index == excluded_index / LANE_COUNT)
                    << (excluded_index % LANE_COUNT);
                visit(
                    index,
                    bound_scores(group, vector, products, group.open_mask & !excluded_mask),
                );
            }
        }
    }

    /// Sets `sums` to those of the groups from `start` on.
    #[inline(always)]
    fn sum_leading_signs(
        &self,
        simd: impl CellSimd,
        chunk_count: usize,
        vector: &SignTables,
        start: usize,
        sums: &mut [[i32; LANE_COUNT]],
    ) {
        let (groups, tables) = (&self.groups[start..], &vector.tables[..chunk_count]);
        for (index, (sums, group)) in sums.iter_mut().zip(groups).enumerate() {
            if let Some(later) = groups.get(index + PREFETCH_DISTANCE) {
                later.prefetch_sign_fields();
            }
            if let Some(later) = groups.get(index + PREFETCH_DISTANCE / 2) {
                prefetch_values(&later.codes[..chunk_count]);
            }
            *sums = simd.sum_signs(&group.codes[..chunk_count], tables);
        }
    }

    /// Lists the bound from the whole code and the index of each cell for which that bound and the one in
    /// `sign_bounds` exceed `min_score`.
    #[inline(always)]
    fn list_candidates(
        &self,
        simd: impl CellSimd,
        layout: Layout,
        vector: &SignTables,
        sign_bounds: &[Lanes],
        min_score: f32,
    ) -> Vec<(f32, usize)> {
        let (mut groups, mut candidates) = (Vec::new(), Vec::new());
        for (index, (bounds, group)) in sign_bounds.iter().zip(&self.groups).enumerate() {
            let mask = simd.find_greater_lanes(bounds, min_score);
            if mask != 0 {
                prefetch_values(&group.codes);
                groups.push((group, index * LANE_COUNT, mask));
            }
        }
        for (group, first_index, mask) in groups {
            let bounds = bound_scores_by_codes(simd, layout, group, vector);
            for lane in iter_set_bits(mask & simd.find_greater_lanes(&bounds, min_score)) {
                prefetch_values(std::slice::from_ref(
                    &self.get_cell(first_index + lane).centroid,
                ));
                candidates.push((bounds[lane], first_index + lane));
            }
        }
        candidates
    }

    /// Lists about the `count` open routed cells other than `excluded_index` that are nearest to `vector`.
    pub fn list_near_cells(
        &self,
        layout: Layout,
        vector: &[f32],
        excluded_index: usize,
        count: usize,
    ) -> Vec<usize> {
        let (tables, mut bounds) = (
            SignTables::new(vector),
            Vec::with_capacity(self.groups.len()),
        );
        run_kernel!(
            Kernel::get_fastest(),
            |simd| for index in 0..self.groups.len() {
                bounds.push(bound_scores_by_codes(
                    simd,
                    layout,
                    self.read_group(index),
                    &tables,
                ));
            }
        );
        let bounds = bounds.as_flattened();
        let is_candidate = |&index: &usize| bounds[index] > f32::MIN && index != excluded_index;
        let mut indexes = Vec::from_iter((0..bounds.len()).filter(is_candidate));
        if indexes.len() > count {
            indexes.select_nth_unstable_by(count, |&a, &b| bounds[b].total_cmp(&bounds[a]));
            indexes.truncate(count);
        }
        indexes
    }
}

/// Returns the index of the greatest of `values`, if that exceeds the minimum.
#[inline(always)]
fn find_greatest_value(simd: impl CellSimd, values: &[Lanes]) -> Option<usize> {
    let mut maxima = [f32::MIN; LANE_COUNT];
    for values in values {
        maxima = map_lanes(|lane| select_max(values[lane], maxima[lane]));
    }
    let limit = reduce_max(maxima).next_down().max(f32::MIN);
    for (index, values) in values.iter().enumerate() {
        if let Some(lane) = iter_set_bits(simd.find_greater_lanes(values, limit)).next() {
            return Some(index * LANE_COUNT + lane);
        }
    }
    None
}

/// Keeps the nearest of the centroids that it compares with `vector`.
struct Comparison<'a> {
    directory: &'a Directory,
    vector: &'a [f32],
    /// The squared distance that a centroid must be under.
    limit: f32,
    nearest: Option<NearestCell>,
}

impl<'a> Comparison<'a> {
    fn new(directory: &'a Directory, vector: &'a [f32], limit: f32) -> Self {
        Self {
            directory,
            vector,
            limit,
            nearest: None,
        }
    }

    /// `candidates` are bounds of scores, and cell indexes. The greatest bound comes first.
    #[inline(always)]
    fn compare_cells(&mut self, candidates: &mut [(f32, usize)]) {
        if !candidates.is_empty() {
            candidates.select_nth_unstable_by(0, |a, b| b.0.total_cmp(&a.0));
        }
        for &(_, index) in &*candidates {
            prefetch_values(self.directory.get_cell(index).centroid.get_components());
        }
        for &(bound, index) in &*candidates {
            self.compare_cell(bound, index);
        }
    }

    #[inline(always)]
    fn compare_cell(&mut self, score_bound: f32, index: usize) {
        if score_bound > -0.5 * self.limit {
            let squared_distance =
                (self.directory.get_cell(index).centroid).compute_squared_distance(self.vector);
            if squared_distance < self.limit {
                self.limit = squared_distance;
                self.nearest = Some(NearestCell {
                    index,
                    squared_distance,
                });
            }
        }
    }
}

/// The open routed cells around one cell. Its rows search only these, at a cost that does not depend on
/// the size of the table.
pub(super) struct Neighborhood {
    layout: Layout,
    /// Has only `groups`.
    directory: Directory,
    /// The index in the table of each of its cells.
    cell_indexes: Vec<usize>,
}

impl Neighborhood {
    pub fn new(layout: Layout, source: &Directory, cell_index: usize) -> Self {
        let centroid = source.get_cell(cell_index).centroid.decode_vector();
        let cell_indexes = source.list_near_cells(layout, &centroid, cell_index, NEIGHBOR_COUNT);
        let create_group = |indexes: &[usize]| {
            let mut group = Group::new(layout);
            for (lane, index) in indexes.iter().enumerate() {
                group.copy_lane(lane, &source.groups[index / LANE_COUNT], index % LANE_COUNT);
            }
            Arc::new(group)
        };
        Self {
            layout,
            directory: Directory {
                groups: cell_indexes.chunks(LANE_COUNT).map(create_group).collect(),
                ..Directory::default()
            },
            cell_indexes,
        }
    }

    /// Like [`Directory::find_nearest_cell`].
    pub fn find_nearest_cell(&self, vector: &[f32], limit: f32) -> Option<NearestCell> {
        let nearest = (self.directory).find_nearest_cell(self.layout, vector, None, limit)?;
        Some(NearestCell {
            index: self.cell_indexes[nearest.index],
            ..nearest
        })
    }
}
