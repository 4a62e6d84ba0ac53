//! Tables whose rows are in cells.

use super::data::{Generator, map_components};
use super::fixture::*;
use super::indexed_filters::check_selectivities;
use crate::table_state::RecordCoverage;
use crate::*;

const DIMENSION: usize = 48;

/// Asserts that the tenant has one table, whose cells have all rows.
#[track_caller]
fn assert_only_cells(fixture: &Fixture) {
    let tables = fixture.index.get_tenant(TENANT).unwrap().get_tables();
    assert!(tables.previous.is_none());
    let state = tables.current.state.lock();
    assert!(state.has_complete_cells && state.records == RecordCoverage::None);
    let row_count = tables
        .current
        .cells
        .get()
        .unwrap()
        .get_statistics()
        .row_count;
    let live_count = fixture.rows.iter_live().count();
    assert!((live_count..=live_count + state.get_dead_count()).contains(&row_count));
    assert_eq!(fixture.index.get_unindexed_count(), 0);
}

#[test]
fn recall_holds_before_maintenance_and_under_replacements_that_reuse_slots() {
    for metric in METRICS {
        let mut generator = Generator::new(DIMENSION, 1);
        let mut fixture = Fixture::with_cells(DIMENSION, metric);
        fixture.append_vectors(generator.sample_clustered(12_000));
        let queries = generator.sample_clustered(50);
        fixture.assert_recall(&queries, 10, None);
        fixture.finish_maintenance();
        for _ in 0..40 {
            fixture.remove_random_rows(200, &mut generator.rng);
            fixture.append_vectors(generator.sample_clustered(200));
            fixture.finish_maintenance();
        }
        assert_only_cells(&fixture);
        assert!(fixture.get_current_table().state.lock().slot_count < 12_800);
        fixture.assert_recall(&queries, 10, None);
        fixture.assert_recall(&queries, 10, Some(&|row| row % 300 == 0));
        check_selectivities(&fixture, &queries);
    }
}

#[test]
fn backlog_ends_although_too_few_rows_are_removed_for_a_sweep() {
    let mut generator = Generator::new(DIMENSION, 2);
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Euclidean);
    for vector in generator.sample_clustered(5000) {
        let rows = [(fixture.rows.0.len() as u64, &vector[..])];
        fixture
            .index
            .append_rows(TENANT, &rows, Placement::Deferred);
        fixture.rows.0.push(Some(vector.into()));
    }
    fixture.remove_random_rows(50, &mut generator.rng);
    assert!(fixture.index.get_backlog_count() > 4000);
    fixture.finish_maintenance();
    assert_only_cells(&fixture);
    assert!(!fixture.index.has_scheduled_tenant());
}

#[test]
fn memory_estimate_covers_a_table_of_any_size_and_exceeds_a_large_one_by_under_a_third() {
    for (dimension, row_count) in [(8, 1), (768, 1), (768, 300), (128, 20_000), (768, 5000)] {
        let mut fixture = Fixture::with_cells(dimension, Metric::Cosine);
        fixture.append_vectors(Generator::new(dimension, 5).sample_clustered(row_count));
        fixture.finish_maintenance();
        let estimate = estimate_table_bytes(dimension, row_count as u64, true);
        let ratio = estimate as f64 / fixture.get_memory_bytes() as f64;
        assert!(
            ratio >= 1.0 && (ratio < 1.33 || row_count < 1000),
            "dimension={dimension}, row_count={row_count}, ratio={ratio}"
        );
    }
}

#[test]
fn distant_queries_which_share_their_errors_miss_almost_nothing() {
    let mut generator = Generator::new(100, 6);
    let mut fixture = Fixture::with_cells(100, Metric::Euclidean);
    fixture.append_vectors(generator.sample_clustered(4000));
    fixture.finish_maintenance();
    let queries = map_components(generator.sample_gaussian(300), |_, value| 200.0 * value);
    let recall = fixture.measure_recall(&queries, 100, None);
    assert!(recall > 0.9995, "recall={recall}");
}

#[test]
fn frame_follows_an_offset_and_a_scale() {
    for (offset, scale) in [(300.0, 1.0), (0.0, 1e9), (0.0, 1e-12)] {
        let mut generator = Generator::new(DIMENSION, 3);
        let mut sample =
            |count| map_components(generator.sample_clustered(count), |_, x| offset + scale * x);
        let mut fixture = Fixture::with_cells(DIMENSION, Metric::Euclidean);
        fixture.append_vectors(sample(4000));
        fixture.finish_maintenance();
        assert_only_cells(&fixture);
        let queries = sample(50);
        fixture.assert_recall(&queries, 10, None);
        let depth = fixture.measure_rerank_depth(&queries, 10);
        assert!(depth < 60, "offset={offset}, scale={scale}, depth={depth}");
    }
}

#[test]
fn searches_are_complete_while_a_table_gets_cells_and_shrinks() {
    let mut generator = Generator::new(DIMENSION, 4);
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(6000));
    let (old_bytes, queries) = (fixture.get_memory_bytes(), generator.sample_clustered(10));
    fixture.index.enable_cells();
    for removed_count in [0, 4000] {
        fixture.remove_random_rows(removed_count, &mut generator.rng);
        while fixture.run_maintenance() {
            fixture.assert_recall(&queries, 10, Some(&|row| row % 2 == 0));
            if fixture
                .index
                .get_tenant(TENANT)
                .unwrap()
                .get_tables()
                .previous
                .is_some()
            {
                fixture.remove_random_rows(5, &mut generator.rng);
                fixture.append_vectors(generator.sample_clustered(5));
            }
        }
        assert_only_cells(&fixture);
        assert!(fixture.get_memory_bytes() < old_bytes / 2);
    }
    assert!(fixture.get_current_table().state.lock().slot_count < 2200);
}

#[test]
fn busy_table_packs_its_sketches_if_memory_is_spare_and_searches_see_later_changes() {
    const ROW_COUNT: usize = 56_000;
    const PACKED_BYTES: u64 = 2 << 20;
    let mut generator = Generator::new(DIMENSION, 9);
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Euclidean);
    for _ in 0..ROW_COUNT / 500 {
        fixture.append_vectors(generator.sample_clustered(500));
        fixture.finish_maintenance();
    }
    let (queries, table) = (generator.sample_clustered(40), fixture.get_current_table());
    let cells = table.cells.get().unwrap();
    let search_all = |fixture: &Fixture| {
        Vec::from_iter(queries.iter().map(|query| fixture.search(query, 10, None)))
    };
    let (unpacked_bytes, expected) = (fixture.get_memory_bytes(), search_all(&fixture));
    assert!(cells.pack_sketches(|_| None::<()>) && !cells.is_packing_due());
    fixture.finish_maintenance();
    assert_eq!(fixture.get_memory_bytes(), unpacked_bytes);

    search_all(&fixture);
    fixture.finish_maintenance();
    assert!(fixture.get_memory_bytes() >= unpacked_bytes + PACKED_BYTES);
    assert_eq!(search_all(&fixture), expected);
    assert!(!cells.is_packing_due());

    // No search precedes this maintenance, so the packed sketches remain while their cells change.
    fixture.remove_random_rows(3000, &mut generator.rng);
    fixture.finish_maintenance();
    fixture.append_vectors(generator.sample_clustered(3000));
    fixture.finish_maintenance();
    let new_rows = (ROW_COUNT as u64..).step_by(10).take(300);
    assert_eq!(fixture.list_unfindable_rows(new_rows), [0u64; 0]);
    fixture.assert_recall(&queries, 10, None);
    check_selectivities(&fixture, &queries[..10]);

    fixture.finish_maintenance();
    cells.remove_slots(&Vec::from_iter(0..ROW_COUNT as u32 * 2 / 3));
    let packed_bytes = cells.get_statistics().memory_bytes as u64;
    assert!(cells.pack_sketches(Some));
    assert!(cells.get_statistics().memory_bytes as u64 <= packed_bytes - PACKED_BYTES);
}
