//! Checks that a recovery keeps the deletions, activations and generations that some shard has.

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
async fn recovery_at_the_generation_limit_drops_no_generation() {
    let [_, source, target] = list_shard_indexes();
    let shards = TestShards::new();
    let change_all = |change| shards.write_to_all_shards(change_generation(change));
    shards.upsert_with_two_generations();
    shards.move_tenant(&[source]).await;
    for number in 3..=limits::MAX_GENERATION_COUNT {
        change_all(Change::Add(create_spec(&format!("v{number}"))));
    }
    let get_target_schema =
        |shards: &TestShards| shards.list_placements().remove(target as usize).schema;
    let expected_schema = get_target_schema(&shards);
    let target_count = shards.count_entries();

    change_all(Change::Activate("v2".into()));
    change_all(Change::Deactivate("v1".into()));
    change_all(Change::Drop("v1".into()));
    change_all(Change::Add(create_spec("new")));
    let expected_items = shards.list_shard_items(source).await;
    let count = shards.count_entries();
    shards.move_tenant(&[target]).await;
    let kept_counts = [(source, count), (target, target_count)];
    let shards = shards.override_shards(&kept_counts).await;
    assert_eq!(shards.list_shard_items(target).await, expected_items);
    // The target has no row with `v1`, but the next recovered tenant may have its only vectors in it.
    assert_eq!(get_target_schema(&shards), expected_schema);
}
