//! The slots of a table that may match a filter, and that a search has not compared yet.

use std::ops::Range;

use crate::BlockBitmap;
use crate::graph::{MAX_DEGREE, iter_set_bits};

pub(crate) struct CandidateSet {
    /// The last one is empty, and stands for all slots beyond the others.
    blocks: Vec<BlockBitmap>,
}

impl CandidateSet {
    pub fn new(block_count: usize, fill_block: impl Fn(usize, &mut BlockBitmap)) -> Self {
        let mut blocks = vec![BlockBitmap::EMPTY; block_count + 1];
        for (index, block) in blocks[..block_count].iter_mut().enumerate() {
            fill_block(index, block);
        }
        Self { blocks }
    }

    /// `slots` must be in the blocks.
    pub fn insert_slots(&mut self, slots: &[u32]) {
        let words = self.as_words_mut();
        for &slot in slots {
            words[(slot / u32::BITS) as usize] |= 1 << (slot % u32::BITS);
        }
    }

    /// Appends to `output` those of at most `MAX_DEGREE` `slots` that are in the set.
    #[inline(always)]
    pub fn select_members(&self, slots: impl Iterator<Item = u32>, output: &mut Vec<u32>) {
        let words: &[u32] = bytemuck::must_cast_slice(&self.blocks);
        let Some(last_index) = words.len().checked_sub(1) else {
            return;
        };
        let start = output.len();
        output.extend([0; MAX_DEGREE]);
        // The outcomes are unpredictable, so this loop has no branch on them.
        let (members, mut count) = (&mut output[start..][..MAX_DEGREE], 0);
        for slot in slots {
            let word = words[last_index.min((slot / u32::BITS) as usize)];
            members[count % MAX_DEGREE] = slot;
            count += (word >> (slot % u32::BITS) & 1) as usize;
        }
        output.truncate(start + count);
    }

    /// Removes `slots` from the set, and returns once each those that it had.
    pub fn take_slots(&mut self, mut slots: Vec<u32>) -> Vec<u32> {
        let (words, mut count) = (self.as_words_mut(), 0);
        for index in 0..slots.len() {
            let slot = slots[index];
            if let Some(word) = words.get_mut((slot / u32::BITS) as usize) {
                let mask = 1 << (slot % u32::BITS);
                slots[count] = slot;
                count += usize::from(*word & mask != 0);
                *word &= !mask;
            }
        }
        slots.truncate(count);
        slots
    }

    /// Lists the members in `range`, which is in the blocks and consists of whole words.
    pub fn list_slots(&self, range: Range<u32>) -> Vec<u32> {
        let words: &[u32] = bytemuck::must_cast_slice(&self.blocks);
        let mut slots = Vec::new();
        for first in range.step_by(u32::BITS as usize) {
            let bits = iter_set_bits(words[(first / u32::BITS) as usize]);
            slots.extend(bits.map(|bit| first + bit as u32));
        }
        slots
    }

    fn as_words_mut(&mut self) -> &mut [u32] {
        bytemuck::must_cast_slice_mut(&mut self.blocks)
    }
}
