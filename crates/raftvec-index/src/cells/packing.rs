//! A copy of a busy table's sketches, in the order of a scan and in huge pages.
//!
//! The CPU prefetches one long sequence about twice as fast as a search can prefetch hundreds of short
//! ones (journal 1921). The copy is only a cache: a search uses it for the blocks that have not changed.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use arc_swap::{ArcSwap, Guard};
use memmap2::MmapMut;

use super::blob::AlignedLine;
use super::block::Block;
use super::directory::Directory;
use super::layout::{LANE_COUNT, LINE_BYTES, Layout};

const NO_BLOB_ID: u64 = u64::MAX;
const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Fewer sketches would leave most of a huge page unused.
const MIN_PACKED_BYTES: usize = HUGE_PAGE_BYTES / 2;
/// A table is packed once searches have read its size this many times outside the copy. Packing then
/// costs about a tenth of what those reads did.
const SCANS_PER_PACKING: usize = 32;

/// Returns at least `byte_count` bytes, or `None` if they cannot be mapped.
pub(super) fn map_huge_pages(byte_count: usize) -> Option<MmapMut> {
    let memory = MmapMut::map_anon(byte_count.next_multiple_of(HUGE_PAGE_BYTES)).ok()?;
    // Fails on kernels without transparent huge pages, which costs only speed.
    #[cfg(target_os = "linux")]
    let _ = memory.advise(memmap2::Advice::HugePage);
    Some(memory)
}

#[derive(Default)]
pub(super) struct PackedSketches {
    memory: Option<MmapMut>,
    /// By cell and block, the id of a blob and the lines of its sketches.
    entries: Vec<[(u64, Range<u32>); 2]>,
    /// The rows of the table when it was packed.
    row_count: usize,
}

impl PackedSketches {
    /// Returns `None` if the memory cannot be mapped.
    fn new(layout: Layout, directory: &Directory) -> Option<Self> {
        let blocks = directory.iter_cells().flat_map(|(_, cell)| &cell.blocks);
        let byte_count: usize = blocks
            .map(|block| size_of_val(block.get_sketches(layout)))
            .sum();
        u32::try_from(byte_count / LINE_BYTES).ok()?;
        let mut memory = map_huge_pages(byte_count)?;
        let lines: &mut [AlignedLine] = bytemuck::cast_slice_mut(&mut memory);
        let (mut entries, mut end) = (
            vec![[const { (NO_BLOB_ID, 0..0) }; 2]; directory.groups.len() * LANE_COUNT],
            0,
        );
        for (index, cell) in directory.iter_cells() {
            raftvec_priority::yield_if_due();
            for (entry, block) in entries[index].iter_mut().zip(&cell.blocks) {
                let (start, sketches) = (end, block.get_sketches(layout));
                end += sketches.len();
                lines[start..end].copy_from_slice(sketches);
                *entry = (block.blob.get_id(), start as u32..end as u32);
            }
        }
        Some(Self {
            memory: Some(memory),
            entries,
            row_count: directory.totals.row_count,
        })
    }

    /// Returns the copy of the sketches of `block`, if that had these indexes when it was packed.
    #[inline(always)]
    pub fn find_sketches(
        &self,
        cell_index: usize,
        block_index: usize,
        block: &Block,
    ) -> Option<&[AlignedLine]> {
        let (id, range) = &self.entries.get(cell_index)?[block_index];
        let lines: &[AlignedLine] = bytemuck::cast_slice(self.memory.as_ref()?);
        (*id == block.blob.get_id()).then(|| &lines[range.start as usize..range.end as usize])
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory.as_ref().map_or(0, |memory| memory.len()) + size_of_val(&self.entries[..])
    }
}

/// Holds a table's packed sketches, and decides when to replace them.
#[derive(Default)]
pub(super) struct Packer {
    packed: ArcSwap<PackedSketches>,
    /// The batches that searches have read outside them.
    unpacked_count: AtomicUsize,
}

fn count_sketch_bytes(layout: Layout, row_count: usize) -> usize {
    row_count / LANE_COUNT * layout.get_batch_line_count() * LINE_BYTES
}

impl Packer {
    pub fn get_sketches(&self) -> Guard<Arc<PackedSketches>> {
        self.packed.load()
    }

    pub fn record_unpacked_batches(&self, batch_count: usize) {
        self.unpacked_count.fetch_add(batch_count, Relaxed);
    }

    fn is_packing_due(&self, layout: Layout, row_count: usize) -> bool {
        count_sketch_bytes(layout, row_count) >= MIN_PACKED_BYTES
            && self.unpacked_count.load(Relaxed) >= SCANS_PER_PACKING * row_count / LANE_COUNT
    }

    fn has_table_shrunk(&self, row_count: usize) -> bool {
        row_count < self.packed.load().row_count / 2
    }

    /// Returns whether [`Self::update_sketches`] has work, for a table of `row_count` rows.
    pub fn is_update_due(&self, layout: Layout, row_count: usize) -> bool {
        self.is_packing_due(layout, row_count) || self.has_table_shrunk(row_count)
    }

    /// Packs the sketches of `directory` if that is due and `reserve_bytes` grants the memory. Otherwise it
    /// drops any that are outdated. Returns false if nothing was due.
    pub fn update_sketches<T>(
        &self,
        layout: Layout,
        directory: &Directory,
        reserve_bytes: impl FnOnce(usize) -> Option<T>,
    ) -> bool {
        let row_count = directory.totals.row_count;
        if self.is_packing_due(layout, row_count) {
            // Of several threads, one gets the count.
            if self.unpacked_count.swap(0, Relaxed) >= row_count / LANE_COUNT {
                let reservation =
                    reserve_bytes(count_sketch_bytes(layout, row_count) + HUGE_PAGE_BYTES);
                let packed = reservation
                    .as_ref()
                    .and_then(|_| PackedSketches::new(layout, directory));
                self.packed.store(packed.unwrap_or_default().into());
            }
        } else if self.has_table_shrunk(row_count) {
            self.packed.store(Arc::default());
        } else {
            return false;
        }
        true
    }
}
