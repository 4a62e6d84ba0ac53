//! Recall for queries in clusters that have fewer than k rows, unlike those of the calibration.

use rand::prelude::*;

use super::data::Generator;
use super::fixture::Fixture;
use crate::Metric;

const DIMENSION: usize = 128;
const ROW_COUNT: usize = 30_000;

#[test]
fn recall_holds_for_new_small_clusters_before_and_after_their_screening() {
    let mut generator = Generator::new(DIMENSION, 1);
    let topics = generator.sample_gaussian(30);
    let vectors = generator.sample_around(&topics, ROW_COUNT, 0.9);
    let mut fixture = Fixture::build(Metric::Cosine, vectors);
    // The second step's clusters are sparse, and the third makes a screening due.
    for (cluster_size, cluster_count, noise_scale) in [(5, 20, 0.9), (8, 20, 1.3), (20, 40, 0.9)] {
        let centers = generator.sample_gaussian(cluster_count);
        let row_count = cluster_size * cluster_count;
        fixture.append_vectors(generator.sample_around(&centers, row_count, noise_scale));
        fixture.finish_maintenance();
        let queries = generator.sample_around(&centers, 40, noise_scale);
        for k in [10, 30, 70, 200] {
            fixture.assert_recall(&queries, k, None);
        }
        fixture.assert_recall(&queries, 10, Some(&|row| row % 7 == 0));
        fixture.reload().assert_recall(&queries, 70, None);
        let released = fixture.reload_without_graph_check();
        released.assert_recall(&queries, 70, None);
    }
}

/// Calibrates `ROW_COUNT` rows that include `group_count` groups of six near duplicates, and then
/// appends and queries clusters of 16 rows.
fn assert_recall_beside_near_duplicates(group_count: usize) {
    let mut generator = Generator::new(DIMENSION, 2);
    let topics = generator.sample_gaussian(30);
    let mut vectors = generator.sample_around(&topics, ROW_COUNT - 5 * group_count, 0.9);
    let originals = vectors.split_off(vectors.len() - group_count);
    vectors.extend(generator.sample_around(&originals, 6 * group_count, 0.2));
    let mut fixture = Fixture::build(Metric::Cosine, vectors);
    let centers = generator.sample_gaussian(50);
    fixture.append_vectors(generator.sample_around(&centers, 16 * centers.len(), 0.5));
    fixture.finish_maintenance();
    let queries = generator.sample_around(&centers, 50, 0.5);
    for k in [30, 45, 70, 100] {
        fixture.assert_recall(&queries, k, None);
    }
    fixture.assert_recall(&queries, 15, Some(&|row| row % 7 == 0));
}

#[test]
fn recall_holds_for_new_small_clusters_if_a_fifth_of_the_rows_are_near_duplicates() {
    assert_recall_beside_near_duplicates(ROW_COUNT / 30);
}

#[test]
fn recall_holds_for_new_small_clusters_if_all_rows_are_near_duplicates() {
    assert_recall_beside_near_duplicates(ROW_COUNT / 6);
}

/// Calibrates `ROW_COUNT` rows in groups of 20 with varying noise, and then appends and queries
/// clusters outside their topics.
fn assert_recall_beside_groups_of_varying_tightness(metric: Metric, seed: u64) {
    const GROUP_SIZE: usize = 20;
    let mut generator = Generator::new(DIMENSION, seed);
    let topics = generator.sample_gaussian(30);
    let mut vectors = Vec::new();
    for center in generator.sample_around(&topics, ROW_COUNT / GROUP_SIZE, 0.9) {
        let noise_scale = generator.rng.random_range(0.1..0.7);
        vectors.extend(generator.sample_around(&[center], GROUP_SIZE, noise_scale));
    }
    vectors.shuffle(&mut generator.rng);
    let mut fixture = Fixture::build(metric, vectors);
    let cluster_shapes = [
        (5, 0.5),
        (20, 0.5),
        (20, 0.7),
        (24, 0.35),
        (32, 0.6),
        (12, 1.1),
    ];
    let families = cluster_shapes.map(|(cluster_size, noise_scale)| {
        let centers = generator.sample_gaussian(10);
        let row_count = cluster_size * centers.len();
        fixture.append_vectors(generator.sample_around(&centers, row_count, noise_scale));
        (centers, noise_scale)
    });
    fixture.finish_maintenance();
    for (centers, noise_scale) in families {
        let queries = generator.sample_around(&centers, 50, noise_scale);
        for k in [30, 70] {
            fixture.assert_recall(&queries, k, None);
        }
    }
}

#[test]
fn cosine_recall_holds_for_new_small_clusters_if_all_rows_are_in_groups_of_varying_tightness() {
    assert_recall_beside_groups_of_varying_tightness(Metric::Cosine, 1);
}

#[test]
fn dot_recall_holds_for_new_small_clusters_if_all_rows_are_in_groups_of_varying_tightness() {
    assert_recall_beside_groups_of_varying_tightness(Metric::Dot, 3);
}
