//! Groups the partitions of a fenced tenant into the copies among which an operator chooses.

use std::collections::BTreeMap;

use raftvec_api::{IdHashes, PartitionKind, TenantLayout};
use xxhash_rust::xxh3::xxh3_64;

use super::layout_inference::infer_shard_indexes;
use super::{TenantShards, is_same_layout};

/// The rows of one partition.
#[derive(Clone, Debug, PartialEq)]
pub struct CopyPart {
    /// The shard that has them.
    pub shard_index: u32,
    /// Which of the tenant's partitions on that shard has them.
    pub kind: PartitionKind,
    /// Not 0.
    pub item_count: u64,
    partition_id: u32,
    id_hashes: IdHashes,
}

/// The remaining rows of one layout. Copies share the rows of a shard that has the same ids in both.
#[derive(Clone, Debug, PartialEq)]
pub struct TenantCopy {
    /// Its version is 0 if it was inferred from a lost declaration.
    pub layout: TenantLayout,
    /// At most one for each shard of `layout`. The other shards have no rows of this copy.
    pub parts: Vec<CopyPart>,
    /// Whether some shard remembers that `layout` has served.
    pub has_served: bool,
}

impl TenantCopy {
    /// Returns a name that changes if the copy's shards or item counts do.
    pub fn compute_id(&self) -> String {
        let parts = self.parts.iter().flat_map(|part| {
            [
                part.shard_index.into(),
                part.partition_id.into(),
                part.item_count,
            ]
        });
        let words = (self
            .layout
            .shard_indexes
            .iter()
            .map(|&index| u64::from(index)))
        .chain(parts);
        let bytes = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        format!("{:08x}", xxh3_64(&bytes) as u32)
    }

    /// Returns the number of items in all parts.
    pub fn get_item_count(&self) -> u64 {
        self.parts.iter().map(|part| part.item_count).sum()
    }

    /// Returns whether keeping this copy deletes none of `parts`.
    pub fn contains_parts(&self, parts: &[CopyPart]) -> bool {
        parts.iter().all(|part| self.parts.contains(part))
    }
}

impl TenantShards<'_> {
    /// Lists the copies of an inspected tenant. The first has the newest layout that has served, even
    /// if it has no rows: the tenant may have been deleted since the others.
    pub fn list_copies(&self) -> Vec<TenantCopy> {
        let attempt = (self.find_move()).map(|known| TenantLayout {
            version: known.layout_version,
            shard_indexes: known.target_shard_indexes.clone(),
            ..TenantLayout::default()
        });
        let attempt = attempt.filter(|layout| layout.version > self.get_newest_layout().version);
        let mut copies = Vec::<TenantCopy>::new();
        for layout in self.list_layouts().into_iter().chain(&attempt) {
            let copy = self.build_copy(layout);
            if !copies.iter().any(|known| known.contains_parts(&copy.parts)) {
                copies.push(copy);
            }
        }
        let mut remaining_parts = BTreeMap::<u64, Vec<CopyPart>>::new();
        for part in self.list_parts() {
            if !copies.iter().any(|copy| copy.parts.contains(&part)) {
                let version = match part.kind {
                    PartitionKind::Staged => self.states[&part.shard_index].attempt_version,
                    _ => 0,
                };
                remaining_parts.entry(version).or_default().push(part);
            }
        }
        // The initial layout is then not a state that the tenant has had.
        if self.has_lost_declaration()
            && copies[0].parts.is_empty()
            && remaining_parts.contains_key(&0)
        {
            copies.remove(0);
        }
        for (version, parts) in remaining_parts {
            copies.extend(self.infer_copies(version, parts));
        }
        copies
    }

    pub(super) fn list_parts(&self) -> Vec<CopyPart> {
        let kinds = [PartitionKind::Visible, PartitionKind::Staged];
        let parts =
            (self.states.keys()).flat_map(|&index| kinds.map(|kind| self.find_part(index, kind)));
        parts.flatten().collect()
    }

    pub(super) fn build_copy(&self, layout: &TenantLayout) -> TenantCopy {
        let shard_count = layout.shard_indexes.len();
        let select_part = |(slice_index, &index): (usize, &u32)| {
            let state = self.states.get(&index)?;
            let own = &self.get_layout(index).shard_indexes;
            let has_same_ids = own.len() == shard_count && own[slice_index] == index;
            let has_unknown_ids = state.is_merging || !own.contains(&index);
            let has_staged_rows = state.attempt_version == layout.version;
            [
                (PartitionKind::Staged, has_staged_rows),
                (PartitionKind::Visible, has_same_ids || has_unknown_ids),
            ]
            .into_iter()
            .filter_map(|(kind, is_eligible)| self.find_part(index, kind).filter(|_| is_eligible))
            .find(|part| part.id_hashes.find_slice_index(shard_count as u64) == Some(slice_index))
        };
        TenantCopy {
            layout: layout.clone(),
            parts: Vec::from_iter(
                layout
                    .shard_indexes
                    .iter()
                    .enumerate()
                    .filter_map(select_part),
            ),
            has_served: (self.list_layouts().iter()).any(|known| is_same_layout(known, layout)),
        }
    }

    fn find_part(&self, shard_index: u32, kind: PartitionKind) -> Option<CopyPart> {
        let (state, partition) = (
            self.states.get(&shard_index)?,
            self.get_partition(shard_index),
        );
        let (rows, item_count) = match kind {
            PartitionKind::Staged => (state.staged_rows?, partition.staged_item_count),
            _ => (state.visible_rows?, partition.item_count),
        };
        Some(CopyPart {
            shard_index,
            kind,
            item_count,
            partition_id: rows.partition_id,
            id_hashes: rows.id_hashes?,
        })
    }

    /// Returns one copy with all `parts`, or one for each if they have no common layout.
    fn infer_copies(&self, version: u64, mut parts: Vec<CopyPart>) -> Vec<TenantCopy> {
        let hashes =
            BTreeMap::from_iter(parts.iter().map(|part| (part.shard_index, part.id_hashes)));
        let mut spare_shards = Vec::from_iter(0..self.shards.len() as u32);
        spare_shards.retain(|index| !hashes.contains_key(index));
        spare_shards
            .sort_by_key(|index| (!self.states.contains_key(index), *index != self.home_shard));
        let create_copy = |shard_indexes, parts| TenantCopy {
            layout: TenantLayout {
                version,
                shard_indexes,
                ..TenantLayout::default()
            },
            parts,
            has_served: false,
        };
        let Some(indexes) = infer_shard_indexes(&hashes, &spare_shards) else {
            let parts = parts.into_iter();
            return Vec::from_iter(
                parts.map(|part| create_copy(vec![part.shard_index], vec![part])),
            );
        };
        parts.sort_by_key(|part| indexes.iter().position(|&index| index == part.shard_index));
        vec![create_copy(indexes, parts)]
    }
}
