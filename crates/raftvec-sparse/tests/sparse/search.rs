//! Searches and statistics while rows change.

use std::cell::Cell;

use raftvec_sparse::{
    AllRows, IndexConfig, IndexUsage, RowSelector, SearchCancelled, SparseIndex, SparseVector,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::model::{Model, generate_vector};

#[test]
fn every_view_equals_brute_force_despite_later_writes() {
    for seed in 0..24 {
        println!("seed={seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let max_segment_posting_count = [5, 600, 1 << 20][seed as usize % 3];
        let config = IndexConfig {
            max_segment_posting_count,
            ..IndexConfig::default()
        };
        let (mut model, mut views) = (Model::new(config, seed), Vec::new());
        for step in 0..150 {
            model.apply_random_write(rng);
            model.assert_matches_brute_force(rng);
            if step % 15 == 0 {
                views.push(model.clone());
            }
        }
        for view in views {
            view.assert_matches_brute_force(rng);
        }
    }
}

#[test]
fn tenant_with_full_segments_equals_brute_force() {
    let rng = &mut StdRng::seed_from_u64(1);
    let mut model = Model::new(IndexConfig::default(), 0);
    model.insert_random_rows(rng, 0, 70_000);
    for _ in 0..8 {
        model.assert_matches_brute_force(rng);
        model.remove_random_rows(rng, 0, 5_000);
        model.insert_random_rows(rng, 0, 2_000);
    }
}

/// The best row's products are 1e30, -1e30 and 1. Summed from the smallest bound, they give 0.
#[test]
fn rounding_of_a_bound_does_not_prune_the_best_row() {
    let create_vector = |values: [f32; 3]| SparseVector::new(vec![1, 2, 3], values.into()).unwrap();
    let (other, best) = (
        create_vector([0.0, 0.0, 0.5]),
        create_vector([1e15, -1e15, 1.0]),
    );
    let mut index = SparseIndex::default();
    index
        .insert_rows(0, &[(0, &other), (1, &other), (2, &best)])
        .unwrap();
    let results = index
        .search(0, &create_vector([1e15, 1e15, 1.0]), 1, &AllRows)
        .unwrap();
    assert_eq!((results[0].row, results[0].score), (2, 1.0));
}

#[test]
fn summed_statistics_give_the_results_of_a_single_shard() {
    let rng = &mut StdRng::seed_from_u64(2);
    let mut model = Model::new(IndexConfig::default(), 0);
    model.insert_random_rows(rng, 0, 2_000);
    model.insert_random_rows(rng, 1, 500);
    model.remove_random_rows(rng, 0, 300);
    let mut shards = vec![SparseIndex::default(); 3];
    for row in model.list_rows(0) {
        shards[rng.random_range(0..3)]
            .insert_rows(0, &[row])
            .unwrap();
    }
    for _ in 0..100 {
        let query = generate_vector(rng, 0);
        let mut statistics = shards[0].count_terms(0, &query);
        for shard in &shards[1..] {
            statistics.add_shard(&shard.count_terms(0, &query)).unwrap();
        }
        assert_eq!(statistics, model.index.count_terms(0, &query));
        let query = statistics.apply_idf(&query).unwrap();
        let search_shard = |shard: &SparseIndex| shard.search(0, &query, 10, &AllRows).unwrap();
        let mut results: Vec<_> = shards.iter().flat_map(search_shard).collect();
        results.sort_by(|left, right| {
            right
                .score
                .total_cmp(&left.score)
                .then(left.row.cmp(&right.row))
        });
        results.truncate(10);
        assert_eq!(results, search_shard(&model.index));
    }
}

#[test]
fn continuous_replacement_keeps_segments_and_memory_bounded() {
    let rng = &mut StdRng::seed_from_u64(3);
    let mut model = Model::new(IndexConfig::default(), 0);
    model.insert_random_rows(rng, 0, 1_000);
    let initial = model.index.get_usage();
    assert!(initial.memory_bytes > 6 * initial.live_posting_count + 8 * initial.live_row_count);
    for _ in 0..5_000 {
        if model.rows.len() >= initial.live_row_count {
            model.remove_random_rows(rng, 0, 1);
        }
        model.insert_random_rows(rng, 0, 1);
        let usage = model.index.get_usage();
        assert!(
            usage.segment_count <= 20 && usage.memory_bytes < 2 * initial.memory_bytes,
            "{usage:?}"
        );
    }
    model.remove_random_rows(rng, 0, 2_000);
    assert_eq!(model.index.get_usage(), IndexUsage::default());
}

/// Counts the rows that reach the filter, and cancels the search after `max_row_count` of them.
struct CountingSelector {
    row_count: Cell<usize>,
    max_row_count: usize,
}

impl RowSelector for CountingSelector {
    fn accepts_row(&self, _row: u64) -> bool {
        self.row_count.update(|count| count + 1);
        true
    }

    fn is_cancelled(&self) -> bool {
        self.row_count.get() > self.max_row_count
    }
}

#[test]
fn filter_sees_only_competitive_rows() {
    let rng = &mut StdRng::seed_from_u64(4);
    let mut model = Model::new(IndexConfig::default(), 0);
    model.insert_random_rows(rng, 0, 20_000);
    let query = SparseVector::new(vec![0], vec![1.0]).unwrap();
    assert!(model.index.count_terms(0, &query).document_frequencies[0] > 10_000);
    let selector = CountingSelector {
        row_count: Cell::new(0),
        max_row_count: usize::MAX,
    };
    assert_eq!(
        model.index.search(0, &query, 10, &selector).unwrap().len(),
        10
    );
    assert!(selector.row_count.get() < 300, "{:?}", selector.row_count);
}

#[test]
fn cancelled_search_stops_within_a_segment() {
    let vector = SparseVector::new((0..100).collect(), vec![1.0; 100]).unwrap();
    let mut model = Model::new(IndexConfig::default(), 0);
    model.insert_vectors(0, &vec![vector.clone(); 2_000]);
    assert_eq!(model.index.get_usage().segment_count, 1);
    let selector = CountingSelector {
        row_count: Cell::new(0),
        max_row_count: 10,
    };
    assert_eq!(
        model.index.search(0, &vector, 10, &selector),
        Err(SearchCancelled)
    );
    assert!(selector.row_count.get() < 200, "{:?}", selector.row_count);
}
