//! Searches on small tables and unusual vectors.

use std::cell::Cell;

use super::fixture::{Filter, Fixture};
use crate::cells::{CellQuery, Frame, Placement};
use crate::metric::Metric;
use crate::row_source::{RowSource, SearchError, VectorReadError};
use crate::tests::data::{Generator, map_components};
use crate::tests::fixture::{METRICS, Rows};

#[test]
fn result_is_short_only_if_fewer_rows_match() {
    for (metric, dimension) in METRICS.into_iter().zip([3, 129, 1]) {
        let mut generator = Generator::new(dimension, 1);
        let mut fixture = Fixture::new(dimension, metric, Frame::default());
        let queries = generator.sample_gaussian(5);
        for added_count in [0, 1, 15, 17, 300, 9000] {
            fixture.write_vectors(&generator.sample_gaussian(added_count));
            fixture.assert_recall(&queries, &[0, 1, 16, 1000, usize::MAX], Filter::None);
            for predicate in [|_| false, |row| row % 3000 == 7] {
                fixture.assert_recall(&queries, &[1, 10], Filter::Indexed(&predicate));
                fixture.assert_recall(&queries, &[1, 10], Filter::Unindexed(&predicate));
            }
        }
    }
}

#[test]
fn recall_holds_for_any_magnitude_and_offset_with_and_without_a_fitted_frame() {
    for metric in METRICS {
        for (factor, offset) in [
            (1e-30, 0.0),
            (1e-10, 0.0),
            (1e9, 0.0),
            (1e30, 0.0),
            (1.0, 1e4),
        ] {
            let mut generator = Generator::new(24, 2);
            let mut sample_rows = |count| {
                map_components(generator.sample_clustered(count), |_, value| {
                    factor * value + offset
                })
            };
            let (vectors, queries) = (sample_rows(1500), sample_rows(10));
            let mut unfitted = Fixture::new(24, metric, Frame::default());
            unfitted.write_vectors(&vectors);
            unfitted.assert_recall(&queries, &[10], Filter::None);
            let fitted = Fixture::build(metric, vectors);
            fitted.assert_recall(&queries, &[10], Filter::None);
            // With that offset, the cosines differ by less than the precision of an f32.
            if metric != Metric::Cosine || offset == 0.0 {
                let cost = fitted.search(&queries[0], 10, Filter::None).cost;
                assert!(
                    cost.original_count < 100,
                    "{metric:?}, factor={factor}: {cost:?}"
                );
            }
        }
    }
}

#[test]
fn rows_and_queries_that_are_too_large_to_encode_are_compared_exactly() {
    for metric in [Metric::Dot, Metric::Euclidean] {
        let mut generator = Generator::new(16, 3);
        let mut fixture = Fixture::build(metric, generator.sample_clustered(2000));
        let mut sample_large = |count, factor: f32| {
            map_components(generator.sample_gaussian(count), |_, value| {
                (factor * value).clamp(f32::MIN, f32::MAX)
            })
        };
        for vectors in [
            sample_large(600, 1e20),
            sample_large(5, f32::MAX),
            sample_large(300, 5e6),
        ] {
            fixture.write_vectors(&vectors);
        }
        for factor in [1.0, 5e6, 1e20] {
            fixture.assert_recall(&sample_large(10, factor), &[1, 10], Filter::None);
        }
        fixture.assert_consistency();
        assert_eq!(fixture.index.get_statistics().backlog_count, 0);
    }
}

#[test]
fn zero_vectors_have_the_cosine_0_as_rows_and_as_queries() {
    let mut generator = Generator::new(16, 4);
    let positive = map_components(generator.sample_gaussian(3000), |_, value| value.abs());
    let mut fixture = Fixture::build(Metric::Cosine, positive.clone());
    fixture.write_vectors(&vec![vec![0.0; 16]; 600]);
    // The best cosines of these are between 0 and the 0.5 that a zero vector's distance suggests.
    let weak = map_components(positive[..20].to_vec(), |axis, value| {
        if axis < 9 { -value } else { value }
    });
    let negative = map_components(positive[..20].to_vec(), |_, value| -value);
    for queries in [weak, negative, vec![vec![0.0; 16]]] {
        fixture.assert_recall(&queries, &[10, 100], Filter::None);
    }
}

#[test]
fn cosine_of_rows_that_were_rounded_to_float16_ignores_their_norms() {
    let mut generator = Generator::new(8, 5);
    let center = generator.sample_gaussian(1);
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_around(&center, 300, 1e-3));
    let vectors = generator.sample_around(&center, 3000, 1e-3);
    let normalized = Vec::from_iter(vectors.iter().map(|vector| fixture.prepare_vector(vector)));
    // A float16 keeps 10 of the 23 mantissa bits.
    let round = |_, value: f32| f32::from_bits((value.to_bits() + (1 << 12)) & !0x1FFF);
    fixture.append_stored_vectors(&map_components(normalized, round), Placement::Nearest);
    fixture.finish_maintenance();
    fixture.assert_recall(
        &generator.sample_around(&center, 30, 1e-3),
        &[1, 10],
        Filter::None,
    );
}

struct FailingRows<'a> {
    rows: &'a Rows,
    is_readable: bool,
    /// The number of further calls of `is_cancelled` that return false.
    remaining_check_count: Cell<usize>,
}

impl RowSource for FailingRows<'_> {
    fn is_live(&self, row: u64) -> bool {
        self.rows.is_live(row)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        assert!(rows.is_sorted());
        self.is_readable
            .then(|| self.rows.read_vectors(rows, visit))
            .ok_or(VectorReadError)?
    }

    fn is_cancelled(&self) -> bool {
        let count = self.remaining_check_count.get();
        self.remaining_check_count.replace(count.saturating_sub(1)) == 0
    }
}

#[test]
fn unreadable_vectors_and_a_cancellation_fail_a_search_and_leave_maintenance_idle() {
    let mut generator = Generator::new(16, 6);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(3000));
    fixture.append_vectors(&generator.sample_clustered(2000), Placement::Deferred);
    let query = CellQuery {
        vector: &generator.sample_clustered(1)[0],
        count: 10.into(),
        candidate_slots: None,
        graph_results: None,
        find_row: &|slot| Some(slot.into()),
    };
    for (is_readable, check_count, expected) in [
        (false, usize::MAX, SearchError::Unreadable(VectorReadError)),
        (true, 0, SearchError::Cancelled),
        (true, 2, SearchError::Cancelled),
    ] {
        let rows = FailingRows {
            rows: &fixture.rows,
            is_readable,
            remaining_check_count: check_count.into(),
        };
        assert_eq!(fixture.index.search(&query, &rows).err(), Some(expected));
        assert!(is_readable || !fixture.run_maintenance(&rows));
        fixture.assert_consistency();
    }
}
