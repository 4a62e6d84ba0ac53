//! The first stage of a scan, which reads one bit for each component.
//!
//! A *sketch* holds the signs of a record's components, 16 bytes for each group of 128. The norm
//! replaces the first `NORM_BIT_COUNT` signs, so no group crosses a cache line. A sketch is a
//! function of its record, and is therefore not saved.

mod kernel;
mod query;
#[cfg(test)]
mod tests;

use std::sync::atomic::{AtomicU32, Ordering};

pub(crate) use kernel::{BoundedSlots, SketchKernel};
pub(crate) use query::{DistanceBound, QueryGroup, SketchQuery};

use crate::column::Column;
use crate::record::{GROUP_LENGTH, Record, SCALE_BIT_COUNT};

/// The bits of 128 components. That of the first is the lowest.
pub(crate) type SketchGroup = [u32; GROUP_WORD_COUNT];
const GROUP_WORD_COUNT: usize = GROUP_LENGTH / u32::BITS as usize;

/// The exponent and 8 mantissa bits. The coarse plane does not have these components' signs.
const NORM_BIT_COUNT: usize = SCALE_BIT_COUNT;
const NORM_MASK: u32 = (1 << NORM_BIT_COUNT) - 1;
const NORM_SHIFT: usize = 31 - NORM_BIT_COUNT;
/// Bounds the relative error of a norm, from its own rounding and from that of the code.
const NORM_TOLERANCE: f32 = 0.006;
/// The slots in one element of the column. More would enlarge a tiny tenant's first chunk, and fewer
/// would divide a scan into more runs.
pub(crate) const SLOTS_PER_ELEMENT: u32 = 16;

/// Returns the norm in the first word of a sketch. If it is infinite, the sketch bounds nothing.
#[inline(always)]
fn read_norm(first_word: u32) -> f32 {
    f32::from_bits((first_word & NORM_MASK) << NORM_SHIFT)
}

fn encode_norm(record: Record) -> u32 {
    let squared_norm = record.get_squared_norm();
    let is_in_range = squared_norm >= f32::MIN_POSITIVE && record.get_scale().is_finite();
    let norm = if is_in_range {
        squared_norm.sqrt()
    } else {
        f32::INFINITY
    };
    (norm.to_bits() + (1 << (NORM_SHIFT - 1))) >> NORM_SHIFT
}

/// The sketch of each slot. The reuse invariant of [`crate::slots`] applies as it does to records.
pub(crate) struct Sketches {
    column: Column<AtomicU32>,
    group_count: usize,
}

impl Sketches {
    pub fn new(code_length: usize) -> Self {
        let group_count = code_length / GROUP_LENGTH;
        Self {
            column: Column::new(SLOTS_PER_ELEMENT as usize * group_count * GROUP_WORD_COUNT),
            group_count,
        }
    }

    pub fn reserve(&self, slot_count: u32) {
        self.column.reserve(slot_count.div_ceil(SLOTS_PER_ELEMENT));
    }

    pub fn get_bytes_per_slot(&self) -> usize {
        self.group_count * size_of::<SketchGroup>()
    }

    /// Sets the sketch of `slot`, which has no reader, to that of `record`.
    pub fn store_sketch(&self, slot: u32, record: Record) {
        let (element, _) = self.column.get(slot / SLOTS_PER_ELEMENT).as_chunks();
        let groups: &[[AtomicU32; GROUP_WORD_COUNT]] =
            &element[(slot % SLOTS_PER_ELEMENT) as usize * self.group_count..];
        for (index, (targets, mut words)) in groups.iter().zip(record.iter_signs()).enumerate() {
            if index == 0 {
                words[0] = words[0] & !NORM_MASK | encode_norm(record);
            }
            for (target, word) in targets.iter().zip(words) {
                target.store(word, Ordering::Relaxed);
            }
        }
    }

    /// Divides the reserved, ascending `slots` at the boundaries of the column's chunks.
    #[inline(always)]
    pub fn split_runs<'a>(&'a self, mut slots: &'a [u32]) -> Vec<SketchRun<'a>> {
        // Unlike `is_sorted`, this vectorizes.
        let pairs = slots.iter().zip(slots.get(1..).unwrap_or_default());
        let is_ascending = pairs.fold(true, |result, (slot, next)| result & (slot <= next));
        assert!(is_ascending, "slots are not in ascending order");
        let runs = std::iter::from_fn(move || {
            let (elements, words) = self.column.get_chunk(slots.first()? / SLOTS_PER_ELEMENT);
            let length = slots.partition_point(|&slot| slot / SLOTS_PER_ELEMENT < elements.end);
            let skipped_count = (elements.start * SLOTS_PER_ELEMENT) as usize * self.group_count;
            let groups = words.as_ptr().cast::<SketchGroup>();
            Some(SketchRun {
                slots: slots.split_off(..length)?,
                origin: groups.wrapping_sub(skipped_count),
                group_count: self.group_count,
            })
        });
        runs.collect()
    }
}

/// One or more ascending slots whose sketches are in the same chunk.
#[derive(Clone, Copy)]
pub(crate) struct SketchRun<'a> {
    slots: &'a [u32],
    /// The address that slot 0 would have if the chunk extended that far.
    origin: *const SketchGroup,
    group_count: usize,
}

impl<'a> SketchRun<'a> {
    #[inline(always)]
    pub fn get_slots(self) -> &'a [u32] {
        self.slots
    }

    #[inline(always)]
    pub fn get_group_count(self) -> usize {
        self.group_count
    }

    /// Returns the address of a sketch. Its groups are readable if `slot` is in the run.
    #[inline(always)]
    pub fn locate_sketch(self, slot: u32) -> *const SketchGroup {
        self.origin.wrapping_add(slot as usize * self.group_count)
    }
}
