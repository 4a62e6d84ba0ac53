//! Infers the layout of a tenant whose home shard has lost its declaration.
//!
//! Only the home shard stores a declaration, but the other shards' ids constrain it. Any layout that
//! assigns each item to the shard that has it is correct, even if it is not the declared one.

use std::collections::BTreeMap;

use raftvec_api::TenantRecord;

/// Returns the shards of a layout that includes every shard of `records` and moves no item. A
/// declaration can use `initial_shard_count` shards.
///
/// Returns `None` if a record with items has no `id_hashes`, or if the items have no common layout.
pub(crate) fn infer_shard_indexes(
    records: &BTreeMap<u32, &TenantRecord>,
    home_shard: u32,
    initial_shard_count: u32,
) -> Option<Vec<u32>> {
    let has_items = |record: &TenantRecord| record.partition.iter().any(|part| part.item_count > 0);
    let hashes = (records.iter().filter(|(_, record)| has_items(record)))
        .map(|(&shard_index, record)| Some((shard_index, record.id_hashes?)))
        .collect::<Option<BTreeMap<_, _>>>()?;
    let build_layout = |shard_count: u64| {
        let mut slices = vec![None; shard_count as usize];
        for (&shard_index, hashes) in &hashes {
            let slice = &mut slices[hashes.find_slice_index(shard_count)?];
            if slice.replace(shard_index).is_some() {
                return None;
            }
        }
        let unlisted_shards = (0..initial_shard_count)
            .map(|offset| (home_shard + offset) % initial_shard_count)
            .filter(|index| !records.contains_key(index));
        let mut empty_shards = (records.keys().copied())
            .filter(|index| !hashes.contains_key(index))
            .chain(unlisted_shards);
        (slices.into_iter())
            .map(|slice| slice.or_else(|| empty_shards.next()))
            .collect()
    };
    let shard_counts = records.len() as u64..=initial_shard_count.into();
    // With more than a few items on a shard, its modulus is the declared number of shards.
    let moduli = hashes.values().map(|hashes| hashes.modulus);
    let modulus = moduli.filter(|count| shard_counts.contains(count)).min();
    modulus
        .into_iter()
        .chain(shard_counts)
        .find_map(build_layout)
}
