//! Rows and queries with equal scores: copies of one vector, and zero vectors.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::data::Generator;
use super::fixture::{Fixture, Rows};
use crate::{Metric, RowSource, VectorReadError};

const ROW_COUNT: usize = 20_000;

/// Records the greatest number of rows in one read, which are the candidates of one probe.
struct RecordingRows<'a>(&'a Rows, AtomicUsize);

impl RowSource for RecordingRows<'_> {
    fn is_live(&self, row: u64) -> bool {
        self.0.is_live(row)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        self.1.fetch_max(rows.len(), Ordering::Relaxed);
        self.0.read_vectors(rows, visit)
    }
}

#[track_caller]
fn assert_bounded_maintenance(fixture: &Fixture) {
    let rows = RecordingRows(&fixture.rows, AtomicUsize::new(0));
    while fixture.index.run_maintenance(&rows) {
        let candidate_count = rows.1.load(Ordering::Relaxed);
        assert!(
            candidate_count < ROW_COUNT / 4,
            "candidate_count={candidate_count}"
        );
    }
    assert_eq!(fixture.index.get_unindexed_count(), 0);
}

#[test]
fn probes_keep_a_bounded_number_of_equal_rows() {
    for distinct_count in [0, ROW_COUNT * 2 / 3] {
        let mut generator = Generator::new(16, 1);
        let mut fixture = Fixture::new(16, Metric::Cosine);
        fixture.append_vectors(generator.sample_clustered(distinct_count));
        fixture.append_vectors(vec![vec![1.0; 16]; ROW_COUNT - distinct_count]);
        assert_bounded_maintenance(&fixture);
        fixture.assert_recall(&generator.sample_clustered(100), 10, None);
        fixture.assert_recall(&[vec![1.0; 16]], 10, None);
    }
}

#[test]
fn sampled_queries_that_tie_with_all_rows_keep_a_bounded_number() {
    for (metric, value) in [
        (Metric::Cosine, 0.0),
        (Metric::Dot, 0.0),
        (Metric::Euclidean, 1e12),
    ] {
        let fixture = Fixture::build(metric, Generator::new(16, 2).sample_clustered(ROW_COUNT / 3));
        for _ in 0..200 {
            assert_eq!(fixture.search(&[value; 16], 10, None).len(), 10);
        }
        assert_bounded_maintenance(&fixture);
    }
}
