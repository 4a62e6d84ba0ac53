//! What searches of a table's cells cost, and whether a graph repays its linking.
//!
//! Costs are in the [planner](crate::planner)'s unit. Concurrent searches may lose each other's updates.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32, AtomicUsize};

use serde::{Deserialize, Serialize};

/// A search uses the cells until this many of its class have been measured.
const MIN_SAMPLE_COUNT: u32 = 4;
/// A mean follows about this many searches.
const MAX_SAMPLE_COUNT: u32 = 32;
/// A search that reads every code twice costs a quarter of this.
const MAX_COST_PER_SLOT: f32 = 100.0;
/// A graph makes queries about as cheap as cells do here, and a third as dear at the second size (journal 1923).
const DEFAULT_MIN_ROW_COUNT: usize = 100_000;
const DEFAULT_EAGER_ROW_COUNT: usize = 500_000;
const FILTER_CLASS_COUNT: usize = 10;
const K_CLASS_COUNT: usize = 5;

static GRAPH_THRESHOLD: OnceLock<usize> = OnceLock::new();

/// Gives exactly the tables with cells that reach `row_count` a graph, whatever their queries are, in the
/// indexes that the process creates or loads from now on. Only the first call has an effect.
pub fn set_default_graph_threshold(row_count: usize) {
    GRAPH_THRESHOLD.get_or_init(|| row_count);
}

/// The sizes that decide whether a table with cells gets a graph.
pub(crate) struct GraphSizes {
    min_row_count: AtomicUsize,
    eager_row_count: AtomicUsize,
}

impl Default for GraphSizes {
    fn default() -> Self {
        let threshold = GRAPH_THRESHOLD.get().copied();
        Self {
            min_row_count: threshold.unwrap_or(DEFAULT_MIN_ROW_COUNT).into(),
            eager_row_count: threshold.unwrap_or(DEFAULT_EAGER_ROW_COUNT).into(),
        }
    }
}

impl GraphSizes {
    pub fn set_row_counts(&self, min_row_count: usize, eager_row_count: usize) {
        self.min_row_count.store(min_row_count, Relaxed);
        self.eager_row_count.store(eager_row_count, Relaxed);
    }

    /// Returns whether a table of `row_count` rows gets a graph once its queries repay one.
    pub fn allows_graph(&self, row_count: usize) -> bool {
        row_count >= self.min_row_count.load(Relaxed)
    }

    /// Returns the factor of the cells' cost in a query's plan. Tests set a threshold below the default
    /// to exercise small graphs, which no query would otherwise use.
    pub fn get_graph_preference(&self) -> usize {
        DEFAULT_MIN_ROW_COUNT.div_ceil(self.min_row_count.load(Relaxed).max(1))
    }

    /// Returns whether it gets one before any query. It could not build one while the queries that repay
    /// it take its cores.
    pub fn requires_graph(&self, row_count: usize) -> bool {
        row_count >= self.eager_row_count.load(Relaxed)
    }
}

/// Searches whose cost in the cells is similar.
#[derive(Clone, Copy)]
pub(crate) struct QueryClass(usize);

impl QueryClass {
    /// `rows_per_match` is 1 without a filter, and `None` if payload indexes do not predict it.
    pub fn new(effective_k: usize, rows_per_match: Option<usize>) -> Self {
        let filter_class = rows_per_match.map_or(0, |count| 1 + count.max(1).ilog2() as usize);
        let k_class = (effective_k.ilog2() as usize / 2).min(K_CLASS_COUNT - 1);
        Self(filter_class.min(FILTER_CLASS_COUNT - 1) * K_CLASS_COUNT + k_class)
    }
}

#[derive(Default)]
struct MeanCost {
    /// The bits of an f32. Dividing by the slots keeps the mean valid while the table grows.
    cost_per_slot: AtomicU32,
    sample_count: AtomicU32,
}

/// The index of each measured [`QueryClass`], and its mean cost per slot.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedCellCosts(Vec<(usize, f32)>);

#[derive(Default)]
pub(crate) struct GraphEconomy {
    /// By class. Most tables are too small to need them.
    cell_costs: OnceLock<Box<[MeanCost]>>,
    /// What the graph has saved, or would have, minus its linking.
    balance: AtomicI64,
}

impl GraphEconomy {
    fn get_mean(&self, class: QueryClass) -> &MeanCost {
        let create_means = || (0..FILTER_CLASS_COUNT * K_CLASS_COUNT).map(|_| MeanCost::default());
        &self.cell_costs.get_or_init(|| create_means().collect())[class.0]
    }

    /// Returns the expected cost of a search without the graph, once it is known.
    pub fn estimate_cell_cost(&self, class: QueryClass, slot_count: u32) -> Option<usize> {
        let mean = self.get_mean(class);
        let cost = f32::from_bits(mean.cost_per_slot.load(Relaxed)) * slot_count as f32;
        (mean.sample_count.load(Relaxed) >= MIN_SAMPLE_COUNT).then_some(cost as usize)
    }

    pub fn record_cell_cost(&self, class: QueryClass, slot_count: u32, cost: usize) {
        let mean = self.get_mean(class);
        let count = MAX_SAMPLE_COUNT.min(mean.sample_count.load(Relaxed) + 1);
        let old = f32::from_bits(mean.cost_per_slot.load(Relaxed));
        let new = old + (cost as f32 / slot_count.max(1) as f32 - old) / count as f32;
        mean.cost_per_slot.store(new.to_bits(), Relaxed);
        mean.sample_count.store(count, Relaxed);
    }

    pub fn capture_cell_costs(&self) -> SavedCellCosts {
        let means = self.cell_costs.get().into_iter().flatten().enumerate();
        let measured =
            means.filter(|(_, mean)| mean.sample_count.load(Relaxed) >= MIN_SAMPLE_COUNT);
        let read_cost = |mean: &MeanCost| f32::from_bits(mean.cost_per_slot.load(Relaxed));
        SavedCellCosts(Vec::from_iter(
            measured.map(|(index, mean)| (index, read_cost(mean))),
        ))
    }

    /// A class whose saved values are out of range stays unmeasured.
    pub fn restore_cell_costs(&self, SavedCellCosts(costs): SavedCellCosts) {
        for (index, cost_per_slot) in costs {
            if index < FILTER_CLASS_COUNT * K_CLASS_COUNT
                && (0.0..=MAX_COST_PER_SLOT).contains(&cost_per_slot)
            {
                let mean = self.get_mean(QueryClass(index));
                mean.cost_per_slot.store(cost_per_slot.to_bits(), Relaxed);
                mean.sample_count.store(MIN_SAMPLE_COUNT, Relaxed);
            }
        }
    }

    /// Returns the new balance.
    pub fn add_saving(&self, saving: i64) -> i64 {
        (self.balance.fetch_add(saving, Relaxed)).saturating_add(saving)
    }

    /// Subtracts `link_cost`, limits the balance to `min..=max`, and returns it.
    pub fn charge_linking(&self, link_cost: i64, min: i64, max: i64) -> i64 {
        let balance = (self.balance.load(Relaxed).min(max) - link_cost).max(min);
        self.balance.store(balance, Relaxed);
        balance
    }
}
