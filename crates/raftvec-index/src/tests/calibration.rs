//! What the index reports between a load and its calibration.

use rand::prelude::*;

use super::data::Generator;
use super::fixture::Fixture;
use crate::Metric;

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
fn busy_table_is_calibrated_again_after_fewer_changes() {
    let mut generator = Generator::new(8, 1);
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_gaussian(5000));
    fixture.append_vectors(generator.sample_gaussian(1500));
    let table = fixture.get_current_table();
    let get_calibrated_count = || {
        fixture.finish_maintenance();
        let calibrations = table.state.lock().calibrations.clone();
        calibrations
            .get_probe_calibration()
            .unwrap()
            .version
            .node_count
    };
    assert!(get_calibrated_count() <= 5000);
    table.workload.record_query(&[1.0; 8], 1 << 30, 1);
    fixture.search(&[1.0; 8], 10, None);
    assert_eq!(get_calibrated_count(), 6500);
}
