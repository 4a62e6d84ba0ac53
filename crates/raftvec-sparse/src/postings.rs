//! The arrays that define a segment, and how they are built and merged.

use std::ops::Range;

use crate::bitmap::is_bit_set;
use crate::error::{LoadError, ensure_stored};
use crate::vector::{SparseVector, is_valid_value};

/// An offset fits a `u16`, and a search's accumulators fit the L2 cache.
pub(crate) const MAX_SEGMENT_ROW_COUNT: usize = 1 << 14;

/// Copying this many postings takes about 100 µs.
const POSTINGS_PER_YIELD: usize = 4_096;

/// Lets queries run during a long pass on a background thread.
#[derive(Default)]
pub(crate) struct Yielder {
    posting_count: usize,
}

impl Yielder {
    #[inline]
    pub fn add_postings(&mut self, posting_count: usize) {
        self.posting_count += posting_count;
        if self.posting_count >= POSTINGS_PER_YIELD {
            self.posting_count = 0;
            raftvec_priority::yield_if_due();
        }
    }
}

/// The posting lists of some rows of one tenant. A *posting* is the offset of a row in `rows`, and
/// the value that this row has for the list's term.
#[derive(Default)]
pub(crate) struct Postings {
    /// Strictly ascending.
    pub rows: Vec<u64>,
    /// Strictly ascending.
    pub terms: Vec<u32>,
    /// For each term, the end of its list in `offsets` and `values`. No list is empty.
    pub list_ends: Vec<u32>,
    /// Strictly ascending within a list.
    pub offsets: Vec<u16>,
    pub values: Vec<f32>,
}

impl Postings {
    /// Inverts at most [`MAX_SEGMENT_ROW_COUNT`] ascending rows.
    pub fn from_vectors(rows: &[(u64, &SparseVector)]) -> Self {
        let mut entries = Vec::new();
        for (offset, (_, vector)) in (0u16..).zip(rows) {
            entries.extend(vector.iter().map(|(term, value)| (term, offset, value)));
        }
        entries.sort_by_key(|&(term, ..)| term);
        let mut postings = Self::with_capacity(entries.len());
        postings.rows.extend(rows.iter().map(|&(row, _)| row));
        for (term, offset, value) in entries {
            postings.offsets.push(offset);
            postings.values.push(value);
            postings.end_list(term);
        }
        postings
    }

    /// Concatenates `sources`, each without the rows whose bits are set in its bitmap.
    pub fn merge_sources(sources: &[(&Self, &[u64])]) -> Self {
        let posting_count = sources.iter().map(|(source, _)| source.offsets.len()).sum();
        let mut merged = Self::with_capacity(posting_count);
        let mut offset_maps = Vec::with_capacity(sources.len());
        let list_count = sources.iter().map(|(source, _)| source.terms.len()).sum();
        let mut lists = Vec::with_capacity(list_count);
        for (source_index, (source, dead_words)) in (0u32..).zip(sources) {
            let offset_map = source.rows.iter().enumerate().map(|(offset, &row)| {
                (!is_bit_set(dead_words, offset)).then(|| {
                    merged.rows.push(row);
                    (merged.rows.len() - 1) as u16
                })
            });
            offset_maps.push(offset_map.collect::<Vec<_>>());
            let terms = (0u32..).zip(&source.terms);
            lists.extend(terms.map(|(list_index, &term)| (term, source_index, list_index)));
        }
        // The stable sort merges the sorted runs, and keeps the sources of a term in order.
        lists.sort_by_key(|&(term, ..)| term);
        let mut yielder = Yielder::default();
        for (term, source_index, list_index) in lists {
            let (offsets, values) = sources[source_index as usize]
                .0
                .get_list(list_index as usize);
            yielder.add_postings(offsets.len());
            let offset_map = &offset_maps[source_index as usize];
            let previous_count = merged.offsets.len();
            for (&offset, &value) in offsets.iter().zip(values) {
                if let Some(new_offset) = offset_map[usize::from(offset)] {
                    merged.offsets.push(new_offset);
                    merged.values.push(value);
                }
            }
            if merged.offsets.len() > previous_count {
                merged.end_list(term);
            }
        }
        merged
    }

    fn with_capacity(posting_count: usize) -> Self {
        Self {
            offsets: Vec::with_capacity(posting_count),
            values: Vec::with_capacity(posting_count),
            ..Self::default()
        }
    }

    /// Assigns the postings that were pushed since the last call to `term`.
    fn end_list(&mut self, term: u32) {
        if self.terms.last() == Some(&term) {
            self.list_ends.pop();
        } else {
            self.terms.push(term);
        }
        self.list_ends.push(self.offsets.len() as u32);
    }

    #[inline]
    fn get_list_range(&self, list_index: usize) -> Range<usize> {
        let start = (list_index.checked_sub(1)).map_or(0, |previous| self.list_ends[previous]);
        start as usize..self.list_ends[list_index] as usize
    }

    /// Returns the offsets and values of `terms[list_index]`.
    #[inline]
    pub fn get_list(&self, list_index: usize) -> (&[u16], &[f32]) {
        let range = self.get_list_range(list_index);
        (&self.offsets[range.clone()], &self.values[range])
    }

    pub fn shrink_to_fit(&mut self) {
        self.rows.shrink_to_fit();
        self.terms.shrink_to_fit();
        self.list_ends.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self.values.shrink_to_fit();
    }

    pub fn count_bytes(&self) -> usize {
        size_of_val(&*self.rows)
            + size_of_val(&*self.terms)
            + size_of_val(&*self.list_ends)
            + size_of_val(&*self.offsets)
            + size_of_val(&*self.values)
    }

    /// Checks the order and range of all elements, given arrays of consistent lengths.
    pub fn validate_elements(&self) -> Result<(), LoadError> {
        let (row_count, posting_count) = (self.rows.len(), self.offsets.len());
        ensure_stored!(
            (1..=MAX_SEGMENT_ROW_COUNT).contains(&row_count),
            "row_count={row_count} is out of range"
        );
        ensure_stored!(is_ascending(&self.rows), "rows are not ascending");
        ensure_stored!(is_ascending(&self.terms), "terms are not ascending");
        ensure_stored!(
            is_ascending(&self.list_ends)
                && self.list_ends.first() != Some(&0)
                && self.list_ends.last().map(|&end| end as usize) == Some(posting_count),
            "list_ends do not ascend to posting_count={posting_count}"
        );
        for (list_index, term) in self.terms.iter().enumerate() {
            let (offsets, _) = self.get_list(list_index);
            ensure_stored!(
                is_ascending(offsets) && usize::from(offsets[offsets.len() - 1]) < row_count,
                "the offsets of term={term} do not ascend below row_count={row_count}"
            );
        }
        ensure_stored!(
            self.values.iter().all(|&value| is_valid_value(value)),
            "values has an element that is NaN or out of range"
        );
        Ok(())
    }
}

fn is_ascending<T: Ord>(elements: &[T]) -> bool {
    elements.is_sorted_by(|left, right| left < right)
}
