//! Builds the model by applying each shard's writes in the order of their positions.

mod edits;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use super::CheckResult;
use super::history::History;
use super::model::{ItemState, Model};
use crate::{
    BackfillSource, Change, Edit, Filter, Generation, Key, Outcome, Payload, Rule, ShardIndex,
    TenantIndex, Violation, Write, WriteId, embed_item,
};

pub(super) fn replay_writes(history: &History) -> (Model, Vec<Violation>) {
    let mut logs = BTreeMap::<ShardIndex, Vec<(u64, &Write)>>::new();
    for write in history.writes.values() {
        for (shard, position) in history.iter_positions(write.id) {
            logs.entry(shard).or_default().push((position, write));
        }
    }
    let mut model = Model::default();
    let mut violations = Vec::new();
    let mut affected_counts = HashMap::<WriteId, usize>::new();
    for (shard, mut log) in logs {
        log.sort_by_key(|(position, _)| *position);
        let mut replay = ShardReplay::new(&mut model, shard);
        for (position, write) in log {
            if let Err(mismatch) = replay.check_preconditions(position, write) {
                violations.push(mismatch.attribute_to_write(write));
            }
            replay.position = position;
            *affected_counts.entry(write.id).or_default() += replay.apply_write(write);
        }
    }
    for write in history.writes.values() {
        let expected_count = affected_counts.get(&write.id).copied().unwrap_or(0);
        if let Err(mismatch) = check_acknowledgement(write, expected_count) {
            violations.push(mismatch.attribute_to_write(write));
        }
    }
    (model, violations)
}

fn check_acknowledgement(write: &Write, expected_count: usize) -> CheckResult {
    let Outcome::Acknowledged {
        positions,
        affected_count,
    } = &write.outcome
    else {
        return Ok(());
    };
    let rule = match &write.change {
        Change::Upsert { keys, .. } | Change::Delete(keys) => {
            require!(
                keys.iter().all(|key| positions.contains_key(&key.shard)),
                Rule::Durability,
                "the token {positions:?} omits a shard of the batch"
            );
            Rule::Content
        }
        Change::DeleteBucket(_) | Change::DeleteTenant | Change::Edit(_) | Change::Fence => {
            Rule::Content
        }
        Change::Backfill { .. } => Rule::BackfillVersion,
        _ => return Ok(()),
    };
    require!(
        *affected_count == expected_count as u64,
        rule,
        "affected_count is {affected_count}, expected {expected_count}"
    );
    Ok(())
}

struct ShardReplay<'a> {
    model: &'a mut Model,
    shard: ShardIndex,
    position: u64,
    active_generations: BTreeSet<Generation>,
}

impl<'a> ShardReplay<'a> {
    fn new(model: &'a mut Model, shard: ShardIndex) -> Self {
        model.generation_lifetimes.insert((shard, 0), 0..u64::MAX);
        Self {
            model,
            shard,
            position: 0,
            active_generations: [0].into(),
        }
    }

    fn check_preconditions(&self, position: u64, write: &Write) -> CheckResult {
        let shard = self.shard;
        require!(
            position > self.position,
            Rule::Durability,
            "another write also applied at position {position} of shard {shard}"
        );
        match &write.change {
            Change::Upsert { generations, .. }
            | Change::Edit(Edit::Replace { generations, .. }) => {
                let active_generations = &self.active_generations;
                require!(
                    active_generations
                        .iter()
                        .all(|active| generations.contains(active)),
                    Rule::GenerationCoverage,
                    "it applied with generations {generations:?} while {active_generations:?} were active"
                );
            }
            Change::Edit(edit) => self.check_edit(write, edit)?,
            Change::ActivateGeneration(generation) => {
                let items = self.list_live_items();
                require!(
                    items
                        .iter()
                        .all(|(_, _, state)| state.find_vector(*generation).is_some()),
                    Rule::GenerationCoverage,
                    "generation {generation} was activated while incomplete on shard {shard}"
                );
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the number of items that the write changes on this shard.
    fn apply_write(&mut self, write: &Write) -> usize {
        let (shard, tenant) = (self.shard, write.tenant);
        match &write.change {
            Change::Upsert { keys, generations } => {
                return self.upsert_items(write, keys, generations);
            }
            Change::Edit(edit) => return self.apply_edit(write, edit),
            Change::Delete(keys) => return self.delete_items(tenant, keys),
            Change::DeleteBucket(bucket) => {
                return self.delete_matching(tenant, Filter::Bucket(*bucket));
            }
            Change::DeleteTenant => return self.delete_matching(tenant, Filter::All),
            Change::Backfill {
                generation,
                sources,
            } => return self.attach_vectors(tenant, *generation, sources),
            Change::Fence | Change::DeclareTenant => {}
            Change::AddGeneration(generation) => {
                let lifetime = self.model.generation_lifetimes.entry((shard, *generation));
                lifetime.or_insert(self.position..u64::MAX);
            }
            Change::ActivateGeneration(generation) => {
                _ = self.active_generations.insert(*generation)
            }
            Change::DeactivateGeneration(generation) => {
                _ = self.active_generations.remove(generation)
            }
            Change::DropGeneration(generation) => self.drop_generation(*generation),
        }
        0
    }

    fn upsert_items(&mut self, write: &Write, keys: &[Key], generations: &[Generation]) -> usize {
        let keys = Vec::from_iter(keys.iter().filter(|key| key.shard == self.shard));
        for &&key in &keys {
            let embed = |&generation| (generation, embed_item(generation, write.id, key.id));
            let state = ItemState {
                version: self.position,
                payload: Payload::new(write.tenant, write.id, key.id),
                vectors: generations.iter().map(embed).collect(),
            };
            self.model
                .set_state(write.tenant, key, self.position, Some(state));
        }
        keys.len()
    }

    fn delete_items(&mut self, tenant: TenantIndex, keys: &[Key]) -> usize {
        let mut deleted_count = 0;
        for &key in keys {
            if key.shard == self.shard && self.model.get_state(tenant, key, self.position).is_some()
            {
                self.model.set_state(tenant, key, self.position, None);
                deleted_count += 1;
            }
        }
        deleted_count
    }

    fn delete_matching(&mut self, tenant: TenantIndex, filter: Filter) -> usize {
        self.delete_items(tenant, &self.list_matching_keys(tenant, filter))
    }

    fn list_matching_keys(&self, tenant: TenantIndex, filter: Filter) -> Vec<Key> {
        self.model
            .iter_live_items(tenant, &[(self.shard, self.position)].into())
            .filter_map(|(key, state)| state.matches_filter(filter).then_some(key))
            .collect()
    }

    fn attach_vectors(
        &mut self,
        tenant: TenantIndex,
        generation: Generation,
        sources: &[BackfillSource],
    ) -> usize {
        let mut attached_count = 0;
        for source in sources
            .iter()
            .filter(|source| source.key.shard == self.shard)
        {
            let state = self.model.get_state(tenant, source.key, self.position);
            let vector = embed_item(generation, source.write_id, source.key.id);
            let is_current = |state: &&ItemState| {
                state.version == source.version
                    || source.names_embedded_field
                        && state.payload.write_id == source.write_id
                        && (state.find_vector(generation)).is_none_or(|stored| *stored == vector)
            };
            let Some(mut state) = state.filter(is_current).cloned() else {
                self.model
                    .stale_backfills
                    .insert((tenant, source.key.id, generation));
                continue;
            };
            if state
                .find_vector(generation)
                .is_some_and(|stored| *stored != vector)
            {
                if state.vectors.len() > 1 {
                    continue;
                }
                state.version = self.position;
                self.model
                    .edit_positions
                    .insert((self.shard, self.position));
            }
            state.set_vector(generation, vector);
            self.model
                .set_state(tenant, source.key, self.position, Some(state));
            attached_count += 1;
        }
        attached_count
    }

    fn drop_generation(&mut self, generation: Generation) {
        if let Some(lifetime) = self
            .model
            .generation_lifetimes
            .get_mut(&(self.shard, generation))
        {
            lifetime.end = lifetime.end.min(self.position);
        }
        for (tenant, key, mut state) in self.list_live_items() {
            state.vectors.retain(|entry| entry.0 != generation);
            self.model
                .set_state(tenant, key, self.position, Some(state));
        }
    }

    fn list_live_items(&self) -> Vec<(TenantIndex, Key, ItemState)> {
        let copy_item = |(tenant, key)| {
            Some((
                tenant,
                key,
                self.model.get_state(tenant, key, self.position)?.clone(),
            ))
        };
        self.model
            .iter_keys(self.shard)
            .filter_map(copy_item)
            .collect()
    }
}
