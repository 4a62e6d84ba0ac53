//! Predicts the memory that depends on the tenants of a shard, and not on the size of its rows.

use raftvec_index::estimate_table_bytes;
use raftvec_snapshot::Manifest;

use crate::generation::{GenerationMetadata, has_cells};
use crate::snapshot::{estimate_loaded_file_bytes, read_sparse_index_bytes};
use crate::tenant::TenantTable;
use crate::{Shard, ShardMetadata};

/// A tenant's record, with its name.
const TENANT_RECORD_BYTES: u64 = 512;
/// An item's entries in the id map and in the maps between item rows and vector rows.
const ITEM_LOOKUP_BYTES: u64 = 32;

pub(super) fn estimate_index_bytes<'a>(
    format_version: u32,
    tenants: &TenantTable,
    generations: impl Iterator<Item = &'a GenerationMetadata> + Clone,
) -> u64 {
    let coverages =
        (tenants.values()).flat_map(|tenant| tenant.coverages.iter().zip(generations.clone()));
    coverages
        .map(|(coverage, generation)| {
            estimate_table_bytes(
                generation.spec.dimension as usize,
                coverage.vector_count,
                has_cells(format_version),
            )
        })
        .sum()
}

impl ShardMetadata {
    /// Estimates the memory of a replica that has loaded `manifest`, which this was read from.
    pub fn estimate_resident_bytes(&self, manifest: &Manifest) -> u64 {
        let files = manifest.list_distinct_files().into_iter();
        let index_file_bytes: u64 = files
            .filter(|entry| entry.is_derived)
            .map(|entry| entry.file.length)
            .sum();
        let index_bytes =
            estimate_index_bytes(self.format_version, &self.tenants, self.generations.iter())
                + read_sparse_index_bytes(manifest);
        let lookup_bytes = (self.tenants.values())
            .map(|tenant| TENANT_RECORD_BYTES + tenant.item_count * ITEM_LOOKUP_BYTES);
        // The indexes replace their files in memory.
        estimate_loaded_file_bytes(manifest)
            + index_bytes.saturating_sub(index_file_bytes)
            + lookup_bytes.sum::<u64>()
    }
}

impl Shard {
    /// Returns the size of the rows that a replica with `keeps_payloads_on_disk` leaves on disk.
    pub fn count_evictable_payload_bytes(&self) -> u64 {
        self.published_view
            .load()
            .items
            .count_evictable_payload_bytes()
    }

    /// Estimates the memory of the vector indexes, with the unused parts of their allocations.
    pub fn estimate_index_bytes(&self) -> u64 {
        let view = self.published_view.load();
        self.index_sizes.get_sizes(&view).estimated_bytes + view.sparse_indexes.get_memory_bytes()
    }

    /// Estimates what the vector indexes gain once every item has a vector in every generation.
    pub fn estimate_backfill_bytes(&self) -> u64 {
        let view = self.published_view.load();
        let generations = view.generations.iter().map(|generation| {
            let dimension = generation.metadata.spec.dimension as usize;
            let estimate_bytes = |row_count: usize| {
                estimate_table_bytes(dimension, row_count as u64, has_cells(view.format_version))
            };
            estimate_bytes(view.items.live.row_count)
                .saturating_sub(estimate_bytes(generation.vectors.live.row_count))
        });
        generations.sum()
    }

    /// Estimates what the first vector of `tenant_name` allocates, in each generation that has none.
    pub fn estimate_new_index_bytes(&self, tenant_name: &str) -> u64 {
        let view = self.published_view.load();
        let tenant = view.tenants.get(tenant_name);
        let generations = view.generations.iter().enumerate();
        generations
            .filter(|&(index, _)| {
                tenant.is_none_or(|tenant| tenant.coverages[index].vector_count == 0)
            })
            .map(|(_, generation)| {
                estimate_table_bytes(
                    generation.metadata.spec.dimension as usize,
                    1,
                    has_cells(view.format_version),
                )
            })
            .sum()
    }
}
