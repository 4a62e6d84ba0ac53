//! The cost model that chooses between a scan and a graph search.
//!
//! The unit of cost is the scan of one row, about 5 ns at 128 dimensions.

/// A table gets a graph once a search with this beam width is cheaper than a scan.
const BREAK_EVEN_BEAM_WIDTH: usize = 40;
/// About 20 distances at random addresses, and the beam's bookkeeping.
const EXPANSION_COST: usize = 64;
/// At this width, insertions into the sorted beam double the cost of an expansion.
const DOUBLE_COST_WIDTH: f64 = 4096.0;
/// One filter call, about 300 ns, takes as long as scanning this many code bytes.
const FILTER_COST_BYTES: f64 = 5_500.0;

#[derive(Clone, Copy)]
pub(crate) struct CostModel {
    /// Cost of expanding one node.
    pub expansion_cost: usize,
    /// Cost of one call of a filter.
    pub filter_cost: f64,
}

impl CostModel {
    pub fn new(dimension: usize) -> Self {
        Self {
            expansion_cost: EXPANSION_COST,
            filter_cost: FILTER_COST_BYTES / dimension.max(128) as f64,
        }
    }

    /// Returns the model for a query that has no filter.
    pub fn without_filter(self) -> Self {
        Self {
            filter_cost: 0.0,
            ..self
        }
    }

    /// Returns the row count at which a table gets a graph.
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
