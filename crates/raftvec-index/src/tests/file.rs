//! Saving and loading.

use raftvec_mutation::Mutation;
use rand::prelude::*;

use super::data::Generator;
use super::fixture::*;
use crate::*;

const DIMENSION: usize = 16;

/// Returns an index whose first 1,000 rows are linked and whose last 100 are not.
fn build_partly_linked(generator: &mut Generator) -> Fixture {
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(1000));
    fixture.append_vectors(generator.sample_clustered(100));
    fixture
}

#[test]
fn loaded_index_keeps_its_graph_and_calibration() {
    let mut generator = Generator::new(DIMENSION, 1);
    let original = build_partly_linked(&mut generator);
    let loaded = original.reload();
    assert_eq!(loaded.index.get_unlinked_count(), 100);
    assert_eq!(
        loaded.get_beam_width(10).unwrap(),
        original.get_beam_width(10).unwrap()
    );
    for query in generator.sample_clustered(50) {
        assert_eq!(
            loaded.search(&query, 10, None),
            original.search(&query, 10, None)
        );
    }
    original.assert_same_slots(&loaded);
    assert_eq!(loaded.save(), original.save());
    assert_eq!(loaded.list_unfindable_rows(0..1100), [0; 0]);
}

#[test]
fn wrong_index_position_mutation_is_detected() {
    let original = build_partly_linked(&mut Generator::new(DIMENSION, 1));
    let _guard = raftvec_mutation::enable_on_thread(Mutation::WrongIndexPosition);
    let has_lost_rows = !original.reload().list_unfindable_rows(0..1100).is_empty();
    assert_eq!(has_lost_rows, cfg!(debug_assertions));
}

#[test]
fn file_holds_the_captured_rows_whatever_follows_the_capture() {
    for removed_count in [200, 900] {
        let mut generator = Generator::new(DIMENSION, 2);
        let mut fixture = build_partly_linked(&mut generator);
        fixture.remove_rows(0..100);
        let (capture, captured) = (fixture.index.capture(POSITION), fixture.clone());
        let later_vectors = generator.sample_clustered(300);
        let replay = |fixture: &mut Fixture| {
            fixture.remove_rows(1100 - removed_count..1100);
            fixture.finish_maintenance();
            fixture.append_vectors(later_vectors.clone());
            fixture.finish_maintenance();
        };
        replay(&mut fixture);
        fixture.index.remove_tenant(TENANT);

        let saved = capture.save(&*captured.store).unwrap();
        let mut loaded = captured.load(&saved.encode_root()).unwrap();
        assert_eq!(loaded.index.get_row_count(TENANT), 1000);
        assert_eq!(loaded.list_unfindable_rows(0..1100), [0; 0]);
        replay(&mut loaded);
        assert_eq!(loaded.index.get_row_count(TENANT), 1300 - removed_count);
        assert_eq!(loaded.list_unfindable_rows(0..1400), [0; 0]);
    }
}

#[test]
fn index_can_be_saved_at_every_step_of_a_sweep_and_a_migration() {
    for removed_count in [300, 700] {
        let mut generator = Generator::new(DIMENSION, 3);
        let mut fixture = build_partly_linked(&mut generator);
        fixture.remove_random_rows(removed_count, &mut generator.rng);
        let queries = generator.sample_clustered(30);
        for _ in 0..15 {
            fixture.run_maintenance();
            let loaded = fixture.reload();
            assert_eq!(
                loaded.index.get_row_count(TENANT),
                1100 - removed_count as u64
            );
            loaded.assert_recall(&queries, 10, None);
            loaded.finish_maintenance();
            loaded.assert_recall(&queries, 10, None);
        }
    }
}

#[test]
fn file_with_another_position_or_config_is_refused() {
    let fixture = Fixture::new(DIMENSION, Metric::Dot);
    let get_error = |config, position| {
        GenerationIndex::load(
            config,
            position,
            &fixture.save().root,
            &*fixture.store,
            &fixture.rows,
        )
        .err()
        .unwrap()
        .to_string()
    };
    assert_eq!(
        get_error(fixture.config, 43),
        "index file has position=42, expected 43"
    );
    assert!(
        get_error(
            IndexConfig {
                dimension: 17,
                ..fixture.config
            },
            POSITION
        )
        .contains("dimension: 17")
    );
}

/// Returns an index and a save of it that has base and delta files.
fn save_with_deltas(generator: &mut Generator) -> (Fixture, SavedIndex) {
    let mut fixture = Fixture::build(Metric::Euclidean, generator.sample_clustered(300));
    fixture.save();
    fixture.remove_rows(0..10);
    fixture.append_vectors(generator.sample_clustered(5));
    fixture.finish_maintenance();
    let saved = fixture.save();
    (fixture, saved)
}

#[test]
fn truncated_root_is_refused() {
    let (fixture, saved) = save_with_deltas(&mut Generator::new(DIMENSION, 4));
    for length in 0..saved.root.len() {
        assert!(fixture.load(&saved.root[..length]).is_err());
    }
}

#[test]
fn corrupted_file_is_refused_or_usable_without_a_panic() {
    let mut generator = Generator::new(DIMENSION, 5);
    let (mut fixture, saved) = save_with_deltas(&mut generator);
    let original_files = fixture.store.files.lock().clone();
    // Without the extension, as earlier releases saved it, searches scan until the graph is checked.
    let roots = [saved.encode_root().to_vec(), saved.root.clone()];
    for iteration in 0..6000 {
        let (mut root, mut files) = (roots[iteration / 3000].clone(), original_files.clone());
        let rng = &mut generator.rng;
        // The root, the first headers of a file, a whole file and its length in turn.
        let bytes = match iteration % 4 {
            0 => &mut root,
            _ => files.values_mut().choose(rng).unwrap(),
        };
        for _ in 0..rng.random_range(1..4) {
            let offset = rng.random_range(0..if iteration % 4 == 1 { 100 } else { bytes.len() });
            bytes[offset] ^= 1 << rng.random_range(0..8);
        }
        if iteration % 4 == 3 {
            bytes.truncate(rng.random_range(0..bytes.len()));
        }
        fixture.store = Default::default();
        *fixture.store.files.lock() = files;
        if let Ok(mut loaded) = fixture.load(&root) {
            for k in [1, 5, 10, 20, 50, 100] {
                loaded.search(&generator.sample_clustered(1)[0], k, None);
                loaded.run_maintenance();
                loaded.append_vectors(generator.sample_clustered(2));
            }
            loaded.save();
        }
    }
}

#[test]
fn loaded_index_is_in_its_files_until_maintenance_has_copied_them() {
    let vectors = Generator::new(16, 1).sample_clustered(500);
    let fixture = Fixture::build(Metric::Euclidean, vectors);
    assert!(!fixture.index.is_in_files());
    let loaded = fixture.reload();
    assert!(loaded.index.is_in_files());
    loaded.finish_maintenance();
    assert!(!loaded.index.is_in_files());
}

#[test]
fn tenants_that_have_left_their_files_are_not_checked_again() {
    let mut fixture = Fixture::new(16, Metric::Euclidean);
    fixture.append_vectors(Generator::new(16, 1).sample_clustered(1));
    for tenant in 100..110 {
        let (row, vector) = (fixture.rows.0.len() as u64, vec![tenant as f32; 16]);
        fixture.index.append(tenant, row, &vector);
        fixture.rows.0.push(Some(vector.into()));
    }
    let loaded = fixture.reload();
    loaded.index.remove_tenant(104);
    let mut remaining_counts = Vec::new();
    while loaded.index.is_in_files() {
        remaining_counts.push(loaded.index.loaded_tenant_ids.lock().len());
        assert!(loaded.run_maintenance());
    }
    remaining_counts.dedup();
    assert_eq!(remaining_counts, [11, 10, 9, 8, 7, 5, 4, 3, 2, 1]);
}
