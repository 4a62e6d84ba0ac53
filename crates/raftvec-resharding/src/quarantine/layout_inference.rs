//! Infers the layout of rows whose declaration or move no shard remembers.
//!
//! Any layout that assigns each item to the shard that has it is correct, even if it is not the lost one.

use std::collections::BTreeMap;

use raftvec_api::IdHashes;

/// Returns the shards of a layout that includes every shard of `hashes` and moves no item, or `None`
/// if there is none. It takes the shards without rows from `spare_shards`, in that order.
pub(super) fn infer_shard_indexes(
    hashes: &BTreeMap<u32, IdHashes>,
    spare_shards: &[u32],
) -> Option<Vec<u32>> {
    let build_layout = |shard_count: u64| {
        let mut slices = vec![None; shard_count as usize];
        for (&shard_index, hashes) in hashes {
            let slice = &mut slices[hashes.find_slice_index(shard_count)?];
            if slice.replace(shard_index).is_some() {
                return None;
            }
        }
        let mut empty_shards = spare_shards.iter().copied();
        (slices.into_iter())
            .map(|slice| slice.or_else(|| empty_shards.next()))
            .collect()
    };
    let shard_counts = hashes.len() as u64..=(hashes.len() + spare_shards.len()) as u64;
    // With more than a few items on a shard, its modulus is the lost number of shards.
    let moduli = hashes.values().map(|hashes| hashes.modulus);
    let modulus = moduli.filter(|count| shard_counts.contains(count)).min();
    modulus
        .into_iter()
        .chain(shard_counts)
        .find_map(build_layout)
}
