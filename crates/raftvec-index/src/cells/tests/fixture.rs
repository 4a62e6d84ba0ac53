//! A cell index with its rows and its assignment of slots.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use rand::prelude::*;

use crate::cells::cell::iter_positions;
use crate::cells::directory::Totals;
use crate::cells::layout::Layout;
use crate::cells::locations::Location;
use crate::cells::*;
use crate::config::IndexConfig;
use crate::metric::{Metric, Neighbor, normalize_vector, search_exact};
use crate::row_source::RowSource;
use crate::tests::fixture::{MIN_RECALL, Rows};

#[derive(Clone, Copy)]
pub enum Filter<'a> {
    None,
    /// A predicate on rows, whose matching slots the search gets as a bitmap.
    Indexed(&'a dyn Fn(u64) -> bool),
    Unindexed(&'a dyn Fn(u64) -> bool),
}

impl Filter<'_> {
    fn matches_row(self, row: u64) -> bool {
        match self {
            Self::None => true,
            Self::Indexed(predicate) | Self::Unindexed(predicate) => predicate(row),
        }
    }
}

#[derive(Clone)]
pub struct Fixture {
    pub config: IndexConfig,
    pub index: Arc<CellIndex>,
    pub rows: Rows,
    /// By slot. A free slot keeps its last row.
    pub slot_rows: Vec<u64>,
    /// By row.
    pub row_slots: Vec<u32>,
    free_slots: Vec<u32>,
}

impl Fixture {
    pub fn new(dimension: usize, metric: Metric, frame: Frame) -> Self {
        let config = IndexConfig { dimension, metric };
        Self {
            config,
            index: CellIndex::new(config, frame).into(),
            rows: Rows::default(),
            slot_rows: Vec::new(),
            row_slots: Vec::new(),
            free_slots: Vec::new(),
        }
    }

    /// Fits the frame to the first rows, and writes all.
    pub fn build(metric: Metric, mut vectors: Vec<Vec<f32>>) -> Self {
        if metric == Metric::Cosine {
            vectors
                .iter_mut()
                .for_each(|vector| normalize_vector(vector));
        }
        let sample = Vec::from_iter(vectors.iter().take(256).map(Vec::as_slice));
        let mut fixture = Self::new(vectors[0].len(), metric, Frame::fit_sample(metric, &sample));
        fixture.write_vectors(&vectors);
        fixture
    }

    pub fn prepare_vector(&self, vector: &[f32]) -> Vec<f32> {
        let mut vector = vector.to_vec();
        if self.config.metric == Metric::Cosine {
            normalize_vector(&mut vector);
        }
        vector
    }

    /// Appends `vectors` as they are.
    pub fn append_stored_vectors(&mut self, vectors: &[Vec<f32>], placement: Placement) {
        let rows = Vec::from_iter(vectors.iter().map(|vector| {
            let slot = self.free_slots.pop().unwrap_or_else(|| {
                self.slot_rows.push(0);
                self.slot_rows.len() as u32 - 1
            });
            self.slot_rows[slot as usize] = self.rows.0.len() as u64;
            self.row_slots.push(slot);
            self.rows.0.push(Some(vector[..].into()));
            (slot, &vector[..])
        }));
        self.index.append_rows(&rows, placement);
    }

    pub fn append_vectors(&mut self, vectors: &[Vec<f32>], placement: Placement) {
        let vectors = Vec::from_iter(vectors.iter().map(|vector| self.prepare_vector(vector)));
        self.append_stored_vectors(&vectors, placement);
    }

    /// Appends `vectors` in batches, each followed by all maintenance.
    pub fn write_vectors(&mut self, vectors: &[Vec<f32>]) {
        for batch in vectors.chunks(64) {
            self.append_vectors(batch, Placement::Nearest);
            self.finish_maintenance();
        }
    }

    pub fn remove_rows(&mut self, rows: impl IntoIterator<Item = u64>) {
        let slots = Vec::from_iter(rows.into_iter().map(|row| {
            self.rows.0[row as usize] = None;
            self.row_slots[row as usize]
        }));
        self.index.remove_slots(&slots);
        self.free_slots.extend(slots);
    }

    pub fn remove_random_rows(&mut self, count: usize, rng: &mut SmallRng) {
        self.remove_rows(self.rows.iter_live().map(|(row, _)| row).sample(rng, count));
    }

    pub fn run_maintenance(&self, rows: &impl RowSource) -> bool {
        (self.index).run_maintenance(rows, |slot| Some(self.slot_rows[slot as usize]))
    }

    pub fn finish_maintenance(&self) {
        while self.run_maintenance(&self.rows) {}
    }

    /// Returns the bitmap of the slots whose rows satisfy `predicate`.
    pub fn select_slots(&self, predicate: &dyn Fn(u64) -> bool) -> Vec<u64> {
        let add_bit = |word, &row| word << 1 | u64::from(predicate(row));
        let words = self
            .slot_rows
            .chunks(64)
            .map(|rows| rows.iter().rfold(0, add_bit));
        words.collect()
    }

    fn list_candidate_slots(&self, filter: Filter) -> Option<Vec<u64>> {
        matches!(filter, Filter::Indexed(_))
            .then(|| self.select_slots(&|row| filter.matches_row(row)))
    }

    pub fn search(&self, query: &[f32], k: usize, filter: Filter) -> CellResults {
        let (vector, candidate_slots) = (
            self.prepare_vector(query),
            self.list_candidate_slots(filter),
        );
        let is_accepted = |&row: &u64| self.rows.is_live(row) && filter.matches_row(row);
        let query = CellQuery {
            vector: &vector,
            count: k.into(),
            graph_results: None,
            candidate_slots: candidate_slots.as_deref(),
            find_row: &|slot| {
                self.slot_rows
                    .get(slot as usize)
                    .copied()
                    .filter(is_accepted)
            },
        };
        self.index.search(&query, &self.rows).unwrap()
    }

    pub fn search_exact(&self, query: &[f32], k: usize, filter: Filter) -> Vec<Neighbor> {
        let rows = self
            .rows
            .iter_live()
            .filter(|&(row, _)| filter.matches_row(row));
        search_exact(self.config.metric, &self.prepare_vector(query), k, rows)
    }

    /// Asserts for each of `ks` the mean recall, and that each result is complete, distinct, matching and
    /// exactly scored.
    #[track_caller]
    pub fn assert_recall(&self, queries: &[Vec<f32>], ks: &[usize], filter: Filter) {
        let max_k = *ks.iter().max().unwrap();
        let exact = Vec::from_iter(
            queries
                .iter()
                .map(|query| self.search_exact(query, max_k, filter)),
        );
        for &k in ks {
            let (mut missed_count, mut expected_count) = (0, 0);
            for (query, exact) in queries.iter().zip(&exact) {
                let (actual, expected) = (
                    self.search(query, k, filter).neighbors,
                    &exact[..k.min(exact.len())],
                );
                let rows = HashSet::<_>::from_iter(actual.iter().map(|neighbor| neighbor.row));
                assert_eq!(
                    (actual.len(), rows.len()),
                    (expected.len(), expected.len()),
                    "k={k}"
                );
                for neighbor in &actual {
                    let vector = self.rows.get_vector(neighbor.row).unwrap();
                    let score = self
                        .config
                        .metric
                        .compute_score(&self.prepare_vector(query), vector);
                    assert!(score == neighbor.score && filter.matches_row(neighbor.row));
                    // Rows with equal scores are interchangeable.
                    let last_score = expected[expected.len() - 1].score;
                    missed_count += usize::from(self.config.metric.is_nearer(last_score, score));
                }
                expected_count += expected.len();
            }
            let recall = 1.0 - missed_count as f64 / expected_count.max(1) as f64;
            println!(
                "{}: {:?}, k={k}, recall={recall:.4}",
                std::panic::Location::caller(),
                self.config
            );
            assert!(
                recall >= MIN_RECALL,
                "{:?}, k={k}: recall={recall}",
                self.config
            );
        }
    }

    /// Returns the mean number of sketches that a search for ten rows reads, as a share of the rows.
    pub fn measure_scanned_share(&self, queries: &[Vec<f32>]) -> f64 {
        let counts = queries
            .iter()
            .map(|query| self.search(query, 10, Filter::None).cost.sketch_count);
        counts.sum::<usize>() as f64
            / (queries.len() * self.index.get_statistics().row_count) as f64
    }

    /// Asserts that the cells hold each live row once, and that all that is derived from them is current.
    #[track_caller]
    pub fn assert_consistency(&self) {
        let (layout, directory) = (Layout::new(self.config), self.index.capture().directory);
        let (mut slots, mut totals, mut due_tasks) =
            (Vec::new(), Totals::default(), BTreeSet::new());
        for (cell_index, cell) in directory.iter_cells() {
            assert!(cell.row_count > 0);
            assert_eq!(iter_positions(&cell.live).count(), cell.row_count);
            for position in iter_positions(&cell.live) {
                let slot = *cell.get_slot(layout, position);
                let expected = Location {
                    cell_index,
                    position,
                };
                assert_eq!(
                    self.index.get_partition().locations.find_location(slot),
                    Some(expected)
                );
                slots.push(slot);
            }
            totals.add_cell(cell, 1);
            due_tasks.extend(cell.find_due_task().map(|task| (task, cell_index)));
        }
        let mut expected_slots = Vec::from_iter(
            self.rows
                .iter_live()
                .map(|(row, _)| self.row_slots[row as usize]),
        );
        slots.sort_unstable();
        expected_slots.sort_unstable();
        assert!(
            slots == expected_slots,
            "the cells do not hold exactly the live rows"
        );
        let used_count = (0..self.slot_rows.len() as u32)
            .filter(|&slot| self.index.contains_slot(slot))
            .count();
        assert_eq!((used_count, directory.totals), (slots.len(), totals));
        assert_eq!(
            directory.location_revision,
            self.index.get_partition().locations.get_revision()
        );
        let partition = self.index.get_partition();
        let writer = partition.writer.lock();
        assert_eq!(writer.due_tasks, due_tasks);
        assert!(writer.running_tasks.is_empty());
    }
}
