//! Stops a comparison or an operator's command at each call, or runs another one before that call.

use futures::future::BoxFuture;
use raftvec_mutation::{Mutation, enable_on_thread};

use super::*;

/// Exceeds the calls of one command: a fence, a read, an adoption and a release on each shard.
const MAX_CALL_COUNT: usize = 4 * SHARD_COUNT as usize + 1;

/// Runs `interruption` before the first of `failed_calls`, and fails those.
struct InterruptedShards<'a> {
    shards: &'a TestShards,
    failed_calls: Range<usize>,
    call_count: Mutex<usize>,
    interruption: tokio::sync::Mutex<Option<BoxFuture<'a, ()>>>,
}

impl<'a> InterruptedShards<'a> {
    fn open(
        shards: &'a TestShards,
        failed_calls: Range<usize>,
        interruption: impl Future<Output = ()> + Send + 'a,
    ) -> Quarantine<'a> {
        open_quarantine(Self {
            shards,
            failed_calls,
            call_count: Mutex::new(0),
            interruption: Some(Box::pin(interruption) as _).into(),
        })
    }

    async fn begin_call(&self) -> Result<()> {
        let mut interruption = self.interruption.lock().await;
        let call_index = *self.call_count.lock();
        *self.call_count.lock() += 1;
        if let Some(run) = interruption.take_if(|_| call_index == self.failed_calls.start) {
            run.await;
        }
        match self.failed_calls.contains(&call_index) {
            true => Err(Error::unavailable("the call failed")),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl CollectionShards for InterruptedShards<'_> {
    async fn read_placements(
        &self,
        shard_index: u32,
        query: PlacementQuery,
    ) -> Result<ShardPlacements> {
        self.begin_call().await?;
        self.shards.read_placements(shard_index, query).await
    }

    async fn apply_step(&self, shard_index: u32, step: move_step::Kind) -> Result<u64> {
        self.begin_call().await?;
        self.shards.apply_step(shard_index, step).await
    }
}

/// Lists the entries of quarantines with several copies: a source that has lost its switch, the same
/// after a split, and the hidden partitions of a split whose source has lost writes.
async fn list_quarantines() -> Vec<Vec<LogEntry>> {
    let [home, first, second] = list_shard_indexes();
    let mut quarantines = Vec::new();
    for (layout, is_finished) in [
        (vec![second], true),
        (vec![first, second], true),
        (vec![home, second], false),
    ] {
        let shards = TestShards::new();
        shards.upsert_items(0..ITEM_COUNT);
        shards.move_tenant(&[first]).await;
        let count = shards.count_entries();
        shards.delete_items(0..4);
        shards.upsert_items(ITEM_COUNT..ITEM_COUNT + 4);
        let first_move_count = shards.count_entries();
        shards.move_tenant(&layout).await;
        let mut entries = shards.list_entries();
        // The request, the beginning, and a stage and an import on both targets.
        entries.truncate(if is_finished {
            usize::MAX
        } else {
            first_move_count + 6
        });
        let shards = TestShards::from_entries(&entries)
            .override_shards(&[(first, count)])
            .await;
        assert_eq!(shards.list_copies().await.len(), 2);
        quarantines.push(shards.list_entries());
    }
    quarantines
}

fn choose_copy(copy: &TenantCopy) -> [(String, TenantCopy); 1] {
    [(TENANT.to_owned(), copy.clone())]
}

#[tokio::test]
async fn interrupted_command_can_be_repeated() {
    for entries in list_quarantines().await {
        for copy in TestShards::from_entries(&entries).list_copies().await {
            for call_index in 0..MAX_CALL_COUNT {
                for end in [call_index + 1, usize::MAX] {
                    let shards = TestShards::from_entries(&entries);
                    let expected_items = shards.export_copy(&copy);
                    let quarantine = InterruptedShards::open(&shards, call_index..end, async {});
                    if quarantine.keep_copies(&choose_copy(&copy)).await.is_err() {
                        shards.keep_copy(&copy).await;
                    }
                    assert_eq!(shards.list_routed_items(), expected_items);
                    shards.check_tenant_serves().await;
                }
            }
        }
    }
}

/// One command keeps each copy. The second starts before any call of the first, and stops at any call.
async fn check_opposite_commands() {
    for entries in list_quarantines().await {
        let intact = TestShards::from_entries(&entries);
        let copies = intact.list_copies().await;
        let exports = Vec::from_iter(copies.iter().map(|copy| intact.export_copy(copy)));
        for (first, second) in [(&copies[0], &copies[1]), (&copies[1], &copies[0])] {
            for (start, stop) in (0..MAX_CALL_COUNT)
                .flat_map(|start| (0..MAX_CALL_COUNT).map(move |stop| (start, stop)))
            {
                let shards = &TestShards::from_entries(&entries);
                let interruption = async move {
                    let quarantine = InterruptedShards::open(shards, stop..usize::MAX, async {});
                    _ = quarantine.keep_copies(&choose_copy(second)).await;
                };
                let quarantine = InterruptedShards::open(shards, start..start, interruption);
                _ = quarantine.keep_copies(&choose_copy(first)).await;
                let remaining = shards.list_copies().await;
                let is_whole = match remaining.is_empty() {
                    true => exports.contains(&shards.list_routed_items()),
                    false => {
                        (remaining.iter()).any(|copy| exports.contains(&shards.export_copy(copy)))
                    }
                };
                assert!(is_whole, "both copies are lost; start={start}, stop={stop}");
            }
        }
    }
}

#[tokio::test]
async fn opposite_commands_leave_one_whole_copy() {
    check_opposite_commands().await;
}

#[tokio::test]
#[should_panic(expected = "both copies are lost")]
async fn opposite_commands_without_fence_ids_lose_both_copies() {
    let _guard = enable_on_thread(Mutation::IgnoreFenceId);
    check_opposite_commands().await;
}

#[tokio::test]
async fn second_override_during_or_after_a_quarantine_loses_no_copy() {
    for entries in list_quarantines().await {
        for copy in TestShards::from_entries(&entries).list_copies().await {
            let shards = TestShards::from_entries(&entries);
            shards.keep_copy(&copy).await;
            let all_entries = shards.list_entries();
            // It precedes the first fence and refusal on each shard.
            let first_count = entries.len() - 2 * SHARD_COUNT as usize;
            for stop_count in first_count..=all_entries.len() {
                for (kept_count, index) in (first_count..=stop_count)
                    .flat_map(|count| (0..SHARD_COUNT).map(move |index| (count, index)))
                {
                    let shards = TestShards::from_entries(&all_entries[..stop_count]);
                    let mut kept_counts = vec![(index, kept_count)];
                    // The first override is pending until every shard has its refusal.
                    kept_counts.extend(
                        (stop_count < entries.len())
                            .then_some((list_shard_indexes()[1], stop_count)),
                    );
                    let shards = shards.roll_back_shards(&kept_counts);
                    if let Some(items) = shards.recover_and_check_copies().await {
                        assert_eq!(items, TestShards::from_entries(&entries).export_copy(&copy));
                    }
                }
            }
        }
    }
}

#[tokio::test]
async fn comparison_that_stops_or_meets_a_move_releases_an_intact_tenant() {
    let [home, first, earlier_shard] = list_shard_indexes();
    let intact = TestShards::new();
    intact.upsert_items(0..ITEM_COUNT);
    intact.move_tenant(&[earlier_shard]).await;
    intact.move_tenant(&[first]).await;
    for call_index in 0..MAX_CALL_COUNT + SHARD_COUNT as usize {
        for end in [call_index, call_index + 1, usize::MAX] {
            let shards = &intact.roll_back_shards(&[(earlier_shard, 0)]);
            let run_move = async move {
                let request = Operation::MoveTenant(MoveTenant::from_operator(vec![home]));
                let response = shards.0.lock().write(home, TENANT, request);
                if let Ok(response) = response {
                    let mut coordinator =
                        Coordinator::new(home, *response.tenant_move.unwrap(), "");
                    _ = run_actions(shards, &mut coordinator).await;
                }
            };
            let quarantine = InterruptedShards::open(shards, call_index..end, run_move);
            if let Ok(names) = quarantine
                .list_suspect_tenants(&[earlier_shard].into())
                .await
            {
                _ = quarantine.compare_tenants(&names).await;
            }
            assert_eq!(
                shards.recover_and_check_copies().await,
                Some(intact.list_routed_items())
            );
            shards.check_tenant_serves().await;
        }
    }
}

#[tokio::test]
async fn unfinished_merge_of_release_0_3_0_ends_in_a_quarantine() {
    let [home, source, target] = list_shard_indexes();
    let intact = TestShards::new();
    intact.upsert_items(0..ITEM_COUNT);
    intact.move_tenant(&[source, target]).await;
    let count = intact.count_entries();
    let earlier_version = intact.refresh_layout().version;
    intact.move_tenant(&[target]).await;
    let layout = intact.refresh_layout();
    let shards = intact.roll_back_shards(&[(source, count), (target, count)]);
    let recovery = move_step::Kind::Recover(Box::new(MoveRecovery {
        cutover: Some(Cutover {
            layout: Some(layout.clone()),
            ..Cutover::default()
        }),
        preparation: Some(RecoveryPreparation {
            layout_version: earlier_version,
            attempt_version: earlier_version,
            ..RecoveryPreparation::default()
        }),
        ..MoveRecovery::default()
    }));
    let import = move_step::Kind::Import(RowImport {
        items: shards
            .export_partition(source, false)
            .into_values()
            .take(3)
            .collect(),
        is_recovery: true,
        ..RowImport::default()
    });
    let own_count = shards.export_partition(target, false).len();
    for (index, kind) in [
        (source, recovery.clone()),
        (target, recovery),
        (target, import),
    ] {
        let step = Operation::MoveStep(MoveStep {
            layout_version: layout.version,
            kind: Some(kind),
        });
        assert!(step.check_cluster_version(CLUSTER_VERSION_3).is_err());
        shards.0.lock().write(index, TENANT, step).unwrap();
    }
    assert_eq!(shards.export_partition(target, false).len(), own_count + 3);
    assert_eq!(shards.export_partition(home, false), Items::new());
    assert_eq!(shards.recover_and_check_copies().await, None);
}

/// A recovery that a move could make fail would never end while enough tenants move.
#[tokio::test]
async fn first_comparison_succeeds_whatever_steps_a_move_takes_before_any_call() {
    let [home, first, earlier_shard] = list_shard_indexes();
    let intact = TestShards::new();
    intact.upsert_items(0..ITEM_COUNT);
    intact.move_tenant(&[earlier_shard]).await;
    intact.move_tenant(&[first]).await;
    let first_count = intact.count_entries();
    intact.move_tenant(&[home]).await;
    let (entries, expected_items) = (&intact.list_entries(), intact.list_routed_items());
    for early_count in first_count..entries.len() {
        let early_shards = TestShards::from_entries(&entries[..early_count]);
        for late_count in early_count + 1..=entries.len() {
            // The reads that find the suspects, the fences, and the first read after them.
            for call_index in 0..=2 * SHARD_COUNT as usize {
                let shards = &early_shards.roll_back_shards(&[(earlier_shard, 0)]);
                let run_steps = async move {
                    _ = (entries[early_count..late_count].iter()).try_for_each(
                        |(index, command)| shards.0.lock().apply_command(*index, command).map(drop),
                    );
                };
                let quarantine = InterruptedShards::open(shards, call_index..call_index, run_steps);
                let names = quarantine
                    .list_suspect_tenants(&[earlier_shard].into())
                    .await;
                quarantine.compare_tenants(&names.unwrap()).await.unwrap();
                let context = format!("{early_count}, {late_count}, {call_index}");
                assert_eq!(shards.list_copies().await, [], "{context}");
                assert_eq!(shards.list_routed_items(), expected_items, "{context}");
                shards.check_tenant_serves().await;
            }
        }
    }
}
