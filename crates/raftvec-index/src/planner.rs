//! The cost model that chooses between a graph search and a scan of cells or of records.
//!
//! The unit of cost is the scan of one record, about 12 ns at 128 dimensions if it is not in the caches.

use std::time::Duration;

use crate::cells::SearchCost;

/// A table without cells gets a graph once a search with this beam width is cheaper than a scan.
const BREAK_EVEN_BEAM_WIDTH: usize = 40;
/// About 20 distances at random addresses, and the beam's bookkeeping.
const EXPANSION_COST: usize = 64;
/// At this width, insertions into the sorted beam double the cost of an expansion.
const DOUBLE_COST_WIDTH: f64 = 4096.0;
/// One filter call, about 300 ns, takes as long as scanning this many code bytes.
const FILTER_COST_BYTES: f64 = 5_500.0;
/// Cost of evaluating payload indexes, for each slot.
const SELECTION_COST: f64 = 0.01;
/// Cost of scanning one record at a scattered address.
const SCATTERED_RECORD_COST: f64 = 2.0;
/// The cost of a scan of sketches relative to one of records. It includes the records that the
/// sketches do not exclude, for rows that are clustered as embeddings are.
const SKETCH_COST_RATIO: f64 = 0.35;
/// A scan of sketches also reads some hundred records, however short it is.
const SKETCH_SCAN_FIXED_COST: f64 = 4000.0;

/// Linking a row, with its share of the checks and calibrations, costs as much as this many expansions.
const EXPANSIONS_PER_LINK: usize = 250;
/// Before a graph is built, its beams are expected to have this width, plus a number per result.
const TYPICAL_BEAM_WIDTH: usize = 150;
const TYPICAL_WIDTH_PER_RESULT: usize = 3;
/// The cost of one sketch of a cell, at any dimension (journal 1923).
const CELL_SKETCH_COST: f64 = 0.11;
/// What a search of cells spends on each routing code, scanned cell, code and slot of a filter, relative to one sketch.
const SKETCHES_PER_CENTROID: usize = 4;
const SKETCHES_PER_CELL: usize = 50;
const SKETCHES_PER_CODE: usize = 90;
const SKETCHES_PER_TESTED_SLOT: usize = 25;
/// What completing a graph's results costs besides the centroids, in sketches.
const SUPPLEMENT_SKETCH_COUNT: usize = 10_000;
const ROWS_PER_CENTROID: usize = 256;

#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    /// Cost of expanding one node.
    pub expansion_cost: usize,
    /// Cost of one call of a filter.
    pub filter_cost: f64,
    /// Cost of scanning one sketch.
    pub sketch_cost: f64,
    /// The approximate CPU time of one unit of cost.
    pub unit_nanoseconds: u64,
}

impl CostModel {
    pub fn new(dimension: usize) -> Self {
        let chunk_count = dimension.div_ceil(128).max(1) as u64;
        Self {
            expansion_cost: EXPANSION_COST,
            filter_cost: FILTER_COST_BYTES / dimension.max(128) as f64,
            sketch_cost: SKETCH_COST_RATIO,
            unit_nanoseconds: 9 + 3 * chunk_count,
        }
    }

    /// Returns the model for a query that has no filter.
    pub fn without_filter(self) -> Self {
        Self {
            filter_cost: 0.0,
            ..self
        }
    }

    /// Returns the model for a query that cannot use sketches.
    pub fn without_sketches(self) -> Self {
        Self {
            sketch_cost: 1.0,
            ..self
        }
    }

    /// Returns the cost of a scan of `slot_count` slots, or of the `candidate_count` among them that
    /// payload indexes select.
    pub fn estimate_scan_cost(self, slot_count: usize, candidate_count: Option<usize>) -> usize {
        let slot_count = slot_count as f64;
        let (selection_cost, record_cost) = candidate_count.map_or((0.0, slot_count), |count| {
            (
                SELECTION_COST * slot_count,
                slot_count.min(SCATTERED_RECORD_COST * count as f64),
            )
        });
        let sketch_cost = SKETCH_SCAN_FIXED_COST + self.sketch_cost * record_cost;
        (selection_cost + record_cost.min(sketch_cost)) as usize
    }

    pub fn convert_cell_cost(self, cost: SearchCost) -> usize {
        let sketch_count = cost.sketch_count
            + SKETCHES_PER_TESTED_SLOT * cost.tested_count
            + SKETCHES_PER_CENTROID * cost.centroid_count
            + SKETCHES_PER_CELL * cost.cell_count
            + SKETCHES_PER_CODE * cost.code_count;
        (CELL_SKETCH_COST * sketch_count as f64) as usize
    }

    /// Returns the cost of completing a graph's results from the cells of `slot_count` slots.
    pub fn estimate_supplement_cost(self, slot_count: u32) -> usize {
        self.convert_cell_cost(SearchCost {
            centroid_count: slot_count as usize / ROWS_PER_CENTROID,
            sketch_count: SUPPLEMENT_SKETCH_COUNT,
            ..SearchCost::default()
        })
    }

    /// Returns about the least cost of a scan of all cells of `slot_count` slots.
    pub fn estimate_cell_scan_cost(self, slot_count: u32) -> usize {
        self.convert_cell_cost(SearchCost {
            sketch_count: slot_count as usize,
            cell_count: slot_count as usize / ROWS_PER_CENTROID,
            ..SearchCost::default()
        })
    }

    pub fn convert_to_duration(self, cost: usize) -> Duration {
        Duration::from_nanos(self.unit_nanoseconds.saturating_mul(cost as u64))
    }

    /// Returns the cost of a beam for the nearest `rank` nodes of a graph that has yet to be built.
    pub fn estimate_beam_cost(self, rank: usize) -> usize {
        let width =
            (TYPICAL_WIDTH_PER_RESULT.saturating_mul(rank)).saturating_add(TYPICAL_BEAM_WIDTH);
        self.expansion_cost.saturating_mul(width)
    }

    pub fn estimate_link_cost(self, row_count: usize) -> i64 {
        (EXPANSIONS_PER_LINK * self.expansion_cost * row_count) as i64
    }

    /// Returns the row count at which a table without cells gets a graph.
    pub fn get_graph_threshold(self) -> usize {
        BREAK_EVEN_BEAM_WIDTH * self.expansion_cost
    }

    /// Returns the width of a beam that costs as much as a scan of `row_count` rows.
    pub fn get_break_even_width(self, row_count: usize) -> usize {
        self.convert_to_width(row_count as f64)
    }

    /// Returns whether a beam of `width` nodes is cheaper than a scan of `row_count` rows, if the
    /// results are among the nearest `rank` rows.
    pub fn is_graph_cheaper(self, width: f32, row_count: usize, rank: usize) -> bool {
        // A filter that matches nothing would otherwise justify a beam that costs many scans.
        let max_cost = 2.0 * row_count as f64;
        let (row_count, rank) = (row_count as f64, rank as f64);
        // A scan calls the filter on every row that is nearer than the k-th match so far, and a
        // graph search only on the nearest `rank`.
        let added_call_count = rank * (row_count / rank).max(1.0).ln();
        let scan_cost = row_count + self.filter_cost * added_call_count;
        width <= self.convert_to_width(scan_cost.min(max_cost)) as f32
    }

    /// Solves `cost = expansion_cost * width * (1 + width / DOUBLE_COST_WIDTH)`.
    fn convert_to_width(self, cost: f64) -> usize {
        let linear_width = cost / self.expansion_cost as f64;
        (linear_width / (0.5 + (0.25 + linear_width / DOUBLE_COST_WIDTH).sqrt())).ceil() as usize
    }
}
