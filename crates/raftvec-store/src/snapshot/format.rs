//! The serialized structures that tie a snapshot's files together.

use imbl::OrdSet;
use raftvec_snapshot::FileRef;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stored_rows::StoredRows;
use crate::deduplication::ClientRecords;
use crate::generation::GenerationMetadata;
use crate::rows::{Liveness, ParseResult, ensure};
use crate::tenant::TenantTable;
use crate::view::IndexedKeys;

const FORMAT_VERSION: u32 = 3;

/// The shard's part of a manifest.
#[derive(Serialize, Deserialize)]
pub(super) struct SnapshotRoot {
    /// Holds a [`StoredState`].
    pub state_file: FileRef,
    /// The changes since `state_file`, oldest first.
    pub state_delta_files: Vec<FileRef>,
    pub indexes: Vec<StoredIndex>,
    /// The root file of the payload indexes, if there are any.
    pub payload_index_file: Option<FileRef>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredIndex {
    pub generation_id: u64,
    pub file: FileRef,
}

/// Everything that the log determines, apart from the rows. Its encoding is the same on all
/// replicas at one position.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredState {
    pub collection_uuid: String,
    pub shard_index: u32,
    pub applied_index: u64,
    pub items: StoredTable,
    pub generations: Vec<(GenerationMetadata, StoredTable)>,
    #[serde(deserialize_with = "crate::collections::deserialize_set")]
    pub dropped_generations: OrdSet<String>,
    pub indexed_keys: IndexedKeys,
    pub tenants: TenantTable,
    pub clients: ClientRecords,
}

impl StoredState {
    pub fn find_vectors(&self, generation_id: u64) -> Option<&StoredTable> {
        let mut generations = self.generations.iter();
        generations
            .find_map(|(metadata, vectors)| (metadata.id == generation_id).then_some(vectors))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct StoredTable {
    pub next_row_number: u64,
    pub segments: Vec<(StoredRows, Liveness)>,
}

pub(crate) fn encode_versioned(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(FORMAT_VERSION, value))
        .expect("every stored collection has a known length")
}

pub(crate) fn decode_versioned<T: DeserializeOwned>(bytes: &[u8]) -> ParseResult<T> {
    let describe_error = |error| format!("the shard state is malformed: {error}");
    let (version, body) = postcard::take_from_bytes::<u32>(bytes).map_err(describe_error)?;
    ensure!(
        version == FORMAT_VERSION,
        "the shard state has format_version={version}; expected {FORMAT_VERSION}"
    );
    postcard::from_bytes(body).map_err(describe_error)
}
