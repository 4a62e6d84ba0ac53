//! Decides how large a shard is, and over how many shards a tenant is spread.
//!
//! Each shard of a tenant gets all its queries, and a search costs about the square root of its
//! rows. A tenant is therefore cheapest on the fewest shards that the nodes can hold and replicate.

use crate::limits::{DEFAULT_TARGET_SHARD_ITEM_COUNT, MAX_SHARD_COUNT};
use crate::{CollectionSpec, DeclareTenant};

/// A replica's memory for an item's id, a 200-byte payload and the lookup tables.
const ITEM_BYTES: u64 = 450;
/// Its memory for each vector of an item, without the vector's code.
const VECTOR_BYTES: u64 = 260;
/// Its memory for the codes of four dimensions, with the same reserve for buffers.
const BYTES_PER_FOUR_DIMENSIONS: u64 = 5;
/// A node can hold this many replicas of the target size: a voter and a read replica, or a slice
/// that is about to be split.
const REPLICAS_PER_NODE: u64 = 2;
/// Small nodes get no lower default, because they are usually replaced before they are full.
const MIN_DEFAULT_TARGET_ITEM_COUNT: u64 = 1_000_000;
/// The `expected_item_count` of each shard in a declaration that names a number of shards.
const EXPECTED_ITEMS_PER_REQUESTED_SHARD: u64 = 1_000_000;

/// Returns the number of shards for a tenant with `item_count`, when it is declared, split or merged.
pub fn compute_slice_count(item_count: u64, target_item_count: u64) -> usize {
    (item_count.div_ceil(target_item_count)).clamp(1, MAX_SHARD_COUNT as u64) as usize
}

impl CollectionSpec {
    /// Returns the default `target_shard_item_count` for nodes that refuse writes at `capacity_bytes`.
    pub fn compute_default_target(&self, capacity_bytes: u64) -> u64 {
        let vector_sizes = self.generations.iter().map(|generation| {
            VECTOR_BYTES + u64::from(generation.dimension) * BYTES_PER_FOUR_DIMENSIONS / 4
        });
        let item_bytes = ITEM_BYTES + vector_sizes.sum::<u64>();
        (capacity_bytes / REPLICAS_PER_NODE / item_bytes).clamp(
            MIN_DEFAULT_TARGET_ITEM_COUNT,
            DEFAULT_TARGET_SHARD_ITEM_COUNT,
        )
    }
}

impl DeclareTenant {
    /// Returns a declaration for `shard_count` shards, whatever the collection's target.
    pub fn with_shard_count(shard_count: u32) -> Self {
        Self {
            expected_item_count: u64::from(shard_count) * EXPECTED_ITEMS_PER_REQUESTED_SHARD,
            shard_count,
            ..Self::default()
        }
    }

    /// Returns the number of shards that a router chooses, if the collection of `spec` has as many.
    pub fn compute_shard_count(&self, spec: &CollectionSpec) -> usize {
        let target_item_count = match spec.target_shard_item_count {
            0 => MIN_DEFAULT_TARGET_ITEM_COUNT,
            target_item_count => target_item_count,
        };
        match self.shard_count {
            0 => compute_slice_count(self.expected_item_count, target_item_count),
            shard_count => shard_count as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::GenerationSpec;

    #[test]
    fn default_target_follows_memory_and_dimensions_within_its_bounds() {
        for (dimensions, capacity_mib, expected_target) in [
            (&[128][..], 6_490, 3_200_000),
            (&[768], 6_490, 2_037_502),
            (&[768, 768], 6_490, 1_177_380),
            (&[768], 52_000, 3_200_000),
            (&[768], 200, 1_000_000),
        ] {
            let create_generation = |&dimension: &u32| GenerationSpec {
                dimension,
                ..GenerationSpec::default()
            };
            let spec = CollectionSpec {
                generations: dimensions.iter().map(create_generation).collect(),
                ..CollectionSpec::default()
            };
            let target = spec.compute_default_target(capacity_mib << 20);
            assert_eq!(target, expected_target, "{dimensions:?} {capacity_mib}");
        }
    }

    #[test]
    fn declaration_follows_the_target_unless_it_names_a_shard_count() {
        for (target_shard_item_count, expected_item_count, shard_count, expected_count) in [
            (3_200_000, 0, 0, 1),
            (3_200_000, 3_200_000, 0, 1),
            (3_200_000, 15_500_000, 0, 5),
            (100, 201, 0, 3),
            (0, 2_000_000, 0, 2),
            (50, u64::MAX, 0, MAX_SHARD_COUNT),
            (3_200_000, 2_000_000, 2, 2),
        ] {
            let spec = CollectionSpec {
                target_shard_item_count,
                ..CollectionSpec::default()
            };
            let declaration = DeclareTenant {
                expected_item_count,
                shard_count,
                ..DeclareTenant::default()
            };
            assert_eq!(declaration.compute_shard_count(&spec), expected_count);
        }
    }
}
