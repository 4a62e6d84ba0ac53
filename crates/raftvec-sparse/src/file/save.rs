//! Chooses the files to keep, and writes the other segments.

use xxhash_rust::xxh3::xxh3_64;

use super::root::{Root, SectionLocation, StoredFile, StoredSegment};
use super::section::{count_section_bytes, encode_section};
use super::{FileStore, SavedIndex};
use crate::index::SparseIndex;
use crate::live_segment::LiveSegment;

/// A file is small if this many of its size fit in `IndexConfig::file_bytes`.
const SMALL_FILES_PER_FILE: u64 = 8;
/// If there are more small files, a save combines them.
const MAX_SMALL_FILE_COUNT: usize = 16;

/// Which files of the previous save may be kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SaveMode {
    /// Those of which at least half is in use.
    Incremental,
    /// Those that are wholly in use. After a [purge](SparseIndex::start_purge) has ended, no file then
    /// holds a term of the purged rows.
    Purge,
}

impl SparseIndex {
    /// Writes what `previous` lacks. On an error, `previous` remains valid.
    pub fn save<S: FileStore>(
        &self,
        previous: &SavedIndex,
        mode: SaveMode,
        store: &S,
    ) -> Result<SavedIndex, S::Error> {
        let mut saved = SavedIndex::default();
        let mut new_file_indexes = vec![None; previous.files.len()];
        for file_index in self.select_reusable_files(previous, mode) {
            if store.pin_file(previous.files[file_index].id) {
                new_file_indexes[file_index] = Some(saved.files.len());
                saved.files.push(previous.files[file_index]);
            }
        }
        let (mut segments, mut buffer) = (Vec::new(), Vec::new());
        for (tenant_id, live_segment) in self.list_segments() {
            let segment = &live_segment.segment;
            let kept_location = previous.locations.get(&segment.id).and_then(|&location| {
                let file_index = new_file_indexes[location.file_index]?;
                Some(SectionLocation {
                    file_index,
                    ..location
                })
            });
            let location = kept_location.unwrap_or_else(|| {
                let (file_index, start) = (saved.files.len(), buffer.len());
                encode_section(&segment.postings, &mut buffer);
                SectionLocation { file_index, start }
            });
            saved.locations.insert(segment.id, location);
            segments.push(StoredSegment {
                tenant_id,
                location,
                dead_words: live_segment.get_dead_words().to_vec(),
            });
            if buffer.len() >= self.config.file_bytes {
                saved.files.extend(flush_buffer(&mut buffer, store)?);
            }
        }
        saved.files.extend(flush_buffer(&mut buffer, store)?);
        let files = saved.files.clone();
        saved.root = Root { files, segments }.to_bytes();
        Ok(saved)
    }

    fn list_segments(&self) -> impl Iterator<Item = (u32, &LiveSegment)> {
        self.tenants.iter().flat_map(|(&tenant_id, tenant)| {
            (tenant.segments.iter()).map(move |segment| (tenant_id, segment))
        })
    }

    /// Returns indexes into `previous.files`.
    fn select_reusable_files(&self, previous: &SavedIndex, mode: SaveMode) -> Vec<usize> {
        let mut used_bytes = vec![0; previous.files.len()];
        for (_, LiveSegment { segment, .. }) in self.list_segments() {
            if let Some(location) = previous.locations.get(&segment.id) {
                used_bytes[location.file_index] += count_section_bytes(&segment.postings) as u64;
            }
        }
        let get_length = |file_index: usize| previous.files[file_index].id.length;
        let (small_files, mut reusable_files): (Vec<_>, Vec<_>) = (0..previous.files.len())
            .filter(|&file_index| match mode {
                SaveMode::Incremental => 2 * used_bytes[file_index] >= get_length(file_index),
                SaveMode::Purge => used_bytes[file_index] == get_length(file_index),
            })
            .partition(|&file_index| {
                get_length(file_index) <= self.config.file_bytes as u64 / SMALL_FILES_PER_FILE
            });
        if small_files.len() <= MAX_SMALL_FILE_COUNT {
            reusable_files.extend(small_files);
        }
        reusable_files
    }
}

fn flush_buffer<S: FileStore>(
    buffer: &mut Vec<u8>,
    store: &S,
) -> Result<Option<StoredFile>, S::Error> {
    if buffer.is_empty() {
        return Ok(None);
    }
    let (id, checksum) = (store.write_file(buffer)?, xxh3_64(buffer));
    buffer.clear();
    Ok(Some(StoredFile { id, checksum }))
}
