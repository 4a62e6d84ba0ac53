//! A search uses the graph only for a k and for rows that a measurement has covered.

use std::ops::Range;

use super::calibration::start_long_pause;
use super::data::{Generator, map_components};
use super::fixture::Fixture;
use crate::{Metric, normalize_vector};

const DIMENSION: usize = 128;
const DOCUMENT_COUNT: usize = 1500;

/// Returns the number of rows that every graph search also scans.
fn count_scanned_rows(fixture: &Fixture) -> usize {
    fixture.get_current_table().unlinked.list_slots().len()
}

/// Returns an index of documents with 20 similar passages each, and further passages as queries.
fn build_documents() -> (Fixture, Vec<Vec<f32>>) {
    let mut generator = Generator::new(DIMENSION, 1);
    let centers = generator.sample_gaussian(DOCUMENT_COUNT);
    let vectors = generator.sample_around(&centers, 20 * DOCUMENT_COUNT, 0.9);
    let queries = generator.sample_around(&centers, 100, 0.9);
    (Fixture::build(Metric::Cosine, vectors), queries)
}

fn assert_recall_beyond_documents(fixture: &Fixture, queries: &[Vec<f32>]) {
    for k in [10, 22, 25, 30, 50, 70, 100, 160] {
        fixture.assert_recall(queries, k, None);
    }
    let filter = |row| (row as usize / DOCUMENT_COUNT).is_multiple_of(4);
    fixture.assert_recall(queries, 10, Some(&filter));
    let filter = |row| row as usize % DOCUMENT_COUNT >= queries.len();
    fixture.assert_recall(queries, 3, Some(&filter));
}

#[test]
fn recall_holds_for_a_k_that_exceeds_the_cluster_of_the_query() {
    let (fixture, queries) = build_documents();
    assert_recall_beyond_documents(&fixture, &queries);
    assert!(fixture.get_beam_width(30).is_some());

    let loaded = fixture.reload_without_graph_check();
    assert_eq!(loaded.index.get_unindexed_count(), 0);
    assert_eq!(loaded.get_beam_width(11), loaded.get_beam_width(100));
    assert_recall_beyond_documents(&loaded, &queries);
    loaded.finish_maintenance();
    assert!(loaded.get_beam_width(11).unwrap() < loaded.get_beam_width(100).unwrap());
}

fn sample_with_norm(generator: &mut Generator, count: usize, norm: f32) -> Vec<Vec<f32>> {
    let mut vectors = generator.sample_clustered(count);
    vectors
        .iter_mut()
        .for_each(|vector| normalize_vector(vector));
    map_components(vectors, |_, value| norm * value)
}

#[test]
fn dot_product_finds_new_rows_with_a_greater_norm() {
    let mut generator = Generator::with_cluster_count(DIMENSION, 2, 200);
    let mut fixture = Fixture::build(Metric::Dot, sample_with_norm(&mut generator, 20_000, 1.0));
    let queries = sample_with_norm(&mut generator, 45, 1.0);
    // The second step makes a screening due, and the third a calibration.
    for (count, norm, max_scanned_count) in [(100, 2.0, 100), (900, 1.0, 150), (1000, 2.0, 0)] {
        fixture.append_vectors(sample_with_norm(&mut generator, count, norm));
        fixture.finish_maintenance();
        fixture.assert_recall(&queries, 10, None);
        assert!(count_scanned_rows(&fixture) <= max_scanned_count);
        fixture.reload().assert_recall(&queries, 10, None);
        fixture
            .reload_without_graph_check()
            .assert_recall(&queries, 10, None);
    }
}

#[test]
fn dot_product_finds_the_best_row_of_a_new_topic_after_its_screening() {
    const ROW_COUNT: usize = 20_000;
    let mut generator = Generator::new(DIMENSION, 7);
    let topics = generator.sample_gaussian(20);
    let vectors = generator.sample_around(&topics, ROW_COUNT, 0.7);
    let mut fixture = Fixture::build(Metric::Dot, vectors);
    let center = map_components(topics[..1].to_vec(), |_, value| 0.9 * value);
    let center = generator.sample_around(&center, 1, 0.7);
    fixture.append_vectors(generator.sample_around(&center, 1000, 0.3));
    let table = fixture.get_current_table();
    while table.state.lock().get_unlinked_count() > 0 {
        crate::maintenance::link_batch(&table);
    }
    // The best row keeps only its edges from rows outside the first results.
    let results = fixture.search_exact(&center[0], 60, None);
    let best_slot = results[0].row as u32;
    for result in &results {
        let list = table.adjacency.lock_list(result.row as u32);
        let mut edges = list.to_vec();
        edges.retain(|edge| edge.get_target() != best_slot);
        list.set_edges(&edges);
    }
    fixture.finish_maintenance();
    assert!(!table.unlinked.list_slots().contains(&best_slot));
    fixture.assert_recall(&generator.sample_around(&center, 100, 0.3), 1, None);
}

fn sample_with_offset(
    generator: &mut Generator,
    count: usize,
    offset_axis: usize,
) -> Vec<Vec<f32>> {
    map_components(sample_with_norm(generator, count, 1.0), |axis, value| {
        value + f32::from(axis == offset_axis)
    })
}

/// Links the queued rows as two threads do if neither ever finds a row of the other.
/// The second links one row in `interval`.
fn link_in_two_components(fixture: &Fixture, interval: u32) {
    let table = fixture.get_current_table();
    let slots = Vec::from_iter(table.state.lock().link_queue.iter().copied());
    while table.state.lock().get_unlinked_count() > 0 {
        crate::maintenance::link_batch(&table);
    }
    let is_second = |slot: u32| slot >= slots[0] && slot.is_multiple_of(interval);
    for slot in 0..table.state.get_counters().slot_count {
        let list = table.adjacency.lock_list(slot);
        let mut edges = list.to_vec();
        edges.retain(|edge| is_second(edge.get_target()) == is_second(slot));
        list.set_edges(&edges);
    }
}

#[test]
fn new_topic_that_was_linked_in_two_components_is_found_before_and_after_its_screening() {
    const ROW_COUNT: u64 = 40_000;
    let mut generator = Generator::with_cluster_count(DIMENSION, 3, 200);
    let mut sample_source = |count, axis| sample_with_offset(&mut generator, count, axis);
    let mut fixture = Fixture::build(Metric::Cosine, sample_source(ROW_COUNT as usize, 100));
    fixture.append_vectors(sample_source(900, 101));
    link_in_two_components(&fixture, 3);
    let queries = sample_source(150, 101);
    let assert_topic_is_found = |fixture: &Fixture| {
        fixture.assert_recall(&queries, 10, None);
        let missed_rows = fixture.list_unfindable_rows(ROW_COUNT..ROW_COUNT + 900);
        assert_eq!(missed_rows, [0; 0]);
    };
    fixture.finish_maintenance();
    assert_topic_is_found(&fixture.reload());
    assert_topic_is_found(&fixture.reload_without_graph_check());
    fixture.assert_recall(&queries, 10, None);

    fixture.append_vectors(sample_source(100, 100));
    fixture.finish_maintenance();
    assert_eq!(count_scanned_rows(&fixture), 0);
    assert_topic_is_found(&fixture);
}

const SPLIT_TOPIC_SLOTS: Range<u32> = 40_000..40_400;

/// Returns an index with an unscreened topic, of which one row in `interval` is in a second component,
/// and queries of that topic.
fn build_split_topic(interval: u32) -> (Fixture, Vec<Vec<f32>>) {
    let mut generator = Generator::with_cluster_count(DIMENSION, 3, 200);
    let mut sample_source = |count, axis| sample_with_offset(&mut generator, count, axis);
    let vectors = sample_source(SPLIT_TOPIC_SLOTS.start as usize, 100);
    let mut fixture = Fixture::build(Metric::Cosine, vectors);
    fixture.append_vectors(sample_source(SPLIT_TOPIC_SLOTS.len(), 101));
    link_in_two_components(&fixture, interval);
    (fixture, sample_source(100, 101))
}

/// Finishes the due calibration. Returns the second component's slots that have no edge from the first.
fn calibrate_split_topic(fixture: &Fixture, queries: &[Vec<f32>], interval: u32) -> Vec<u32> {
    fixture.finish_maintenance();
    assert_eq!(count_scanned_rows(fixture), 0);
    fixture.assert_recall(queries, 10, None);
    let table = fixture.get_current_table();
    let (mut separate_slots, first_slots): (Vec<u32>, Vec<u32>) =
        SPLIT_TOPIC_SLOTS.partition(|slot| slot.is_multiple_of(interval));
    for edge in first_slots
        .into_iter()
        .flat_map(|slot| table.adjacency.iter_edges(slot))
    {
        separate_slots.retain(|&slot| slot != edge.get_target());
    }
    separate_slots
}

#[test]
fn calibration_joins_the_components_of_a_topic_that_no_screening_has_checked() {
    let (fixture, queries) = build_split_topic(4);
    // This makes a calibration due, and the load schedules it.
    fixture.get_current_table().state.lock().change_count += u64::from(SPLIT_TOPIC_SLOTS.end / 2);
    let separate_slots = calibrate_split_topic(&fixture.reload(), &queries, 4);
    assert_eq!(separate_slots, [0; 0]);
}

/// Returns a loaded index of release 0.2.0, whose measurements have covered a split topic.
fn load_released_split_topic() -> (Fixture, Vec<Vec<f32>>) {
    let (fixture, queries) = build_split_topic(8);
    let released = fixture.reload_without_extension();
    let table = released.get_current_table();
    (table.state.lock().uncovered).finish_calibration(u64::MAX, &table.unlinked);
    (released, queries)
}

#[test]
fn split_topic_of_an_earlier_release_is_found_from_the_first_query_and_joined() {
    let (released, queries) = load_released_split_topic();
    assert!(released.index.has_unchecked_graph());
    released.assert_recall(&queries, 10, None);
    assert_eq!(released.index.get_statistics().graph_search_count, 0);
    assert_eq!(calibrate_split_topic(&released, &queries, 8), [0; 0]);
    assert!(released.index.get_statistics().graph_search_count > 0);
    assert!(!released.index.has_unchecked_graph());
    assert!(!released.reload().index.has_unchecked_graph());
}

#[test]
fn graph_check_restarts_after_a_load_and_finishes_on_several_threads() {
    let (released, queries) = load_released_split_topic();
    let loaded = released.reload();
    assert!(loaded.index.has_unchecked_graph());
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| while loaded.run_maintenance() {});
        }
    });
    assert_eq!(calibrate_split_topic(&loaded, &queries, 8), [0; 0]);
    assert!(!loaded.index.has_unchecked_graph());
}

#[test]
fn split_topic_that_was_saved_before_the_first_calibration_is_joined() {
    let (fixture, queries) = build_split_topic(8);
    fixture.get_current_table().state.lock().calibrations = Default::default();
    let loaded = fixture.reload();
    assert_eq!(calibrate_split_topic(&loaded, &queries, 8), [0; 0]);
}

#[test]
fn scanned_rows_stay_few_under_churn_while_a_calibration_is_paused() {
    const ROW_COUNT: usize = 50_000;
    let mut generator = Generator::new(16, 4);
    let mut fixture = Fixture::build(Metric::Dot, generator.sample_clustered(ROW_COUNT)).reload();
    fixture.get_current_table().state.lock().change_count += ROW_COUNT as u64 * 2 / 3;
    start_long_pause(&fixture);
    for first_row in (0..2400).step_by(300) {
        fixture.remove_rows(first_row..first_row + 300);
        fixture.append_vectors(generator.sample_clustered(300));
        fixture.remove_rows([fixture.rows.0.len() as u64 - 301]);
        fixture.finish_maintenance();
        let table = fixture.get_current_table();
        let slots = table.unlinked.list_slots();
        assert!(slots.len() < 1100, "scanned_count={}", slots.len());
        assert!(slots.iter().all(|&slot| table.slots.is_linked(slot)));
    }
    assert!(fixture.index.get_unindexed_count() > 0);
}
