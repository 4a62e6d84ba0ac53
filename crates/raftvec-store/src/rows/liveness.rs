//! The copy-on-write bitmap of a segment's dead rows.

use std::sync::Arc;

use crate::prefetch::prefetch_element;

/// A set bit marks a dead row. Rows beyond the last word are live, so an append changes nothing.
#[derive(Clone, Default)]
pub(crate) struct Liveness {
    dead_words: Arc<[u64]>,
}

impl Liveness {
    pub fn from_dead_words(dead_words: Vec<u64>) -> Self {
        Self {
            dead_words: dead_words.into(),
        }
    }

    /// Has the words that [`Self::mark_dead_rows`] gives for all offsets below `row_count`.
    pub fn with_dead_rows(row_count: usize) -> Self {
        let compute_word =
            |index: usize| !u64::MAX.unbounded_shl(row_count.saturating_sub(index * 64) as u32);
        Self {
            dead_words: (0..row_count.div_ceil(64).next_power_of_two())
                .map(compute_word)
                .collect(),
        }
    }

    #[inline]
    pub fn is_live(&self, offset: usize) -> bool {
        let word = self.dead_words.get(offset / 64);
        word.is_none_or(|word| word & (1 << (offset % 64)) == 0)
    }

    pub fn as_dead_words(&self) -> &[u64] {
        &self.dead_words
    }

    /// Starts loading what [`Self::mark_dead_rows`] uses: the bit, and the reference count before the words.
    #[inline]
    pub fn prefetch_bit(&self, offset: usize) {
        prefetch_element(&self.dead_words, 0);
        prefetch_element(&self.dead_words, offset / 64);
    }

    /// Lists the rows that died since `previous`. Returns `None` if the bitmap is smaller than that
    /// list, or if `previous` is not an earlier state.
    pub fn list_newly_dead_offsets(&self, previous: &Self) -> Option<Vec<u16>> {
        let mut offsets = Vec::new();
        for index in 0..self.dead_words.len().max(previous.dead_words.len()) {
            let [word, previous_word] = [self, previous]
                .map(|liveness| liveness.dead_words.get(index).copied().unwrap_or(0));
            if previous_word & !word != 0 {
                return None;
            }
            let mut new_bits = word & !previous_word;
            while new_bits != 0 {
                offsets.push(u16::try_from(index * 64 + new_bits.trailing_zeros() as usize).ok()?);
                new_bits &= new_bits - 1;
            }
        }
        (size_of_val(&*offsets) <= size_of_val(&*self.dead_words)).then_some(offsets)
    }

    #[inline]
    pub fn mark_dead_rows(&mut self, offsets: impl Iterator<Item = usize> + Clone) {
        let Some(last_offset) = offsets.clone().max() else {
            return;
        };
        if last_offset / 64 >= self.dead_words.len() {
            let mut words = self.dead_words.to_vec();
            words.resize((last_offset / 64 + 1).next_power_of_two(), 0);
            self.dead_words = words.into();
        }
        let words = Arc::make_mut(&mut self.dead_words);
        offsets.for_each(|offset| words[offset / 64] |= 1 << (offset % 64));
    }
}
