//! Reads the sketches of cells.
//!
//! Cache and TLB misses limit a scan, so each loop here is short enough for many of them to overlap, and
//! the one over the sketches has no branch that depends on their content (journal 1921).

use bytemuck::must_cast;

use super::query::EncodedQuery;
use super::ranking::{Candidate, Ranking};
use super::selection::Selection;
use super::visit::Visit;
use crate::cells::blob::{AlignedLine, prefetch_line, prefetch_pages, prefetch_values};
use crate::cells::block::split_batch;
use crate::cells::cell::BLOCK_STARTS;
use crate::cells::encoding::decode_factors;
use crate::cells::kernels::{CellSimd, run_kernel};
use crate::cells::lanes::{Lanes, map_lanes};
use crate::cells::layout::LANE_COUNT;
use crate::cells::packing::PackedSketches;
use crate::kernels::{Kernel, iter_set_bits};

/// How far ahead sketches are prefetched.
const PREFETCH_LINE_COUNT: usize = 160;
/// A *run* of batches is compared with one limit. Runs double from the first length to the second, because
/// the limit rises ever more slowly.
const MIN_RUN_LENGTH: usize = 4;
const MAX_RUN_LENGTH: usize = 96;

/// The sketches of up to `LANE_COUNT` rows.
struct Batch<'a> {
    lines: &'a [AlignedLine],
    visit_index: u32,
    first_position: u16,
    /// The selected lanes.
    mask: u16,
}

pub(super) struct Scan<'a> {
    query: &'a EncodedQuery,
    selection: &'a Selection<'a>,
    packed: &'a PackedSketches,
    visits: &'a [Visit<'a>],
    /// Those of the current call.
    batches: Vec<Batch<'a>>,
    /// For each batch of the current run.
    upper_bounds: Vec<Lanes>,
    /// The index in the run of each batch with lanes that their bounds do not exclude, and those lanes.
    matches: Vec<(u16, u16)>,
    pub batch_count: usize,
    /// The batches that packing could have made cheaper.
    pub unpacked_count: usize,
    /// The rows whose slots were looked up in the selection.
    pub tested_count: usize,
}

impl<'a> Scan<'a> {
    pub fn new(
        query: &'a EncodedQuery,
        selection: &'a Selection<'a>,
        packed: &'a PackedSketches,
        visits: &'a [Visit<'a>],
    ) -> Self {
        Self {
            query,
            selection,
            packed,
            visits,
            batches: Vec::new(),
            upper_bounds: Vec::with_capacity(MAX_RUN_LENGTH),
            matches: Vec::with_capacity(MAX_RUN_LENGTH),
            batch_count: 0,
            unpacked_count: 0,
            tested_count: 0,
        }
    }

    /// Offers the rows of the visits with `visit_indexes` that could be results to `ranking`.
    pub fn scan_visits(&mut self, visit_indexes: std::ops::Range<usize>, ranking: &mut Ranking) {
        self.list_batches(visit_indexes);
        for batch in self.batches.iter().take(self.get_prefetch_distance()) {
            prefetch_values(batch.lines);
        }
        let mut start = 0;
        while start < self.batches.len() {
            let length = self.batch_count.clamp(MIN_RUN_LENGTH, MAX_RUN_LENGTH);
            let run = start..self.batches.len().min(start + length);
            (start, self.batch_count) = (run.end, self.batch_count + run.len());
            self.upper_bounds.resize(run.len(), Lanes::default());
            run_kernel!(Kernel::get_fastest(), |simd| {
                // A constant lets the compiler unroll the common layouts.
                match self.query.layout.sketch_chunk_count {
                    1 => self.bound_scores(simd, 1, run.start),
                    2 => self.bound_scores(simd, 2, run.start),
                    count => self.bound_scores(simd, count, run.start),
                }
                self.find_matches(simd, run.start, ranking.get_sketch_limit());
            });
            self.test_slots(run.start);
            self.add_candidates(run.start, ranking);
            ranking.limit_candidates(self.visits);
        }
    }

    fn get_prefetch_distance(&self) -> usize {
        PREFETCH_LINE_COUNT.div_ceil(self.query.layout.get_batch_line_count())
    }

    fn list_batches(&mut self, visit_indexes: std::ops::Range<usize>) {
        let (layout, visits) = (self.query.layout, &self.visits[visit_indexes.clone()]);
        let [mut sketches, mut scattered] = [(); 2].map(|()| Vec::with_capacity(2 * visits.len()));
        // In a large table, they have left the cache since the visits were listed.
        for visit in visits {
            prefetch_values(std::slice::from_ref(visit.cell));
        }
        let mut batch_count = 0;
        for visit in visits {
            for (block_index, block) in visit.cell.blocks.iter().enumerate() {
                let packed = self
                    .packed
                    .find_sketches(visit.cell_index, block_index, block);
                let lines = packed.unwrap_or_else(|| block.get_sketches(layout));
                if packed.is_none() {
                    self.unpacked_count += block.get_batch_count();
                    scattered.push(lines);
                }
                batch_count += block.get_batch_count();
                sketches.push(lines);
            }
        }
        scattered.into_iter().for_each(prefetch_pages);
        self.batches.clear();
        self.batches.reserve(batch_count);
        let line_count = layout.get_batch_line_count();
        for ((visit, sketches), visit_index) in visits
            .iter()
            .zip(sketches.as_chunks::<2>().0)
            .zip(visit_indexes)
        {
            let masks = self
                .selection
                .select_positions(visit.cell_index, visit.cell);
            for ((block, lines), start) in visit.cell.blocks.iter().zip(sketches).zip(BLOCK_STARTS)
            {
                let masks = &masks[start / LANE_COUNT..][..block.get_batch_count()];
                let create_batch = |index: usize| Batch {
                    lines: &lines[index * line_count..][..line_count],
                    visit_index: visit_index as u32,
                    first_position: (start + index * LANE_COUNT) as u16,
                    mask: masks[index],
                };
                if let Selection::Located { .. } = self.selection {
                    let used =
                        (masks.iter()).rfold(0, |used, &mask| used << 1 | u32::from(mask != 0));
                    self.batches.extend(iter_set_bits(used).map(create_batch));
                } else {
                    self.batches.extend((0..masks.len()).map(create_batch));
                }
            }
        }
    }

    /// Sets `upper_bounds` to those of the batches from `start` on.
    #[inline(always)]
    fn bound_scores(&mut self, simd: impl CellSimd, chunk_count: usize, start: usize) {
        let (tables, step) = (
            &self.query.tables.tables[..chunk_count],
            self.query.tables.step,
        );
        let (distance, line_count) = (self.get_prefetch_distance(), 4 * chunk_count + 1);
        let (batches, visits) = (&self.batches[start..], self.visits);
        let upper_bounds = &mut self.upper_bounds[..];
        // One loop would be a dependency chain longer than the CPU's instruction window.
        for (index, (batch, sums)) in batches.iter().zip(&mut *upper_bounds).enumerate() {
            if let Some(later) = batches.get(index + distance) {
                for offset in 0..line_count {
                    prefetch_line(later.lines.as_ptr().wrapping_add(offset));
                }
            }
            let (signs, factors) = split_batch(&batch.lines[..line_count]);
            crate::kernels::prefetch_line(factors.as_ptr().cast());
            *sums = must_cast(simd.sum_signs(signs, tables));
        }
        for (batch, upper_bounds) in batches.iter().zip(upper_bounds) {
            let visit = &visits[batch.visit_index as usize];
            let (error, offset) = (
                visit.errors.sketch,
                visit.centroid_score + visit.errors.constant,
            );
            let (sums, (_, &factors)): ([i32; LANE_COUNT], _) = (
                must_cast(*upper_bounds),
                split_batch(&batch.lines[..line_count]),
            );
            *upper_bounds = map_lanes(|lane| {
                let (scale, bias) = decode_factors(factors[lane]);
                (sums[lane] as f32 * step + error) * scale + (bias + offset)
            });
        }
    }

    /// Sets `matches` for the run from `start` on.
    #[inline(always)]
    fn find_matches(&mut self, simd: impl CellSimd, start: usize, limit: f32) {
        self.matches.resize(self.upper_bounds.len(), (0, 0));
        let (matches, mut match_count) = (&mut self.matches[..], 0);
        for ((upper_bounds, batch), index) in self
            .upper_bounds
            .iter()
            .zip(&self.batches[start..])
            .zip(0..)
        {
            let mask = batch.mask & simd.find_greater_lanes(upper_bounds, limit) as u16;
            matches[match_count] = (index, mask);
            match_count += usize::from(mask != 0);
        }
        self.matches.truncate(match_count);
    }

    /// Removes the rows whose slots are not selected from the matches of the run from `start` on.
    fn test_slots(&mut self, start: usize) {
        let Selection::Tested(words) = self.selection else {
            return;
        };
        let get_slots = |index: u16| {
            let batch = &self.batches[start + usize::from(index)];
            let cell = self.visits[batch.visit_index as usize].cell;
            let (block, offset) = cell.locate_position(batch.first_position.into());
            &block.get_slots(self.query.layout)[offset / LANE_COUNT]
        };
        for &(index, _) in &self.matches {
            prefetch_line(get_slots(index));
        }
        for (index, mask) in &mut self.matches {
            let slots = get_slots(*index);
            for lane in iter_set_bits((*mask).into()) {
                let slot = slots[lane % LANE_COUNT];
                let word = words.get((slot / u64::BITS) as usize).unwrap_or(&0);
                *mask ^= ((!word >> (slot % u64::BITS) & 1) as u16) << lane;
                self.tested_count += 1;
            }
        }
    }

    fn add_candidates(&self, start: usize, ranking: &mut Ranking) {
        for &(index, mask) in &self.matches {
            let (batch, upper_bounds) = (
                &self.batches[start + usize::from(index)],
                &self.upper_bounds[usize::from(index)],
            );
            let (errors, (_, factors)) = (
                self.visits[batch.visit_index as usize].errors,
                split_batch(batch.lines),
            );
            for lane in iter_set_bits(mask.into()) {
                let (scale, _) = decode_factors(factors[lane % LANE_COUNT]);
                let upper_bound = upper_bounds[lane % LANE_COUNT];
                ranking.add_candidate(Candidate {
                    estimate: upper_bound - (scale * errors.sketch + errors.constant),
                    upper_bound,
                    visit_index: batch.visit_index,
                    position: u32::from(batch.first_position) + lane as u32,
                });
            }
        }
    }
}
