//! An immutable run of encoded rows. Its layout is part of the file format.
//!
//! | Section | Content |
//! |---|---|
//! | Sketches | For each *batch* of 16 rows, a `SignBlock` per chunk and a line of factors |
//! | Slots | A line of u32 for each batch |
//! | Codes | One for each row |

use bytemuck::{cast_slice, cast_slice_mut, must_cast_mut, must_cast_ref};

use super::blob::{AlignedLine, Blob};
use super::encoding::EncodedRow;
use super::kernels::SignBlock;
use super::layout::{LANE_COUNT, LINE_BYTES, Layout};

/// The slot of a row that a save has erased.
pub(super) const NO_SLOT: u32 = u32::MAX;

/// Clones share the bytes.
#[derive(Clone)]
pub(super) struct Block {
    pub blob: Blob,
    pub row_count: usize,
}

/// The lines at which the sections after the first start, and at which the block ends.
#[derive(Clone, Copy)]
struct Sections {
    slot_start: usize,
    code_start: usize,
    line_count: usize,
}

impl Sections {
    #[inline(always)]
    fn new(layout: Layout, row_count: usize) -> Self {
        let batch_count = row_count.div_ceil(LANE_COUNT);
        let slot_start = batch_count * layout.get_batch_line_count();
        let code_start = slot_start + batch_count;
        Self {
            slot_start,
            code_start,
            line_count: code_start + (row_count * layout.get_code_bytes()).div_ceil(LINE_BYTES),
        }
    }
}

pub(super) fn count_block_lines(layout: Layout, row_count: usize) -> usize {
    Sections::new(layout, row_count).line_count
}

/// Returns the signs and the factors in the lines of one batch.
#[inline(always)]
pub(super) fn split_batch(lines: &[AlignedLine]) -> (&[SignBlock], &[u32; LANE_COUNT]) {
    let (factors, signs) = lines.split_last().expect("a batch has a line of factors");
    (cast_slice(signs), must_cast_ref(factors))
}

/// The sections of a block that is being filled.
pub(super) struct BlockWriter<'a> {
    layout: Layout,
    sketches: &'a mut [AlignedLine],
    slots: &'a mut [u32],
    codes: &'a mut [u8],
}

impl BlockWriter<'_> {
    pub fn write_row(&mut self, offset: usize, row: &EncodedRow) {
        let (line_count, lane) = (self.layout.get_batch_line_count(), offset % LANE_COUNT);
        let batch = &mut self.sketches[offset / LANE_COUNT * line_count..][..line_count];
        let (factors, signs) = batch.split_last_mut().expect("a batch has factors");
        for (block, signs) in (cast_slice_mut::<_, SignBlock>(signs).iter_mut()).zip(&row.signs) {
            block.set_signs(lane, signs);
        }
        must_cast_mut::<_, [u32; LANE_COUNT]>(factors)[lane] = row.factors;
        self.slots[offset] = row.slot;
        // An unused lane has no code.
        if let Some(code) = self.codes.chunks_exact_mut(row.code.len()).nth(offset) {
            code.copy_from_slice(&row.code);
        }
    }
}

impl Block {
    pub fn new_empty() -> Self {
        Self {
            blob: Blob::new(0, |_| {}),
            row_count: 0,
        }
    }

    /// Returns a block of `row_count` rows that starts with those of this one, after `edit` has changed it.
    pub fn copy_resized(
        &self,
        layout: Layout,
        row_count: usize,
        edit: impl FnOnce(&mut BlockWriter),
    ) -> Self {
        let [old, new] = [self.row_count, row_count].map(|count| Sections::new(layout, count));
        let kept_count = self.row_count.min(row_count);
        let kept = Sections::new(layout, kept_count);
        let blob = Blob::new(new.line_count, |lines| {
            let (source, code_bytes) = (self.blob.get_lines(), layout.get_code_bytes());
            let (sketches, rest) = lines.split_at_mut(new.slot_start);
            let (slots, codes) = rest.split_at_mut(new.code_start - new.slot_start);
            let (batch_count, codes) = (kept.code_start - kept.slot_start, cast_slice_mut(codes));
            sketches[..kept.slot_start].copy_from_slice(&source[..kept.slot_start]);
            slots[..batch_count].copy_from_slice(&source[old.slot_start..][..batch_count]);
            let kept_codes = &cast_slice(&source[old.code_start..])[..kept_count * code_bytes];
            codes[..kept_codes.len()].copy_from_slice(kept_codes);
            edit(&mut BlockWriter {
                layout,
                sketches,
                slots: cast_slice_mut(slots),
                codes: &mut codes[..row_count * code_bytes],
            });
        });
        Self { blob, row_count }
    }

    #[inline(always)]
    pub fn get_batch_count(&self) -> usize {
        self.row_count.div_ceil(LANE_COUNT)
    }

    #[inline(always)]
    pub fn get_sketches(&self, layout: Layout) -> &[AlignedLine] {
        &self.blob.get_lines()[..Sections::new(layout, self.row_count).slot_start]
    }

    fn get_batch(&self, layout: Layout, batch_index: usize) -> &[AlignedLine] {
        let line_count = layout.get_batch_line_count();
        &self.blob.get_lines()[batch_index * line_count..][..line_count]
    }

    /// Returns the slots of each batch. Those of unused lanes are arbitrary.
    #[inline(always)]
    pub fn get_slots(&self, layout: Layout) -> &[[u32; LANE_COUNT]] {
        let sections = Sections::new(layout, self.row_count);
        bytemuck::must_cast_slice(&self.blob.get_lines()[sections.slot_start..sections.code_start])
    }

    #[inline(always)]
    pub fn get_code(&self, layout: Layout, offset: usize) -> &[u8] {
        let start = Sections::new(layout, self.row_count).code_start * LINE_BYTES;
        let length = layout.get_code_bytes();
        &self.blob.get_bytes()[start + offset * length..][..length]
    }

    /// The result's `squared_radius` is 0.
    pub fn read_row(&self, layout: Layout, offset: usize) -> EncodedRow {
        let (batch_index, lane) = (offset / LANE_COUNT, offset % LANE_COUNT);
        let (signs, factors) = split_batch(self.get_batch(layout, batch_index));
        EncodedRow {
            slot: self.get_slots(layout)[batch_index][lane],
            signs: signs.iter().map(|block| block.get_signs(lane)).collect(),
            factors: factors[lane],
            code: self.get_code(layout, offset).to_vec(),
            squared_radius: 0.0,
        }
    }
}
