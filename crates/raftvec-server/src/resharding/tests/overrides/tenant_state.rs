//! Checks that a recovery keeps the deletions, activations and generations that some shard has.

use raftvec_resharding::list_lost_creations;

use super::*;

const ITEM_COUNT: u64 = 24;

impl TestShards {
    fn count_entries(&self) -> usize {
        self.0.lock().entries.lock().len()
    }

    fn write_to_all_shards(&self, operation: Operation) {
        for index in 0..SHARD_COUNT {
            self.0.lock().write(index, "", operation.clone()).unwrap();
        }
    }

    fn write_to_members(&self, operation: Operation) {
        for index in self.refresh_layout().shard_indexes {
            (self.0.lock().write(index, TENANT, operation.clone())).unwrap();
        }
    }

    /// Adds `v2` next to `v1`, and upserts items with both vectors.
    fn upsert_with_two_generations(&self) {
        self.write_to_all_shards(change_generation(Change::Rename("v1".into())));
        self.write_to_all_shards(change_generation(Change::Add(create_spec("v2"))));
        let items = Vec::from_iter((0..ITEM_COUNT).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("v1", &[1.0]), Vector::new("v2", &[2.0])],
            ..Item::default()
        }));
        self.write_to_members(Operation::Upsert(Upsert { items }));
    }

    /// Takes shard indexes, and the number of entries of all shards after which their logs end.
    fn roll_back_shards(&self, kept_counts: &[(u32, usize)]) -> Self {
        let entries = self.0.lock().entries.lock().clone();
        let kept_entries = entries.into_iter().enumerate().filter(|(count, entry)| {
            (kept_counts.iter()).all(|(index, kept_count)| *index != entry.0 || count < kept_count)
        });
        let entries = Vec::from_iter(kept_entries.map(|(_, entry)| entry));
        Self::from_entries(&entries, &[], 0)
    }

    fn plan_recovery(&self, overridden_shards: &[u32]) -> TenantRecovery {
        let indexes = BTreeSet::from_iter(overridden_shards.iter().copied());
        let tenants = list_lost_declarations(&self.list_placements(), SHARD_COUNT, &indexes);
        plan_recoveries(&self.list_hashed_placements(tenants), SHARD_COUNT, &indexes).remove(0)
    }

    async fn override_shards(&self, kept_counts: &[(u32, usize)]) -> Self {
        let shards = self.roll_back_shards(kept_counts);
        let plan = shards.plan_recovery(&Vec::from_iter(kept_counts.iter().map(|pair| pair.0)));
        recover_tenant(&shards, &plan).await.unwrap();
        shards
    }

    /// Applies the command that the leader of `shard_index` proposes for the override with epoch 1.
    fn recover_creations(&self, shard_index: u32, overridden_shards: &[u32]) {
        let mut placements = self.list_placements();
        for &index in overridden_shards {
            placements[index as usize].is_overridden = true;
        }
        let creations = LostCreations {
            override_epoch: 1,
            tenants: list_lost_creations(&placements, shard_index),
        };
        self.apply_kind(
            shard_index,
            shard_command::Kind::RecoverCreations(creations),
        );
    }

    fn apply_kind(&self, shard_index: u32, kind: shard_command::Kind) {
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(kind),
        };
        self.0.lock().apply_command(shard_index, &command).unwrap();
    }

    fn get_partition(&self, shard_index: u32) -> PartitionState {
        let mut placements = self.list_placements().remove(shard_index as usize);
        placements.tenants.remove(0).partition.unwrap()
    }
}

fn find_tenant_name(home_shard: u32) -> String {
    (0..)
        .map(|number| format!("tenant{number}"))
        .find(|name| sharding::get_home_shard(name, SHARD_COUNT) == home_shard)
        .unwrap()
}

fn create_deletion() -> Operation {
    Operation::DeleteTenant(DeleteTenant::default())
}

fn create_policy(is_explicit: bool) -> Operation {
    Operation::SetTenantPolicy(TenantPolicy { is_explicit })
}

#[tokio::test]
async fn recovery_revives_no_item_of_a_deleted_tenant() {
    let [home, source, target] = list_shard_indexes();
    for is_explicit in [true, false] {
        for deleted_layout in [&[home][..], &[home, target]] {
            for is_created_again in [true, false] {
                let shards = TestShards::new();
                shards.upsert_items(0..ITEM_COUNT);
                shards.move_tenant(&[source]).await;
                shards.write_to_all_shards(create_policy(is_explicit));
                let count = shards.count_entries();
                shards.move_tenant(deleted_layout).await;
                shards.write_to_members(create_deletion());
                if deleted_layout.len() == 1 {
                    shards.move_tenant(&[home, target]).await;
                }
                if is_created_again {
                    shards.write_to_members(Operation::CreateTenant(CreateTenant::default()));
                }
                let kept_counts = [(source, count), (target, count)];
                let shards = shards.override_shards(&kept_counts).await;
                assert_eq!(
                    list_shard_indexes().map(|index| shards.get_partition(index).item_count),
                    [0; 3],
                    "{is_explicit}, {deleted_layout:?}, {is_created_again}"
                );
            }
        }
    }
}

#[tokio::test]
async fn recovery_keeps_the_items_that_follow_a_deletion_of_the_tenant() {
    let [home, source, target] = list_shard_indexes();
    let shards = TestShards::new();
    shards.upsert_items(0..ITEM_COUNT);
    shards.move_tenant(&[source]).await;
    shards.write_to_members(create_deletion());
    shards.upsert_items(50..60);
    let count = shards.count_entries();
    shards.move_tenant(&[home, target]).await;
    let kept_counts = [(source, count), (target, count)];
    let shards = shards.override_shards(&kept_counts).await;
    let expected_ids = (50..60).map(ItemId::from).collect();
    assert_eq!(shards.list_routed_ids().await, expected_ids);
}

#[tokio::test]
async fn recovery_keeps_the_deletion_mark_of_a_source() {
    let [_, source, target] = list_shard_indexes();
    let shards = TestShards::new();
    shards.upsert_items(0..ITEM_COUNT);
    shards.move_tenant(&[source]).await;
    shards.write_to_all_shards(create_policy(true));
    shards.write_to_members(create_deletion());
    let count = shards.count_entries();
    shards.move_tenant(&[target]).await;
    let kept_counts = [(source, count), (target, count)];
    let shards = shards.override_shards(&kept_counts).await;
    assert!(shards.get_partition(target).is_deleted);
}

/// Deletes an explicit tenant with three shards, and creates it again. Returns the entry counts before
/// and after the deletion.
async fn recreate_tenant(is_deleted_before_move: bool) -> (TestShards, [usize; 2]) {
    let shards = TestShards::new();
    shards.upsert_items(0..ITEM_COUNT);
    shards.write_to_all_shards(create_policy(true));
    if !is_deleted_before_move {
        shards.move_tenant(&list_shard_indexes()).await;
    }
    let count_before = shards.count_entries();
    shards.write_to_members(create_deletion());
    if is_deleted_before_move {
        shards.move_tenant(&list_shard_indexes()).await;
    }
    let count_after = shards.count_entries();
    shards.write_to_members(Operation::CreateTenant(CreateTenant::default()));
    shards.upsert_items(50..50 + ITEM_COUNT);
    (shards, [count_before, count_after])
}

#[tokio::test]
async fn recovery_keeps_the_creation_that_follows_a_deletion() {
    let [home, first, second] = list_shard_indexes();
    for is_deleted_before_move in [true, false] {
        let (intact, [_, count]) = recreate_tenant(is_deleted_before_move).await;
        let expected_ids = intact.list_shard_ids(second).await;
        // With 0 entries, `first` gets the mark from the recovery of its layout.
        for first_count in [count, 0] {
            for order in [[home, first], [first, home]] {
                let kept_counts = [(home, count), (first, first_count)];
                let shards = intact.override_shards(&kept_counts).await;
                shards.recover_creations(order[0], &order);
                shards.recover_creations(order[1], &order[1..]);
                assert_eq!(
                    list_shard_indexes().map(|index| shards.get_partition(index).is_deleted),
                    [false; 3],
                    "{is_deleted_before_move}, {first_count}, {order:?}"
                );
                assert_eq!(shards.list_routed_ids().await, expected_ids);
            }
        }
    }
}

#[tokio::test]
async fn recovery_keeps_a_deletion_mark_that_no_later_creation_contradicts() {
    let [home, first, second] = list_shard_indexes();
    let (intact, [count_before, count_after]) = recreate_tenant(false).await;
    // The other members precede the deletion, and one of them has finished its recovery.
    let kept_counts = [
        (home, count_after),
        (first, count_before),
        (second, count_before),
    ];
    let shards = intact.override_shards(&kept_counts).await;
    shards.recover_creations(home, &[home, first]);
    assert!(shards.get_partition(home).is_deleted);

    // An intact member has a second deletion.
    let count = intact.count_entries();
    intact.write_to_members(create_deletion());
    let shards = (intact.override_shards(&[(home, count_after), (first, count)])).await;
    shards.recover_creations(home, &[home, first]);
    assert!(shards.get_partition(home).is_deleted);
}

#[tokio::test]
async fn delayed_recovery_of_a_creation_has_no_effect() {
    let [home, ..] = list_shard_indexes();
    let (intact, [_, count]) = recreate_tenant(false).await;
    let shards = intact.override_shards(&[(home, count)]).await;
    assert_eq!(
        list_lost_creations(&shards.list_placements(), home),
        [TENANT]
    );
    shards.apply_kind(home, shard_command::Kind::FinishOverrideEpoch(1));
    shards.recover_creations(home, &[home]);
    assert!(shards.get_partition(home).is_deleted);
}

#[test]
fn recovery_finds_the_lost_creation_of_a_declared_tenant() {
    let [home, first, second] = list_shard_indexes();
    for layout in [[first, home], [first, second]] {
        let intact = declare_tenant(&layout, ITEM_COUNT);
        intact.write_to_all_shards(create_policy(true));
        let write = |index, operation| intact.0.lock().write(index, TENANT, operation).unwrap();
        for index in layout {
            write(index, create_deletion());
        }
        // A home shard outside the layout has a record without the mark.
        let mut placements = intact.list_placements();
        placements[layout[1] as usize].is_overridden = true;
        assert!(list_lost_creations(&placements, first).is_empty());

        write(layout[1], Operation::CreateTenant(CreateTenant::default()));
        assert_eq!(
            list_lost_creations(&intact.list_placements(), first),
            [TENANT]
        );
    }
}

#[tokio::test]
async fn recovery_keeps_the_activations_of_a_source() {
    let [home, first, target] = list_shard_indexes();
    // The home shard has no placement before the first move.
    for (source, next_shard) in [(first, target), (home, first)] {
        for is_interrupted in [false, true] {
            let shards = TestShards::new();
            shards.upsert_with_two_generations();
            if source != home {
                shards.move_tenant(&[source]).await;
            }
            shards.write_to_members(change_generation(Change::Activate("v2".into())));
            shards.write_to_members(change_generation(Change::Deactivate("v1".into())));
            let count = shards.count_entries();
            shards.move_tenant(&[next_shard]).await;
            shards.move_tenant(&[target]).await;
            let shards = shards.roll_back_shards(&[(source, count), (target, count)]);
            let plan = shards.plan_recovery(&[source, target]);
            recover_tenant(&shards, &plan).await.unwrap();
            let shards = match is_interrupted {
                // The last two entries of each shard are its switch and its release.
                true => {
                    let end = shards.count_entries() - 2 * SHARD_COUNT as usize + 1;
                    (shards.override_shards(&[(home, end), (first, end), (target, end)])).await
                }
                false => shards,
            };
            assert_eq!(
                shards.get_partition(target).active_generations,
                ["v2"],
                "{source}, {is_interrupted}"
            );
        }
    }
}

#[tokio::test]
async fn recovery_keeps_the_vectors_of_a_generation_that_the_target_has_lost() {
    let [_, source, target] = list_shard_indexes();
    let other_tenant = find_tenant_name(target);
    for is_first_dropped in [true, false] {
        let shards = TestShards::new();
        (shards
            .0
            .lock()
            .write(target, &other_tenant, create_upsert(1)))
        .unwrap();
        let target_count = shards.count_entries();
        (shards
            .0
            .lock()
            .write(target, &other_tenant, create_deletion()))
        .unwrap();
        shards.upsert_with_two_generations();
        if is_first_dropped {
            for change in [
                Change::Activate("v2".into()),
                Change::Deactivate("v1".into()),
                Change::Drop("v1".into()),
            ] {
                shards.write_to_all_shards(change_generation(change));
            }
        }
        shards.move_tenant(&[source]).await;
        let expected_items = shards.list_shard_items(source).await;
        let expected_names = shards.get_partition(source).active_generations;
        let count = shards.count_entries();
        shards.move_tenant(&[target]).await;
        let kept_counts = [(source, count), (target, target_count)];
        let shards = shards.override_shards(&kept_counts).await;
        assert_eq!(shards.list_shard_items(target).await, expected_items);
        let active_names = shards.get_partition(target).active_generations;
        assert_eq!(active_names, expected_names);

        // The target has the other tenant's only vector, in a generation that the source may have dropped.
        let get = read_request::Operation::Get(Get {
            ids: vec![1.into()],
            projection: Some(Projection::new(true, true)),
        });
        shards.0.lock().layout_version = 0;
        match shards.0.lock().read(target, &other_tenant, get) {
            Ok(read_response::Result::Page(page)) => {
                assert_eq!(page.items[0].vectors, [Vector::new("v1", &[1.0])]);
            }
            other => panic!("unexpected result {other:?}"),
        }
    }
}

#[tokio::test]
async fn recovery_at_the_generation_limit_repeats_a_lost_drop_that_deletes_no_only_vector() {
    let [_, source, target] = list_shard_indexes();
    let other_tenant = find_tenant_name(target);
    for (dropped_names, expected_name) in [
        // The other tenant has only `v1`, and `v2` is active.
        (&["v1", "v2", "v3"][..], "v3"),
        (&["v1", "v2"], "v2"),
    ] {
        let shards = TestShards::new();
        let write_other = |operation| shards.0.lock().write(target, &other_tenant, operation);
        let change_all = |change| shards.write_to_all_shards(change_generation(change));
        write_other(create_upsert(1)).unwrap();
        change_all(Change::Rename("v1".into()));
        for number in 2..=limits::MAX_GENERATION_COUNT {
            change_all(Change::Add(create_spec(&format!("v{number}"))));
        }
        for operation in [
            Operation::CreateTenant(CreateTenant::default()),
            change_generation(Change::Activate("v2".into())),
        ] {
            shards.0.lock().write(target, "empty", operation).unwrap();
        }
        let target_count = shards.count_entries();

        change_all(Change::Deactivate("v1".into()));
        change_all(Change::Deactivate("v2".into()));
        for name in dropped_names {
            change_all(Change::ForceDrop((*name).into()));
        }
        change_all(Change::Add(create_spec("new")));
        let items = Vec::from_iter((0..ITEM_COUNT).map(|id| Item {
            id: Some(id.into()),
            vectors: vec![Vector::new("new", &[2.0])],
            ..Item::default()
        }));
        shards.write_to_members(Operation::Upsert(Upsert { items }));
        shards.move_tenant(&[source]).await;
        let expected_items = shards.list_shard_items(source).await;
        let count = shards.count_entries();
        shards.move_tenant(&[target]).await;
        let kept_counts = [(source, count), (target, target_count)];
        let shards = shards.override_shards(&kept_counts).await;
        assert_eq!(shards.list_shard_items(target).await, expected_items);
        let schema = shards.list_placements().remove(target as usize).schema;
        assert_eq!(schema.unwrap().dropped_generations, [expected_name]);
    }
}
