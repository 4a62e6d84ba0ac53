//! Backs up a collection to a directory or an S3 bucket, and restores it into any cluster.
//!
//! A backup is one snapshot of each shard, all of one instant, graphs included. Snapshot files are
//! named by their content, so a backup copies only the files that are not stored yet.
//! `docs/guides/data.md` describes the layout and the guarantees.

mod backup;
mod bucket;
mod capture;
mod clock;
mod continuous;
mod deleted_tenants;
mod directory;
pub mod file_stream;
pub mod messages;
mod paced_call;
mod record;
mod replica;
mod restore;
mod restore_memory;
mod retention;
mod source_selector;
mod storage;
mod store;
mod verification;

pub use backup::{BackupReport, create_backup};
pub use bucket::{Bucket, BucketUrl, TRANSFER_MEMORY_BYTES};
pub use clock::{ClockSample, ClusterClock};
pub use continuous::{Expiry, PointExpiry, PointWriter};
pub use deleted_tenants::DeletedTenantOptions;
pub use record::ShardFile;
pub use replica::ClusterConnection;
pub use restore::{BackupSelector, RestoreOptions, RestoreReport, restore_backup};
pub use retention::SparedBackups;
pub use store::BackupStore;

/// Files of one shard that are copied at a time.
const CONCURRENT_FILE_COUNT: usize = 4;
