//! Deletes by filter and of whole tenants, which may affect any number of rows in one log entry.
//!
//! Every later write to the shard waits for them. A large one therefore marks only the items, and
//! then repairs everything that refers to them in parallel passes over the shard.

use raftvec_api::{Filter, Result};

use super::items::ItemWriter;
use crate::id_map::IdMap;
use crate::index_removal::IndexRemoval;

/// The passes take as long as deleting one item in this many by itself.
const ITEMS_PER_DELETED_ITEM: usize = 16;

impl ItemWriter<'_> {
    pub fn delete_matches(&mut self, filter: &Filter) -> Result<usize> {
        let locations = self.find_matches(filter)?;
        if !self.is_large_deletion(locations.len()) {
            return Ok(self.delete_items(&locations));
        }
        if locations.len() as u64 == self.tenant.item_count {
            return Ok(self.delete_tenant());
        }
        for &location in &locations {
            self.view.items.delete_row(location);
        }
        let tenant_id = self.tenant.id;
        for (generation_id, row_numbers) in self.remove_dead_references(locations.len()) {
            let create_removal = |row_number| IndexRemoval::Row {
                generation_id,
                tenant_id,
                row_number,
            };
            self.index_removals
                .extend(row_numbers.into_iter().flatten().map(create_removal));
        }
        Ok(locations.len())
    }

    pub fn delete_tenant(&mut self) -> usize {
        let (tenant_id, item_count) = (self.tenant.id, self.tenant.item_count as usize);
        if item_count == 0 {
            // The record is not stored and so keeps its id, which the indexes must then keep too.
            return 0;
        }
        if self.is_large_deletion(item_count) {
            self.view
                .items
                .delete_rows_where(|record| record.tenant_id == tenant_id);
            self.remove_dead_references(item_count);
        } else {
            let earlier_removal_count = self.index_removals.len();
            self.delete_items(&Vec::from_iter(self.view.items.scan_tenant(tenant_id)));
            self.index_removals.truncate(earlier_removal_count);
        }
        // Dropping the tenant's graphs whole avoids repairing them row by row.
        self.index_removals.push(IndexRemoval::Tenant { tenant_id });
        self.tenant.release_id();
        item_count
    }

    fn is_large_deletion(&self, item_count: usize) -> bool {
        item_count * ITEMS_PER_DELETED_ITEM > self.view.items.live.row_count
    }

    /// Updates the id map, the vectors and the counts after `item_count` of the tenant's item rows
    /// were marked as dead. Returns each generation's id and its deleted row numbers by segment.
    fn remove_dead_references(&mut self, item_count: usize) -> Vec<(u64, Vec<Vec<u64>>)> {
        let items = &self.view.items;
        *self.id_map = IdMap::from_items(items);
        self.tenant.item_count = self.tenant.item_count.saturating_sub(item_count as u64);
        let generations = self
            .view
            .generations
            .iter_mut()
            .zip(&mut self.tenant.coverages);
        Vec::from_iter(generations.map(|(generation, coverage)| {
            let row_numbers = generation
                .vectors
                .delete_rows_where(|record| items.find_live_row(record.item_row_number).is_none());
            let vector_count: usize = row_numbers.iter().map(Vec::len).sum();
            coverage.vector_count = coverage.vector_count.saturating_sub(vector_count as u64);
            (generation.metadata.id, row_numbers)
        }))
    }
}
