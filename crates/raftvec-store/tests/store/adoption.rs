//! The repairs that make the shards of a restored collection agree.

use raftvec_api::sharding::get_home_shard;
use raftvec_store::{Adoption, ShardMetadata, adopt_snapshot, plan_repairs};

use crate::support::*;

/// Returns two shards, of which the first is the home shard of [`TENANT`].
fn create_shards(generations: &[&str], is_multi_tenant: bool) -> [Replica; 2] {
    let home_index = get_home_shard(TENANT, 2);
    [home_index, 1 - home_index].map(|shard_index| {
        let mut config = create_config(generations);
        (config.spec.shard_count, config.shard_index) = (2, shard_index);
        config.spec.multi_tenant = is_multi_tenant;
        let mut shard = Replica::from_config(config);
        shard.select_tenant("");
        shard
    })
}

pub fn restore_shards(shards: &[Replica; 2], is_point_in_time: bool) -> [Replica; 2] {
    restore_with_repairs(shards, is_point_in_time, |_, _| {})
}

pub fn restore_with_repairs(
    shards: &[Replica; 2],
    is_point_in_time: bool,
    extend_repairs: impl Fn(&[ShardMetadata], &mut [ShardRepair]),
) -> [Replica; 2] {
    let snapshots = shards.each_ref().map(|shard| {
        let repository = create_repository();
        (shard.try_save(&repository).unwrap(), repository)
    });
    let metadata = [0, 1].map(|shard_index| {
        let (snapshot, repository) =
            &snapshots[(shard_index ^ shards[0].config.shard_index) as usize];
        ShardMetadata::load(repository, snapshot.manifest()).unwrap()
    });
    let mut repairs = plan_repairs(&shards[0].config.spec, metadata.to_vec(), is_point_in_time);
    extend_repairs(&metadata, &mut repairs);
    [0, 1].map(|index| {
        let (shard, (snapshot, repository)) = (&shards[index], &snapshots[index]);
        let adoption = Adoption {
            source_uuid: shard.config.collection_uuid.clone(),
            log_index: 1_000_000,
            cluster_version: MAX_CLUSTER_VERSION,
            repair: repairs[shard.config.shard_index as usize].clone(),
            keeps_write_ids: is_point_in_time,
        };
        let (contents, _handles) = adopt_snapshot(
            shard.config.clone(),
            repository,
            snapshot.manifest(),
            &adoption,
        )
        .unwrap();
        let manifest = Manifest {
            last_applied_index: adoption.log_index,
            contents,
            ..snapshot.manifest().clone()
        };
        let mut restored = shard.try_restore(repository, &manifest).unwrap();
        restored.select_tenant("");
        restored
    })
}

fn list_generations(shard: &Replica) -> Vec<(String, bool)> {
    let statuses = shard.get_description().generations.into_iter();
    Vec::from_iter(statuses.map(|status| (status.spec.unwrap().name, status.active)))
}

fn declare_spanning_tenant(home_shard: &mut Replica) -> u64 {
    home_shard
        .select_tenant(TENANT)
        .write(Write::DeclareTenant(DeclareTenant {
            expected_item_count: 2,
            shard_indexes: vec![0, 1],
            ..Default::default()
        }));
    home_shard.shard.get_applied_index()
}

#[test]
fn restore_of_an_earlier_version_requests_a_purge_of_its_deletions() {
    for format_version in [CLUSTER_VERSION_1, CLUSTER_VERSION_2] {
        let mut shards = create_shards(&["a"], true);
        for shard in &mut shards {
            shard.format_version = format_version;
        }
        shards[0].select_tenant(TENANT);
        shards[0].write(upsert_ids(0..100, &["a"]));
        // Like a tenant's deletion that release 0.1.0 has applied, this leaves no request.
        shards[0].write(delete_ids(0..1));
        let target_indexes = (restore_shards(&shards, true).each_ref())
            .map(|replica| replica.shard.get_purge_target_index());
        assert_eq!(target_indexes, [1_000_000, 0]);
    }
}

#[test]
fn shards_agree_however_many_steps_of_a_migration_they_are_apart() {
    let steps = [
        upsert_ids(0..10, &[""]),
        change_generation(Change::Rename("v1".into())),
        change_generation(Change::Add(create_spec("v2"))),
        upsert_ids(0..10, &["v1", "v2"]),
        change_generation(Change::Activate("v2".into())),
        change_generation(Change::Deactivate("v1".into())),
        change_generation(Change::Drop("v1".into())),
    ];
    for late_count in 1..=steps.len() {
        for early_count in 1..=late_count {
            let mut shards = create_shards(&[""], false);
            for (shard, step_count) in shards.iter_mut().zip([early_count, late_count]) {
                steps[..step_count]
                    .iter()
                    .for_each(|step| _ = shard.write(step.clone()));
            }
            let mut expected = Vec::new();
            if late_count < 7 || early_count < 4 {
                let name = if late_count > 1 { "v1" } else { "" };
                expected.push((name.to_owned(), late_count < 6));
            }
            expected.extend((late_count >= 3).then(|| ("v2".to_owned(), early_count >= 5)));
            for shard in restore_shards(&shards, false) {
                let mut generations = list_generations(&shard);
                generations.sort();
                assert_eq!(
                    generations, expected,
                    "steps {early_count} and {late_count}"
                );
                let items = shard.list_items();
                assert!(items.len() == 10 && items.iter().all(|item| !item.vectors.is_empty()));
            }
        }
    }
}

#[test]
fn unnamed_generation_gets_a_new_name_if_several_have_been_dropped() {
    let mut shards = create_shards(&[""], false);
    for shard in &mut shards {
        shard.write(upsert_ids(0..10, &[""]));
    }
    shards[1].write(change_generation(Change::Rename("minilm".into())));
    for (old_name, name) in [("minilm", "e5"), ("e5", "gte")] {
        for step in [
            change_generation(Change::Add(create_spec(name))),
            upsert_ids(0..10, &[old_name, name]),
            change_generation(Change::Activate(name.into())),
            change_generation(Change::Deactivate(old_name.into())),
            change_generation(Change::Drop(old_name.into())),
        ] {
            shards[1].write(step);
        }
    }
    let restored = restore_shards(&shards, false);
    for (shard, expected_name) in restored.iter().zip(["recovered-1", "gte"]) {
        let mut names = Vec::from_iter(list_generations(shard).into_iter().map(|(name, _)| name));
        names.sort();
        assert_eq!(names, ["gte", "recovered-1"]);
        let vectors = shard.list_items().into_iter().flat_map(|item| item.vectors);
        assert_eq!(
            Vec::from_iter(vectors.map(|vector| vector.generation)),
            [expected_name; 10]
        );
    }
}

#[test]
fn undeclared_part_leaves_neither_items_nor_index_entries() {
    let mut shards = create_shards(&["v1"], true);
    shards[1]
        .select_route(TENANT, 7)
        .write(upsert_ids(0..20_000, &["v1"]));
    shards[1].finish_maintenance();
    let [_, mut restored] = restore_shards(&shards, false);
    assert_eq!(restored.get_description().tenants, []);
    restored
        .select_route(TENANT, 9)
        .write(upsert_ids([20_000], &["v1"]));
    restored.finish_maintenance();
    assert_eq!(
        restored.query_ids(create_query(create_vector("v1", 0))),
        [20_000]
    );
}

#[test]
fn tenant_policy_and_deletion_mark_in_progress_are_undone() {
    let set_policy = Write::SetTenantPolicy(TenantPolicy { is_explicit: true });
    let mut shards = create_shards(&["v1"], true);
    shards[0].write(set_policy.clone());
    let [mut restored, _] = restore_shards(&shards, true);
    assert_eq!(
        restored
            .select_tenant(TENANT)
            .write(upsert_ids([1], &["v1"])),
        1
    );

    shards[1].write(set_policy);
    let version = declare_spanning_tenant(&mut shards[0]);
    for (shard_index, expected_code) in [(0, None), (1, Some(ErrorCode::NotFound))] {
        shards[shard_index]
            .select_route(TENANT, version)
            .write(Write::DeleteTenant(Default::default()));
        for mut restored in restore_shards(&shards, true) {
            let count = restored.select_route(TENANT, version).count_items(None);
            assert_eq!(count.err().map(|error| error.code()), expected_code);
        }
    }
}

/// Returns the schema that a move compares. The step freezes [`TENANT`].
fn freeze_and_get_schema(shard: &mut Replica) -> ShardSchema {
    let step = Write::MoveStep(MoveStep {
        layout_version: 1,
        kind: Some(move_step::Kind::Freeze(true)),
    });
    let response = shard.select_tenant(TENANT).try_write_with_id(step, None);
    response.unwrap().partition.unwrap().schema.unwrap()
}

#[test]
fn renamed_generation_that_a_restore_adds_back_has_its_alias_and_the_same_schema() {
    // From cluster version 3, a write cannot use the alias of an inactive generation.
    check_restored_alias(CLUSTER_VERSION_2, "");
    check_restored_alias(CLUSTER_VERSION_3, "v1");
}

fn check_restored_alias(format_version: u32, written_name: &str) {
    let mut shards = create_shards(&[""], true);
    for shard in &mut shards {
        shard.format_version = format_version;
    }
    for change in [
        Change::Rename("v1".into()),
        Change::Add(create_spec("v2")),
        Change::Deactivate("v1".into()),
    ] {
        for shard in &mut shards {
            shard.write(change_generation(change.clone()));
        }
    }
    shards[0]
        .select_tenant(TENANT)
        .write(upsert_ids(0..10, &["v1", "v2"]));
    shards[0]
        .select_tenant("")
        .write(change_generation(Change::Drop("v1".into())));
    shards[1]
        .select_tenant(TENANT)
        .write(upsert_ids([1], &[written_name]));
    let mut restored = restore_shards(&shards, true);
    let error = restored[0]
        .select_tenant(TENANT)
        .assert_refused(upsert_ids([10], &[""]), ErrorCode::FailedPrecondition);
    assert!(
        error.message.contains(r#"alias of generation "v1""#),
        "{error}"
    );
    restored[0].write(upsert_ids([10], &["v1"]));
    let alias_filter = Some(Filter::has_vector(""));
    assert_eq!(restored[0].count_items(alias_filter).unwrap(), 1);
    let items = restored[0].save_and_restore().get_items([9, 10]).unwrap();
    assert_eq!(items[0].vectors, [create_vector("v2", 9)]);
    assert_eq!(items[1].vectors[0].generation, "v1");

    restored[0].write(upsert_ids(0..10, &["v1", "v2"]));
    restored[0].write(change_generation(Change::Activate("v1".into())));
    restored[0].write(upsert_ids([11], &[""]));
    let items = restored[0].save_and_restore().get_items([11]).unwrap();
    assert_eq!(items[0].vectors[0].generation, "v1");
    let [first, second] = restored.each_mut().map(freeze_and_get_schema);
    assert_eq!(first, second);
}

#[test]
fn shard_that_adopted_a_schema_without_its_first_generation_reuses_no_id() {
    let mut shard = Replica::from_config(ShardConfig {
        shard_index: 1,
        ..create_config(&[""])
    });
    let layout_version = sharding::MIN_MOVED_LAYOUT_VERSION;
    for kind in [
        move_step::Kind::Stage(ShardSchema {
            generations: vec![create_spec("v1"), create_spec("v2")],
            ..ShardSchema::default()
        }),
        move_step::Kind::Freeze(true),
        move_step::Kind::Switch(Cutover {
            layout: Some(TenantLayout {
                version: layout_version,
                shard_indexes: vec![1],
                ..TenantLayout::default()
            }),
            ..Cutover::default()
        }),
        move_step::Kind::Release(ShardPositions::default()),
    ] {
        let kind = Some(kind);
        shard.write(Write::MoveStep(MoveStep {
            layout_version,
            kind,
        }));
    }
    shard
        .select_tenant("")
        .write(change_generation(Change::Add(create_spec("v3"))));
    shard
        .select_route(TENANT, layout_version)
        .write(upsert_ids(0..20_000, &["v2", "v3"]));
    shard.finish_maintenance();
    let mut restored = shard.save_and_restore();
    restored
        .select_route(TENANT, layout_version)
        .assert_recall("v3");
}

#[test]
fn repair_forgets_only_the_results_of_the_changes_that_it_undoes() {
    for format_version in [CLUSTER_VERSION_2, CLUSTER_VERSION_3] {
        let send_writes = |shard: &mut Replica| {
            let mut writes = vec![
                ("", create_payload_index("group")),
                (TENANT, upsert_ids([1], &["v1"])),
            ];
            writes.extend((format_version == CLUSTER_VERSION_3).then(|| (TENANT, delete_ids([2]))));
            for (number, (tenant, operation)) in (0..).zip(writes) {
                let write_id = Some(WriteId {
                    client_id: vec![number; 16].into(),
                    ..WriteId::default()
                });
                shard
                    .select_tenant(tenant)
                    .try_write_with_id(operation, write_id)
                    .unwrap();
            }
        };
        let mut shards = create_shards(&["v1"], true);
        shards[0].format_version = format_version;
        send_writes(&mut shards[0]);
        shards[0].write(delete_ids([1]));
        shards[0].write(upsert_ids([2], &["v1"]));
        let [mut restored, _] = restore_shards(&shards, true);
        assert_eq!(restored.get_description().payload_indexes, []);
        send_writes(&mut restored);
        assert_eq!(restored.list_ids(), [2]);
        assert_eq!(restored.get_description().payload_indexes.len(), 1);
    }
}

#[test]
fn first_read_of_a_restored_shard_follows_the_cluster_version() {
    let mut shards = create_shards(&["v1"], true);
    shards[0].format_version = CLUSTER_VERSION_2;
    shards[0].select_tenant(TENANT).write(upsert_items([Item {
        payload: r#"{"tags":[null]}"#.into(),
        ..create_item(1, 1, &["v1"])
    }]));
    let filter = Some(Filter::is_empty("tags"));
    assert_eq!(shards[0].count_items(filter.clone()).unwrap(), 1);
    let [mut restored, _] = restore_shards(&shards, true);
    assert_eq!(
        restored.select_tenant(TENANT).count_items(filter).unwrap(),
        0
    );
}

fn write_with_key(shard: &mut Replica, key: u8, operation: Write) -> Result<WriteResponse> {
    let write_id = WriteId {
        client_id: vec![key; 16].into(),
        ..WriteId::default()
    };
    shard.try_write_with_id(operation, Some(write_id))
}

/// Returns two shards that each have an item of the explicit [`TENANT`], and its layout version.
fn create_explicit_tenant(format_version: u32) -> ([Replica; 2], u64) {
    let mut shards = create_shards(&["v1"], true);
    for shard in &mut shards {
        shard.format_version = format_version;
        shard.write(Write::SetTenantPolicy(TenantPolicy { is_explicit: true }));
    }
    let layout_version = declare_spanning_tenant(&mut shards[0]);
    for shard in &mut shards {
        shard.select_route(TENANT, layout_version);
        shard.write(Write::CreateTenant(Default::default()));
        shard.write(upsert_ids([1], &["v1"]));
    }
    (shards, layout_version)
}

#[test]
fn retry_of_an_undone_tenant_deletion_applies_once_and_no_other_retry_does() {
    let deletion = Write::DeleteTenant(Default::default());
    for (deletion_version, backup_version) in [(2, 2), (2, 3), (3, 3)] {
        // The second deletion finds the tenant deleted by the first.
        for retried_key in [1, 2] {
            let (mut shards, layout_version) = create_explicit_tenant(deletion_version);
            write_with_key(&mut shards[0], 3, upsert_ids([7], &["v1"])).unwrap();
            write_with_key(&mut shards[0], 1, deletion.clone()).unwrap();
            write_with_key(&mut shards[0], 2, deletion.clone()).unwrap_err();
            for shard in &mut shards {
                shard.format_version = backup_version;
                shard.select_tenant("").write(create_payload_index("group"));
            }
            // The second restore has no repair.
            let [mut restored, _] = restore_shards(&restore_shards(&shards, true), true);
            restored.select_route(TENANT, layout_version);
            write_with_key(&mut restored, 3, upsert_ids([7], &["v1"])).unwrap();
            assert_eq!(restored.count_items(None).unwrap(), 0);

            write_with_key(&mut restored, retried_key, deletion.clone()).unwrap();
            restored.assert_refused(upsert_ids([8], &["v1"]), ErrorCode::NotFound);
            restored.write(Write::CreateTenant(Default::default()));
            restored.write(upsert_ids([9], &["v1"]));
            write_with_key(&mut restored, retried_key, deletion.clone()).unwrap();
            assert_eq!(restored.list_ids(), [9]);
        }
    }
}

#[test]
fn undone_tenant_deletion_that_was_applying_in_steps_leaves_the_tenant_on_all_shards() {
    let (mut shards, layout_version) = create_explicit_tenant(CLUSTER_VERSION_3);
    shards[0].write(upsert_ids(0..33_000, &["v1"]));
    let write_id = crate::bulk_writes::create_write_id();
    let deletion = Write::DeleteTenant(Default::default());
    let request = shards[0].create_request(deletion.clone(), write_id.clone());
    // A leader plans once its log has the version of the entry.
    let noop = shard_command::Kind::ExpireClientsThroughIndex(0);
    shards[0].apply_command(encode_command(noop)).unwrap();
    let plan = shards[0].plan_write(&request, None);
    shards[0].apply_plan(&request, &plan).unwrap();
    assert!(shards[0].shard.has_bulk_write(TENANT));
    for (mut restored, expected_ids) in restore_shards(&shards, true)
        .into_iter()
        .zip([&[2][..], &[1, 2]])
    {
        while restored.continue_bulk_write(TENANT) {}
        restored.select_route(TENANT, layout_version);
        restored.write(upsert_ids([2], &["v1"]));
        assert_eq!(restored.list_ids(), expected_ids);
        (restored.try_write_with_id(deletion.clone(), write_id.clone())).unwrap();
        restored.assert_refused(upsert_ids([3], &["v1"]), ErrorCode::NotFound);
    }
}

#[test]
fn retry_of_a_finished_tenant_deletion_is_recognized_after_a_partial_creation() {
    let deletion = Write::DeleteTenant(Default::default());
    for format_version in [CLUSTER_VERSION_2, CLUSTER_VERSION_3] {
        let (mut shards, layout_version) = create_explicit_tenant(format_version);
        for shard in &mut shards {
            write_with_key(shard, 1, deletion.clone()).unwrap();
        }
        shards[0].write(Write::CreateTenant(Default::default()));
        for mut restored in restore_shards(&shards, true) {
            restored.select_route(TENANT, layout_version);
            restored.write(upsert_ids([2], &["v1"]));
            write_with_key(&mut restored, 1, deletion.clone()).unwrap();
            assert_eq!(restored.list_ids(), [2]);
        }
    }
}

#[test]
fn retry_of_a_finished_index_creation_is_recognized_after_a_partial_drop() {
    let mut shards = create_shards(&["v1"], true);
    for shard in &mut shards {
        write_with_key(shard, 1, create_payload_index("group")).unwrap();
    }
    shards[0].write(Write::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Drop("group".into())),
        expects_strict_keys: false,
    }));
    for mut restored in restore_shards(&shards, true) {
        write_with_key(&mut restored, 1, create_payload_index("group")).unwrap();
        assert_eq!(restored.get_description().payload_indexes, []);
    }
}
