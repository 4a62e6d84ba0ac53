//! The hash by which replicas at one log position compare their states.
//!
//! A mismatch rebuilds a replica, so what a cluster version hashes must never change, and must be
//! the same after a restore as after a replay.

use std::ops::Deref;
use std::sync::Arc;

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use prost::Message;
use raftvec_api::CLUSTER_VERSION_4;
use raftvec_resharding::{Placement, StoredPlacement};
use serde::Serialize;
use smol_str::SmolStr;
use xxhash_rust::xxh3::xxh3_64;

use crate::tenant::Tenant;
use crate::view::View;

/// Computes digests in time proportional to the schema and to the changes since the last one.
#[derive(Default)]
pub(super) struct DigestCalculator {
    tenants: HashSum<SmolStr, Tenant>,
    placements: HashSum<Arc<str>, Placement>,
}

impl DigestCalculator {
    pub fn compute_digest(&mut self, view: &View) -> u64 {
        let mut words = list_row_words(view);
        if view.format_version >= CLUSTER_VERSION_4 {
            words.extend([
                hash_schema(view),
                self.tenants
                    .update_sum(view.tenants.get_records(), hash_tenant),
                self.placements.update_sum(&view.placements, hash_placement),
            ]);
        }
        xxh3_64(bytemuck::cast_slice(&words))
    }
}

/// Returns the digest as it is before cluster version 4.
pub(super) fn compute_row_digest(view: &View) -> u64 {
    xxh3_64(bytemuck::cast_slice(&list_row_words(view)))
}

fn list_row_words(view: &View) -> Vec<u64> {
    let mut words = vec![view.items.live.checksum_sum];
    for generation in &view.generations {
        words.extend([generation.metadata.id, generation.vectors.live.checksum_sum]);
    }
    words
}

/// The sum of the hashes of `records`.
struct HashSum<K, V> {
    records: OrdMap<K, Arc<V>>,
    sum: u64,
}

impl<K, V> Default for HashSum<K, V> {
    fn default() -> Self {
        Self {
            records: OrdMap::new(),
            sum: 0,
        }
    }
}

impl<K: Ord + Clone + Deref<Target = str>, V: PartialEq> HashSum<K, V> {
    /// Returns the sum for `records`. It skips the nodes that they share with the previous ones.
    fn update_sum(&mut self, records: &OrdMap<K, Arc<V>>, hash: fn(&str, &V) -> u64) -> u64 {
        for change in self.records.diff(records) {
            let (added, removed) = match change {
                DiffItem::Add(name, record) => (hash(name, record), 0),
                DiffItem::Update { old, new } => (hash(new.0, new.1), hash(old.0, old.1)),
                DiffItem::Remove(name, record) => (0, hash(name, record)),
            };
            self.sum = self.sum.wrapping_add(added).wrapping_sub(removed);
        }
        self.records = records.clone();
        self.sum
    }
}

fn hash_schema(view: &View) -> u64 {
    let generations = view.generations.iter().map(|generation| {
        let metadata = &generation.metadata;
        (metadata.spec.encode_to_vec(), metadata.is_active_by_default)
    });
    hash_fields(&(
        Vec::from_iter(generations),
        Vec::from_iter(&view.dropped_generations),
        &view.indexed_keys,
        view.has_explicit_tenants,
    ))
}

fn hash_tenant(name: &str, tenant: &Tenant) -> u64 {
    let coverages = tenant.coverages.iter();
    hash_fields(&(
        name,
        tenant.item_count,
        Vec::from_iter(coverages.map(|coverage| (coverage.is_active, coverage.vector_count))),
        (tenant.declaration.as_ref()).map(|known| (known.version, &known.shard_indexes)),
        tenant.extension.is_deleted,
    ))
}

fn hash_placement(name: &str, placement: &Placement) -> u64 {
    let mut stored = StoredPlacement::from(placement.clone());
    // It has messages, whose wording may differ between builds.
    stored.tenant_move = None;
    hash_fields(&(name, stored.encode_to_vec()))
}

fn hash_fields(fields: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(fields).expect("every collection has a known length"))
}
