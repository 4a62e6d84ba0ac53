//! The per-row arrays of a table. A slot is an index into all of them.
//!
//! Records are read with plain SIMD loads, so they must not be written while anyone reads them.
//! The crate keeps this *reuse invariant*: a reader holds a [`Pin`](crate::table::Pin), and reads
//! only the records of slots that it saw in a searchable state, in the link queue, among the entry
//! points or as the target of an edge while holding it. The sweep frees a slot only after it has
//! removed all those references and every earlier pin has been dropped. Records are written under
//! the table's lock, so its holder may read any.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering};

use crate::column::Column;
use crate::file::{SavedBlocks, SavedRecords};
use crate::kernels::{Kernel, prefetch_slice};
use crate::quantizer::{EncodedQuery, Record};

/// The life cycle of a slot. The values are part of the file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, bytemuck::NoUninit)]
#[repr(u8)]
pub(crate) enum SlotState {
    Free = 0,
    /// Holds a row that only scans find.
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
    kernel: Kernel,
    pub states: Arc<Column<AtomicU8>>,
    pub rows: Arc<Column<AtomicU64>>,
    pub records: Arc<Column<AtomicU32>>,
    saved_records: Option<Arc<SavedBlocks<SavedRecords>>>,
}

impl Slots {
    pub fn new(record_word_count: usize) -> Self {
        Self {
            kernel: Kernel::get_fastest(),
            states: Column::new(1).into(),
            rows: Column::new(1).into(),
            records: Column::new(record_word_count).into(),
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
        self.rows.reserve(slot_count);
        self.records.reserve(slot_count);
    }

    pub fn get_bytes_per_slot(&self) -> usize {
        self.states.get_bytes_per_slot()
            + self.rows.get_bytes_per_slot()
            + self.records.get_bytes_per_slot()
    }

    /// Stores a row in a free slot and publishes it as unlinked.
    pub fn fill_slot(&self, slot: u32, row: u64, record: Record) {
        debug_assert_eq!(self.get_state(slot), SlotState::Free);
        for (target, &word) in self.records.get(slot).iter().zip(record.0) {
            target.store(word, Ordering::Relaxed);
        }
        self.rows.get(slot)[0].store(row, Ordering::Relaxed);
        self.set_state(slot, SlotState::Unlinked);
    }

    #[inline(always)]
    pub fn get_state(&self, slot: u32) -> SlotState {
        SlotState::load(&self.states.get(slot)[0])
    }

    pub fn copy_states(&self, slot_count: u32) -> Vec<SlotState> {
        let mut copy = Vec::with_capacity(slot_count as usize);
        for (_, states) in self.states.iter_chunks(slot_count) {
            copy.extend(states.map(|state| SlotState::load(&state[0])));
        }
        copy
    }

    pub fn is_linked(&self, slot: u32) -> bool {
        self.get_state(slot) == SlotState::Linked
    }

    pub fn set_state(&self, slot: u32, state: SlotState) {
        self.states.get(slot)[0].store(state as u8, Ordering::Release);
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
        self.rows.get(slot)[0].load(Ordering::Relaxed)
    }

    #[inline(always)]
    pub fn get_record(&self, slot: u32) -> Record<'_> {
        if let Some(saved) = &self.saved_records
            && let Some(words) = saved.find_record(slot)
        {
            return Record(words);
        }
        view_record(self.records.get(slot))
    }

    #[inline(always)]
    pub fn prefetch_records(&self, slots: &[u32]) {
        if self.saved_records.is_some() {
            return slots
                .iter()
                .for_each(|&slot| prefetch_slice(self.get_record(slot).0));
        }
        let records = &*self.records;
        for &slot in slots {
            prefetch_slice(records.get(slot));
        }
    }

    /// Prefetches the state and the row number of `slot`.
    #[inline(always)]
    pub fn prefetch_row(&self, slot: u32) {
        prefetch_slice(self.states.get(slot));
        prefetch_slice(self.rows.get(slot));
    }

    /// Passes each slot, its record and its estimated distance from `query` to `consume`.
    #[inline(always)]
    pub fn estimate_distances(
        &self,
        query: &EncodedQuery,
        slots: &[u32],
        consume: impl FnMut(u32, Record, f32),
    ) {
        let records = map_inlined(
            slots.iter(),
            #[inline(always)]
            |&slot| (slot, self.get_record(slot)),
        );
        self.estimate_record_distances(query, records, consume);
    }

    /// Like `estimate_distances`, for all searchable slots below `slot_count`.
    #[inline(always)]
    pub fn estimate_all_distances(
        &self,
        query: &EncodedQuery,
        slot_count: u32,
        mut consume: impl FnMut(u32, Record, f32),
    ) {
        if self.saved_records.is_some() {
            let searchable = (0..slot_count).filter(|&slot| self.get_state(slot).is_searchable());
            let records = searchable.map(|slot| (slot, self.get_record(slot)));
            return self.estimate_record_distances(query, records, consume);
        }
        for ((slots, states), (_, records)) in self
            .states
            .iter_chunks(slot_count)
            .zip(self.records.iter_chunks(slot_count))
        {
            let mut items = slots.zip(states).zip(records);
            let searchable = std::iter::from_fn(
                #[inline(always)]
                || {
                    loop {
                        let ((slot, state), words) = items.next()?;
                        if SlotState::load(&state[0]).is_searchable() {
                            return Some((slot, view_record(words)));
                        }
                    }
                },
            );
            self.estimate_record_distances(
                query,
                searchable,
                #[inline(always)]
                |slot, record, distance| {
                    consume(slot, record, distance);
                },
            );
        }
    }

    #[inline(always)]
    pub fn estimate_record_distances<'a>(
        &self,
        query: &EncodedQuery,
        records: impl Iterator<Item = (u32, Record<'a>)>,
        mut consume: impl FnMut(u32, Record, f32),
    ) {
        self.multiply_records(
            query.get_record(),
            records,
            #[inline(always)]
            move |slot, record, product| {
                consume(slot, record, query.estimate_distance(record, product));
            },
        );
    }

    /// Passes each item and the squared distance between its slot and `origin` to `consume`.
    #[inline(always)]
    pub fn estimate_node_distances<T>(
        &self,
        origin: u32,
        items: impl Iterator<Item = (u32, T)>,
        consume: impl FnMut(T, f32),
    ) {
        let records = map_inlined(
            items,
            #[inline(always)]
            |(slot, item)| (item, self.get_record(slot)),
        );
        self.estimate_squared_distances(self.get_record(origin), records, consume);
    }

    /// Like `estimate_node_distances`, for records that are already located.
    #[inline(always)]
    pub fn estimate_squared_distances<'a, T>(
        &self,
        origin: Record,
        records: impl Iterator<Item = (T, Record<'a>)>,
        mut consume: impl FnMut(T, f32),
    ) {
        self.multiply_records(
            origin,
            records,
            #[inline(always)]
            move |item, record, product| {
                consume(item, origin.estimate_squared_distance(record, product));
            },
        );
    }

    /// The closures on this path need `inline(always)` to become part of the kernel's loop.
    #[inline(always)]
    fn multiply_records<'a, T>(
        &self,
        origin: Record,
        records: impl Iterator<Item = (T, Record<'a>)>,
        mut consume: impl FnMut(T, Record, i32),
    ) {
        let codes = map_inlined(
            records,
            #[inline(always)]
            |(item, record)| ((item, record), record.get_code()),
        );
        self.kernel.multiply_codes(
            origin.get_code(),
            codes,
            #[inline(always)]
            move |(item, record), product| {
                consume(item, record, product);
            },
        );
    }
}

/// Like `Iterator::map`, whose `next` the compiler leaves as a call in the kernels' loops.
#[inline(always)]
fn map_inlined<I: Iterator, T>(
    items: I,
    convert: impl FnMut(I::Item) -> T,
) -> impl Iterator<Item = T> {
    struct InlinedMap<I, F>(I, F);

    impl<I: Iterator, T, F: FnMut(I::Item) -> T> Iterator for InlinedMap<I, F> {
        type Item = T;

        #[inline(always)]
        fn next(&mut self) -> Option<T> {
            let item = self.0.next()?;
            Some(self.1(item))
        }
    }

    InlinedMap(items, convert)
}

#[inline(always)]
fn view_record(words: &[AtomicU32]) -> Record<'_> {
    // SAFETY: `AtomicU32` has the layout of `u32`. Only `fill_slot` writes a record, to a free slot,
    // and by the reuse invariant no reader refers to that slot meanwhile.
    Record(unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), words.len()) })
}
