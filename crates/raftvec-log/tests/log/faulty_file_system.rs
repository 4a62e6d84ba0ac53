//! A file system under raft-engine that knows what is synced, and can fail or fill up.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use rand::RngExt;
use rand::rngs::StdRng;

const SECTOR_BYTES: usize = 512;

/// A file's contents on disk and in the page cache. `None` means that it does not exist there.
#[derive(Clone, Default)]
pub struct FileState {
    pub synced: Option<Arc<[u8]>>,
    pub cached: Option<Arc<[u8]>>,
}

impl FileState {
    /// Returns contents that a power loss can leave: the length and each sector come from either
    /// version, and an unsynced creation or deletion may be undone.
    pub fn tear_contents(&self, rng: &mut StdRng) -> Option<Vec<u8>> {
        let mut choose_version = || {
            if rng.random() {
                &self.synced
            } else {
                &self.cached
            }
        };
        let mut contents = vec![0; choose_version().as_ref()?.len()];
        for (sector_index, sector) in contents.chunks_mut(SECTOR_BYTES).enumerate() {
            let version = if self.cached.is_some() {
                choose_version()
            } else {
                &self.synced
            };
            let source = version
                .as_deref()
                .and_then(|bytes| bytes.get(sector_index * SECTOR_BYTES..));
            for (byte, source_byte) in sector.iter_mut().zip(source.unwrap_or_default()) {
                *byte = *source_byte;
            }
        }
        Some(contents)
    }
}

pub type FileStates = BTreeMap<PathBuf, FileState>;
type FaultInjector = Box<dyn FnMut() -> io::Result<()> + Send>;
type Observer = Box<dyn FnMut(&FileStates) + Send>;

#[derive(Default)]
pub struct FaultState {
    /// Called after every operation that changes a file.
    pub observer: Option<Observer>,
    /// The file of every fsync call so far.
    pub sync_paths: Vec<PathBuf>,
    /// The fsync call that fails, counted from 1. Later calls succeed, as on Linux.
    pub failing_sync_number: Option<usize>,
    pub is_full: bool,
    /// Called before every operation except fsync and fallocate. Its error replaces the operation.
    pub fault_injector: Option<FaultInjector>,
    /// Delays each fsync of a purge, without blocking other file operations.
    pub rewrite_sync_delay: Duration,
    pub files: FileStates,
}

#[derive(Clone, Default)]
pub struct FaultyFileSystem(Arc<Mutex<FaultState>>);

impl FaultyFileSystem {
    /// File operations block while the returned guard exists.
    pub fn lock_state(&self) -> MutexGuard<'_, FaultState> {
        self.0.lock()
    }

    fn inject_fault(&self) -> io::Result<()> {
        let injector = &mut self.lock_state().fault_injector;
        injector.as_mut().map_or(Ok(()), |inject| inject())
    }

    fn run_operation<T>(
        &self,
        path: &Path,
        operation: impl FnOnce(&mut FaultState) -> io::Result<T>,
    ) -> io::Result<T> {
        let state = &mut *self.lock_state();
        let result = operation(state);
        state.files.entry(path.to_owned()).or_default().cached = fs::read(path).ok().map(Arc::from);
        if let Some(observer) = &mut state.observer {
            observer(&state.files);
        }
        result
    }

    fn wrap_file<T>(&self, inner: T, path: &Path) -> FaultyFile<T> {
        FaultyFile {
            inner,
            path: path.to_owned(),
            file_system: self.clone(),
        }
    }
}

pub struct FaultyFile<T> {
    inner: T,
    path: PathBuf,
    file_system: FaultyFileSystem,
}

impl FileSystem for FaultyFileSystem {
    type Handle = FaultyFile<Arc<<DefaultFileSystem as FileSystem>::Handle>>;
    type Reader = FaultyFile<<DefaultFileSystem as FileSystem>::Reader>;
    type Writer = FaultyFile<<DefaultFileSystem as FileSystem>::Writer>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        self.inject_fault()?;
        let handle = self.run_operation(path.as_ref(), |state| {
            // raft-engine syncs the directory for each new file, which makes deletions durable.
            state.files.retain(|_, file| file.cached.is_some());
            DefaultFileSystem.create(&path)
        })?;
        Ok(self.wrap_file(Arc::new(handle), path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        self.inject_fault()?;
        Ok(self.wrap_file(
            Arc::new(DefaultFileSystem.open(&path, permission)?),
            path.as_ref(),
        ))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.inject_fault()?;
        self.run_operation(path.as_ref(), |_| fs::remove_file(&path))
    }

    fn rename<P: AsRef<Path>>(&self, _source: P, _destination: P) -> io::Result<()> {
        unreachable!("raft-engine renames files only to recycle them, which is disabled")
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        let reader = DefaultFileSystem.new_reader(handle.inner.clone())?;
        Ok(self.wrap_file(reader, &handle.path))
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        Ok(self.wrap_file(
            DefaultFileSystem.new_writer(handle.inner.clone())?,
            &handle.path,
        ))
    }
}

impl<H: Handle> Handle for FaultyFile<Arc<H>> {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.file_system.inject_fault()?;
        self.file_system
            .run_operation(&self.path, |_| self.inner.truncate(offset))
    }

    fn file_size(&self) -> io::Result<usize> {
        self.inner.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        if self.path.extension() == Some("rewrite".as_ref()) {
            let delay = self.file_system.lock_state().rewrite_sync_delay;
            std::thread::sleep(delay);
        }
        self.file_system.run_operation(&self.path, |state| {
            state.sync_paths.push(self.path.clone());
            if state.failing_sync_number == Some(state.sync_paths.len()) {
                return Err(io::Error::other("injected fsync failure"));
            }
            state.files.entry(self.path.clone()).or_default().synced =
                Some(fs::read(&self.path)?.into());
            Ok(())
        })
    }
}

impl<R: Read> Read for FaultyFile<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file_system.inject_fault()?;
        self.inner.read(buffer)
    }
}

impl<W: Write> Write for FaultyFile<W> {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.file_system.inject_fault()?;
        self.file_system.run_operation(&self.path, |state| {
            if state.is_full {
                self.inner.write_all(&buffer[..buffer.len() / 2])?;
                return Err(io::Error::new(io::ErrorKind::StorageFull, "nospace"));
            }
            self.inner.write(buffer)
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl<W: Seek> Seek for FaultyFile<W> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner.seek(position)
    }
}

impl<W: WriteExt> WriteExt for FaultyFile<W> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.file_system.inject_fault()?;
        self.file_system
            .run_operation(&self.path, |_| self.inner.truncate(offset))
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file_system.run_operation(&self.path, |state| {
            if state.is_full {
                return Err(io::ErrorKind::StorageFull.into());
            }
            self.inner.allocate(offset, size)
        })
    }
}
