//! Rolls back the logs of real shards as `force-rejoin` can, and runs the quarantine on them.

mod aborted_moves;
mod added_shards;
mod interruptions;
mod schemas;
mod sequences;
mod tenant_state;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use raftvec_resharding::TenantCopy;

use super::*;
use crate::resharding::quarantine::{CollectionShards, Quarantine, call_shards};

const ITEM_COUNT: u64 = 24;
const OVERRIDE_EPOCH: u64 = 1;

type Items = BTreeMap<ItemId, Item>;

fn create_upsert(id: u64) -> Operation {
    let items = vec![Item {
        id: Some(id.into()),
        vectors: vec![Vector::new("", &[1.0])],
        ..Item::default()
    }];
    Operation::Upsert(Upsert { items })
}

#[async_trait]
impl CollectionShards for &TestShards {
    async fn read_placements(
        &self,
        shard_index: u32,
        query: PlacementQuery,
    ) -> Result<ShardPlacements> {
        let collection = self.0.lock();
        match collection.read(
            shard_index,
            "",
            read_request::Operation::ListPlacements(query),
        )? {
            read_response::Result::Placements(placements) => Ok(ShardPlacements {
                is_overridden: collection.overridden_shards.contains(&shard_index),
                override_epoch: OVERRIDE_EPOCH,
                applied_index: collection.shards[shard_index as usize].get_applied_index(),
                ..placements
            }),
            other => panic!("unexpected result {other:?}"),
        }
    }

    async fn apply_step(&self, shard_index: u32, step: move_step::Kind) -> Result<u64> {
        let operation = Operation::MoveStep(MoveStep {
            layout_version: 0,
            kind: Some(step),
        });
        let response = self.0.lock().write(shard_index, "", operation)?;
        Ok(response.token.unwrap().positions[&shard_index])
    }
}

fn open_quarantine<'a>(shards: impl CollectionShards + 'a) -> Quarantine<'a> {
    Quarantine {
        shards: Box::new(shards),
        spec: create_collection_spec(),
        shard_count: SHARD_COUNT,
    }
}

impl TestShards {
    fn from_entries<'a>(entries: impl IntoIterator<Item = &'a LogEntry>) -> Self {
        Self::new().apply_entries(entries)
    }

    fn apply_entries<'a>(self, entries: impl IntoIterator<Item = &'a LogEntry>) -> Self {
        for (shard_index, command) in entries {
            _ = self.0.lock().apply_command(*shard_index, command);
        }
        self
    }

    fn open_quarantine(&self) -> Quarantine<'_> {
        Quarantine {
            spec: self.0.lock().spec.clone(),
            ..open_quarantine(self)
        }
    }

    fn list_entries(&self) -> Vec<LogEntry> {
        self.0.lock().entries.lock().clone()
    }

    fn count_entries(&self) -> usize {
        self.0.lock().entries.lock().len()
    }

    /// Takes shard indexes, and the number of entries of all shards after which their logs end.
    fn roll_back_shards(&self, kept_counts: &[(u32, usize)]) -> Self {
        let entries = self.list_entries();
        let kept_entries = entries.iter().enumerate().filter(|(count, entry)| {
            (kept_counts.iter()).all(|(index, kept_count)| *index != entry.0 || count < kept_count)
        });
        let spec = self.0.lock().spec.clone();
        let shards = Self::from_spec(spec).apply_entries(kept_entries.map(|(_, entry)| entry));
        shards.0.lock().overridden_shards = kept_counts.iter().map(|pair| pair.0).collect();
        shards
    }

    /// Recovers the overridden shards in turn, as if each had another leader.
    async fn recover_shards(&self) {
        let quarantine = self.open_quarantine();
        let overridden_shards = self.0.lock().overridden_shards.clone();
        for index in overridden_shards {
            quarantine.recover_schemas().await.unwrap();
            let names = quarantine.list_suspect_tenants(&[index].into()).await;
            quarantine.compare_tenants(&names.unwrap()).await.unwrap();
            self.0.lock().overridden_shards.remove(&index);
        }
    }

    async fn override_shards(&self, kept_counts: &[(u32, usize)]) -> Self {
        let shards = self.roll_back_shards(kept_counts);
        shards.recover_shards().await;
        shards
    }

    /// Returns no copy unless the tenant is fenced.
    async fn list_copies(&self) -> Vec<TenantCopy> {
        let mut tenants = (self.open_quarantine())
            .list_tenants(Some(self.get_tenant()))
            .await
            .unwrap();
        tenants.pop().map_or_else(Vec::new, |tenant| tenant.copies)
    }

    async fn keep_copy(&self, copy: &TenantCopy) {
        let choices = [(self.get_tenant().to_owned(), copy.clone())];
        self.open_quarantine().keep_copies(&choices).await.unwrap();
    }

    fn describe_placements(&self, shard_index: u32) -> ShardPlacements {
        let operation = read_request::Operation::ListPlacements(PlacementQuery::default());
        match self.0.lock().read(shard_index, "", operation) {
            Ok(read_response::Result::Placements(placements)) => placements,
            other => panic!("unexpected result {other:?}"),
        }
    }

    /// Routes later requests with the home shard's layout, and returns it.
    fn refresh_layout(&self) -> TenantLayout {
        let tenant = self.get_tenant();
        let home = self.0.lock().get_home_shard();
        let mut placements = self.describe_placements(home);
        placements.tenants.retain(|state| state.tenant == tenant);
        let moved = placements.tenants.pop().and_then(|state| state.layout);
        let declared = placements
            .records
            .pop()
            .and_then(|record| record.declared_layout);
        let layout = moved.or(declared).unwrap_or(TenantLayout {
            shard_indexes: vec![home],
            ..TenantLayout::default()
        });
        self.0.lock().layout_version = layout.version;
        layout
    }

    fn write_items(&self, ids: Range<u64>, create_operation: impl Fn(u64) -> Operation) {
        let (layout, tenant) = (self.refresh_layout(), self.get_tenant());
        for id in ids {
            let index = sharding::get_item_shard(&id.into(), &layout.shard_indexes);
            (self.0.lock().write(index, tenant, create_operation(id))).unwrap();
        }
    }

    fn upsert_items(&self, ids: Range<u64>) {
        self.write_items(ids, create_upsert);
    }

    fn delete_items(&self, ids: Range<u64>) {
        self.write_items(ids, |id| {
            Operation::Delete(IdList {
                ids: vec![id.into()],
            })
        });
    }

    fn export_partition(&self, shard_index: u32, is_staged: bool) -> Items {
        let tenant = self.get_tenant();
        let export_rows = |row_keys| {
            let operation = read_request::Operation::ExportRows(RowExport {
                row_keys,
                is_staged,
            });
            match self.0.lock().read(shard_index, tenant, operation) {
                Ok(read_response::Result::Rows(rows)) => rows,
                other => panic!("unexpected result {other:?}"),
            }
        };
        let items = export_rows(export_rows(Vec::new()).iter_row_keys().collect()).items;
        Items::from_iter(
            items
                .into_iter()
                .map(|item| (item.id.clone().unwrap(), item)),
        )
    }

    /// Returns the visible and the hidden partition of each shard.
    fn export_partitions(&self) -> Vec<Items> {
        let export_shard =
            |index| [false, true].map(|is_staged| self.export_partition(index, is_staged));
        (0..SHARD_COUNT).flat_map(export_shard).collect()
    }

    fn export_copy(&self, copy: &TenantCopy) -> Items {
        let parts = copy.parts.iter();
        Items::from_iter(parts.flat_map(|part| {
            self.export_partition(part.shard_index, part.kind == PartitionKind::Staged)
        }))
    }

    /// Returns all items, each of which must be only on the shard that the layout assigns to it.
    fn list_routed_items(&self) -> Items {
        let (layout, mut items) = (self.refresh_layout(), Items::new());
        for index in 0..SHARD_COUNT {
            assert_eq!(self.export_partition(index, true), Items::new());
            for (id, item) in self.export_partition(index, false) {
                assert_eq!(sharding::get_item_shard(&id, &layout.shard_indexes), index);
                items.insert(id, item);
            }
        }
        items
    }

    /// Checks that every shard refuses the tenant's reads, writes and moves.
    fn check_tenant_is_refused(&self) {
        let collection = self.0.lock();
        for index in 0..SHARD_COUNT {
            let count = read_request::Operation::Count(Count::default());
            let writes = [
                create_upsert(0),
                Operation::DeleteTenant(DeleteTenant::default()),
                Operation::MoveTenant(MoveTenant::from_operator(vec![index])),
                Operation::MoveStep(MoveStep {
                    layout_version: u64::MAX,
                    kind: Some(move_step::Kind::Cancel(String::new())),
                }),
            ];
            let errors = writes.map(|write| collection.write(index, TENANT, write).unwrap_err());
            let read_error = collection.read(index, TENANT, count).unwrap_err();
            for error in errors.into_iter().chain([read_error]) {
                assert_eq!(error.code(), ErrorCode::FailedPrecondition);
                assert!(error.message.contains("is quarantined"), "{error}");
            }
        }
    }

    /// Checks that keyed writes are refused if `items` has the effect of a write whose result is lost.
    fn check_retries_are_refused(&self, items: &Items) {
        let lost_upserts = self.0.lock().lost_upserts.clone();
        if items.values().any(|item| lost_upserts.contains(item)) {
            for index in self.refresh_layout().shard_indexes {
                let quarantines = self.describe_placements(index).quarantines.unwrap();
                let is_refused = quarantines.keyed_write_refusals.contains_key(TENANT);
                assert!(is_refused, "a retry applies twice on shard {index}");
            }
        }
    }

    /// Checks that no shard has a fence or a lost position, that each shard of an earlier layout
    /// corrects a router, and that the tenant takes writes and moves.
    async fn check_tenant_serves(&self) {
        for placements in (0..SHARD_COUNT).map(|index| self.describe_placements(index)) {
            assert!(placements.quarantines.unwrap().fences.is_empty());
            for state in placements.tenants {
                assert!(!state.is_frozen);
                let mut collection = self.0.lock();
                for (index, position) in state.partition.unwrap().positions {
                    assert!(position <= collection.shards[index as usize].get_applied_index());
                }
                for layout in state.layout.iter().flat_map(|layout| &layout.previous) {
                    collection.layout_version = layout.version;
                    for &index in &layout.shard_indexes {
                        let error = collection
                            .write(index, TENANT, create_upsert(0))
                            .unwrap_err();
                        assert_eq!(error.code(), ErrorCode::StaleLayout);
                    }
                }
            }
        }
        let earlier_items = self.list_routed_items();
        self.check_retries_are_refused(&earlier_items);
        self.upsert_items(6..12);
        let expected_items = self.list_routed_items();
        for id in (6..12).map(ItemId::from) {
            let earlier_version = earlier_items.get(&id).map(|item| item.version);
            assert!(Some(expected_items[&id].version) > earlier_version);
        }
        self.move_tenant(&list_shard_indexes()).await;
        assert_eq!(self.list_routed_items(), expected_items);
    }

    /// Recovers the overridden shards. Returns the items if the tenant serves. Otherwise it checks
    /// that no row has changed, that each is in a copy, and that any copy can be kept.
    async fn recover_and_check_copies(&self) -> Option<Items> {
        let partitions = self.export_partitions();
        self.recover_shards().await;
        let copies = self.list_copies().await;
        if copies.is_empty() {
            return Some(self.list_routed_items());
        }
        let entries = self.list_entries();
        self.check_tenant_is_refused();
        assert_eq!(self.export_partitions(), partitions);
        let exports = Vec::from_iter(copies.iter().map(|copy| self.export_copy(copy)));
        for (id, item) in partitions.iter().flatten() {
            assert!(exports.iter().any(|items| items.get(id) == Some(item)));
        }
        for (copy, expected_items) in std::iter::zip(copies, exports) {
            let shards = Self::from_entries(&entries);
            shards.0.lock().lost_upserts = self.0.lock().lost_upserts.clone();
            shards.keep_copy(&copy).await;
            assert_eq!(shards.list_routed_items(), expected_items);
            shards.check_tenant_serves().await;
        }
        None
    }
}

/// Declares the tenant on `layout`, and upserts the ids below `item_count`.
fn declare_tenant(layout: &[u32], item_count: u64) -> TestShards {
    let ([home, ..], shards) = (list_shard_indexes(), TestShards::new());
    let declaration = Operation::DeclareTenant(DeclareTenant {
        shard_indexes: layout.to_vec(),
        ..DeclareTenant::default()
    });
    shards.0.lock().write(home, TENANT, declaration).unwrap();
    shards.upsert_items(0..item_count);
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
        for item_count in 1..40 {
            let shards = declare_tenant(layout, item_count).roll_back_shards(&[(home, 0)]);
            let ids = (0..item_count).map(ItemId::from);
            let expected_ids =
                BTreeSet::from_iter(ids.filter(|id| sharding::get_item_shard(id, layout) != home));
            let is_served = shards.recover_and_check_copies().await.is_some();
            assert_eq!(is_served, expected_ids.is_empty());
            if !is_served {
                let [copy] = &shards.list_copies().await[..] else {
                    panic!("expected one copy of {layout:?} with {item_count} items");
                };
                assert_eq!(
                    BTreeSet::from_iter(shards.export_copy(copy).into_keys()),
                    expected_ids
                );
                assert!(item_count <= 30 || copy.layout.shard_indexes == layout);
            }
        }
    }
}

#[tokio::test]
async fn keyed_writes_are_refused_until_the_results_under_a_lost_declaration_expire() {
    let [home, first, _] = list_shard_indexes();
    let shards = declare_tenant(&[first], ITEM_COUNT)
        .override_shards(&[(home, 0)])
        .await;
    let fenced_index = shards.0.lock().shards[first as usize].get_applied_index();
    shards.keep_copy(&shards.list_copies().await[0]).await;
    shards.upsert_items(0..1);
    let collection = shards.0.lock();
    let apply_command = |kind| {
        let command = ShardCommand {
            format_version: MAX_CLUSTER_VERSION,
            kind: Some(kind),
            keeps_vector_rows: true,
        };
        collection.apply_command(first, &command)
    };
    let write = shard_command::Kind::Write(WriteRequest {
        target: collection.create_target(TENANT),
        operation: Some(create_upsert(0)),
        write_id: Some(WriteId {
            client_id: vec![7; limits::CLIENT_ID_BYTES].into(),
            sequence: 1,
            observed_index: fenced_index,
            ..WriteId::default()
        }),
        ..WriteRequest::default()
    });
    apply_command(shard_command::Kind::ExpireClientsThroughIndex(ITEM_COUNT)).unwrap();
    let error = apply_command(write.clone()).unwrap_err();
    assert!(error.message.contains("could apply twice"), "{error}");
    apply_command(shard_command::Kind::ExpireClientsThroughIndex(fenced_index)).unwrap();
    apply_command(write).unwrap();
}

#[tokio::test]
async fn override_that_loses_only_writes_fences_no_tenant() {
    let [home, first, second] = list_shard_indexes();
    for is_moved in [false, true] {
        let shards = declare_tenant(&[home, first], ITEM_COUNT);
        if is_moved {
            shards.move_tenant(&[second, first]).await;
        }
        let count = shards.count_entries();
        shards.upsert_items(0..ITEM_COUNT);
        let shards = shards.roll_back_shards(&[(home, count), (first, count)]);
        let expected_count = shards.count_entries();
        shards.recover_shards().await;
        assert_eq!(shards.count_entries(), expected_count);
        shards.check_tenant_serves().await;
    }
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
