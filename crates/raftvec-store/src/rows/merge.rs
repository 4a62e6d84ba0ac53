//! Builds a segment from some rows of others, without depending on free memory.
//!
//! The merged segment refers to its sources for the data that it cannot copy. A later step gives it
//! its own copy once that frees memory, or its own file once a snapshot has it (journal 3500).

use std::sync::Arc;

use raftvec_resources::get_memory_budget;

use super::keyed_file::KeyData;
use super::segment::find_row;
use super::storage::Storage;
use super::{Column, FileAccess, ParseResult, Record, Segment, ensure};

impl<R: Record> Segment<R> {
    /// Returns a sealed segment with the rows of `sources` that have `row_numbers`.
    pub fn from_selected_rows(
        sources: Vec<Self>,
        row_numbers: &[u64],
        access: &FileAccess,
    ) -> ParseResult<Self> {
        ensure!(
            (1..=R::MAX_SEGMENT_ROW_COUNT).contains(&row_numbers.len())
                && row_numbers.is_sorted_by(|left, right| left < right),
            "row_numbers are not 1 to {} ascending numbers",
            R::MAX_SEGMENT_ROW_COUNT
        );
        let sources = Vec::from_iter(sources.into_iter().map(Arc::new));
        let rows = row_numbers.iter().map(|&row_number| {
            find_row(&sources, row_number)
                .ok_or_else(|| format!("no source file has row_number={row_number}"))
        });
        let rows = rows.collect::<ParseResult<Vec<_>>>()?;
        Ok(Self::merge_rows(&rows, access))
    }

    /// Returns a sealed segment with `rows`, each a segment and an offset, which must not be empty.
    /// It reads no file. Its own file does not depend on where the data is.
    pub(super) fn merge_rows(rows: &[(&Arc<Self>, usize)], access: &FileAccess) -> Self {
        let runs = rows.chunk_by(|left, right| Arc::ptr_eq(left.0, right.0));
        let sources = runs.map(|run| run[0].0);
        let get_length = |&(source, offset): &(&Arc<Self>, usize)| source.get_data_length(offset);
        let data_bytes: usize = rows.iter().map(get_length).sum();
        // Earlier views may keep the sources, so the copy is an addition.
        let reservation = (!R::IS_EVICTABLE && sources.clone().all(|rows| rows.is_data_resident()))
            .then(|| get_memory_budget().reserve_derived_data(data_bytes as u64))
            .and_then(Result::ok);
        let capacity = reservation.as_ref().map_or(0, |_| data_bytes);
        let mut merged = Self::with_capacity(rows.len(), Column::with_capacity(capacity));
        for (merged_offset, row @ &(source, offset)) in rows.iter().enumerate() {
            match reservation {
                Some(_) => (merged.data).push(merged_offset, &[source.data.get(offset)]),
                None => merged.data.push_length(merged_offset, get_length(row)),
            }
            merged.push_record(source.row_numbers.get(offset), source.get_record(offset));
            merged.checksums.push(source.checksums[offset]);
        }
        if reservation.is_some() {
            merged.seal();
            return merged;
        }
        if !R::IS_EVICTABLE {
            let rows = rows.iter().map(|&(source, offset)| (&**source, offset));
            merged.key_data = Some(KeyData::copy_keys(rows, access));
        }
        merged.seal();
        merged.set_storage(Storage::Sources(merged.resolve_sources(sources)));
        merged
    }

    /// Replaces each of `segments` that has sources with those of them that have a row of `self`.
    /// A source that reads a file stays until the next save, so it is kept without its keys.
    fn resolve_sources<'a>(&self, segments: impl Iterator<Item = &'a Arc<Self>>) -> Vec<Arc<Self>> {
        let has_merged_row = |source: &&Arc<Self>| {
            let mut numbers = (0..source.get_row_count()).map(|row| source.row_numbers.get(row));
            numbers.any(|number| self.row_numbers.find_offset(number).is_some())
        };
        let mut sources = Vec::new();
        for segment in segments {
            match segment.load_storage().as_deref().map(Arc::as_ref) {
                Some(Storage::Sources(earlier)) => {
                    sources.extend(earlier.iter().filter(has_merged_row).cloned());
                }
                Some(Storage::File(_)) if segment.key_data.is_some() => {
                    sources.push(Arc::new(Self {
                        key_data: None,
                        ..Self::clone(segment)
                    }));
                }
                _ => sources.push(segment.clone()),
            }
        }
        sources
    }

    /// Returns whether the segment has sources, and should get its own copy of the data now: that
    /// frees as much memory as it takes, or the data is in memory and a second copy fits.
    pub fn can_replace_sources(&self) -> bool {
        let storage = self.load_storage();
        let Some(Storage::Sources(sources)) = storage.as_deref().map(Arc::as_ref) else {
            return false;
        };
        let freed = (sources.iter())
            .filter(|source| Arc::strong_count(source) == 1 && source.is_in_memory())
            .map(|source| source.get_data_bytes());
        let data_bytes = self.get_data_bytes();
        freed.sum::<usize>() >= data_bytes
            || self.is_in_memory() && data_bytes as u64 <= get_memory_budget().get_optional_bytes()
    }

    /// Copies the data out of the sources, for all views. Returns false if a file was unreadable.
    pub fn replace_sources(&self) -> bool {
        let result = self.collect_data();
        (result.map(|bytes| self.replace_storage(Storage::Memory(bytes)))).is_ok()
    }

    /// Returns an equal segment whose reads borrow the data, if its storage has a copy in memory.
    pub fn to_resident_segment(&self) -> Option<Self> {
        let storage = self.load_storage().filter(|_| !R::IS_EVICTABLE)?;
        let Storage::Memory(bytes) = &**storage else {
            return None;
        };
        let mut data = self.data.clone();
        data.bytes = bytes.clone();
        Some(Self {
            data,
            storage: None,
            key_data: None,
            ..self.clone()
        })
    }
}
