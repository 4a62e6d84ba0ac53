//! Writes whose filters the leader evaluates, and that apply in steps if they are large.

use crate::support::*;

pub fn set_field(filter: Filter, payload: String) -> Write {
    Write::EditPayload(PayloadEdit {
        selection: Some(payload_edit::Selection::Filter(filter)),
        change: Some(payload_edit::Change::Set(SetPayload {
            payload: payload.into(),
            key: String::new(),
        })),
        requires_existing_ids: false,
        is_dry_run: false,
    })
}

pub fn create_write_id() -> Option<WriteId> {
    Some(WriteId {
        client_id: vec![1; 16].into(),
        ..WriteId::default()
    })
}

fn create_replica(item_count: u64) -> Replica {
    let mut replica = Replica::from_config(ShardConfig {
        segment_bytes: 64 << 10,
        ..create_config(&["v1"])
    });
    replica
        .select_tenant("other")
        .write(upsert_ids(0..10, &["v1"]));
    replica
        .select_tenant(TENANT)
        .write(upsert_ids(0..item_count, &["v1"]));
    replica
}

/// Runs a bulk write on a leader and on a follower that restarts after each step.
fn check_bulk_write(
    item_count: u64,
    operation: Write,
    expected_count: u64,
    expected_step_count: usize,
) -> Replica {
    let mut leader = create_replica(item_count);
    let query = create_query(create_vector("v1", 5));
    let read_tenant = |replica: &Replica| {
        let items = (
            replica.list_items(),
            replica.get_items([item_count - 1, item_count, 1]),
        );
        (
            items,
            replica.query_ids(query.clone()).first().copied(),
            replica.get_description().item_count,
        )
    };
    let initial_state = read_tenant(&leader);
    let request = leader.create_request(operation, create_write_id());
    let plan = leader.plan_write(&request, None);
    assert_eq!(
        leader.apply_plan(&request, &plan).unwrap().affected_count,
        expected_count
    );

    let (mut follower, mut step_count) = (leader.save_and_restore(), 0);
    while leader.shard.has_bulk_write(TENANT) {
        leader.shard.run_index_maintenance();
        assert!(read_tenant(&leader) == initial_state);
        assert_eq!(
            follower.count_items(None).unwrap_err().code(),
            ErrorCode::Unavailable
        );
        assert!(leader.apply_plan(&request, &plan).unwrap_err().is_deferred);
        assert!(
            leader
                .assert_refused(delete_ids([1]), ErrorCode::Overloaded)
                .is_deferred
        );
        assert_eq!(
            leader
                .select_tenant("other")
                .write(upsert_ids([3], &["v1"])),
            1
        );
        assert_eq!(
            leader.select_tenant("").get_description().item_count,
            item_count + 10
        );
        leader.select_tenant(TENANT).continue_bulk_write(TENANT);
        follower.replay_log(&leader.log);
        follower = follower.save_and_restore();
        step_count += 1;
    }
    assert_eq!(step_count, expected_step_count);
    assert_eq!(follower.compute_state_files(), leader.compute_state_files());
    assert!(read_tenant(&follower) == read_tenant(&leader));

    let token = Some(leader.shard.create_token());
    let retry = leader.apply_plan(&request, &plan).unwrap();
    assert_eq!((retry.affected_count, retry.token), (expected_count, token));
    leader
}

#[test]
fn large_edit_is_invisible_until_its_last_step_and_survives_restarts() {
    let filter = !Filter::match_any("group", [0]);
    let replica = check_bulk_write(2_000, set_field(filter, r#"{"a":1}"#.into()), 1_500, 3);
    assert_eq!(
        replica.count_items(Some(Filter::match_any("a", [1]))),
        Ok(1_500)
    );
    let versions = replica.get_items([0, 1, 1_999]).unwrap();
    assert!(versions.iter().map(|item| item.version).eq([2, 3, 3]));
}

#[test]
fn edit_of_large_payloads_takes_steps_by_size() {
    let payload = format!(r#"{{"text":"{}"}}"#, "x".repeat(500_000));
    check_bulk_write(12, set_field(Filter::and([]), payload), 12, 3);
}

#[test]
fn large_deletes_are_invisible_until_their_last_step_and_survive_restarts() {
    let filter = Filter::range("seed", 5.0..);
    let replica = check_bulk_write(34_000, Write::DeleteByFilter(filter), 33_995, 2);
    assert_eq!(replica.list_ids(), [0, 1, 2, 3, 4]);
    let replica = check_bulk_write(
        34_000,
        Write::DeleteTenant(DeleteTenant::default()),
        34_000,
        2,
    );
    assert_eq!(replica.count_items(None), Ok(0));
}

#[test]
fn tenant_whose_reads_fail_during_its_deletion_is_not_described() {
    let mut replica = create_replica(34_000);
    let deletion = Write::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    });
    let request = replica.create_request(deletion, None);
    let plan = replica.plan_write(&request, None);
    replica.apply_plan(&request, &plan).unwrap();
    assert!(replica.shard.has_bulk_write(TENANT));
    assert_eq!(
        replica.count_items(None).unwrap_err().code(),
        ErrorCode::NotFound
    );
    let describe = Read::Describe(Describe { list_tenants: true });
    let response = replica.select_tenant("").read(describe).unwrap();
    let Some(read_response::Result::Description(description)) = response.result else {
        panic!("unexpected response {response:?}");
    };
    let counts = description.tenants.iter().map(|tenant| tenant.item_count);
    assert_eq!((description.item_count, counts.sum::<u64>()), (10, 10));
}

#[test]
fn result_of_a_large_deletion_has_the_incarnation_before_and_after_its_steps() {
    let mut replica = create_replica(34_000);
    let deletion = Write::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    });
    let request = replica.create_request(deletion, create_write_id());
    let plan = replica.plan_write(&request, None);
    assert!(plan.is_bulk);
    for _ in 0..2 {
        let response = replica.apply_plan(&request, &plan).unwrap();
        assert_eq!(response.deleted_incarnation, Some(0));
        while replica.continue_bulk_write(TENANT) {}
    }
}

fn replace_matches(filter: Filter, items: impl IntoIterator<Item = Item>) -> Write {
    Write::ConditionalUpsert(ConditionalUpsert {
        items: Vec::from_iter(items),
        delete_filter: Some(filter),
        ..ConditionalUpsert::default()
    })
}

#[test]
fn large_replacement_is_invisible_until_its_last_step_and_survives_restarts() {
    // Item 1 does not match, 33,999 does, and 34,000 is new. The reads ask for all three.
    let items = [1, 33_999, 34_000].map(|id| create_item(id, 50_000 + id, &["v1"]));
    let replacement = replace_matches(Filter::range("seed", 5.0..), items);
    let mut replica = check_bulk_write(34_000, replacement.clone(), 33_997, 2);
    assert_eq!(replica.list_ids(), [0, 1, 2, 3, 4, 33_999, 34_000]);
    let query = create_query(create_vector("v1", 84_000));
    assert_eq!(replica.query_ids(query)[0], 34_000);
    let retry = replica.try_write_with_id(replacement, create_write_id());
    let version = replica.get_items([34_000]).unwrap()[0].version;
    assert_eq!(retry.unwrap().item_versions, [(0, version)].into());
}

#[test]
fn payload_index_from_after_the_first_entry_of_a_replacement_hides_no_item() {
    let mut replica = create_replica(34_000);
    let items = (0..2_000).map(|id| create_item(id, id, &["v1"]));
    let request = replica.create_request(replace_matches(Filter::and([]), items), None);
    let plan = replica.plan_write(&request, None);
    replica.apply_plan(&request, &plan).unwrap();
    // The counts request an index of the key, which is built from the view of that entry.
    for _ in 0..10 {
        assert_eq!(
            replica.count_items(Some(Filter::range("seed", 0.0..))),
            Ok(34_000)
        );
        while replica.shard.run_index_maintenance() {}
    }
    assert!(replica.shard.has_bulk_write(TENANT));
}

#[test]
fn large_replacement_with_an_invalid_item_changes_nothing() {
    let mut replica = create_replica(34_000);
    let items = [create_item(0, 1, &["v1"]), create_item(1, 1, &["absent"])];
    let request = replica.create_request(replace_matches(Filter::and([]), items), None);
    let (plan, digest) = (replica.plan_write(&request, None), replica.get_digest());
    assert!(plan.is_bulk);
    replica.apply_plan(&request, &plan).unwrap_err();
    assert!(!replica.shard.has_bulk_write(TENANT));
    assert_eq!(replica.get_digest(), digest);
}

#[test]
fn entry_tests_few_rows_written_since_its_plan_and_defers_to_the_leader_for_many() {
    let mut replica = create_replica(100);
    let ranges =
        (0..1_000).map(|seed| Filter::range("seed", f64::from(2 * seed)..=f64::from(2 * seed)));
    let request =
        replica.create_request(Write::DeleteByFilter(Filter::or(ranges)), create_write_id());
    let first_plan = replica.plan_write(&request, None);
    replica.write(upsert_ids(100..200, &["v1"]));
    let digest = replica.get_digest();
    let error = replica.apply_plan(&request, &first_plan).unwrap_err();
    assert_eq!(
        (error.is_deferred, error.is_recorded, replica.get_digest()),
        (true, false, digest)
    );

    let second_plan = replica.plan_write(&request, Some(&first_plan));
    replica.write(upsert_items([
        create_item(0, 1, &["v1"]),
        create_item(1, 2, &["v1"]),
    ]));
    replica.write(delete_ids([2]));
    assert_eq!(
        replica
            .apply_plan(&request, &second_plan)
            .unwrap()
            .affected_count,
        99
    );
    assert!(
        replica
            .list_ids()
            .into_iter()
            .eq([0].into_iter().chain((3..200).step_by(2)))
    );
}

#[test]
fn vector_update_cannot_copy_more_than_a_request_holds() {
    let mut replica = Replica::new(&["v1"]);
    let payload = Bytes::from(format!(r#"{{"text":"{}"}}"#, "x".repeat(1_000_000)));
    replica.write(upsert_items((0..34).map(|id| Item {
        payload: payload.clone(),
        ..create_item(id, id + 100, &["v1"])
    })));
    replica.assert_refused(backfill_ids(0..34, 1, "v1"), ErrorCode::InvalidArgument);
    assert_eq!(replica.write(backfill_ids(0..33, 1, "v1")), 33);
}

#[test]
fn edit_counts_its_copied_rows_as_appended() {
    let mut replica = create_replica(100);
    let upserted_bytes = replica.shard.get_appended_bytes();
    replica.write(set_field(
        Filter::and([]),
        format!(r#"{{"a":"{}"}}"#, "x".repeat(100)),
    ));
    assert!(replica.shard.get_appended_bytes() > 2 * upserted_bytes);
}

#[test]
fn plan_is_not_used_after_the_uuid_indexes_have_changed() {
    const UUID: &str = "550e8400-e29b-41d4-a716-446655440000";
    let spec = PayloadIndexSpec {
        key: "owner".into(),
        field_type: PayloadFieldType::Uuid.into(),
    };
    let change_index = |replica: &mut Replica, is_indexed: bool| {
        let kind = match is_indexed {
            true => payload_index_change::Kind::Create(spec.clone()),
            false => payload_index_change::Kind::Drop(spec.key.clone()),
        };
        let change = PayloadIndexChange {
            kind: Some(kind),
            ..PayloadIndexChange::default()
        };
        (replica.select_tenant("")).write(Write::ChangePayloadIndex(change));
        replica.select_tenant(TENANT);
    };
    for is_indexed in [true, false] {
        let mut replica = create_replica(0);
        replica.write(upsert_items([Item {
            payload: format!(r#"{{"owner": "{}"}}"#, UUID.to_uppercase()).into(),
            ..create_item(1, 1, &["v1"])
        }]));
        change_index(&mut replica, !is_indexed);
        let deletion = Write::DeleteByFilter(Filter::match_any("owner", [UUID]));
        let request = replica.create_request(deletion, None);
        let plan = replica.plan_write(&request, None);
        change_index(&mut replica, is_indexed);
        let response = replica.apply_plan(&request, &plan).unwrap();
        assert_eq!(response.affected_count, u64::from(is_indexed));
    }
}

#[test]
fn plan_is_not_used_after_a_backfill_and_a_drop_of_as_many_vectors() {
    let mut replica = Replica::new(&["v1"]);
    (replica.select_tenant("")).write(change_generation(Change::Add(create_spec("v2"))));
    (replica.select_tenant(TENANT)).write(upsert_ids(0..10, &["v1"]));
    let version = replica.shard.get_applied_index();
    let request = replica.create_request(Write::DeleteByFilter(!Filter::has_vector("v2")), None);
    let plan = replica.plan_write(&request, None);
    assert_eq!(replica.write(backfill_ids(0..10, version, "v2")), 10);
    for change in [Change::Deactivate("v1".into()), Change::Drop("v1".into())] {
        replica.select_tenant("").write(change_generation(change));
    }
    assert_eq!(
        replica.apply_plan(&request, &plan).unwrap().affected_count,
        0
    );
}
