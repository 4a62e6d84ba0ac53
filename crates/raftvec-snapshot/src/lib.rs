//! Crash-safe storage for snapshots.
//!
//! A snapshot is a small [`Manifest`] over immutable, block-checksummed files that are named by
//! their content, so successive snapshots and different replicas share unchanged files. A
//! [`Repository`] holds the snapshots of one Raft group. All I/O is synchronous and goes through
//! [`FileSystem`]. `docs/internals/snapshots.md` describes the formats.

mod confirmation;
mod data_file;
mod error;
mod file_system;
mod manifest;
mod record;
mod repository;

pub use data_file::{BLOCK_BYTES, Block, CHECKSUM_BYTES, FileRef, MAX_CONTENT_BYTES, TRAILER};
pub use error::{Error, Result};
pub use file_system::{
    BUFFER_ALIGNMENT, CrashMode, FileSystem, HUGE_PAGE_BYTES, OsFileSystem, ReadableFile,
    SimulatedFileSystem, WritableFile, confirm_loaded_files,
};
pub use manifest::{Manifest, SnapshotContents, SnapshotFile};
pub use record::{
    RECORD_MAGIC, decode_record, encode_record, has_record_magic, read_record, write_record,
};
pub use repository::{
    FileHandle, LoadedFile, OpenFile, PartialFile, PreloadedFile, Repository, ScrubReport,
    Snapshot, format_data_file_name, parse_data_file_name,
};
