//! Maps tenants and items to shards. Stored data depends on these functions, so they never change.

use num_integer::gcd;
use xxhash_rust::xxh3::xxh3_64;

use crate::{CollectionSpec, IdHashes, IdSlices, ItemId, Target, TenantLayout, item_id};

/// A move creates layouts from this version on, which every shard of the layout checks. Lower
/// versions are the log indexes of declarations, which only the home shard knows.
pub const MIN_MOVED_LAYOUT_VERSION: u64 = 1 << 62;

/// Returns the tenant that a request's `target` names, or the empty name.
pub fn get_tenant(target: &Option<Target>) -> &str {
    target.as_ref().map_or("", |target| &target.tenant)
}

/// Returns the shard that holds the layout of `tenant`, and its items until it is declared or moved.
/// `shard_count` is that of the collection's creation.
pub fn get_home_shard(tenant: &str, shard_count: u32) -> u32 {
    (xxh3_64(tenant.as_bytes()) % u64::from(shard_count)) as u32
}

/// Returns the layout of `tenant` until it is declared or moved.
pub fn get_initial_layout(spec: &CollectionSpec, tenant: &str) -> TenantLayout {
    let shard_count = spec.shard_count.max(1);
    TenantLayout {
        shard_indexes: match tenant {
            "" => (0..shard_count).collect(),
            _ => vec![get_home_shard(tenant, shard_count)],
        },
        ..TenantLayout::default()
    }
}

/// Returns which of a tenant's `shard_indexes`, which must not be empty, holds the item `id`.
pub fn get_item_shard(id: &ItemId, shard_indexes: &[u32]) -> u32 {
    shard_indexes[(hash_id(id) % shard_indexes.len() as u64) as usize]
}

fn hash_id(id: &ItemId) -> u64 {
    match &id.kind {
        Some(item_id::Kind::Number(number)) => xxh3_64(&number.to_le_bytes()),
        Some(item_id::Kind::Text(text)) => xxh3_64(text.as_bytes()),
        None => 0,
    }
}

impl IdSlices {
    /// Returns whether `id` is in one of the slices.
    pub fn contains(&self, id: &ItemId) -> bool {
        let index = hash_id(id).checked_rem(self.slice_count.into());
        index.is_some_and(|index| self.indexes.contains(&(index as u32)))
    }
}

impl IdHashes {
    /// Returns `None` if `ids` is empty.
    pub fn from_ids(ids: impl IntoIterator<Item = ItemId>) -> Option<Self> {
        let mut hashes = ids.into_iter().map(|id| hash_id(&id));
        let sample = hashes.next()?;
        let modulus = hashes.fold(0, |modulus, hash| gcd(modulus, hash.abs_diff(sample)));
        Some(Self { sample, modulus })
    }

    /// Returns the index that holds all the ids in a layout of `shard_count` shards, if one does.
    pub fn find_slice_index(&self, shard_count: u64) -> Option<usize> {
        (self.modulus.is_multiple_of(shard_count)).then(|| (self.sample % shard_count) as usize)
    }
}

impl crate::ExportedRows {
    /// Iterates over the keys of a listing, in ascending order.
    pub fn iter_row_keys(&self) -> impl Iterator<Item = u64> {
        self.row_key_differences.iter().scan(0, |key, difference| {
            *key += difference;
            Some(*key)
        })
    }
}

impl Target {
    /// Returns the version of the layout with which the request was routed.
    pub fn get_layout_version(&self) -> u64 {
        self.route.as_ref().map_or(0, |route| route.layout_version)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_is_unseeded_xxh3() {
        let empty_input_hash = 0x2D06_8005_38D3_94C2_u64;
        assert_eq!(
            u64::from(get_home_shard("", 1_000)),
            empty_input_hash % 1_000
        );
    }

    #[test]
    fn sequential_ids_spread_evenly() {
        let mut item_counts = [0; 8];
        for id in 0..9_000 {
            item_counts[get_item_shard(&id.into(), &[1, 4, 7]) as usize] += 1;
        }
        for shard_index in [1, 4, 7] {
            assert!(
                (2_800..3_200).contains(&item_counts[shard_index]),
                "{item_counts:?}"
            );
        }
    }
}
