//! Incremental files for the cells of any number of tables.
//!
//! A file is a concatenation of blobs: blocks and centroids, as they are in memory. The *root* describes
//! every cell and says where its blobs are. A blob never changes, so a save writes only the new ones, and
//! those of files that have become mostly unused. Checksums are the [`FileStore`](crate::FileStore)'s job.

mod load;
mod save;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::cell::CellHeader;
use super::frame::Frame;
use super::index::CellIndex;
use crate::config::IndexConfig;
use crate::file_store::FileId;

/// The root starts with a magic and the format version (little-endian u32).
const SIGNATURE: &[u8] = b"RVCL\x01\x00\x00\x00";

/// Lines of a file.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Extent {
    first_line: u32,
    line_count: u32,
}

/// Where a save has written the blobs. The default stands for no earlier save.
#[derive(Clone, Default)]
pub struct CellFiles {
    /// By blob id.
    extents: HashMap<u64, (FileId, Extent)>,
}

/// The result of [`CellFiles::save`].
pub struct SavedCells {
    /// The argument for [`CellFiles::load`], which the caller stores.
    pub root: Vec<u8>,
    /// All files that `root` refers to. Each is pinned.
    pub files: Vec<FileId>,
    /// For the next save. If this one is discarded, the previous value serves as well.
    pub history: CellFiles,
}

/// The result of [`CellFiles::load`].
pub struct LoadedCells {
    /// In the order of the saved captures. They lack the rows of an unreadable file, so the caller appends the
    /// live slots for which [`CellIndex::contains_slot`] is false.
    pub indexes: Vec<CellIndex>,
    /// For the next save.
    pub history: CellFiles,
    /// The bytes of the root. The caller may have appended others.
    pub root_length: usize,
}

#[derive(Serialize, Deserialize)]
struct Root {
    config: IndexConfig,
    /// Each with its used extents in ascending order. A *blob number* is an index into all extents.
    files: Vec<(FileId, Vec<Extent>)>,
    tables: Vec<SavedTable>,
}

#[derive(Serialize, Deserialize)]
struct SavedTable {
    frame: Frame,
    cells: Vec<SavedCell>,
}

#[derive(Serialize, Deserialize)]
struct SavedCell {
    header: CellHeader,
    /// The blob number and the scale. `None` unless the cell is routed.
    centroid: Option<(u32, f32)>,
    /// The base and the tail, unless they are empty.
    blocks: [Option<SavedBlock>; 2],
}

#[derive(Serialize, Deserialize)]
struct SavedBlock {
    blob_number: u32,
    row_count: u16,
    /// The rows that were removed. They may have been live when the blob was written.
    dead_offsets: Vec<u16>,
}
