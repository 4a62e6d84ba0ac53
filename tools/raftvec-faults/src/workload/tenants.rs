//! The tenants of the workload.

use raftvec_api::sharding::{get_home_shard, get_item_shard};
use raftvec_api::{ItemId, item_id};
use raftvec_history::{Key, ShardIndex, TenantIndex};
use rand::prelude::*;

pub const SHARD_COUNT: u32 = 3;

/// Each key has one writer, which lets that writer find out whether an abandoned upsert applied.
#[derive(Clone, Copy)]
pub struct Tenant {
    pub index: TenantIndex,
    /// Ids are below this. All tenants use the same ids, so a leak between them is not masked.
    pub id_count: u64,
    /// A tenant on more than one shard is declared.
    pub shard_count: u32,
    has_string_ids: bool,
}

/// Tenants that each have a writer of random changes.
pub static CHURNED_TENANTS: [Tenant; 5] = [
    // These two keep enough live items on each shard to be searched through a graph.
    Tenant::new(0, 14_000, 1),
    Tenant::new(1, 24_000, 2),
    Tenant {
        has_string_ids: true,
        ..Tenant::new(2, 500, 1)
    },
    // Reads of these two often race with a write to the same item.
    Tenant::new(3, 24, SHARD_COUNT),
    Tenant::new(4, 12, 1),
];
/// The migration edits this tenant between listing its items and backfilling them.
pub static EDITED_TENANT: Tenant = Tenant::new(5, 12, 1);
/// Each write uses new ids, which grow past `id_count`, so the final read shows whether it applied.
pub static APPEND_ONLY_TENANT: Tenant = Tenant::new(6, 100, SHARD_COUNT);
/// Exists only during a [`crate::Step::DeleteTenant`].
pub static DELETED_TENANT: Tenant = Tenant::new(7, 12, 1);

const FIRST_DECLARED_INDEX: TenantIndex = 100;

/// Iterates over the tenants that exist throughout a run.
pub fn iter_tenants() -> impl Iterator<Item = &'static Tenant> {
    [&EDITED_TENANT, &APPEND_ONLY_TENANT]
        .into_iter()
        .chain(&CHURNED_TENANTS)
}

impl Tenant {
    const fn new(index: TenantIndex, id_count: u64, shard_count: u32) -> Self {
        Self {
            index,
            id_count,
            shard_count,
            has_string_ids: false,
        }
    }

    /// Returns one of the tenants that are declared during a run.
    pub fn new_declared(number: u32) -> Self {
        Self::new(FIRST_DECLARED_INDEX + number, 12, 1 + number % SHARD_COUNT)
    }

    pub fn get_home_shard(&self) -> ShardIndex {
        get_home_shard(&self.get_name(), SHARD_COUNT)
    }

    pub fn get_name(&self) -> String {
        format!("tenant-{}", self.index)
    }

    /// A declared tenant avoids its home shard if it can, so its tokens do not cover its layout.
    pub fn list_shards(&self) -> Vec<ShardIndex> {
        let is_declared = self.shard_count > 1 || self.index >= FIRST_DECLARED_INDEX;
        let first_shard = self.get_home_shard() + u32::from(is_declared);
        let mut shards = Vec::from_iter(
            (0..self.shard_count).map(|offset| (first_shard + offset) % SHARD_COUNT),
        );
        shards.sort_unstable();
        shards
    }

    pub fn build_keys(&self, ids: impl IntoIterator<Item = u64>) -> Vec<Key> {
        let shards = self.list_shards();
        ids.into_iter()
            .map(|id| Key {
                id,
                shard: get_item_shard(&self.encode_id(id), &shards),
            })
            .collect()
    }

    /// Returns between one and `max_count` distinct keys.
    pub fn choose_keys(&self, max_count: usize, rng: &mut StdRng) -> Vec<Key> {
        let id_count = self.id_count as usize;
        let key_count = rng.random_range(1..=max_count.min(id_count / 2));
        self.build_keys(
            rand::seq::index::sample(rng, id_count, key_count)
                .iter()
                .map(|id| id as u64),
        )
    }

    /// String ids are padded so that they sort like the numbers.
    pub fn encode_id(&self, id: u64) -> ItemId {
        if self.has_string_ids {
            format!("{id:08}").into()
        } else {
            id.into()
        }
    }
}

pub fn decode_id(id: &ItemId) -> Option<u64> {
    match id.kind.as_ref()? {
        item_id::Kind::Number(number) => Some(*number),
        item_id::Kind::Text(text) => text.parse().ok(),
    }
}
