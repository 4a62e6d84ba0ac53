//! The *section* of an item's row that holds its sparse vectors.
//!
//! It consists of little-endian 32-bit words. Each vector, in ascending order of fields, has a header
//! with its field index and its term count, then its indices, and then its values.

use raftvec_api::limits::{MAX_SPARSE_FIELD_COUNT, MAX_SPARSE_TERM_COUNT};
use raftvec_api::{CollectionSpec, Result, SparseVector};

use crate::item::MAX_SECTION_BYTES;

type Word = [u8; size_of::<u32>()];

/// The low bits of a header.
const TERM_COUNT_BIT_COUNT: u32 = 24;
const _: () = assert!(
    MAX_SPARSE_FIELD_COUNT * count_vector_bytes(1, MAX_SPARSE_TERM_COUNT) <= MAX_SECTION_BYTES
);

/// Returns the size in sections of `vector_count` vectors that have `term_count` terms in all.
pub(super) const fn count_vector_bytes(vector_count: usize, term_count: usize) -> usize {
    (vector_count + 2 * term_count) * size_of::<Word>()
}

/// One vector of a section.
pub(crate) struct StoredSparseVector<'a> {
    pub field_index: usize,
    /// The header, the indices and the values.
    words: &'a [Word],
}

impl StoredSparseVector<'_> {
    /// Returns the indices and the values.
    pub fn decode_terms(&self) -> (Vec<u32>, Vec<f32>) {
        let (indices, values) = self.words[1..].split_at(self.words.len() / 2);
        (
            Vec::from_iter(indices.iter().copied().map(u32::from_le_bytes)),
            Vec::from_iter(values.iter().copied().map(f32::from_le_bytes)),
        )
    }
}

/// Iterates over the vectors of `section`. It ends at one that is truncated.
pub(crate) fn iter_section(section: &[u8]) -> impl Iterator<Item = StoredSparseVector<'_>> {
    let (mut remaining_words, _) = section.as_chunks();
    std::iter::from_fn(move || {
        let header = u32::from_le_bytes(*remaining_words.first()?) as usize;
        let term_count = header % (1 << TERM_COUNT_BIT_COUNT);
        Some(StoredSparseVector {
            field_index: header >> TERM_COUNT_BIT_COUNT,
            words: remaining_words.split_off(..1 + 2 * term_count)?,
        })
    })
}

/// Refuses a vector that is invalid, or whose field the collection lacks.
pub(crate) fn check_sparse_vectors(spec: &CollectionSpec, vectors: &[SparseVector]) -> Result<()> {
    vectors.iter().try_for_each(|vector| {
        spec.find_sparse_field(&vector.field)?;
        vector.validate()
    })
}

/// Returns `section` after storing `vectors`, which have passed [`check_sparse_vectors`]. The last
/// vector of a field replaces the stored one, and deletes it if it is empty.
pub(crate) fn merge_section<'a>(
    spec: &CollectionSpec,
    section: &[u8],
    vectors: impl DoubleEndedIterator<Item = &'a SparseVector> + Clone,
) -> Vec<u8> {
    let mut merged = Vec::new();
    for (field_index, field) in spec.sparse_fields.iter().enumerate() {
        match vectors.clone().rfind(|vector| vector.field == field.name) {
            Some(vector) if vector.indices.is_empty() => {}
            Some(vector) => {
                let header = (field_index << TERM_COUNT_BIT_COUNT | vector.indices.len()) as u32;
                merged.reserve(count_vector_bytes(1, vector.indices.len()));
                merged.extend(header.to_le_bytes());
                merged.extend_from_slice(bytemuck::cast_slice(&vector.indices));
                merged.extend_from_slice(bytemuck::cast_slice(&vector.values));
            }
            None => {
                let stored = iter_section(section).find(|stored| stored.field_index == field_index);
                merged.extend_from_slice(stored.map_or(&[], |stored| stored.words.as_flattened()));
            }
        }
    }
    merged
}
