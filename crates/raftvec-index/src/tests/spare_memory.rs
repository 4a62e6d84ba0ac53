//! Graphs and purges wait for memory, while the cells answer.

use std::cell::Cell;

use super::data::Generator;
use super::fixture::*;
use crate::context::Context;
use crate::table_state::RecordCoverage;
use crate::*;

const DIMENSION: usize = 48;

thread_local! {
    static SPARE_BYTES: Cell<u64> = const { Cell::new(0) };
}

fn build_without_spare_memory(generator: &mut Generator) -> Fixture {
    let mut fixture = Fixture::new(DIMENSION, Metric::Euclidean);
    let context = Context {
        get_spare_bytes: || SPARE_BYTES.get(),
        ..create_context(fixture.config)
    };
    fixture.index = GenerationIndex::with_context(context).into();
    fixture.index.enable_cells();
    fixture.append_vectors(generator.sample_clustered(3000));
    fixture.finish_maintenance();
    fixture
}

#[test]
fn graph_is_built_only_once_it_fits_in_memory() {
    let mut generator = Generator::new(DIMENSION, 1);
    let mut fixture = build_without_spare_memory(&mut generator);
    fixture.index.set_graph_threshold(1000);
    for (spare_bytes, expected_records) in [
        (300_000, RecordCoverage::None),
        (1 << 20, RecordCoverage::All),
    ] {
        SPARE_BYTES.set(spare_bytes);
        fixture.append_vectors(generator.sample_clustered(1));
        fixture.finish_maintenance();
        assert!(fixture.get_current_table().state.lock().records == expected_records);
        fixture.assert_recall(&generator.sample_clustered(50), 10, None);
    }
}

#[test]
fn purge_waits_for_the_memory_of_its_copy() {
    let mut fixture = build_without_spare_memory(&mut Generator::new(DIMENSION, 2));
    fixture.remove_rows([7]);
    for (spare_bytes, expected_index) in [(10_000, 0), (1 << 20, 1)] {
        SPARE_BYTES.set(spare_bytes);
        while fixture.index.run_purge(1, &fixture.rows) | fixture.run_maintenance() {}
        assert_eq!(fixture.index.get_purged_index(), expected_index);
    }
}

#[test]
fn table_shrinks_only_once_its_copy_fits_and_keeps_its_graph_only_if_that_fits() {
    for (spare_bytes, expected_records) in [
        (200_000, RecordCoverage::None),
        (1 << 20, RecordCoverage::All),
    ] {
        let mut generator = Generator::new(DIMENSION, 3);
        SPARE_BYTES.set(1 << 20);
        let mut fixture = build_without_spare_memory(&mut generator);
        fixture.index.set_graph_threshold(1000);
        fixture.append_vectors(generator.sample_clustered(1));
        fixture.finish_maintenance();
        let table = fixture.get_current_table();
        assert!(table.state.lock().records == RecordCoverage::All);

        SPARE_BYTES.set(10_000);
        fixture.remove_rows((0..3000).step_by(2));
        fixture.finish_maintenance();
        assert_eq!(fixture.get_current_table().id, table.id);

        // No further write schedules the tenant.
        SPARE_BYTES.set(spare_bytes);
        fixture.finish_maintenance();
        assert_ne!(fixture.get_current_table().id, table.id);
        assert!(fixture.get_current_table().state.lock().records == expected_records);
        fixture.assert_recall(&generator.sample_clustered(50), 10, None);
    }
}
