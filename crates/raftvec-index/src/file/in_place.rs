//! Searches on the bytes of loaded files.
//!
//! Touching new memory is the slowest part of a load, so a load copies neither records nor edge
//! lists. Searches read them from the files until maintenance has copied them to the table. No other
//! maintenance runs meanwhile, and appends use new slots, so the files stay current.
//!
//! The sketches are computed first, because they take little memory and save scans the most time.
//! The lists are copied and their files released before the records are copied, so that only one of
//! the two is in memory twice.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering};
use std::sync::{Arc, Once};

use bytes::Bytes;
use raftvec_priority::{PageFaultPermit, yield_if_due};

use super::edge_delta::EdgeDeltaReader;
use crate::graph::{Adjacency, MAX_DEGREE};
use crate::kernels::{prefetch_line, prefetch_slice};
use crate::slots::Slots;
use crate::table::Table;

/// Blocks that are copied at the same time are this far apart, so that they share no huge page.
const COPY_STRIDE: usize = 8;

/// One content of a table's blocks. A block is `None` if the table already holds it.
pub(crate) struct SavedBlocks<T> {
    block_slot_count: u32,
    /// Each with whether it has been copied since. The table is several times faster to read.
    blocks: Vec<(Option<T>, AtomicBool)>,
}

impl<T> SavedBlocks<T> {
    fn new(table: &Table, blocks: Vec<Option<T>>) -> Arc<Self> {
        Arc::new(Self {
            block_slot_count: table.context.file_sizes.block_slot_count,
            blocks: Vec::from_iter(blocks.into_iter().map(|block| (block, false.into()))),
        })
    }

    #[inline(always)]
    fn find_entry(&self, slot: u32) -> Option<&(Option<T>, AtomicBool)> {
        self.blocks
            .get(slot as usize >> self.block_slot_count.trailing_zeros())
    }

    #[inline(always)]
    fn find_block(&self, slot: u32) -> Option<&T> {
        let (block, is_copied) = self.find_entry(slot)?;
        block
            .as_ref()
            .filter(|_| !is_copied.load(Ordering::Acquire))
    }

    fn copy_block(&self, slot: u32, copy_to_table: impl FnOnce(&T)) {
        if let Some((Some(block), is_copied)) = self.find_entry(slot) {
            copy_to_table(block);
            is_copied.store(true, Ordering::Release);
        }
    }
}

impl SavedBlocks<SavedRecords> {
    /// Prefetches what `find_record` reads.
    #[inline(always)]
    pub fn prefetch_location(&self, slot: u32) {
        if let Some((Some(block), _)) = self.find_entry(slot)
            && let Some(location) = block.locations.get((slot - block.slots.start) as usize)
        {
            prefetch_line(std::ptr::from_ref(location).cast());
        }
    }

    #[inline(always)]
    pub fn find_record(&self, slot: u32) -> Option<&[u32]> {
        self.find_block(slot)?
            .find_record(slot)
            .map(bytemuck::cast_slice)
    }
}

impl SavedBlocks<SavedLists> {
    /// Prefetches what `find_list` reads. Returns false if that would return `None`.
    #[inline(never)]
    pub fn prefetch_list(&self, slot: u32) -> bool {
        self.find_block(slot)
            .inspect(|block| block.prefetch_list(slot))
            .is_some()
    }

    #[inline(never)]
    pub fn find_list(&self, slot: u32) -> Option<[u32; MAX_DEGREE]> {
        Some(self.find_block(slot)?.read_list(slot))
    }
}

/// The records of one block.
pub(crate) struct SavedRecords {
    pub(super) slots: Range<u32>,
    pub(super) record_bytes: usize,
    /// Arrays of records, aligned to a word.
    pub(super) arrays: Vec<Bytes>,
    /// For each slot, the index of an array and of a record in it. Out of range if it has none.
    pub(super) locations: Vec<(u16, u16)>,
}

impl SavedRecords {
    #[inline(always)]
    fn find_record(&self, slot: u32) -> Option<&[u8]> {
        let &(array_index, record_index) =
            self.locations.get((slot - self.slots.start) as usize)?;
        let start = usize::from(record_index) * self.record_bytes;
        self.arrays
            .get(usize::from(array_index))?
            .get(start..start + self.record_bytes)
    }

    pub(super) fn copy_to_table(&self, table: &Table) {
        for slot in self.slots.clone() {
            let words = self.find_record(slot).unwrap_or_default().as_chunks().0;
            store_words(
                table.slots.records.get(slot),
                words.iter().copied().map(u32::from_le_bytes),
            );
        }
    }
}

/// The edge lists of one block.
pub(crate) struct SavedLists {
    pub(super) slots: Range<u32>,
    /// The lists of the first slots.
    pub(super) base: Bytes,
    /// Oldest first.
    pub(super) deltas: Vec<EdgeDeltaReader>,
    /// A word at or above this leads outside the table, and is read as vacant.
    pub(super) word_limit: u32,
}

impl SavedLists {
    #[inline(always)]
    fn sanitize_word(&self, word: u32) -> u32 {
        if word < self.word_limit { word } else { 0 }
    }

    #[inline(always)]
    fn get_base_list(&self, slot: u32) -> &[[u8; 4]; MAX_DEGREE] {
        let lists = self.base.as_chunks().0.as_chunks().0;
        lists
            .get((slot - self.slots.start) as usize)
            .unwrap_or(&[[0; 4]; MAX_DEGREE])
    }

    #[inline(always)]
    fn read_base_list(&self, slot: u32) -> [u32; MAX_DEGREE] {
        let list = self.get_base_list(slot);
        std::array::from_fn(|index| self.sanitize_word(u32::from_le_bytes(list[index])))
    }

    /// Returns the indexes of the slot's words in a delta.
    fn get_word_indexes(&self, slot: u32) -> Range<u32> {
        let start = (slot - self.slots.start) * MAX_DEGREE as u32;
        start..start + MAX_DEGREE as u32
    }

    fn prefetch_list(&self, slot: u32) {
        for delta in &self.deltas {
            delta.prefetch_words(self.get_word_indexes(slot).start);
        }
        let list = self.get_base_list(slot);
        prefetch_slice(list);
        // A saved list is not aligned, so it may end in a third line.
        prefetch_line(list[MAX_DEGREE - 1].as_ptr().cast());
    }

    fn read_list(&self, slot: u32) -> [u32; MAX_DEGREE] {
        let mut words = self.read_base_list(slot);
        for delta in &self.deltas {
            delta.read_words(self.get_word_indexes(slot), |index, word| {
                words[index as usize % MAX_DEGREE] = self.sanitize_word(word);
            });
        }
        words
    }

    pub(super) fn copy_to_table(&self, table: &Table) {
        let lists = &*table.adjacency.lists;
        for slot in self.slots.clone() {
            store_words(lists.get(slot), self.read_base_list(slot));
        }
        for delta in &self.deltas {
            delta.read_words(0..(self.slots.len() * MAX_DEGREE) as u32, |index, word| {
                let list = lists.get(self.slots.start + index / MAX_DEGREE as u32);
                list[index as usize % MAX_DEGREE]
                    .store(self.sanitize_word(word), Ordering::Relaxed);
            });
        }
    }
}

#[inline(always)]
pub(super) fn store_words(targets: &[AtomicU32], words: impl IntoIterator<Item = u32>) {
    for (target, word) in targets.iter().zip(words) {
        target.store(word, Ordering::Relaxed);
    }
}

/// What the tasks of an [`InPlaceView`] write to the table, in the order of the phases.
enum Phase {
    Sketches(Arc<SavedBlocks<SavedLists>>),
    Lists(Arc<SavedBlocks<SavedLists>>),
    Records,
}

/// What searches use instead of a loaded table's own `slots` and `adjacency`.
pub(crate) struct InPlaceView {
    pub slots: Slots,
    pub adjacency: Adjacency,
    records: Arc<SavedBlocks<SavedRecords>>,
    saved_slot_count: u32,
    phase: Phase,
    /// The first slot of each block, in the order of copying.
    copy_tasks: Vec<(u32, Once)>,
    next_task_index: AtomicUsize,
}

impl InPlaceView {
    pub(super) fn new(
        table: &Table,
        saved_slot_count: u32,
        records: Vec<Option<SavedRecords>>,
        lists: Vec<Option<SavedLists>>,
    ) -> Self {
        let phase = Phase::Sketches(SavedBlocks::new(table, lists));
        Self::for_phase(
            table,
            saved_slot_count,
            SavedBlocks::new(table, records),
            phase,
        )
    }

    fn for_phase(
        table: &Table,
        saved_slot_count: u32,
        records: Arc<SavedBlocks<SavedRecords>>,
        phase: Phase,
    ) -> Self {
        let copy_tasks = (0..COPY_STRIDE)
            .flat_map(|first| (first..records.blocks.len()).step_by(COPY_STRIDE))
            .map(|index| (index as u32 * records.block_slot_count, Once::new()))
            .collect();
        Self {
            slots: table.slots.with_saved_records(records.clone()),
            adjacency: match &phase {
                Phase::Sketches(lists) | Phase::Lists(lists) => {
                    table.adjacency.with_saved_lists(lists.clone())
                }
                Phase::Records => table.adjacency.clone(),
            },
            records,
            saved_slot_count,
            phase,
            copy_tasks,
            next_task_index: AtomicUsize::new(0),
        }
    }

    /// Returns whether a search may read the table's sketches.
    pub fn has_sketches(&self) -> bool {
        !matches!(self.phase, Phase::Sketches(_))
    }

    /// Waits if another thread is running the task.
    fn run_copy_task(&self, table: &Table, &(first_slot, ref once): &(u32, Once)) {
        once.call_once(|| match &self.phase {
            Phase::Sketches(_) => {
                let end = self
                    .saved_slot_count
                    .min(first_slot + self.records.block_slot_count);
                for slot in first_slot..end {
                    self.slots
                        .sketches
                        .store_sketch(slot, self.slots.get_record(slot));
                }
            }
            Phase::Lists(lists) => lists.copy_block(first_slot, |block| block.copy_to_table(table)),
            Phase::Records => self
                .records
                .copy_block(first_slot, |block| block.copy_to_table(table)),
        });
    }

    fn create_successor(&self, table: &Table) -> Option<Arc<Self>> {
        let phase = match &self.phase {
            Phase::Sketches(lists) => Phase::Lists(lists.clone()),
            Phase::Lists(_) => Phase::Records,
            Phase::Records => return None,
        };
        Some(Self::for_phase(table, self.saved_slot_count, self.records.clone(), phase).into())
    }

    /// Waits for the running tasks, and replaces the view unless another thread has done so.
    fn finish_copy(self: &Arc<Self>, table: &Table) {
        for task in &self.copy_tasks {
            self.run_copy_task(table, task);
        }
        let successor = self.create_successor(table);
        let view = &mut table.state.lock().in_place_view;
        if view.as_ref().is_some_and(|view| Arc::ptr_eq(view, self)) {
            *view = successor;
        }
    }
}

/// Copies one block from the loaded files, and releases them after the last. Returns false if the
/// table holds all its blocks. Several threads may call it at once.
pub(crate) fn copy_loaded_block(table: &Table) -> bool {
    if table.state.lock().in_place_view.is_none() {
        return false;
    }
    yield_if_due();
    let _permit = PageFaultPermit::acquire();
    // A thread that waited with a view would keep that view's files in memory.
    let Some(view) = table.state.lock().in_place_view.clone() else {
        return false;
    };
    match view
        .copy_tasks
        .get(view.next_task_index.fetch_add(1, Ordering::Relaxed))
    {
        Some(task) => view.run_copy_task(table, task),
        None => view.finish_copy(table),
    }
    true
}
