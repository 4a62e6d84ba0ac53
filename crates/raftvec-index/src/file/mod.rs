//! The index file.
//!
//! After `MAGIC` and `FORMAT_VERSION` come a `FileHeader` and, for each table, a `TableHeader` and
//! the columns in their in-memory layout: edge lists (if it has a graph), rows, records and states.
//! Headers are postcard with a u32 length prefix. Columns start at multiples of `COLUMN_ALIGNMENT`.
//! Checksums are the snapshot repository's job.

mod load;
mod save;

pub use load::LoadError;
pub(crate) use load::load_tenants;
pub use save::IndexCapture;
use serde::{Deserialize, Serialize};

use crate::IndexConfig;
use crate::calibration::Calibrations;

const MAGIC: [u8; 4] = *b"RVIX";
const FORMAT_VERSION: u32 = 1;
const COLUMN_ALIGNMENT: usize = 64;

const _: () = assert!(
    cfg!(target_endian = "little"),
    "columns are stored in little-endian byte order"
);

#[derive(Serialize, Deserialize)]
struct FileHeader {
    config: IndexConfig,
    /// The file holds every row that is live at this log index.
    position: u64,
    table_count: u64,
}

/// Tables are in ascending order of `tenant`. A tenant's second table is its previous one.
#[derive(Serialize, Deserialize)]
struct TableHeader {
    tenant: u32,
    center: Vec<f32>,
    slot_count: u32,
    has_graph: bool,
    entry_points: Vec<u32>,
    change_count: u64,
    checked_change_count: u64,
    calibrations: Calibrations,
}
