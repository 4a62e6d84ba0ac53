//! Saves the sparse indexes, and loads or rebuilds them.

use std::cell::RefCell;
use std::sync::Arc;

use raftvec_snapshot::{Error, FileHandle, FileRef, Repository, Result};
use raftvec_sparse::{FileId, FileStore, IndexConfig, SaveMode, SparseIndex};

use super::purged_files::PurgedFiles;
use crate::item::ItemTable;
use crate::rows::{Location, ParseResult, ensure};
use crate::sparse::SparseIndexes;
use crate::view::View;

/// A repository as the storage of one index's files, which stay pinned while it exists.
struct SparseFiles<'a> {
    repository: &'a Repository,
    handles: RefCell<Vec<FileHandle>>,
}

impl<'a> SparseFiles<'a> {
    fn new(repository: &'a Repository) -> Self {
        Self {
            repository,
            handles: RefCell::default(),
        }
    }
}

fn convert_file_id(FileId { hash, length }: FileId) -> FileRef {
    FileRef { hash, length }
}

impl FileStore for SparseFiles<'_> {
    type Error = Error;

    fn pin_file(&self, file: FileId) -> bool {
        let handle = self.repository.pin_existing_file(&convert_file_id(file));
        (handle.map(|handle| self.handles.borrow_mut().push(handle))).is_some()
    }

    fn read_file(&self, file: FileId) -> Result<impl AsRef<[u8]>> {
        Ok(self.repository.load_file(&convert_file_id(file))?.bytes)
    }

    fn write_file(&self, bytes: &[u8]) -> Result<FileId> {
        let handle = self.repository.write_file(&[bytes])?;
        let FileRef { hash, length } = handle.file_ref();
        self.handles.borrow_mut().push(handle);
        Ok(FileId { hash, length })
    }
}

/// Writes the files that `repository` lacks. Returns each field's root file and those that it lists.
pub(super) fn save_sparse_indexes(
    repository: &Repository,
    indexes: &SparseIndexes,
    purged_files: &PurgedFiles,
) -> Result<Vec<(FileHandle, Vec<FileHandle>)>> {
    let fields = indexes.fields.iter().map(|field| {
        let (files, mut saved) = (SparseFiles::new(repository), field.saved.lock());
        let is_purged = |file| purged_files.contains(&convert_file_id(file));
        let mode = match saved.list_files().all(is_purged) {
            true => SaveMode::Incremental,
            false => SaveMode::Purge,
        };
        *saved = field.index.save(&saved, mode, &files)?;
        let root = repository.write_file(&[saved.get_root()])?;
        Ok((root, files.handles.into_inner()))
    });
    fields.collect()
}

/// Loads the indexes of `view` from their `roots`, or rebuilds them if a file is unusable.
pub(super) fn restore_sparse_indexes(
    repository: &Repository,
    roots: &[FileRef],
    view: &View,
) -> SparseIndexes {
    load_indexes(repository, roots, view).unwrap_or_else(|reason| {
        tracing::warn!(
            collection = ?view.config.spec.name,
            shard_index = view.config.shard_index,
            reason,
            "the sparse index files are unusable; the rows are indexed again"
        );
        let mut indexes = SparseIndexes::new(view.config.spec.sparse_fields.len());
        for segment_index in 0..view.items.segments.len() {
            indexes.insert_items(&view.items, iter_live_items(&view.items, segment_index));
        }
        indexes
    })
}

fn load_indexes(
    repository: &Repository,
    roots: &[FileRef],
    view: &View,
) -> ParseResult<SparseIndexes> {
    let mut indexes = SparseIndexes::new(view.config.spec.sparse_fields.len());
    ensure!(
        roots.len() == indexes.fields.len(),
        "the snapshot lists {} root files; expected {}",
        roots.len(),
        indexes.fields.len()
    );
    for (field, root) in indexes.fields.iter_mut().zip(roots) {
        let root = repository
            .load_file(root)
            .map_err(|error| error.to_string())?;
        let files = SparseFiles::new(repository);
        let (index, saved) = SparseIndex::load(IndexConfig::default(), &root.bytes, &files)
            .map_err(|error| error.to_string())?;
        (field.index, field.saved) = (index, Arc::new(saved.into()));
    }
    let items = &view.items;
    let locations = (0..items.segments.len()).flat_map(|index| iter_live_items(items, index));
    let sizes = locations.map(|item| items.get_record(item).get_section_bytes());
    let (section_bytes, expected_bytes) = (indexes.count_section_bytes(), sizes.sum::<usize>());
    ensure!(
        section_bytes == expected_bytes,
        "the indexes have {section_bytes} bytes of live vectors; expected {expected_bytes}"
    );
    Ok(indexes)
}

fn iter_live_items(items: &ItemTable, segment_index: usize) -> impl Iterator<Item = Location> {
    (items.segments[segment_index].iter_live_offsets()).map(move |offset| Location {
        segment_index,
        offset,
    })
}
