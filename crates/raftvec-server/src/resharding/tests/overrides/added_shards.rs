//! Checks the quarantine on an added shard that has yet to finish its first move.

use super::schemas::list_vectors;
use super::*;

const INITIAL_SHARD: u32 = 0;
const ADDED_SHARD: u32 = 1;
const OTHER_TENANT: &str = "globex";

impl TestShards {
    fn select_tenant(&self, tenant: &'static str) {
        self.0.lock().tenant = tenant;
        self.refresh_layout();
    }

    /// Gives the items of `tenants` the generation `v2`, and drops `v1`.
    fn re_embed_tenants(&self, tenants: &[&'static str]) {
        self.change_all_tenants([Change::Rename("v1".into()), Change::Add(create_spec("v2"))]);
        for tenant in tenants {
            self.select_tenant(tenant);
            self.upsert_vectors(&list_vectors(&["v1", "v2"]));
        }
        self.change_all_tenants([
            Change::Activate("v2".into()),
            Change::Deactivate("v1".into()),
            Change::Drop("v1".into()),
        ]);
    }

    async fn keep_only_copy(&self, tenant: &'static str) {
        self.select_tenant(tenant);
        let copies = self.list_copies().await;
        assert_eq!(copies.len(), 1, "{copies:?}");
        self.keep_copy(&copies[0]).await;
    }

    #[track_caller]
    fn check_items_have_v1(&self, is_staged: bool) {
        self.select_tenant(TENANT);
        let items = self.export_partition(ADDED_SHARD, is_staged);
        assert_eq!(items.len() as u64, ITEM_COUNT);
        for item in items.values() {
            assert_eq!(item.vectors, list_vectors(&["v1"]));
        }
    }
}

/// Stores the items of two tenants on the only initial shard.
fn create_shards(is_renamed: bool) -> TestShards {
    let shards = TestShards::from_spec(CollectionSpec {
        shard_count: 1,
        ..create_collection_spec()
    });
    for tenant in [OTHER_TENANT, TENANT] {
        shards.select_tenant(tenant);
        shards.upsert_items(0..ITEM_COUNT);
    }
    shards.change_all_tenants(is_renamed.then(|| Change::Rename("v1".into())));
    shards
}

/// Moves the tenant to the added shard. Returns the number of entries through that shard's import.
async fn move_to_added_shard(shards: &TestShards) -> usize {
    let count = shards.count_entries();
    shards.move_tenant(&[ADDED_SHARD]).await;
    let entries = shards.list_entries().into_iter().enumerate().skip(count);
    let mut steps = entries.filter(|(_, entry)| entry.0 == ADDED_SHARD);
    steps.nth(1).unwrap().0 + 1
}

#[tokio::test]
async fn kept_copy_has_its_vectors_whichever_tenant_gives_the_shard_its_schema() {
    for is_renamed in [true, false] {
        let intact = create_shards(is_renamed);
        let count = move_to_added_shard(&intact).await;
        intact.select_tenant(OTHER_TENANT);
        intact.move_tenant(&[ADDED_SHARD]).await;
        intact.re_embed_tenants(&[TENANT, OTHER_TENANT]);
        for tenants in [[TENANT, OTHER_TENANT], [OTHER_TENANT, TENANT]] {
            let shards = intact.override_shards(&[(ADDED_SHARD, count)]).await;
            for tenant in tenants {
                shards.keep_only_copy(tenant).await;
            }
            shards.check_items_have_v1(false);
            assert_eq!(shards.list_activations(ADDED_SHARD), ["v1"]);
        }
    }
}

#[tokio::test]
async fn move_of_another_tenant_deletes_no_vector_of_a_quarantined_copy() {
    for is_renamed in [true, false] {
        let shards = create_shards(is_renamed);
        let count = move_to_added_shard(&shards).await;
        shards.re_embed_tenants(&[TENANT, OTHER_TENANT]);
        let shards = shards.override_shards(&[(ADDED_SHARD, count)]).await;
        shards.select_tenant(OTHER_TENANT);
        shards.request_move(&[ADDED_SHARD]);
        _ = run_actions(&shards, &mut shards.create_coordinator()).await;
        shards.check_items_have_v1(true);
    }
}

#[tokio::test]
async fn added_shard_regains_the_changes_from_before_and_during_its_quarantine() {
    let shards = create_shards(true);
    let count = move_to_added_shard(&shards).await;
    shards.write_to_all_shards(Operation::ChangePayloadIndex(PayloadIndexChange {
        kind: Some(payload_index_change::Kind::Create(PayloadIndexSpec {
            key: "user".into(),
            ..PayloadIndexSpec::default()
        })),
        ..PayloadIndexChange::default()
    }));
    shards.change_all_tenants([Change::Add(create_spec("v2"))]);
    let shards = shards.override_shards(&[(ADDED_SHARD, count)]).await;
    shards.write_to_all_shards(Operation::SetTenantPolicy(TenantPolicy {
        is_explicit: true,
    }));
    shards.keep_only_copy(TENANT).await;
    let expected_schema = shards.get_schema(INITIAL_SHARD);
    assert_eq!(shards.get_schema(ADDED_SHARD), expected_schema);
    shards.check_items_have_v1(false);
}

#[tokio::test]
async fn tenant_whose_added_shard_lost_its_whole_move_has_the_default_activations() {
    let shards = create_shards(true);
    shards.change_all_tenants([Change::Add(create_spec("v2"))]);
    move_to_added_shard(&shards).await;
    let shards = shards.override_shards(&[(ADDED_SHARD, 0)]).await;
    shards.keep_only_copy(TENANT).await;
    assert_eq!(shards.list_activations(ADDED_SHARD), ["v1"]);
}
