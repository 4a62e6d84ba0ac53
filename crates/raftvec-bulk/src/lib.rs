//! Moves rows between a collection and JSON Lines or .npy files, or a restored collection, in
//! bounded memory.
//!
//! `docs/guides/data.md` describes the formats and the guarantees.

mod batch;
mod export;
mod import;
mod item_restore;
mod item_selection;
mod json_lines;
mod json_vectors;
mod line_decoder;
mod npy;
mod output_file;
mod partition_export;
mod row;
mod row_checker;
mod source;

use std::time::Duration;

pub use export::{ExportOptions, export_rows};
pub use import::{ImportOptions, ImportReport, import_rows};
pub use item_restore::{ItemRestoreOptions, ItemRestoreReport, restore_items};
pub use partition_export::{Partition, export_partitions};

/// Lets a request outlast a failover, a restart or a long link backlog.
const REQUEST_TIMEOUT: Duration = Duration::from_mins(5);
/// The client retries `OVERLOADED` for this many calls to one shard.
const CONCURRENT_READ_COUNT: usize = 16;
