//! What the index reports between a load and its calibration.

use rand::prelude::*;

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
