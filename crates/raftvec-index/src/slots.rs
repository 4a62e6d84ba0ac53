//! The per-row arrays of a table. A slot is an index into all of them.
//!
//! Records and sketches are read with plain SIMD loads, so none may be written while it is read.
//! The crate keeps this *reuse invariant*: a reader holds a [`Pin`](crate::pin::Pin), and reads
//! only the records of slots that it saw in a searchable state, in the link queue, among the entry
//! points or as the target of an edge while holding it. The sweep frees a slot only after it has
//! removed all those references and every earlier pin has been dropped. Records are written under
//! the table's lock, so its holder may read any.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, Ordering};

use crate::column::Column;
use crate::kernels::{prefetch_slice, visit_values_within};
use crate::query::{EncodedQuery, Estimates};
use crate::record::{Precision, Record, find_max_magnitude};
use crate::record_batch::{BATCH_LENGTH, RecordBatch, map_block};
use crate::row_column::RowColumn;
use crate::saved_blocks::{SavedBlocks, SavedRecords};
use crate::searchable_set::SearchableSet;
use crate::sketch::Sketches;

/// The life cycle of a slot. The values are part of the file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, bytemuck::NoUninit)]
#[repr(u8)]
pub(crate) enum SlotState {
    Free = 0,
    /// Holds a row that is not in the graph.
    Unlinked = 1,
    /// Holds a row that is a node of the graph.
    Linked = 2,
    /// Never a result, but searches still follow its edges until the sweep frees it.
    Deleted = 3,
}

impl SlotState {
    #[inline(always)]
    fn load(state: &AtomicU8) -> Self {
        match state.load(Ordering::Acquire) {
            0 => Self::Free,
            1 => Self::Unlinked,
            2 => Self::Linked,
            _ => Self::Deleted,
        }
    }

    #[inline(always)]
    pub fn is_searchable(self) -> bool {
        matches!(self, Self::Unlinked | Self::Linked)
    }
}

/// Clones share the columns.
#[derive(Clone)]
pub(crate) struct Slots {
    pub states: Arc<Column<AtomicU8>>,
    pub searchable: Arc<SearchableSet>,
    pub rows: Arc<RowColumn>,
    pub records: Arc<Column<AtomicU32>>,
    pub sketches: Arc<Sketches>,
    saved_records: Option<Arc<SavedBlocks<SavedRecords>>>,
}

impl Slots {
    pub fn new(record_word_count: usize) -> Self {
        Self {
            states: Column::new(1).into(),
            searchable: SearchableSet::new().into(),
            rows: RowColumn::new().into(),
            records: Column::new(record_word_count).into(),
            sketches: Sketches::new(record_word_count * size_of::<u32>()).into(),
            saved_records: None,
        }
    }

    /// Returns a clone that reads a record from `saved_records` if it is there.
    pub fn with_saved_records(&self, saved_records: Arc<SavedBlocks<SavedRecords>>) -> Self {
        Self {
            saved_records: Some(saved_records),
            ..self.clone()
        }
    }

    pub fn reserve(&self, slot_count: u32) {
        self.states.reserve(slot_count);
        self.searchable.reserve(slot_count);
        self.rows.reserve(slot_count);
    }

    pub fn reserve_records(&self, slot_count: u32) {
        self.records.reserve(slot_count);
        self.sketches.reserve(slot_count);
    }

    pub fn get_code_length(&self) -> usize {
        self.records.get_bytes_per_slot()
    }

    pub fn get_bytes_per_slot(&self) -> usize {
        self.states.get_bytes_per_slot() + self.rows.get_bytes_per_slot()
    }

    pub fn get_bytes_per_record(&self) -> usize {
        self.records.get_bytes_per_slot() + self.sketches.get_bytes_per_slot()
    }

    /// `slot` is free, or no reader uses the table's records yet.
    pub fn store_record(&self, slot: u32, record: Record) {
        for (target, &word) in self.records.get(slot).iter().zip(record.0) {
            target.store(word, Ordering::Relaxed);
        }
        self.sketches.store_sketch(slot, record);
    }

    /// Stores a row in a free slot and publishes it as unlinked, with any record that precedes it.
    pub fn fill_slot(&self, slot: u32, row: u64) {
        debug_assert_eq!(self.get_state(slot), SlotState::Free);
        self.rows.set_row(slot, row);
        self.set_state(slot, SlotState::Unlinked);
    }

    #[inline(always)]
    pub fn get_state(&self, slot: u32) -> SlotState {
        SlotState::load(&self.states.get(slot)[0])
    }

    pub fn copy_states(&self, slot_count: u32) -> Vec<SlotState> {
        let mut copy = Vec::with_capacity(slot_count as usize);
        for (_, states) in self.states.iter_chunks(0..slot_count) {
            copy.extend(states.map(|state| SlotState::load(&state[0])));
        }
        copy
    }

    pub fn is_linked(&self, slot: u32) -> bool {
        self.get_state(slot) == SlotState::Linked
    }

    pub fn set_state(&self, slot: u32, state: SlotState) {
        self.states.get(slot)[0].store(state as u8, Ordering::Release);
        self.searchable.set_slot(slot, state.is_searchable());
    }

    /// Returns false if the sweep deleted the slot while it was being linked.
    pub fn mark_linked(&self, slot: u32) -> bool {
        let (old, new) = (SlotState::Unlinked as u8, SlotState::Linked as u8);
        self.states.get(slot)[0]
            .compare_exchange(old, new, Ordering::AcqRel, Ordering::Acquire)
            .is_ok()
    }

    #[inline(always)]
    pub fn get_row(&self, slot: u32) -> u64 {
        self.rows.get_row(slot)
    }

    #[inline(always)]
    pub fn get_record(&self, slot: u32) -> Record<'_> {
        match self.find_saved_record(slot) {
            Some(record) => record,
            None => view_record(self.records.get(slot)),
        }
    }

    #[inline(always)]
    fn find_saved_record(&self, slot: u32) -> Option<Record<'_>> {
        self.saved_records.as_ref()?.find_record(slot).map(Record)
    }

    #[inline(always)]
    pub fn prefetch_records(&self, slots: &[u32]) {
        for &slot in slots {
            prefetch_slice(self.get_record(slot).0);
        }
    }

    /// Prefetches the state and the row number of `slot`.
    #[inline(always)]
    pub fn prefetch_row(&self, slot: u32) {
        prefetch_slice(self.states.get(slot));
        self.rows.prefetch_row(slot);
    }

    /// Passes batches of `slots` and their estimates in full precision to `consume`.
    #[inline(always)]
    pub fn estimate_distances(
        &self,
        query: &EncodedQuery,
        slots: impl Iterator<Item = u32>,
        consume: impl FnMut(&[u32], &Estimates),
    ) {
        self.estimate_batches(query, Precision::Full, slots, consume);
    }

    /// Like `estimate_distances`, but may omit slots that the coarse plane shows to be farther than
    /// `threshold`. `consume` returns the new threshold.
    #[inline(always)]
    pub fn estimate_near_distances(
        &self,
        query: &EncodedQuery,
        slots: &[u32],
        mut threshold: f32,
        mut consume: impl FnMut(&[u32], &Estimates) -> f32,
    ) {
        let mut refine_slots = |slots: &[u32], threshold: &mut f32| {
            self.estimate_distances(query, slots.iter().copied(), |slots, estimates| {
                *threshold = consume(slots, estimates);
            });
        };
        if slots.len() <= BATCH_LENGTH || query.get_min_precision() == Precision::Full {
            return refine_slots(slots, &mut threshold);
        }
        let mut near_slots = Vec::with_capacity(2 * BATCH_LENGTH);
        self.estimate_batches(
            query,
            Precision::Coarse,
            slots.iter().copied(),
            |slots, estimates| {
                let max_scale = find_max_magnitude(&estimates.scales[..slots.len()]);
                let limit = query.bound_coarse_distance(threshold, max_scale);
                visit_values_within(&estimates.distances, slots.len(), limit, |index| {
                    near_slots.push(slots[index])
                });
                if near_slots.len() >= BATCH_LENGTH / 4 {
                    refine_slots(&near_slots, &mut threshold);
                    near_slots.clear();
                }
            },
        );
        refine_slots(&near_slots, &mut threshold);
    }

    /// Like `estimate_distances`, in any precision. Each batch is prefetched while the previous one
    /// is compared.
    #[inline(always)]
    pub fn estimate_batches(
        &self,
        query: &EncodedQuery,
        precision: Precision,
        slots: impl Iterator<Item = u32>,
        mut consume: impl FnMut(&[u32], &Estimates),
    ) {
        let (mut loading, mut loaded) = (&mut RecordBatch::default(), &mut RecordBatch::default());
        let (mut slots, mut estimates) = (slots.fuse(), Estimates::default());
        self.load_batch(loaded, precision, &mut slots);
        while loaded.count > 0 {
            self.load_batch(loading, precision, &mut slots);
            query.estimate_distances(precision, loaded, &mut estimates);
            consume(loaded.get_slots(), &estimates);
            std::mem::swap(&mut loading, &mut loaded);
        }
    }

    /// Replaces `batch` with the next `BATCH_LENGTH` of `slots`, and prefetches their records.
    #[inline(always)]
    pub fn load_batch<'a>(
        &'a self,
        batch: &mut RecordBatch<'a>,
        precision: Precision,
        slots: impl Iterator<Item = u32>,
    ) {
        let mut count = 0;
        for (target, slot) in batch.slots.iter_mut().zip(slots) {
            *target = slot;
            count += 1;
        }
        batch.count = count;
        self.load_records(batch, precision);
    }

    /// Locates the records of the slots of `batch`, and prefetches the part that `precision` reads.
    #[inline(always)]
    pub fn load_records<'a>(&'a self, batch: &mut RecordBatch<'a>, precision: Precision) {
        self.locate_records(batch);
        batch.prefetch_records(precision);
    }

    /// Sets the records of `batch` to those of its slots.
    #[inline(always)]
    pub fn locate_records<'a>(&'a self, batch: &mut RecordBatch<'a>) {
        if let Some(saved_records) = &self.saved_records {
            return self.locate_saved_records(saved_records, batch);
        }
        let records = self.records.get_view();
        batch.set_record_blocks(
            self.get_code_length(),
            #[inline(always)]
            |slots| {
                let words = records.get_block(slots);
                map_block!(|lane| view_record(words[lane]))
            },
        );
    }

    #[inline(never)]
    fn locate_saved_records<'a>(
        &'a self,
        saved_records: &SavedBlocks<SavedRecords>,
        batch: &mut RecordBatch<'a>,
    ) {
        for &slot in batch.get_slots() {
            saved_records.prefetch_location(slot);
        }
        batch.set_records(self.get_code_length(), |slot| self.get_record(slot));
    }

    /// Passes each item and the squared distance between its slot and `origin` to `consume`.
    #[inline(always)]
    pub fn estimate_node_distances<T>(
        &self,
        origin: u32,
        items: impl Iterator<Item = (u32, T)> + Clone,
        consume: impl FnMut(T, f32),
    ) {
        let records = items.map(|(slot, item)| (item, self.get_record(slot)));
        self.estimate_squared_distances(self.get_record(origin), records, consume);
    }

    /// Like `estimate_node_distances`, for records that are already located.
    #[inline(always)]
    pub fn estimate_squared_distances<'a, T>(
        &self,
        origin: Record,
        mut items: impl Iterator<Item = (T, Record<'a>)> + Clone,
        mut consume: impl FnMut(T, f32),
    ) {
        let (query, mut estimates) = (EncodedQuery::from_record(origin), Estimates::default());
        let mut batch = RecordBatch::default();
        batch.count = BATCH_LENGTH;
        while batch.count == BATCH_LENGTH {
            let mut records = items.clone().map(|(_, record)| record);
            batch.count = records.clone().take(BATCH_LENGTH).count();
            batch.set_records(self.get_code_length(), |_| records.next().unwrap_or(origin));
            query.estimate_distances(Precision::Full, &batch, &mut estimates);
            for (&distance, (item, _)) in estimates.distances.iter().zip(&mut items) {
                consume(item, distance);
            }
        }
    }
}

#[inline(always)]
fn view_record(words: &[AtomicU32]) -> Record<'_> {
    // SAFETY: `AtomicU32` has the layout of `u32`. Only `store_record` writes a record, and by the
    // reuse invariant no reader refers to that slot meanwhile.
    Record(unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), words.len()) })
}
