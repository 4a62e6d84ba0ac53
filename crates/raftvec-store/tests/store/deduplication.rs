//! Retries, delayed requests, expiry and the table's size limit.

use crate::support::*;

fn create_id(
    client: u8,
    sequence: u64,
    lowest_outstanding_sequence: u64,
    observed_index: u64,
) -> Option<WriteId> {
    Some(WriteId {
        client_id: vec![client; 16].into(),
        sequence,
        lowest_outstanding_sequence,
        observed_index,
        ..WriteId::default()
    })
}

fn upsert_one(replica: &mut Replica, write_id: Option<WriteId>) -> Result<WriteResponse> {
    replica.try_write_with_id(upsert_ids([1], &["a"]), write_id)
}

fn expire_clients(replica: &mut Replica, through_index: u64) {
    replica
        .apply_command(encode_command(
            shard_command::Kind::ExpireClientsThroughIndex(through_index),
        ))
        .unwrap();
}

#[test]
fn retry_after_a_restore_returns_the_first_result_and_does_not_undo_a_delete() {
    let mut replica = Replica::new(&["a"]);
    let first_result = upsert_one(&mut replica, create_id(1, 1, 1, 0));
    replica.write(delete_ids([1]));
    let mut replica = replica.save_and_restore();
    assert_eq!(
        upsert_one(&mut replica, create_id(1, 1, 1, 0)),
        first_result
    );
    assert_eq!(replica.count_items(None), Ok(0));
}

#[test]
fn refused_write_stays_refused_after_it_becomes_valid() {
    let mut replica = Replica::new(&["a"]);
    let upsert = upsert_ids([1], &["a", "b"]);
    let error = replica
        .try_write_with_id(upsert.clone(), create_id(1, 1, 1, 0))
        .unwrap_err();
    assert!(error.is_recorded);
    replica
        .select_tenant("")
        .write(change_generation(Change::Add(create_spec("b"))));
    assert_eq!(
        replica
            .select_tenant(TENANT)
            .try_write_with_id(upsert, create_id(1, 1, 1, 0)),
        Err(error)
    );
}

#[test]
fn refusal_without_a_record_is_not_marked_as_recorded() {
    let mut replica = Replica::new(&["a"]);
    let without_id = replica.try_write_with_id(upsert_ids([1], &["b"]), None);
    assert!(!without_id.unwrap_err().is_recorded);
    expire_clients(&mut replica, 1);
    let expired = upsert_one(&mut replica, create_id(1, 1, 1, 0));
    assert!(!expired.unwrap_err().is_recorded);
}

#[test]
fn abandoned_sequence_never_applies_but_an_outstanding_one_does() {
    let mut replica = Replica::new(&["a"]);
    replica
        .try_write_with_id(delete_ids([1]), create_id(1, 3, 2, 0))
        .unwrap();
    let error = upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
    assert_eq!(
        (error.code(), replica.count_items(None)),
        (ErrorCode::OutcomeUnknown, Ok(0))
    );
    upsert_one(&mut replica, create_id(1, 2, 1, 0)).unwrap();
    assert_eq!(replica.count_items(None), Ok(1));
    upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
}

#[test]
fn expired_write_does_not_apply_even_after_its_client_returns() {
    let mut replica = Replica::new(&["a"]);
    upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap();
    expire_clients(&mut replica, 1);
    assert_eq!(replica.shard.get_client_count(), 0);
    let mut replica = replica.save_and_restore();
    let error = upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
    assert_eq!(
        (error.code(), error.applied_index),
        (ErrorCode::ClientExpired, 3)
    );

    replica
        .try_write_with_id(delete_ids([1]), create_id(1, 2, 1, error.applied_index))
        .unwrap();
    let error = upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
    assert_eq!(
        (error.code(), replica.count_items(None)),
        (ErrorCode::ClientExpired, Ok(0))
    );
}

#[test]
fn expiry_keeps_the_results_of_later_writes() {
    let mut replica = Replica::new(&["a"]);
    upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap();
    let result = upsert_one(&mut replica, create_id(2, 1, 1, 0));
    expire_clients(&mut replica, 1);
    assert_eq!(replica.shard.get_client_count(), 1);
    assert_eq!(upsert_one(&mut replica, create_id(2, 1, 1, 0)), result);
}

#[test]
fn full_table_refuses_new_clients_and_evicts_nothing() {
    let mut replica = Replica::from_config(ShardConfig {
        max_recorded_result_count: 10,
        ..create_config(&["a"])
    });
    let mut write_as_each_client = || {
        Vec::from_iter((0..20).map(|client| upsert_one(&mut replica, create_id(client, 1, 1, 0))))
    };
    let results = write_as_each_client();
    assert_eq!(
        results[19].as_ref().unwrap_err().code(),
        ErrorCode::Overloaded
    );
    assert_eq!(write_as_each_client(), results);
    for sequence in 2..100 {
        upsert_one(&mut replica, create_id(0, sequence, sequence, 0)).unwrap();
    }
    expire_clients(&mut replica, u64::MAX);
    let observed_index = replica.shard.get_applied_index();
    upsert_one(&mut replica, create_id(19, 2, 2, observed_index)).unwrap();
}

#[test]
fn record_quota_leaves_space_for_other_tenants() {
    let mut replica = Replica::from_config(ShardConfig {
        max_recorded_result_count: 20,
        ..create_config(&["a"])
    });
    let check_quota = |replica: &Replica, tenant, client| {
        let write_id = create_id(client, 1, 1, 0).unwrap();
        let result = replica.shard.check_record_quota(tenant, &write_id);
        result.map_err(|error| error.code())
    };
    for client in 0..18 {
        assert_eq!(check_quota(&replica, TENANT, client), Ok(()));
        upsert_one(&mut replica, create_id(client, 1, 1, 0)).unwrap();
    }
    assert!(replica.shard.needs_record_quota());
    assert_eq!(
        check_quota(&replica, TENANT, 18),
        Err(ErrorCode::Overloaded)
    );
    assert_eq!(check_quota(&replica, TENANT, 17), Ok(()));
    assert_eq!(check_quota(&replica, "other", 18), Ok(()));
    expire_clients(&mut replica, 5);
    assert_eq!(check_quota(&replica, TENANT, 18), Ok(()));
}

#[test]
fn each_tenant_has_its_own_sequences_from_cluster_version_3() {
    for (format_version, expected_count) in [(2, 0), (3, 1)] {
        let mut replica = Replica::new(&["a"]);
        replica.format_version = format_version;
        upsert_one(&mut replica, create_id(1, 2, 2, 0)).unwrap();
        for (tenant, sequence) in [("equal", 2), ("lower", 1)] {
            _ = upsert_one(
                replica.select_tenant(tenant),
                create_id(1, sequence, sequence, 0),
            );
            assert_eq!(replica.count_items(None), Ok(expected_count), "{tenant}");
        }
    }
}

#[test]
fn record_of_cluster_version_2_holds_at_version_3() {
    let mut replica = Replica::new(&["a"]);
    replica.format_version = 2;
    let first_result = upsert_one(&mut replica, create_id(1, 2, 2, 0));
    replica.format_version = 3;
    replica
        .try_write_with_id(delete_ids([1]), create_id(1, 3, 0, 0))
        .unwrap();
    for unscoped_client_ids in [vec![], vec![vec![9; 16].into()]] {
        let write_id = create_id(1, 2, 2, 0).map(|id| WriteId {
            unscoped_client_ids,
            ..id
        });
        assert_eq!(upsert_one(&mut replica, write_id), first_result);
    }
    upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
    assert_eq!(replica.count_items(None), Ok(0));
}

#[test]
fn record_of_cluster_version_2_is_found_by_the_alternate_id_from_version_4() {
    for (format_version, expected_count) in [(3, 1), (4, 0)] {
        let mut replica = Replica::new(&["a"]);
        replica.format_version = 2;
        let first_id = create_id(1, 1, 1, 0);
        upsert_one(&mut replica, first_id.clone()).unwrap();
        replica.format_version = format_version;
        replica.try_write_with_id(delete_ids([1]), None).unwrap();
        let retry_id = create_id(2, 1, 0, 0).map(|id| WriteId {
            alternate_client_id: first_id.map(|id| id.client_id),
            ..id
        });
        upsert_one(&mut replica, retry_id).unwrap();
        assert_eq!(replica.count_items(None), Ok(expected_count));
    }
}

#[test]
fn retry_records_the_sequences_that_its_first_attempt_had_not_abandoned() {
    let mut replica = Replica::new(&["a"]);
    for lowest_sequence in [1, 2] {
        let write_id = create_id(1, 2, lowest_sequence, 0);
        replica
            .try_write_with_id(delete_ids([1]), write_id)
            .unwrap();
    }
    let error = upsert_one(&mut replica, create_id(1, 1, 1, 0)).unwrap_err();
    assert_eq!(error.code(), ErrorCode::OutcomeUnknown);
    assert_eq!(replica.count_items(None), Ok(0));
}

#[test]
fn fenced_shard_refuses_an_earlier_alias_after_a_restart_and_records_nothing() {
    let mut replica = Replica::new(&["a"]);
    replica.write(Write::FenceAliases(FenceAliases {
        topology_version: 7,
    }));
    let mut replica = replica.save_and_restore();
    for (topology_version, is_confirmed, is_refused) in
        [(6, false, true), (6, true, false), (7, false, false)]
    {
        let mut request = replica.create_request(upsert_ids([1], &["a"]), create_id(1, 1, 1, 0));
        let route = request
            .target
            .as_mut()
            .and_then(|target| target.route.as_mut());
        route.unwrap().alias = Some(Box::new(AliasRoute {
            topology_version,
            is_confirmed,
            ..AliasRoute::default()
        }));
        let read_result = replica.shard.read(&ReadRequest {
            target: request.target.clone(),
            operation: Some(Read::Count(Count::default())),
            ..ReadRequest::default()
        });
        let write_result =
            replica.apply_command(encode_command(shard_command::Kind::Write(request)));
        let errors = [read_result.err(), write_result.err()];
        assert_eq!(
            errors.map(|error| error.map(|error| error.is_alias_outdated)),
            [is_refused.then_some(true); 2]
        );
    }
}
