//! Writes, maintenance, searches and saves on separate threads.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use parking_lot::RwLock;

use super::data::Generator;
use super::fixture::*;
use crate::*;

const DIMENSION: usize = 24;

/// Replaces rows, and at one point deletes enough of them to start a migration.
fn run_writer(shared: &RwLock<Fixture>) {
    let mut generator = Generator::new(DIMENSION, 1);
    for round in 0..150 {
        let mut fixture = shared.write();
        fixture.append_vectors(generator.sample_clustered(100));
        let row_count = fixture.index.get_row_count(TENANT) as usize;
        let max_row_count = if round == 80 { 1000 } else { 3000 };
        fixture.remove_random_rows(row_count.saturating_sub(max_row_count), &mut generator.rng);
        let view = fixture.clone();
        drop(fixture);
        while view.index.get_unlinked_count() > 200 {
            view.run_maintenance();
        }
    }
}

fn measure_saved_recall(shared: &RwLock<Fixture>, queries: &[Vec<f32>]) -> f64 {
    let fixture = shared.read();
    let (capture, captured) = (fixture.index.capture(POSITION), fixture.clone());
    drop(fixture);
    thread::yield_now();
    let saved = capture.save(&*captured.store).unwrap();
    drop(capture);
    let loaded = captured.load(&saved.encode_root()).unwrap();
    assert_eq!(
        loaded.index.get_row_count(TENANT),
        loaded.rows.iter_live().count() as u64
    );
    captured.store.retain_files(&saved);
    loaded.measure_recall(queries, 10, None)
}

#[test]
fn searches_and_saves_are_correct_during_writes_and_parallel_maintenance() {
    let shared = RwLock::new(Fixture::new(DIMENSION, Metric::Euclidean));
    let is_running = AtomicBool::new(true);
    let assert_mean_recall = |measure: &dyn Fn(&[Vec<f32>]) -> f64| {
        let mut generator = Generator::new(DIMENSION, 1);
        // The same clusters as the writer's, but other vectors.
        generator.rng = rand::SeedableRng::seed_from_u64(2);
        let mut recalls = Vec::new();
        while is_running.load(Ordering::Relaxed) || recalls.len() < 50 {
            recalls.push(measure(&generator.sample_clustered(10)));
        }
        let recall = recalls.iter().sum::<f64>() / recalls.len() as f64;
        assert!(recall >= MIN_RECALL, "recall={recall}");
    };
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                while is_running.load(Ordering::Relaxed) {
                    let view = shared.read().clone();
                    view.run_maintenance();
                }
            });
        }
        scope.spawn(|| {
            assert_mean_recall(&|queries| shared.read().measure_recall(queries, 10, None))
        });
        scope.spawn(|| assert_mean_recall(&|queries| measure_saved_recall(&shared, queries)));
        let result = scope.spawn(|| run_writer(&shared)).join();
        is_running.store(false, Ordering::Relaxed);
        result.unwrap();
    });
    let fixture = shared.into_inner();
    fixture.finish_maintenance();
    fixture.assert_graph_is_connected();
    fixture.assert_same_slots(&fixture.reload());
    fixture.assert_recall(
        &Generator::new(DIMENSION, 1).sample_clustered(500),
        10,
        None,
    );
}

#[test]
fn results_do_not_change_while_loaded_files_are_copied() {
    let mut generator = Generator::new(DIMENSION, 3);
    let original = Fixture::build(Metric::Euclidean, generator.sample_clustered(3000));
    for _ in 0..50 {
        let loaded = original.reload();
        thread::scope(|scope| {
            scope.spawn(|| loaded.finish_maintenance());
            scope.spawn(|| loaded.finish_maintenance());
            scope.spawn(|| loaded.save());
            for query in generator.sample_clustered(20) {
                assert_eq!(
                    loaded.search(&query, 10, None),
                    original.search(&query, 10, None)
                );
            }
        });
        original.assert_same_slots(&loaded);
    }
}

#[test]
fn searches_find_linked_and_unlinked_rows_while_the_table_is_locked() {
    let mut generator = Generator::new(32, 3);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(2000));
    fixture.append_vectors(generator.sample_clustered(100));
    let table = fixture.get_current_table();
    let _state = table.state.lock();
    assert_eq!(fixture.list_unfindable_rows(1800..2100), [0; 0]);
    fixture.assert_recall(
        &generator.sample_clustered(50),
        10,
        Some(&|row| row % 2 == 0),
    );
}
