//! Audits of large tables, which maintenance runs after the query has been answered (journal 2220).

use std::collections::VecDeque;

use parking_lot::Mutex;

use super::{PrepaidAudit, SearchPlan};
use crate::block_bitmap::{BlockBitmap, SLOTS_PER_BLOCK};
use crate::config::ResultCount;
use crate::filter::{SearchFilter, SlotBlock, SlotFilter};
use crate::graph_economy::QueryClass;
use crate::metric::Neighbor;

/// Covers the polling interval of the server's maintenance threads at the urgent rate.
pub(crate) const MAX_QUEUE_LENGTH: usize = 8;

/// A graph search that awaits its comparison with a scan.
pub(crate) struct DeferredAudit {
    pub query: Vec<f32>,
    pub count: ResultCount,
    pub matches: MatchingSlots,
    /// What the query received.
    pub found: Vec<Neighbor>,
    pub plan: SearchPlan,
    pub query_class: QueryClass,
    pub scans_records: bool,
    pub prepaid: PrepaidAudit,
}

/// A bit for each slot that a query could have returned. It replaces the filter, which cannot outlive its
/// request, and excludes the rows of later writes, which would count as misses.
pub(crate) struct MatchingSlots {
    words: Vec<u64>,
    /// The filter's estimate.
    count: usize,
}

impl MatchingSlots {
    pub fn new(words: Vec<u64>, count: usize) -> Self {
        Self { words, count }
    }
}

impl SearchFilter for MatchingSlots {
    /// [`SlotFilter::test_slot`] decides for every slot.
    fn matches_row(&self, _row: u64) -> bool {
        true
    }

    fn bind_table(&self, _blocks: Vec<SlotBlock>) -> Option<Box<dyn SlotFilter + '_>> {
        Some(Box::new(self))
    }
}

impl SlotFilter for &MatchingSlots {
    fn test_slot(&self, slot: u32) -> Option<bool> {
        let word = self.words.get((slot / u64::BITS) as usize).unwrap_or(&0);
        Some(word >> (slot % u64::BITS) & 1 == 1)
    }

    fn estimate_candidate_count(&self) -> f32 {
        self.count as f32
    }

    fn select_indexed_slots(&self, block_index: usize, bitmap: &mut BlockBitmap) {
        let mut blocks = self.words.chunks((SLOTS_PER_BLOCK / u64::BITS) as usize);
        let words = blocks.nth(block_index).unwrap_or_default();
        let (used, unused) = bitmap.0.split_at_mut(words.len());
        used.copy_from_slice(words);
        unused.fill(0);
    }

    fn list_unindexed_slots(&self) -> Vec<u32> {
        Vec::new()
    }
}

/// Its lock is held only to add or remove one audit.
#[derive(Default)]
pub(crate) struct AuditQueue(Mutex<VecDeque<DeferredAudit>>);

impl AuditQueue {
    pub fn get_length(&self) -> usize {
        self.0.lock().len()
    }

    /// Concurrent searches may each add one audit beyond [`MAX_QUEUE_LENGTH`].
    pub fn is_full(&self) -> bool {
        self.get_length() >= MAX_QUEUE_LENGTH
    }

    pub fn push_audit(&self, audit: DeferredAudit) {
        self.0.lock().push_back(audit);
    }

    pub fn pop_audit(&self) -> Option<DeferredAudit> {
        self.0.lock().pop_front()
    }
}
