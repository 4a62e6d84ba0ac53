//! Checks that a restored collection is the state of the original at one instant of its backup.

use std::collections::BTreeSet;

use super::history::History;
use super::model::Model;
use super::order::Timeline;
use super::reads::check_vectors;
use super::{CheckResult, Mismatch};
use crate::{Backup, Generation, RestoredTenant, Rule, Violation};

pub(super) fn check_backup(
    history: &History,
    timeline: &Timeline,
    model: &Model,
    backup: &Backup,
) -> Vec<Violation> {
    let mut results = vec![check_instant(history, timeline, backup)];
    // A history that ends early has writes that may have applied, and that the model lacks.
    if history.is_complete {
        results.push(check_contents(model, backup));
    }
    let mismatches = results.into_iter().filter_map(Result::err);
    let violations = mismatches.map(|Mismatch { rule, message }| Violation {
        rule,
        time: backup.interval.start,
        message: format!("backup at {:?}: {message}", backup.positions),
    });
    violations.collect()
}

/// The instant is after the start of the backup and of every write in it. The backup must have all
/// that was known to be committed by then.
fn check_instant(history: &History, timeline: &Timeline, backup: &Backup) -> CheckResult {
    let is_captured = |(shard, position)| backup.positions.get(&shard) >= Some(&position);
    let writes = history.writes.values();
    let captured_writes = writes.filter(|write| history.iter_positions(write.id).any(is_captured));
    let start_times = captured_writes.map(|write| write.interval.start);
    let earliest_time = start_times.fold(backup.interval.start, u64::max);
    for (&shard, &position) in &backup.positions {
        let committed_position = timeline.get_committed_position(shard, earliest_time);
        require!(
            position >= committed_position,
            Rule::BackupInstant,
            "it or a write in it began at {earliest_time} us, when shard {shard} had committed position {committed_position}"
        );
    }
    Ok(())
}

fn check_contents(model: &Model, backup: &Backup) -> CheckResult {
    let generations = check_generations(model, backup)?;
    let expected_count = model.count_live_items(&backup.positions);
    require!(
        backup.item_count == expected_count,
        Rule::RestoredState,
        "the restored shards have {} items, expected {expected_count}",
        backup.item_count
    );
    backup.tenants.iter().try_for_each(|restored| {
        check_tenant(model, backup, &generations, restored).map_err(|mismatch| Mismatch {
            rule: Rule::RestoredState,
            message: format!("restored tenant {} {}", restored.tenant, mismatch.message),
        })
    })
}

/// Returns the restored generations. A change that only some shards had applied may have been
/// finished or undone, but on all of them.
fn check_generations(model: &Model, backup: &Backup) -> CheckResult<BTreeSet<Generation>> {
    let restored = &backup.generations;
    require!(
        restored.len() == backup.positions.len()
            && restored.iter().all(|shard| *shard == restored[0]),
        Rule::RestoredState,
        "the restored shards have generations {restored:?}"
    );
    let generations = BTreeSet::from_iter(restored.iter().flat_map(|shard| shard.keys().copied()));
    let known_generations = model.generation_lifetimes.keys().map(|key| key.1);
    for generation in known_generations.chain(generations.iter().copied()) {
        let is_restored = generations.contains(&generation);
        require!(
            backup.positions.iter().any(|(&shard, &position)| {
                model.has_generation(shard, generation, position) == is_restored
            }),
            Rule::RestoredState,
            "the restored generations are {generations:?}, and all shards contradict that for generation {generation}"
        );
    }
    Ok(generations)
}

fn check_tenant(
    model: &Model,
    backup: &Backup,
    generations: &BTreeSet<Generation>,
    restored: &RestoredTenant,
) -> CheckResult {
    let (tenant, positions) = (restored.tenant, &backup.positions);
    let expected_count = model.iter_live_items(tenant, positions).count() as u64;
    require!(
        restored.item_count == expected_count,
        Rule::RestoredState,
        "has {} items, expected {expected_count}",
        restored.item_count
    );
    for key in &restored.keys {
        let item = restored.items.iter().find(|item| item.id == key.id);
        let state = model
            .find_live_item(tenant, key.id, positions)
            .map(|entry| entry.1);
        let actual = item.map(|item| (item.version, item.payload));
        let expected = state.map(|state| (state.version, state.payload));
        require!(
            actual == expected,
            Rule::RestoredState,
            "has {actual:?} for id {}, expected {expected:?}",
            key.id
        );
        if let (Some(item), Some(mut state)) = (item, state.cloned()) {
            state.vectors.retain(|entry| generations.contains(&entry.0));
            check_vectors(model, tenant, item, &state)?;
        }
    }
    Ok(())
}
