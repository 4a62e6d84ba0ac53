//! Captures the state between two entries, and writes it later.

use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_index::IndexCapture;
use raftvec_snapshot::{FileHandle, FileRef, Repository, Result, SnapshotContents, SnapshotFile};

use super::SavedState;
use super::format::{SnapshotRoot, StoredIndex, StoredState, StoredTable, encode_versioned};
use super::index_file::save_index;
use crate::apply::State;
use crate::deduplication::ClientRecords;
use crate::rows::{Record, Table};
use crate::view::View;

/// The state of a shard at one log position. Later entries do not affect it.
pub struct CapturedSnapshot {
    view: View,
    clients: ClientRecords,
    saved_state: Arc<Mutex<Option<SavedState>>>,
    /// One for each generation of `view`, in the same order.
    index_captures: Vec<IndexCapture>,
}

impl CapturedSnapshot {
    pub(crate) fn new(state: &State) -> Self {
        let view = state.view.clone();
        let generations = view.generations.iter();
        Self {
            index_captures: generations
                .map(|generation| generation.index.capture(view.applied_index))
                .collect(),
            clients: state.deduplication.get_records().clone(),
            saved_state: state.saved_state.clone(),
            view,
        }
    }

    /// Writes the files that `repository` lacks. The handles protect the snapshot's files from
    /// garbage collection; keep them until its manifest is published.
    ///
    /// If the disk is too full for the indexes, they are omitted. The result can then still replace
    /// a snapshot whose rows were deleted.
    pub fn write(self, repository: &Repository) -> Result<(SnapshotContents, Vec<FileHandle>)> {
        let Self {
            view,
            clients,
            index_captures,
            saved_state,
        } = self;
        let saved_state = &mut *saved_state.lock();
        match write_snapshot(
            repository,
            view.clone(),
            clients.clone(),
            saved_state,
            index_captures,
        ) {
            Err(error) if error.is_disk_full() => {
                repository.collect_garbage()?;
                write_snapshot(repository, view, clients, saved_state, Vec::new())
            }
            result => result,
        }
    }
}

fn write_snapshot(
    repository: &Repository,
    view: View,
    clients: ClientRecords,
    saved_state: &mut Option<SavedState>,
    index_captures: Vec<IndexCapture>,
) -> Result<(SnapshotContents, Vec<FileHandle>)> {
    let mut writer = SnapshotWriter {
        repository,
        files: Vec::new(),
        handles: Vec::new(),
    };
    // Indexes go first, because an index reuses no slot while its capture exists.
    let mut indexes = Vec::new();
    for (generation, capture) in view.generations.iter().zip(index_captures) {
        let generation_id = generation.metadata.id;
        let (root, handles) = save_index(repository, &view, generation_id, &capture)?;
        for handle in handles {
            writer.add_file(handle, true);
        }
        indexes.push(StoredIndex {
            generation_id,
            file: writer.add_file(root, true),
        });
    }
    let state = writer.write_tables(view, clients)?;
    let (saved, handles) = SavedState::save(repository, state, saved_state.as_ref())?;
    for handle in handles {
        writer.add_file(handle, false);
    }
    let saved = saved_state.insert(saved);
    let contents = SnapshotContents {
        state: encode_versioned(&SnapshotRoot {
            state_file: saved.base_file,
            state_delta_files: saved.delta_files.clone(),
            indexes,
        })
        .into(),
        files: writer.files,
    };
    Ok((contents, writer.handles))
}

struct SnapshotWriter<'a> {
    repository: &'a Repository,
    files: Vec<SnapshotFile>,
    handles: Vec<FileHandle>,
}

impl SnapshotWriter<'_> {
    fn write_tables(&mut self, view: View, clients: ClientRecords) -> Result<StoredState> {
        let generations = view.generations.into_iter();
        Ok(StoredState {
            collection_uuid: view.config.collection_uuid.clone(),
            shard_index: view.config.shard_index,
            applied_index: view.applied_index,
            items: self.write_table(view.items)?,
            generations: generations
                .map(|generation| Ok((generation.metadata, self.write_table(generation.vectors)?)))
                .collect::<Result<_>>()?,
            dropped_generations: view.dropped_generations,
            tenants: view.tenants,
            clients,
        })
    }

    fn write_table<R: Record>(&mut self, table: Table<R>) -> Result<StoredTable> {
        let segments = table.segments.into_iter().map(|segment| {
            let handle = segment.rows.save(self.repository)?;
            Ok((self.add_file(handle, false), segment.liveness))
        });
        Ok(StoredTable {
            next_row_number: table.next_row_number,
            segments: segments.collect::<Result<_>>()?,
        })
    }

    fn add_file(&mut self, handle: FileHandle, is_derived: bool) -> FileRef {
        let file = handle.file_ref();
        self.files.push(SnapshotFile { file, is_derived });
        self.handles.push(handle);
        file
    }
}
