//! Incremental index files.
//!
//! A table is saved in *blocks* of consecutive slots, each with two kinds of [`Content`]. Per content,
//! a block is one section of a *base file*, which holds all its slots, followed by any number of
//! sections of *delta files*, which hold what changed between two saves. The *root* describes the
//! tables and says which sections are current. Cells have files of their own, to which
//! the end of the root refers. Checksums are the [`FileStore`]'s job.

mod cells;
mod decode;
mod encode;
mod extension;
mod layout;
mod load;
mod query_statistics;
mod read;
mod save;
mod section;

use std::ops::Range;

use layout::Layout;
pub(crate) use load::load_tenants;
pub(crate) use save::SaveHistory;
pub use save::{IndexCapture, SavedIndex};
use serde::{Deserialize, Serialize};

use crate::calibration::Calibrations;
use crate::config::{FileSizes, IndexConfig};
use crate::file_store::{FileId, FileStore};

/// The root and every base and delta file start with a magic and the format version (little-endian u32).
const SIGNATURE: &[u8] = b"RVIX\x06\x00\x00\x00";
/// That of a root in which a table has cells. Release 0.3.0 cannot read it.
const CELL_ROOT_SIGNATURE: &[u8] = b"RVIX\x07\x00\x00\x00";

const _: () = assert!(
    cfg!(target_endian = "little"),
    "slots are stored in little-endian byte order"
);

impl FileSizes {
    fn list_blocks(self, table_id: u64, slot_count: u32) -> impl Iterator<Item = BlockId> {
        (0..slot_count.div_ceil(self.block_slot_count))
            .map(move |index| BlockId { table_id, index })
    }

    fn get_block_slots(self, block: BlockId, slot_count: u32) -> Range<u32> {
        let start = block.index * self.block_slot_count;
        start..slot_count.min(start + self.block_slot_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct BlockId {
    table_id: u64,
    index: u32,
}

/// No file mixes these, because codes can be recomputed from the rows and a graph cannot.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Content {
    /// States, row numbers and edge lists.
    Graph,
    Codes,
}

#[derive(Serialize, Deserialize)]
struct Root {
    config: IndexConfig,
    /// The files hold every row that is live at this log index.
    position: u64,
    /// In ascending order of `tenant`. A tenant's second table is its previous one.
    tables: Vec<TableHeader>,
    graph: Layout,
    codes: Layout,
}

#[derive(Serialize, Deserialize)]
struct TableHeader {
    tenant: u32,
    table_id: u64,
    center: Vec<f32>,
    /// The number of slots in the blocks.
    saved_slot_count: u32,
    /// Includes the slots that were added during the save, to which edges may lead.
    slot_count: u32,
    has_graph: bool,
    entry_points: Vec<u32>,
    change_count: u64,
    checked_change_count: u64,
    calibrations: Calibrations,
}
