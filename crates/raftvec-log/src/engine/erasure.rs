//! Erasure: replacing every log file, so that none holds an entry that has been removed.
//!
//! All groups share the files, and raft-engine frees one only when it is old and mostly garbage.
//! An erasure seals the active files, copies their live entries to new ones, and deletes them.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::{fs, io};

use parking_lot::Mutex;
use raft_engine::LogBatch;
use raft_engine::env::FileSystem;
use raft_engine::internals::LogQueue;

use super::rewriter::Rewriter;
use super::{Engine, recovery};
use crate::LogConfig;
use crate::backend::FLUSH_INTERVAL;

/// A key of a group id that no group has. It exists while an erasure is pending, so that a restart
/// repeats the erasure.
const PENDING_KEY: (u64, &[u8]) = (u64::MAX, b"erasure");

/// The requests for an erasure, which the handles, the writer and the reader share.
pub(super) struct Erasure {
    requested_count: AtomicU64,
    completed_count: AtomicU64,
    has_damaged_logs: AtomicBool,
    are_damaged_logs_released: AtomicBool,
    /// Held while a batch is written. A file that was sealed between the write and the update of
    /// the engine's index would look unused, and be deleted.
    pub write_lock: Mutex<()>,
}

impl Erasure {
    pub fn new<F: FileSystem>(engine: &Engine<F>, has_damaged_logs: bool) -> Self {
        Self {
            requested_count: AtomicU64::new(has_pending_key(engine).into()),
            completed_count: AtomicU64::new(0),
            has_damaged_logs: AtomicBool::new(has_damaged_logs),
            are_damaged_logs_released: AtomicBool::new(false),
            write_lock: Mutex::new(()),
        }
    }

    pub fn add_request(&self) {
        self.requested_count.fetch_add(1, SeqCst);
    }

    pub fn is_pending(&self) -> bool {
        self.completed_count.load(SeqCst) < self.requested_count.load(SeqCst)
    }

    pub fn has_damaged_logs(&self) -> bool {
        self.has_damaged_logs.load(SeqCst)
    }

    pub fn release_damaged_logs(&self) {
        self.are_damaged_logs_released.store(true, SeqCst);
    }

    pub fn delete_released_logs(&self, config: &LogConfig) -> io::Result<()> {
        if self.has_damaged_logs() && self.are_damaged_logs_released.load(SeqCst) {
            let directory = config.directory.join(recovery::DAMAGED_DIRECTORY);
            if directory.try_exists()? {
                fs::remove_dir_all(directory)?;
            }
            recovery::sync_directory(&config.directory)?;
            self.has_damaged_logs.store(false, SeqCst);
        }
        Ok(())
    }

    pub fn is_key_outdated<F: FileSystem>(&self, engine: &Engine<F>) -> bool {
        self.is_pending() != has_pending_key(engine)
    }

    /// Makes `batch` store whether an erasure is pending.
    pub fn update_key<F: FileSystem>(
        &self,
        engine: &Engine<F>,
        batch: &mut LogBatch,
    ) -> raft_engine::Result<()> {
        let (group_id, key) = PENDING_KEY;
        match (self.is_pending(), has_pending_key(engine)) {
            (true, false) => batch.put(group_id, key.to_vec(), vec![1])?,
            (false, true) => batch.delete(group_id, key.to_vec()),
            _ => {}
        }
        Ok(())
    }
}

fn has_pending_key<F: FileSystem>(engine: &Engine<F>) -> bool {
    engine.get(PENDING_KEY.0, PENDING_KEY.1).is_some()
}

/// One erasure in progress. Each call needs the purge lock, and reads are served between calls.
pub(super) struct ErasurePass {
    request_count: u64,
    /// The first file of the append queue that was created after the requests.
    first_new_file: u64,
}

impl ErasurePass {
    /// Seals the active files and replaces the rewrite queue.
    pub fn start<F: FileSystem>(rewriter: &Rewriter<F>, erasure: &Erasure) -> io::Result<Self> {
        rewriter.check_copy()?;
        let write_guard = erasure.write_lock.try_lock_for(FLUSH_INTERVAL);
        let write_guard = write_guard.ok_or(io::ErrorKind::ResourceBusy)?;
        let request_count = erasure.requested_count.load(SeqCst);
        rewriter.rotate_append_queue()?;
        let (_, first_new_file) = rewriter.engine.file_span(LogQueue::Append);
        drop(write_guard);
        rewriter.replace_rewrite_queue()?;
        Ok(Self {
            request_count,
            first_new_file,
        })
    }

    /// Replaces the oldest file of the append queue. Returns `None` once the erasure is complete.
    pub fn advance<F: FileSystem>(
        self,
        rewriter: &Rewriter<F>,
        erasure: &Erasure,
    ) -> io::Result<Option<Self>> {
        if rewriter.engine.file_span(LogQueue::Append).0 < self.first_new_file {
            rewriter.replace_oldest_append_file()?;
            return Ok(Some(self));
        }
        rewriter.delete_ignored_files()?;
        erasure.completed_count.store(self.request_count, SeqCst);
        tracing::info!("erased the removed entries from the log files");
        Ok(None)
    }
}
