//! An index together with the rows that it is derived from.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::prelude::*;

use super::store::MemoryStore;
use crate::audit::AuditBudget;
use crate::calibration::MAX_AGE;
use crate::config::FileSizes;
use crate::context::Context;
use crate::graph::Edge;
use crate::planner::CostModel;
use crate::slot_set::SlotSet;
use crate::slots::SlotState;
use crate::table::Table;
use crate::*;

pub const TENANT: u32 = 7;
pub const POSITION: u64 = 42;
pub const MIN_RECALL: f64 = 0.95;
pub const METRICS: [Metric; 3] = [Metric::Cosine, Metric::Dot, Metric::Euclidean];

thread_local! {
    /// For the indexes that this thread creates.
    pub static CALIBRATION_START_AGE: Cell<f32> = const { Cell::new(MAX_AGE) };
    /// Likewise. By default, audits get no idle time.
    pub static QUERY_INTERVAL: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    /// Likewise. By default, no audit is deferred.
    pub static LONG_SCAN_TIME: Cell<Duration> = const { Cell::new(Duration::MAX) };
    /// Likewise. By default, the graph answers from the first query, which is the worst case for the recall.
    pub static TRUSTS_CALIBRATION: Cell<bool> = const { Cell::new(true) };
    /// For the maintenance that this thread runs.
    pub static ARE_QUERIES_LATE: Cell<bool> = const { Cell::new(false) };
}

/// Indexed by row. Dead rows are `None`.
#[derive(Clone, Default)]
pub struct Rows(pub Vec<Option<Arc<[f32]>>>);

impl Rows {
    pub fn iter_live(&self) -> impl Iterator<Item = (u64, &[f32])> {
        (0..)
            .zip(&self.0)
            .filter_map(|(row, vector)| Some((row, vector.as_deref()?)))
    }
}

impl RowSource for Rows {
    fn is_live(&self, row: u64) -> bool {
        self.get_vector(row).is_some()
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        for &row in rows.iter().filter(|&&row| self.is_live(row)) {
            visit(row, self.get_vector(row).ok_or(VectorReadError)?);
        }
        Ok(())
    }
}

impl Rows {
    pub fn get_vector(&self, row: u64) -> Option<&[f32]> {
        self.0.get(row as usize)?.as_deref()
    }
}

/// Counts the original vectors that are read.
struct CountingRows<'a>(&'a Rows, AtomicUsize);

impl RowSource for CountingRows<'_> {
    fn is_live(&self, row: u64) -> bool {
        self.0.is_live(row)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        self.1.fetch_add(rows.len(), Ordering::Relaxed);
        self.0.read_vectors(rows, visit)
    }
}

pub fn create_index(config: IndexConfig) -> GenerationIndex {
    GenerationIndex::with_context(create_context(config))
}

/// Returns a context that plans as if its tenants were 32 times as large, and has small files.
pub fn create_context(config: IndexConfig) -> Context {
    let default = CostModel::new(config.dimension);
    let cost_model = CostModel {
        expansion_cost: default.expansion_cost / 32,
        filter_cost: default.filter_cost / 32.0,
        // A lower cost would make the tests of graphs scan.
        sketch_cost: 1.0,
        ..default
    };
    let query_interval = QUERY_INTERVAL.get();
    let file_sizes = FileSizes {
        block_slot_count: 64,
        target_file_bytes: 32 << 10,
    };
    Context {
        cost_model,
        file_sizes,
        audit_budget: AuditBudget::new(move || query_interval, Duration::default),
        trusts_calibration: TRUSTS_CALIBRATION.get(),
        long_scan_time: LONG_SCAN_TIME.get(),
        bulk_idle_timeout: Duration::MAX,
        max_region_age: Duration::MAX,
        calibration_start_age: CALIBRATION_START_AGE.get(),
        are_queries_late: || ARE_QUERIES_LATE.get(),
        ..Context::new(config)
    }
}

#[derive(Clone)]
pub struct Fixture {
    pub config: IndexConfig,
    pub index: Arc<GenerationIndex>,
    pub rows: Rows,
    pub store: Arc<MemoryStore>,
}

impl Fixture {
    pub fn new(dimension: usize, metric: Metric) -> Self {
        let config = IndexConfig { dimension, metric };
        Self {
            config,
            index: create_index(config).into(),
            rows: Rows::default(),
            store: Arc::default(),
        }
    }

    pub fn with_cells(dimension: usize, metric: Metric) -> Self {
        let fixture = Self::new(dimension, metric);
        fixture.index.enable_cells();
        fixture
    }

    pub fn build(metric: Metric, vectors: Vec<Vec<f32>>) -> Self {
        let mut fixture = Self::new(vectors[0].len(), metric);
        fixture.append_vectors(vectors);
        fixture.finish_maintenance();
        fixture
    }

    /// Returns a fixture with the same rows and store, and the index that `root` describes.
    pub fn load(&self, root: &[u8]) -> Result<Self, LoadError> {
        let index =
            create_index(self.config).load_files(POSITION, root, &*self.store, &self.rows)?;
        Ok(Self {
            index: index.into(),
            ..self.clone()
        })
    }

    pub fn try_save(&self) -> Result<SavedIndex, &'static str> {
        let is_deleted_row = |row| matches!(self.rows.0.get(row as usize), Some(None));
        self.index
            .capture(POSITION)
            .save_without_deleted_rows(&*self.store, &is_deleted_row)
    }

    pub fn save(&self) -> SavedIndex {
        self.try_save().unwrap()
    }

    pub fn reload(&self) -> Self {
        self.load(&self.save().encode_root()).unwrap()
    }

    /// Returns the index as a load finds it after release 0.2.0 has saved it.
    pub fn reload_without_extension(&self) -> Self {
        self.load(&self.save().root).unwrap()
    }

    /// Like `reload_without_extension`, but searches use the graph and its calibration at once.
    pub fn reload_without_graph_check(&self) -> Self {
        let loaded = self.reload_without_extension();
        let table = loaded.get_current_table();
        table.state.lock().unchecked = Default::default();
        loaded
    }

    fn prepare_vector(&self, vector: &[f32]) -> Vec<f32> {
        let mut vector = vector.to_vec();
        if self.config.metric == Metric::Cosine {
            normalize_vector(&mut vector);
        }
        vector
    }

    pub fn append_vectors(&mut self, vectors: Vec<Vec<f32>>) {
        for vector in vectors {
            let vector = self.prepare_vector(&vector);
            self.index.append(TENANT, self.rows.0.len() as u64, &vector);
            self.rows.0.push(Some(vector.into()));
        }
    }

    pub fn remove_rows(&mut self, rows: impl IntoIterator<Item = u64>) {
        for row in rows {
            self.rows.0[row as usize].take().unwrap();
            self.index.remove(TENANT, row);
        }
    }

    pub fn remove_random_rows(&mut self, count: usize, rng: &mut SmallRng) {
        self.remove_rows(self.rows.iter_live().map(|(row, _)| row).sample(rng, count));
    }

    pub fn run_maintenance(&self) -> bool {
        self.index.run_maintenance(&self.rows)
    }

    pub fn finish_maintenance(&self) {
        while self.run_maintenance() {}
        assert_eq!(self.index.get_unlinked_count(), 0);
    }

    pub fn get_current_table(&self) -> Arc<Table> {
        self.index.get_tenant(TENANT).unwrap().get_tables().current
    }

    /// Returns `None` if a query for `k` rows scans.
    pub fn get_beam_width(&self, k: usize) -> Option<f32> {
        let table = self.index.get_tenant(TENANT)?.get_tables().current;
        let calibrations = &table.state.pin_search_state().calibrations;
        let effort = calibrations.get_effort(
            k,
            Default::default(),
            table.state.get_counters().change_count,
        )?;
        Some(effort.mean_width)
    }

    pub fn get_memory_bytes(&self) -> u64 {
        self.index.get_statistics().memory_bytes
    }

    pub fn search(&self, query: &[f32], k: usize, filter: Option<RowFilter>) -> Vec<Neighbor> {
        self.index
            .search(TENANT, &self.prepare_vector(query), k, &self.rows, filter)
            .unwrap()
    }

    pub fn search_exact(
        &self,
        query: &[f32],
        k: usize,
        filter: Option<RowFilter>,
    ) -> Vec<Neighbor> {
        let matching = self
            .rows
            .iter_live()
            .filter(|&(row, _)| filter.is_none_or(|filter| filter.matches_row(row)));
        search_exact(self.config.metric, &self.prepare_vector(query), k, matching)
    }

    pub fn measure_rerank_depth(&self, queries: &[Vec<f32>], k: usize) -> usize {
        let rows = CountingRows(&self.rows, AtomicUsize::new(0));
        for query in queries {
            self.index
                .search(TENANT, &self.prepare_vector(query), k, &rows, None)
                .unwrap();
        }
        rows.1.into_inner() / queries.len()
    }

    /// Returns the mean recall, and asserts that each result is complete, distinct and matching.
    pub fn measure_recall(&self, queries: &[Vec<f32>], k: usize, filter: Option<RowFilter>) -> f64 {
        let (mut found_count, mut expected_count) = (0, 0);
        for query in queries {
            let expected = self.search_exact(query, k, filter);
            let actual = self.search(query, k, filter);
            let rows: HashSet<u64> = actual.iter().map(|neighbor| neighbor.row).collect();
            assert_eq!((actual.len(), rows.len()), (expected.len(), expected.len()));
            assert!(rows.iter().all(|&row| self.rows.is_live(row)
                && filter.is_none_or(|filter| filter.matches_row(row))));
            // Scores are compared because rows at equal distances are interchangeable.
            let scores: HashSet<u32> = expected
                .iter()
                .map(|neighbor| neighbor.score.to_bits())
                .collect();
            found_count += actual
                .iter()
                .filter(|neighbor| scores.contains(&neighbor.score.to_bits()))
                .count();
            expected_count += expected.len();
        }
        if expected_count == 0 {
            1.0
        } else {
            found_count as f64 / expected_count as f64
        }
    }

    #[track_caller]
    pub fn assert_recall(&self, queries: &[Vec<f32>], k: usize, filter: Option<RowFilter>) {
        let recall = self.measure_recall(queries, k, filter);
        println!(
            "{}: {:?}, k={k}, beam_width={:?}, recall={recall:.4}",
            std::panic::Location::caller(),
            self.config.metric,
            self.get_beam_width(k)
        );
        assert!(
            recall >= MIN_RECALL,
            "recall={recall} is less than {MIN_RECALL}"
        );
    }

    /// Asserts that no edge leads to a free slot, and that a path leads to every linked one.
    pub fn assert_graph_is_connected(&self) {
        let table = self.get_current_table();
        let state = table.state.lock();
        let mut reached = SlotSet::default();
        let mut pending = state.entry_points.get_slots().to_vec();
        while let Some(slot) = pending.pop() {
            if reached.insert(slot) {
                pending.extend(table.adjacency.iter_edges(slot).map(Edge::get_target));
            }
        }
        for slot in 0..state.slot_count {
            let forbidden = if reached.contains(slot) {
                SlotState::Free
            } else {
                SlotState::Linked
            };
            assert_ne!(table.slots.get_state(slot), forbidden, "slot={slot}");
        }
    }

    /// Asserts that `loaded` has the same edges, and the same state and code for every live row,
    /// both before and after it has copied its files.
    #[track_caller]
    pub fn assert_same_slots(&self, loaded: &Self) {
        let list_slots = |fixture: &Self| {
            // During a migration a row may be in both tables, and a load keeps the first.
            let (mut slots, mut listed_rows) = (Vec::new(), HashSet::new());
            for table in fixture
                .index
                .get_tenant(TENANT)
                .unwrap()
                .get_tables()
                .iter()
            {
                let table_state = table.state.lock();
                let graph = table.pin_loaded_graph(table_state.in_place_view.as_deref());
                slots.extend((0..table_state.slot_count).map(|slot| {
                    let (state, row) = (table.slots.get_state(slot), table.slots.get_row(slot));
                    let is_live = state.is_searchable()
                        && fixture.rows.is_live(row)
                        && listed_rows.insert(row);
                    let edges = table_state
                        .has_graph
                        .then(|| Vec::from_iter(graph.adjacency.iter_edges(slot)));
                    (
                        slot,
                        edges,
                        is_live.then(|| (state, row, graph.slots.get_record(slot).0.to_vec())),
                    )
                }));
            }
            slots
        };
        let (expected, in_place) = (list_slots(self), list_slots(loaded));
        let tables = loaded.index.get_tenant(TENANT).unwrap().get_tables();
        while tables.iter().any(|table| table.copy_loaded_block()) {}
        for actual in [in_place, list_slots(loaded)] {
            assert_eq!(actual.len(), expected.len());
            for (actual, expected) in actual.iter().zip(&expected) {
                assert_eq!(actual, expected);
            }
        }
    }

    /// Returns those of `rows` that a search for their own vector does not return.
    pub fn list_unfindable_rows(&self, rows: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let is_found = |row, vector| {
            self.search(vector, 10, None)
                .iter()
                .any(|neighbor| neighbor.row == row)
        };
        rows.into_iter()
            .filter(|&row| {
                self.rows
                    .get_vector(row)
                    .is_some_and(|vector| !is_found(row, vector))
            })
            .collect()
    }
}
