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

#[derive(Serialize, Deserialize)]
struct Root {
    applied_index: u64,
    packs: Vec<FileRef>,
    fields: Vec<StoredField>,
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
