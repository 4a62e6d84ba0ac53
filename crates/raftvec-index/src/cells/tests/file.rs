//! Saves and loads, with intact, lost and damaged files.

use rand::prelude::*;

use super::fixture::{Filter, Fixture};
use crate::cells::layout::Layout;
use crate::cells::{CellCapture, CellFiles, Frame, LoadedCells, Placement, SavedCells};
use crate::config::IndexConfig;
use crate::metric::Metric;
use crate::parse::LoadError;
use crate::row_source::RowSource;
use crate::tests::data::Generator;
use crate::tests::store::MemoryStore;

const FILE_BYTES: u64 = 64 << 10;

fn try_save(
    fixture: &Fixture,
    captures: &[CellCapture],
    history: &CellFiles,
    store: &MemoryStore,
) -> Result<SavedCells, &'static str> {
    let is_deleted = |_, slot: u32| !fixture.rows.is_live(fixture.slot_rows[slot as usize]);
    history.save_with_file_size(fixture.config, captures, store, is_deleted, FILE_BYTES)
}

/// Also drops the files that the save does not list.
fn save(fixture: &Fixture, history: &CellFiles, store: &MemoryStore) -> SavedCells {
    let saved = try_save(fixture, &[fixture.index.capture()], history, store).unwrap();
    store
        .files
        .lock()
        .retain(|file, _| saved.files.contains(file));
    saved
}

fn try_load(fixture: &Fixture, root: &[u8], store: &MemoryStore) -> Result<LoadedCells, LoadError> {
    let live_slots = fixture.select_slots(&|row| fixture.rows.is_live(row));
    CellFiles::load(fixture.config, root, store, &[live_slots], true)
}

fn load(fixture: &Fixture, root: &[u8], store: &MemoryStore) -> (Fixture, CellFiles) {
    let (mut loaded, mut copy) = (try_load(fixture, root, store).unwrap(), fixture.clone());
    copy.index = loaded.indexes.remove(0).into();
    copy.assert_consistency();
    (copy, loaded.history)
}

fn replace_rows(fixture: &mut Fixture, generator: &mut Generator, count: usize) {
    fixture.remove_random_rows(count, &mut generator.rng);
    fixture.write_vectors(&generator.sample_clustered(count));
}

#[test]
fn loaded_index_has_the_rows_of_its_capture_and_gives_the_same_results_at_the_same_cost() {
    for (dimension, metric) in [(20, Metric::Dot), (300, Metric::Euclidean)] {
        let (mut generator, store) = (Generator::new(dimension, 1), MemoryStore::default());
        let mut fixture = Fixture::build(metric, generator.sample_clustered(9000));
        replace_rows(&mut fixture, &mut generator, 500);
        fixture.append_vectors(&generator.sample_clustered(600), Placement::Deferred);
        fixture.append_vectors(&vec![vec![0.1; dimension]; 600], Placement::Nearest);
        fixture.append_vectors(&[vec![1e30; dimension]], Placement::Nearest);
        let (captured, capture) = (fixture.clone(), fixture.index.capture());
        let queries = generator.sample_clustered(20);
        let search_all = |fixture: &Fixture| {
            let results = queries
                .iter()
                .map(|query| fixture.search(query, 10, Filter::None));
            Vec::from_iter(results.map(|results| (results.neighbors, results.cost.sketch_count)))
        };
        let expected = search_all(&fixture);
        replace_rows(&mut fixture, &mut generator, 3000);
        let saved = try_save(&captured, &[capture], &CellFiles::default(), &store).unwrap();
        let (loaded, _) = load(&captured, &saved.root, &store);
        assert_eq!(search_all(&loaded), expected);
        assert!(store.count_loaded_files() > 0);
        loaded.finish_maintenance();
        assert_eq!(loaded.index.get_statistics().backlog_count, 0);
        assert_eq!(store.count_loaded_files(), 0);
    }
}

#[test]
fn saves_write_in_proportion_to_the_changes_and_bound_the_files_also_after_a_load() {
    const REPLACED_COUNT: usize = 100;
    let (mut generator, store) = (Generator::new(128, 2), MemoryStore::default());
    let mut fixture = Fixture::build(Metric::Cosine, generator.sample_clustered(20_000));
    let mut saved = save(&fixture, &CellFiles::default(), &store);
    let full_bytes = store.take_written_bytes();
    for round in 0..100 {
        if round % 25 == 0 {
            (fixture, saved.history) = load(&fixture, &saved.root, &store);
        }
        replace_rows(&mut fixture, &mut generator, REPLACED_COUNT);
        saved = save(&fixture, &saved.history, &store);
        let total_bytes: u64 = saved.files.iter().map(|file| file.length).sum();
        assert!(
            total_bytes < 2 * full_bytes
                && saved.files.len() as u64 <= 2 * full_bytes / FILE_BYTES + 8
        );
    }
    let bytes_per_write = store.take_written_bytes() / (100 * REPLACED_COUNT as u64);
    assert!(bytes_per_write < 3500, "bytes_per_write={bytes_per_write}");
    let unchanged = (0..3).fold(saved, |saved, _| save(&fixture, &saved.history, &store));
    store.take_written_bytes();
    load(
        &fixture,
        &save(&fixture, &unchanged.history, &store).root,
        &store,
    );
    assert_eq!(store.take_written_bytes(), 0);
}

#[test]
fn small_tables_share_a_file_and_keep_their_own_rows() {
    let (mut generator, store) = (Generator::new(8, 3), MemoryStore::default());
    let mut fixtures = vec![Fixture::new(8, Metric::Dot, Frame::default())];
    fixtures
        .extend((1..20).map(|count| Fixture::build(Metric::Dot, generator.sample_gaussian(count))));
    let (config, captures) = (
        fixtures[0].config,
        Vec::from_iter(fixtures.iter().map(|table| table.index.capture())),
    );
    let saved = CellFiles::default()
        .save(config, &captures, &store, |table, slot| {
            (table, slot) == (5, 0)
        })
        .unwrap();
    assert_eq!(saved.files.len(), 1);
    let mut live_slots = vec![vec![u64::MAX]; fixtures.len()];
    live_slots[7][0] ^= 1 << 1;
    let loaded = CellFiles::load(config, &saved.root, &store, &live_slots, false).unwrap();
    assert_eq!(store.count_loaded_files(), 0);
    (fixtures[5].rows.0[0], fixtures[7].rows.0[1]) = (None, None);
    for (mut fixture, index) in fixtures.into_iter().zip(loaded.indexes) {
        fixture.index = index.into();
        fixture.assert_consistency();
        fixture.assert_recall(&generator.sample_gaussian(3), &[2], Filter::None);
    }
}

#[test]
fn save_after_a_failed_or_discarded_one_or_after_the_loss_of_files_is_complete() {
    let (mut generator, store) = (Generator::new(16, 4), MemoryStore::default());
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(5000));
    let first = save(&fixture, &CellFiles::default(), &store);
    replace_rows(&mut fixture, &mut generator, 2000);
    *store.write_limit.lock() = Some(1);
    assert!(try_save(&fixture, &[fixture.index.capture()], &first.history, &store).is_err());
    *store.write_limit.lock() = None;
    try_save(&fixture, &[fixture.index.capture()], &first.history, &store).unwrap();
    let second = save(&fixture, &first.history, &store);
    load(&fixture, &second.root, &store);
    store.files.lock().pop_first();
    load(
        &fixture,
        &save(&fixture, &second.history, &store).root,
        &store,
    );
}

#[test]
fn load_without_a_file_lacks_only_rows_that_the_caller_can_append() {
    let (mut generator, store) = (Generator::new(16, 5), MemoryStore::default());
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(8000));
    let saved = save(&fixture, &CellFiles::default(), &store);
    store.files.lock().remove(&saved.files[2]);
    let mut loaded = try_load(&fixture, &saved.root, &store).unwrap();
    fixture.index = loaded.indexes.remove(0).into();
    let rows = fixture
        .rows
        .iter_live()
        .map(|(row, vector)| (fixture.row_slots[row as usize], vector));
    let lost_rows = Vec::from_iter(rows.filter(|&(slot, _)| !fixture.index.contains_slot(slot)));
    assert!(
        (1..2000).contains(&lost_rows.len()),
        "lost_count={}",
        lost_rows.len()
    );
    fixture.index.append_rows(&lost_rows, Placement::Nearest);
    fixture.assert_recall(&generator.sample_clustered(20), &[10], Filter::None);
    load(
        &fixture,
        &save(&fixture, &loaded.history, &store).root,
        &store,
    );
}

#[test]
fn new_files_hold_no_code_of_a_removed_or_deleted_row() {
    let (mut generator, store) = (Generator::new(128, 6), MemoryStore::default());
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(2000));
    let (layout, directory) = (
        Layout::new(fixture.config),
        fixture.index.capture().directory,
    );
    let copy_code = |slot| {
        let location = fixture
            .index
            .get_partition()
            .locations
            .find_location(slot)
            .unwrap();
        let (block, offset) = directory
            .get_cell(location.cell_index)
            .locate_position(location.position);
        block.get_code(layout, offset).to_vec()
    };
    let codes = Vec::from_iter((0..3).map(copy_code));
    fixture.remove_rows([0]);
    fixture.rows.0[1] = None;
    save(&fixture, &CellFiles::default(), &store);
    let bytes = Vec::from_iter(store.files.lock().values().flatten().copied());
    let is_saved = |code: &Vec<u8>| bytes.windows(code.len()).any(|window| window == code);
    assert_eq!(
        Vec::from_iter(codes.iter().map(is_saved)),
        [false, false, true]
    );
}

#[test]
fn root_that_is_truncated_or_has_another_config_is_refused() {
    let store = MemoryStore::default();
    let mut fixture = Fixture::build(Metric::Dot, Generator::new(4, 7).sample_clustered(600));
    let saved = save(&fixture, &CellFiles::default(), &store);
    for length in 0..saved.root.len() {
        assert!(try_load(&fixture, &saved.root[..length], &store).is_err());
    }
    fixture.config = IndexConfig {
        dimension: 5,
        ..fixture.config
    };
    let error = try_load(&fixture, &saved.root, &store)
        .err()
        .unwrap()
        .to_string();
    assert!(
        error.contains("config=IndexConfig { dimension: 4"),
        "{error}"
    );
}

#[test]
fn damaged_bytes_are_refused_or_usable_without_a_panic() {
    let (mut generator, store) = (Generator::new(8, 8), MemoryStore::default());
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(700));
    replace_rows(&mut fixture, &mut generator, 30);
    fixture.append_vectors(&generator.sample_clustered(20), Placement::Deferred);
    let saved = save(&fixture, &CellFiles::default(), &store);
    let (original_files, mut loaded_count) = (store.files.lock().clone(), 0);
    for iteration in 0..3000 {
        let (mut root, mut files, rng) = (
            saved.root.clone(),
            original_files.clone(),
            &mut generator.rng,
        );
        // The root, the content of a file and its length in turn.
        let bytes = if iteration % 3 == 0 {
            &mut root
        } else {
            files.values_mut().choose(rng).unwrap()
        };
        for _ in 0..rng.random_range(1..4) {
            *bytes.choose_mut(rng).unwrap() ^= 1 << rng.random_range(0..8);
        }
        if iteration % 30 == 2 {
            bytes.truncate(rng.random_range(0..bytes.len()));
        }
        *store.files.lock() = files;
        let Ok(loaded) = try_load(&fixture, &root, &store) else {
            continue;
        };
        for index in loaded.indexes {
            let mut damaged = fixture.clone();
            damaged.index = index.into();
            for filter in [Filter::None, Filter::Indexed(&|row| row % 10 == 0)] {
                damaged.search(&generator.sample_clustered(1)[0], 10, filter);
            }
            replace_rows(&mut damaged, &mut generator, 40);
            save(&damaged, &loaded.history, &store);
            loaded_count += 1;
        }
    }
    assert!(
        (1000..2900).contains(&loaded_count),
        "loaded_count={loaded_count}"
    );
}
