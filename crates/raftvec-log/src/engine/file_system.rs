//! A layer under raft-engine that corrects its handling of failed fsync, a full disk and a
//! truncated file.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::failure::FailureHandler;

pub(super) struct GuardedFileSystem<F> {
    inner: F,
    failure: Arc<FailureHandler>,
    is_recovering: AtomicBool,
}

pub(super) struct GuardedHandle<H> {
    inner: Arc<H>,
    path: PathBuf,
    failure: Arc<FailureHandler>,
}

pub(super) struct GuardedReader<R> {
    inner: R,
    allows_end_of_file: bool,
}

pub(super) struct GuardedWriter<W>(W);

impl<F: FileSystem> GuardedFileSystem<F> {
    pub fn new(inner: F, failure: Arc<FailureHandler>) -> Self {
        Self {
            inner,
            failure,
            is_recovering: AtomicBool::new(true),
        }
    }

    /// Declares that the engine is open. It then reads only ranges that it has written or recovered.
    pub fn finish_recovery(&self) {
        self.is_recovering.store(false, Ordering::SeqCst);
    }

    fn wrap_handle(&self, handle: F::Handle, path: &Path) -> GuardedHandle<F::Handle> {
        GuardedHandle {
            inner: Arc::new(handle),
            path: path.to_owned(),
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
    type Writer = GuardedWriter<F::Writer>;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<Self::Handle> {
        self.check_not_failed()?;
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
        Ok(GuardedReader {
            inner: self.inner.new_reader(handle.inner.clone())?,
            allows_end_of_file: self.is_recovering.load(Ordering::SeqCst),
        })
    }

    fn new_writer(&self, handle: Arc<Self::Handle>) -> io::Result<Self::Writer> {
        self.inner
            .new_writer(handle.inner.clone())
            .map(GuardedWriter)
    }
}

impl<H: Handle> Handle for GuardedHandle<H> {
    fn truncate(&self, offset: usize) -> io::Result<()> {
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

impl<R: Read> Read for GuardedReader<R> {
    /// raft-engine would panic on the short read of an entry.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.inner.read(buffer)? {
            0 if !buffer.is_empty() && !self.allows_end_of_file => {
                Err(io::ErrorKind::UnexpectedEof.into())
            }
            byte_count => Ok(byte_count),
        }
    }
}

impl<R: Seek> Seek for GuardedReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner.seek(position)
    }
}

impl<W: Write> Write for GuardedWriter<W> {
    /// Removes the message by which raft-engine recognizes a full disk. It would create a new file
    /// on every attempt, and if that file's header does not fit, go on writing to the previous
    /// file, whose tail recovery then no longer repairs.
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.0.write(buffer).map_err(|error| error.kind().into())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl<W: Seek> Seek for GuardedWriter<W> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.0.seek(position)
    }
}

impl<W: WriteExt> WriteExt for GuardedWriter<W> {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.0.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.0.allocate(offset, size)
    }
}
