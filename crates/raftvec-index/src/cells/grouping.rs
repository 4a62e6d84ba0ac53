//! Divides the cells into a few groups by k-means on their centroids, and samples each group's rows.

use rand::prelude::*;

use super::cell::{Cell, CellKind, iter_positions};
use super::index::CellIndex;
use super::kernels::vectorize;
use super::lanes::compute_squared_distance;

/// A larger table is represented by a random sample of its cells.
const MAX_CELL_COUNT: usize = 2048;
/// The centroid of a smaller cell is mostly noise, and would attract a seed.
const MIN_CELL_ROW_COUNT: usize = 32;
const ITERATION_COUNT: usize = 2;

/// Cells with similar centroids.
pub(crate) struct CellGroup {
    /// The rows of its sampled cells.
    pub row_count: usize,
    /// Distinct slots, in random order.
    pub sampled_slots: Vec<u32>,
}

impl CellIndex {
    /// Returns at most `group_count` groups, each with at most `sample_size` slots.
    pub(crate) fn group_cells(
        &self,
        group_count: usize,
        sample_size: usize,
        rng: &mut SmallRng,
    ) -> Vec<CellGroup> {
        let partition = self.get_partition();
        let directory = partition.capture().directory;
        let mut cells = Vec::from_iter(directory.iter_cells().map(|(_, cell)| cell));
        cells.retain(|cell| {
            cell.header.kind == CellKind::Routed && cell.row_count >= MIN_CELL_ROW_COUNT
        });
        cells.shuffle(rng);
        cells.truncate(MAX_CELL_COUNT);
        let centroids = Vec::from_iter(cells.iter().map(|cell| cell.centroid.decode_vector()));
        let mut groups: Vec<Vec<&Cell>> = vec![Vec::new(); group_count];
        for (cell, group_index) in
            cells
                .iter()
                .zip(cluster_vectors(&centroids, group_count, ITERATION_COUNT))
        {
            groups[group_index].push(cell);
        }
        let sample_group = |cells: &Vec<&Cell>| {
            let mut sampled_slots = Vec::new();
            for cell in cells.iter().take(sample_size) {
                let mut positions = Vec::from_iter(iter_positions(&cell.live));
                let (positions, _) =
                    positions.partial_shuffle(rng, sample_size.div_ceil(cells.len()));
                let get_slot = |&position: &usize| *cell.get_slot(partition.layout, position);
                sampled_slots.extend(positions.iter().map(get_slot));
            }
            sampled_slots.shuffle(rng);
            sampled_slots.truncate(sample_size);
            CellGroup {
                row_count: cells.iter().map(|cell| cell.row_count).sum(),
                sampled_slots,
            }
        };
        groups.retain(|cells| !cells.is_empty());
        groups.iter().map(sample_group).collect()
    }
}

/// Returns the cluster index of each of `vectors`. Each seed is the vector farthest from the earlier seeds, so
/// that a small distant cluster gets one.
pub(crate) fn cluster_vectors(
    vectors: &[Vec<f32>],
    cluster_count: usize,
    iteration_count: usize,
) -> Vec<usize> {
    // The squared distance from the nearest center, and that center's index.
    let mut assignments = vec![(f32::MAX, 0); vectors.len()];
    for index in 0..cluster_count.min(vectors.len()) {
        let pairs = assignments.iter().zip(vectors);
        if let Some((_, seed)) = pairs.max_by(|(a, _), (b, _)| a.0.total_cmp(&b.0)) {
            assign_nearer_vectors(vectors, seed, index, &mut assignments);
        }
    }
    for _ in 0..iteration_count {
        let dimension = vectors.first().map_or(0, Vec::len);
        let mut means = vec![(0.0, vec![0.0; dimension]); cluster_count];
        for (vector, (distance, index)) in vectors.iter().zip(&mut assignments) {
            let (count, mean) = &mut means[*index];
            (*count, *distance) = (*count + 1.0, f32::MAX);
            for (mean, value) in mean.iter_mut().zip(vector) {
                *mean += (value - *mean) / *count;
            }
        }
        for (index, (count, mean)) in means.iter().enumerate() {
            if *count > 0.0 {
                assign_nearer_vectors(vectors, mean, index, &mut assignments);
            }
        }
    }
    assignments.iter().map(|&(_, index)| index).collect()
}

fn assign_nearer_vectors(
    vectors: &[Vec<f32>],
    center: &[f32],
    center_index: usize,
    assignments: &mut [(f32, usize)],
) {
    raftvec_priority::yield_if_due();
    vectorize!({
        for (vector, assignment) in vectors.iter().zip(assignments.iter_mut()) {
            let distance = compute_squared_distance(vector, center);
            if distance < assignment.0 {
                *assignment = (distance, center_index);
            }
        }
    });
}
