//! Saving and loading payload indexes.

use std::ops::Range;
use std::time::Duration;

use crate::support::*;

const ITEM_COUNT: u64 = 20_000;

/// A replica with two indexed keys, and the seed of each id.
struct IndexedReplica {
    replica: Replica,
    seeds: Vec<u64>,
}

impl IndexedReplica {
    fn new(item_count: u64) -> Self {
        let mut replica = Replica::from_config(ShardConfig {
            segment_bytes: 128 << 10,
            ..create_config(&["a"])
        });
        replica.write(create_payload_index("group"));
        replica.write(upsert_ids(0..item_count, &["a"]));
        let seeds = Vec::from_iter(0..item_count);
        let indexed = Self { replica, seeds };
        // The reads add the undeclared key.
        indexed.check_reads(&indexed.replica);
        indexed.replica.finish_maintenance();
        indexed
    }

    fn replace_items(&mut self, ids: Range<u64>) {
        self.replica.write(upsert_items(ids.map(|id| {
            self.seeds[id as usize] += 1_000_001;
            create_item(id, self.seeds[id as usize], &["a"])
        })));
    }

    fn check_reads(&self, reader: &Reader) {
        for group in 0..4 {
            let matches = (0..)
                .zip(&self.seeds)
                .filter(|(_, seed)| *seed % 4 == group);
            let (expected_ids, seeds): (Vec<u64>, Vec<i64>) = matches
                .map(|(id, &seed)| (id, seed as i64))
                .take(500)
                .unzip();
            let filter = Some(Filter::and([
                Filter::match_any("group", [group as i64]),
                Filter::match_any("seed", seeds),
            ]));
            let mut ids = reader.query_ids(Query {
                k: 1_000,
                filter: filter.clone(),
                ..create_query(create_vector("a", group))
            });
            ids.sort_unstable();
            assert_eq!(ids, expected_ids);
            assert_eq!(reader.count_items(filter), Ok(ids.len() as u64));
        }
    }

    fn restore(&self, repository: &Repository, snapshot: &Snapshot) -> Replica {
        let restored = self.replica.try_restore(repository, snapshot.manifest());
        let restored = restored.unwrap();
        restored.replay_log(&self.replica.log);
        self.check_reads(&restored);
        restored
    }
}

fn measure_unsaved_work(replica: &Replica) -> Duration {
    replica.finish_maintenance();
    replica.shard.estimate_unsaved_link_duration()
}

#[test]
fn restored_replica_builds_no_declared_or_automatic_index() {
    let (indexed, repository) = (IndexedReplica::new(ITEM_COUNT), create_repository());
    let snapshot = indexed.replica.try_save(&repository).unwrap();
    let mut restored = indexed.restore(&repository, &snapshot);
    assert_eq!(measure_unsaved_work(&restored), Duration::ZERO);
    restored.write(create_payload_index("other"));
    assert!(measure_unsaved_work(&restored) > Duration::ZERO);
    restored.try_save(&repository).unwrap();
    assert_eq!(measure_unsaved_work(&restored), Duration::ZERO);
}

#[test]
fn small_change_writes_no_pack_even_across_a_restore() {
    let (mut indexed, repository) = (IndexedReplica::new(ITEM_COUNT), create_repository());
    let first = indexed.replica.try_save(&repository).unwrap();
    let packs = list_payload_index_packs(&repository, &first);
    assert!(!packs.is_empty());
    for ids in [0..3, 3..6] {
        indexed.replace_items(ids);
        indexed.replica.finish_maintenance();
        let snapshot = indexed.replica.try_save(&repository).unwrap();
        assert_eq!(list_payload_index_packs(&repository, &snapshot), packs);
        indexed.replica = indexed.restore(&repository, &snapshot);
    }
}

#[test]
fn slots_that_are_reused_before_during_and_after_a_save_match_their_new_rows() {
    let (mut indexed, repository) = (IndexedReplica::new(2_000), create_repository());
    let mut random = Random::seed_from_u64(0);
    let mut change_items = |indexed: &mut IndexedReplica| {
        let start = random.random_range(0..1_500);
        let max_count = if random.random_bool(0.1) { 500 } else { 20 };
        indexed.replace_items(start..start + random.random_range(1..max_count));
        indexed.replica.finish_maintenance();
    };
    for round in 0..40 {
        change_items(&mut indexed);
        let shard = &indexed.replica.shard;
        let (capture, log_index) = (shard.capture_snapshot(), shard.get_applied_index());
        change_items(&mut indexed);
        let snapshot = publish_capture(capture, log_index, &repository).unwrap();
        let restored = indexed.restore(&repository, &snapshot);
        if round % 5 == 4 {
            indexed.replica = restored;
        }
    }
}

#[test]
fn damage_to_any_derived_file_changes_no_result() {
    let (mut indexed, original_disk) = (IndexedReplica::new(2_000), SimulatedFileSystem::new(0));
    // A vector index that is rebuilt gives these rows other slots.
    indexed.replace_items(0..500);
    indexed.replica.finish_maintenance();
    let snapshot = indexed
        .replica
        .try_save(&open_repository(&original_disk).unwrap());
    let snapshot = snapshot.unwrap();
    for file in list_files(&snapshot, true) {
        let file_system = original_disk.copy_disk();
        let repository = open_repository(&file_system).unwrap();
        let path = repository.get_file_path(&file);
        file_system.corrupt_byte(&path, file.length / 2).unwrap();
        let restored = indexed.restore(&repository, &snapshot);
        restored.finish_maintenance();
        let repaired = indexed.restore(&repository, &restored.try_save(&repository).unwrap());
        assert_eq!(measure_unsaved_work(&repaired), Duration::ZERO);
    }
}
