//! The description of one snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::FileRef;

/// Version of the serialized form of [`Manifest`].
pub(crate) const MANIFEST_VERSION: u32 = 1;

/// A state machine's state at one log position.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Manifest {
    /// Cluster that the snapshot belongs to.
    pub cluster_id: u128,
    /// Raft group that the snapshot belongs to.
    pub group_id: u64,
    /// Index of the last log entry that the snapshot reflects.
    pub last_applied_index: u64,
    /// Log id and membership, encoded by the replication layer.
    pub raft_state: Bytes,
    /// The state machine's part.
    pub contents: SnapshotContents,
}

/// The part of a [`Manifest`] that the state machine provides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotContents {
    /// Small state, encoded by the state machine. It gives each file its meaning.
    pub state: Bytes,
    /// Every data file that `state` refers to. A file may be listed more than once.
    pub files: Vec<SnapshotFile>,
}

/// A data file of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SnapshotFile {
    /// The file.
    pub file: FileRef,
    /// Whether the state machine can recompute the file. A snapshot is complete without it.
    pub is_derived: bool,
}

impl Manifest {
    /// Lists each file once. A file is derived only if all its entries say so.
    pub fn list_distinct_files(&self) -> Vec<SnapshotFile> {
        let mut files = BTreeMap::new();
        for entry in &self.contents.files {
            files.entry(entry.file).or_insert(*entry).is_derived &= entry.is_derived;
        }
        files.into_values().collect()
    }

    /// Returns the summed content length of the distinct files.
    pub fn get_total_bytes(&self) -> u64 {
        self.list_distinct_files()
            .iter()
            .fold(0, |total, entry| total.saturating_add(entry.file.length))
    }
}
