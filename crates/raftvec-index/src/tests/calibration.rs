//! When and on which threads a calibration runs, and what the index reports until it ends.

use std::time::{Duration, Instant};

use rand::prelude::*;

use super::data::Generator;
use super::fixture::Fixture;
use crate::Metric;
use crate::calibration::{
    CALIBRATED_KS, Calibrations, FittedProfile, GraphVersion, MarginProfile, ProbeCalibration,
    QueryCalibration, QueryFeatures, QuerySource,
};
use crate::maintenance::link_batch;
use crate::write_pacer::LinkSample;

#[test]
fn rows_are_unindexed_until_the_calibration_which_is_unsaved_work() {
    const ROW_COUNT: u64 = 20_000;
    let (mut fixture, mut rng) = (Fixture::new(8, Metric::Cosine), SmallRng::seed_from_u64(1));
    let vectors = (0..ROW_COUNT).map(|_| rng.random::<[f32; 8]>().to_vec());
    fixture.append_vectors(vectors.collect());
    while fixture.index.get_unindexed_count() > 0 {
        assert!(fixture.run_maintenance());
    }
    assert!(fixture.get_beam_width(10).is_some());
    assert!(fixture.index.get_unsaved_link_count() > ROW_COUNT);
}

#[test]
fn margins_grow_only_once_the_next_calibration_is_late() {
    let fixture = Fixture::build(Metric::Cosine, Generator::new(16, 1).sample_clustered(4000));
    let table = fixture.get_current_table();
    let [early, due, late] = [1000, 2500, 8000].map(|change_count| {
        table.state.lock().change_count += change_count;
        fixture.get_beam_width(10).unwrap()
    });
    assert_eq!(due, early);
    assert!(late > 10.0 * due, "late={late}, due={due}");
}

#[test]
fn new_topic_gives_every_search_the_margin_with_which_it_was_measured() {
    let version = GraphVersion {
        node_count: 10_000,
        change_count: 0,
    };
    let create_profile = |margin| FittedProfile {
        margins: MarginProfile::from_constant(margin),
        mean_width: 50.0,
        recall: 0.99,
        growth_limit: Default::default(),
        distant_growth_limit: None,
    };
    let mut calibrations = Calibrations::default();
    let mut profiles = CALIBRATED_KS.map(|k| create_profile(if k <= 10 { 1.0 } else { 0.25 }));
    for profile in &mut profiles {
        (profile.margins.far.start, profile.margins.far.end) = (2.0, 3.0);
    }
    calibrations.set_probe_calibration(ProbeCalibration {
        profiles: profiles.map(Some),
        merged_factor: 0.5,
        signal_thresholds: Default::default(),
        max_width: 1000,
        version,
        is_provisional: false,
    });
    // The second screening finds unusual rows, and the others find none.
    let screenings = [
        (f32::NAN, [0.5, 0.25]),
        (0.97, [1.0; 2]),
        (f32::NAN, [1.0; 2]),
    ];
    for (recall, expected) in screenings {
        let result = QueryCalibration {
            margin_factor: 1.0,
            region_factor: 1.0,
            recall,
            version,
        };
        calibrations.set_query_calibration(QuerySource::UnusualRows, result);
        let efforts = [
            calibrations.get_merged_effort(2, QueryFeatures::default(), 0),
            calibrations.get_effort(100, QueryFeatures::default(), 0),
        ];
        assert_eq!(efforts.map(|effort| effort.unwrap().margin), expected);
    }
    // With audits, a greater k needs it only if a signal exceeds its threshold, which is 0.
    let audited_margins = [0.0, 1.0].map(|flatness| {
        let features = QueryFeatures {
            flatness,
            ..QueryFeatures::default()
        };
        calibrations.get_effort(100, features, None).unwrap().margin
    });
    assert_eq!(audited_margins, [0.25, 1.0]);
}

fn maintain_until_indexed(fixture: &Fixture) {
    while fixture.index.get_unindexed_count() > 0 {
        if !fixture.run_maintenance() {
            std::thread::yield_now();
        }
    }
}

#[test]
fn calibration_has_the_same_result_on_any_number_of_threads() {
    let vectors = Generator::new(16, 1).sample_clustered(6000);
    let [serial, parallel] = [1, 4].map(|thread_count| {
        let mut fixture = Fixture::new(16, Metric::Euclidean);
        fixture.append_vectors(vectors.clone());
        let table = fixture.get_current_table();
        while table.state.lock().get_unlinked_count() > 0 {
            link_batch(&table);
        }
        // A reachability check would change the graph during the calibration.
        table.state.lock().checked_change_count = u64::MAX;
        std::thread::scope(|scope| {
            for _ in 0..thread_count {
                scope.spawn(|| maintain_until_indexed(&fixture));
            }
        });
        assert!(fixture.get_beam_width(10).is_some());
        format!("{:?}", table.state.pin_search_state().calibrations)
    });
    assert_eq!(parallel, serial);
}

#[test]
fn bulk_load_is_unindexed_until_the_calibration_that_it_makes_due() {
    let mut generator = Generator::new(16, 1);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(4000));
    // Too few to make the calibration overdue.
    fixture.append_vectors(generator.sample_clustered(2200));
    maintain_until_indexed(&fixture);
    let state = fixture.get_current_table().state.pin_search_state();
    let calibration = state.calibrations.get_probe_calibration().unwrap();
    assert_eq!(calibration.version.node_count, 6200);
}

/// Makes the write pacer pause every paced calibration for the rest of a test.
pub(super) fn start_long_pause(fixture: &Fixture) {
    let (table, time) = (
        fixture.get_current_table(),
        Instant::now() + Duration::from_hours(1),
    );
    let [start, end] = [0, 1].map(|link_count| LinkSample { time, link_count });
    table
        .context
        .write_pacer
        .lock()
        .record_step(table.id, start, end);
}

#[test]
fn calibration_that_is_overdue_at_a_restart_is_paced_until_rows_are_appended() {
    let mut generator = Generator::new(16, 1);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(4000));
    fixture.get_current_table().state.lock().change_count += 2500;
    fixture.remove_rows(0..600);
    let mut fixture = fixture.reload();
    start_long_pause(&fixture);
    fixture.finish_maintenance();
    assert!(fixture.index.get_unindexed_count() > 0);
    fixture.append_vectors(generator.sample_clustered(200));
    fixture.finish_maintenance();
    assert_eq!(fixture.index.get_unindexed_count(), 0);
}
