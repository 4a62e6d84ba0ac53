//! Decides which slots of one table a search may return, and lists them if that is cheap.

use std::sync::Arc;

use crate::audit::MatchingSlots;
use crate::block_bitmap::{BlockBitmap, SLOTS_PER_BLOCK};
use crate::filter::{RowFilter, SearchFilter, SlotBlock, SlotFilter};
use crate::row_source::RowSource;
use crate::sketch::SketchKernel;
use crate::slots::Slots;
use crate::table::Table;

/// If payload indexes select a greater share of the slots, a scan examines all slots.
const MAX_CANDIDATE_SHARE: f32 = 0.8;
/// Enough slots to amortize the start of a scan's prefetching.
const MIN_LIST_LENGTH: usize = 1536;
/// A bitmap is listed in parts of this many slots, so that a list stays in the cache.
const PART_SLOT_COUNT: usize = 8192;
/// Testing more rows that the payload indexes lack takes about as long as a scan.
const MAX_CAPTURED_UNINDEXED_COUNT: usize = 8192;

/// An estimate for a scan of the slots that payload indexes do not reject.
#[derive(Clone, Copy)]
pub(crate) struct CandidateScan {
    pub candidate_count: usize,
    pub rows_per_candidate: usize,
}

pub(crate) struct TableFilter<'a, R> {
    table: &'a Table,
    rows: &'a R,
    filter: Option<RowFilter<'a>>,
    slot_filter: Option<Box<dyn SlotFilter + 'a>>,
    /// The number of slots that scans and `slot_filter` cover.
    slot_count: u32,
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
        let blocks = filter.map_or_else(Vec::new, |_| SlotBlock::split_table(table));
        let slot_count = match filter {
            Some(_) => blocks.last().map_or(0, |block| block.get_slots().end),
            None => table.state.get_counters().slot_count,
        };
        let slot_filter = filter.and_then(|filter| filter.bind_table(blocks));
        Self {
            slot_count,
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

    /// Returns `None` for a filter whose payload indexes reject few rows.
    pub fn estimate_rows_per_match(&self) -> Option<usize> {
        match self.filter {
            Some(_) => self.candidate_scan.map(|scan| scan.rows_per_candidate),
            None => Some(1),
        }
    }

    pub fn accepts_slot(&self, slot: u32) -> bool {
        self.find_row(slot).is_some()
    }

    /// Returns the row of `slot` if that is live and matches the filter.
    pub fn find_row(&self, slot: u32) -> Option<u64> {
        let is_match = self
            .slot_filter
            .as_ref()
            .and_then(|filter| filter.test_slot(slot));
        if is_match == Some(false) {
            return None;
        }
        let row = self.table.slots.get_row(slot);
        let is_certain = is_match.is_some() && !self.is_migrating;
        let is_accepted = self.table.slots.get_state(slot).is_searchable()
            && self.rows.is_live(row)
            && (is_certain || self.filter.is_none_or(|filter| filter.matches_row(row)));
        is_accepted.then_some(row)
    }

    /// Returns a bit for each slot that payload indexes do not reject, unless they reject few.
    pub fn select_candidate_slots(&self) -> Option<Vec<u64>> {
        let filter = self.candidate_scan.and(self.slot_filter.as_deref())?;
        Some(self.select_slots(Some(filter), &filter.list_unindexed_slots()))
    }

    /// Returns the searchable slots that match now, unless that requires testing many rows.
    pub fn capture_matches(&self) -> Option<MatchingSlots> {
        let (filter, mut unindexed_slots) = (self.slot_filter.as_deref(), Vec::new());
        if self.filter.is_some() {
            let filter = filter.filter(|filter| filter.is_exact() && !self.is_migrating)?;
            unindexed_slots = filter.list_unindexed_slots();
            if unindexed_slots.len() > MAX_CAPTURED_UNINDEXED_COUNT {
                return None;
            }
            unindexed_slots.retain(|&slot| self.accepts_slot(slot));
        }
        let mut words = self.select_slots(filter, &unindexed_slots);
        (self.table.slots.searchable).intersect_words(0, &mut words);
        let count =
            (self.candidate_scan).map_or(self.slot_count as usize, |scan| scan.candidate_count);
        // A filter may match nothing after a cancellation.
        (!self.rows.is_cancelled()).then_some(MatchingSlots { words, count })
    }

    /// Returns a bit for each of `added_slots`, and for each indexed slot that `filter` does not reject.
    fn select_slots(&self, filter: Option<&dyn SlotFilter>, added_slots: &[u32]) -> Vec<u64> {
        let mut words = Vec::with_capacity(self.slot_count.div_ceil(u64::BITS) as usize);
        let mut bitmap = BlockBitmap::EMPTY;
        for first_slot in (0..self.slot_count).step_by(SLOTS_PER_BLOCK as usize) {
            let length = (self.slot_count - first_slot).min(SLOTS_PER_BLOCK) as usize;
            match filter {
                Some(filter) => filter
                    .select_indexed_slots((first_slot / SLOTS_PER_BLOCK) as usize, &mut bitmap),
                None => bitmap.0.fill(u64::MAX),
            }
            bitmap.truncate(length);
            words.extend_from_slice(&bitmap.0[..length.div_ceil(u64::BITS as usize)]);
        }
        for slot in added_slots {
            words[(slot / u64::BITS) as usize] |= 1 << (slot % u64::BITS);
        }
        words
    }

    /// Removes those of `slots` that the payload indexes alone reject.
    pub fn remove_excluded_slots(&self, slots: &mut Vec<u32>) {
        if let Some(filter) = &self.slot_filter {
            slots.retain(|&slot| filter.test_slot(slot) != Some(false));
        }
    }

    /// Passes the searchable slots that a scan must examine to `consume`, in ascending lists.
    pub fn visit_candidates(&self, consume: &mut dyn FnMut(&[u32])) {
        let filter = self.candidate_scan.and(self.slot_filter.as_deref());
        let (source, kernel) = (&self.table.slots, SketchKernel::get_fastest());
        let mut slots = Vec::with_capacity(2 * MIN_LIST_LENGTH);
        let mut bitmap = BlockBitmap::EMPTY;
        for first_slot in (0..self.slot_count).step_by(SLOTS_PER_BLOCK as usize) {
            let length = (self.slot_count - first_slot).min(SLOTS_PER_BLOCK) as usize;
            let word_count = length.div_ceil(u64::BITS as usize);
            match filter {
                Some(filter) => filter
                    .select_indexed_slots((first_slot / SLOTS_PER_BLOCK) as usize, &mut bitmap),
                None => bitmap.0[..word_count].fill(u64::MAX),
            }
            bitmap.truncate(length);
            let words = &mut bitmap.0[..word_count];
            source.searchable.intersect_words(first_slot, words);
            let parts = words.chunks(PART_SLOT_COUNT / u64::BITS as usize);
            for (part, base) in parts.zip((first_slot..).step_by(PART_SLOT_COUNT)) {
                kernel.append_set_bits(part, base, &mut slots);
                if slots.len() >= MIN_LIST_LENGTH {
                    raftvec_priority::yield_if_due();
                    if self.rows.is_cancelled() {
                        return;
                    }
                    consume(&slots);
                    slots.clear();
                }
            }
        }
        consume(&slots);
        if let Some(filter) = filter {
            let mut unindexed_slots = filter.list_unindexed_slots();
            unindexed_slots.retain(|&slot| source.get_state(slot).is_searchable());
            consume(&unindexed_slots);
        }
    }

    /// Prefetches what testing `slots` reads from the payload indexes.
    pub fn prefetch_tests(&self, slots: impl Iterator<Item = u32>) {
        if let Some(filter) = &self.slot_filter {
            slots.for_each(|slot| filter.prefetch_slot(slot));
        }
    }

    /// Prefetches the rest of what testing and collecting `slots` reads.
    pub fn prefetch_slots(&self, source: &Slots, slots: &[u32]) {
        slots.iter().for_each(|&slot| source.prefetch_row(slot));
        source.prefetch_records(slots);
        let rows = Vec::from_iter(slots.iter().map(|&slot| source.get_row(slot)));
        self.rows.prefetch_rows(&rows);
    }
}

fn estimate_candidate_scan(table: &Table, filter: &dyn SlotFilter) -> Option<CandidateScan> {
    let candidate_count = filter.estimate_candidate_count();
    let slot_count = table.state.get_counters().slot_count as f32;
    (candidate_count < MAX_CANDIDATE_SHARE * slot_count).then_some(CandidateScan {
        candidate_count: candidate_count as usize,
        rows_per_candidate: (slot_count / candidate_count.max(1.0)).round() as usize,
    })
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
