//! Stops a series of moves at each step, and rolls back any set of shards to any step. The tenant is
//! then served from one copy or refused, and no copy is lost.

use raftvec_mutation::{Mutation, enable_on_thread};

use super::*;

/// Where each shard's log ends, as a number of entries of all shards, and whether it was overridden.
type Rollback = [(usize, bool); 3];

/// The entries of a series of moves, with writes before, between and after them.
struct History {
    entries: Vec<LogEntry>,
    /// The items after each number of entries, as clients saw them.
    states: Vec<Items>,
}

impl History {
    async fn record(layouts: &[Vec<u32>]) -> Self {
        let shards = TestShards::new();
        shards.upsert_items(0..ITEM_COUNT / 2);
        for (move_index, layout) in (0..).zip(layouts) {
            shards.move_tenant(layout).await;
            // It deletes two items, replaces one and adds one.
            let first_id = 3 * move_index;
            shards.delete_items(first_id..first_id + 2);
            shards.upsert_items(first_id + 2..first_id + 3);
            shards.upsert_items(ITEM_COUNT + move_index..ITEM_COUNT + move_index + 1);
        }
        let entries = shards.list_entries();
        let (shards, mut states) = (TestShards::new(), vec![Items::new()]);
        for (shard_index, command) in &entries {
            (shards.0.lock().apply_command(*shard_index, command)).unwrap();
            states.push(match find_step(command) {
                Some(_) => states[states.len() - 1].clone(),
                None => shards.list_routed_items(),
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

    /// Lists every combination of log ends after the last move. During the moves, it lists those in
    /// which the overridden shards return to one instant.
    fn list_rollbacks(&self) -> BTreeSet<Rollback> {
        let ends = [0, 1, 2].map(|index| self.list_log_ends(index));
        let mut rollbacks = BTreeSet::new();
        for &first in &ends[0] {
            for &second in &ends[1] {
                for &third in &ends[2] {
                    let counts = [first, second, third];
                    rollbacks.insert(
                        [0, 1, 2].map(|index| {
                            (counts[index], ends[index].last() > Some(&counts[index]))
                        }),
                    );
                }
            }
        }
        let instants = BTreeSet::from_iter(ends.iter().flatten().copied());
        let find_end = |shard_index: usize, count: usize| {
            let mut entries = self.entries[..count].iter();
            (entries.rposition(|(index, _)| *index as usize == shard_index))
                .map_or(0, |index| index + 1)
        };
        for &stop_count in &instants {
            for &kept_count in instants.range(..=stop_count) {
                rollbacks.extend((1..8).map(|overridden_bits| {
                    [0, 1, 2].map(|index| match overridden_bits >> index & 1 {
                        1 => (find_end(index, kept_count), true),
                        _ => (find_end(index, stop_count), false),
                    })
                }));
            }
        }
        rollbacks
    }

    /// Returns, for each id, the greatest entry count after which a remaining log was responsible for
    /// it. A move that has not committed changes no responsibility.
    fn list_durable_counts(&self, rollback: Rollback) -> BTreeMap<ItemId, usize> {
        let [home, ..] = list_shard_indexes();
        let mut counts = BTreeMap::new();
        for (shard_index, (kept_count, _)) in (0..).zip(rollback) {
            let entries = self.entries[..kept_count].iter();
            let mut entries = entries.rev().filter(|(index, _)| *index == shard_index);
            let layout = entries.find_map(|(_, command)| match find_step(command)? {
                move_step::Kind::Switch(cutover) => Some(cutover.layout.clone()?.shard_indexes),
                _ => None,
            });
            let layout = layout.unwrap_or(vec![home]);
            let ids = (0..2 * ITEM_COUNT).map(ItemId::from);
            for id in ids.filter(|id| sharding::get_item_shard(id, &layout) == shard_index) {
                let known = counts.entry(id).or_default();
                *known = kept_count.max(*known);
            }
        }
        counts
    }

    /// Returns whether the tenant is quarantined.
    async fn check_rollback(&self, rollback: Rollback) -> bool {
        let entries = self.entries.iter().enumerate();
        let entries = entries.filter(|(count, (index, _))| *count < rollback[*index as usize].0);
        let shards = TestShards::from_entries(entries.map(|(_, entry)| entry));
        shards.0.lock().overridden_shards = (0..SHARD_COUNT)
            .filter(|&index| rollback[index as usize].1)
            .collect();
        let partitions = shards.export_partitions();
        let has_overrides = rollback.iter().any(|&(_, is_overridden)| is_overridden);
        if !has_overrides {
            return false;
        }
        let (mut has_lost_step, mut max_layout_version) = (false, 0);
        for (count, (index, command)) in self.entries.iter().enumerate() {
            let step = find_step(command);
            if count >= rollback[*index as usize].0 {
                has_lost_step |= step.is_some();
                let items = self.states[count + 1].iter();
                let upserts = items.filter(|&(id, item)| self.states[count].get(id) != Some(item));
                (shards.0.lock().lost_upserts).extend(upserts.map(|(_, item)| item.clone()));
            } else if let Some(move_step::Kind::Switch(cutover)) = step {
                max_layout_version = cutover.layout.as_ref().unwrap().version;
            }
        }
        shards.recover_shards_or_finish_move().await;
        let Some(items) = shards.recover_and_check_copies().await else {
            assert_eq!(shards.export_partitions(), partitions, "{rollback:?}");
            assert!(has_lost_step, "needless quarantine; rollback={rollback:?}");
            let first_copy = shards.list_copies().await.remove(0);
            assert_eq!(
                first_copy.layout.version, max_layout_version,
                "{rollback:?}"
            );
            return true;
        };
        // No item is older than on a remaining log or in any partition, or in a state that it never had.
        let mut min_counts = self.list_durable_counts(rollback);
        for (id, item) in partitions.iter().flatten() {
            let count = (self.states.iter()).position(|state| state.get(id) == Some(item));
            let known = min_counts.entry(id.clone()).or_default();
            *known = count.unwrap().max(*known);
        }
        for id in (0..2 * ITEM_COUNT).map(ItemId::from) {
            let mut states = self.states[min_counts.get(&id).copied().unwrap_or(0)..].iter();
            assert!(
                states.any(|state| state.get(&id) == items.get(&id)),
                "a later state of {id:?} than {:?} is lost; rollback={rollback:?}",
                items.get(&id)
            );
        }
        shards.check_tenant_serves().await;
        false
    }
}

impl TestShards {
    /// A move that involves no overridden shard continues.
    async fn recover_shards_or_finish_move(&self) {
        self.recover_shards().await;
        let [home, ..] = list_shard_indexes();
        let find_move = || {
            let home = &self.0.lock().shards[home as usize];
            (home.find_move(TENANT)).filter(|known| known.is_running() && !home.is_fenced(TENANT))
        };
        while let Some(running) = find_move() {
            run_actions(self, &mut Coordinator::new(home, running, ""))
                .await
                .unwrap();
        }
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

async fn check_every_rollback(layouts: &[Vec<u32>]) {
    let history = History::record(layouts).await;
    let rollbacks = history.list_rollbacks();
    let mut quarantine_count = 0;
    for &rollback in &rollbacks {
        quarantine_count += usize::from(history.check_rollback(rollback).await);
    }
    println!(
        "{quarantine_count} of {} rollbacks end in a quarantine",
        rollbacks.len()
    );
    assert!((1..rollbacks.len()).contains(&quarantine_count));
}

#[tokio::test]
async fn rollback_of_a_round_trip_loses_no_copy() {
    let [_, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![first], vec![second], vec![first]]).await;
}

#[tokio::test]
async fn rollback_of_a_chain_of_moves_loses_no_copy() {
    let [home, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![first], vec![second], vec![home]]).await;
}

#[tokio::test]
async fn rollback_of_a_split_and_a_merge_loses_no_copy() {
    let [home, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![first, second], vec![home]]).await;
}

#[tokio::test]
async fn rollback_of_two_splits_loses_no_copy() {
    let [home, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![home, first], vec![second, first, home]]).await;
}

#[tokio::test]
async fn rollback_of_a_replaced_member_loses_no_copy() {
    let [home, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![second, home], vec![second, first]]).await;
}

#[tokio::test]
#[should_panic(expected = "is lost")]
async fn release_that_trusts_an_overridden_shard_loses_a_copy() {
    let _guard = enable_on_thread(Mutation::TrustOverriddenShard);
    let [_, first, second] = list_shard_indexes();
    check_every_rollback(&[vec![first], vec![second]]).await;
}

#[tokio::test]
async fn override_of_an_empty_earlier_shard_quarantines_no_moving_tenant() {
    let [home, first, earlier_shard] = list_shard_indexes();
    let first_count = History::record(&[vec![earlier_shard], vec![first]])
        .await
        .entries
        .len();
    let history = History::record(&[vec![earlier_shard], vec![first], vec![home]]).await;
    for stop_count in first_count..=history.entries.len() {
        let mut rollback = [(stop_count, false); 3];
        rollback[earlier_shard as usize] = (0, true);
        assert!(!history.check_rollback(rollback).await, "{rollback:?}");
    }
}

#[tokio::test]
async fn recovery_keeps_the_writes_since_an_override_of_an_earlier_release() {
    let [home, first, _] = list_shard_indexes();
    let shards = TestShards::new();
    shards.upsert_items(0..ITEM_COUNT);
    shards.move_tenant(&[first]).await;
    let shards = shards.roll_back_shards(&[(home, 4)]);
    shards.upsert_items(50..54);
    let expected_items = shards.export_partition(home, false);
    let shards = shards.roll_back_shards(&[(first, usize::MAX)]);
    assert_eq!(shards.recover_and_check_copies().await, None);
    assert_eq!(shards.export_partition(home, false), expected_items);
}
