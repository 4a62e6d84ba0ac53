//! Recall on inputs for which the graph alone misses the promise.

use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::prelude::*;

use super::data::{DistantTopics, Generator, list_seeds, map_components};
use super::fixture::{Fixture, LONG_SCAN_TIME, MIN_RECALL};
use crate::{Metric, Neighbor, normalize_vector};

const GRAPH_THRESHOLD: usize = 1000;

/// Returns a fixture that gets a graph, and cells unless it `is_upgraded` later.
fn create_fixture(dimension: usize, metric: Metric, is_upgraded: bool) -> Fixture {
    let fixture = Fixture::new(dimension, metric);
    fixture.index.set_graph_threshold(GRAPH_THRESHOLD);
    if !is_upgraded {
        fixture.index.enable_cells();
    }
    fixture
}

fn assert_recall_of_sets(fixture: &Fixture, query_sets: &[Vec<Vec<f32>>]) {
    for k in [1, 10] {
        for queries in query_sets {
            fixture.assert_recall(queries, k, None);
        }
    }
}

/// Converts an index that has no cells. Then asserts the recall of each of `query_sets` at k = 1 and 10,
/// also after a restart, and without the graph.
fn assert_recall_across_restarts(fixture: &Fixture, query_sets: &[Vec<Vec<f32>>]) {
    fixture.index.enable_cells();
    fixture.finish_maintenance();
    let search_set = |set: &Vec<Vec<f32>>| {
        Vec::from_iter(
            set.iter()
                .map(|query| fixture.search_exact(query, 10, None)),
        )
    };
    let expected_sets = Vec::from_iter(query_sets.iter().map(search_set));
    let assert_recall = |fixture: &Fixture, phase: &str| {
        for ((set, expected), k) in query_sets
            .iter()
            .zip(&expected_sets)
            .flat_map(|pair| [(pair, 1), (pair, 10)])
        {
            let count_found = |(query, expected): (&Vec<f32>, &Vec<Neighbor>)| {
                let actual = fixture.search(query, k, None);
                actual
                    .iter()
                    .filter(|row| expected[..k].contains(row))
                    .count()
            };
            let found_count: usize = set.iter().zip(expected).map(count_found).sum();
            let recall = found_count as f64 / (k * set.len()) as f64;
            println!("phase={phase} k={k} recall={recall:.3}");
            assert!(
                recall >= MIN_RECALL,
                "phase={phase}, k={k}: recall={recall}"
            );
        }
    };
    assert_recall(fixture, "built");
    let restarted = fixture.reload();
    restarted.index.set_graph_threshold(GRAPH_THRESHOLD);
    assert!(!restarted.index.has_unchecked_graph());
    assert_recall(&restarted, "restarted");
    restarted.index.set_graph_threshold(usize::MAX);
    assert_recall(&restarted, "cells");
}

/// Returns a fixture, and a set of queries for each distant topic.
fn build_distant_topics(
    seed: u64,
    first_count: usize,
    shuffled_count: usize,
    is_upgraded: bool,
) -> (Fixture, Vec<Vec<Vec<f32>>>) {
    let (mut topics, mut fixture) = (
        DistantTopics::new(seed),
        create_fixture(128, Metric::Cosine, is_upgraded),
    );
    fixture.append_vectors(topics.sample_topic(0, first_count));
    fixture.finish_maintenance();
    fixture.append_vectors(topics.sample_shuffled_import(shuffled_count));
    fixture.finish_maintenance();
    let query_sets = (1..=DistantTopics::SIZES.len()).map(|topic| topics.sample_topic(topic, 30));
    (fixture, query_sets.collect())
}

fn check_distant_topics(seed: u64, first_count: usize, shuffled_count: usize, is_upgraded: bool) {
    let (fixture, query_sets) =
        build_distant_topics(seed, first_count, shuffled_count, is_upgraded);
    assert_recall_across_restarts(&fixture, &query_sets);
    assert!(fixture.index.get_statistics().graph_search_count > 100);
}

#[test]
fn small_distant_topics_of_a_shuffled_import_are_found_before_the_conversion() {
    let (fixture, query_sets) = build_distant_topics(11, 0, 50_000, true);
    assert_recall_of_sets(&fixture, &query_sets);
}

#[test]
fn long_scans_for_distant_topics_stop_when_the_audit_budget_is_spent() {
    LONG_SCAN_TIME.set(Duration::ZERO);
    let (fixture, query_sets) = build_distant_topics(11, 0, 20_000, true);
    let count_scans = |query_count| {
        let old_count = fixture.index.get_scan_count();
        for query in query_sets[3].iter().cycle().take(query_count) {
            fixture.search(query, 10, None);
        }
        fixture.index.get_scan_count() - old_count
    };
    let scan_counts = [30, 300, 30].map(count_scans);
    assert!(
        scan_counts[0] > 15 && scan_counts[2] < 5,
        "scan_counts={scan_counts:?}"
    );
}

#[test]
fn small_distant_topics_of_a_shuffled_import_are_found_also_after_a_restart_and_an_upgrade() {
    for seed in list_seeds(11) {
        check_distant_topics(seed, 0, 50_000, true);
    }
}

#[test]
fn small_distant_topics_of_an_import_between_two_calibrations_are_found() {
    for seed in list_seeds(12) {
        check_distant_topics(seed, 50_000, 15_000, false);
    }
}

/// Returns a fixture without cells, and a set of queries for each subtopic.
fn build_dense_subtopics(seed: u64) -> (Fixture, Vec<Vec<Vec<f32>>>) {
    const SUBTOPIC_SIZE: usize = 1100;
    let (mut generator, mut fixture) = (
        Generator::new(64, seed),
        create_fixture(64, Metric::Dot, true),
    );
    let topics = generator.sample_gaussian(40);
    fixture.append_vectors(generator.sample_around(&topics, 50_000, 0.7));
    fixture.finish_maintenance();
    let shrunk_topics = map_components(topics, |_, value| 0.9 * value);
    let mut query_sets = Vec::new();
    for center in generator.sample_around(&shrunk_topics, 8, 0.7) {
        let (first_row, centers) = (fixture.rows.0.len() as u64, [center]);
        fixture.append_vectors(generator.sample_around(&centers, SUBTOPIC_SIZE, 0.3));
        fixture.finish_maintenance();
        let best_rows = fixture.search_exact(&centers[0], 150, Some(&|row| row >= first_row));
        fixture.remove_rows(best_rows.iter().map(|neighbor| neighbor.row));
        query_sets.push(generator.sample_around(&centers, 25, 0.3));
    }
    fixture.finish_maintenance();
    (fixture, query_sets)
}

#[test]
fn dot_queries_of_a_dense_subtopic_find_older_rows_also_after_a_restart_and_an_upgrade() {
    for seed in list_seeds(13) {
        let (fixture, query_sets) = build_dense_subtopics(seed);
        assert_recall_across_restarts(&fixture, &query_sets);
    }
}

#[test]
fn dot_queries_of_a_dense_subtopic_find_older_rows_before_the_conversion() {
    let (fixture, query_sets) = build_dense_subtopics(13);
    assert_recall_of_sets(&fixture, &query_sets);
}

#[test]
fn dot_table_uses_its_graph_only_while_its_norms_are_equal() {
    const ROW_COUNT: usize = 6000;
    let mut generator = Generator::with_cluster_count(16, 1, 200);
    let mut sample_rows = |count, norm| {
        let mut vectors = generator.sample_clustered(count);
        vectors
            .iter_mut()
            .for_each(|vector| normalize_vector(vector));
        map_components(vectors, |_, value| norm * value)
    };
    let queries = sample_rows(20, 1.0);
    let uses_graph = |fixture: &Fixture| {
        let counter = &fixture.get_current_table().context.graph_search_count;
        counter.store(0, Ordering::Relaxed);
        fixture.finish_maintenance();
        fixture.assert_recall(&queries, 10, None);
        counter.load(Ordering::Relaxed) > 0
    };
    let mut fixture = create_fixture(16, Metric::Dot, false);
    fixture.append_vectors(sample_rows(ROW_COUNT, 3.0));
    assert!(uses_graph(&fixture));
    fixture.append_vectors(sample_rows(1, 3.2));
    assert!(!uses_graph(&fixture));
    let restarted = fixture.reload();
    restarted.index.set_graph_threshold(GRAPH_THRESHOLD);
    assert!(!uses_graph(&restarted));
    // The next calibration notices the removal.
    fixture.remove_rows(ROW_COUNT as u64 - 500..=ROW_COUNT as u64);
    fixture.finish_maintenance();
    fixture.append_vectors(sample_rows(ROW_COUNT * 2 / 3, 3.0));
    assert!(uses_graph(&fixture));
}

/// Adds a topic whose rows are 2.5 times as far from each other as those of the common one.
fn check_distant_topics_beside_a_wide_topic(seed: u64, common_count: usize, wide_count: usize) {
    let (mut topics, mut fixture) = (
        DistantTopics::new(seed),
        create_fixture(128, Metric::Euclidean, false),
    );
    let mut vectors = topics.sample_shuffled_import(common_count);
    let common_mean = topics.offsets[0].clone();
    vectors.extend(map_components(
        topics.sample_topic(0, wide_count),
        |axis, value| 2.5 * value - 6.5 * common_mean[axis],
    ));
    vectors.shuffle(&mut SmallRng::seed_from_u64(seed));
    fixture.append_vectors(vectors);
    fixture.finish_maintenance();
    let query_sets = (1..=DistantTopics::SIZES.len()).map(|topic| topics.sample_topic(topic, 30));
    assert_recall_across_restarts(&fixture, &Vec::from_iter(query_sets));
    assert!(fixture.index.get_statistics().graph_search_count > 100);
}

#[test]
fn small_distant_topics_are_found_beside_a_wide_topic_with_longer_edges() {
    for seed in list_seeds(14) {
        check_distant_topics_beside_a_wide_topic(seed, 40_000, 6000);
    }
}

#[test]
fn small_distant_topics_are_found_beside_a_wide_topic_that_has_most_rows() {
    for seed in list_seeds(15) {
        check_distant_topics_beside_a_wide_topic(seed, 25_000, 35_000);
    }
}
