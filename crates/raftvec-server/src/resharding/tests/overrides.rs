//! Stops a series of moves at each entry, rolls back logs as `force-rejoin` can, and recovers.

mod sequences;
mod tenant_state;

use std::collections::BTreeSet;
use std::ops::Range;

use raftvec_resharding::{TenantRecovery, list_lost_declarations, plan_recoveries};

use super::*;
use crate::resharding::override_recovery::call_shards;
use crate::resharding::row_copier::decode_row_keys;
use crate::resharding::tenant_recovery::recover_tenant;

fn create_upsert(id: u64) -> Operation {
    let items = vec![Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    }];
    Operation::Upsert(Upsert { items })
}

impl TestShards {
    /// Applies `entries`, except those of `overridden_shards` after the first `kept_count`.
    fn from_entries(entries: &[LogEntry], overridden_shards: &[u32], kept_count: usize) -> Self {
        let shards = Self::new();
        for (entry_index, (shard_index, command)) in entries.iter().enumerate() {
            if entry_index < kept_count || !overridden_shards.contains(shard_index) {
                shards
                    .0
                    .lock()
                    .apply_command(*shard_index, command)
                    .unwrap();
            }
        }
        shards
    }

    fn list_placements(&self) -> Vec<ShardPlacements> {
        self.list_hashed_placements(Vec::new())
    }

    fn list_hashed_placements(&self, hashed_tenants: Vec<String>) -> Vec<ShardPlacements> {
        let operation = read_request::Operation::ListPlacements(PlacementQuery { hashed_tenants });
        let read_shard = |index| match self.0.lock().read(index, "", operation.clone()) {
            Ok(read_response::Result::Placements(placements)) => placements,
            other => panic!("unexpected result {other:?}"),
        };
        let shard_count = self.0.lock().shards.len() as u32;
        (0..shard_count).map(read_shard).collect()
    }

    /// Routes later requests with the home shard's layout, and returns it.
    fn refresh_layout(&self) -> TenantLayout {
        let [home, ..] = list_shard_indexes();
        let state = self.list_placements().remove(home as usize).tenants.pop();
        let layout = state
            .and_then(|state| state.layout)
            .unwrap_or(TenantLayout {
                shard_indexes: vec![home],
                ..TenantLayout::default()
            });
        self.0.lock().layout_version = layout.version;
        layout
    }

    fn upsert_items(&self, ids: Range<u64>) {
        let layout = self.refresh_layout();
        for id in ids {
            let index = sharding::get_item_shard(&id.into(), &layout.shard_indexes);
            self.0
                .lock()
                .write(index, TENANT, create_upsert(id))
                .unwrap();
        }
    }

    async fn list_shard_items(&self, shard_index: u32) -> Vec<Item> {
        let rows = self.export_rows(shard_index, &[], Duration::ZERO).await;
        let keys = Vec::from_iter(decode_row_keys(&rows.unwrap().row_key_differences));
        let rows = self.export_rows(shard_index, &keys, Duration::ZERO).await;
        rows.unwrap().items
    }

    async fn list_shard_ids(&self, shard_index: u32) -> BTreeSet<ItemId> {
        let items = self.list_shard_items(shard_index).await;
        items.into_iter().filter_map(|item| item.id).collect()
    }

    /// Returns all ids, each of which must be only on the shard that the layout assigns to it.
    async fn list_routed_ids(&self) -> BTreeSet<ItemId> {
        let (layout, mut ids) = (self.refresh_layout(), BTreeSet::new());
        for index in 0..SHARD_COUNT {
            for id in self.list_shard_ids(index).await {
                assert_eq!(sharding::get_item_shard(&id, &layout.shard_indexes), index);
                ids.insert(id);
            }
        }
        ids
    }

    fn plan_recoveries(&self, shard_index: u32) -> Vec<TenantRecovery> {
        let shard_indexes = [shard_index].into();
        let tenants = list_lost_declarations(&self.list_placements(), SHARD_COUNT, &shard_indexes);
        plan_recoveries(
            &self.list_hashed_placements(tenants),
            SHARD_COUNT,
            &shard_indexes,
        )
    }

    async fn recover_shard(&self, shard_index: u32) {
        for plan in self.plan_recoveries(shard_index) {
            recover_tenant(self, &plan).await.unwrap();
        }
    }

    /// Checks that no token names a lost position, and that the tenant takes writes and moves.
    async fn check_tenant_serves(&self) {
        for state in self
            .list_placements()
            .into_iter()
            .flat_map(|shard| shard.tenants)
        {
            assert!(!state.is_frozen);
            for (index, position) in state.partition.unwrap().positions {
                assert!(position <= self.0.lock().shards[index as usize].get_applied_index());
            }
        }
        self.upsert_items(100..106);
        let expected_ids = self.list_routed_ids().await;
        self.move_tenant(&list_shard_indexes()).await;
        assert_eq!(self.list_routed_ids().await, expected_ids);
    }
}

/// Upserts four items before each move and after the last, and returns the entries of all shards.
async fn record_moves(layouts: &[&[u32]]) -> Vec<LogEntry> {
    let shards = TestShards::new();
    shards.upsert_items(0..4);
    for (move_count, layout) in (1..).zip(layouts) {
        shards.move_tenant(layout).await;
        shards.upsert_items(4 * move_count..4 * move_count + 4);
    }
    shards.0.into_inner().entries.into_inner()
}

async fn check_override(entries: &[LogEntry], overridden_shard: u32, kept_count: usize) {
    let [home, ..] = list_shard_indexes();
    let shards = TestShards::from_entries(entries, &[overridden_shard], kept_count);
    shards.recover_shard(overridden_shard).await;

    let intact = TestShards::from_entries(entries, &[], 0);
    let latest_move = intact.0.lock().shards[home as usize].find_move(TENANT);
    let version = shards.refresh_layout().version;
    if let Some(committed) =
        latest_move.filter(|known| version > 0 && known.layout_version == version)
    {
        let mut coordinator = Coordinator::new(home, committed, "");
        run_actions(&intact, &mut coordinator).await.unwrap();
    }
    for index in (0..SHARD_COUNT).filter(|&index| index != overridden_shard) {
        assert_eq!(
            shards.list_shard_ids(index).await,
            intact.list_shard_ids(index).await
        );
    }
    shards.check_tenant_serves().await;
}

#[tokio::test]
async fn override_at_any_step_leaves_one_copy_and_keeps_the_intact_shards_rows() {
    let [home, first, second] = list_shard_indexes();
    let entries = record_moves(&[&[home, first], &[second], &[home]]).await;
    for entry_count in 1..=entries.len() {
        for (kept_count, &(shard_index, _)) in entries[..entry_count].iter().enumerate() {
            println!("shard {shard_index} loses its entries in {kept_count}..{entry_count}");
            check_override(&entries[..entry_count], shard_index, kept_count).await;
        }
    }
}

#[tokio::test]
async fn override_of_source_and_target_keeps_the_rows_on_the_source() {
    let [_, source, target] = list_shard_indexes();
    let kept_count = record_moves(&[&[source]]).await.len();
    let entries = record_moves(&[&[source], &[target]]).await;
    for overridden_shards in [[source, target], [target, source]] {
        let shards = TestShards::from_entries(&entries, &overridden_shards, kept_count);
        for index in overridden_shards {
            shards.recover_shard(index).await;
        }
        assert_eq!(
            shards.list_routed_ids().await,
            (0..8).map(ItemId::from).collect()
        );
        shards.check_tenant_serves().await;
    }
}

/// Declares the tenant on `layout`, and upserts the ids below `item_count`.
fn declare_tenant(layout: &[u32], item_count: u64) -> TestShards {
    let ([home, ..], shards) = (list_shard_indexes(), TestShards::new());
    let mut collection = shards.0.lock();
    let declaration = Operation::DeclareTenant(DeclareTenant {
        shard_indexes: layout.to_vec(),
        ..DeclareTenant::default()
    });
    let response = collection.write(home, TENANT, declaration).unwrap();
    collection.layout_version = response.layout.unwrap().version;
    for id in 0..item_count {
        let index = sharding::get_item_shard(&id.into(), layout);
        collection.write(index, TENANT, create_upsert(id)).unwrap();
    }
    drop(collection);
    shards
}

#[tokio::test]
async fn override_that_loses_a_declaration_keeps_the_rows_of_the_other_shards() {
    let [home, first, second] = list_shard_indexes();
    let layouts: [&[u32]; 5] = [
        &[first],
        &[home, first],
        &[second, first],
        &[first, home, second],
        &[second, first, home],
    ];
    for layout in layouts {
        for (item_count, is_interrupted) in
            (1..40).flat_map(|count| [(count, false), (count, true)])
        {
            let entries = declare_tenant(layout, item_count).0.into_inner().entries;
            let shards = TestShards::from_entries(&entries.into_inner(), &[home], 0);
            for plan in shards
                .plan_recoveries(home)
                .iter()
                .filter(|_| is_interrupted)
            {
                let step = plan.create_step(home, &Default::default());
                shards.send_step(home, step, Duration::ZERO).await.unwrap();
            }
            shards.recover_shard(home).await;
            let ids = (0..item_count).map(ItemId::from);
            let expected_ids = ids.filter(|id| sharding::get_item_shard(id, layout) != home);
            assert_eq!(shards.list_routed_ids().await, expected_ids.collect());
            if item_count > 30 {
                assert_eq!(shards.refresh_layout().shard_indexes, layout);
            }
            shards.check_tenant_serves().await;
        }
    }
}

#[test]
fn override_leaves_a_tenant_that_its_home_shard_knows() {
    let [home, first, _] = list_shard_indexes();
    let intact = declare_tenant(&[home, first], 20);
    assert!(intact.plan_recoveries(home).is_empty());

    // The home shard has served the tenant since an override of an earlier release.
    let entries = intact.0.into_inner().entries.into_inner();
    let shards = TestShards::from_entries(&entries, &[home], 0);
    shards.upsert_items(0..20);
    assert!(shards.plan_recoveries(home).is_empty());
}

#[tokio::test(start_paused = true)]
async fn overridden_shards_share_one_plan_for_a_tenant() {
    let [home, target, ..] = list_shard_indexes();
    let entries = record_moves(&[&[target]]).await;
    let shards = TestShards::from_entries(&entries, &[], 0);
    let expected_ids = shards.list_routed_ids().await;
    let plans = plan_recoveries(
        &shards.list_placements(),
        SHARD_COUNT,
        &[home, target].into(),
    );
    assert_eq!(plans.len(), 1);
    recover_tenant(&shards, &plans[0]).await.unwrap();
    assert_eq!(shards.list_routed_ids().await, expected_ids);
    shards.check_tenant_serves().await;
}

#[tokio::test(start_paused = true)]
async fn calls_to_many_shards_overload_no_node_and_keep_their_order() {
    let permits = &tokio::sync::Semaphore::new(64);
    let call = |index: u32| async move {
        let _permit = permits.try_acquire().expect("too many concurrent calls");
        tokio::time::sleep(Duration::from_millis(u64::from(7 - index % 7))).await;
        Ok(index)
    };
    let indexes = call_shards(0..1024, call).await.unwrap();
    assert_eq!(indexes, Vec::from_iter(0..1024));
}
