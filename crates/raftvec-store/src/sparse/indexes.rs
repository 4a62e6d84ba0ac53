//! The inverted indexes of a shard's sparse fields.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_sparse::{Rewrite, SavedIndex, SparseIndex, SparseVector};

use super::section::{count_vector_bytes, iter_section};
use crate::item::ItemTable;
use crate::rows::Location;

/// The index of one field. It has exactly the live items of its view.
#[derive(Clone, Default)]
pub(crate) struct FieldIndex {
    pub index: SparseIndex,
    /// What the last save or load has stored. All views share it.
    pub saved: Arc<Mutex<SavedIndex>>,
}

/// One index for each sparse field of the collection's spec, in the same order.
#[derive(Clone)]
pub(crate) struct SparseIndexes {
    pub fields: Vec<FieldIndex>,
    /// No index has a row that was dead at this log index.
    purged_index: u64,
    /// The value of `purged_index` once no field is purging.
    purge_target_index: u64,
}

/// Sums over all fields.
#[derive(Default)]
pub(crate) struct PostingCounts {
    pub live_count: usize,
    /// Includes the dead postings.
    pub stored_count: usize,
}

impl SparseIndexes {
    pub fn new(field_count: usize) -> Self {
        Self {
            fields: Vec::from_iter((0..field_count).map(|_| FieldIndex::default())),
            purged_index: 0,
            purge_target_index: 0,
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

    /// Returns a log index such that no index has a row that was dead at it.
    pub fn get_purged_index(&self) -> u64 {
        match self.is_empty() {
            true => u64::MAX,
            false => self.purged_index,
        }
    }

    /// Sets [`Self::get_purged_index`] of indexes that were loaded from purged files.
    pub fn mark_purged(&mut self, log_index: u64) {
        (self.purged_index, self.purge_target_index) = (log_index, log_index);
    }

    pub fn count_postings(&self) -> PostingCounts {
        let mut counts = PostingCounts::default();
        for usage in self.fields.iter().map(|field| field.index.get_usage()) {
            counts.live_count += usage.live_posting_count;
            counts.stored_count += usage.live_posting_count + usage.dead_posting_count;
        }
        counts
    }

    /// Counts the postings that wait for a merge or a compaction.
    pub fn count_due_postings(&self) -> u64 {
        let usages = self.fields.iter().map(|field| field.index.get_usage());
        usages.map(|usage| usage.due_posting_count as u64).sum()
    }

    /// Returns whether [`Self::plan_rewrite`] has anything to do.
    pub fn needs_maintenance(&self, swept_index: u64) -> bool {
        self.get_purged_index() < swept_index || self.count_due_postings() > 0
    }

    /// Returns a field's index in `fields` and its next rewrite. Those of a purge through
    /// `swept_index` come first. A purge ends before the next starts, so that sweeps cannot starve it.
    pub fn plan_rewrite(&mut self, swept_index: u64) -> Option<(usize, Rewrite)> {
        if self.purged_index == self.purge_target_index && self.purged_index < swept_index {
            self.purge_target_index = swept_index;
            for field in &mut self.fields {
                field.index.start_purge();
            }
        }
        let priorities = self.fields.iter().map(|field| {
            let index = &field.index;
            (index.is_purging(), index.get_usage().due_posting_count)
        });
        let (_, field_index) = priorities.zip(0..).max()?;
        let rewrite = self.fields[field_index].index.plan_rewrite();
        if !self.fields.iter().any(|field| field.index.is_purging()) {
            self.purged_index = self.purge_target_index;
        }
        Some((field_index, rewrite?))
    }
}
