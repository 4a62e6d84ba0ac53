//! A segment together with the rows that are dead in one version of the index.

use std::sync::Arc;

use crate::bitmap::{WORD_BITS, is_bit_set, list_set_bits, set_bit};
use crate::postings::Postings;
use crate::segment::Segment;

#[derive(Clone)]
pub(crate) struct LiveSegment {
    pub segment: Arc<Segment>,
    /// Copied on write. `None` while no row is dead.
    dead_words: Option<Arc<[u64]>>,
    pub live_row_count: usize,
    pub live_posting_count: usize,
}

impl LiveSegment {
    pub fn new(postings: Postings) -> Self {
        Self {
            dead_words: None,
            live_row_count: postings.rows.len(),
            live_posting_count: postings.offsets.len(),
            segment: Arc::new(Segment::new(postings)),
        }
    }

    /// Returns one segment with the live rows of `sources`, of which there must be at least one.
    pub fn merge_segments(sources: &[Self]) -> Self {
        let sources: Vec<_> = (sources.iter())
            .map(|source| (&source.segment.postings, source.get_dead_words()))
            .collect();
        Self::new(Postings::merge_sources(&sources))
    }

    /// Returns the live and dead rows, of which there is at least one.
    pub fn get_rows(&self) -> &[u64] {
        &self.segment.postings.rows
    }

    pub fn get_last_row(&self) -> u64 {
        self.get_rows()[self.get_rows().len() - 1]
    }

    pub fn get_dead_words(&self) -> &[u64] {
        self.dead_words.as_deref().unwrap_or_default()
    }

    pub fn has_dead_rows(&self) -> bool {
        self.dead_words.is_some()
    }

    pub fn count_dead_postings(&self) -> usize {
        self.segment.postings.offsets.len() - self.live_posting_count
    }

    pub fn is_live(&self, offset: usize) -> bool {
        !is_bit_set(self.get_dead_words(), offset)
    }

    /// Returns the offset of `row`, if it is live.
    pub fn find_live_row(&self, row: u64) -> Option<usize> {
        (self.get_rows().binary_search(&row).ok()).filter(|&offset| self.is_live(offset))
    }

    /// Returns whether `row` was live.
    pub fn remove_row(&mut self, row: u64) -> bool {
        (self
            .find_live_row(row)
            .map(|offset| self.mark_dead_row(offset)))
        .is_some()
    }

    /// Yields the dead rows that are live in `earlier`, which has the same postings.
    pub fn list_rows_removed_since(&self, earlier: &Self) -> impl Iterator<Item = u64> {
        list_set_bits(self.get_dead_words())
            .filter(|&offset| earlier.is_live(offset))
            .map(|offset| self.get_rows()[offset])
    }

    /// The row at `offset` must be live.
    pub fn mark_dead_row(&mut self, offset: usize) {
        debug_assert!(self.is_live(offset));
        let word_count = self.get_rows().len().div_ceil(WORD_BITS);
        let dead_words = (self.dead_words).get_or_insert_with(|| vec![0; word_count].into());
        set_bit(Arc::make_mut(dead_words), offset);
        self.live_row_count -= 1;
        self.live_posting_count -= self.segment.row_term_counts[offset] as usize;
    }

    pub fn count_bytes(&self) -> usize {
        size_of::<Self>() + self.segment.count_bytes() + size_of_val(self.get_dead_words())
    }
}
