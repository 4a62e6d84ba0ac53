//! Sweeps, and the snapshots that follow them.

use std::time::Duration;

use raftvec_store::read_purged_index;

use crate::bulk_writes::{create_write_id, set_field};
use crate::support::*;

const INTERVAL: Duration = Duration::from_secs(100);
const DELETED_TEXT: &str = "confidential";

fn upsert_deleted_text(ids: std::ops::Range<u64>) -> Write {
    upsert_items(ids.map(|id| Item {
        payload: format!(r#"{{"group":"{DELETED_TEXT}"}}"#).into(),
        ..create_item(id, 1_000_000, &["a", "b"])
    }))
}

/// Returns whether a step was due at `time_s`.
fn apply_step(replica: &mut Replica, time_s: u64) -> bool {
    let command =
        (replica.shard).plan_purge_step(time_s, INTERVAL, || replica.shard.get_swept_index());
    command.is_some_and(|command| replica.apply_command(encode_command(command)).is_ok())
}

fn has_bytes(repository: &Repository, snapshot: &Snapshot, expected: &[u8]) -> bool {
    snapshot.manifest().contents.files.iter().any(|entry| {
        let bytes = repository.load_file(&entry.file).unwrap().bytes;
        bytes
            .windows(expected.len())
            .any(|window| window == expected)
    })
}

fn adopt_newest_version(replica: &mut Replica) {
    replica.format_version = MAX_CLUSTER_VERSION;
    let noop = encode_command(shard_command::Kind::ExpireClientsThroughIndex(0));
    replica.apply_command(noop).unwrap();
}

/// Runs the requested sweep, and returns the snapshot that completes the purge.
fn finish_purge(replica: &mut Replica, repository: &Repository) -> Snapshot {
    while apply_step(replica, 0) {}
    replica.finish_maintenance();
    let snapshot = replica.try_save(repository).unwrap();
    assert!(read_purged_index(snapshot.manifest()) >= replica.shard.get_purge_target_index());
    snapshot
}

#[test]
fn sweep_under_writes_and_restores_removes_a_tenant_from_all_files() {
    let (mut replica, repository) = (Replica::new(&["a", "b"]), create_repository());
    replica.write(create_payload_index("group"));
    for first_id in (0..4_000).step_by(400) {
        (replica.select_tenant("deleted")).write(upsert_deleted_text(first_id..first_id + 2));
        (replica.select_tenant(TENANT)).write(upsert_ids(first_id..first_id + 400, &["a", "b"]));
    }
    replica.finish_maintenance();
    let deleted_item = replica.select_tenant("deleted").list_items().remove(0);
    let deleted_values = [DELETED_TEXT.as_bytes(), &deleted_item.vectors[1].values];
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    let target_index = replica.shard.get_purge_target_index();
    let snapshot = replica.try_save(&repository).unwrap();
    assert!(
        deleted_values
            .iter()
            .all(|bytes| has_bytes(&repository, &snapshot, bytes))
    );
    assert!(read_purged_index(snapshot.manifest()) < target_index);

    let mut restored = None;
    replica.select_tenant(TENANT);
    while apply_step(&mut replica, 0) {
        let id = replica.shard.get_applied_index();
        replica.write(upsert_ids([id + 100, id + 5_000], &["a", "b"]));
        restored.get_or_insert_with(|| replica.save_and_restore());
    }
    let restored = restored.unwrap();
    assert_eq!(restored.shard.get_swept_index(), 0);
    restored.replay_log(&replica.log);
    assert_eq!(
        restored.compute_state_files(),
        replica.compute_state_files()
    );

    // Until maintenance has replaced the centroids, a snapshot does not count as purged.
    let unpurged = replica.try_save(&repository).unwrap();
    assert!(read_purged_index(unpurged.manifest()) < target_index);
    while replica.shard.get_purgeable_index() < target_index
        && replica.shard.run_index_maintenance()
    {}

    // The second save has the rebuilt payload indexes.
    for _ in 0..2 {
        let purged = replica.try_save(&repository).unwrap();
        assert!(read_purged_index(purged.manifest()) >= target_index);
        assert!(
            !deleted_values
                .iter()
                .any(|bytes| has_bytes(&repository, &purged, bytes))
        );
        replica.write(upsert_ids([0], &["a", "b"]));
        replica.finish_maintenance();
    }
    replica.assert_recall("a");
}

#[test]
fn purge_of_a_second_tenant_starts_at_once_on_a_large_shard() {
    let mut replica = Replica::new(&["a", "b"]);
    for id in 0..40 {
        replica.write(upsert_items([Item {
            payload: format!(r#"{{"text":"{}"}}"#, "x".repeat(1 << 19)).into(),
            ..create_item(id, 0, &["a", "b"])
        }]));
    }
    for tenant in ["first", "second"] {
        (replica.select_tenant(tenant)).write(upsert_deleted_text(0..2));
        replica.write(Write::DeleteTenant(DeleteTenant::default()));
        assert!(apply_step(&mut replica, 1_000), "{tenant}");
        while apply_step(&mut replica, 1_000) {}
    }

    // A purge that has yet to replace its files delays the next one, but not for long.
    replica.write(upsert_deleted_text(0..2));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    let is_due = |time_s| {
        replica
            .shard
            .plan_purge_step(time_s, INTERVAL, || 0)
            .is_some()
    };
    assert_eq!((is_due(1_000), is_due(1_001)), (false, true));
}

#[test]
fn deleted_item_is_swept_once_after_the_interval() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..100, &["a"]));
    assert!(replica.shard.plan_purge_schedule(1_000).is_none());
    replica.write(delete_ids([7]));
    let schedule = replica.shard.plan_purge_schedule(1_000).unwrap();
    replica.apply_command(encode_command(schedule)).unwrap();

    let mut replica = replica.save_and_restore();
    let row_bytes = replica.shard.get_statistics().row_bytes;
    assert!(!apply_step(&mut replica, 1_099));
    while apply_step(&mut replica, 1_100) {}
    assert!(replica.shard.get_statistics().row_bytes < row_bytes);
    assert!(replica.shard.plan_purge_schedule(9_000).is_none());
    assert_eq!(replica.shard.get_purge_target_time_s(9_000), 9_000);
    assert_eq!(replica.list_ids().len(), 99);
    replica.write(upsert_ids([8], &["a"]));
    assert_eq!(replica.shard.get_purge_target_time_s(9_000), 1_100);
}

#[test]
fn sweep_with_a_time_in_the_future_confirms_nothing_and_is_repeated() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..10, &["a"]));
    replica
        .select_tenant("deleted")
        .write(upsert_ids(0..1, &["a"]));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    while apply_step(&mut replica, 4_600) {}

    replica.select_tenant(TENANT).write(delete_ids([7]));
    assert_eq!(replica.shard.get_purge_target_time_s(1_001), 0);
    let deletion_index = replica.shard.get_applied_index();
    while apply_step(&mut replica, 1_002) {}
    assert!(replica.shard.get_swept_index() > deletion_index);
    replica.write(delete_ids([8]));
    assert_eq!(replica.shard.get_purge_target_time_s(9_000), 1_002);
}

#[test]
fn retry_or_refusal_with_the_items_of_a_purged_tenant_requests_another_purge() {
    for (prevents_revival, is_filled_again) in [(false, false), (false, true), (true, false)] {
        let mut replica = Replica::new(&["a", "b"]);
        let upsert = upsert_deleted_text(0..2);
        (replica.try_write_with_id(upsert.clone(), create_write_id())).unwrap();
        replica.write(Write::DeleteTenant(DeleteTenant {
            prevents_revival,
            ..DeleteTenant::default()
        }));
        while apply_step(&mut replica, 1_000) {}
        if is_filled_again {
            replica.write(upsert_ids(5..6, &["a", "b"]));
        }

        let write_id = create_write_id().filter(|_| !prevents_revival);
        let result = replica.try_write_with_id(upsert, write_id);
        assert_eq!(result.is_err(), prevents_revival);
        let shard = &replica.shard;
        assert_eq!(shard.get_purge_target_index(), shard.get_applied_index());
    }
}

#[test]
fn retry_with_a_purged_item_schedules_another_purge() {
    let mut replica = Replica::new(&["a", "b"]);
    // A new tenant's invalid write requests none.
    replica.assert_refused(upsert_ids(0..1, &["a"]), ErrorCode::InvalidArgument);
    assert_eq!(replica.shard.get_purge_target_index(), 0);
    let upsert = upsert_deleted_text(0..2);
    (replica.try_write_with_id(upsert.clone(), create_write_id())).unwrap();
    replica.write(delete_ids([1]));
    let schedule = replica.shard.plan_purge_schedule(1_000).unwrap();
    replica.apply_command(encode_command(schedule)).unwrap();
    while apply_step(&mut replica, 1_100) {}
    replica.write(upsert_ids(5..9, &["a", "b"]));
    assert_eq!(replica.shard.get_purge_target_time_s(2_000), 2_000);

    (replica.try_write_with_id(upsert, create_write_id())).unwrap();
    let replica = replica.save_and_restore();
    assert_eq!(replica.shard.get_purge_target_time_s(2_000), 1_100);
    assert!(replica.shard.plan_purge_schedule(2_000).is_some());
}

#[test]
fn purge_replaces_the_state_files_that_hold_a_bulk_edit() {
    let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
    // Their records make a delta smaller than the base.
    for index in 0..500 {
        (replica.select_tenant(&format!("kept-{index}"))).write(upsert_ids([0], &["a"]));
    }
    replica
        .select_tenant(TENANT)
        .write(upsert_ids(0..2_000, &["a"]));
    let edit = set_field(Filter::and([]), format!(r#"{{"owner":"{DELETED_TEXT}"}}"#));
    let request = replica.create_request(edit, None);
    replica
        .apply_plan(&request, &replica.plan_write(&request, None))
        .unwrap();
    let snapshot = replica.try_save(&repository).unwrap();
    assert!(has_bytes(&repository, &snapshot, DELETED_TEXT.as_bytes()));
    while replica.continue_bulk_write(TENANT) {}
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    let purged = finish_purge(&mut replica, &repository);
    assert!(!has_bytes(&repository, &purged, DELETED_TEXT.as_bytes()));
}

#[test]
fn purge_removes_the_index_of_a_tenant_that_was_empty_at_its_deletion() {
    for (format_version, should_restore) in [(3, false), (2, false), (2, true)] {
        let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
        replica.format_version = format_version;
        // The center of the index becomes the vector that all items have.
        let center = create_vector("a", 1).values;
        replica.write(upsert_items((0..600).map(|id| create_item(id, 1, &["a"]))));
        replica.finish_maintenance();
        replica.write(delete_ids(0..600));
        replica.write(Write::DeleteTenant(DeleteTenant::default()));
        if should_restore {
            replica = replica.save_and_restore();
        }
        adopt_newest_version(&mut replica);
        replica.write(upsert_ids([2], &["a"]));
        let purged = finish_purge(&mut replica, &repository);
        assert!(!has_bytes(&repository, &purged, &center));
        assert_eq!(replica.query_ids(create_query(create_vector("a", 2))), [2]);
    }
}

#[test]
fn purge_removes_a_frame_that_equals_deleted_items_of_a_remaining_tenant_also_after_a_restart() {
    for should_restore in [false, true] {
        let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
        // The center of the frame becomes the vector that most items have.
        let center = create_vector("a", 1).values;
        replica.write(upsert_items((0..600).map(|id| create_item(id, 1, &["a"]))));
        replica.finish_maintenance();
        replica.write(upsert_ids(600..2_000, &["a"]));
        replica.finish_maintenance();
        replica.write(delete_ids(0..600));
        (replica.select_tenant("deleted")).write(upsert_ids([2], &["a"]));
        replica.write(Write::DeleteTenant(DeleteTenant::default()));
        while apply_step(&mut replica, 0) {}
        let unpurged = replica.try_save(&repository).unwrap();
        assert!(has_bytes(&repository, &unpurged, &center));
        if should_restore {
            replica = replica
                .try_restore(&repository, unpurged.manifest())
                .unwrap();
        }
        let purged = finish_purge(&mut replica, &repository);
        assert!(!has_bytes(&repository, &purged, &center));
        replica.select_tenant(TENANT).assert_recall("a");
        let restored = replica.try_restore(&repository, purged.manifest()).unwrap();
        assert_eq!(
            restored.shard.get_purgeable_index(),
            replica.shard.get_swept_index()
        );
    }
}

#[test]
fn version_3_requests_a_purge_of_earlier_deletions() {
    let mut replica = Replica::new(&["a"]);
    replica.format_version = CLUSTER_VERSION_1;
    replica.write(upsert_ids(0..100, &["a"]));
    // Like a tenant's deletion that release 0.1.0 has applied, this leaves no request.
    replica.write(delete_ids([7]));
    assert!(!apply_step(&mut replica, 0));
    assert!(replica.shard.get_purge_target_index() > replica.shard.get_swept_index());
    let deletion_index = replica.shard.get_applied_index();
    adopt_newest_version(&mut replica);
    while apply_step(&mut replica, 0) {}
    assert!(replica.shard.get_swept_index() > deletion_index);
}

#[test]
fn version_5_schedules_a_purge_after_earlier_deletions() {
    let mut replica = Replica::new(&["a"]);
    replica.format_version = CLUSTER_VERSION_4;
    replica.write(upsert_ids(0..10, &["a"]));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    let step = shard_command::Kind::AdvancePurgeAtTimeS(1_000);
    let step = encode_versioned_command(CLUSTER_VERSION_4, step);
    replica.apply_command(step).unwrap();
    assert!(replica.shard.plan_purge_schedule(2_000).is_none());
    adopt_newest_version(&mut replica);
    assert!(replica.shard.plan_purge_schedule(2_000).is_some());
    assert_eq!(replica.shard.get_purge_target_time_s(2_000), 1_000);
}

#[test]
fn refused_retry_from_before_a_tenants_recreation_requests_another_purge() {
    let mut replica = Replica::new(&["a", "b"]);
    let mut write_id = create_write_id().unwrap();
    write_id.unscoped_client_ids = vec![write_id.client_id.clone()];
    let upsert = upsert_deleted_text(0..2);
    (replica.try_write_with_id(upsert.clone(), Some(write_id.clone()))).unwrap();
    replica.write(Write::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    }));
    while apply_step(&mut replica, 1_000) {}
    replica.write(Write::CreateTenant(CreateTenant::default()));
    replica.write(upsert_ids(5..6, &["a", "b"]));
    let result = replica.try_write_with_id(upsert, Some(write_id));
    assert_eq!(result.unwrap_err().code(), ErrorCode::FailedPrecondition);
    let shard = &replica.shard;
    assert_eq!(shard.get_purge_target_index(), shard.get_applied_index());
}

#[test]
fn request_of_version_1_that_deleted_nothing_does_not_stay_pending() {
    let mut replica = Replica::new(&["a"]);
    replica.format_version = CLUSTER_VERSION_1;
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    adopt_newest_version(&mut replica);
    assert_eq!(replica.shard.get_purge_target_index(), 0);
}

#[test]
fn purge_removes_the_id_from_a_recorded_refusal_and_keeps_its_code() {
    let (mut replica, repository) = (Replica::new(&["a"]), create_repository());
    replica.write(upsert_ids([0], &["a"]));
    let upsert = upsert_items([create_item(DELETED_TEXT, 0, &[])]);
    let error = replica
        .try_write_with_id(upsert.clone(), create_write_id())
        .unwrap_err();
    assert!(error.message.contains(DELETED_TEXT));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    let purged = finish_purge(&mut replica, &repository);
    assert!(!has_bytes(&repository, &purged, DELETED_TEXT.as_bytes()));
    let retry_error = replica
        .try_write_with_id(upsert, create_write_id())
        .unwrap_err();
    assert_eq!(
        Error {
            message: error.message.clone(),
            ..retry_error
        },
        error
    );
}
