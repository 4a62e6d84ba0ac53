//! Immutable posting lists, with the data that is derived from them for searches.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use crate::bitmap::{WORD_BITS, is_bit_set, set_bit};
use crate::postings::{Postings, Yielder};

/// A list also has a bitmap if at least one in this many rows is in it.
const MAX_ROWS_PER_BITMAP_POSTING: usize = 32;
/// A shorter list is searched as quickly without a bitmap.
const MIN_BITMAP_POSTING_COUNT: usize = 32;
/// A binary search of all terms misses the cache in most steps, so it starts in a sample of them.
const TERMS_PER_SAMPLE: usize = 32;

static NEXT_SEGMENT_ID: AtomicU64 = AtomicU64::new(0);

/// Is dropped when the memory of the segments that a rewrite has replaced is freed.
pub type RetentionGuard = Arc<dyn Send + Sync>;

/// Returns a number above the ids of all existing segments.
pub(crate) fn get_next_segment_id() -> u64 {
    NEXT_SEGMENT_ID.load(Ordering::Relaxed)
}

pub(crate) struct Segment {
    /// Unique in the process. It tells a save which segments the previous save has written.
    pub id: u64,
    pub postings: Postings,
    /// The number of postings of each row.
    pub row_term_counts: Box<[u32]>,
    /// The last term of each complete group of `TERMS_PER_SAMPLE`.
    sampled_terms: Box<[u32]>,
    /// The greatest absolute value of each list.
    max_magnitudes: Box<[f32]>,
    /// In ascending order of `list_index`.
    bitmaps: Box<[ListBitmap]>,
    /// The last field, so that it is dropped after the arrays.
    guard: OnceLock<RetentionGuard>,
}

/// The offsets of a long list, for lookups in constant time and for counting by words.
struct ListBitmap {
    list_index: usize,
    words: Box<[u64]>,
    /// For each word, the number of set bits before it.
    ranks: Box<[u16]>,
}

impl ListBitmap {
    fn new(list_index: usize, offsets: &[u16], row_count: usize) -> Self {
        let mut words: Box<[u64]> = vec![0; row_count.div_ceil(WORD_BITS)].into();
        for &offset in offsets {
            set_bit(&mut words, offset.into());
        }
        let ranks = words.iter().scan(0, |rank, word| {
            Some(std::mem::replace(rank, *rank + word.count_ones() as u16))
        });
        Self {
            list_index,
            ranks: ranks.collect(),
            words,
        }
    }

    #[inline]
    fn find_position(&self, offset: usize) -> Option<usize> {
        let (word_index, bit) = (offset / WORD_BITS, 1 << (offset % WORD_BITS));
        let word = self.words[word_index];
        (word & bit != 0)
            .then(|| usize::from(self.ranks[word_index]) + (word & (bit - 1)).count_ones() as usize)
    }
}

impl Segment {
    pub fn new(mut postings: Postings) -> Self {
        postings.shrink_to_fit();
        let row_count = postings.rows.len();
        let mut row_term_counts = vec![0; row_count];
        for &offset in &postings.offsets {
            row_term_counts[usize::from(offset)] += 1;
        }
        let mut max_magnitudes = Vec::with_capacity(postings.terms.len());
        let mut bitmaps = Vec::new();
        let mut yielder = Yielder::default();
        for list_index in 0..postings.terms.len() {
            let (offsets, values) = postings.get_list(list_index);
            yielder.add_postings(offsets.len());
            max_magnitudes.push(values.iter().map(|value| value.abs()).fold(0.0, f32::max));
            if needs_bitmap(offsets.len(), row_count) {
                bitmaps.push(ListBitmap::new(list_index, offsets, row_count));
            }
        }
        Self {
            id: NEXT_SEGMENT_ID.fetch_add(1, Ordering::Relaxed),
            sampled_terms: (postings.terms.chunks_exact(TERMS_PER_SAMPLE))
                .map(|group| group[TERMS_PER_SAMPLE - 1])
                .collect(),
            postings,
            row_term_counts: row_term_counts.into(),
            max_magnitudes: max_magnitudes.into(),
            bitmaps: bitmaps.into(),
            guard: OnceLock::new(),
        }
    }

    pub fn hold_guard(&self, guard: RetentionGuard) {
        self.guard.get_or_init(|| guard);
    }

    pub fn find_list(&self, term: u32) -> Option<PostingList<'_>> {
        let start = self.sampled_terms.partition_point(|&sample| sample < term) * TERMS_PER_SAMPLE;
        let mut group = self.postings.terms[start..].iter().take(TERMS_PER_SAMPLE);
        let list_index = start + group.position(|&stored| stored == term)?;
        let (offsets, values) = self.postings.get_list(list_index);
        let bitmap = needs_bitmap(offsets.len(), self.postings.rows.len()).then(|| {
            &self.bitmaps[(self.bitmaps).partition_point(|bitmap| bitmap.list_index < list_index)]
        });
        Some(PostingList {
            offsets,
            values,
            max_magnitude: self.max_magnitudes[list_index],
            bitmap,
        })
    }

    pub fn count_bytes(&self) -> usize {
        let bitmap_bytes = self.bitmaps.first().map_or(0, |bitmap| {
            size_of::<ListBitmap>() + size_of_val(&*bitmap.words) + size_of_val(&*bitmap.ranks)
        });
        size_of::<Self>()
            + self.postings.count_bytes()
            + size_of_val(&*self.row_term_counts)
            + size_of_val(&*self.sampled_terms)
            + size_of_val(&*self.max_magnitudes)
            + self.bitmaps.len() * bitmap_bytes
    }
}

fn needs_bitmap(posting_count: usize, row_count: usize) -> bool {
    posting_count >= MIN_BITMAP_POSTING_COUNT.max(row_count / MAX_ROWS_PER_BITMAP_POSTING)
}

/// The postings of one term in one segment, including those of dead rows.
#[derive(Clone, Copy)]
pub(crate) struct PostingList<'a> {
    pub offsets: &'a [u16],
    pub values: &'a [f32],
    pub max_magnitude: f32,
    bitmap: Option<&'a ListBitmap>,
}

impl PostingList<'_> {
    #[inline]
    pub fn find_value(&self, offset: usize) -> Option<f32> {
        let position = match self.bitmap {
            Some(bitmap) => bitmap.find_position(offset),
            None => self.offsets.binary_search(&(offset as u16)).ok(),
        };
        position.map(|position| self.values[position])
    }

    pub fn count_live_postings(&self, dead_words: &[u64]) -> usize {
        let dead_count = match self.bitmap {
            _ if dead_words.is_empty() => 0,
            Some(bitmap) => (bitmap.words.iter().zip(dead_words))
                .map(|(word, dead_word)| (word & dead_word).count_ones() as usize)
                .sum(),
            None => (self.offsets.iter())
                .filter(|&&offset| is_bit_set(dead_words, offset.into()))
                .count(),
        };
        self.offsets.len() - dead_count
    }
}
