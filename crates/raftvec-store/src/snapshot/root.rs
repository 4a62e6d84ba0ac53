//! The shard's part of a manifest, which ties the snapshot's files together.

use std::collections::BTreeMap;

use raftvec_snapshot::{FileRef, Manifest};

use super::format::{decode_root, encode_root};
use super::messages;
use crate::purge::{Cursor, PurgeState};
use crate::rows::{MetadataChecksum, ParseResult, ensure};

pub(super) struct SnapshotRoot {
    /// The whole state, and then the changes since, oldest first. It is not empty.
    pub state_files: Vec<FileRef>,
    pub indexes: Vec<StoredIndex>,
    /// The root file of the payload indexes, if there are any.
    pub payload_index_file: Option<FileRef>,
    /// The root file of each sparse field's index, unless the disk was too full for them.
    pub sparse_index_files: Vec<FileRef>,
    /// The memory of those indexes.
    pub sparse_index_bytes: u64,
    /// The part of the item files that can stay on disk. It is zero before cluster version 5.
    pub evictable_payload_bytes: u64,
    pub purge: PurgeState,
    /// No file of the snapshot holds data that was deleted at or before this log index.
    pub purged_index: u64,
    /// For the vector files that a restore does not read whole.
    pub metadata_checksums: BTreeMap<FileRef, MetadataChecksum>,
}

pub(super) struct StoredIndex {
    pub generation_id: u64,
    pub file: FileRef,
}

impl SnapshotRoot {
    pub fn encode(self, cluster_version: u32) -> Vec<u8> {
        let indexes = self.indexes.into_iter().map(|index| messages::Index {
            generation_id: index.generation_id,
            file: Some(index.file.into()),
        });
        let checksums = self.metadata_checksums.into_iter();
        let checksums = checksums.map(|(file, checksum)| messages::MetadataChecksum {
            file: Some(file.into()),
            length: checksum.length,
            hash: checksum.hash,
        });
        let root = messages::Root {
            state_files: self.state_files.into_iter().map(Into::into).collect(),
            indexes: indexes.collect(),
            payload_index_file: self.payload_index_file.map(Into::into),
            sparse_index_files: self
                .sparse_index_files
                .into_iter()
                .map(Into::into)
                .collect(),
            sparse_index_bytes: self.sparse_index_bytes,
            evictable_payload_bytes: self.evictable_payload_bytes,
            purge: Some(self.purge.into()),
            purged_index: self.purged_index,
            metadata_checksums: checksums.collect(),
        };
        encode_root(&root, cluster_version)
    }

    pub fn decode(bytes: &[u8]) -> ParseResult<Self> {
        let root = decode_root(bytes)?;
        ensure!(!root.state_files.is_empty(), "the root has no state file");
        let indexes = root.indexes.into_iter().map(|index| StoredIndex {
            generation_id: index.generation_id,
            file: index.file.unwrap_or_default().into(),
        });
        let checksums = root.metadata_checksums.into_iter().map(|checksum| {
            let messages::MetadataChecksum { file, length, hash } = checksum;
            let checksum = MetadataChecksum { length, hash };
            (file.unwrap_or_default().into(), checksum)
        });
        Ok(Self {
            state_files: root.state_files.into_iter().map(Into::into).collect(),
            indexes: indexes.collect(),
            payload_index_file: root.payload_index_file.map(Into::into),
            sparse_index_files: root
                .sparse_index_files
                .into_iter()
                .map(Into::into)
                .collect(),
            sparse_index_bytes: root.sparse_index_bytes,
            evictable_payload_bytes: root.evictable_payload_bytes,
            purge: root.purge.unwrap_or_default().into(),
            purged_index: root.purged_index,
            metadata_checksums: checksums.collect(),
        })
    }
}

/// Returns the size of the files that a load of `manifest` reads: all but those read on demand.
pub fn estimate_loaded_file_bytes(manifest: &Manifest) -> u64 {
    let root = SnapshotRoot::decode(&manifest.contents.state).into_iter();
    let files = root.flat_map(|root| root.metadata_checksums);
    files.fold(
        manifest.get_total_bytes(),
        |total_bytes, (file, metadata)| {
            total_bytes.saturating_sub(file.length.saturating_sub(metadata.length.into()))
        },
    )
}

/// Returns the memory of the sparse indexes of `manifest`.
pub(crate) fn read_sparse_index_bytes(manifest: &Manifest) -> u64 {
    SnapshotRoot::decode(&manifest.contents.state).map_or(0, |root| root.sparse_index_bytes)
}

/// Returns the part of [`estimate_loaded_file_bytes`] that `keeps_payloads_on_disk` leaves on disk.
pub fn read_evictable_payload_bytes(manifest: &Manifest) -> u64 {
    SnapshotRoot::decode(&manifest.contents.state).map_or(0, |root| root.evictable_payload_bytes)
}

/// Returns the log index through which the files of `manifest` hold no deleted data.
pub fn read_purged_index(manifest: &Manifest) -> u64 {
    SnapshotRoot::decode(&manifest.contents.state).map_or(0, |root| root.purged_index)
}

impl From<PurgeState> for messages::Purge {
    fn from(purge: PurgeState) -> Self {
        Self {
            requested_index: purge.requested_index,
            deletion_time_s: purge.deletion_time_s,
            started_index: purge.started_index,
            started_time_s: purge.started_time_s,
            started_deletion_count: purge.started_deletion_count,
            cursor: purge.cursor.map(|cursor| messages::PurgeCursor {
                generation_id: cursor.generation_id,
                row_number: cursor.row_number,
            }),
            swept_index: purge.swept_index,
        }
    }
}

impl From<messages::Purge> for PurgeState {
    fn from(purge: messages::Purge) -> Self {
        Self {
            requested_index: purge.requested_index,
            deletion_time_s: purge.deletion_time_s,
            started_index: purge.started_index,
            started_time_s: purge.started_time_s,
            started_deletion_count: purge.started_deletion_count,
            cursor: purge.cursor.map(|cursor| Cursor {
                generation_id: cursor.generation_id,
                row_number: cursor.row_number,
            }),
            swept_index: purge.swept_index,
        }
    }
}
