//! Tenant records, layouts and isolation.

use crate::support::*;

fn create_replica(is_home_shard: bool) -> Replica {
    let mut config = create_config(&["a"]);
    config.spec.shard_count = 4;
    config.shard_index = (sharding::get_home_shard(TENANT, 4) + u32::from(!is_home_shard)) % 4;
    Replica::from_config(config)
}

fn declare_tenant(expected_item_count: u64, shard_indexes: &[u32]) -> Write {
    Write::DeclareTenant(DeclareTenant {
        expected_item_count,
        shard_indexes: shard_indexes.into(),
        ..Default::default()
    })
}

#[test]
fn declaration_is_idempotent_and_survives_deletion_and_restore() {
    let mut replica = create_replica(true);
    let expected_layout = Some(TenantLayout {
        version: 1,
        shard_indexes: vec![0, 3],
        ..TenantLayout::default()
    });
    assert_eq!(
        replica
            .try_write_with_id(declare_tenant(100, &[0, 3]), None)
            .unwrap()
            .layout,
        expected_layout
    );
    replica
        .select_route(TENANT, 1)
        .write(upsert_ids(0..5, &["a"]));
    assert_eq!(
        replica.write(Write::DeleteTenant(DeleteTenant::default())),
        5
    );

    let mut replica = replica.save_and_restore();
    assert!(replica.shard.has_tenant(TENANT));
    assert_eq!(
        replica
            .try_write_with_id(declare_tenant(100, &[1, 2]), None)
            .unwrap()
            .layout,
        expected_layout
    );
    replica.assert_refused(declare_tenant(200, &[0, 3]), ErrorCode::AlreadyExists);
    assert_eq!(
        replica
            .select_tenant("")
            .get_description()
            .declared_item_counts,
        [(0, 50), (3, 50)].into()
    );
}

#[test]
fn declaration_is_refused_after_the_first_write() {
    let mut replica = create_replica(true);
    replica.write(upsert_ids([1], &["a"]));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    replica.assert_refused(declare_tenant(100, &[0, 1]), ErrorCode::FailedPrecondition);
}

#[test]
fn writes_without_effect_create_no_tenant() {
    let mut replica = create_replica(true);
    replica.write(delete_ids([1]));
    replica.assert_refused(
        Write::DeleteTenant(DeleteTenant::default()),
        ErrorCode::NotFound,
    );
    replica.write(upsert_items([]));
    replica.assert_refused(upsert_ids([1], &[]), ErrorCode::InvalidArgument);
    replica.assert_refused(declare_tenant(100, &[]), ErrorCode::InvalidArgument);
    replica.assert_refused(declare_tenant(100, &[4]), ErrorCode::InvalidArgument);
    assert!(!replica.shard.has_tenant(TENANT));
}

#[test]
fn home_shard_corrects_a_stale_layout() {
    let mut replica = create_replica(true);
    replica.write(declare_tenant(100, &[0, 3]));
    for layout_version in [0, 7] {
        replica.select_route(TENANT, layout_version);
        for error in [
            replica.assert_refused(upsert_ids([1], &["a"]), ErrorCode::StaleLayout),
            replica.assert_refused(
                change_generation(Change::Activate("a".into())),
                ErrorCode::StaleLayout,
            ),
            replica.count_items(None).unwrap_err(),
            replica.get_items([1]).unwrap_err(),
        ] {
            assert_eq!(error.layout.unwrap().shard_indexes, [0, 3]);
        }
    }
}

#[test]
fn other_shards_trust_the_route() {
    let mut replica = create_replica(false);
    replica.assert_refused(declare_tenant(100, &[0]), ErrorCode::InvalidArgument);
    replica
        .select_route(TENANT, 7)
        .write(upsert_ids([1], &["a"]));
    assert_eq!(replica.list_ids(), [1]);
}

#[test]
fn tenant_is_required_exactly_in_collections_with_tenants() {
    let mut config = create_config(&["a"]);
    let mut replica = Replica::from_config(config.clone());
    replica
        .select_tenant("")
        .assert_refused(upsert_ids([1], &["a"]), ErrorCode::InvalidArgument);
    assert_eq!(
        replica.count_items(None).unwrap_err().code(),
        ErrorCode::InvalidArgument
    );

    config.spec.multi_tenant = false;
    let mut replica = Replica::from_config(config);
    replica.assert_refused(upsert_ids([1], &["a"]), ErrorCode::InvalidArgument);
    replica.select_tenant("").write(upsert_ids([1], &["a"]));
    let description = replica.get_description();
    assert_eq!((description.item_count, description.tenants.len()), (1, 0));
}

#[test]
fn nine_thousand_tenants_are_isolated_and_add_no_files() {
    const TENANT_COUNT: u64 = 9_000;
    let list_ids = |tenant_index| tenant_index * 22..(tenant_index + 1) * 22;
    let load_replica = |get_name: fn(u64) -> String| {
        let mut replica = Replica::from_config(ShardConfig {
            segment_bytes: 16 << 20,
            ..create_config(&["a"])
        });
        for tenant_index in 0..TENANT_COUNT {
            replica
                .select_tenant(&get_name(tenant_index))
                .write(upsert_ids(list_ids(tenant_index), &["a"]));
        }
        replica.save_and_restore()
    };
    let get_memory_bytes = |replica: &Replica| {
        let statistics = replica.shard.get_statistics();
        statistics.row_bytes + statistics.index_bytes
    };
    let (single, mut many) = (
        load_replica(|_| TENANT.into()),
        load_replica(|index| index.to_string()),
    );
    assert_eq!(
        many.compute_state_files().len(),
        single.compute_state_files().len()
    );
    assert!(get_memory_bytes(&many) <= 2 * get_memory_bytes(&single));
    assert_eq!(
        many.select_tenant("").get_description().tenants.len() as u64,
        TENANT_COUNT
    );
    for tenant_index in (0..TENANT_COUNT).step_by(37) {
        many.select_tenant(&tenant_index.to_string());
        let mut ids = many.query_ids(Query {
            k: 100,
            ..create_query(create_vector("a", 0))
        });
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(list_ids(tenant_index)));
        assert_eq!(many.list_ids(), ids);
    }
}

#[test]
fn items_written_after_deleting_an_emptied_tenant_stay_searchable() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids([1], &["a"]));
    replica.write(delete_ids([1]));
    replica.write(Write::DeleteTenant(DeleteTenant::default()));
    replica.write(upsert_ids([2], &["a"]));
    // In one batch, the indexes learn of the deletion after the last upsert.
    let follower = Replica::new(&["a"]);
    follower.replay_log(&replica.log);
    assert_eq!(follower.query_ids(create_query(create_vector("a", 2))), [2]);
}

#[test]
fn tenant_policy_and_deletion_survive_a_restore() {
    let mut replica = Replica::new(&["a"]);
    replica.write(upsert_ids(0..5, &["a"]));
    let policy = Write::SetTenantPolicy(TenantPolicy { is_explicit: true });
    replica.select_tenant("").write(policy);
    replica
        .select_tenant(TENANT)
        .write(Write::DeleteTenant(DeleteTenant::default()));
    let mut replica = replica.save_and_restore();
    for tenant in [TENANT, "unknown"] {
        replica.select_tenant(tenant);
        replica.assert_refused(upsert_ids([1], &["a"]), ErrorCode::NotFound);
        replica.write(Write::CreateTenant(CreateTenant::default()));
        assert_eq!(replica.write(upsert_ids([1], &["a"])), 1);
    }
}

#[test]
fn recreated_tenant_has_the_default_activations() {
    let mut replica = Replica::new(&["v1"]);
    (replica.select_tenant("")).write(change_generation(Change::Add(create_spec("v2"))));
    (replica.select_tenant(TENANT)).write(upsert_ids([1], &["v1", "v2"]));
    replica.write(change_generation(Change::Activate("v2".into())));
    replica.write(Write::DeleteTenant(DeleteTenant {
        prevents_revival: true,
        ..DeleteTenant::default()
    }));
    replica.write(Write::CreateTenant(CreateTenant::default()));
    assert_eq!(replica.write(upsert_ids([1], &["v1"])), 1);
}
