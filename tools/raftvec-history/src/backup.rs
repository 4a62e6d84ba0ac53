//! A backup, and what a restore of it contained.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Generation, Interval, Item, Key, Positions, TenantIndex};

/// A backup that succeeded and was restored as another collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Backup {
    /// Covers the backup, but not the restore.
    pub interval: Interval,
    /// The position at which the backup claims to have captured each shard.
    pub positions: Positions,
    /// For each restored shard, its generations and whether each is active.
    pub generations: Vec<BTreeMap<Generation, bool>>,
    /// The items on all restored shards, including any that no tenant's requests reach.
    pub item_count: u64,
    /// Reads of some tenants of the restored collection.
    pub tenants: Vec<RestoredTenant>,
}

/// What a restored collection answered for one tenant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoredTenant {
    /// The tenant.
    pub tenant: TenantIndex,
    /// The count of all its items.
    pub item_count: u64,
    /// The distinct keys of a get.
    pub keys: Vec<Key>,
    /// The answer to that get.
    pub items: Vec<Item>,
}
