//! Rows and queries with equal scores: copies of one vector, and zero vectors.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::prelude::*;

use super::data::{Generator, map_components};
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
        let fixture = Fixture::build(
            metric,
            Generator::new(16, 2).sample_clustered(ROW_COUNT / 3),
        );
        for _ in 0..200 {
            assert_eq!(fixture.search(&[value; 16], 10, None).len(), 10);
        }
        assert_bounded_maintenance(&fixture);
    }
}

#[test]
fn zero_vectors_do_not_count_as_near_matches_of_a_filter() {
    const TOPIC_COUNT: usize = 300;
    let mut generator = Generator::new(128, 3);
    let centers = generator.sample_gaussian(TOPIC_COUNT);
    let mut vectors = generator.sample_around(&centers, 100 * TOPIC_COUNT, 1.0);
    for vector in vectors.iter_mut().step_by(49) {
        vector.fill(0.0);
    }
    let fixture = Fixture::build(Metric::Cosine, vectors);
    let queries = generator.sample_around(&centers[TOPIC_COUNT / 2..], 300, 1.0);
    for k in [1, 3, 10] {
        let filter = |row| row as usize % TOPIC_COUNT < TOPIC_COUNT / 2;
        fixture.assert_recall(&queries, k, Some(&filter));
    }
}

#[test]
fn rounded_unit_vectors_have_one_order_in_ordinary_and_exact_searches() {
    let mut generator = Generator::new(768, 4);
    let mut sample_vectors = |count| {
        map_components(generator.sample_gaussian(count), |axis, value| {
            value + 140.0 * f32::from(axis < 3)
        })
    };
    let mut fixture = Fixture::new(768, Metric::Cosine);
    fixture.index = crate::GenerationIndex::new(fixture.config).into();
    for (row, mut vector) in (0..).zip(sample_vectors(2000)) {
        crate::normalize_vector(&mut vector);
        for value in &mut vector {
            // Rounds to the 10 mantissa bits of a float16.
            *value = f32::from_bits((value.to_bits() + (1 << 12)) >> 13 << 13);
        }
        fixture.index.append(super::fixture::TENANT, row, &vector);
        fixture.rows.0.push(Some(vector.into()));
    }
    fixture.finish_maintenance();
    fixture.assert_recall(&sample_vectors(100), 10, None);
    for (row, vector) in fixture.rows.iter_live().take(20) {
        let nearest = fixture.search_exact(vector, 1, None)[0];
        assert_eq!(nearest.row, row);
        assert!((nearest.score - 1.0).abs() < 1e-6, "{nearest:?}");
    }
}

#[test]
fn recall_holds_with_more_copies_of_each_vector_than_k() {
    let mut generator = Generator::new(64, 1);
    let centers = generator.sample_gaussian(1);
    let mut vectors = vec![generator.sample_around(&centers, 250, 1.0); 80].concat();
    vectors.shuffle(&mut generator.rng);
    let fixture = Fixture::build(Metric::Cosine, vectors);
    let queries = generator.sample_around(&centers, 500, 1.0);
    for k in [10, 30] {
        fixture.assert_recall(&queries, k, None);
    }
}
