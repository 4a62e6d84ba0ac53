//! Reads the sketches of cells.

use super::query::EncodedQuery;
use super::ranking::{Candidate, Ranking};
use super::selection::Selection;
use super::visit::Visit;
use crate::cells::blob::{AlignedLine, prefetch_values};
use crate::cells::block::split_batch;
use crate::cells::cell::{BLOCK_STARTS, CellKind};
use crate::cells::directory::Directory;
use crate::cells::encoding::decode_factors;
use crate::cells::kernels::{CellSimd, run_kernel, vectorize};
use crate::cells::lanes::{map_lanes, reduce_max, select_lanes, select_max};
use crate::cells::layout::LANE_COUNT;
use crate::kernels::{Kernel, iter_set_bits, prefetch_line};

/// How far ahead sketches are prefetched.
const PREFETCH_LINE_COUNT: usize = 100;
/// How far ahead centroids are prefetched.
const PREFETCH_CELL_COUNT: usize = 4;

/// The sketches of up to `LANE_COUNT` rows, of which at least one is selected.
struct Batch<'a> {
    lines: &'a [AlignedLine],
    first_position: u32,
    /// The selected lanes.
    mask: u32,
}

pub(super) struct Scan<'a> {
    directory: &'a Directory,
    query: &'a EncodedQuery,
    selection: &'a Selection<'a>,
    /// A cell with a lower squared radius holds near duplicates.
    min_squared_radius: f32,
    pub visits: Vec<Visit<'a>>,
    pub sketch_count: usize,
    /// Those of the current step, and the end of each of its cells among them.
    batches: Vec<Batch<'a>>,
    batch_ends: Vec<usize>,
}

impl<'a> Scan<'a> {
    pub fn new(
        directory: &'a Directory,
        query: &'a EncodedQuery,
        selection: &'a Selection<'a>,
        min_squared_radius: f32,
    ) -> Self {
        Self {
            directory,
            query,
            selection,
            min_squared_radius,
            visits: Vec::new(),
            sketch_count: 0,
            batches: Vec::new(),
            batch_ends: Vec::new(),
        }
    }

    /// Scans `cells`, each an index with its expected number of selected rows.
    pub fn visit_cells(&mut self, cells: &[(usize, f32)], ranking: &mut Ranking) {
        let (first_visit, mut start) = (self.visits.len(), 0);
        vectorize!(self.list_batches(cells));
        for batch in self.batches.iter().take(self.get_prefetch_distance()) {
            prefetch_values(batch.lines);
        }
        for index in 0..cells.len() {
            let (visit_index, end) = (first_visit + index, self.batch_ends[index]);
            self.visits[visit_index].best_estimate = run_kernel!(Kernel::get_fastest(), |simd| {
                // A constant lets the compiler unroll the common layouts.
                match self.query.layout.sketch_chunk_count {
                    1 => self.scan_batches(simd, 1, visit_index, start..end, ranking),
                    2 => self.scan_batches(simd, 2, visit_index, start..end, ranking),
                    count => self.scan_batches(simd, count, visit_index, start..end, ranking),
                }
            });
            ranking.limit_candidates(&self.visits);
            start = end;
        }
        self.sketch_count += LANE_COUNT * self.batches.len();
    }

    fn get_prefetch_distance(&self) -> usize {
        PREFETCH_LINE_COUNT.div_ceil(self.query.layout.get_batch_line_count())
    }

    /// Adds a visit for each of `cells`, and sets `batches` to theirs.
    #[inline(always)]
    fn list_batches(&mut self, cells: &[(usize, f32)]) {
        let (directory, selection, layout) = (self.directory, self.selection, self.query.layout);
        self.batches.clear();
        self.batch_ends.clear();
        for &(index, _) in cells {
            prefetch_values(std::slice::from_ref(directory.get_cell(index)));
        }
        let prefetch_cell = |&(index, _): &(usize, f32)| {
            let cell = directory.get_cell(index);
            prefetch_values(cell.centroid.get_components());
            selection.prefetch_cell(layout, index, cell);
        };
        (cells.iter().take(PREFETCH_CELL_COUNT)).for_each(prefetch_cell);
        for (rank, &(index, expected_count)) in cells.iter().enumerate() {
            cells.get(rank + PREFETCH_CELL_COUNT).map(prefetch_cell);
            let cell = directory.get_cell(index);
            let (masks, mut match_count) = (selection.select_positions(layout, index, cell), 0);
            for (block, start) in cell.blocks.iter().zip(BLOCK_STARTS) {
                let masks = &masks[start / LANE_COUNT..][..block.row_count.div_ceil(LANE_COUNT)];
                for (batch_index, &mask) in masks.iter().enumerate() {
                    if mask != 0 {
                        match_count += mask.count_ones();
                        self.batches.push(Batch {
                            lines: block.get_batch(layout, batch_index),
                            first_position: (start + batch_index * LANE_COUNT) as u32,
                            mask: mask.into(),
                        });
                    }
                }
            }
            self.batch_ends.push(self.batches.len());
            let is_routed = cell.header.kind == CellKind::Routed;
            let squared_norms = &directory.groups[index / LANE_COUNT].squared_norms;
            let squared_norm = f32::from(is_routed) * squared_norms[index % LANE_COUNT];
            self.visits.push(Visit {
                expected_count,
                match_count,
                is_typical: is_routed && cell.header.squared_radius >= self.min_squared_radius,
                ..Visit::new(self.query, cell, squared_norm)
            });
        }
    }

    /// Offers the rows of one visit that could be results to `ranking`. Returns the best estimate.
    #[inline(always)]
    fn scan_batches(
        &self,
        simd: impl CellSimd,
        chunk_count: usize,
        visit_index: usize,
        batch_indexes: std::ops::Range<usize>,
        ranking: &mut Ranking,
    ) -> f32 {
        let (visit, limit) = (&self.visits[visit_index], ranking.get_sketch_limit());
        let (tables, step) = (
            &self.query.tables.tables[..chunk_count],
            self.query.tables.step,
        );
        let (centroid_score, errors) = (visit.centroid_score, visit.errors);
        let (distance, line_count) = (self.get_prefetch_distance(), 4 * chunk_count + 1);
        let mut maxima = [f32::MIN; LANE_COUNT];
        for index in batch_indexes {
            if let Some(later) = self.batches.get(index + distance) {
                for line in &later.lines[..line_count] {
                    prefetch_line(&line.0);
                }
            }
            let batch = &self.batches[index];
            let (signs, factors) = split_batch(&batch.lines[..line_count]);
            let sums = simd.sum_signs(signs, tables);
            let scales = map_lanes(|lane| decode_factors(factors[lane]).0);
            let estimates = map_lanes(|lane| {
                sums[lane] as f32 * step * scales[lane]
                    + (decode_factors(factors[lane]).1 + centroid_score)
            });
            let bounds = map_lanes(|lane| {
                estimates[lane] + (scales[lane] * errors.sketch + errors.constant)
            });
            let selected = select_lanes(batch.mask, &estimates, f32::MIN);
            maxima = map_lanes(|lane| select_max(selected[lane], maxima[lane]));
            for lane in iter_set_bits(batch.mask & simd.find_greater_lanes(&bounds, limit)) {
                ranking.add_candidate(Candidate {
                    estimate: estimates[lane % LANE_COUNT],
                    upper_bound: bounds[lane % LANE_COUNT],
                    visit_index: visit_index as u32,
                    position: batch.first_position + lane as u32,
                });
            }
        }
        reduce_max(maxima)
    }
}
