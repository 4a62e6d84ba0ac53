//! Finds the rows of other cells that belong to a new centroid.
//!
//! The first rows of a new topic enter the old cells around it. Once the topic has cells of its own, its
//! queries stop among those, and no statistic of an old cell reveals such *strays* (journal 1401).

use super::cell::{Cell, iter_positions};
use super::directory::Directory;
use super::encoding::{ByteVector, Centroid, split_code};
use super::kernels::{CellSimd, run_kernel, vectorize};
use super::layout::Layout;
use crate::kernels::Kernel;

/// The nearest cells that are examined.
const NEIGHBOR_COUNT: usize = 48;
/// A stray is within this share of its squared distance from its own centroid.
pub(super) const MAX_STRAY_DISTANCE_SHARE: f32 = 0.85;

pub(super) struct Stray {
    pub slot: u32,
    pub cell_index: usize,
    /// The estimated squared distance from the new centroid, over that from its own.
    distance_share: f32,
}

/// Lists up to `max_count` rows that their codes show to be strays, from other cells than `excluded_index`.
pub(super) fn find_strays(
    layout: Layout,
    directory: &Directory,
    centroid: &Centroid,
    excluded_index: usize,
    max_count: usize,
) -> Vec<Stray> {
    let (vector, mut strays) = (centroid.decode_vector(), Vec::new());
    for index in directory.list_near_cells(layout, &vector, excluded_index, NEIGHBOR_COUNT) {
        raftvec_priority::yield_if_due();
        let cell = directory.get_cell(index);
        let mut offset = cell.centroid.decode_vector();
        vectorize!(for (component, target) in offset.iter_mut().zip(&vector) {
            *component = target - *component;
        });
        let offset = ByteVector::new(layout, &offset);
        run_kernel!(Kernel::get_fastest(), |simd| {
            add_strays(simd, layout, (index, cell), &offset, &mut strays);
        });
    }
    strays.sort_unstable_by(|a, b| a.distance_share.total_cmp(&b.distance_share));
    strays.truncate(max_count);
    strays
}

/// `offset` leads from the cell's centroid to the new one.
#[inline(always)]
fn add_strays(
    simd: impl CellSimd,
    layout: Layout,
    (cell_index, cell): (usize, &Cell),
    offset: &ByteVector,
    strays: &mut Vec<Stray>,
) {
    let norm_per_scale = layout.row_quantizer.get_norm_per_scale(layout.dimension);
    for position in iter_positions(&cell.live) {
        let (block, row_offset) = cell.locate_position(position);
        let (scale, _, levels) = split_code(block.get_code(layout, row_offset));
        let gain = 2.0 * scale * offset.multiply_levels(simd, levels) - offset.squared_norm;
        let distance_share = 1.0 - gain / (scale * norm_per_scale).powi(2);
        if distance_share < MAX_STRAY_DISTANCE_SHARE {
            strays.push(Stray {
                slot: *cell.get_slot(layout, position),
                cell_index,
                distance_share,
            });
        }
    }
}
