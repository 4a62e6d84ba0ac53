//! Opens the vector files of a snapshot, whose data stays on the disk until it is needed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use raftvec_snapshot::{BLOCK_BYTES, FileRef, OpenFile, Repository, Result};

use super::stored_state::StoredState;
use crate::ShardConfig;
use crate::generation::VectorRecord;
use crate::rows::{FileAccess, MetadataChecksum, Segment};

pub(super) struct VectorFiles<'a> {
    repository: &'a Repository,
    checksums: BTreeMap<FileRef, MetadataChecksum>,
    /// The files that are read on demand, each with the descriptor that has not been taken yet.
    files: BTreeMap<FileRef, Mutex<Option<OpenFile>>>,
}

impl<'a> VectorFiles<'a> {
    /// Starts reading the metadata of all large vector files at once.
    pub fn open(
        repository: &'a Repository,
        config: &ShardConfig,
        state: &StoredState,
        checksums: BTreeMap<FileRef, MetadataChecksum>,
    ) -> Result<Self> {
        let segments = (state.generations.iter()).flat_map(|(_, vectors)| &vectors.segments);
        let files = segments.flat_map(|(rows, _)| rows.list_files());
        let large_files = files.filter(|file| {
            file.length > config.max_loaded_vector_file_bytes && !repository.is_preloaded(file)
        });
        let open_file = |file_ref: &FileRef| {
            let file = repository.open_file(file_ref)?;
            let checksum = checksums.get(file_ref);
            file.prefetch_range(
                0,
                checksum.map_or(BLOCK_BYTES, |checksum| checksum.length as usize),
            );
            Ok((*file_ref, Mutex::new(Some(file))))
        };
        Ok(Self {
            repository,
            files: large_files.map(open_file).collect::<Result<_>>()?,
            checksums,
        })
    }

    pub fn is_read_on_demand(&self, file: &FileRef) -> bool {
        self.files.contains_key(file)
    }

    pub fn load_segment(
        &self,
        file: &FileRef,
        access: &FileAccess,
    ) -> Result<Segment<VectorRecord>> {
        let Some(opened) = self.files.get(file) else {
            return Segment::load(self.repository, file);
        };
        // Several segments can be subsets of one file.
        let opened = opened.lock().take();
        let opened = opened.map_or_else(|| self.repository.open_file(file), Ok)?;
        Segment::open(
            self.repository,
            opened,
            self.checksums.get(file).copied(),
            access,
        )
    }
}
