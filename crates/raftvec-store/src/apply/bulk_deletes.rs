//! Deletes by filter and of whole tenants.
//!
//! Every later write to the shard waits for them. A large one therefore only marks its rows as dead.
//! The id map and the vector indexes check the liveness of a row, so they are cleaned up later.

use raftvec_api::{Filter, Result, WritePlan};
use rayon::prelude::*;

use super::items::ItemWriter;
use crate::generation::Generation;
use crate::index_removal::{BulkRemoval, IndexRemoval};
use crate::item::ItemTable;
use crate::rows::Location;

/// A pass over the shard takes as long as deleting one item in this many by itself.
const ITEMS_PER_DELETED_ITEM: usize = 32;
/// Deleting this many items one by one takes a few milliseconds.
const MAX_SINGLY_DELETED_COUNT: usize = 16_384;

impl super::State {
    /// Deletes all that this shard has of the tenant `name`, under any layout.
    pub(crate) fn delete_restored_tenant(&mut self, name: &str) {
        while self.view.get_tenant(name).extension.bulk_write.is_some() {
            self.continue_bulk_write(name);
        }
        let has_record = self.view.tenants.get(name).is_some();
        for record_name in [name, &crate::tenant::get_staging_name(name)] {
            if self.view.get_tenant(record_name).item_count > 0 {
                _ = self.write_items(record_name, |writer| Ok(writer.delete_tenant()));
            }
        }
        if has_record {
            self.view.mark_tenant_deleted(name, false);
        }
    }
}

impl ItemWriter<'_> {
    pub fn delete_matches(&mut self, filter: &Filter, plan: Option<&WritePlan>) -> Result<usize> {
        let locations = self.find_matches(filter, plan)?;
        Ok(self.delete_locations(&locations))
    }

    /// `locations` must be distinct live items of the tenant, in ascending order.
    pub fn delete_locations(&mut self, locations: &[Location]) -> usize {
        if locations.len() <= MAX_SINGLY_DELETED_COUNT && !self.is_pass_cheaper(locations.len()) {
            return self.delete_items(locations);
        }
        if locations.len() as u64 == self.tenant.item_count {
            return self.delete_tenant();
        }
        let (items, tenant_id) = (&self.view.items, self.tenant.id);
        let generations = self.view.generations.par_iter_mut();
        let removals =
            generations
                .zip(&mut self.tenant.coverages[..])
                .map(|(generation, coverage)| {
                    let row_numbers = delete_vectors(generation, items, locations);
                    coverage.vector_count = coverage
                        .vector_count
                        .saturating_sub(row_numbers.len() as u64);
                    BulkRemoval {
                        generation_id: generation.metadata.id,
                        tenant_id,
                        row_numbers,
                    }
                });
        self.index_removals.bulk.par_extend(removals);
        self.record_dead_sparse_rows(locations);
        self.view.items.delete_rows(locations);
        self.tenant.item_count = self
            .tenant
            .item_count
            .saturating_sub(locations.len() as u64);
        self.id_map.start_cleanup(&self.view.items);
        locations.len()
    }

    pub fn delete_tenant(&mut self) -> usize {
        self.view.request_purge();
        let (tenant_id, item_count) = (self.tenant.id, self.tenant.item_count as usize);
        if item_count == 0 {
            // `self.tenant` is not stored, and a move removes the record next.
            self.view.remove_empty_indexes(self.index_removals);
            return 0;
        }
        if self.is_pass_cheaper(item_count) {
            self.delete_tenant_in_passes();
        } else {
            let earlier_removal_count = self.index_removals.immediate.len();
            self.delete_items(&Vec::from_iter(self.view.items.scan_tenant(tenant_id)));
            self.index_removals
                .immediate
                .truncate(earlier_removal_count);
        }
        // Dropping the tenant's graphs whole avoids repairing them row by row.
        self.index_removals
            .immediate
            .push(IndexRemoval::Tenant { tenant_id });
        self.view.sparse_indexes.remove_tenant(tenant_id);
        self.dead_sparse_rows.clear();
        for generation in &mut self.view.generations {
            generation.edit_logs.remove(&tenant_id);
        }
        self.tenant.release_id();
        item_count
    }

    fn is_pass_cheaper(&self, deleted_count: usize) -> bool {
        deleted_count * ITEMS_PER_DELETED_ITEM > self.view.items.live.row_count
    }

    fn delete_tenant_in_passes(&mut self) {
        let (items, tenant) = (&mut self.view.items, &mut self.tenant);
        for generation in &mut self.view.generations {
            generation.remove_origins(items, items.scan_tenant(tenant.id));
        }
        items.delete_rows_where(|record| record.tenant_id == tenant.id);
        tenant.item_count = 0;
        for (generation, coverage) in self.view.generations.iter_mut().zip(&mut tenant.coverages) {
            generation.delete_vectors_of_dead_items(items);
            coverage.vector_count = 0;
        }
        self.id_map.start_cleanup(items);
    }
}

/// Deletes the vectors of the items at `locations`, and returns their row numbers.
fn delete_vectors(
    generation: &mut Generation,
    items: &ItemTable,
    locations: &[Location],
) -> Vec<u64> {
    generation.remove_origins(items, locations.iter().copied());
    let mut row_numbers = Vec::with_capacity(locations.len());
    for run in locations.chunk_by(|left, right| left.segment_index == right.segment_index) {
        let vectors = Vec::from_iter(
            run.iter()
                .filter_map(|&item| generation.find_vector(items, item)),
        );
        row_numbers.extend(
            vectors
                .iter()
                .map(|&vector| generation.vectors.get_row_number(vector)),
        );
        generation.vectors.delete_rows(&vectors);
    }
    row_numbers
}
