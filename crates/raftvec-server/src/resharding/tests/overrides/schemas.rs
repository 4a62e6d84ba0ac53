//! Checks that an overridden shard regains the changes to all tenants, and keeps its vectors.

use super::*;

impl TestShards {
    pub(super) fn get_schema(&self, shard_index: u32) -> ShardSchema {
        self.describe_placements(shard_index).schema.unwrap()
    }

    #[track_caller]
    fn check_schemas(&self, expected_schema: &ShardSchema) {
        for index in 0..SHARD_COUNT {
            assert_eq!(self.get_schema(index), *expected_schema, "shard {index}");
        }
    }

    /// Returns the number of entries before each change. `v1` and `v2` end as dropped.
    fn re_embed_twice(&self, upsert_vectors: impl Fn(&[&str])) -> Vec<usize> {
        let add_generation = |name: &str| {
            Change::Add(GenerationSpec {
                model: format!("model-{name}"),
                ..create_spec(name)
            })
        };
        let mut counts = vec![self.count_entries()];
        let mut apply_change = |operation| {
            self.write_to_all_shards(operation);
            counts.push(self.count_entries());
        };
        apply_change(change_generation(Change::Rename("v1".into())));
        apply_change(Operation::ChangePayloadIndex(PayloadIndexChange {
            kind: Some(payload_index_change::Kind::Create(PayloadIndexSpec {
                key: "group".into(),
                ..PayloadIndexSpec::default()
            })),
            ..PayloadIndexChange::default()
        }));
        for (old_name, new_name) in [("v1", "v2"), ("v2", "v3")] {
            apply_change(change_generation(add_generation(new_name)));
            upsert_vectors(&[old_name, new_name]);
            for change in [
                Change::Activate(new_name.into()),
                Change::Deactivate(old_name.into()),
                Change::Drop(old_name.into()),
            ] {
                apply_change(change_generation(change));
            }
        }
        apply_change(Operation::SetTenantPolicy(TenantPolicy {
            is_explicit: true,
        }));
        counts
    }
}

pub(super) fn list_vectors(names: &[&str]) -> Vec<Vector> {
    Vec::from_iter(names.iter().map(|name| Vector::new(*name, &[1.0])))
}

#[tokio::test]
async fn shards_without_rows_regain_the_schema_from_any_rollback() {
    let intact = TestShards::new();
    let counts = intact.re_embed_twice(|_| {});
    let expected_schema = intact.get_schema(0);
    for (&first_count, &second_count) in counts
        .iter()
        .flat_map(|first| counts.iter().map(move |second| (first, second)))
    {
        let mut kept_counts = vec![(0, first_count), (2, second_count)];
        (intact.override_shards(&kept_counts).await).check_schemas(&expected_schema);
        // No shard is intact, but one has lost nothing.
        kept_counts.push((1, usize::MAX));
        (intact.override_shards(&kept_counts).await).check_schemas(&expected_schema);
    }
}

#[tokio::test]
async fn shard_keeps_a_dropped_generation_until_its_rows_have_another() {
    let [home, other, _] = list_shard_indexes();
    let intact = TestShards::new();
    intact.upsert_items(0..ITEM_COUNT);
    let counts = intact.re_embed_twice(|names| intact.upsert_vectors(&list_vectors(names)));
    let expected_schema = intact.get_schema(other);
    for count in counts {
        let shards = intact.roll_back_shards(&[(home, count)]);
        let expected_items = shards.list_routed_items();
        shards.recover_shards().await;
        assert_eq!(shards.list_routed_items(), expected_items);
        let stored_names = expected_items.values().flat_map(|item| &item.vectors);
        // Either dropped name may be that of the unnamed generation, so it gets neither.
        if (stored_names.clone()).any(|vector| vector.generation.is_empty()) {
            assert_eq!(shards.get_schema(home).generations.len(), 1);
            continue;
        }
        let stored_names = BTreeSet::from_iter(stored_names.map(|vector| &vector.generation));
        let active_names = shards.list_activations(home);
        assert!(
            !active_names.is_empty() && active_names.iter().all(|name| stored_names.contains(name))
        );

        // The operator backfills, and repeats the end of the re-embedding.
        let names = stored_names
            .iter()
            .map(|name| name.as_str())
            .filter(|&name| name != "v3");
        let dropped_names = Vec::from_iter(names);
        shards.upsert_vectors(&list_vectors(&[&dropped_names[..], &["v3"]].concat()));
        shards.change_all_tenants([Change::Activate("v3".into())]);
        for name in dropped_names {
            let deactivation = change_generation(Change::Deactivate(name.into()));
            shards.0.lock().write(home, "", deactivation).unwrap();
            shards.change_all_tenants([Change::Drop(name.into())]);
        }
        shards.check_schemas(&expected_schema);
        shards.move_tenant(&[other]).await;
    }
}

#[tokio::test]
async fn overridden_first_shard_refuses_an_addition_with_another_model() {
    let shards = TestShards::new();
    shards.re_embed_twice(|_| {});
    let shards = shards.override_shards(&[(0, 0)]).await;
    let addition = change_generation(Change::Add(create_spec("v3")));
    let error = shards.0.lock().write(0, "", addition).unwrap_err();
    assert_eq!(error.code(), ErrorCode::AlreadyExists);
}

#[tokio::test]
async fn shard_at_the_generation_limit_gains_none_and_loses_no_vector() {
    let [home, ..] = list_shard_indexes();
    let shards = TestShards::new();
    let names =
        Vec::from_iter((1..=limits::MAX_GENERATION_COUNT).map(|number| format!("v{number}")));
    shards.change_all_tenants([Change::Rename("v1".into())]);
    shards.change_all_tenants(names.iter().map(|name| Change::Add(create_spec(name))));
    shards.upsert_vectors(&list_vectors(&Vec::from_iter(
        names.iter().map(String::as_str),
    )));
    let (count, expected_items) = (shards.count_entries(), shards.list_routed_items());
    shards.change_all_tenants([Change::Drop("v2".into()), Change::Add(create_spec("new"))]);
    let shards = shards.override_shards(&[(home, count)]).await;
    assert_eq!(shards.list_routed_items(), expected_items);
    assert_eq!(shards.get_schema(home).generations.len(), names.len());
}

#[tokio::test]
async fn delayed_step_does_not_undo_a_change_after_the_recovery() {
    let shards = TestShards::new();
    shards.re_embed_twice(|_| {});
    let shards = shards.override_shards(&[(0, 0)]).await;
    let (_, step) = shards.list_entries().pop().unwrap();
    let finish = ShardCommand {
        format_version: MAX_CLUSTER_VERSION,
        kind: Some(shard_command::Kind::FinishOverrideEpoch(OVERRIDE_EPOCH)),
        keeps_vector_rows: true,
    };
    shards.0.lock().apply_command(0, &finish).unwrap();
    shards.write_to_all_shards(Operation::SetTenantPolicy(TenantPolicy {
        is_explicit: false,
    }));
    shards.0.lock().apply_command(0, &step).unwrap();
    shards.check_schemas(&shards.get_schema(1));
}
