//! The shape, the size and the consistency of the cells under each pattern of writes.

use std::cell::Cell;

use rand::prelude::*;

use super::fixture::{Filter, Fixture};
use crate::cells::{Frame, Placement};
use crate::metric::Metric;
use crate::row_source::{RowSource, VectorReadError};
use crate::tests::data::{Generator, map_components};
use crate::tests::fixture::{METRICS, Rows};

fn get_mean_cell_size(fixture: &Fixture) -> usize {
    let statistics = fixture.index.get_statistics();
    statistics.row_count / statistics.cell_count
}

fn get_bytes_per_row(fixture: &Fixture) -> usize {
    let statistics = fixture.index.get_statistics();
    statistics.memory_bytes / statistics.row_count
}

#[test]
fn random_operations_keep_every_row_in_one_cell() {
    for (seed, metric) in (0..6).zip(METRICS.into_iter().cycle()) {
        let mut generator = Generator::new(12, seed);
        let mut fixture = Fixture::new(12, metric, Frame::default());
        let mut earlier_rows = Rows::default();
        for step in 0..400 {
            let count = 1 << generator.rng.random_range(0..10);
            match generator.rng.random_range(0..9) {
                0 | 1 => {
                    fixture.append_vectors(&generator.sample_clustered(count), Placement::Nearest)
                }
                2 => fixture.append_vectors(&generator.sample_gaussian(count), Placement::Deferred),
                3 => {
                    fixture.append_vectors(&vec![vec![seed as f32; 12]; count], Placement::Nearest)
                }
                4 | 5 => fixture.remove_random_rows(count * (1 + step / 150), &mut generator.rng),
                6 => _ = fixture.run_maintenance(&earlier_rows),
                7 => earlier_rows = fixture.rows.clone(),
                _ => _ = (0..count / 16).all(|_| fixture.run_maintenance(&fixture.rows)),
            }
            fixture.assert_consistency();
            if step % 40 == 0 {
                let queries = generator.sample_clustered(10);
                fixture.assert_recall(&queries, &[10], Filter::Indexed(&|row| row % 9 == 0));
            }
        }
        fixture.finish_maintenance();
        assert_eq!(fixture.index.get_statistics().backlog_count, 0);
        fixture.remove_random_rows(usize::from(u16::MAX), &mut generator.rng);
        assert_eq!(fixture.index.get_statistics().cell_count, 0);
    }
}

#[test]
fn cost_and_memory_stay_level_while_the_rows_are_replaced_and_drift() {
    const ROW_COUNT: usize = 30_000;
    let mut generator = Generator::with_cluster_count(128, 1, 200);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(ROW_COUNT));
    let fresh_share = fixture.measure_scanned_share(&generator.sample_clustered(50));
    assert!(
        get_bytes_per_row(&fixture) <= 110,
        "{:?}",
        fixture.index.get_statistics()
    );
    // The oldest rows are replaced with those of other topics, twice.
    for (seed, first_row) in [(2, 0), (3, ROW_COUNT as u64)] {
        generator = Generator::with_cluster_count(128, seed, 200);
        for start in (first_row..).step_by(100).take(ROW_COUNT / 100) {
            fixture.remove_rows(start..start + 100);
            fixture.write_vectors(&generator.sample_clustered(100));
        }
        let queries = generator.sample_clustered(50);
        fixture.assert_recall(&queries, &[10], Filter::None);
        let share = fixture.measure_scanned_share(&queries);
        assert!(
            share < 1.3 * fresh_share,
            "share={share}, fresh_share={fresh_share}"
        );
        assert!(
            get_bytes_per_row(&fixture) <= 125,
            "{:?}",
            fixture.index.get_statistics()
        );
        assert!(
            get_mean_cell_size(&fixture) >= 150,
            "{:?}",
            fixture.index.get_statistics()
        );
    }
    fixture.assert_consistency();
}

#[test]
fn cells_merge_after_most_rows_are_removed() {
    let mut generator = Generator::new(128, 4);
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(20_000));
    fixture.remove_random_rows(19_000, &mut generator.rng);
    fixture.finish_maintenance();
    assert!(
        get_mean_cell_size(&fixture) >= 40,
        "{:?}",
        fixture.index.get_statistics()
    );
    // Of these, 4 bytes per slot remain.
    assert!(
        get_bytes_per_row(&fixture) <= 250,
        "{:?}",
        fixture.index.get_statistics()
    );
    fixture.assert_recall(&generator.sample_clustered(20), &[10], Filter::None);
    fixture.assert_consistency();
}

#[test]
fn backlog_is_searchable_and_drains_into_cells_like_those_of_a_paced_import() {
    let mut generator = Generator::with_cluster_count(64, 5, 200);
    let (vectors, queries) = (
        generator.sample_clustered(40_000),
        generator.sample_clustered(40),
    );
    let paced_share =
        Fixture::build(Metric::Euclidean, vectors.clone()).measure_scanned_share(&queries);
    for placement in [Placement::Nearest, Placement::Deferred] {
        let mut fixture = Fixture::build(Metric::Euclidean, vectors[..1000].to_vec());
        fixture.append_vectors(&vectors[1000..], placement);
        assert!(fixture.index.get_statistics().backlog_count > 35_000);
        for step_count in [0, 50, usize::MAX] {
            _ = (0..step_count).all(|_| fixture.run_maintenance(&fixture.rows));
            fixture.assert_recall(&queries, &[1, 10], Filter::None);
        }
        assert_eq!(fixture.index.get_statistics().backlog_count, 0);
        let share = fixture.measure_scanned_share(&queries);
        assert!(
            share < 1.2 * paced_share,
            "share={share}, paced_share={paced_share}"
        );
    }
}

#[test]
fn import_that_is_sorted_by_topic_gives_each_topic_few_cells() {
    let mut generator = Generator::new(64, 6);
    let centers = map_components(generator.sample_gaussian(200), |_, value| 5.0 * value);
    let vectors = centers
        .chunks(1)
        .flat_map(|center| generator.sample_around(center, 100, 1.0));
    let fixture = Fixture::build(Metric::Euclidean, vectors.collect());
    assert!(
        get_mean_cell_size(&fixture) >= 60,
        "{:?}",
        fixture.index.get_statistics()
    );
    fixture.assert_recall(
        &generator.sample_around(&centers, 50, 1.0),
        &[10, 200],
        Filter::None,
    );
}

#[test]
fn copies_of_one_vector_and_points_on_a_line_are_split_in_finite_time() {
    let line = Vec::from_iter((0..10_000).map(|row| vec![row as f32, 0.0]));
    for vectors in [vec![vec![1.0, 2.0]; 10_000], line] {
        let fixture = Fixture::build(Metric::Euclidean, vectors);
        assert!(
            get_mean_cell_size(&fixture) >= 20,
            "{:?}",
            fixture.index.get_statistics()
        );
        fixture.assert_recall(&[vec![1.0, 2.0], vec![5000.5, 1.0]], &[10], Filter::None);
        fixture.assert_consistency();
    }
}

#[test]
fn rows_that_maintenance_cannot_read_yet_stay_searchable_and_move_later() {
    let mut generator = Generator::new(32, 7);
    let mut fixture = Fixture::build(Metric::Dot, generator.sample_clustered(3000));
    let earlier_rows = fixture.rows.clone();
    fixture.append_vectors(&generator.sample_clustered(2000), Placement::Nearest);
    while fixture.run_maintenance(&earlier_rows) {}
    assert!(fixture.index.get_statistics().backlog_count > 0);
    fixture.assert_recall(&generator.sample_clustered(20), &[10], Filter::None);
    fixture.finish_maintenance();
    assert_eq!(fixture.index.get_statistics().backlog_count, 0);
    fixture.assert_consistency();
}

/// Calls a function after the first read.
struct InterruptedRows<'a>(&'a Rows, Cell<Option<&'a mut dyn FnMut()>>);

impl RowSource for InterruptedRows<'_> {
    fn is_live(&self, row: u64) -> bool {
        self.0.is_live(row)
    }

    fn read_vectors(
        &self,
        rows: &[u64],
        visit: &mut dyn FnMut(u64, &[f32]),
    ) -> Result<(), VectorReadError> {
        self.0.read_vectors(rows, visit)?;
        if let Some(interrupt) = self.1.take() {
            interrupt();
        }
        Ok(())
    }
}

#[test]
fn slot_that_is_reused_in_the_same_cell_during_a_split_keeps_its_new_vector() {
    let mut generator = Generator::new(32, 8);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_gaussian(300));
    fixture.append_vectors(&generator.sample_gaussian(100), Placement::Nearest);
    let (before, replacements) = (fixture.clone(), generator.sample_gaussian(50));
    let replace_rows = &mut || {
        fixture.remove_rows(0..50);
        fixture.append_vectors(&replacements, Placement::Nearest);
    };
    assert!(before.run_maintenance(&InterruptedRows(
        &before.rows,
        Cell::new(Some(replace_rows))
    )));
    assert_eq!(fixture.index.get_statistics().backlog_count, 50);
    fixture.assert_consistency();
    fixture.assert_recall(&replacements, &[1], Filter::None);
}
