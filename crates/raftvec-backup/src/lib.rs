//! Backs up a collection to a directory, and restores it into any cluster.
//!
//! A backup is one snapshot of each shard, all of one instant, graphs included. Snapshot files are
//! named by their content, so a backup copies only the files that its directory lacks.
//! `docs/data.md` describes the directory and the guarantees.

mod backup;
mod capture;
mod directory;
pub mod file_stream;
pub mod messages;
mod paced_call;
mod replica;
mod restore;
mod restore_memory;
mod source_selector;

pub use backup::{BackupReport, create_backup};
pub use directory::BackupDirectory;
pub use replica::ClusterConnection;
pub use restore::{RestoreOptions, RestoreReport, restore_backup};

/// Shards that are copied at a time. One transfers while another is verified or loaded.
const CONCURRENT_SHARD_COUNT: usize = 2;
/// Files of one shard that are copied at a time.
const CONCURRENT_FILE_COUNT: usize = 4;
