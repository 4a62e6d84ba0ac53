//! The inverted indexes of a shard's sparse fields.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_sparse::{PurgeCursor, SavedIndex, SparseIndex, SparseVector};

use super::section::{count_vector_bytes, iter_section};
use crate::item::ItemTable;
use crate::rows::Location;

/// The index of one field. It has exactly the live items of its view.
#[derive(Clone, Default)]
pub(crate) struct FieldIndex {
    pub index: SparseIndex,
    /// What the last save or load has stored. All views share it.
    pub saved: Arc<Mutex<SavedIndex>>,
    /// The progress of the current sweep. It is not saved, so a restored index starts again.
    purge_cursor: PurgeCursor,
}

/// One index for each sparse field of the collection's spec, in the same order.
#[derive(Clone)]
pub(crate) struct SparseIndexes {
    pub fields: Vec<FieldIndex>,
}

impl SparseIndexes {
    pub fn new(field_count: usize) -> Self {
        Self {
            fields: Vec::from_iter((0..field_count).map(|_| FieldIndex::default())),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.fields.is_empty()
    }

    pub fn get_memory_bytes(&self) -> u64 {
        let usages = self.fields.iter().map(|field| field.index.get_usage());
        usages.map(|usage| usage.memory_bytes as u64).sum()
    }

    /// Returns the size of the indexed rows' sections.
    pub fn count_section_bytes(&self) -> usize {
        let usages = self.fields.iter().map(|field| field.index.get_usage());
        usages
            .map(|usage| count_vector_bytes(usage.live_row_count, usage.live_posting_count))
            .sum()
    }

    /// Indexes the live items at `locations`, which ascend and follow those of their tenants.
    pub fn insert_items(&mut self, items: &ItemTable, locations: impl Iterator<Item = Location>) {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for item in locations {
            let tenant_id = items.get_record(item).tenant_id;
            for stored in iter_section(&items.get_section(item)) {
                let (indices, values) = stored.decode_terms();
                // Only a forged file has an invalid vector.
                let Ok(vector) = SparseVector::new(indices, values) else {
                    continue;
                };
                let rows = groups.entry((stored.field_index, tenant_id)).or_default();
                rows.push((items.get_row_number(item), vector));
            }
        }
        for ((field_index, tenant_id), rows) in groups {
            let rows = Vec::from_iter(
                rows.iter()
                    .map(|(row_number, vector)| (*row_number, vector)),
            );
            if let Some(field) = self.fields.get_mut(field_index)
                && let Err(error) = field.index.insert_rows(tenant_id, &rows)
            {
                tracing::error!(%error, "the sparse index has rows that the item table lacks");
            }
        }
    }

    /// Ignores the rows that are not indexed.
    pub fn remove_rows(&mut self, tenant_id: u32, row_numbers: &[u64]) {
        for field in self.fields.iter_mut().filter(|_| !row_numbers.is_empty()) {
            field.index.remove_rows(tenant_id, row_numbers);
        }
    }

    pub fn remove_tenant(&mut self, tenant_id: u32) {
        for field in &mut self.fields {
            field.index.remove_tenant(tenant_id);
        }
    }

    /// Makes the next [`Self::purge_segments`] start at the first segment.
    pub fn restart_purge(&mut self) {
        for field in &mut self.fields {
            field.purge_cursor = PurgeCursor::default();
        }
    }

    /// Rewrites each field's next segments with dead rows, until they fill `budget_bytes` of sections.
    pub fn purge_segments(&mut self, budget_bytes: usize) {
        for field in &mut self.fields {
            let mut posting_count = 0;
            while count_vector_bytes(0, posting_count) < budget_bytes
                && let Some(cursor) = field.index.purge_next_segment(field.purge_cursor)
            {
                posting_count += cursor.rewritten_posting_count;
                field.purge_cursor = cursor;
            }
        }
    }
}
