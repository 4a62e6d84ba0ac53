//! Snapshot contents, identity checks, damage and digests.

use raftvec_snapshot::Error as SnapshotError;

use crate::support::*;

fn create_loaded_replica() -> Replica {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..1_000, &["a"]));
    replica
}

#[test]
fn sealed_segments_are_written_once_even_across_a_restore() {
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let replica = create_loaded_replica();
    let first = replica.try_save(&repository).unwrap();
    let first_operation_count = file_system.get_operation_count();
    let mut replica = replica.try_restore(&repository, first.manifest()).unwrap();
    replica.write(upsert_ids([5], &["a"]));
    let mut new_files = list_files(&replica.try_save(&repository).unwrap(), false);
    new_files.retain(|file| !list_files(&first, false).contains(file));
    assert_eq!(
        new_files.len(),
        3,
        "two unsealed segments and the state file"
    );
    assert!(file_system.get_operation_count() - first_operation_count < first_operation_count / 3);
}

#[test]
fn snapshot_of_another_collection_shard_or_position_is_rejected() {
    let (replica, repository) = (create_loaded_replica(), create_repository());
    let snapshot = replica.try_save(&repository).unwrap();
    for (collection_uuid, shard_index, last_applied_index) in [
        ("other", 0, 1),
        ("uuid", 1, 1),
        ("uuid", 0, 0),
        ("uuid", 0, 2),
    ] {
        let shard = Shard::new(ShardConfig::new(
            collection_uuid,
            replica.config.spec.clone(),
            shard_index,
        ));
        let result = shard.restore(
            &repository,
            &Manifest {
                last_applied_index,
                ..snapshot.manifest().clone()
            },
        );
        assert!(
            matches!(result, Err(SnapshotError::Damaged { .. })),
            "{result:?}"
        );
    }
}

#[test]
fn damage_to_any_row_or_state_file_fails_the_restore_and_keeps_the_state() {
    let mut replica = create_loaded_replica();
    let original_disk = SimulatedFileSystem::new(0);
    let snapshot = replica
        .try_save(&open_repository(&original_disk).unwrap())
        .unwrap();
    replica.write(delete_ids([1]));
    for (file_index, file) in list_files(&snapshot, false).into_iter().enumerate() {
        let file_system = original_disk.copy_disk();
        let repository = open_repository(&file_system).unwrap();
        let path = repository.get_file_path(&file);
        match file_index % 2 {
            0 => file_system.corrupt_byte(&path, file.length / 2).unwrap(),
            _ => file_system.truncate_file(&path, 0).unwrap(),
        }
        let error = replica
            .shard
            .restore(&repository, snapshot.manifest())
            .unwrap_err();
        assert!(
            matches!(&error, SnapshotError::Damaged { path: damaged, .. } if *damaged == path),
            "{error}"
        );
        assert_eq!(replica.count_items(None), Ok(999));
    }
}

#[test]
fn next_snapshot_rewrites_a_quarantined_segment_from_memory() {
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let replica = create_loaded_replica();
    let file = list_files(&replica.try_save(&repository).unwrap(), false)[0];
    file_system
        .corrupt_byte(&repository.get_file_path(&file), 100)
        .unwrap();
    assert_eq!(repository.scrub().unwrap().damaged_files, [file]);
    let snapshot = replica.try_save(&repository).unwrap();
    assert_eq!(
        replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap()
            .list_items(),
        replica.list_items()
    );
}

#[test]
fn reset_releases_all_state_and_files() {
    let file_system = SimulatedFileSystem::new(0);
    let repository = open_repository(&file_system).unwrap();
    let replica = create_loaded_replica();
    replica.try_save(&repository).unwrap();
    replica.shard.reset();
    repository.remove_snapshot(1).unwrap();
    repository.collect_garbage().unwrap();
    assert_eq!(file_system.get_used_bytes(), 0);
    assert_eq!(
        replica.compute_state_files(),
        Replica::new(&["a"]).compute_state_files()
    );
}

#[test]
fn digests_agree_at_common_indexes_until_one_vector_differs() {
    let create_digests = |entry_count, altered_index| {
        let mut replica = Replica::new(&["a"]);
        for log_index in 1..=entry_count {
            let vectors = vec![create_vector("a", u64::from(log_index == altered_index))];
            replica.write(upsert_items([Item {
                vectors,
                ..create_item(log_index, 0, &[])
            }]));
        }
        replica.shard.get_digests()
    };
    let (ahead, behind, diverged) = (
        create_digests(800, 0),
        create_digests(600, 0),
        create_digests(600, 300),
    );
    assert_eq!(
        Vec::from_iter(behind.iter().map(|(log_index, _)| *log_index)),
        [256, 512, 600]
    );
    assert_eq!(ahead[..2], behind[..2]);
    assert_eq!(diverged[0], behind[0]);
    assert!(diverged[1] != behind[1] && diverged[2] != behind[2]);
}

/// A different hash means that replicas on different CPUs or releases would write different files.
#[test]
fn fixed_log_produces_fixed_files() {
    assert_eq!(
        compute_fixed_state_hash(CLUSTER_VERSION_1),
        "8353afa0c3240f112ba0e8839097297b"
    );
    assert_eq!(
        compute_fixed_state_hash(CLUSTER_VERSION_4),
        "3e3f7480734d94da55e14d9f6fd4ea6e"
    );
}

fn compute_fixed_state_hash(format_version: u32) -> String {
    let mut config = create_config(&["a"]);
    config.spec.generations[0] = GenerationSpec {
        name: "a".into(),
        dimension: 77,
        metric: Metric::Cosine.into(),
        ..Default::default()
    };
    let mut replica = Replica::from_config(config);
    replica.format_version = format_version;
    for step in 0..500_u64 {
        let values = Vec::from_iter((1..=77).map(|index| (step * index % 101) as f32 / 7.0 - 6.0));
        let vectors = vec![Vector::new("a", &values)];
        replica.write(upsert_items([Item {
            vectors,
            ..create_item(step * step % 199, step, &[])
        }]));
    }
    let state_file = replica.compute_state_files().pop().unwrap();
    format!("{:032x}", state_file.hash)
}

#[test]
fn replay_of_single_upserts_and_filtered_deletes_matches_the_history() {
    let mut replica = Replica::new(&["a"]);
    for id in 0..5_000 {
        replica.write(upsert_ids([id], &["a"]));
        if id % 100 == 99 {
            replica.write(Write::DeleteByFilter(Filter::match_any("group", [1_i64])));
        }
    }
    let restarted = Replica::new(&["a"]);
    restarted.replay_log(&replica.log);
    assert_eq!(
        restarted.list_ids(),
        Vec::from_iter((0..5_000).filter(|id| id % 4 != 1))
    );
    assert_eq!(restarted.shard.get_digests(), replica.shard.get_digests());
}
