//! A deterministic in-memory file system with fault injection.

mod disk;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, io};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use self::disk::{Disk, InodeId};
use super::{BUFFER_ALIGNMENT, FileSystem, ReadableFile, WritableFile};

/// What happens to unsynced writes and directory changes in a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CrashMode {
    /// Only the process dies. They stay visible, and unsynced.
    KillProcess,
    /// The power fails, and all of them are lost.
    DropUnsynced,
    /// The power fails, and each sector and directory change survives independently.
    TearUnsynced,
}

/// In-memory [`FileSystem`] for one simulated machine.
///
/// Only mutating operations are counted, so parallel reads do not affect where a fault occurs.
pub struct SimulatedFileSystem {
    state: Arc<Mutex<State>>,
}

struct State {
    disk: Disk,
    random: Xoshiro256PlusPlus,
    capacity_bytes: u64,
    operation_count: u64,
    halt_operation_count: Option<u64>,
    is_halted: bool,
    syncs_before_failure: Option<u64>,
    reads_before_failure: Option<u64>,
    read_errors: std::vec::IntoIter<rustix::io::Errno>,
    rename_errors: std::vec::IntoIter<rustix::io::Errno>,
}

impl State {
    fn get_available_space(&self) -> u64 {
        self.capacity_bytes
            .saturating_sub(self.disk.get_used_bytes())
    }

    fn count_sync(&mut self) -> io::Result<()> {
        let remaining = self.syncs_before_failure;
        self.syncs_before_failure = remaining.and_then(|count| count.checked_sub(1));
        match remaining {
            Some(0) => Err(io::Error::other("simulated fsync failure")),
            _ => Ok(()),
        }
    }

    fn read_content(&mut self, path: &Path) -> io::Result<&[u8]> {
        if let Some(error) = self.read_errors.next() {
            return Err(error.into());
        }
        let remaining = self.reads_before_failure;
        self.reads_before_failure = remaining.map(|count| count.saturating_sub(1));
        if remaining == Some(0) {
            return Err(rustix::io::Errno::IO.into());
        }
        Ok(&self.disk.get_file(path)?.visible)
    }

    fn check_running(&self) -> io::Result<()> {
        if self.is_halted {
            return Err(io::Error::other("simulated crash"));
        }
        Ok(())
    }
}

fn begin_read(state: &Mutex<State>) -> io::Result<MutexGuard<'_, State>> {
    let state = state.lock();
    state.check_running()?;
    Ok(state)
}

fn begin_mutation(state: &Mutex<State>) -> io::Result<MutexGuard<'_, State>> {
    let mut state = state.lock();
    state.is_halted |= state.halt_operation_count == Some(state.operation_count);
    state.check_running()?;
    state.operation_count += 1;
    Ok(state)
}

impl SimulatedFileSystem {
    /// Creates a disk of unlimited capacity with an empty root and working directory. `seed`
    /// determines how writes are torn.
    pub fn new(seed: u64) -> Arc<Self> {
        let mut disk = Disk::default();
        disk.create_directories(Path::new("/"));
        disk.create_directories(Path::new(""));
        Self::from_disk(disk, seed, u64::MAX)
    }

    fn from_disk(disk: Disk, seed: u64, capacity_bytes: u64) -> Arc<Self> {
        let state = State {
            disk,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            capacity_bytes,
            operation_count: 0,
            halt_operation_count: None,
            is_halted: false,
            syncs_before_failure: None,
            reads_before_failure: None,
            read_errors: Default::default(),
            rename_errors: Default::default(),
        };
        Arc::new(Self {
            state: Arc::new(Mutex::new(state)),
        })
    }

    /// Returns the file system as the next process sees it.
    ///
    /// `self` fails every later operation, so tasks of the crashed process cannot reach the disk.
    #[must_use]
    pub fn crash(&self, mode: CrashMode) -> Arc<Self> {
        let mut state = self.state.lock();
        state.is_halted = true;
        let mut disk = std::mem::take(&mut state.disk);
        match mode {
            CrashMode::KillProcess => {}
            CrashMode::DropUnsynced => disk.lose_power(|| false),
            CrashMode::TearUnsynced => disk.lose_power(|| state.random.random()),
        }
        Self::from_disk(disk, state.random.random(), state.capacity_bytes)
    }

    /// Returns an independent copy with the same unsynced state and no scheduled fault.
    #[must_use]
    pub fn copy_disk(&self) -> Arc<Self> {
        let mut state = self.state.lock();
        Self::from_disk(
            state.disk.clone(),
            state.random.random(),
            state.capacity_bytes,
        )
    }

    /// Returns the number of mutating operations so far.
    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().operation_count
    }

    /// Lets `operation_count` more mutating operations run. The next one fails, as does every
    /// operation after it.
    pub fn halt_after(&self, operation_count: u64) {
        let mut state = self.state.lock();
        state.halt_operation_count = state.operation_count.checked_add(operation_count);
    }

    /// Returns whether operations fail because of [`Self::halt_after`] or [`Self::crash`].
    pub fn is_halted(&self) -> bool {
        self.state.lock().is_halted
    }

    /// Lets `sync_count` more file or directory syncs succeed, then fails one. As on Linux, the
    /// writes of a failed file sync stay readable and never become durable.
    pub fn fail_sync_after(&self, sync_count: u64) {
        self.state.lock().syncs_before_failure = Some(sync_count);
    }

    /// Makes every sync of the file that is now at `path` fail with `EIO`, under any name.
    pub fn fail_syncs_of_file(&self, path: &Path) -> io::Result<()> {
        self.state.lock().disk.get_file(path)?.is_unwritable = true;
        Ok(())
    }

    /// Lets `read_count` more reads of file contents succeed. All later ones fail with `EIO`, until
    /// this is called with `None`.
    pub fn fail_reads_after(&self, read_count: Option<u64>) {
        self.state.lock().reads_before_failure = read_count;
    }

    /// Makes the next reads of file contents fail, one with each of `errors`.
    pub fn fail_next_reads(&self, errors: Vec<rustix::io::Errno>) {
        self.state.lock().read_errors = errors.into_iter();
    }

    /// Makes the next renames fail, one with each of `errors`.
    pub fn fail_next_renames(&self, errors: Vec<rustix::io::Errno>) {
        self.state.lock().rename_errors = errors.into_iter();
    }

    /// Makes writes fail that would grow the summed file lengths past `capacity_bytes`.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.state.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the summed length of all files.
    pub fn get_used_bytes(&self) -> u64 {
        self.state.lock().disk.get_used_bytes()
    }

    /// Lists the files of all directories, sorted.
    pub fn list_files(&self) -> Vec<PathBuf> {
        let state = self.state.lock();
        let mut paths: Vec<_> = state
            .disk
            .iter_files()
            .map(|(path, _)| path.clone())
            .collect();
        paths.sort_unstable();
        paths
    }

    /// Durably inverts the byte at `offset` modulo the file's length.
    pub fn corrupt_byte(&self, path: &Path, offset: u64) -> io::Result<()> {
        self.damage_file(path, |bytes| {
            if let Some(index) = offset.checked_rem(bytes.len() as u64) {
                bytes[index as usize] ^= 0xff;
            }
        })
    }

    /// Durably shortens a file to at most `length` bytes.
    pub fn truncate_file(&self, path: &Path, length: u64) -> io::Result<()> {
        self.damage_file(path, |bytes| bytes.truncate(length as usize))
    }

    fn damage_file(&self, path: &Path, damage: impl Fn(&mut Vec<u8>)) -> io::Result<()> {
        let mut state = self.state.lock();
        let inode = state.disk.get_file(path)?;
        damage(&mut inode.visible);
        damage(&mut inode.durable);
        Ok(())
    }
}

impl fmt::Debug for SimulatedFileSystem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("SimulatedFileSystem")
            .finish_non_exhaustive()
    }
}

impl FileSystem for SimulatedFileSystem {
    fn create_directories(&self, path: &Path) -> io::Result<()> {
        begin_mutation(&self.state)?.disk.create_directories(path);
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        begin_read(&self.state)?.disk.list_directory(path)
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        begin_mutation(&self.state)?.disk.remove_directory(path);
        Ok(())
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        let mut state = begin_mutation(&self.state)?;
        state.count_sync()?;
        state.disk.sync_directory(path)
    }

    fn open_for_writing(&self, path: &Path) -> io::Result<Box<dyn WritableFile>> {
        let inode_id = begin_mutation(&self.state)?.disk.open_or_create(path)?;
        Ok(Box::new(SimulatedFile {
            state: self.state.clone(),
            opened_path: path.to_owned(),
            inode_id,
        }))
    }

    fn open_for_reading(&self, path: &Path) -> io::Result<Box<dyn ReadableFile>> {
        begin_read(&self.state)?.disk.get_file(path)?;
        Ok(Box::new(SimulatedReader {
            state: self.state.clone(),
            path: path.to_owned(),
        }))
    }

    fn read_at(&self, path: &Path, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut state = begin_read(&self.state)?;
        let content = state.read_content(path)?;
        let suffix = content.get(offset as usize..).unwrap_or_default();
        Ok(suffix[..length.min(suffix.len())].to_vec())
    }

    fn read_file(&self, path: &Path) -> io::Result<Bytes> {
        let mut state = begin_read(&self.state)?;
        let content = state.read_content(path)?;
        let mut buffer: Vec<u8> = Vec::with_capacity(content.len() + BUFFER_ALIGNMENT);
        let padding = buffer.as_ptr().align_offset(BUFFER_ALIGNMENT);
        buffer.resize(padding, 0);
        buffer.extend_from_slice(content);
        Ok(Bytes::from_owner(buffer).split_off(padding))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = begin_mutation(&self.state)?;
        if let Some(error) = state.rename_errors.next() {
            return Err(error.into());
        }
        state.disk.rename(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        begin_mutation(&self.state)?.disk.remove_file(path);
        Ok(())
    }

    fn get_available_space(&self, _path: &Path) -> io::Result<u64> {
        Ok(begin_read(&self.state)?.get_available_space())
    }
}

struct SimulatedReader {
    state: Arc<Mutex<State>>,
    path: PathBuf,
}

impl ReadableFile for SimulatedReader {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let mut state = begin_read(&self.state)?;
        let content = state.read_content(&self.path)?;
        io::Read::read_exact(
            &mut content.get(offset as usize..).unwrap_or_default(),
            buffer,
        )
    }
}

struct SimulatedFile {
    state: Arc<Mutex<State>>,
    opened_path: PathBuf,
    inode_id: InodeId,
}

impl WritableFile for SimulatedFile {
    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = begin_mutation(&self.state)?;
        let available_bytes = state.get_available_space();
        if let Some(inode) = state.disk.get_open_file(&self.opened_path, self.inode_id) {
            let end = offset + data.len() as u64;
            if end.saturating_sub(inode.visible.len() as u64) > available_bytes {
                return Err(io::ErrorKind::StorageFull.into());
            }
            inode.write_at(offset as usize, data);
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        let mut state = begin_mutation(&self.state)?;
        let mut result = state.count_sync();
        if let Some(inode) = state.disk.get_open_file(&self.opened_path, self.inode_id) {
            if inode.is_unwritable {
                result = Err(rustix::io::Errno::IO.into());
            }
            inode.write_back(|| result.is_ok());
        }
        result
    }
}
