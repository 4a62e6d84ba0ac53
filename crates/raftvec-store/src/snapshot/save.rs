//! Captures the state between two entries, and writes it later.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_index::IndexCapture;
use raftvec_snapshot::{
    Error, FileHandle, FileRef, Repository, Result, SnapshotContents, SnapshotFile,
};

use super::SavedState;
use super::index_file::save_index;
use super::purged_files::PurgedFiles;
use super::root::{SnapshotRoot, StoredIndex};
use super::sparse_files::save_sparse_indexes;
use super::stored_rows::{StoredRows, StoredTable};
use super::stored_state::StoredState;
use crate::apply::State;
use crate::deduplication::ClientRecords;
use crate::filter::PayloadIndexCapture;
use crate::index_removal::RemovalQueue;
use crate::rows::{MetadataChecksum, Record, Segment, Table};
use crate::sparse::SparseIndexes;
use crate::view::View;

/// Compacted segments that the successive attempts on a full disk write.
const FULL_DISK_REWRITE_COUNTS: [usize; 4] = [usize::MAX, 4, 1, 0];

/// The state of a shard at one log position. Later entries do not affect it.
pub struct CapturedSnapshot {
    view: View,
    clients: ClientRecords,
    saved_state: Arc<Mutex<Option<SavedState>>>,
    index_captures: IndexCaptures,
}

/// The derived data of a snapshot.
#[derive(Default)]
struct IndexCaptures {
    /// One for each generation of the view, in the same order.
    vectors: Vec<IndexCapture>,
    payloads: Option<PayloadIndexCapture>,
    sparse: Option<SparseIndexes>,
    /// Whether `vectors` may have rows that the last sweep removed, or their share in a centroid.
    has_swept_rows: bool,
}

impl CapturedSnapshot {
    pub(crate) fn new(state: &State, removals: &RemovalQueue) -> Self {
        let view = state.view.clone();
        // Read before the captures, because a purge of the indexes may end meanwhile.
        let has_swept_rows = view.get_purgeable_index() < view.purge.swept_index
            || removals.has_rows_through(view.purge.swept_index);
        let generations = view.generations.iter();
        Self {
            index_captures: IndexCaptures {
                vectors: generations
                    .map(|generation| generation.index.capture(view.applied_index))
                    .collect(),
                payloads: Some(PayloadIndexCapture::new(&view.payload_indexes)),
                sparse: Some(view.sparse_indexes.clone()),
                has_swept_rows,
            },
            clients: state.deduplication.get_records().clone(),
            saved_state: state.saved_state.clone(),
            view,
        }
    }

    /// Makes this the first snapshot of the shard `config`.
    pub(crate) fn assign_config(mut self, config: crate::ShardConfig) -> Self {
        self.view.config = Arc::new(config);
        // The source may have had later writes to the marked ids.
        self.view.absence_markers.clear();
        self.view.applied_replacements.clear();
        self.view.min_alias_version = 0;
        self.saved_state = Arc::default();
        self
    }

    /// Writes the files that `repository` lacks. The handles protect the snapshot's files from
    /// garbage collection; keep them until its manifest is published.
    ///
    /// If the disk is too full, the indexes are omitted, and then compacted segments are left in
    /// the files that they came from. The result can still replace a snapshot whose rows were deleted.
    pub fn write(self, repository: &Repository) -> Result<(SnapshotContents, Vec<FileHandle>)> {
        let Self {
            view,
            clients,
            index_captures,
            saved_state,
        } = self;
        view.check_storage().map_err(|reason| Error::Damaged {
            path: format!("state at applied_index={}", view.applied_index).into(),
            reason,
        })?;
        let saved_state = &mut *saved_state.lock();
        let mut write_files = |index_captures, rewrite_count| {
            let writer = SnapshotWriter {
                repository,
                remaining_rewrite_count: rewrite_count,
                is_last_attempt: rewrite_count == 0,
                lists_earlier_files: false,
                metadata_checksums: BTreeMap::new(),
                files: Vec::new(),
                handles: Vec::new(),
            };
            write_snapshot(
                writer,
                view.clone(),
                clients.clone(),
                saved_state,
                index_captures,
            )
        };
        let mut result = write_files(index_captures, usize::MAX);
        for rewrite_count in FULL_DISK_REWRITE_COUNTS {
            if result.as_ref().is_err_and(|error| error.is_disk_full()) {
                repository.collect_garbage()?;
                result = write_files(IndexCaptures::default(), rewrite_count);
            }
        }
        result
    }
}

fn write_snapshot(
    mut writer: SnapshotWriter<'_>,
    view: View,
    clients: ClientRecords,
    saved_state: &mut Option<SavedState>,
    index_captures: IndexCaptures,
) -> Result<(SnapshotContents, Vec<FileHandle>)> {
    let repository = writer.repository;
    let max_loaded_bytes = view.config.max_loaded_vector_file_bytes;
    let mut purged_files = (saved_state.as_ref())
        .map(|saved| saved.purged_files.clone())
        .unwrap_or_default();
    let (purge_state, earlier_purged_index) = (view.purge, purged_files.purged_index);
    if purge_state.swept_index != earlier_purged_index && !index_captures.has_swept_rows {
        purged_files = PurgedFiles::new(purge_state.swept_index);
    }
    if let Some(capture) = &index_captures.payloads {
        capture.locate_edits(&view);
    }
    // Indexes go first, because an index reuses no slot while its capture exists.
    let mut indexes = Vec::new();
    for (generation, capture) in view.generations.iter().zip(index_captures.vectors) {
        let generation_id = generation.metadata.id;
        let (root, handles) = save_index(repository, &view, generation, &capture, &purged_files)?;
        for handle in handles {
            writer.add_file(handle, true);
        }
        indexes.push(StoredIndex {
            generation_id,
            file: writer.add_file(root, true),
        });
    }
    let mut payload_index_file = None;
    if let Some(capture) = index_captures.payloads {
        for handle in capture.save(repository, &view)? {
            payload_index_file = Some(writer.add_file(handle, true));
        }
    }
    let (mut sparse_index_files, sparse_index_bytes) =
        (Vec::new(), view.sparse_indexes.get_memory_bytes());
    if let Some(indexes) = index_captures.sparse {
        for (root, handles) in save_sparse_indexes(repository, &indexes, &purged_files)? {
            for handle in handles {
                writer.add_file(handle, true);
            }
            sparse_index_files.push(writer.add_file(root, true));
        }
    }
    let earlier = saved_state
        .as_ref()
        .map(|saved| &saved.state)
        .filter(|state| state.applied_index <= view.applied_index);
    let evictable_payload_bytes = match view.format_version >= raftvec_api::CLUSTER_VERSION_5 {
        true => view.items.count_evictable_payload_bytes(),
        false => 0,
    };
    let state = writer.write_tables(view, clients, earlier)?;
    // State files from before a sweep hold deleted data, such as the payload of a bulk edit.
    let precedes_sweep = purge_state.swept_index != earlier_purged_index;
    let previous = (saved_state.as_ref()).filter(|_| !precedes_sweep || writer.is_last_attempt);
    let (saved, handles) = SavedState::save(repository, state, previous)?;
    writer.lists_earlier_files |= precedes_sweep && saved.files.len() > 1;
    for handle in handles {
        writer.add_file(handle, false);
    }
    // Otherwise every retry would choose the same files and fail to publish them.
    repository.check_manifest_space(writer.files.len())?;
    let saved = saved_state.insert(saved);
    if writer.lists_earlier_files {
        purged_files.purged_index = earlier_purged_index.min(purged_files.purged_index);
    }
    purged_files.add_files(repository, &writer.files);
    let mut metadata_checksums = writer.metadata_checksums;
    metadata_checksums.retain(|file, _| file.length > max_loaded_bytes);
    let root = SnapshotRoot {
        state_files: saved.files.clone(),
        indexes,
        payload_index_file,
        sparse_index_files,
        sparse_index_bytes,
        evictable_payload_bytes,
        purge: purge_state,
        purged_index: purged_files.purged_index,
        metadata_checksums,
    };
    saved.purged_files = purged_files;
    let contents = SnapshotContents {
        state: root.encode(saved.state.format_version).into(),
        files: writer.files,
    };
    Ok((contents, writer.handles))
}

struct SnapshotWriter<'a> {
    repository: &'a Repository,
    /// Segments that may still be written although earlier files hold their rows.
    remaining_rewrite_count: usize,
    /// Whether the disk is too full for anything but the smallest snapshot.
    is_last_attempt: bool,
    /// Whether a compacted segment or the state is left in files that also hold deleted data.
    lists_earlier_files: bool,
    metadata_checksums: BTreeMap<FileRef, MetadataChecksum>,
    files: Vec<SnapshotFile>,
    handles: Vec<FileHandle>,
}

impl SnapshotWriter<'_> {
    fn write_tables(
        &mut self,
        view: View,
        clients: ClientRecords,
        earlier: Option<&StoredState>,
    ) -> Result<StoredState> {
        let generations = view.generations.into_iter();
        Ok(StoredState {
            collection_uuid: view.config.collection_uuid.clone(),
            shard_index: view.config.shard_index,
            applied_index: view.applied_index,
            items: self.write_table(view.items, earlier.map(|state| &state.items))?,
            generations: generations
                .map(|generation| {
                    let earlier =
                        earlier.and_then(|state| state.find_vectors(generation.metadata.id));
                    Ok((
                        generation.metadata,
                        self.write_table(generation.vectors, earlier)?,
                    ))
                })
                .collect::<Result<_>>()?,
            dropped_generations: view.dropped_generations,
            indexed_keys: view.indexed_keys,
            clients,
            absence_markers: view.absence_markers,
            min_alias_version: view.min_alias_version,
            applied_replacements: view.applied_replacements,
            format_version: view.format_version,
            last_override: view.last_override,
            has_explicit_tenants: view.has_explicit_tenants,
            quarantines: view.quarantines.clone(),
            placements: view.placements,
            tenants: view.tenants,
        })
    }

    fn write_table<R: Record>(
        &mut self,
        table: Table<R>,
        earlier: Option<&StoredTable>,
    ) -> Result<StoredTable> {
        let segments = table.segments.into_iter().map(|segment| {
            let rows = self.write_segment(&segment.rows, earlier)?;
            (self.metadata_checksums).extend(segment.rows.get_metadata_checksum());
            Ok((rows, segment.liveness))
        });
        Ok(StoredTable {
            next_row_number: table.next_row_number,
            segments: segments.collect::<Result<_>>()?,
        })
    }

    fn write_segment<R: Record>(
        &mut self,
        segment: &Segment<R>,
        earlier: Option<&StoredTable>,
    ) -> Result<StoredRows> {
        if let Some(handle) = segment.pin_file(self.repository) {
            return Ok(StoredRows::from_file(segment, self.add_file(handle, false)));
        }
        if let Some(rows) = earlier.and_then(|table| StoredRows::from_earlier_files(segment, table))
        {
            if self.remaining_rewrite_count == 0 && self.add_existing_files(rows.list_files()) {
                self.lists_earlier_files = true;
                return Ok(rows);
            }
            self.remaining_rewrite_count = self.remaining_rewrite_count.saturating_sub(1);
        }
        let handle = segment.write_file(self.repository)?;
        Ok(StoredRows::from_file(segment, self.add_file(handle, false)))
    }

    /// Adds `files` and returns true if the repository has all of them.
    fn add_existing_files(&mut self, files: &[FileRef]) -> bool {
        let handles = files
            .iter()
            .map(|file| self.repository.pin_existing_file(file));
        let Some(handles) = handles.collect::<Option<Vec<_>>>() else {
            return false;
        };
        for handle in handles {
            self.add_file(handle, false);
        }
        true
    }

    fn add_file(&mut self, handle: FileHandle, is_derived: bool) -> FileRef {
        let file = handle.file_ref();
        self.files.push(SnapshotFile { file, is_derived });
        self.handles.push(handle);
        file
    }
}
