//! Rolls back any set of shards after several moves, and compares the recovered rows with those that
//! the shards still had.

use std::collections::BTreeMap;

use raftvec_resharding::list_outdated_tenants;

use super::*;

const ITEM_COUNT: u64 = 24;

/// Item versions by id.
type Versions = BTreeMap<ItemId, u64>;

/// The entries of a series of moves, with writes before, between and after them.
struct History {
    entries: Vec<LogEntry>,
    /// The items after each number of entries, as clients saw them.
    states: Vec<Versions>,
}

impl History {
    async fn record(layouts: &[Vec<u32>]) -> Self {
        let shards = TestShards::new();
        shards.upsert_items(0..ITEM_COUNT);
        for (move_index, layout) in (0..).zip(layouts) {
            shards.move_tenant(layout).await;
            // It deletes two items, replaces one and adds one.
            let first_id = 4 * move_index;
            shards.delete_items(first_id..first_id + 2);
            shards.upsert_items(first_id + 2..first_id + 3);
            shards.upsert_items(ITEM_COUNT + move_index..ITEM_COUNT + move_index + 1);
        }
        let entries = shards.0.into_inner().entries.into_inner();
        let (shards, mut states) = (TestShards::new(), vec![Versions::new()]);
        for (shard_index, command) in &entries {
            (shards.0.lock().apply_command(*shard_index, command)).unwrap();
            states.push(match find_step(command) {
                Some(_) => states[states.len() - 1].clone(),
                None => shards.list_versions().await,
            });
        }
        Self { entries, states }
    }

    /// Lists the entry counts at which a shard's log can end: 0, its whole length, and before and
    /// after each step.
    fn list_log_ends(&self, shard_index: u32) -> BTreeSet<usize> {
        let (mut ends, mut previous_end) = (BTreeSet::from([0]), 0);
        for (end, (index, command)) in (1..).zip(&self.entries) {
            if *index == shard_index {
                if find_step(command).is_some() {
                    ends.extend([previous_end, end]);
                }
                previous_end = end;
            }
        }
        ends.insert(previous_end);
        ends
    }

    /// Each shard keeps its entries among the first `kept_counts[shard_index]`.
    fn replay(&self, kept_counts: [usize; 3]) -> TestShards {
        let shards = TestShards::new();
        for (entry_index, (shard_index, command)) in self.entries.iter().enumerate() {
            if entry_index < kept_counts[*shard_index as usize] {
                (shards.0.lock().apply_command(*shard_index, command)).unwrap();
            }
        }
        shards
    }

    /// Returns, for each id, the greatest entry count after which a remaining log was responsible for
    /// it. The recovered item must be in a state from then or later.
    fn list_durable_counts(&self, kept_counts: [usize; 3]) -> BTreeMap<ItemId, usize> {
        let [home, ..] = list_shard_indexes();
        let mut layouts = [vec![home], vec![home], vec![home]];
        let mut counts = BTreeMap::new();
        let ids = Vec::from_iter((0..2 * ITEM_COUNT).map(ItemId::from));
        let mut responsible_ids = [(); 3].map(|()| Vec::new());
        for (count, (shard_index, command)) in (1..).zip(&self.entries) {
            let index = *shard_index as usize;
            if count > kept_counts[index] {
                continue;
            }
            if let Some(move_step::Kind::Switch(cutover)) = find_step(command) {
                layouts[index].clone_from(&cutover.layout.as_ref().unwrap().shard_indexes);
            }
            let is_own =
                |id: &&ItemId| sharding::get_item_shard(id, &layouts[index]) == *shard_index;
            responsible_ids[index] =
                Vec::from_iter(ids.iter().filter(is_own).map(|id| (id, count)));
        }
        for (id, count) in responsible_ids.into_iter().flatten() {
            let known = counts.entry(id.clone()).or_default();
            *known = count.max(*known);
        }
        counts
    }

    /// Checks that no item is older than on a remaining log, and that none is in a state that it never had.
    async fn check_recovered_items(&self, shards: &TestShards, kept_counts: [usize; 3]) {
        shards.list_routed_ids().await;
        let versions = shards.list_versions().await;
        let durable_counts = self.list_durable_counts(kept_counts);
        for id in (0..2 * ITEM_COUNT).map(ItemId::from) {
            let states = &self.states[durable_counts.get(&id).copied().unwrap_or(0)..];
            assert!(
                (states.iter()).any(|state| state.get(&id) == versions.get(&id)),
                "{id:?} has version {:?}, but had {:?}; kept_counts={kept_counts:?}",
                versions.get(&id),
                states[0].get(&id),
            );
        }
    }

    fn list_overridden_shards(&self, kept_counts: [usize; 3]) -> BTreeSet<u32> {
        let entries = self.entries.iter().enumerate();
        let lost_entries =
            entries.filter(|(count, (index, _))| *count >= kept_counts[*index as usize]);
        lost_entries.map(|(_, (index, _))| *index).collect()
    }
}

fn find_step(command: &ShardCommand) -> Option<&move_step::Kind> {
    match &command.kind {
        Some(shard_command::Kind::Write(WriteRequest {
            operation: Some(Operation::MoveStep(step)),
            ..
        })) => step.kind.as_ref(),
        _ => None,
    }
}

impl TestShards {
    fn delete_items(&self, ids: Range<u64>) {
        let layout = self.refresh_layout();
        for id in ids.map(ItemId::from) {
            let index = sharding::get_item_shard(&id, &layout.shard_indexes);
            let deletion = Operation::Delete(IdList { ids: vec![id] });
            self.0.lock().write(index, TENANT, deletion).unwrap();
        }
    }

    async fn list_versions(&self) -> Versions {
        let mut versions = Versions::new();
        for index in 0..SHARD_COUNT {
            for item in self.list_shard_items(index).await {
                assert_eq!(item.vectors, [Vector::new("", &[1.0])]);
                versions.insert(item.id.unwrap(), item.version);
            }
        }
        versions
    }

    /// Plans as the leader of `shard_index`, while all `overridden_shards` have yet to recover.
    fn plan_among(
        &self,
        shard_index: u32,
        overridden_shards: &BTreeSet<u32>,
    ) -> Option<TenantRecovery> {
        let mut placements = self.list_placements();
        for &index in overridden_shards {
            placements[index as usize].is_overridden = true;
        }
        plan_recoveries(&placements, SHARD_COUNT, &[shard_index].into()).pop()
    }

    /// Recovers the shards in turn, as if each had another leader.
    async fn recover_shards(&self, mut overridden_shards: BTreeSet<u32>) {
        while let Some(&index) = overridden_shards.last() {
            if let Some(plan) = self.plan_among(index, &overridden_shards) {
                recover_tenant(self, &plan).await.unwrap();
            }
            overridden_shards.remove(&index);
        }
    }
}

/// A round trip, a chain, a split and a merge, a change of both sizes, and a replaced member.
fn list_sequences() -> Vec<Vec<Vec<u32>>> {
    let [home, first, second] = list_shard_indexes();
    vec![
        vec![vec![first], vec![second], vec![first]],
        vec![vec![first], vec![second], vec![home]],
        vec![vec![first, second], vec![home]],
        vec![vec![home, first], vec![second, first, home]],
        vec![vec![second, home], vec![second, first]],
    ]
}

async fn check_every_rollback(layouts: &[Vec<u32>]) {
    let history = History::record(layouts).await;
    let [first_ends, second_ends, third_ends] = [0, 1, 2].map(|index| history.list_log_ends(index));
    for &first in &first_ends {
        for &second in &second_ends {
            for &third in &third_ends {
                let kept_counts = [first, second, third];
                let shards = history.replay(kept_counts);
                let overridden_shards = history.list_overridden_shards(kept_counts);
                shards.recover_shards(overridden_shards).await;
                history.check_recovered_items(&shards, kept_counts).await;
            }
        }
    }
}

#[test]
fn rollback_of_any_shards_after_several_moves_keeps_the_latest_remaining_rows() {
    std::thread::scope(|scope| {
        for layouts in list_sequences() {
            scope.spawn(move || {
                let runtime = tokio::runtime::Builder::new_current_thread()
                    .enable_time()
                    .build();
                runtime.unwrap().block_on(check_every_rollback(&layouts));
            });
        }
    });
}

/// The intact shards have stopped after `entry_count` entries, and the others keep `kept_count`.
async fn check_interrupted_move(
    history: &History,
    entry_count: usize,
    overridden_shards: &[u32],
    kept_count: usize,
) {
    let is_overridden = |index: u32| overridden_shards.contains(&index);
    let mut kept_counts = [0, 1, 2].map(|index| match is_overridden(index) {
        true => kept_count,
        false => entry_count,
    });
    let shards = history.replay(kept_counts);
    shards
        .recover_shards(overridden_shards.iter().copied().collect())
        .await;
    // If the recovery has adopted the move, an intact shard must be as if it had switched.
    let version = shards.refresh_layout().version;
    for (end, (index, command)) in (1..).zip(&history.entries) {
        if let Some(move_step::Kind::Switch(cutover)) = find_step(command)
            && cutover.layout.as_ref().unwrap().version == version
            && !is_overridden(*index)
        {
            kept_counts[*index as usize] = end.max(entry_count);
        }
    }
    history.check_recovered_items(&shards, kept_counts).await;
}

#[tokio::test]
async fn rollback_during_the_last_of_several_moves_keeps_the_latest_remaining_rows() {
    for layouts in list_sequences() {
        let history = History::record(&layouts).await;
        let is_freeze = |(_, command): &LogEntry| {
            matches!(find_step(command), Some(move_step::Kind::Freeze(_)))
        };
        let frozen_count = history.entries.iter().rposition(is_freeze).unwrap() + 1;
        let is_switch = |(_, command): &LogEntry| {
            matches!(find_step(command), Some(move_step::Kind::Switch(_)))
        };
        for entry_count in frozen_count..=history.entries.iter().rposition(is_switch).unwrap() {
            for overridden_shards in [&[0][..], &[1], &[2], &[0, 1], &[0, 2], &[1, 2]] {
                for &kept_count in history
                    .list_log_ends(overridden_shards[0])
                    .range(..entry_count)
                {
                    check_interrupted_move(&history, entry_count, overridden_shards, kept_count)
                        .await;
                }
            }
        }
    }
}

/// Runs `interruption` before the call `call_index`.
struct InterruptedShards<'a> {
    shards: &'a TestShards,
    call_index: usize,
    call_count: Mutex<usize>,
    interruption: tokio::sync::Mutex<Option<futures::future::BoxFuture<'a, ()>>>,
}

impl InterruptedShards<'_> {
    async fn begin_call(&self) {
        let mut interruption = self.interruption.lock().await;
        *self.call_count.lock() += 1;
        if let Some(run) = interruption.take_if(|_| *self.call_count.lock() > self.call_index) {
            run.await;
        }
    }
}

#[async_trait]
impl MoveShards for InterruptedShards<'_> {
    async fn send_step(
        &self,
        shard_index: u32,
        step: MoveStep,
        timeout: Duration,
    ) -> Result<(u32, PartitionState)> {
        self.begin_call().await;
        self.shards.send_step(shard_index, step, timeout).await
    }

    async fn export_rows(
        &self,
        shard_index: u32,
        row_keys: &[u64],
        timeout: Duration,
    ) -> Result<ExportedRows> {
        self.begin_call().await;
        self.shards
            .export_rows(shard_index, row_keys, timeout)
            .await
    }

    async fn describe_shard(&self, shard_index: u32, timeout: Duration) -> Result<Description> {
        self.shards.describe_shard(shard_index, timeout).await
    }
}

/// Before the call `call_index`, another node recovers the tenant, and a client deletes every item.
/// Returns whether the recovery had that call.
async fn check_interruption(history: &History, kept_counts: [usize; 3], call_index: usize) -> bool {
    let shards = &history.replay(kept_counts);
    let overridden_shards = &history.list_overridden_shards(kept_counts);
    let first_shard = overridden_shards.first();
    let Some(plan) = first_shard.and_then(|&index| shards.plan_among(index, overridden_shards))
    else {
        return false;
    };
    let interruption = async move {
        shards.recover_shards(overridden_shards.clone()).await;
        history.check_recovered_items(shards, kept_counts).await;
        shards.delete_items(0..2 * ITEM_COUNT);
    };
    let interrupted = InterruptedShards {
        shards,
        call_index,
        call_count: Mutex::new(0),
        interruption: Some(Box::pin(interruption) as _).into(),
    };
    _ = recover_tenant(&interrupted, &plan).await;
    let has_call = interrupted.interruption.lock().await.is_none();
    if has_call {
        assert_eq!(shards.list_versions().await, Versions::new());
        shards.check_tenant_serves().await;
    }
    has_call
}

#[tokio::test]
async fn recovery_that_another_node_finishes_keeps_the_rows_and_later_writes() {
    for layouts in list_sequences() {
        let history = History::record(&layouts).await;
        let entry_count = history.entries.len();
        for kept_count in (ITEM_COUNT as usize..entry_count).step_by(5) {
            for intact_shard in 0..3 {
                let mut kept_counts = [kept_count; 3];
                kept_counts[intact_shard] = entry_count;
                let mut call_index = 0;
                while check_interruption(&history, kept_counts, call_index).await {
                    call_index += 1;
                }
            }
        }
    }
}

#[tokio::test]
async fn move_during_the_reads_of_the_placements_loses_no_row() {
    let [home, first, second] = list_shard_indexes();
    // The fourth shard is an earlier one of the tenant, which no step of the last move reaches.
    let earlier_shard = SHARD_COUNT;
    let layouts = [vec![earlier_shard], vec![first], vec![second]];
    let create_shards = || {
        let shards = TestShards::new();
        let config = ShardConfig::new("uuid", create_collection_spec(), earlier_shard);
        shards.0.lock().shards.push(Shard::new(config));
        shards
    };
    let recorded = create_shards();
    recorded.upsert_items(0..ITEM_COUNT);
    let mut first_count = 0;
    for layout in &layouts {
        first_count = recorded.0.lock().entries.lock().len();
        recorded.move_tenant(layout).await;
    }
    let expected_versions = recorded.list_versions().await;
    let entries = recorded.0.into_inner().entries.into_inner();
    let replay = |count: usize| {
        let shards = create_shards();
        for (shard_index, command) in &entries[..count] {
            (shards.0.lock().apply_command(*shard_index, command)).unwrap();
        }
        shards
    };
    let counts = first_count..=entries.len();
    let placements = BTreeMap::from_iter(
        counts
            .clone()
            .map(|count| (count, replay(count).list_placements())),
    );
    for early_count in counts {
        for late_count in early_count..=entries.len() {
            for late_shards in [
                &[home][..],
                &[first],
                &[second],
                &[home, first],
                &[home, second],
                &[first, second],
            ] {
                let mut mixed = placements[&early_count].clone();
                for &index in late_shards {
                    mixed[index as usize] = placements[&late_count][index as usize].clone();
                }
                let shards = replay(late_count);
                let plan = plan_recoveries(&mixed, SHARD_COUNT, &[earlier_shard].into()).remove(0);
                if recover_tenant(&shards, &plan).await.is_err() {
                    shards.recover_shards([earlier_shard].into()).await;
                }
                assert_eq!(
                    shards.list_versions().await,
                    expected_versions,
                    "{early_count}, {late_count}, {late_shards:?}"
                );
                assert_eq!(shards.list_routed_ids().await.len() as u64, ITEM_COUNT);
                shards.check_tenant_serves().await;
            }
        }
    }
}

#[tokio::test]
async fn recovery_keeps_the_rows_of_a_shard_that_served_before_it() {
    for layouts in list_sequences() {
        let history = History::record(&layouts).await;
        for shard_index in 0..SHARD_COUNT {
            for kept_count in history.list_log_ends(shard_index) {
                let mut kept_counts = [history.entries.len(); 3];
                kept_counts[shard_index as usize] = kept_count;
                let shards = history.replay(kept_counts);
                let outdated_tenants =
                    list_outdated_tenants(&shards.list_placements(), SHARD_COUNT, shard_index);
                let items = shards.list_shard_items(shard_index).await;
                shards.recover_shard(shard_index).await;
                if outdated_tenants.is_empty() {
                    assert_eq!(shards.list_shard_items(shard_index).await, items);
                }
                let last_switch = history.entries.iter().rposition(|(index, command)| {
                    *index == shard_index
                        && matches!(find_step(command), Some(move_step::Kind::Switch(_)))
                });
                assert!(outdated_tenants.is_empty() || last_switch >= Some(kept_count));
            }
        }
    }
}

#[tokio::test]
async fn recovery_keeps_the_writes_since_an_override_of_an_earlier_release() {
    let [home, first, _] = list_shard_indexes();
    let entries = record_moves(&[&[first]]).await;
    let shards = TestShards::from_entries(&entries, &[home], 4);
    shards.upsert_items(50..54);
    let expected_ids = shards.list_shard_ids(home).await;
    shards.recover_shard(first).await;
    assert_eq!(shards.list_shard_ids(home).await, expected_ids);
}
