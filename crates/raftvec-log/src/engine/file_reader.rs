//! Reads of log files, which tell a damaged file from a transient error.

use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

/// The pauses before a read is repeated after an error of the device.
const RETRY_DELAYS_MS: [u64; 3] = [1, 10, 100];
/// A file starts with a magic string of this length, its format version and, in version 2, its
/// alignment.
const MAGIC_BYTES: usize = 53;

/// Holds the error of a read during recovery, which raft-engine may not return.
pub(super) type ReadErrorSlot = Arc<Mutex<Option<io::Error>>>;

pub(super) struct GuardedReader<R> {
    inner: R,
    path: Arc<Path>,
    /// Present during recovery.
    error_slot: Option<ReadErrorSlot>,
}

/// Returns whether the error of a read concerns the file's contents, and not the process's
/// resources. raft-engine keeps only the kind of an errno.
pub(super) fn is_damage(error: &io::Error) -> bool {
    [Errno::IO.kind(), io::ErrorKind::UnexpectedEof].contains(&error.kind())
}

impl<R: Read> GuardedReader<R> {
    pub fn new(inner: R, path: Arc<Path>, error_slot: Option<ReadErrorSlot>) -> Self {
        Self {
            inner,
            path,
            error_slot,
        }
    }

    fn read_with_retries(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        for delay_ms in RETRY_DELAYS_MS {
            match self.inner.read(buffer) {
                Err(error) if is_damage(&error) => {
                    std::thread::sleep(Duration::from_millis(delay_ms))
                }
                result => return result,
            }
        }
        self.inner.read(buffer)
    }

    fn record_error(&self, error: io::Error) -> io::Error {
        let message = format!("cannot read {:?}: {error}: {}", self.path, error.kind());
        if let Some(slot) = &self.error_slot {
            *slot.lock() = Some(io::Error::new(error.kind(), message.clone()));
        }
        io::Error::new(error.kind(), message)
    }
}

impl<R: Read + Seek> Read for GuardedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.inner.stream_position()?;
        let result = self.read_with_retries(buffer);
        let byte_count = result.map_err(|error| self.record_error(error))?;
        // raft-engine would panic on the short read of an entry.
        if byte_count == 0 && !buffer.is_empty() && self.error_slot.is_none() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        if offset == 0 {
            clear_alignment(&mut buffer[..byte_count]);
        }
        Ok(byte_count)
    }
}

/// The alignment is always written as 0, and has no checksum. raft-engine would fill a buffer of
/// that many bytes at the end of a file that was not closed.
fn clear_alignment(header: &mut [u8]) {
    let fields = header.get_mut(MAGIC_BYTES..).unwrap_or_default();
    if let ([version, alignment, ..], _) = fields.as_chunks_mut()
        && u64::from_be_bytes(*version) == 2
    {
        alignment.fill(0);
    }
}

impl<R: Seek> Seek for GuardedReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner.seek(position)
    }
}
