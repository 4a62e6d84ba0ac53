//! How a repeated calibration shares the index threads with linking, and the cores with queries.

use std::collections::BTreeSet;

use super::calibration::start_long_pause;
use super::data::Generator;
use super::fixture::{ARE_QUERIES_LATE, CALIBRATION_START_AGE, Fixture};
use crate::Metric;
use crate::calibration::{Calibrations, EARLY_START_AGES};
use crate::context::Context;

const ROW_COUNT: usize = 8000;

fn build_fixture() -> (Fixture, Generator) {
    let mut generator = Generator::new(16, 1);
    let fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(ROW_COUNT));
    // The reload drops the bulk linking session, which never expires in tests.
    let fixture = fixture.reload();
    fixture.finish_maintenance();
    (fixture, generator)
}

/// Makes the calibration older by `age`, and schedules the tenant.
fn add_age(fixture: &mut Fixture, age: f32) {
    fixture.get_current_table().state.lock().change_count += (ROW_COUNT as f32 * age) as u64;
    let (row, _) = fixture.rows.iter_live().next().unwrap();
    fixture.remove_rows([row]);
}

/// Appends in batches that are too small for a bulk load.
fn append_rows(fixture: &mut Fixture, generator: &mut Generator, row_count: usize) {
    for _ in 0..row_count / 100 {
        fixture.append_vectors(generator.sample_clustered(100));
        fixture.finish_maintenance();
    }
}

fn get_calibrations(fixture: &Fixture) -> Calibrations {
    (*fixture.get_current_table().state.lock().calibrations).clone()
}

/// Returns the `change_count` at which the calibration in use started.
fn get_calibrated_count(fixture: &Fixture) -> u64 {
    let calibrations = get_calibrations(fixture);
    let probes = calibrations.get_probe_calibration().unwrap();
    probes.version.change_count
}

#[test]
fn each_replica_starts_its_calibration_at_its_own_age() {
    CALIBRATION_START_AGE.set(EARLY_START_AGES.start);
    let (mut fixture, _) = build_fixture();
    let initial_count = get_calibrated_count(&fixture);
    for (age, is_repeated) in [(EARLY_START_AGES.start - 0.02, false), (0.04, true)] {
        add_age(&mut fixture, age);
        fixture.finish_maintenance();
        assert_eq!(get_calibrated_count(&fixture) > initial_count, is_repeated);
    }
    let get_start_age = |_| Context::new(fixture.config).calibration_start_age.to_bits();
    assert!(BTreeSet::from_iter((0..10).map(get_start_age)).len() > 1);
}

#[test]
fn calibration_stays_paced_while_queries_are_late_and_the_newest_rows_are_measured() {
    let (mut fixture, mut generator) = build_fixture();
    let initial_count = get_calibrated_count(&fixture);
    start_long_pause(&fixture);
    ARE_QUERIES_LATE.set(true);
    add_age(&mut fixture, 0.5);
    append_rows(&mut fixture, &mut generator, 1500);
    assert_eq!(get_calibrated_count(&fixture), initial_count);
    let change_count = fixture.get_current_table().state.lock().change_count;
    assert!(!get_calibrations(&fixture).is_recent_row_check_due(change_count));
    fixture.assert_recall(&generator.sample_clustered(200), 10, None);

    ARE_QUERIES_LATE.set(false);
    fixture.finish_maintenance();
    assert!(get_calibrated_count(&fixture) > initial_count);
}

#[test]
fn obsolete_calibration_is_repeated_although_queries_are_late() {
    let (mut fixture, _) = build_fixture();
    let initial_count = get_calibrated_count(&fixture);
    start_long_pause(&fixture);
    ARE_QUERIES_LATE.set(true);
    add_age(&mut fixture, 1.0);
    fixture.finish_maintenance();
    assert!(get_calibrated_count(&fixture) > initial_count);
}

#[test]
fn calibration_that_can_wait_takes_no_step_during_a_link_backlog() {
    let (mut fixture, _) = build_fixture();
    add_age(&mut fixture, 0.5);
    let calibration_step_count = (0..).take_while(|_| fixture.run_maintenance()).count();
    let (table, initial_count) = (fixture.get_current_table(), get_calibrated_count(&fixture));
    add_age(&mut fixture, 0.5);
    start_long_pause(&fixture);
    fixture.finish_maintenance();
    // This many appends end the pacing.
    table.state.lock().append_count += ROW_COUNT as u64;
    // Linking skips a slot that is already linked, so the graph and its age stay the same.
    let linked_slot = ROW_COUNT as u32 / 2;
    for _ in 0..2 * calibration_step_count {
        table.state.lock().link_queue.resize(200, linked_slot);
        assert!(fixture.run_maintenance());
    }
    assert_eq!(get_calibrated_count(&fixture), initial_count);
    fixture.finish_maintenance();
    assert!(get_calibrated_count(&fixture) > initial_count);
}

#[test]
fn backlog_that_grows_during_an_urgent_calibration_is_no_bulk_load() {
    let (mut fixture, mut generator) = build_fixture();
    add_age(&mut fixture, 1.0);
    let table = fixture.get_current_table();
    let start_count = table.state.lock().change_count;
    // A step links 32 rows.
    while table.state.lock().get_unlinked_count() < ROW_COUNT / 8 {
        assert!(fixture.run_maintenance());
        assert!(!table.state.lock().has_uncalibrated_load);
        fixture.append_vectors(generator.sample_clustered(200));
    }
    fixture.finish_maintenance();
    assert_eq!(get_calibrated_count(&fixture), start_count);
    assert!(!table.state.lock().has_delayed_linking);
}
