//! The recall promise for results that are merged from several shards.

use super::data::Generator;
use super::fixture::{Fixture, MIN_RECALL, TENANT};
use super::recall::sample_means;
use crate::calibration::QueryFeatures;
use crate::{Metric, Neighbor, ResultCount, ResultSelection, RowFilter};

const SHARD_COUNT: usize = 9;

/// Returns the `k` least distances that `search` finds in any of `shards`.
fn merge_results(
    shards: &[Fixture],
    k: usize,
    search: impl Fn(&Fixture) -> Vec<Neighbor>,
) -> Vec<f32> {
    let neighbors = shards.iter().flat_map(search);
    let mut distances = Vec::from_iter(neighbors.map(|neighbor| neighbor.score));
    distances.sort_unstable_by(f32::total_cmp);
    distances.truncate(k);
    distances
}

#[test]
fn merged_recall_holds_with_the_effort_for_a_share_of_the_results() {
    let mut generator = Generator::with_cluster_count(64, 21, 300);
    let vectors = generator.sample_clustered(SHARD_COUNT * 5000);
    let build_shard = |rows: &[Vec<f32>]| Fixture::build(Metric::Euclidean, rows.to_vec());
    let shards = Vec::from_iter(vectors.chunks(5000).map(build_shard));
    let has_lower_margins = |shard: &Fixture| {
        let calibrations = shard.get_current_table().state.lock().calibrations.clone();
        calibrations.get_probe_calibration().unwrap().merged_factor < 1.0
    };
    assert!(shards.iter().any(has_lower_margins));

    let filters: [Option<RowFilter>; 2] = [None, Some(&|row| row % 4 == 0)];
    for queries in [
        generator.sample_clustered(100),
        sample_means(&vectors, 3, 100),
    ] {
        for (merged_k, k, effective_k) in [(10, 6, 2), (40, 13, 6), (100, 23, 12)] {
            for filter in filters {
                let count_found = |query: &Vec<f32>| {
                    let search_exact = |shard: &Fixture| shard.search_exact(query, k, filter);
                    let expected = merge_results(&shards, merged_k, search_exact);
                    let actual = merge_results(&shards, merged_k, |shard| {
                        let count = ResultCount {
                            effective_k,
                            k,
                            selection: ResultSelection {
                                shard_count: SHARD_COUNT,
                                merged_k,
                                ..ResultSelection::default()
                            },
                        };
                        let found = shard
                            .index
                            .search(TENANT, query, count, &shard.rows, filter)
                            .unwrap();
                        assert_eq!(found.len(), k);
                        found
                    });
                    actual.partition_point(|&distance| distance <= expected[merged_k - 1])
                };
                let found_count: usize = queries.iter().map(count_found).sum();
                let recall = found_count as f64 / (merged_k * queries.len()) as f64;
                assert!(recall >= MIN_RECALL, "merged_k={merged_k}: recall={recall}");
            }
        }
    }
}

#[test]
fn only_queries_that_resemble_rows_get_less_effort_for_a_share() {
    let vectors = Generator::new(64, 22).sample_clustered(20_000);
    let table = Fixture::build(Metric::Cosine, vectors).get_current_table();
    let state = table.state.lock();
    let [near, far] = [0.0, 5.0].map(|distance_ratio| {
        let features = QueryFeatures {
            distance_ratio,
            ..QueryFeatures::default()
        };
        let merged = state
            .calibrations
            .get_merged_effort(2, features, state.change_count);
        let whole = state
            .calibrations
            .get_effort(10, features, state.change_count);
        merged.unwrap().margin / whole.unwrap().margin
    });
    assert!(near < 1.0, "near={near}");
    assert_eq!(far, 1.0);
}
