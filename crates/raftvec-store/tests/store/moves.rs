//! The steps of a tenant's move, on a home shard and an added shard.

use raftvec_api::limits::MAX_RECENT_MOVE_COUNT;
use raftvec_resharding::{Action, COORDINATOR_LOSS_REASON, Coordinator};
use raftvec_store::{ShardMetadata, has_tenant_been_emptied, list_stored_tenants};

use crate::absence_markers::{assert_invalid_marker, write_marked};
use crate::support::*;

struct Collection {
    shards: [Replica; 2],
}

impl Collection {
    fn new() -> Self {
        let shards = [0, 1].map(|shard_index| {
            Replica::from_config(ShardConfig {
                shard_index,
                ..create_config(&["a"])
            })
        });
        let mut collection = Self { shards };
        collection.shards[0].write(upsert_ids(0..100, &["a"]));
        collection
    }

    fn get_move(&self) -> TenantMove {
        self.shards[0].shard.find_move(TENANT).unwrap()
    }

    fn request_move(&mut self, shard_indexes: &[u32]) -> Result<Coordinator> {
        let request = Write::MoveTenant(MoveTenant::from_operator(shard_indexes.into()));
        self.shards[0]
            .select_tenant(TENANT)
            .try_write_with_id(request, None)?;
        Ok(Coordinator::new(0, self.get_move(), ""))
    }

    fn send_step(&mut self, shard_index: u32, step: MoveStep) -> Result<(u32, PartitionState)> {
        let shard = self.shards[shard_index as usize].select_tenant(TENANT);
        let response = shard.try_write_with_id(Write::MoveStep(step), None)?;
        Ok((shard_index, *response.partition.unwrap()))
    }

    fn export_items(&mut self, shard_index: u32) -> Vec<Item> {
        let shard = self.shards[shard_index as usize].select_tenant(TENANT);
        let export_rows = |row_keys| match shard
            .read(Read::ExportRows(RowExport {
                row_keys,
                is_staged: false,
            }))
            .unwrap()
            .result
        {
            Some(ReadResult::Rows(rows)) => rows,
            other => panic!("unexpected result {other:?}"),
        };
        let mut keys = export_rows(Vec::new()).row_key_differences;
        for index in 1..keys.len() {
            keys[index] += keys[index - 1];
        }
        export_rows(keys).items
    }

    /// Returns false once the attempt has ended. It moves the tenant whole, and deletes no copy.
    fn run_action(&mut self, coordinator: &mut Coordinator) -> Result<bool> {
        let (shard_indexes, step) = match coordinator.get_action() {
            Action::Send(shard_indexes, step) => (shard_indexes, step),
            Action::CopyRows { .. } => {
                let import = RowImport {
                    items: self.export_items(coordinator.list_sources()[0]),
                    ..RowImport::default()
                };
                let step = MoveStep {
                    layout_version: coordinator.get_move().layout_version,
                    kind: Some(move_step::Kind::Import(import)),
                };
                (coordinator.list_targets(), step)
            }
            Action::Done => return Ok(false),
        };
        let states = shard_indexes
            .into_iter()
            .map(|index| self.send_step(index, step.clone()));
        coordinator.advance(states.collect::<Result<Vec<_>>>()?)?;
        Ok(true)
    }

    fn run_attempt(&mut self, mut coordinator: Coordinator) -> Result<()> {
        while self.run_action(&mut coordinator)? {}
        Ok(())
    }

    fn move_tenant(&mut self, shard_index: u32) -> Result<()> {
        let coordinator = self.request_move(&[shard_index])?;
        self.run_attempt(coordinator)
    }

    fn select_moved_tenant(&mut self, shard_index: usize) -> &mut Replica {
        let version = self.get_move().layout_version;
        self.shards[shard_index].select_route(TENANT, version)
    }

    fn expire_layouts(&mut self) {
        let command = shard_command::Kind::ExpireClientsThroughIndex(
            self.shards[0].shard.get_applied_index(),
        );
        self.shards[0]
            .apply_command(encode_command(command))
            .unwrap();
    }
}

#[test]
fn move_survives_a_restore_after_every_step_and_hides_its_copies() {
    let mut collection = Collection::new();
    let expected_items = collection.shards[0].list_items();
    let mut coordinator = collection.request_move(&[1]).unwrap();
    while collection.run_action(&mut coordinator).unwrap() {
        collection.shards = collection.shards.map(|shard| shard.save_and_restore());
        let counts = collection.shards.each_mut().map(|shard| {
            match shard
                .select_tenant("")
                .read(Read::Describe(Describe::default()))
                .ok()?
                .result
            {
                Some(ReadResult::Description(description)) => Some(description.item_count),
                other => panic!("unexpected result {other:?}"),
            }
        });
        assert!(
            matches!(
                counts,
                [Some(100), Some(0)] | [None, _] | [Some(0), Some(100)]
            ),
            "{counts:?}"
        );
    }
    assert_eq!(
        collection.select_moved_tenant(1).list_items(),
        expected_items
    );
    assert_eq!(collection.shards[0].shard.get_item_count(), 0);
}

fn save_metadata(collection: &Collection) -> [ShardMetadata; 2] {
    collection.shards.each_ref().map(|shard| {
        let repository = create_repository();
        let snapshot = shard.try_save(&repository).unwrap();
        ShardMetadata::load(&repository, snapshot.manifest()).unwrap()
    })
}

#[test]
fn erasure_separates_the_same_backups_at_every_step_of_later_moves() {
    let mut collection = Collection::new();
    let spec = collection.shards[0].config.spec.clone();
    let before = save_metadata(&collection);
    collection.shards[0].write(delete_ids(0..100));
    collection.shards[0].write(upsert_ids(0..10, &["a"]));
    let after = save_metadata(&collection);
    for shard_index in [1, 0] {
        let mut coordinator = collection.request_move(&[shard_index]).unwrap();
        while collection.run_action(&mut coordinator).unwrap() {
            let newest = save_metadata(&collection);
            assert!(has_tenant_been_emptied(
                TENANT, &spec, &before, &newest, true
            ));
            assert!(!has_tenant_been_emptied(
                TENANT, &spec, &after, &newest, true
            ));
        }
    }
}

#[test]
fn omitted_tenant_keeps_its_mark_when_the_restore_ends_its_move() {
    let mut collection = Collection::new();
    let spec = collection.shards[0].config.spec.clone();
    let omit_tenant = |shards: &[ShardMetadata], repairs: &mut [ShardRepair]| {
        for repair in &mut *repairs {
            repair.deleted_tenants.push(TENANT.into());
        }
        raftvec_store::plan_deletion_marks(TENANT, &spec, shards, repairs);
    };
    let mut coordinator = collection.request_move(&[1]).unwrap();
    while collection.run_action(&mut coordinator).unwrap() {
        let shards = crate::adoption::restore_with_repairs(&collection.shards, true, omit_tenant);
        let mut restored = Collection { shards };
        while restored.get_move().is_running() {
            let coordinator = Coordinator::new(0, restored.get_move(), COORDINATOR_LOSS_REASON);
            restored.run_attempt(coordinator).unwrap();
        }
        (restored.select_moved_tenant(1))
            .assert_refused(upsert_ids(0..1, &["a"]), ErrorCode::NotFound);
    }
}

#[test]
fn tenant_has_items_in_a_backup_at_every_step_of_its_move() {
    let mut collection = Collection::new();
    let mut backups = vec![save_metadata(&collection)];
    let mut coordinator = collection.request_move(&[1]).unwrap();
    while collection.run_action(&mut coordinator).unwrap() {
        let newest = save_metadata(&collection);
        assert_eq!(Vec::from_iter(list_stored_tenants(&newest)), [TENANT]);
        for earlier in &backups {
            assert!(!has_tenant_been_emptied(
                TENANT,
                &create_config(&["a"]).spec,
                earlier,
                &newest,
                true
            ));
        }
        backups.push(newest);
    }
}

#[test]
fn frozen_write_is_not_recorded_and_its_retry_learns_the_layout() {
    let mut collection = Collection::new();
    let mut coordinator = collection.request_move(&[1]).unwrap();
    while coordinator.get_action() != (Action::CopyRows { is_final: true }) {
        collection.run_action(&mut coordinator).unwrap();
    }
    let write_id = Some(WriteId {
        client_id: vec![1; 16].into(),
        ..WriteId::default()
    });
    let delete_item = |collection: &mut Collection| {
        collection.shards[0]
            .try_write_with_id(delete_ids([1]), write_id.clone())
            .unwrap_err()
    };
    let error = delete_item(&mut collection);
    assert_eq!(
        (error.code(), error.is_recorded),
        (ErrorCode::Unavailable, false)
    );
    assert_eq!(collection.shards[0].count_items(None), Ok(100));
    collection.shards[0]
        .select_tenant("")
        .assert_refused(create_payload_index("group"), ErrorCode::Unavailable);

    collection.run_attempt(coordinator).unwrap();
    assert!(collection.shards[0].shard.get_purge_target_index() > 0);
    let layout = delete_item(&mut collection).layout.unwrap();
    assert_eq!((layout.shard_indexes, layout.previous.len()), (vec![1], 1));
}

#[test]
fn attempts_that_lose_their_coordinator_do_not_fail_the_move() {
    let mut collection = Collection::new();
    collection.request_move(&[1]).unwrap();
    for action_count in [1, 2, 3, 4, 5, 1, 2] {
        let mut coordinator = Coordinator::new(0, collection.get_move(), "");
        for _ in 0..action_count {
            collection.run_action(&mut coordinator).unwrap();
        }
        let version = collection.get_move().layout_version;
        let has_ended_copy = |collection: &Collection| {
            (collection.shards.each_ref())
                .map(|replica| replica.shard.has_ended_copy(TENANT, version))
        };
        assert_eq!(has_ended_copy(&collection), [action_count > 3; 2]);
        let successor = Coordinator::new(0, collection.get_move(), COORDINATOR_LOSS_REASON);
        collection.run_attempt(successor).unwrap();
        assert_eq!(has_ended_copy(&collection), [true; 2]);
        let pending = collection.get_move();
        assert_eq!(
            (pending.state(), pending.failed_attempt_count),
            (TenantMoveState::Pending, 0)
        );
    }
    collection.move_tenant(1).unwrap();
    assert_eq!(collection.shards[1].shard.get_item_count(), 100);
}

#[test]
fn backfill_estimate_shrinks_as_a_generation_gains_vectors() {
    let [mut replica, _] = Collection::new().shards;
    assert_eq!(replica.shard.estimate_backfill_bytes(), 0);
    let change = change_generation(Change::Add(create_spec("b")));
    replica.select_tenant("").write(change);
    let (index_bytes, backfill_bytes) = (
        replica.shard.estimate_index_bytes(),
        replica.shard.estimate_backfill_bytes(),
    );
    replica
        .select_tenant(TENANT)
        .write(upsert_ids(0..100, &["a", "b"]));
    assert_eq!(
        replica.shard.estimate_index_bytes(),
        index_bytes + backfill_bytes
    );
    assert_eq!(replica.shard.estimate_backfill_bytes(), 0);
}

#[test]
fn move_fails_after_five_attempts_during_which_the_schema_changes() {
    let mut collection = Collection::new();
    collection.request_move(&[1]).unwrap();
    for attempt in 0..5 {
        let mut coordinator = Coordinator::new(0, collection.get_move(), "");
        collection.run_action(&mut coordinator).unwrap();
        let change = change_generation(Change::Add(create_spec(&format!("g{attempt}"))));
        collection.shards[0].select_tenant("").write(change);
        let error = collection.run_attempt(coordinator).unwrap_err();
        collection
            .run_attempt(Coordinator::new(0, collection.get_move(), &error.message))
            .unwrap();
        assert_eq!(collection.shards[1].shard.get_item_count(), 0);
    }
    let failed_move = collection.get_move();
    assert_eq!(failed_move.state(), TenantMoveState::Failed);
    assert!(failed_move.error.contains("generations"), "{failed_move}");
    assert_eq!(collection.shards[0].write(delete_ids([1])), 1);

    collection.move_tenant(1).unwrap();
    let description = collection.select_moved_tenant(1).get_description();
    assert_eq!(
        (description.item_count, description.generations.len()),
        (99, 6)
    );
}

#[test]
fn recent_moves_are_limited_until_their_layouts_expire() {
    let mut collection = Collection::new();
    for index in 0..MAX_RECENT_MOVE_COUNT {
        collection.move_tenant(1 - index as u32 % 2).unwrap();
    }
    assert_eq!(
        collection.move_tenant(1).unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );
    collection.expire_layouts();
    collection.move_tenant(1).unwrap();
    assert_eq!(collection.select_moved_tenant(1).count_items(None), Ok(100));
}

#[test]
fn remainder_of_a_deletion_spares_the_deleted_slices() {
    let slices = IdSlices {
        slice_count: 2,
        indexes: vec![0],
    };
    let spared_ids = Vec::from_iter((0..100).filter(|&id| slices.contains(&id.into())));
    for (format_version, is_explicit, expected_ids) in [
        (2, false, &spared_ids[..]),
        (2, true, &[]),
        (3, false, &spared_ids),
        (3, true, &spared_ids),
    ] {
        let mut shard = Replica::new(&["a"]);
        shard.format_version = format_version;
        shard.write(upsert_ids(0..100, &["a"]));
        shard
            .select_tenant("")
            .write(Write::SetTenantPolicy(TenantPolicy { is_explicit }));
        let remainder = Some(!Filter::in_id_slices(slices.clone()));
        shard
            .select_tenant(TENANT)
            .write(Write::DeleteTenant(DeleteTenant {
                remainder,
                prevents_revival: false,
                max_incarnation: None,
            }));
        if expected_ids.is_empty() {
            shard.write(Write::CreateTenant(CreateTenant::default()));
        }
        assert_eq!(shard.list_ids(), expected_ids);
    }
}

#[test]
fn remainder_that_leaves_no_item_deletes_an_explicit_tenant() {
    let [mut shard, _] = Collection::new().shards;
    shard
        .select_tenant("")
        .write(Write::SetTenantPolicy(TenantPolicy { is_explicit: true }));
    let remainder = Some(Filter::and([]));
    shard
        .select_tenant(TENANT)
        .write(Write::DeleteTenant(DeleteTenant {
            remainder,
            prevents_revival: false,
            max_incarnation: None,
        }));
    assert_eq!(
        shard.count_items(None).unwrap_err().code(),
        ErrorCode::NotFound
    );
}

#[test]
fn broadcast_of_a_router_that_ignores_dependencies_is_refused_after_a_move() {
    let mut collection = Collection::new();
    let describe_tenants = |collection: &Collection| {
        collection.shards[0].shard.read(&ReadRequest {
            target: Some(Target {
                route: Some(ShardRoute::default()),
                ..Target::default()
            }),
            operation: Some(Read::Describe(Describe::default())),
            ..ReadRequest::default()
        })
    };
    describe_tenants(&collection).unwrap();
    collection.move_tenant(1).unwrap();
    assert_eq!(
        describe_tenants(&collection).unwrap_err().code(),
        ErrorCode::FailedPrecondition
    );
}

#[test]
fn activation_of_a_declared_tenant_leaves_its_home_shard_with_it() {
    let mut collection = Collection::new();
    collection.shards[0] = Replica::new(&["a"]);
    let home = &mut collection.shards[0];
    let declaration = DeclareTenant {
        expected_item_count: 1,
        shard_indexes: vec![0],
        ..Default::default()
    };
    home.write(Write::DeclareTenant(declaration));
    home.select_tenant("")
        .write(change_generation(Change::Add(create_spec("b"))));
    home.select_route(TENANT, 1)
        .write(upsert_ids([1], &["a", "b"]));
    home.write(change_generation(Change::Activate("b".into())));
    collection.move_tenant(1).unwrap();
    assert!(
        collection
            .select_moved_tenant(1)
            .get_description()
            .generations[1]
            .active
    );
    collection.shards[0]
        .select_tenant("")
        .write(change_generation(Change::Drop("b".into())));
}

#[test]
fn restore_keeps_the_changes_that_a_frozen_added_shard_has_ignored() {
    let mut collection = Collection::new();
    let mut coordinator = collection.request_move(&[1]).unwrap();
    while coordinator.get_action() != (Action::CopyRows { is_final: false }) {
        collection.run_action(&mut coordinator).unwrap();
    }
    for shard in &mut collection.shards {
        shard.select_tenant("").write(create_payload_index("group"));
        shard.write(Write::SetTenantPolicy(TenantPolicy { is_explicit: true }));
    }
    // The attempt stops after the freeze, because the schemas differ.
    collection.run_attempt(coordinator).unwrap_err();
    let [home, _] = crate::adoption::restore_shards(&collection.shards, true);
    let description = home.get_description();
    assert!(description.has_explicit_tenants);
    assert_eq!(description.payload_indexes.len(), 1);
}

#[test]
fn refusal_of_a_retired_layout_is_final_without_a_record() {
    let mut collection = Collection::new();
    let coordinator = collection.request_move(&[1]).unwrap();
    collection.run_attempt(coordinator).unwrap();
    let write_id = WriteId {
        client_id: vec![1; 16].into(),
        ..WriteId::default()
    };
    let source = &mut collection.shards[0];
    let error = source
        .try_write_with_id(delete_ids([1]), Some(write_id))
        .unwrap_err();
    assert_eq!(
        (error.code(), error.is_recorded),
        (ErrorCode::StaleLayout, true)
    );
    assert_eq!(source.shard.get_client_count(), 0);
}

#[test]
fn earlier_shard_purges_a_write_that_reaches_its_log_after_the_move() {
    let mut collection = Collection::new();
    collection.move_tenant(1).unwrap();
    let source = collection.shards[0].select_tenant(TENANT);
    let move_index = source.shard.get_purge_target_index();
    let mut request = source.create_request(upsert_ids([1], &["a"]), None);
    source.shard.clear_stale_write(&mut request);
    source.assert_refused(request.operation.unwrap(), ErrorCode::StaleLayout);
    assert_eq!(source.shard.get_purge_target_index(), move_index);
    source.assert_refused(upsert_ids([1], &["a"]), ErrorCode::StaleLayout);
    assert_eq!(
        source.shard.get_purge_target_index(),
        source.shard.get_applied_index()
    );
}

#[test]
fn earlier_shard_without_a_record_purges_the_writes_that_it_refused() {
    let shards = [0, 1].map(|shard_index| {
        let mut config = create_config(&["a"]);
        config.spec.shard_count = 2;
        Replica::from_config(ShardConfig {
            shard_index,
            ..config
        })
    });
    let home_index = sharding::get_home_shard(TENANT, 2);
    let (mut collection, source_index) = (Collection { shards }, 1 - home_index as usize);
    collection.shards[home_index as usize].write(Write::DeclareTenant(DeclareTenant {
        shard_indexes: vec![0, 1],
        expected_item_count: 1,
        ..Default::default()
    }));
    let source = collection.shards[source_index].select_route(TENANT, 1);
    source.assert_refused(upsert_ids([1], &[]), ErrorCode::InvalidArgument);
    let home = &mut collection.shards[home_index as usize];
    home.write(Write::MoveTenant(MoveTenant::from_operator(vec![
        home_index,
    ])));
    let coordinator = Coordinator::new(home_index, home.shard.find_move(TENANT).unwrap(), "");
    collection.run_attempt(coordinator).unwrap();
    assert!(
        collection.shards[source_index]
            .shard
            .get_purge_target_index()
            > 1
    );
}

#[test]
fn absence_marker_is_invalid_after_a_move_and_a_move_back() {
    let mut collection = Collection::new();
    write_marked(
        &mut collection.shards[0],
        UpsertMode::MarkAbsent,
        7,
        900..901,
    )
    .unwrap();
    for shard_index in [1, 0] {
        collection.move_tenant(shard_index).unwrap();
        assert_invalid_marker(collection.select_moved_tenant(shard_index as usize), 7);
    }
}

#[test]
fn deleted_shard_key_stays_deleted_through_a_quarantine() {
    use quarantine_action::Kind;
    let mut config = create_config(&["v1"]);
    config.spec.multi_tenant = true;
    let mut shard = Replica::from_config(config);
    shard.select_tenant(TENANT).write(upsert_ids([1], &["v1"]));
    shard.write(Write::DeleteTenant(DeleteTenant {
        remainder: None,
        prevents_revival: true,
        max_incarnation: None,
    }));
    let adoption = CopyAdoption {
        cutover: Some(Cutover {
            is_deleted: true,
            ..Cutover::default()
        }),
        kept_partition: PartitionKind::Visible.into(),
        is_member: true,
        ..CopyAdoption::default()
    };
    for kind in [
        Kind::Fence(true),
        Kind::Adopt(adoption),
        Kind::Release(Default::default()),
    ] {
        let step = QuarantineStep {
            fence_id: 1,
            actions: [(TENANT.to_owned(), QuarantineAction { kind: Some(kind) })].into(),
        };
        let step = MoveStep {
            kind: Some(move_step::Kind::Quarantine(step)),
            ..MoveStep::default()
        };
        (shard
            .select_tenant("")
            .try_write_with_id(Write::MoveStep(step), None))
        .unwrap();
    }
    shard.select_tenant(TENANT);
    shard.assert_refused(upsert_ids([2], &["v1"]), ErrorCode::NotFound);
}
