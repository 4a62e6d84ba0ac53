//! What a search knows about the cells that it scans.

use super::query::{CellErrors, EncodedQuery};
use crate::cells::blob::prefetch_values;
use crate::cells::cell::{Cell, CellKind};
use crate::cells::directory::Directory;
use crate::cells::kernels::vectorize;
use crate::cells::layout::LANE_COUNT;
use crate::metric::Metric;

/// The cells whose headers, and then centroids, are loaded together.
const CELLS_PER_STEP: usize = 32;
/// One cell in this many, and at least `MIN_NEAR_CELL_COUNT`, precede the others.
const CELLS_PER_NEAR_CELL: usize = 16;
const MIN_NEAR_CELL_COUNT: usize = 8;

pub(super) struct Visit<'a> {
    pub cell: &'a Cell,
    pub cell_index: usize,
    pub centroid_score: f32,
    pub errors: CellErrors,
    /// The mean score of the cell's rows.
    mean: f32,
}

impl<'a> Visit<'a> {
    #[inline(always)]
    fn new(directory: &'a Directory, query: &EncodedQuery, cell_index: usize) -> Self {
        let cell = directory.get_cell(cell_index);
        let (centroid_score, mean) = if query.layout.metric == Metric::Dot {
            let score = cell.centroid.multiply_vector(&query.values);
            (score, score)
        } else {
            let score = -0.5 * cell.centroid.compute_squared_distance(&query.values);
            (score, score - 0.5 * cell.header.squared_radius)
        };
        let squared_norm = f32::from(cell.header.kind == CellKind::Routed)
            * directory.groups[cell_index / LANE_COUNT].squared_norms[cell_index % LANE_COUNT];
        Self {
            cell,
            cell_index,
            centroid_score,
            errors: query.compute_errors(cell, centroid_score, squared_norm),
            mean,
        }
    }
}

/// Returns a visit for each of `cell_indexes`. The nearest come first, because their rows exclude most
/// others. The rest keep their order, which is that of their packed sketches.
pub(super) fn list_visits<'a>(
    directory: &'a Directory,
    query: &EncodedQuery,
    cell_indexes: &[usize],
) -> Vec<Visit<'a>> {
    let mut visits = Vec::with_capacity(cell_indexes.len());
    vectorize!(for indexes in cell_indexes.chunks(CELLS_PER_STEP) {
        raftvec_priority::yield_if_due();
        for &index in indexes {
            prefetch_values(std::slice::from_ref(directory.get_cell(index)));
        }
        for &index in indexes {
            prefetch_values(directory.get_cell(index).centroid.get_components());
        }
        for &index in indexes {
            visits.push(Visit::new(directory, query, index));
        }
    });
    let near_count = MIN_NEAR_CELL_COUNT.max(visits.len() / CELLS_PER_NEAR_CELL);
    let mut rest = Vec::new();
    if near_count < visits.len() {
        let mut means = Vec::from_iter(visits.iter().map(|visit| visit.mean));
        let min_mean = *means
            .select_nth_unstable_by(near_count, |a, b| b.total_cmp(a))
            .1;
        rest.reserve(visits.len());
        rest.extend(visits.extract_if(.., |visit| visit.mean <= min_mean));
    }
    visits.sort_unstable_by(|a, b| b.mean.total_cmp(&a.mean));
    visits.append(&mut rest);
    visits
}
