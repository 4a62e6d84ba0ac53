//! Series of saves: their contents, their cost, and failures among them.

use std::collections::HashSet;
use std::sync::atomic::Ordering;

use rand::prelude::*;

use super::data::Generator;
use super::fixture::*;
use super::store::get_total_bytes;
use crate::*;

const DIMENSION: usize = 16;

fn build_saved(row_count: usize, generator: &mut Generator) -> (Fixture, SavedIndex) {
    let fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(row_count));
    let saved = fixture.save();
    fixture.store.take_written_bytes();
    (fixture, saved)
}

fn replace_rows(fixture: &mut Fixture, count: usize, generator: &mut Generator) {
    fixture.remove_random_rows(count, &mut generator.rng);
    fixture.append_vectors(generator.sample_clustered(count));
    fixture.finish_maintenance();
}

#[test]
fn load_equals_the_index_after_any_series_of_failed_discarded_and_damaged_saves() {
    for seed in 0..6 {
        let mut generator = Generator::new(DIMENSION, seed);
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut fixture, mut published) = build_saved(1 + 200 * seed as usize, &mut generator);
        for step in 0..300 {
            let row_count = fixture.index.get_row_count(TENANT) as usize;
            // The large removal starts a migration.
            let removed_count = if step == 200 {
                row_count * 2 / 3
            } else {
                rng.random_range(0..6)
            };
            fixture.remove_random_rows(removed_count, &mut rng);
            fixture.append_vectors(generator.sample_clustered(rng.random_range(0..10)));
            for _ in 0..rng.random_range(0..3) {
                fixture.run_maintenance();
            }
            *fixture.store.write_limit.lock() =
                rng.random_bool(0.2).then(|| rng.random_range(0..3));
            if let Ok(saved) = fixture.try_save() {
                let loaded = fixture.load(&saved.root).unwrap();
                fixture.assert_same_slots(&loaded);
                match rng.random_range(0..20) {
                    0..4 => {}
                    4 => (fixture, published) = (loaded, saved),
                    _ => published = saved,
                }
            }
            if rng.random_bool(0.8) {
                fixture.store.retain_files(&published);
            }
            if rng.random_bool(0.05) {
                fixture
                    .store
                    .files
                    .lock()
                    .remove(published.list_files().choose(&mut rng).unwrap());
            }
        }
        fixture.finish_maintenance();
        fixture.assert_graph_is_connected();
        fixture.assert_recall(&generator.sample_clustered(100), 10, None);
    }
}

#[test]
fn written_bytes_follow_the_changes_and_stored_bytes_follow_the_size() {
    for row_count in [1500, 6000] {
        let mut generator = Generator::new(128, 1);
        let (mut fixture, first) = build_saved(row_count, &mut generator);
        for _ in 0..100 {
            replace_rows(&mut fixture, 30, &mut generator);
            let saved = fixture.save();
            assert!(get_total_bytes(&saved) < get_total_bytes(&first) * 5 / 3);
            fixture.store.retain_files(&saved);
        }
        let amplification = fixture.store.take_written_bytes() as f64 / (100.0 * 30.0 * 512.0);
        assert!(amplification < 5.5, "amplification={amplification}");
    }
}

#[test]
fn file_count_is_bounded_with_many_tenants_and_many_small_saves() {
    let mut generator = Generator::new(DIMENSION, 2);
    let (mut fixture, _) = build_saved(3000, &mut generator);
    for step in 0..2500 {
        let vector = generator.sample_clustered(1).remove(0);
        let tenant = generator.rng.random_range(0..500);
        fixture
            .index
            .append(tenant, fixture.rows.0.len() as u64, &vector);
        fixture.rows.0.push(Some(vector.into()));
        if step >= 2000 {
            let file_count = fixture.save().list_files().len();
            assert!(file_count < 100, "file_count={file_count}");
        }
    }
    assert_eq!(fixture.reload().index.get_statistics().row_count, 5500);
    (0..500).for_each(|tenant| fixture.index.remove_tenant(tenant));
    assert_eq!(fixture.save().list_files(), []);
}

#[test]
fn save_is_incremental_after_a_load_a_failure_and_a_discarded_save() {
    let mut generator = Generator::new(DIMENSION, 3);
    let (original, first) = build_saved(3000, &mut generator);
    let mut fixture = original.load(&first.root).unwrap();
    fixture.save();
    assert_eq!(fixture.store.take_written_bytes(), 0);
    for write_limit in [Some(1), None, None] {
        replace_rows(&mut fixture, 5, &mut generator);
        *fixture.store.write_limit.lock() = write_limit;
        assert_eq!(fixture.try_save().is_ok(), write_limit.is_none());
        assert!(fixture.store.take_written_bytes() < get_total_bytes(&first) / 10);
        fixture.store.retain_files(&first);
    }
    fixture.assert_same_slots(&fixture.reload());
}

#[test]
fn missing_code_file_is_recomputed() {
    let mut generator = Generator::new(DIMENSION, 4);
    let (mut fixture, mut saved) = build_saved(1500, &mut generator);
    for _ in 0..10 {
        replace_rows(&mut fixture, 20, &mut generator);
        saved = fixture.save();
    }
    let original_files = fixture.store.files.lock().clone();
    for &file in &saved.code_files {
        *fixture.store.files.lock() = original_files.clone();
        fixture.store.files.lock().remove(&file);
        let loaded = fixture.load(&saved.root).unwrap();
        fixture.assert_same_slots(&loaded);
        let files = loaded.save().list_files();
        assert!(files.into_iter().all(|file| loaded.store.pin_file(file)));
        fixture.assert_same_slots(&loaded.reload());
    }
}

#[test]
fn missing_graph_file_costs_only_its_rows() {
    const ROW_COUNT: usize = 4_000;
    let mut generator = Generator::new(DIMENSION, 4);
    let (mut fixture, mut saved) = build_saved(ROW_COUNT, &mut generator);
    for _ in 0..3 {
        replace_rows(&mut fixture, 10, &mut generator);
        saved = fixture.save();
    }
    let (original_files, queries) = (
        fixture.store.files.lock().clone(),
        generator.sample_clustered(100),
    );
    let mut lost_counts = Vec::new();
    for &file in &saved.graph_files {
        *fixture.store.files.lock() = original_files.clone();
        fixture.store.files.lock().remove(&file);
        let loaded = match fixture.load(&saved.encode_root()) {
            Err(LoadError::Unreadable(_)) => continue,
            result => result.unwrap(),
        };
        let kept_rows = loaded.index.list_rows();
        for (row, vector) in loaded.rows.iter_live() {
            if kept_rows.binary_search(&row).is_err() {
                loaded.index.append(TENANT, row, vector);
            }
        }
        assert_eq!(loaded.index.get_statistics().row_count, ROW_COUNT as u64);
        lost_counts.push(ROW_COUNT - kept_rows.len());
        loaded.assert_recall(&queries, 10, None);
        if lost_counts.len() % 8 == 1 {
            loaded.finish_maintenance();
            loaded.assert_recall(&queries, 10, None);
            loaded.assert_same_slots(&loaded.reload());
        }
    }
    assert!(
        lost_counts.len() >= saved.graph_files.len() * 3 / 4,
        "{lost_counts:?}"
    );
    assert!(
        (1..=ROW_COUNT / 8).contains(lost_counts.iter().max().unwrap()),
        "{lost_counts:?}"
    );
}

#[test]
fn loaded_index_reuses_its_free_slots() {
    let mut generator = Generator::new(DIMENSION, 5);
    let (mut fixture, _) = build_saved(1000, &mut generator);
    fixture.remove_rows(0..60);
    fixture.finish_maintenance();
    fixture.append_vectors(generator.sample_clustered(30));
    let mut loaded = fixture.reload();
    loaded.finish_maintenance();
    loaded.append_vectors(generator.sample_clustered(30));
    loaded.finish_maintenance();
    loaded.assert_graph_is_connected();
    let table = loaded.get_current_table();
    assert_eq!(table.state.lock().slot_count, 1000);
}

#[test]
fn block_with_hundreds_of_deltas_is_loaded() {
    let mut generator = Generator::new(DIMENSION, 6);
    let mut fixture = Fixture::new(DIMENSION, Metric::Euclidean);
    fixture.index = GenerationIndex::new(fixture.config).into();
    fixture.append_vectors(generator.sample_clustered(9000));
    for _ in 0..300 {
        replace_rows(&mut fixture, 1, &mut generator);
        fixture.save();
    }
    let root = fixture.save().root;
    let index = GenerationIndex::load(
        fixture.config,
        POSITION,
        &root,
        &*fixture.store,
        &fixture.rows,
    );
    fixture.assert_same_slots(&Fixture {
        index: index.unwrap().into(),
        ..fixture.clone()
    });
}

#[test]
fn new_files_have_no_code_of_a_deleted_row_and_keep_the_recall() {
    // The slots stay linked, are freed by a sweep, and await one.
    for (removed_count, is_swept) in [(40, true), (200, true), (600, false)] {
        let mut generator = Generator::new(DIMENSION, 0);
        let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(2000));
        let table = fixture.get_current_table();
        fixture.remove_random_rows(removed_count, &mut generator.rng);
        let deleted_slots =
            (0..2000).filter(|&slot| !fixture.rows.is_live(table.slots.get_row(slot)));
        let deleted_records: HashSet<Vec<u8>> = deleted_slots
            .map(|slot| bytemuck::cast_slice(table.slots.get_record(slot).0).to_vec())
            .collect();
        assert_eq!(deleted_records.len(), removed_count);
        if is_swept {
            fixture.finish_maintenance();
        }
        let saved = fixture.save();
        for bytes in fixture.store.files.lock().values() {
            let mut windows = bytes.windows(table.slots.records.get_bytes_per_slot());
            assert!(!windows.any(|window| deleted_records.contains(window)));
        }
        let loaded = fixture.load(&saved.encode_root()).unwrap();
        loaded.assert_recall(&generator.sample_clustered(200), 10, None);
    }
}

#[test]
fn load_with_little_memory_keeps_no_file() {
    let mut generator = Generator::new(DIMENSION, 0);
    let (mut fixture, _) = build_saved(2000, &mut generator);
    replace_rows(&mut fixture, 100, &mut generator);
    for is_memory_low in [false, true] {
        let store = &fixture.store;
        store.is_memory_low.store(is_memory_low, Ordering::Relaxed);
        let loaded = fixture.reload();
        assert_eq!(store.count_loaded_files() == 0, is_memory_low);
        fixture.assert_same_slots(&loaded);
    }
}
