//! The payload indexes in a snapshot.
//!
//! A *pack* file holds the [`ValueIndex`](super::value_index::ValueIndex) of several blocks, as they
//! are in memory. The *root* file says where each block's index is, and which rows of the snapshot
//! it is not current for. A block that changed little therefore keeps the index of an earlier save.

mod load;
mod save;

pub(crate) use load::LoadedIndexes;
use raftvec_snapshot::FileRef;
pub(crate) use save::PayloadIndexCapture;
use serde::{Deserialize, Serialize};

use super::block::{BlockId, IndexedRows, Space};
use crate::rows::{ParseResult, ensure};

const FORMAT_VERSION: u32 = 3;

#[derive(Serialize, Deserialize)]
struct Root {
    applied_index: u64,
    packs: Vec<FileRef>,
    fields: Vec<StoredField>,
}

impl Root {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("every collection has a known length")
    }

    fn decode(bytes: &[u8]) -> ParseResult<Self> {
        let describe_error = |error| format!("the root is malformed: {error}");
        let (version, body) = postcard::take_from_bytes::<u32>(bytes).map_err(describe_error)?;
        ensure!(
            version == FORMAT_VERSION,
            "the root has format_version={version}; expected {FORMAT_VERSION}"
        );
        postcard::from_bytes(body).map_err(describe_error)
    }
}

#[derive(Serialize, Deserialize)]
struct StoredField {
    space: Space,
    key: String,
    blocks: Vec<StoredBlock>,
}

#[derive(Serialize, Deserialize)]
struct StoredBlock {
    id: BlockId,
    /// Index into [`Root::packs`].
    pack_index: usize,
    extent: Extent,
    stale_offsets: Vec<u16>,
}

/// The bytes of one index in a pack.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Extent {
    start: usize,
    length: usize,
}

/// An index in a pack. The pack is not pinned, so a save must check that it still exists.
#[derive(Clone)]
pub(super) struct SavedIndex {
    pack: FileRef,
    extent: Extent,
    rows: IndexedRows,
}
