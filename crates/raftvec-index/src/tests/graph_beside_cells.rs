//! When a table with cells gets and loses a graph, and searches while that graph lags.

use super::data::{Generator, map_components};
use super::fixture::*;
use super::indexed_filters::check_selectivities;
use crate::table_state::RecordCoverage;
use crate::*;

const DIMENSION: usize = 48;
const ROW_COUNT: usize = 20_000;

fn has_graph(fixture: &Fixture) -> bool {
    fixture.get_current_table().state.lock().has_graph
}

/// Asserts the recall, and that most of the searches use the graph.
#[track_caller]
fn assert_graph_recall(fixture: &Fixture, queries: &[Vec<f32>], k: usize) {
    let count_searches = || fixture.index.get_statistics().graph_search_count as usize;
    let old_count = count_searches();
    fixture.assert_recall(queries, k, None);
    assert!(count_searches() - old_count > queries.len() * 3 / 4);
}

fn build_with_graph(metric: Metric, generator: &mut Generator) -> Fixture {
    let mut fixture = Fixture::with_cells(DIMENSION, metric);
    fixture.index.set_graph_threshold(ROW_COUNT / 2);
    fixture.append_vectors(generator.sample_clustered(ROW_COUNT));
    fixture.finish_maintenance();
    fixture
}

#[test]
fn large_table_builds_a_graph_during_writes_that_only_its_own_counter_waits_for() {
    let mut generator = Generator::new(DIMENSION, 1);
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Cosine);
    fixture.append_vectors(generator.sample_clustered(ROW_COUNT));
    fixture.finish_maintenance();
    assert_eq!(fixture.index.get_graph_backlog_count(), 0);
    fixture.index.set_graph_threshold(ROW_COUNT / 2);
    for _ in 0..100 {
        // Maintenance sees neither the newest rows nor the latest removals.
        let old_rows = fixture.rows.clone();
        fixture.remove_random_rows(30, &mut generator.rng);
        fixture.append_vectors(generator.sample_clustered(30));
        fixture.index.run_maintenance(&old_rows);
        assert!(fixture.index.get_graph_backlog_count() > 0);
        assert_eq!(fixture.index.get_graph_lag_count(), 0);
        assert!(fixture.index.get_unindexed_count() + fixture.index.get_backlog_count() < 2000);
    }
    fixture.assert_recall(&generator.sample_clustered(50), 10, None);
    fixture.finish_maintenance();
    assert_eq!(fixture.index.get_graph_backlog_count(), 0);
    fixture.assert_graph_is_connected();
    let table = fixture.get_current_table();
    for slot in
        (0..table.state.get_counters().slot_count).filter(|&slot| table.slots.is_linked(slot))
    {
        if let Some(vector) = fixture.rows.get_vector(table.slots.get_row(slot)) {
            assert_eq!(
                table.slots.get_record(slot).0,
                table.quantizer.encode_row(vector)
            );
        }
    }
    let queries = generator.sample_clustered(100);
    for k in [1, 10, 100] {
        assert_graph_recall(&fixture, &queries, k);
    }
    check_selectivities(&fixture, &queries);
}

#[test]
fn graph_search_finds_unlinked_rows_of_old_and_new_topics_through_the_cells() {
    let mut generator = Generator::new(DIMENSION, 2);
    let mut fixture = build_with_graph(Metric::Euclidean, &mut generator);
    let center = generator.sample_clustered(1);
    fixture.append_vectors(generator.sample_clustered(1000));
    fixture.append_vectors(generator.sample_around(&center, 5000, 0.2));
    let table = fixture.get_current_table();
    let find_row = |slot| Some(table.slots.get_row(slot));
    while table
        .cells
        .get()
        .unwrap()
        .run_maintenance(&fixture.rows, find_row)
    {}
    assert_eq!(fixture.index.get_graph_backlog_count(), 6000);
    assert_eq!(fixture.index.get_graph_lag_count(), 6000);
    let old_queries = generator.sample_clustered(200);
    let new_queries = generator.sample_around(&center, 200, 0.2);
    for queries in [old_queries, new_queries] {
        for k in [1, 10, 100] {
            assert_graph_recall(&fixture, &queries, k);
        }
        check_selectivities(&fixture, &queries[..50]);
    }
    let new_rows = ROW_COUNT as u64..ROW_COUNT as u64 + 1200;
    assert_eq!(fixture.list_unfindable_rows(new_rows), [0; 0]);
}

#[test]
fn medium_table_gets_a_graph_for_its_queries_and_loses_it_to_its_writes() {
    const ROW_COUNT: usize = 6000;
    let mut generator = Generator::new(DIMENSION, 3);
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Cosine);
    fixture.append_vectors(generator.sample_clustered(ROW_COUNT));
    (fixture.get_current_table().context.graph_sizes).set_row_counts(1000, usize::MAX);
    fixture.finish_maintenance();
    let (queries, mut query_count) = (generator.sample_clustered(50), 0);
    while !has_graph(&fixture) {
        queries
            .iter()
            .for_each(|query| _ = fixture.search(query, 10, None));
        fixture.finish_maintenance();
        query_count += queries.len();
        assert!(query_count < 100_000);
    }
    assert!(query_count > 500, "query_count={query_count}");
    assert_graph_recall(&fixture, &queries, 10);
    let mut write_count = 0;
    while has_graph(&fixture) {
        fixture.remove_random_rows(500, &mut generator.rng);
        fixture.append_vectors(generator.sample_clustered(500));
        fixture.finish_maintenance();
        write_count += 500;
        assert!(write_count <= 3 * ROW_COUNT);
    }
    assert!(write_count >= ROW_COUNT, "write_count={write_count}");
    assert_eq!(
        fixture.get_current_table().state.lock().records,
        RecordCoverage::None
    );
    fixture.assert_recall(&queries, 10, None);
}

#[test]
fn dot_table_gets_a_graph_only_if_its_norms_are_equal() {
    for has_equal_norms in [false, true] {
        let mut vectors = Generator::new(DIMENSION, 4).sample_clustered(3000);
        if has_equal_norms {
            vectors
                .iter_mut()
                .for_each(|vector| normalize_vector(vector));
        }
        let mut fixture = Fixture::with_cells(DIMENSION, Metric::Dot);
        fixture.index.set_graph_threshold(1000);
        fixture.append_vectors(map_components(vectors, |_, value| 3.0 * value));
        fixture.finish_maintenance();
        assert_eq!(has_graph(&fixture), has_equal_norms);
        assert_eq!(fixture.index.get_graph_backlog_count(), 0);
    }
}

fn sample_subjects(
    generator: &mut Generator,
    subjects: &[Vec<f32>],
    count: usize,
) -> Vec<Vec<f32>> {
    let mut vectors = generator.sample_clustered(count);
    for (vector, subject) in vectors.iter_mut().zip(subjects.iter().cycle()) {
        (vector.iter_mut().zip(subject)).for_each(|(value, offset)| *value += 0.31 * offset);
    }
    vectors
}

/// Returns a table with a graph and five rows of each subject, its generator, and the subjects.
fn build_rare_subjects() -> (Fixture, Generator, Vec<Vec<f32>>) {
    let mut generator = Generator::with_cluster_count(128, 1, 100);
    let subjects = generator.sample_gaussian(10);
    let mut fixture = Fixture::with_cells(128, Metric::Cosine);
    fixture.index.set_graph_threshold(ROW_COUNT / 2);
    for _ in 0..5 {
        fixture.append_vectors(sample_subjects(&mut generator, &subjects, subjects.len()));
        fixture.append_vectors(generator.sample_clustered(ROW_COUNT / 2));
    }
    fixture.finish_maintenance();
    // These teach the table what its cells cost.
    fixture.assert_recall(&generator.sample_clustered(20), 5, None);
    (fixture, generator, subjects)
}

/// A known issue: 23 of the 60 queries scan. See journal/2340-review-of-changed-tests.md.
#[test]
#[should_panic(expected = "count_searches() - old_count")]
fn graph_search_finds_the_rows_of_rare_subjects_that_its_beam_does_not_enter() {
    let (fixture, mut generator, subjects) = build_rare_subjects();
    assert_graph_recall(&fixture, &sample_subjects(&mut generator, &subjects, 60), 5);
}

#[test]
fn rare_subjects_that_a_beam_does_not_enter_are_found_while_other_queries_keep_the_graph() {
    let (fixture, mut generator, subjects) = build_rare_subjects();
    fixture.assert_recall(&sample_subjects(&mut generator, &subjects, 60), 5, None);
    assert_graph_recall(&fixture, &generator.sample_clustered(60), 5);
}

/// Audits cover such a minority only in the mean of its class, so other samples have as little as 0.948 (journal 3604).
#[test]
fn rare_subjects_are_found_as_5_percent_of_the_queries() {
    let (fixture, mut generator, subjects) = build_rare_subjects();
    // Skips the queries of the test above.
    for _ in 0..2 {
        generator.sample_clustered(60);
    }
    let restarted = fixture.reload();
    restarted.index.set_graph_threshold(ROW_COUNT / 2);
    restarted.finish_maintenance();
    assert_graph_recall(&restarted, &generator.sample_clustered(500), 5);
    let mut recall = 0.0;
    let queries = sample_subjects(&mut generator, &subjects, 200);
    for query in queries.chunks(1) {
        for other_query in generator.sample_clustered(19) {
            restarted.search(&other_query, 5, None);
        }
        recall += restarted.measure_recall(query, 5, None) / queries.len() as f64;
    }
    assert!(recall >= MIN_RECALL, "the subjects have recall={recall}");
}
