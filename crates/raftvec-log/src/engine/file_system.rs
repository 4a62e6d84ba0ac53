//! A layer under raft-engine that corrects its handling of failed fsync, a full disk, a
//! failed read and a power loss during a rewrite.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::failure::FailureHandler;
use super::file_reader::{GuardedReader, ReadErrorSlot};

pub(super) struct GuardedFileSystem<F> {
    inner: F,
    failure: Arc<FailureHandler>,
    is_recovering: AtomicBool,
    read_error: ReadErrorSlot,
}

pub(super) struct GuardedHandle<H> {
    inner: Arc<H>,
    path: Arc<Path>,
    failure: Arc<FailureHandler>,
    read_error: ReadErrorSlot,
}

pub(super) struct GuardedWriter<W, H> {
    inner: W,
    /// The file, if it belongs to the rewrite queue.
    rewrite_handle: Option<Arc<GuardedHandle<H>>>,
}

impl<F: FileSystem> GuardedFileSystem<F> {
    pub fn new(inner: F, failure: Arc<FailureHandler>) -> Self {
        Self {
            inner,
            failure,
            is_recovering: AtomicBool::new(true),
            read_error: ReadErrorSlot::default(),
        }
    }

    /// Declares that the engine is open. It then reads only ranges that it has written or recovered.
    pub fn finish_recovery(&self) {
        self.is_recovering.store(false, Ordering::SeqCst);
    }

    /// Returns the error of a read that failed during the last attempt to open the engine.
    pub fn take_read_error(&self) -> Option<io::Error> {
        self.read_error.lock().take()
    }

    fn wrap_handle(&self, handle: F::Handle, path: &Path) -> GuardedHandle<F::Handle> {
        GuardedHandle {
            inner: Arc::new(handle),
            path: path.into(),
            read_error: self.read_error.clone(),
            failure: self.failure.clone(),
        }
    }

    /// Creating or deleting a file assumes that the earlier files are synced.
    fn check_not_failed(&self) -> io::Result<()> {
        if self.failure.has_failed() {
            return Err(io::Error::other("the log has failed"));
        }
        Ok(())
    }
}

impl<F: FileSystem> FileSystem for GuardedFileSystem<F> {
    type Handle = GuardedHandle<F::Handle>;
    type Reader = GuardedReader<F::Reader>;
    type Writer = GuardedWriter<F::Writer, F::Handle>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        self.check_not_failed()?;
        // A rotation opens the directory after the file, and panics if no descriptor is left.
        let _directory = path.as_ref().parent().map(File::open).transpose()?;
        Ok(self.wrap_handle(self.inner.create(&path)?, path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<Self::Handle> {
        let handle = self.wrap_handle(self.inner.open(&path, permission)?, path.as_ref());
        // A killed process can leave a batch in the page cache, and Raft treats whatever
        // recovery finds as durable.
        if permission == Permission::ReadWrite {
            handle.sync()?;
        }
        self.check_not_failed()?;
        Ok(handle)
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.check_not_failed()?;
        self.inner.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, source: P, destination: P) -> io::Result<()> {
        self.inner.rename(source, destination)
    }

    fn new_reader(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Reader> {
        let is_recovering = self.is_recovering.load(Ordering::SeqCst);
        Ok(GuardedReader::new(
            self.inner.new_reader(handle.inner.clone())?,
            handle.path.clone(),
            is_recovering.then(|| self.read_error.clone()),
        ))
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        let is_rewrite_file = handle.path.extension() == Some("rewrite".as_ref());
        Ok(GuardedWriter {
            inner: self.inner.new_writer(handle.inner.clone())?,
            rewrite_handle: is_rewrite_file.then_some(handle),
        })
    }
}

impl<H: Handle> Handle for GuardedHandle<H> {
    /// Recovery takes a failed read in the last file for a torn batch, and would truncate it there.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        if self.read_error.lock().is_some() {
            return Err(io::Error::other("a read of the log has failed"));
        }
        self.inner.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.inner.file_size()
    }

    /// Reports failure through the failure handler only. Given an error, raft-engine would panic
    /// and retry the fsync while unwinding; Linux reports success for that retry.
    fn sync(&self) -> io::Result<()> {
        if !self.failure.has_failed()
            && let Err(error) = self.inner.sync()
        {
            // Linux keeps the unwritten pages cached as clean. Without them, the next process
            // reads what is really on disk.
            if let Ok(file) = File::open(&self.path) {
                _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
            }
            self.failure
                .stop_process(&format!("fsync of {:?} failed: {error}", self.path));
        }
        Ok(())
    }
}

impl<W: Write, H: Handle> Write for GuardedWriter<W, H> {
    /// Removes the message by which raft-engine recognizes a full disk. It would create a new file
    /// on every attempt, and if that file's header does not fit, go on writing to the previous
    /// file, whose tail recovery then no longer repairs.
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        let byte_count = self.inner.write(buffer).map_err(|error| error.kind())?;
        // Recovery verifies the entries of a file's last batch only. After a power loss, an earlier
        // batch that was not synced would replace the intact entries of which it is a copy.
        if let Some(handle) = &self.rewrite_handle {
            handle.sync()?;
        }
        Ok(byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl<W: Seek, H> Seek for GuardedWriter<W, H> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner.seek(position)
    }
}

impl<W: WriteExt, H> WriteExt for GuardedWriter<W, H> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.inner.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.inner.allocate(offset, size)
    }
}
