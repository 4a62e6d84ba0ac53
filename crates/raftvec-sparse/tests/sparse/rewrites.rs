//! The bounds on the work of a write, and rewrites that are concurrent with writes.

use std::sync::Arc;

use raftvec_sparse::{IndexConfig, SaveMode, SavedIndex, SparseVector};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::memory_store::MemoryStore;
use crate::model::{Model, finish_rewrites};

const CONFIG: IndexConfig = IndexConfig {
    max_segment_posting_count: 4_000,
    max_inline_posting_count: 400,
    file_bytes: 1,
};
const TERM_COUNT: usize = 10;

fn create_vector() -> SparseVector {
    SparseVector::new((0..TERM_COUNT as u32).collect(), vec![1.0; TERM_COUNT]).unwrap()
}

/// Returns a model whose tenant 0 has full segments, and its rows.
fn create_full_segments(segment_count: usize) -> (Model, Vec<u64>) {
    let row_count = segment_count * CONFIG.max_segment_posting_count as usize / TERM_COUNT;
    let mut model = Model::new(CONFIG, 0);
    let first_row = model.insert_vectors(0, &vec![create_vector(); row_count]);
    (model, (first_row..).take(row_count).collect())
}

#[test]
fn removal_from_all_segments_rewrites_none() {
    let (mut model, rows) = create_full_segments(10);
    model.remove_rows(0, &Vec::from_iter(rows.into_iter().step_by(4)));
    let usage = model.index.get_usage();
    assert_eq!(
        (usage.dead_posting_count, usage.due_posting_count),
        (10_000, 40_000)
    );
    finish_rewrites(&mut model.index);
    assert_eq!(model.index.get_usage().dead_posting_count, 0);
}

/// A save writes exactly the segments that are new, since each has its own file.
#[test]
fn insertion_rewrites_a_bounded_number_of_postings() {
    let (mut model, store) = (Model::new(CONFIG, 0), MemoryStore::default());
    let mut saved = SavedIndex::default();
    for _ in 0..1_000 {
        model.insert_vectors(0, &[create_vector()]);
        saved = (model.index.save(&saved, SaveMode::Incremental, &store)).unwrap();
        // A posting has 6 bytes, and its share of the rows and terms is less than 2.
        assert!(store.written_bytes.take() < 8 * CONFIG.max_inline_posting_count);
    }
    assert!(model.index.get_usage().segment_count < 100);
    finish_rewrites(&mut model.index);
    assert!(model.index.get_usage().segment_count < 15);
}

#[test]
fn insertions_do_not_cancel_a_merge() {
    let mut model = Model::new(CONFIG, 0);
    while model.index.get_usage().due_posting_count == 0 {
        model.insert_vectors(0, &[create_vector()]);
    }
    // These are the last segments of the merge, and small enough for a write to merge them.
    model.insert_vectors(0, &vec![create_vector(); 2]);
    let executed = model.index.plan_rewrite().unwrap().execute();
    for _ in 0..10 {
        model.insert_vectors(0, &[create_vector()]);
    }
    let segment_count = model.index.get_usage().segment_count;
    model.index.install_rewrite(&executed, Arc::new(()));
    assert!(model.index.get_usage().segment_count < segment_count);
}

#[test]
fn rewrites_during_writes_change_no_result() {
    for seed in 0..12 {
        println!("seed={seed}");
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut model = Model::new(CONFIG, seed);
        for _ in 0..80 {
            if rng.random_bool(0.1) {
                model.index.start_purge();
            }
            let write_count = rng.random_range(0..4);
            model.rewrite_during_writes(rng, write_count);
            model.assert_matches_brute_force(rng);
        }
    }
}

#[test]
fn purge_cancels_a_rewrite_that_has_a_purged_row() {
    let (mut model, rows) = create_full_segments(1);
    model.remove_rows(0, &rows[..100]);
    let rewrite = model.index.plan_rewrite().unwrap();
    model.remove_rows(0, &rows[100..101]);
    model.index.start_purge();
    model
        .index
        .install_rewrite(&rewrite.execute(), Arc::new(()));
    finish_rewrites(&mut model.index);
    assert_eq!(model.index.get_usage().dead_posting_count, 0);
}

#[test]
fn guard_lives_as_long_as_a_clone_has_a_replaced_segment() {
    let (mut model, rows) = create_full_segments(1);
    model.remove_rows(0, &rows[..100]);
    let (view, guard) = (model.index.clone(), Arc::new(()));
    let executed = model.index.plan_rewrite().unwrap().execute();
    model.index.install_rewrite(&executed, guard.clone());
    drop(executed);
    assert_eq!(Arc::strong_count(&guard), 2);
    drop(view);
    assert_eq!(Arc::strong_count(&guard), 1);
}
