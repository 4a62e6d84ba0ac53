//! Saves, loads, conversions and purges of tables with cells.

use super::data::{Generator, map_components};
use super::fixture::*;
use super::store::get_total_bytes;
use crate::*;

const DIMENSION: usize = 48;

fn build_with_cells(vectors: Vec<Vec<f32>>) -> Fixture {
    let mut fixture = Fixture::with_cells(DIMENSION, Metric::Euclidean);
    for batch in vectors.chunks(200) {
        fixture.append_vectors(batch.to_vec());
        fixture.finish_maintenance();
    }
    fixture
}

fn replace_rows(fixture: &mut Fixture, generator: &mut Generator, count: usize) {
    fixture.remove_random_rows(count, &mut generator.rng);
    fixture.append_vectors(generator.sample_clustered(count));
}

/// Asserts that a search for all rows finds each.
#[track_caller]
fn assert_all_rows_are_found(fixture: &Fixture) {
    let row_count = fixture.rows.iter_live().count();
    assert_eq!(fixture.index.get_row_count(TENANT), row_count as u64);
    assert_eq!(
        fixture.search(&[0.5; DIMENSION], row_count, None).len(),
        row_count
    );
}

/// Loads `root` into an index in which the tenant is large enough to keep its graph.
fn load_as_large_tenant(fixture: &Fixture, root: &[u8]) -> Fixture {
    let index = create_index(fixture.config);
    index.set_graph_threshold(1000);
    let index = index.load_files(POSITION, root, &*fixture.store, &fixture.rows);
    Fixture {
        index: index.unwrap().into(),
        ..fixture.clone()
    }
}

fn finish_purge(fixture: &Fixture, log_index: u64) {
    while fixture.index.run_purge(log_index, &fixture.rows) | fixture.run_maintenance() {}
    assert_eq!(fixture.index.get_purged_index(), log_index);
}

#[test]
fn loaded_cells_need_no_maintenance_and_later_saves_are_incremental() {
    let mut generator = Generator::new(DIMENSION, 1);
    let mut fixture = build_with_cells(generator.sample_clustered(20_000));
    let queries = generator.sample_clustered(30);
    let saved = fixture.save();
    assert!(saved.code_files.is_empty() && saved.root.starts_with(b"RVIX\x07"));
    for _ in 0..5 {
        let loaded = fixture.reload();
        assert!(!loaded.index.is_in_files() && loaded.index.get_unindexed_count() == 0);
        assert_all_rows_are_found(&loaded);
        loaded.assert_recall(&queries, 10, None);
        fixture = loaded;
        replace_rows(&mut fixture, &mut generator, 20);
        fixture.finish_maintenance();
        assert_eq!(fixture.store.count_loaded_files(), 0);
        fixture.store.take_written_bytes();
        fixture.save();
        assert!(fixture.store.take_written_bytes() < get_total_bytes(&saved) / 4);
    }
}

#[test]
fn save_has_the_rows_of_its_capture_despite_later_writes_and_a_migration() {
    for removed_count in [0, 4000] {
        let mut generator = Generator::new(DIMENSION, 2);
        let mut fixture = build_with_cells(generator.sample_clustered(6000));
        fixture.remove_random_rows(removed_count, &mut generator.rng);
        // With most rows removed, these steps start a migration.
        (0..3).for_each(|_| _ = fixture.run_maintenance());
        let tables = fixture.index.get_tenant(TENANT).unwrap().get_tables();
        assert_eq!(tables.previous.is_some(), removed_count > 0);
        let (captured, capture) = (fixture.clone(), fixture.index.capture(POSITION));
        for _ in 0..10 {
            replace_rows(&mut fixture, &mut generator, 150);
            while fixture.run_maintenance() {}
        }
        let loaded = captured.load(&capture.save(&*fixture.store).unwrap().encode_root());
        let loaded = loaded.unwrap();
        for _ in 0..2 {
            assert_all_rows_are_found(&loaded);
            loaded.assert_recall(&generator.sample_clustered(30), 10, None);
            loaded.finish_maintenance();
        }
    }
}

#[test]
fn loss_of_any_file_costs_no_row() {
    let mut generator = Generator::new(DIMENSION, 3);
    let mut fixture = build_with_cells(generator.sample_clustered(5000));
    fixture.save();
    replace_rows(&mut fixture, &mut generator, 30);
    let (saved, queries) = (fixture.save(), generator.sample_clustered(20));
    let files = fixture.store.files.lock().clone();
    let mut loaded_count = 0;
    for file in saved.list_files() {
        *fixture.store.files.lock() = files.clone();
        fixture.store.files.lock().remove(&file);
        // The caller rebuilds an index that has lost much of its slots' deltas.
        let Ok(loaded) = fixture.load(&saved.encode_root()) else {
            assert!(saved.graph_files.contains(&file));
            continue;
        };
        let rows = loaded.index.list_rows();
        for (row, vector) in fixture.rows.iter_live() {
            if rows.binary_search(&row).is_err() {
                assert!(saved.graph_files.contains(&file));
                loaded.index.append(TENANT, row, vector);
            }
        }
        for loaded in [loaded.clone(), loaded.reload()] {
            assert_all_rows_are_found(&loaded);
            loaded.assert_recall(&queries, 10, None);
        }
        loaded_count += 1;
    }
    assert!(loaded_count > saved.cell_files.len());
}

#[test]
fn conversion_keeps_the_graph_and_continues_after_a_load_at_any_step() {
    let mut generator = Generator::new(DIMENSION, 4);
    let fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(5000));
    let (saved, queries) = (fixture.save(), generator.sample_clustered(20));
    assert!(saved.cell_files.is_empty() && saved.root.starts_with(b"RVIX\x06"));
    let mut fixture = load_as_large_tenant(&fixture, &saved.encode_root());
    let table_id = fixture.get_current_table().id;
    fixture.index.enable_cells();
    let count_cell_rows = |fixture: &Fixture| {
        let table = fixture.get_current_table();
        (table.cells.get()).map_or(0, |cells| cells.get_statistics().row_count)
    };
    let mut load_count = 0;
    while !fixture.get_current_table().state.lock().has_complete_cells {
        let start_count = count_cell_rows(&fixture);
        while count_cell_rows(&fixture) < start_count + 1000 && fixture.run_maintenance() {}
        replace_rows(&mut fixture, &mut generator, 50);
        fixture = load_as_large_tenant(&fixture, &fixture.save().encode_root());
        assert!(count_cell_rows(&fixture) + 100 > start_count);
        fixture.assert_recall(&queries, 10, None);
        load_count += 1;
    }
    let table = fixture.get_current_table();
    assert!(load_count >= 4 && table.id == table_id && table.state.lock().has_graph);
    assert_eq!(count_cell_rows(&fixture), 5000);
    assert_all_rows_are_found(&fixture);
}

#[test]
fn conversion_of_a_small_table_continues_after_a_load() {
    let mut generator = Generator::new(DIMENSION, 5);
    let fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(4000));
    fixture.index.enable_cells();
    (0..5).for_each(|_| _ = fixture.run_maintenance());
    let saved = fixture.save();
    assert!(!saved.cell_files.is_empty() && !saved.code_files.is_empty());
    let loaded = fixture.load(&saved.encode_root()).unwrap();
    assert_all_rows_are_found(&loaded);
    loaded.finish_maintenance();
    assert!(loaded.save().code_files.is_empty());
    loaded
        .reload()
        .assert_recall(&generator.sample_clustered(30), 10, None);
}

#[test]
fn purge_replaces_the_centroids_of_tenants_that_lost_a_row_and_of_no_other() {
    let mut generator = Generator::new(DIMENSION, 6);
    let mut fixture = build_with_cells(generator.sample_clustered(5000));
    let first = fixture.save();
    finish_purge(&fixture, 1);
    assert_eq!(fixture.save().cell_files, first.cell_files);
    fixture.remove_rows([7]);
    assert!(fixture.index.run_purge(2, &fixture.rows));
    assert_eq!(fixture.index.get_purged_index(), 1);
    replace_rows(&mut fixture, &mut generator, 300);
    finish_purge(&fixture, 2);
    let purged = fixture.save();
    assert!(!(purged.cell_files.iter()).any(|file| first.cell_files.contains(file)));
    let loaded = fixture.load(&purged.encode_root()).unwrap();
    assert_all_rows_are_found(&loaded);
    loaded.assert_recall(&generator.sample_clustered(30), 10, None);
}

#[test]
fn purge_removes_a_frame_and_a_center_that_equal_deleted_rows() {
    for (kept_count, kept_offset) in [(0, 0.0), (3, 1.0), (500, 1.0), (500, 0.0)] {
        let mut generator = Generator::new(DIMENSION, 7);
        let offset = |vectors| map_components(vectors, |_, value| value + 50.0);
        let deleted = offset(generator.sample_gaussian(1)).remove(0);
        let mut fixture = build_with_cells(vec![deleted.clone(); 600]);
        // Without an offset, the deleted vector is as good a center as the kept rows' own.
        fixture.append_vectors(match kept_offset {
            0.0 => map_components(generator.sample_gaussian(kept_count), |index, x| {
                x + deleted[index]
            }),
            _ => map_components(generator.sample_clustered(kept_count), |_, x| {
                x + 50.0 + kept_offset
            }),
        });
        fixture.remove_rows(0..600);
        let has_deleted_vector = |fixture: &Fixture| {
            let (root, bytes) = (
                fixture.save().encode_root(),
                bytemuck::cast_slice::<_, u8>(&deleted),
            );
            root.windows(bytes.len()).any(|window| window == bytes)
        };
        assert!(has_deleted_vector(&fixture));
        finish_purge(&fixture, 1);
        assert!(!has_deleted_vector(&fixture), "kept_count={kept_count}");
        assert_all_rows_are_found(&fixture.reload());
    }
}

#[test]
fn purge_removes_a_deleted_row_from_the_center_of_a_graph_and_then_keeps_the_graph() {
    let mut generator = Generator::new(DIMENSION, 7);
    let deleted = map_components(generator.sample_gaussian(1), |_, x| x + 50.0).remove(0);
    let mut fixture = build_with_cells(vec![deleted.clone(); 400]);
    fixture.index.set_graph_threshold(2000);
    let kept = map_components(generator.sample_gaussian(3000), |index, x| {
        x + deleted[index]
    });
    fixture.append_vectors(kept);
    fixture.finish_maintenance();
    fixture.remove_rows(0..400);
    let count_deleted_components = |fixture: &Fixture| {
        let root = fixture.save().encode_root();
        let is_saved = |x: &&f32| root.windows(4).any(|window| window == x.to_le_bytes());
        deleted.iter().filter(is_saved).count()
    };
    assert!(fixture.get_current_table().state.lock().has_graph);
    assert_eq!(count_deleted_components(&fixture), DIMENSION);
    finish_purge(&fixture, 1);
    fixture.finish_maintenance();
    assert_eq!(count_deleted_components(&fixture), 0);
    assert_all_rows_are_found(&fixture);

    let table_id = fixture.get_current_table().id;
    fixture.remove_rows(400..410);
    finish_purge(&fixture, 2);
    assert_eq!(fixture.get_current_table().id, table_id);
    assert!(fixture.get_current_table().state.lock().has_graph);
}

#[test]
fn paced_sweep_of_an_idle_tenant_delays_neither_its_conversion_nor_a_purge() {
    let mut generator = Generator::new(8, 8);
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_gaussian(50_000));
    fixture.remove_rows(0..2500);
    while fixture.run_maintenance() {}
    assert!(fixture.get_current_table().state.lock().deleted_count > 0);
    fixture.index.enable_cells();
    finish_purge(&fixture, 1);
    assert!(fixture.get_current_table().state.lock().has_complete_cells);
}
