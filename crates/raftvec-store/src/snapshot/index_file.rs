//! Saves a generation's index under a header that identifies it, and loads or rebuilds it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_index::{FileId, FileStore, GenerationIndex, IndexCapture, Placement, RowSource};
use raftvec_mutation::{Mutation, is_enabled};
use raftvec_snapshot::{Error, FileHandle, FileRef, Repository, Result};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::kept_files::KeptFiles;
use super::purged_files::PurgedFiles;
use super::root::StoredIndex;
use crate::generation::Generation;
use crate::rows::{Location, ParseResult, ensure};
use crate::view::View;

const MAGIC: [u8; 8] = *b"RVECGIDX";
const FORMAT_VERSION: u32 = 2;
/// A rebuild copies this many vectors at a time.
const ROWS_PER_READ: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
struct Header {
    magic: [u8; 8],
    format_version: u32,
    shard_index: u32,
    collection_uuid_hash: u64,
    generation_id: u64,
    applied_index: u64,
}

impl Header {
    fn new(view: &View, generation_id: u64) -> Self {
        Self {
            magic: MAGIC,
            format_version: FORMAT_VERSION,
            shard_index: view.config.shard_index,
            collection_uuid_hash: xxh3_64(view.config.collection_uuid.as_bytes()),
            generation_id,
            applied_index: view.applied_index,
        }
    }
}

/// A repository as the storage of index files, which stay pinned while it exists.
struct IndexFiles<'a> {
    repository: &'a Repository,
    /// A save treats the other files as missing, and so writes their content again.
    reusable_files: PurgedFiles,
    handles: Mutex<BTreeMap<FileId, FileHandle>>,
    has_unreadable_file: AtomicBool,
    kept_files: OnceLock<Arc<KeptFiles>>,
}

impl<'a> IndexFiles<'a> {
    fn new(repository: &'a Repository) -> Self {
        Self {
            repository,
            reusable_files: PurgedFiles::default(),
            handles: Mutex::default(),
            has_unreadable_file: AtomicBool::new(false),
            kept_files: OnceLock::new(),
        }
    }

    fn retain_handle(&self, handle: FileHandle) -> FileId {
        let FileRef { hash, length } = handle.file_ref();
        let file = FileId { hash, length };
        self.handles.lock().insert(file, handle);
        file
    }
}

fn convert_file_id(FileId { hash, length }: FileId) -> FileRef {
    FileRef { hash, length }
}

impl FileStore for IndexFiles<'_> {
    type Error = Error;

    fn pin_file(&self, file: FileId) -> bool {
        let file = Some(convert_file_id(file)).filter(|file| self.reusable_files.contains(file));
        let handle = file.and_then(|file| self.repository.pin_existing_file(&file));
        handle.map(|handle| self.retain_handle(handle)).is_some()
    }

    fn read_file(&self, file: FileId) -> Result<Bytes> {
        let result = self.repository.load_file(&convert_file_id(file));
        self.has_unreadable_file
            .fetch_or(result.is_err(), Ordering::Relaxed);
        let bytes = result?.bytes;
        Ok(match self.kept_files.get() {
            Some(files) => files.clone().attach_file(bytes),
            None => bytes,
        })
    }

    fn may_keep_files(&self, byte_count: u64) -> bool {
        KeptFiles::reserve_bytes(byte_count).is_some_and(|files| self.kept_files.set(files).is_ok())
    }

    fn write_file(&self, bytes: &[u8]) -> Result<FileId> {
        Ok(self.retain_handle(self.repository.write_file(&[bytes])?))
    }
}

/// Writes the index files that `repository` lacks. Returns the root file and those that it lists.
pub(super) fn save_index(
    repository: &Repository,
    view: &View,
    generation: &Generation,
    capture: &IndexCapture,
    reusable_files: &PurgedFiles,
) -> Result<(FileHandle, Vec<FileHandle>)> {
    let files = IndexFiles {
        reusable_files: reusable_files.clone(),
        ..IndexFiles::new(repository)
    };
    let is_deleted_row = |row| row < generation.vectors.next_row_number && !generation.is_live(row);
    let saved = capture.save_without_deleted_rows(&files, &is_deleted_row)?;
    let header = Header::new(view, generation.metadata.id);
    let root = repository.write_file(&[bytemuck::bytes_of(&header), &saved.encode_root()])?;
    let handles = files.handles.into_inner();
    let listed = saved.list_files().into_iter();
    Ok((root, listed.map(|file| handles[&file].clone()).collect()))
}

/// Loads the index of `generation`, or appends its rows to a new one if its file is unusable.
/// Also returns whether it was loaded, in which case each row has the slot that it was saved in.
pub(super) fn restore_index(
    repository: &Repository,
    indexes: &[StoredIndex],
    view: &View,
    generation: &Generation,
) -> Result<(GenerationIndex, bool)> {
    let loaded = load_index(repository, indexes, view, generation).map(|index| (index, true));
    loaded.or_else(|reason| {
        tracing::warn!(
            collection = ?view.config.spec.name,
            shard_index = view.config.shard_index,
            generation = ?generation.get_name(),
            reason,
            "the index file is unusable; its rows will be indexed again"
        );
        Ok((rebuild_index(view, generation)?, false))
    })
}

fn load_index(
    repository: &Repository,
    indexes: &[StoredIndex],
    view: &View,
    generation: &Generation,
) -> ParseResult<GenerationIndex> {
    let selects_other_generation = is_enabled(Mutation::LoadOtherGenerationIndex);
    let stored = indexes
        .iter()
        .find(|stored| (stored.generation_id == generation.metadata.id) != selects_other_generation)
        .ok_or("the snapshot lists no index file")?;
    let file = repository
        .load_file(&stored.file)
        .map_err(|error| error.to_string())?;
    let (header, body) = file
        .bytes
        .split_at_checked(size_of::<Header>())
        .ok_or("the header is truncated")?;
    let header: Header = bytemuck::pod_read_unaligned(header);
    let expected_header = Header::new(view, stored.generation_id);
    ensure!(
        header == expected_header,
        "the file has {header:?}; expected {expected_header:?}"
    );
    let config = generation.metadata.get_index_config();
    let files = IndexFiles::new(repository);
    let index = GenerationIndex::load(config, view.applied_index, body, &files, generation)
        .map_err(|error| error.to_string())?;
    view.select_index_format(&index);
    if files.has_unreadable_file.into_inner() {
        append_missing_rows(view, generation, &index).map_err(|error| error.to_string())?;
    }
    let (row_count, expected_count) = (
        index.get_statistics().row_count,
        generation.vectors.live.row_count,
    );
    ensure!(
        row_count == expected_count as u64,
        "the index has {row_count} live rows; expected {expected_count}"
    );
    // A reader may have delayed the removal of a deleted tenant until after the save.
    index.remove_empty_tenants();
    Ok(index)
}

fn rebuild_index(view: &View, generation: &Generation) -> Result<GenerationIndex> {
    let index = GenerationIndex::new(generation.metadata.get_index_config());
    view.select_index_format(&index);
    append_missing_rows(view, generation, &index)?;
    Ok(index)
}

fn append_missing_rows(
    view: &View,
    generation: &Generation,
    index: &GenerationIndex,
) -> Result<()> {
    let indexed_rows = index.list_rows();
    let segments = Vec::from_iter(generation.vectors.segments.iter().enumerate());
    segments
        .into_par_iter()
        .try_for_each(|(segment_index, segment)| {
            let locations = segment.iter_live_offsets().map(|offset| Location {
                segment_index,
                offset,
            });
            let vectors = Vec::from_iter(locations.filter(|&vector| {
                indexed_rows
                    .binary_search(&generation.vectors.get_row_number(vector))
                    .is_err()
            }));
            for vectors in vectors.chunks(ROWS_PER_READ) {
                let mut rows_by_tenant = BTreeMap::<u32, Vec<_>>::new();
                generation.read_located_vectors(vectors, |row_number, values| {
                    if let Some(item) = generation.find_item(&view.items, row_number) {
                        let rows = rows_by_tenant.entry(view.items.get_record(item).tenant_id);
                        rows.or_default().push((row_number, values.to_vec()));
                    }
                })?;
                for (tenant_id, rows) in rows_by_tenant {
                    let rows = Vec::from_iter(rows.iter().map(|(row, values)| (*row, &values[..])));
                    index.append_rows(tenant_id, &rows, Placement::Deferred);
                }
            }
            Ok(())
        })
}
