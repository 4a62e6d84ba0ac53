//! The writer thread: one write and one fsync for the pending changes of all groups.

use std::io;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Receiver;
use std::thread;

use parking_lot::Mutex;
use raft_engine::env::FileSystem;
use raft_engine::{Command, LogBatch};

use super::Engine;
use super::entry::{Envelope, wrap_entry};
use super::erasure::Erasure;
use super::failure::FailureHandler;
use super::stored_record::{put_record, read_epochs};
use crate::backend::{FLUSH_INTERVAL, FULL_DISK_RETRY_INTERVAL, GroupWrite};
use crate::commit::{Batch, SharedLog};

pub(super) fn run_writer<F: FileSystem>(
    engine: &Engine<F>,
    shared: &SharedLog,
    wakeups: &Receiver<()>,
    failure: &FailureHandler,
    purge_lock: &Mutex<()>,
    erasure: &Erasure,
) {
    while !shared.is_drained() && !failure.has_failed() {
        _ = wakeups.recv_timeout(FLUSH_INTERVAL);
        let create_empty_batch = || erasure.is_key_outdated(engine).then(Batch::default);
        let Some(batch) = shared.take_batch().or_else(create_empty_batch) else {
            continue;
        };
        let conflicts_with_purge = batch
            .writes
            .iter()
            .any(|write| discards_suffix(engine, write));
        let _purge_guard = conflicts_with_purge.then(|| purge_lock.lock());
        match write_with_retries(engine, shared, &batch.writes, erasure) {
            Ok(()) if failure.has_failed() => return,
            Ok(()) => shared.complete_batch(batch),
            Err(error) if is_disk_full(&error) => return,
            Err(error) => failure.stop_process(&format!("cannot write a log batch: {error}")),
        }
    }
}

/// raft-engine panics if the indexes that a purge is copying get new entries meanwhile.
fn discards_suffix<F: FileSystem>(engine: &Engine<F>, write: &GroupWrite) -> bool {
    write.should_clear
        || (!write.entries.is_empty()
            && engine.last_index(write.group_id) >= Some(write.first_index))
}

/// Retries for as long as the disk is full and the store is open. This is safe because raft-engine
/// removes a partial write, and because the error never comes from fsync.
fn write_with_retries<F: FileSystem>(
    engine: &Engine<F>,
    shared: &SharedLog,
    writes: &[GroupWrite],
    erasure: &Erasure,
) -> raft_engine::Result<()> {
    let _write_guard = erasure.write_lock.lock();
    loop {
        let mut batch = encode_batch(engine, writes)?;
        erasure.update_key(engine, &mut batch)?;
        let result = engine.write(&mut batch, true);
        let is_full = result.as_ref().is_err_and(is_disk_full);
        if shared.is_disk_full.swap(is_full, Ordering::Relaxed) != is_full {
            tracing::warn!(
                directory = engine.path(),
                is_full,
                "the log's disk space state changed"
            );
        }
        if !is_full || shared.is_closed() {
            return result.map(drop);
        }
        thread::sleep(FULL_DISK_RETRY_INTERVAL);
    }
}

fn is_disk_full(error: &raft_engine::Error) -> bool {
    matches!(error, raft_engine::Error::Io(error)
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn encode_batch<F: FileSystem>(
    engine: &Engine<F>,
    writes: &[GroupWrite],
) -> raft_engine::Result<LogBatch> {
    let mut batch = LogBatch::default();
    for write in writes {
        if write.should_clear {
            batch.add_command(write.group_id, Command::Clean);
        }
        if let Some(index) = write.purge_before_index {
            batch.add_command(write.group_id, Command::Compact { index });
        }
        let mut epochs = read_epochs(engine, write.group_id);
        if discards_suffix(engine, write) {
            epochs.start_epoch(write.first_index);
        }
        let entries: Vec<_> = (write.first_index..)
            .zip(&write.entries)
            .map(|(index, payload)| wrap_entry(index, epochs.get_epoch(index), payload))
            .collect();
        batch.add_entries::<Envelope>(write.group_id, &entries)?;
        if let Some(record) = &write.record {
            epochs.remove_before(record.index_range.start);
            put_record(&mut batch, record, &epochs)?;
        }
    }
    Ok(batch)
}
