//! The sparse indexes in snapshots: loading, loss, purges, a full disk and memory.

use raftvec_store::{ShardMetadata, read_purged_index};

use super::*;

/// Its bytes occur in no other value.
const SECRET_TERM: u32 = 0xa1b2_c3d4;

fn list_files_with_secret(
    repository: &Repository,
    snapshot: &Snapshot,
    is_derived: bool,
) -> Vec<FileRef> {
    let mut files = list_files(snapshot, is_derived);
    files.retain(|file| {
        let bytes = repository.load_file(file).unwrap().bytes;
        bytes
            .array_windows()
            .any(|window| *window == SECRET_TERM.to_le_bytes())
    });
    files
}

fn upsert_secret(id: u64) -> Write {
    upsert_items([Item {
        sparse_vectors: vec![create_terms(TEXT_FIELD, [(SECRET_TERM, 1.0)])],
        ..create_item(id, id, &["a"])
    }])
}

/// A rebuilt index would lack the postings of the dead row.
#[test]
fn restore_loads_the_index_and_the_next_save_reuses_its_files() {
    let (mut replica, repository) = (create_replica(0), create_repository());
    replica.write(upsert_secret(5_000));
    replica.write(upsert_sparse_ids(0..1_000));
    replica.write(delete_ids([5_000]));
    let snapshot = replica.try_save(&repository).unwrap();
    let expected_files = list_files_with_secret(&repository, &snapshot, true);
    assert_eq!(expected_files.len(), 1);
    let mut restored = replica
        .try_restore(&repository, snapshot.manifest())
        .unwrap();
    restored.write(upsert_sparse_ids(1_000..1_010));
    let snapshot = restored.try_save(&repository).unwrap();
    assert_eq!(
        list_files_with_secret(&repository, &snapshot, true),
        expected_files
    );
    check_queries(&restored, 0);
}

#[test]
fn loss_of_any_derived_file_changes_no_result() {
    let (mut replica, repository) = (create_replica(300), create_repository());
    replica
        .select_tenant("other")
        .write(upsert_sparse_ids(100..200));
    replica.select_tenant(TENANT).write(delete_ids(0..20));
    let snapshot = replica.try_save(&repository).unwrap();
    let derived_files = list_files(&snapshot, true);
    for lost_file in &derived_files {
        let copy = create_repository();
        let entries = snapshot.manifest().contents.files.iter();
        let _handles = Vec::from_iter(entries.filter(|entry| entry.file != *lost_file).map(
            |entry| {
                copy.write_file(&[&repository.load_file(&entry.file).unwrap().bytes])
                    .unwrap()
            },
        ));
        let mut restored = replica.try_restore(&copy, snapshot.manifest()).unwrap();
        check_queries(&restored, 0);
        check_queries(restored.select_tenant("other"), 0);
    }
}

#[test]
fn index_of_another_log_position_is_not_used() {
    let (mut replica, repository) = (create_replica(300), create_repository());
    let list_roots = |snapshot: &Snapshot| {
        let is_root = |file: &FileRef| {
            repository
                .load_file(file)
                .unwrap()
                .bytes
                .starts_with(b"RVSP")
        };
        Vec::from_iter(list_files(snapshot, true).into_iter().filter(is_root))
    };
    let earlier = replica.try_save(&repository).unwrap();
    replica.write(upsert_sparse_ids(300..350));
    let later = replica.try_save(&repository).unwrap();
    let manifest = replace_in_manifest(
        later.manifest(),
        list_roots(&later)[0],
        list_roots(&earlier)[0],
    );
    assert_ne!(manifest.contents.state, later.manifest().contents.state);
    check_queries(&replica.try_restore(&repository, &manifest).unwrap(), 0);
}

#[test]
fn purge_removes_the_terms_of_deleted_data_from_all_files() {
    let deletions = [
        delete_ids([5_000]),
        upsert_sparse_ids(5_000..5_001),
        update_vectors([(5_000.into(), Vec::new(), vec![create_terms(TEXT_FIELD, [])])]),
        Write::DeleteTenant(DeleteTenant::default()),
    ];
    for (deletion, restores_each_step) in deletions
        .iter()
        .flat_map(|write| [(write, false), (write, true)])
    {
        let (mut replica, repository) = (create_replica(0), create_repository());
        replica
            .select_tenant("other")
            .write(upsert_sparse_ids(0..300));
        replica.select_tenant(TENANT).write(upsert_secret(5_000));
        replica.write(upsert_sparse_ids(0..100));
        let snapshot = replica.try_save(&repository).unwrap();
        for is_derived in [false, true] {
            assert_eq!(
                list_files_with_secret(&repository, &snapshot, is_derived).len(),
                1
            );
        }
        replica.write(deletion.clone());
        let deletion_index = replica.shard.get_applied_index();
        schedule_purge(&mut replica);
        while apply_purge_step(&mut replica) {
            if restores_each_step {
                let snapshot = replica.try_save(&repository).unwrap();
                replica = replica
                    .try_restore(&repository, snapshot.manifest())
                    .unwrap();
            }
        }
        for _ in 0..2 {
            replica.write(delete_ids([]));
            replica.finish_maintenance();
            let snapshot = replica.try_save(&repository).unwrap();
            assert!(read_purged_index(snapshot.manifest()) >= deletion_index);
            for is_derived in [false, true] {
                assert_eq!(
                    list_files_with_secret(&repository, &snapshot, is_derived),
                    []
                );
            }
        }
        check_queries(&replica, 0);
    }
}

#[test]
fn full_disk_keeps_the_previous_index_and_then_saves_rows_without_one() {
    let (mut replica, file_system) = (create_replica(200), SimulatedFileSystem::new(0));
    let repository = open_repository(&file_system).unwrap();
    replica.try_save(&repository).unwrap();
    replica.write(upsert_sparse_ids(100..600));
    let restore_newest = |replica: &Replica| {
        let snapshot = repository.get_newest_snapshot().unwrap();
        let restored = replica
            .try_restore(&repository, snapshot.manifest())
            .unwrap();
        check_queries(&restored, 0);
        (
            restored.list_items().len(),
            list_files(&snapshot, true).is_empty(),
        )
    };
    for capacity in (file_system.get_used_bytes()..).step_by(10_000) {
        file_system.set_capacity(capacity);
        let Err(error) = replica.try_save(&repository) else {
            break;
        };
        assert!(error.is_disk_full(), "{error}");
        repository.collect_garbage().unwrap();
        assert_eq!(restore_newest(&replica), (200, false));
    }
    assert_eq!(restore_newest(&replica), (600, true));
    file_system.set_capacity(u64::MAX);
    replica.write(delete_ids([0]));
    replica.try_save(&repository).unwrap();
    assert_eq!(restore_newest(&replica), (599, false));
}

#[test]
fn memory_estimates_include_the_postings() {
    const POSTING_COUNT: u32 = 100_000;
    let [empty, full] = [0, POSTING_COUNT / 100].map(|term_count| {
        let (mut replica, repository) = (create_replica(0), create_repository());
        replica.write(upsert_items((0..100).map(|id| Item {
            sparse_vectors: vec![create_terms(
                TEXT_FIELD,
                (0..term_count).map(|term| (term, 1.0)),
            )],
            ..create_item(id, id, &["a"])
        })));
        let snapshot = replica.try_save(&repository).unwrap();
        let metadata = ShardMetadata::load(&repository, snapshot.manifest()).unwrap();
        let statistics = replica.shard.get_statistics();
        [
            statistics.index_bytes + statistics.row_bytes,
            replica.shard.estimate_index_bytes() + statistics.row_bytes,
            metadata.estimate_resident_bytes(snapshot.manifest()),
        ]
    });
    for (empty_bytes, full_bytes) in empty.into_iter().zip(full) {
        // A term takes 8 bytes in its row, and 6 in its posting.
        let bytes_per_posting = (full_bytes - empty_bytes) / u64::from(POSTING_COUNT);
        assert!((14..17).contains(&bytes_per_posting), "{bytes_per_posting}");
    }
}

/// The old and the new segments of a whole index do not fit into the memory of a full node.
#[test]
fn delete_from_all_segments_leaves_their_compaction_to_maintenance() {
    let mut replica = create_replica(0);
    replica.write(upsert_items((0..1_200).map(|id| Item {
        sparse_vectors: vec![create_terms(TEXT_FIELD, (0..2_000).map(|term| (term, 1.0)))],
        ..create_item(id, id, &["a"])
    })));
    let full_bytes = replica.shard.estimate_index_bytes();
    let get_percent = |replica: &Replica| replica.shard.estimate_index_bytes() * 100 / full_bytes;
    replica.write(delete_ids((0..1_200).step_by(4)));
    let mut percents = vec![get_percent(&replica)];
    while replica.shard.maintain_sparse_indexes() {
        percents.push(get_percent(&replica));
    }
    // Each step compacts one of three segments.
    assert!(
        matches!(percents[..], [98..=100, 85..95, 75..85, 70..78]),
        "{percents:?}"
    );
}

#[test]
fn snapshot_is_not_purged_before_the_index_is() {
    let (mut replica, repository) = (create_replica(100), create_repository());
    replica.write(upsert_secret(5_000));
    replica.write(upsert_sparse_ids(100..200));
    replica.write(delete_ids([5_000]));
    let deletion_index = replica.shard.get_applied_index();
    schedule_purge(&mut replica);
    while apply_purge_step(&mut replica) {}
    for is_maintained in [false, true] {
        if is_maintained {
            replica.write(delete_ids([]));
            replica.finish_maintenance();
        }
        let snapshot = replica.try_save(&repository).unwrap();
        let is_purged = read_purged_index(snapshot.manifest()) >= deletion_index;
        let files = list_files_with_secret(&repository, &snapshot, true);
        assert_eq!(
            (is_purged, files.is_empty()),
            (is_maintained, is_maintained)
        );
        replica = (replica.try_restore(&repository, snapshot.manifest())).unwrap();
    }
}
