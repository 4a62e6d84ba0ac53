//! The calls that make raft-engine copy live entries and delete files.
//!
//! Invariant: a file is deleted only by a call that has just copied all of its live entries. After
//! a partial copy of the rewrite queue, raft-engine takes files with live entries for unused, so
//! `must_purge_all_stale` must never be called.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use parking_lot::Mutex;
use raft_engine::env::FileSystem;
use raft_engine::internals::{FileId, FileNameExt, LogQueue};

use super::Engine;
use super::append_history::AppendHistory;
use super::entry::Envelope;
use super::failure::FailureHandler;
use super::file_reader::is_damage;
use super::file_system::GuardedFileSystem;
use super::log_files::list_log_files;
use super::stored_record::list_records;

/// The free space that a copy needs beyond the size of its entries.
const SPACE_MARGIN_BYTES: u64 = 4 << 20;

/// By group id, the last entry that cannot be copied.
pub(super) type DamagedIndexes = Mutex<BTreeMap<u64, u64>>;

/// Each call needs the purge lock.
pub(super) struct Rewriter<'a, F: FileSystem> {
    pub engine: &'a Engine<F>,
    pub file_system: &'a GuardedFileSystem<F>,
    pub failure: &'a FailureHandler,
    pub damaged_indexes: &'a DamagedIndexes,
    /// The engine's directory. It stays open, so that a shortage of descriptors prevents no sync.
    pub directory: File,
    pub append_history: RefCell<AppendHistory>,
}

impl<F: FileSystem> Rewriter<'_, F> {
    /// Starts a new file of the append queue. The caller excludes the writer.
    pub fn rotate_append_queue(&self) -> io::Result<()> {
        let manager = self.engine.purge_manager();
        // The first step copies only the removals of groups, and deletes nothing.
        self.run_rewrite(|| convert_panic(|| manager.must_rewrite_append_queue(None, Some(1))))
            .inspect_err(|_| self.undo_rotation(LogQueue::Append))
    }

    pub fn replace_rewrite_queue(&self) -> io::Result<()> {
        let (_, active_file) = self.engine.file_span(LogQueue::Rewrite);
        let manager = self.engine.purge_manager();
        self.run_rewrite(|| convert_panic(|| manager.must_rewrite_rewrite_queue()))?;
        self.check_deleted(LogQueue::Rewrite, active_file)
    }

    /// Replaces the oldest file of the append queue, which must be sealed.
    pub fn replace_oldest_append_file(&self) -> io::Result<()> {
        let (file, _) = self.engine.file_span(LogQueue::Append);
        let manager = self.engine.purge_manager();
        self.run_rewrite(|| convert_panic(|| manager.must_rewrite_append_queue(Some(file), None)))?;
        self.check_deleted(LogQueue::Append, file)
    }

    /// Frees files once at least half of the sealed bytes are garbage. raft-engine copies the live
    /// entries out of old files after ten calls, so calling it unconditionally would write every
    /// entry that lives that long twice. On a nearly full disk, one file of garbage suffices.
    pub fn purge_files(&self, file_bytes: u64) -> io::Result<()> {
        self.append_history.borrow_mut().record_sample(self.engine);
        let live_bytes = self.estimate_live_bytes();
        // Each of the engine's two queues has one unsealed file.
        let has_garbage = |byte_count| {
            self.engine.get_used_size() as u64 > live_bytes + 2 * file_bytes + byte_count
        };
        // raft-engine copies out of all old files before it deletes one.
        let (oldest_file, active_file) = self.engine.file_span(LogQueue::Append);
        for _ in oldest_file..active_file {
            if !has_garbage(file_bytes)
                || self.check_space(2 * live_bytes + file_bytes).is_ok()
                || !self.may_have_append_garbage(file_bytes)
            {
                break;
            }
            self.check_known_damage()?;
            self.replace_oldest_append_file()?;
        }
        if !has_garbage(live_bytes) {
            return Ok(());
        }
        self.check_known_damage()?;
        self.check_space(live_bytes)?;
        self.run_rewrite(|| (self.engine.purge_expired_files().map(drop)).map_err(io::Error::other))
    }

    /// Replacing files of the append queue frees no garbage of the rewrite queue. It would only add
    /// to it, by copying entries that are about to be trimmed.
    fn may_have_append_garbage(&self, file_bytes: u64) -> bool {
        let mut history = self.append_history.borrow_mut();
        history.record_sample(self.engine);
        let (oldest_file, active_file) = self.engine.file_span(LogQueue::Append);
        let sealed_bytes = (active_file - oldest_file) * file_bytes;
        (history.estimate_live_bytes(self.engine))
            .is_none_or(|live_bytes| sealed_bytes > live_bytes + file_bytes)
    }

    /// Fails unless all live entries can be read, and a copy of them fits on the disk. The space of
    /// a partial copy is freed only by a complete one.
    pub fn check_copy(&self) -> io::Result<()> {
        self.check_known_damage()?;
        self.check_space(self.estimate_live_bytes() + SPACE_MARGIN_BYTES)?;
        let live_bytes = self.scan_entries()?;
        self.check_known_damage()?;
        self.check_space(live_bytes + SPACE_MARGIN_BYTES)
    }

    /// Durably deletes the files that raft-engine ignores: those before a gap in the numbers, and
    /// those whose deletion has failed.
    pub fn delete_ignored_files(&self) -> io::Result<()> {
        for file in list_log_files(self.engine.path().as_ref())? {
            if file.seq < self.engine.file_span(file.queue).0 {
                (self.file_system).delete(file.build_file_path(self.engine.path()))?;
            }
        }
        self.stop_on_error("sync the directory", self.directory.sync_all())
    }

    /// Entries that were found at startup count with their mean size.
    fn estimate_live_bytes(&self) -> u64 {
        (list_records(self.engine).map(|record| record.byte_count)).sum()
    }

    /// Reads every entry that a rewrite copies, updates `damaged_indexes`, and returns their size.
    fn scan_entries(&self) -> io::Result<u64> {
        let (mut byte_count, mut damaged_indexes) = (0, BTreeMap::new());
        for group_id in self.engine.raft_groups() {
            let bounds = (self.engine.first_index(group_id)).zip(self.engine.last_index(group_id));
            for index in bounds.into_iter().flat_map(|(first, last)| first..=last) {
                match self.measure_entry(group_id, index)? {
                    Some(entry_bytes) => byte_count += entry_bytes,
                    None => _ = damaged_indexes.insert(group_id, index),
                }
            }
        }
        *self.damaged_indexes.lock() = damaged_indexes;
        Ok(byte_count)
    }

    /// Returns the size of an entry, which is 0 after its removal, or `None` if it is damaged.
    pub fn measure_entry(&self, group_id: u64, index: u64) -> io::Result<Option<u64>> {
        match self.engine.get_entry::<Envelope>(group_id, index) {
            Ok(entry) => Ok(Some(entry.map_or(0, |entry| entry.value.len() as u64))),
            Err(raft_engine::Error::Io(error)) if !is_damage(&error) => Err(error),
            Err(_) => Ok(None),
        }
    }

    pub fn check_known_damage(&self) -> io::Result<()> {
        let damaged_indexes = self.damaged_indexes.lock().clone();
        let mut result = Ok(());
        for (group_id, index) in damaged_indexes {
            if self.measure_entry(group_id, index)?.is_none() {
                let message = format!("entry index={index} of group_id={group_id} is corrupt");
                result = Err(io::Error::other(message));
            } else {
                self.damaged_indexes.lock().remove(&group_id);
            }
        }
        result
    }

    fn check_space(&self, byte_count: u64) -> io::Result<()> {
        let statistics = rustix::fs::fstatvfs(&self.directory)?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        if free_bytes < byte_count {
            return Err(io::ErrorKind::StorageFull.into());
        }
        Ok(())
    }

    fn check_deleted(&self, queue: LogQueue, file: u64) -> io::Result<()> {
        if self.engine.file_span(queue).0 <= file {
            let message = format!("file {file} of queue {queue:?} is still in use");
            return Err(io::Error::other(message));
        }
        Ok(())
    }

    fn run_rewrite(&self, rewrite: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let mut result = Err(io::Error::other("the log has failed"));
        // The process must exit before the caller's locks admit the writer.
        self.failure.catch_panic(|| result = rewrite());
        if result.is_err() {
            self.undo_rotation(LogQueue::Rewrite);
        }
        result
    }

    /// Finds out whether damaged entries caused a failure, so that their groups trim them.
    pub fn find_damaged_entries(&self) {
        if self.damaged_indexes.lock().is_empty()
            && let Err(error) = self.scan_entries()
        {
            tracing::warn!(%error, "cannot verify the log entries");
        }
    }

    /// Deletes the file that a failed rotation has created. raft-engine continues in the previous
    /// one, and recovery tolerates an unsealed file only as the last of its queue.
    fn undo_rotation(&self, queue: LogQueue) {
        let file = FileId::new(queue, self.engine.file_span(queue).1 + 1);
        let path = file.build_file_path(self.engine.path());
        if matches!(path.try_exists(), Ok(false)) {
            return;
        }
        let result = (self.file_system.delete(path)).and_then(|()| self.directory.sync_all());
        _ = self.stop_on_error("undo a rotation", result);
    }

    fn stop_on_error(&self, action: &str, result: io::Result<()>) -> io::Result<()> {
        let directory = self.engine.path();
        result.inspect_err(|error| {
            (self.failure).stop_process(&format!("cannot {action} in {directory}: {error}"));
        })
    }
}

thread_local! {
    static IS_REWRITING: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether `payload` is how raft-engine returns an I/O or checksum error to a rewrite on
/// this thread. That error is logged and the rewrite repeated, so a panic hook need not report it.
pub fn is_erasure_error(payload: &(dyn Any + Send)) -> bool {
    IS_REWRITING.get() && find_returned_error(payload).is_some()
}

/// Returns the `raft_engine::Error` that was unwrapped. The failed sync of a directory unwraps an
/// `io::Error` instead, in the middle of a rotation.
fn find_returned_error(payload: &(dyn Any + Send)) -> Option<&str> {
    let message = payload.downcast_ref::<String>()?;
    let error = message.strip_prefix("called `Result::unwrap()` on an `Err` value: ")?;
    (error.starts_with("Io(") || error.starts_with("Corruption(")).then_some(error)
}

/// The `must_` methods of raft-engine unwrap the errors that its ordinary purge returns, after the
/// failed step has ended. Any other panic continues, and stops the process.
fn convert_panic(operation: impl FnOnce()) -> io::Result<()> {
    IS_REWRITING.set(true);
    let result = catch_unwind(AssertUnwindSafe(operation));
    IS_REWRITING.set(false);
    result.map_err(|payload| match find_returned_error(&*payload) {
        Some(error) => {
            io::Error::other(format!("raft-engine failed to rewrite its files: {error}"))
        }
        None => resume_unwind(payload),
    })
}

#[cfg(test)]
mod tests;
