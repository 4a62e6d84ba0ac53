//! The cost model that chooses between a scan and a graph search.
//!
//! The unit of cost is the scan of one row, about 7 ns at 128 dimensions.

/// A table gets a graph once a search with this beam width is cheaper than a scan.
const BREAK_EVEN_BEAM_WIDTH: usize = 64;
/// About 20 distances at random addresses, and the beam's bookkeeping.
const EXPANSION_COST: usize = 128;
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

    /// Returns whether a beam of `capacity` nodes is cheaper than a scan of `row_count` rows for the
    /// nearest `k`, if the fraction `selectivity` of the rows matches.
    pub fn is_graph_cheaper(
        self,
        capacity: usize,
        row_count: usize,
        k: usize,
        selectivity: f64,
    ) -> bool {
        let (row_count, k) = (row_count as f64, k as f64);
        // A scan calls the filter only on rows that are nearer than the k-th match so far.
        let update_count = k * (1.0 + (row_count * selectivity / k).max(1.0).ln());
        let scan_cost = row_count + self.filter_cost * (update_count / selectivity).min(row_count);
        // A filter that matches nothing would otherwise justify a beam that costs many scans.
        let expansion_cost = capacity as f64 * self.expansion_cost as f64;
        expansion_cost <= 2.0 * row_count
            && expansion_cost + capacity as f64 * self.filter_cost <= scan_cost
    }
}
