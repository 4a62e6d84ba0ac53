//! Checks the quarantine of tenants whose deletions, activations or generations differ.

use super::*;

impl TestShards {
    pub(super) fn write_to_all_shards(&self, operation: Operation) {
        for index in 0..SHARD_COUNT {
            self.0.lock().write(index, "", operation.clone()).unwrap();
        }
    }

    pub(super) fn change_all_tenants(&self, changes: impl IntoIterator<Item = Change>) {
        for change in changes {
            self.write_to_all_shards(change_generation(change));
        }
    }

    fn write_to_members(&self, operation: Operation) {
        for index in self.refresh_layout().shard_indexes {
            (self.0.lock().write(index, TENANT, operation.clone())).unwrap();
        }
    }

    pub(super) fn upsert_vectors(&self, vectors: &[Vector]) {
        self.write_items(0..ITEM_COUNT, |id| {
            let items = vec![Item {
                id: Some(id.into()),
                vectors: vectors.to_vec(),
                ..Item::default()
            }];
            Operation::Upsert(Upsert { items })
        });
    }

    /// Adds `v2` next to `v1`, and upserts items with both vectors.
    fn upsert_with_two_generations(&self) {
        self.change_all_tenants([Change::Rename("v1".into()), Change::Add(create_spec("v2"))]);
        self.upsert_vectors(&[Vector::new("v1", &[1.0]), Vector::new("v2", &[2.0])]);
    }

    fn describe_tenant(&self, shard_index: u32) -> Result<Description> {
        self.refresh_layout();
        let operation = read_request::Operation::Describe(Describe::default());
        match self.0.lock().read(shard_index, TENANT, operation)? {
            read_response::Result::Description(description) => Ok(description),
            other => panic!("unexpected result {other:?}"),
        }
    }

    pub(super) fn list_activations(&self, shard_index: u32) -> Vec<String> {
        let generations = self
            .describe_tenant(shard_index)
            .unwrap()
            .generations
            .into_iter();
        Vec::from_iter(generations.filter_map(|status| status.active.then_some(status.spec?.name)))
    }

    #[track_caller]
    fn check_reason(&self, expected_text: &str) {
        let [home, ..] = list_shard_indexes();
        let reasons = self.0.lock().shards[home as usize].list_quarantined_tenants();
        assert!(reasons[TENANT].contains(expected_text), "{reasons:?}");
    }

    /// Keeps the copy with the most items.
    async fn keep_largest_copy(&self) {
        let copies = self.list_copies().await;
        self.keep_copy(
            copies
                .iter()
                .max_by_key(|copy| copy.get_item_count())
                .unwrap(),
        )
        .await;
    }
}

fn create_deletion() -> Operation {
    Operation::DeleteTenant(DeleteTenant::default())
}

fn create_policy(is_explicit: bool) -> Operation {
    Operation::SetTenantPolicy(TenantPolicy { is_explicit })
}

#[tokio::test]
async fn newest_copy_of_a_deleted_tenant_revives_no_item() {
    let [home, source, _] = list_shard_indexes();
    for is_explicit in [true, false] {
        let shards = TestShards::new();
        shards.upsert_items(0..ITEM_COUNT);
        shards.move_tenant(&[source]).await;
        shards.write_to_all_shards(create_policy(is_explicit));
        let count = shards.count_entries();
        shards.move_tenant(&[home]).await;
        shards.write_to_members(create_deletion());
        let shards = shards.override_shards(&[(source, count)]).await;
        shards.check_tenant_is_refused();
        let copies = shards.list_copies().await;
        assert_eq!(
            Vec::from_iter(copies.iter().map(TenantCopy::get_item_count)),
            [0, ITEM_COUNT]
        );
        shards.keep_copy(&copies[0]).await;
        assert_eq!(shards.list_routed_items(), Items::new());
        assert_eq!(shards.describe_tenant(home).is_err(), is_explicit);
    }
}

#[tokio::test]
async fn tenant_whose_shards_disagree_about_its_deletion_is_quarantined() {
    let [home, first, second] = list_shard_indexes();
    for layout in [[home, first], [first, second]] {
        for (overridden_shard, is_created_again) in layout
            .into_iter()
            .flat_map(|index| [(index, false), (index, true)])
        {
            let shards = declare_tenant(&layout, ITEM_COUNT);
            shards.write_to_all_shards(create_policy(true));
            let mut count = shards.count_entries();
            shards.write_to_members(create_deletion());
            if is_created_again {
                count = shards.count_entries();
                shards.write_to_members(Operation::CreateTenant(CreateTenant::default()));
                shards.upsert_items(0..ITEM_COUNT);
            }
            let shards = shards.roll_back_shards(&[(overridden_shard, count)]);
            assert_eq!(shards.recover_and_check_copies().await, None);
            shards.check_reason("whether it is deleted");
            shards.keep_largest_copy().await;
            let item_counts = layout.map(|index| shards.describe_tenant(index).unwrap().item_count);
            assert!(item_counts.iter().sum::<u64>() > 0);
        }
    }
}

#[tokio::test]
async fn tenant_whose_shards_disagree_about_generations_is_quarantined() {
    let [home, first, _] = list_shard_indexes();
    let shards = declare_tenant(&[home, first], 0);
    shards.change_all_tenants([Change::Rename("v1".into())]);
    let first_count = shards.count_entries();
    shards.upsert_with_two_generations();
    let second_count = shards.count_entries();
    shards.write_to_members(change_generation(Change::Activate("v2".into())));
    for count in [first_count, second_count] {
        let shards = shards.override_shards(&[(first, count)]).await;
        shards.check_reason("its active generations");
        let expected_partitions = shards.export_partitions();
        shards.keep_largest_copy().await;
        assert_eq!(shards.export_partitions(), expected_partitions);
        shards.write_to_members(change_generation(Change::Activate("v2".into())));
        assert_eq!(
            shards.list_activations(home),
            shards.list_activations(first)
        );
    }
    // The disk is from a history in which the name had another dimension.
    let shards = shards.roll_back_shards(&[(first, first_count)]);
    let addition = Change::Add(GenerationSpec {
        dimension: 2,
        ..create_spec("v2")
    });
    (shards
        .0
        .lock()
        .write(first, "", change_generation(addition)))
    .unwrap();
    shards.recover_shards().await;
    shards.check_reason("its generations");
}

#[tokio::test]
async fn kept_copy_has_the_activations_of_its_shards() {
    let [_, source, target] = list_shard_indexes();
    let shards = TestShards::new();
    shards.upsert_with_two_generations();
    shards.move_tenant(&[source]).await;
    shards.write_to_members(change_generation(Change::Activate("v2".into())));
    shards.write_to_members(change_generation(Change::Deactivate("v1".into())));
    let count = shards.count_entries();
    shards.move_tenant(&[target]).await;
    let shards = shards
        .override_shards(&[(source, count), (target, count)])
        .await;
    shards.keep_largest_copy().await;
    assert_eq!(shards.list_activations(source), ["v2"]);
}

#[tokio::test]
async fn kept_copy_has_the_vectors_that_its_lost_target_could_not_store() {
    let [_, source, target] = list_shard_indexes();
    for is_redefined in [false, true] {
        let shards = TestShards::new();
        shards.upsert_with_two_generations();
        shards.move_tenant(&[source]).await;
        let target_count = shards.count_entries();
        shards.change_all_tenants([Change::Add(create_spec("new"))]);
        shards.upsert_vectors(&[Vector::new("v1", &[1.0]), Vector::new("new", &[3.0])]);
        let expected_items = shards.list_routed_items();
        let count = shards.count_entries();
        shards.move_tenant(&[target]).await;
        let shards = shards.roll_back_shards(&[(source, count), (target, target_count)]);
        let specs = match is_redefined {
            true => vec![GenerationSpec {
                dimension: 2,
                ..create_spec("new")
            }],
            false => Vec::from_iter(
                (3..=limits::MAX_GENERATION_COUNT).map(|number| create_spec(&format!("v{number}"))),
            ),
        };
        for spec in specs {
            (shards
                .0
                .lock()
                .write(target, "", change_generation(Change::Add(spec))))
            .unwrap();
        }
        shards.recover_shards().await;
        shards.check_reason("has lost its move");
        shards.keep_largest_copy().await;
        assert_eq!(shards.list_routed_items(), expected_items);
    }
}

#[tokio::test]
async fn quarantine_refuses_a_drop_and_no_other_tenant() {
    let [_, source, target] = list_shard_indexes();
    let shards = TestShards::new();
    shards.upsert_with_two_generations();
    shards.move_tenant(&[source]).await;
    let count = shards.count_entries();
    shards.move_tenant(&[target]).await;
    // The source's log ends with its freeze, which would delay every change to all tenants.
    let entries = shards.list_entries().into_iter().enumerate().skip(count);
    let (freeze_index, _) = { entries }
        .find(|(_, (index, _))| *index == source)
        .unwrap();
    let shards = shards
        .override_shards(&[(source, freeze_index + 1), (target, count)])
        .await;
    let expected_partitions = shards.export_partitions();
    shards.change_all_tenants([Change::Add(create_spec("v3"))]);
    for index in 0..SHARD_COUNT {
        for change in [Change::Drop("v2".into()), Change::ForceDrop("v2".into())] {
            let error = (shards.0.lock().write(index, "", change_generation(change))).unwrap_err();
            assert!(error.message.contains("is quarantined"), "{error}");
        }
        let mut names = (0..).map(|number| format!("tenant{number}"));
        let name = names.find(|name| sharding::get_home_shard(name, SHARD_COUNT) == index);
        (shards
            .0
            .lock()
            .write(index, &name.unwrap(), create_upsert(1)))
        .unwrap();
    }
    assert_eq!(shards.export_partitions(), expected_partitions);
}
