//! Saves, loads and purges.

use raftvec_sparse::{
    AllRows, IndexConfig, LoadError, SaveMode, SavedIndex, SparseIndex, SparseVector,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::xxh3_64;

use crate::memory_store::MemoryStore;
use crate::model::{Model, TENANT_COUNT, finish_rewrites, generate_vector};

const CONFIG: IndexConfig = IndexConfig {
    max_segment_posting_count: 600,
    max_inline_posting_count: 200,
    file_bytes: 16 << 10,
};

/// Also deletes the files that the new root does not list.
fn save_model(
    model: &Model,
    previous: &SavedIndex,
    mode: SaveMode,
    store: &MemoryStore,
) -> SavedIndex {
    let saved = model.index.save(previous, mode, store).unwrap();
    store
        .files
        .borrow_mut()
        .retain(|id, _| saved.list_files().any(|listed| listed == *id));
    saved
}

fn load_index(root: &[u8], store: &MemoryStore) -> Result<SparseIndex, LoadError> {
    SparseIndex::load(CONFIG, root, store).map(|(index, _)| index)
}

fn create_model(rng: &mut StdRng, tenant_row_count: usize) -> Model {
    let mut model = Model::new(CONFIG, 0);
    for tenant_id in 0..TENANT_COUNT {
        model.insert_random_rows(rng, tenant_id, tenant_row_count);
        model.insert_random_rows(rng, tenant_id, 1);
        model.remove_random_rows(rng, tenant_id, tenant_row_count / 20 + 1);
    }
    model
}

#[test]
fn loaded_index_equals_brute_force_and_accepts_writes() {
    for seed in 0..8 {
        println!("seed={seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut model, store) = (Model::new(CONFIG, seed), MemoryStore::default());
        let mut saved = SavedIndex::default();
        for _ in 0..80 {
            if rng.random_bool(0.1) {
                store.files.borrow_mut().pop_first();
            }
            let mode = if rng.random_bool(0.1) {
                SaveMode::Purge
            } else {
                SaveMode::Incremental
            };
            saved = save_model(&model, &saved, mode, &store);
            let file_bytes: u64 = saved.list_files().map(|file| file.length).sum();
            assert!(file_bytes as usize <= 2 * model.index.get_usage().memory_bytes);
            let (index, loaded) = SparseIndex::load(CONFIG, saved.get_root(), &store).unwrap();
            assert_eq!(index.get_usage(), model.index.get_usage());
            if rng.random() {
                (model.index, saved) = (index, loaded);
            }
            model.assert_matches_brute_force(rng);
            model.apply_random_write(rng);
            model.apply_random_write(rng);
        }
    }
}

#[test]
fn save_writes_only_new_segments_even_after_a_load() {
    let rng = &mut StdRng::seed_from_u64(1);
    let (mut model, store) = (create_model(rng, 2_000), MemoryStore::default());
    let mut saved = save_model(
        &model,
        &SavedIndex::default(),
        SaveMode::Incremental,
        &store,
    );
    let full_bytes = store.written_bytes.take();
    (model.index, saved) = SparseIndex::load(CONFIG, saved.get_root(), &store).unwrap();
    model.remove_random_rows(rng, 0, 3);
    saved = save_model(&model, &saved, SaveMode::Incremental, &store);
    assert_eq!(store.written_bytes.take(), 0);
    model.insert_random_rows(rng, 1, 10);
    save_model(&model, &saved, SaveMode::Incremental, &store);
    assert!((1..full_bytes / 50).contains(&store.written_bytes.get()));
}

#[test]
fn small_files_are_combined() {
    let (mut model, store) = (Model::new(CONFIG, 0), MemoryStore::default());
    let mut saved = SavedIndex::default();
    for tenant_id in 0..200 {
        model.insert_vectors(tenant_id, &[SparseVector::new(vec![1], vec![1.0]).unwrap()]);
        saved = save_model(&model, &saved, SaveMode::Incremental, &store);
        assert!(saved.list_files().count() <= 20);
    }
}

#[test]
fn failed_save_leaves_the_previous_one_usable() {
    let rng = &mut StdRng::seed_from_u64(2);
    let (mut model, store) = (create_model(rng, 300), MemoryStore::default());
    let saved = save_model(
        &model,
        &SavedIndex::default(),
        SaveMode::Incremental,
        &store,
    );
    let saved_usage = model.index.get_usage();
    model.insert_random_rows(rng, 0, 100);
    store.is_full.set(true);
    assert!(
        model
            .index
            .save(&saved, SaveMode::Incremental, &store)
            .is_err()
    );
    assert_eq!(
        load_index(saved.get_root(), &store).unwrap().get_usage(),
        saved_usage
    );
    store.is_full.set(false);
    let saved = save_model(&model, &saved, SaveMode::Incremental, &store);
    model.index = load_index(saved.get_root(), &store).unwrap();
    model.assert_matches_brute_force(rng);
}

#[test]
fn purge_removes_terms_from_files_despite_concurrent_writes() {
    const SECRET_TERM: u32 = 0x5ec2_e7a1;
    let secret = [SparseVector::new(vec![SECRET_TERM], vec![1.0]).unwrap()];
    let has_secret = |store: &MemoryStore| {
        (store.files.borrow().values()).any(|bytes| {
            bytes
                .array_windows()
                .any(|window| *window == SECRET_TERM.to_le_bytes())
        })
    };
    for seed in 0..8 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut model, store) = (create_model(rng, 500), MemoryStore::default());
        let mut secret_rows = Vec::new();
        for tenant_id in (0..TENANT_COUNT).cycle().take(12) {
            secret_rows.push((tenant_id, model.insert_vectors(tenant_id, &secret)));
            model.insert_random_rows(rng, tenant_id, 200);
            finish_rewrites(&mut model.index);
        }
        let mut saved = save_model(
            &model,
            &SavedIndex::default(),
            SaveMode::Incremental,
            &store,
        );
        for (tenant_id, row) in secret_rows {
            model.remove_rows(tenant_id, &[row]);
            assert_eq!(model.index.score_row(tenant_id, &secret[0], row), None);
        }
        saved = save_model(&model, &saved, SaveMode::Purge, &store);
        assert!(has_secret(&store));
        let has_concurrent_writes = seed % 2 == 0;
        model.index.start_purge();
        while model.index.is_purging() {
            model.rewrite_during_writes(rng, has_concurrent_writes.into());
        }
        if !has_concurrent_writes {
            assert_eq!(model.index.get_usage().dead_posting_count, 0);
        }
        saved = save_model(&model, &saved, SaveMode::Purge, &store);
        assert!(!has_secret(&store), "seed={seed}");
        model.index = load_index(saved.get_root(), &store).unwrap();
        model.assert_matches_brute_force(rng);
    }
}

#[test]
fn every_damaged_byte_and_truncation_is_detected() {
    let (model, store) = (
        create_model(&mut StdRng::seed_from_u64(3), 12),
        MemoryStore::default(),
    );
    let saved = save_model(
        &model,
        &SavedIndex::default(),
        SaveMode::Incremental,
        &store,
    );
    let list_damaged_copies = |bytes: Vec<u8>| {
        (0..bytes.len()).flat_map(move |position| {
            let mut damaged = bytes.clone();
            damaged[position] ^= 1 << (position % 8);
            [damaged, bytes[..position].to_vec()]
        })
    };
    for root in list_damaged_copies(saved.get_root().to_vec()) {
        assert!(load_index(&root, &store).is_err());
    }
    let (id, bytes) = store.files.borrow_mut().pop_first().unwrap();
    assert!(load_index(saved.get_root(), &store).is_err());
    for file in list_damaged_copies(bytes) {
        store.files.borrow_mut().insert(id, file);
        assert!(load_index(saved.get_root(), &store).is_err());
    }
}

/// Replaces the checksum of a file in `root`, and then the root's own.
fn replace_checksums(root: &mut Vec<u8>, old_file: &[u8], new_file: &[u8]) {
    let [old, new] =
        [old_file, new_file].map(|bytes| postcard::to_stdvec(&xxh3_64(bytes)).unwrap());
    root.truncate(root.len() - 8);
    if let Some(start) = root.windows(old.len()).position(|window| window == old) {
        root.splice(start..start + old.len(), new);
    }
    root.extend(xxh3_64(root).to_le_bytes());
}

#[test]
fn damage_under_valid_checksums_is_refused_or_causes_no_panic() {
    let rng = &mut StdRng::seed_from_u64(4);
    let (model, store) = (create_model(rng, 50), MemoryStore::default());
    let saved = save_model(
        &model,
        &SavedIndex::default(),
        SaveMode::Incremental,
        &store,
    );
    let (id, original_file) = store.files.borrow_mut().pop_first().unwrap();
    let (mut accepted_count, mut refused_count) = (0, 0);
    for _ in 0..5_000 {
        let (mut root, mut file) = (saved.get_root().to_vec(), original_file.clone());
        let bytes = if rng.random_bool(0.3) {
            &mut root
        } else {
            &mut file
        };
        let position = rng.random_range(0..bytes.len());
        bytes[position] = [0, 1, 0xff, rng.random()][rng.random_range(0..4)];
        replace_checksums(&mut root, &original_file, &file);
        store.files.borrow_mut().insert(id, file);
        let Ok(mut index) = load_index(&root, &store) else {
            refused_count += 1;
            continue;
        };
        accepted_count += 1;
        for tenant_id in 0..TENANT_COUNT {
            let query = generate_vector(rng, 0);
            let query = index
                .count_terms(tenant_id, &query)
                .apply_idf(&query)
                .unwrap();
            let results = index.search(tenant_id, &query, 20, &AllRows).unwrap();
            assert!(results.iter().all(|result| result.score.is_finite()));
            let rows: Vec<_> = results.iter().map(|result| result.row).collect();
            assert_eq!(index.remove_rows(tenant_id, &rows), rows.len());
        }
    }
    assert!(
        accepted_count > 500 && refused_count > 500,
        "{accepted_count}, {refused_count}"
    );
}
