//! Maps tenants and items to shards. Stored data depends on these functions, so they never change.

use xxhash_rust::xxh3::xxh3_64;

use crate::{CollectionSpec, ItemId, Target, TenantLayout, item_id};

/// Returns the tenant that a request's `target` names, or the empty name.
pub fn get_tenant(target: &Option<Target>) -> &str {
    target.as_ref().map_or("", |target| &target.tenant)
}

/// Returns the shard that holds the layout of `tenant`, and its items if it is not declared.
pub fn get_home_shard(tenant: &str, shard_count: u32) -> u32 {
    (xxh3_64(tenant.as_bytes()) % u64::from(shard_count)) as u32
}

/// Returns the shards that hold the items of `tenant`, given its layout if it is declared.
pub fn get_tenant_shards(
    spec: &CollectionSpec,
    tenant: &str,
    layout: Option<&TenantLayout>,
) -> Vec<u32> {
    match layout {
        _ if tenant.is_empty() => (0..spec.shard_count).collect(),
        Some(layout) => layout.shard_indexes.clone(),
        None => vec![get_home_shard(tenant, spec.shard_count)],
    }
}

/// Returns which of a tenant's `shard_indexes`, which must not be empty, holds the item `id`.
pub fn get_item_shard(id: &ItemId, shard_indexes: &[u32]) -> u32 {
    let hash = match &id.kind {
        Some(item_id::Kind::Number(number)) => xxh3_64(&number.to_le_bytes()),
        Some(item_id::Kind::Text(text)) => xxh3_64(text.as_bytes()),
        None => 0,
    };
    shard_indexes[(hash % shard_indexes.len() as u64) as usize]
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
