//! Real queries that a calibrated graph fails, or whose results it lacks.

use std::time::Duration;

use rand::prelude::*;

use super::data::{Generator, list_seeds, map_components};
use super::fixture::*;
use super::indexed_filters::IndexedFilter;
use crate::maintenance::link_batch;
use crate::table_filter::TableFilter;
use crate::{Metric, ResultCount, ResultSelection, RowFilter, SlotFilter, normalize_vector};

const DIMENSION: usize = 128;
const LANGUAGE_COUNT: usize = 4;
const PASSAGE_COUNT: usize = 40_000;

/// A vector is a language's offset plus a passage's content, whose variance decays over the dimensions.
struct Passages {
    generator: Generator,
    offsets: Vec<Vec<f32>>,
    /// The language of a passage is its index modulo `LANGUAGE_COUNT`.
    contents: Vec<Vec<f32>>,
}

pub fn sample_directions(generator: &mut Generator, count: usize, exponent: f32) -> Vec<Vec<f32>> {
    let mut vectors = map_components(generator.sample_gaussian(count), |axis, value| {
        value * (axis as f32 + 1.0).powf(-exponent / 2.0)
    });
    (vectors.iter_mut()).for_each(|vector| normalize_vector(vector));
    vectors
}

impl Passages {
    fn build_with_graph(seed: u64) -> (Self, Fixture) {
        let mut generator = Generator::new(DIMENSION, seed);
        let mut passages = Self {
            offsets: sample_directions(&mut generator, LANGUAGE_COUNT, 0.0),
            contents: sample_directions(&mut generator, PASSAGE_COUNT, 0.6),
            generator,
        };
        let mut fixture = Fixture::with_cells(DIMENSION, Metric::Cosine);
        fixture.index.set_graph_threshold(PASSAGE_COUNT / 4);
        let vectors = (0..PASSAGE_COUNT).map(|index| passages.paraphrase_passage(index, 0));
        fixture.append_vectors(vectors.collect());
        fixture.finish_maintenance();
        // Without the languages as regions, only the audits protect a query in another language.
        fixture.get_current_table().disable_regions();
        (passages, fixture)
    }

    /// The result's language is that of the passage plus `language_shift`.
    fn paraphrase_passage(&mut self, index: usize, language_shift: usize) -> Vec<f32> {
        let offset = &self.offsets[(index + language_shift) % LANGUAGE_COUNT];
        let noise = sample_directions(&mut self.generator, 1, 0.0);
        map_components(noise, |axis, value| {
            offset[axis] + 1.5 * self.contents[index][axis] + 0.15 * value
        })
        .remove(0)
    }

    fn sample_queries(&mut self, count: usize, language_shift: usize) -> Vec<Vec<f32>> {
        Vec::from_iter((0..count).map(|_| {
            let index = self.generator.rng.random_range(0..PASSAGE_COUNT);
            self.paraphrase_passage(index, language_shift)
        }))
    }
}

#[test]
fn queries_in_another_language_are_answered_also_after_many_others_and_after_a_restart() {
    QUERY_INTERVAL.set(Duration::from_secs(1) / 2500);
    for seed in list_seeds(1) {
        let (mut passages, fixture) = Passages::build_with_graph(seed);
        let search_own_language = |passages: &mut Passages, count| {
            let old_count = fixture.index.get_statistics().graph_search_count;
            for query in passages.sample_queries(count, 0) {
                fixture.search(&query, 1, None);
            }
            let graph_count = fixture.index.get_statistics().graph_search_count - old_count;
            assert!(graph_count as usize > count * 9 / 10, "{graph_count}");
        };
        search_own_language(&mut passages, 3000);
        let queries = passages.sample_queries(300, 1);
        for k in [1, 3] {
            fixture.assert_recall(&queries, k, None);
        }
        search_own_language(&mut passages, 300);
        let restarted = fixture.reload();
        restarted.index.set_graph_threshold(PASSAGE_COUNT / 4);
        restarted.assert_recall(&queries, 1, None);
    }
}

#[test]
fn restarted_table_neither_scans_for_verified_queries_nor_trusts_the_graph_for_failed_ones() {
    let (mut passages, fixture) = Passages::build_with_graph(4);
    let [verified, failed] = [0, 1].map(|shift| passages.sample_queries(300, shift));
    let count_scans = |fixture: &Fixture, queries: &[Vec<f32>]| {
        let old_count = fixture.index.get_scan_count();
        for query in queries {
            fixture.search(query, 1, None);
        }
        fixture.index.get_scan_count() - old_count
    };
    for queries in [&verified, &failed] {
        count_scans(&fixture, queries);
    }
    let restarted = fixture.reload();
    restarted.index.set_graph_threshold(PASSAGE_COUNT / 4);
    let counts = [&verified, &failed]
        .map(|queries| [&fixture, &restarted].map(|fixture| count_scans(fixture, &queries[..4])));
    assert_eq!(counts, [[0, 0], [4, 4]]);
}

#[test]
fn translations_that_the_graph_lacks_are_all_found() {
    const TRANSLATION_COUNT: usize = 6000;
    let (mut passages, mut fixture) = Passages::build_with_graph(2);
    let translations = (0..TRANSLATION_COUNT).map(|index| passages.paraphrase_passage(index, 1));
    fixture.append_vectors(translations.collect());
    for index in (0..TRANSLATION_COUNT).step_by(20) {
        let query = passages.paraphrase_passage(index, 0);
        let neighbors = fixture.search(&query, 10, None);
        let expected_row = (PASSAGE_COUNT + index) as u64;
        let exact = fixture.search_exact(&query, 10, None);
        let has_row = |rows: &[crate::Neighbor]| rows.iter().any(|hit| hit.row == expected_row);
        assert!(has_row(&neighbors) || !has_row(&exact), "index={index}");
    }
    assert!(fixture.index.get_statistics().graph_search_count > 100);
}

#[test]
fn graph_that_is_loaded_before_its_first_calibration_needs_no_check_of_every_row() {
    const ROW_COUNT: usize = 12_000;
    let mut generator = Generator::new(48, 5);
    let mut fixture = Fixture::with_cells(48, Metric::Cosine);
    fixture.index.set_graph_threshold(ROW_COUNT / 2);
    fixture.append_vectors(generator.sample_clustered(ROW_COUNT));
    let table = fixture.get_current_table();
    while !table.state.lock().has_graph || table.state.lock().get_unlinked_count() > 0 {
        assert!(fixture.index.run_maintenance(&fixture.rows));
    }
    assert!(!table.state.lock().calibrations.allows_graph_search());
    let restarted = fixture.reload();
    restarted.index.set_graph_threshold(ROW_COUNT / 2);
    let table = restarted.get_current_table();
    assert!(table.state.lock().unchecked.is_empty());
    assert_eq!(table.state.lock().uncovered.count_rows(), ROW_COUNT);
    restarted.finish_maintenance();
    restarted.assert_recall(&generator.sample_clustered(200), 10, None);
    assert!(restarted.index.get_statistics().graph_search_count > 100);
}

#[test]
fn rows_that_await_a_screening_are_found_and_only_the_newest_are_scanned() {
    const ROW_COUNT: usize = 20_000;
    let mut generator = Generator::new(48, 3);
    let mut fixture = Fixture::with_cells(48, Metric::Cosine);
    fixture.index.set_graph_threshold(ROW_COUNT / 2);
    fixture.append_vectors(generator.sample_clustered(ROW_COUNT));
    fixture.finish_maintenance();
    let center = generator.sample_clustered(1);
    fixture.append_vectors(generator.sample_around(&center, 1000, 0.2));
    fixture.append_vectors(generator.sample_clustered(5000));
    let table = fixture.get_current_table();
    while table.state.lock().get_unlinked_count() > 0 {
        link_batch(&table);
    }
    for fixture in [&fixture, &fixture.reload()] {
        fixture.index.set_graph_threshold(ROW_COUNT / 2);
        assert_eq!(fixture.get_current_table().unlinked.get_slot_count(), 4096);
        for k in [1, 10] {
            fixture.assert_recall(&generator.sample_around(&center, 200, 0.2), k, None);
        }
        assert!(fixture.index.get_statistics().graph_search_count > 200);
    }
}

fn build_with_deferred_audits(seed: u64, query_interval: Duration) -> (Passages, Fixture) {
    QUERY_INTERVAL.set(query_interval);
    LONG_SCAN_TIME.set(Duration::ZERO);
    Passages::build_with_graph(seed)
}

/// After each query whose audit is deferred, calls `before_audit` and runs maintenance. Returns the share of scans.
fn search_with_audits(
    fixture: &mut Fixture,
    queries: Vec<Vec<f32>>,
    filter: Option<RowFilter>,
    mut before_audit: impl FnMut(&mut Fixture, &[f32]),
) -> f64 {
    let (table, old_count) = (fixture.get_current_table(), fixture.index.get_scan_count());
    let mut audit_count = 0;
    fixture.finish_maintenance();
    for query in &queries {
        fixture.search(query, 1, filter);
        if table.deferred_audits.get_length() > 0 {
            before_audit(fixture, query);
            assert!(fixture.run_maintenance());
            assert_eq!(table.deferred_audits.get_length(), 0);
            audit_count += 1;
        }
    }
    assert!(audit_count > 0);
    (fixture.index.get_scan_count() - old_count) as f64 / queries.len() as f64
}

#[test]
fn deferred_audits_distrust_only_the_failing_queries_with_and_without_a_filter() {
    let (mut passages, mut fixture) = build_with_deferred_audits(6, Duration::from_millis(5));
    let filter = IndexedFilter(|row: u64| !(row / 4).is_multiple_of(4));
    for filter in [None, Some(&filter as RowFilter)] {
        let queries = passages.sample_queries(500, 1);
        let scan_share = search_with_audits(&mut fixture, queries, filter, |_, _| {});
        assert!(scan_share > 0.5, "{scan_share}");
        fixture.assert_recall(&passages.sample_queries(300, 1), 1, filter);
    }
}

#[test]
fn deferred_audit_ignores_later_rows_and_those_that_the_filter_rejects() {
    let (mut passages, mut fixture) = build_with_deferred_audits(7, Duration::from_millis(5));
    // New classes of truncated beams scan in any case.
    let queries = passages.sample_queries(1000, 0);
    let initial_share = search_with_audits(&mut fixture, queries, None, |_, _| {});
    let queries = passages.sample_queries(300, 0);
    let append_query = |fixture: &mut Fixture, query: &[f32]| {
        fixture.append_vectors(vec![query.to_vec()]);
    };
    let scan_share = search_with_audits(&mut fixture, queries, None, append_query);
    assert!(scan_share < 0.1, "{scan_share}, after {initial_share}");
    let filter = IndexedFilter(|row: u64| !row.is_multiple_of(3));
    let table = fixture.get_current_table();
    let matches = TableFilter::new(&table, &fixture.rows, Some(&filter), false).capture_matches();
    let matches = &matches.unwrap();
    for slot in 0..table.state.get_counters().slot_count + 100 {
        let is_match = slot < fixture.rows.0.len() as u32 && filter.0(table.slots.get_row(slot));
        assert_eq!(matches.test_slot(slot), Some(is_match), "slot={slot}");
    }
}

#[test]
fn queries_run_their_audits_without_maintenance_or_payload_indexes_and_in_an_idle_process() {
    let (mut passages, fixture) = build_with_deferred_audits(8, Duration::from_millis(5));
    let table = fixture.get_current_table();
    fixture.assert_recall(&passages.sample_queries(50, 0), 1, Some(&|_| true));
    assert_eq!(table.deferred_audits.get_length(), 0);
    fixture.assert_recall(&passages.sample_queries(500, 1), 1, None);
    assert!(table.deferred_audits.is_full() && table.deferred_audits.get_length() < 10);

    let (mut passages, fixture) = build_with_deferred_audits(8, Duration::from_secs(1));
    fixture.assert_recall(&passages.sample_queries(50, 0), 1, None);
    fixture.finish_maintenance();
    fixture.assert_recall(&passages.sample_queries(50, 1), 1, None);
    assert_eq!(fixture.get_current_table().deferred_audits.get_length(), 0);
}

#[test]
fn repeated_search_returns_the_same_rows_without_a_scan_and_obeys_its_own_filter() {
    QUERY_INTERVAL.set(Duration::from_secs(1) / 2500);
    let (mut passages, mut fixture) = Passages::build_with_graph(9);
    let search_all = |fixture: &Fixture, queries: &[Vec<f32>], filter: Option<RowFilter>| {
        Vec::from_iter(queries.iter().map(|query| {
            Vec::from_iter(fixture.search(query, 10, filter).iter().map(|hit| hit.row))
        }))
    };
    let queries = passages.sample_queries(600, 0);
    let expected = search_all(&fixture, &queries, None);
    let old_count = fixture.index.get_scan_count();
    let actual = search_all(&fixture, &queries, None);
    let changed_count = (actual.iter().zip(&expected))
        .filter(|(a, b)| a != b)
        .count();
    let scan_count = fixture.index.get_scan_count() - old_count;
    assert_eq!(changed_count, 0);
    assert!(scan_count < 60, "scan_count={scan_count}");

    // Filters without a payload index have equal keys.
    let queries = &queries[..100];
    let rejected = Vec::from_iter(
        search_all(&fixture, queries, Some(&|_| true))
            .iter()
            .map(|rows| rows[0]),
    );
    let results = search_all(&fixture, queries, Some(&|row| !rejected.contains(&row)));
    assert!(results.concat().iter().all(|row| !rejected.contains(row)));
    let removed = std::collections::BTreeSet::from_iter(rejected);
    fixture.remove_rows(removed.iter().copied());
    let results = search_all(&fixture, queries, None);
    assert!(results.concat().iter().all(|row| !removed.contains(row)));
}

/// Returns the share of the `kept_count` nearest rows that pass the threshold of `count` and that a search finds.
fn measure_kept_recall(
    fixture: &Fixture,
    queries: &[Vec<f32>],
    count: ResultCount,
    kept_count: usize,
) -> f64 {
    let (mut found_count, mut expected_count) = (0, 0);
    for query in queries {
        let mut query = query.clone();
        normalize_vector(&mut query);
        let found = fixture
            .index
            .search(TENANT, &query, count, &fixture.rows, None)
            .unwrap();
        let mut expected = fixture.search_exact(&query, kept_count, None);
        expected.retain(|hit| count.selection.admits_hit(Metric::Cosine, hit));
        found_count += expected.iter().filter(|hit| found.contains(hit)).count();
        expected_count += expected.len();
    }
    assert!(expected_count > 0);
    found_count as f64 / expected_count as f64
}

#[test]
fn recall_holds_for_the_rows_that_a_threshold_or_a_reranking_keeps() {
    QUERY_INTERVAL.set(Duration::from_secs(1) / 2500);
    let (mut passages, fixture) = Passages::build_with_graph(list_seeds(10)[0]);
    let with_threshold = ResultSelection {
        score_threshold: Some(0.62),
        ..ResultSelection::default()
    };
    let with_reranking = ResultSelection {
        min_kept_count: 1,
        ..ResultSelection::default()
    };
    for (selection, kept_count) in [(with_threshold, 50), (with_reranking, 1)] {
        let count = ResultCount {
            selection,
            ..50.into()
        };
        let queries = passages.sample_queries(300, 1);
        // The same searches verify the graph for a caller that keeps all rows.
        for query in &queries {
            fixture.search(query, 50, None);
        }
        let recall = measure_kept_recall(&fixture, &queries, count, kept_count);
        assert!(recall >= MIN_RECALL, "{selection:?}: recall={recall}");
    }
}

#[test]
fn class_that_fails_after_its_save_is_unsaved_work() {
    QUERY_INTERVAL.set(Duration::from_secs(1));
    let (mut passages, fixture) = Passages::build_with_graph(11);
    let unrelated = sample_directions(&mut passages.generator, 600, 0.6);
    let contents = std::mem::replace(&mut passages.contents, unrelated);
    for index in 0..600 {
        fixture.search(&passages.paraphrase_passage(index, 0), 1, None);
    }
    passages.contents = contents;
    fixture.save();
    assert_eq!(fixture.index.get_unsaved_link_count(), 0);
    fixture.assert_recall(&passages.sample_queries(200, 1), 1, None);
    assert!(fixture.index.get_unsaved_link_count() > 0);
}

#[test]
fn graph_answers_no_query_before_its_class_is_verified_also_after_a_restart_from_an_earlier_save() {
    TRUSTS_CALIBRATION.set(false);
    let (mut passages, fixture) = Passages::build_with_graph(list_seeds(12)[0]);
    for fixture in [&fixture.reload(), &fixture] {
        fixture.index.set_graph_threshold(PASSAGE_COUNT / 4);
        fixture.finish_maintenance();
        fixture.get_current_table().disable_regions();
        let count_graph_searches = || fixture.index.get_statistics().graph_search_count;
        fixture.assert_recall(&passages.sample_queries(13, 0), 1, None);
        assert_eq!(count_graph_searches(), 0);
        fixture.assert_recall(&passages.sample_queries(100, 1), 1, None);
        fixture.assert_recall(&passages.sample_queries(500, 0), 1, None);
        assert!(count_graph_searches() > 250);
    }
}
