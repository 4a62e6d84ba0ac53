//! The file system interface, with explicit durability.

mod mapping;
mod os;
mod page_cache;
mod simulated;

use std::fmt::Debug;
use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;

pub use mapping::{HUGE_PAGE_BYTES, confirm_loaded_files};
pub use os::OsFileSystem;
pub use simulated::{CrashMode, SimulatedFileSystem};

/// Minimum alignment of the bytes that [`FileSystem::read_file`] returns for a non-empty file.
pub const BUFFER_ALIGNMENT: usize = 64;

/// File operations with POSIX durability.
///
/// A file's content survives a power loss only after [`WritableFile::sync`]. Its creation, rename
/// or removal survives only after [`FileSystem::sync_directory`].
pub trait FileSystem: Debug + Send + Sync {
    /// Durably creates a directory and its missing ancestors.
    fn create_directories(&self, path: &Path) -> io::Result<()>;

    /// Lists the names of a directory's files and subdirectories, sorted.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>>;

    /// Durably removes a directory with its contents, if it exists. This is not atomic.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;

    /// Makes the directory's entries durable.
    fn sync_directory(&self, path: &Path) -> io::Result<()>;

    /// Opens a file without truncating it, and creates it if it does not exist.
    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>>;

    /// Opens a file for many small reads at random offsets.
    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>>;

    /// Reads `length` bytes at `offset`, or fewer if the file ends first.
    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Returns a whole file, aligned to [`BUFFER_ALIGNMENT`].
    ///
    /// Later changes to the file or its disk do not affect the bytes; see [`confirm_loaded_files`].
    fn read_file(&self, path: &Path) -> io::Result<Bytes>;

    /// Advises that `paths` will be read soon, in about this order.
    fn prefetch_files(&self, _paths: Vec<PathBuf>) {}

    /// Advises that a file will not be read, so that its cached pages can be reused.
    fn evict_file(&self, _path: &Path) {}

    /// Atomically renames a file within its directory, replacing `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;

    /// Removes a file, if it exists.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Returns the bytes that can still be written to the volume that holds `path`.
    fn get_available_space(&self, path: &Path) -> io::Result<u64>;
}

/// A file that is open for reading. It may keep its content after a rename or a removal.
pub trait ReadableFile: Send + Sync {
    /// Fills `buffer` from `offset`, or fails.
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;

    /// Starts reading `length` bytes at `offset`, without waiting for them.
    fn prefetch_range(&self, _offset: u64, _length: usize) {}
}

/// A file that is open for writing.
pub trait WritableFile: Send + Sync {
    /// Writes all of `data` at `offset`. A gap after the previous end reads as zeros.
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()>;

    /// Makes the content durable.
    ///
    /// After a failure the unsynced bytes must be written again: reads may still return them, and
    /// a second call may succeed without writing them.
    fn sync(&mut self) -> io::Result<()>;
}

/// Removes a file during cleanup, where a failure must not hide the original error.
pub(crate) fn remove_or_warn(file_system: &dyn FileSystem, path: &Path) {
    if let Err(error) = file_system.remove_file(path) {
        tracing::warn!(?path, %error, "failed to remove an unfinished file");
    }
}
