//! Decides which slots of one table a search may return, and lists them if that is cheap.

use std::sync::Arc;

use crate::collector::{Collector, Scan};
use crate::table::Table;
use crate::{RowFilter, RowSource, SlotBlock, SlotFilter};

/// Cost of reading one entry of a payload index, in the planner's unit at 128 dimensions.
const VISITED_ENTRY_COST: f32 = 0.25;
/// Cost of scanning one row at a scattered address.
const CANDIDATE_COST: f32 = 2.0;

/// An estimate for [`TableFilter::scan_candidates`].
#[derive(Clone, Copy)]
pub(crate) struct CandidateScan {
    /// In the planner's unit.
    pub cost: usize,
    pub rows_per_candidate: usize,
}

pub(crate) struct TableFilter<'a, R> {
    table: &'a Table,
    pub rows: &'a R,
    filter: Option<RowFilter<'a>>,
    slot_filter: Option<Box<dyn SlotFilter + 'a>>,
    /// A slot that is reused after `slot_filter` was created normally gets a row that `rows` lacks.
    /// Only a migration can give it a live row, which `slot_filter` would mistake for the old one.
    is_migrating: bool,
    /// Set if it costs less than a scan of all slots.
    pub candidate_scan: Option<CandidateScan>,
}

impl<'a, R: RowSource> TableFilter<'a, R> {
    pub fn new(
        table: &'a Arc<Table>,
        rows: &'a R,
        filter: Option<RowFilter<'a>>,
        is_migrating: bool,
    ) -> Self {
        let slot_filter =
            filter.and_then(|filter| filter.bind_table(SlotBlock::split_table(table)));
        Self {
            candidate_scan: slot_filter
                .as_deref()
                .and_then(|filter| estimate_candidate_scan(table, filter)),
            table,
            rows,
            filter,
            slot_filter,
            is_migrating,
        }
    }

    pub fn accepts_slot(&self, slot: u32) -> bool {
        let is_match = self
            .slot_filter
            .as_ref()
            .and_then(|filter| filter.test_slot(slot));
        if is_match == Some(false) {
            return false;
        }
        let row = self.table.slots.get_row(slot);
        let is_certain = is_match.is_some() && !self.is_migrating;
        self.table.slots.get_state(slot).is_searchable()
            && self.rows.is_live(row)
            && (is_certain || self.filter.is_none_or(|filter| filter.matches_row(row)))
    }

    /// Removes those of `slots` that the payload indexes alone reject.
    pub fn remove_excluded_slots(&self, slots: &mut Vec<u32>) {
        if let Some(filter) = &self.slot_filter {
            slots.retain(|&slot| filter.test_slot(slot) != Some(false));
        }
    }

    /// Scans the slots that may be accepted, with an empty `collector`.
    pub fn scan_candidates(&self, collector: &mut Collector, scan: Scan) {
        let candidates = self
            .slot_filter
            .as_ref()
            .map(|filter| filter.list_candidates());
        let mut candidates = candidates.unwrap_or_default();
        collector.scan_likely_matches(scan, candidates.indexed_slots);
        // These have slow tests, which only those nearer than the results so far need.
        scan.source
            .retain_searchable(&mut candidates.unindexed_slots);
        collector.scan_list(scan, &candidates.unindexed_slots);
    }
}

fn estimate_candidate_scan(table: &Table, filter: &dyn SlotFilter) -> Option<CandidateScan> {
    let estimate = filter.estimate_candidates();
    let entry_cost = VISITED_ENTRY_COST * 128.0 / table.context.config.dimension.max(128) as f32;
    let cost = entry_cost * estimate.visited_count + CANDIDATE_COST * estimate.candidate_count;
    let slot_count = table.state.get_counters().slot_count as f32;
    (cost < slot_count).then_some(CandidateScan {
        cost: cost as usize,
        rows_per_candidate: (slot_count / estimate.candidate_count.max(1.0)) as usize,
    })
}
