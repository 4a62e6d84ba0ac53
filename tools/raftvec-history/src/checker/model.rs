//! The reference model: every state that each item ever had, by log position.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::Range;

use crate::{Embedding, Filter, Generation, Key, Payload, Positions, ShardIndex, TenantIndex};

#[derive(Clone)]
pub(super) struct ItemState {
    pub version: u64,
    pub payload: Payload,
    pub vectors: Vec<(Generation, Embedding)>,
}

impl ItemState {
    pub fn find_vector(&self, generation: Generation) -> Option<&Embedding> {
        let entry = self.vectors.iter().find(|entry| entry.0 == generation);
        entry.map(|(_, vector)| vector)
    }

    pub fn set_vector(&mut self, generation: Generation, vector: Embedding) {
        self.vectors.retain(|entry| entry.0 != generation);
        self.vectors.push((generation, vector));
    }

    pub fn matches_filter(&self, filter: Filter) -> bool {
        match filter {
            Filter::All => true,
            Filter::Bucket(bucket) => self.payload.bucket == bucket,
            Filter::MissingGeneration(generation) => self.find_vector(generation).is_none(),
        }
    }
}

/// Positions in ascending order, each with the state from there on. `None` is a deleted item.
type Revisions = Vec<(u64, Option<ItemState>)>;

fn find_state(revisions: &Revisions, position: u64) -> Option<&ItemState> {
    let count = revisions.partition_point(|revision| revision.0 <= position);
    revisions[..count].last()?.1.as_ref()
}

#[derive(Default)]
pub(super) struct Model {
    tenants: BTreeMap<TenantIndex, BTreeMap<Key, Revisions>>,
    /// The positions at which each generation exists on each shard.
    pub generation_lifetimes: HashMap<(ShardIndex, Generation), Range<u64>>,
    /// The positions of payload edits and vector updates, which assign versions as upserts do.
    pub edit_positions: HashSet<(ShardIndex, u64)>,
    /// The item ids for which a backfill vector had to be skipped.
    pub stale_backfills: HashSet<(TenantIndex, u64, Generation)>,
}

impl Model {
    /// `position` must be at least that of earlier calls for `key`.
    pub fn set_state(
        &mut self,
        tenant: TenantIndex,
        key: Key,
        position: u64,
        state: Option<ItemState>,
    ) {
        self.tenants
            .entry(tenant)
            .or_default()
            .entry(key)
            .or_default()
            .push((position, state));
    }

    pub fn get_state(&self, tenant: TenantIndex, key: Key, position: u64) -> Option<&ItemState> {
        find_state(self.tenants.get(&tenant)?.get(&key)?, position)
    }

    /// Returns the item `id` on whichever of the shards in `positions` has it.
    pub fn find_live_item(
        &self,
        tenant: TenantIndex,
        id: u64,
        positions: &Positions,
    ) -> Option<(Key, &ItemState)> {
        positions.iter().find_map(|(&shard, &position)| {
            let key = Key { id, shard };
            Some((key, self.get_state(tenant, key, position)?))
        })
    }

    pub fn has_generation(&self, shard: ShardIndex, generation: Generation, position: u64) -> bool {
        let lifetime = self.generation_lifetimes.get(&(shard, generation));
        lifetime.map_or(generation == 0, |lifetime| lifetime.contains(&position))
    }

    pub fn count_live_items(&self, positions: &Positions) -> u64 {
        let tenants = self.tenants.keys();
        tenants
            .flat_map(|&tenant| self.iter_live_items(tenant, positions))
            .count() as u64
    }

    /// Iterates in id order over the items that are live on the shards in `positions`.
    pub fn iter_live_items<'a>(
        &'a self,
        tenant: TenantIndex,
        positions: &Positions,
    ) -> impl Iterator<Item = (Key, &'a ItemState)> {
        self.tenants
            .get(&tenant)
            .into_iter()
            .flatten()
            .filter_map(|(key, revisions)| {
                Some((*key, find_state(revisions, *positions.get(&key.shard)?)?))
            })
    }

    /// Iterates over every key of `shard` that was ever written.
    pub fn iter_keys(&self, shard: ShardIndex) -> impl Iterator<Item = (TenantIndex, Key)> {
        self.tenants
            .iter()
            .flat_map(|(tenant, items)| items.keys().map(|key| (*tenant, *key)))
            .filter(move |(_, key)| key.shard == shard)
    }
}
