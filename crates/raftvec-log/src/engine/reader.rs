//! The reader thread, which also purges files.
//!
//! Two defects of raft-engine require that one thread per engine does both. Its block cache is
//! thread-local and not keyed by engine, and a purge invalidates the file offsets of a concurrent
//! read.

use std::ops::Range;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use raft_engine::env::FileSystem;

use super::Engine;
use super::entry::{Envelope, get_entry_epoch, unwrap_entry};
use super::erasure::{Erasure, ErasurePass};
use super::file_reader::is_damage;
use super::rewriter::Rewriter;
use super::scrub::Scrubber;
use super::stored_record::read_epochs;
use crate::backend::ReadRequest;
use crate::{LogConfig, LogError, Result};

/// A failed erasure is repeated after this many purge intervals.
const ERASURE_RETRY_INTERVALS: u32 = 10;

pub(super) enum ReaderCommand {
    Read(ReadRequest),
    Stop,
}

pub(super) fn run_reader<F: FileSystem>(
    rewriter: &Rewriter<F>,
    commands: &Receiver<ReaderCommand>,
    config: &LogConfig,
    purge_lock: &Mutex<()>,
    erasure: &Erasure,
) {
    let mut purge_time = Instant::now() + config.purge_interval;
    let (mut erasure_time, mut pass) = (purge_time, None::<ErasurePass>);
    let mut scan_time = purge_time;
    let mut scrubber = Scrubber::new(config.scrub_interval);
    let retry_delay = config.purge_interval * ERASURE_RETRY_INTERVALS;
    loop {
        let timeout = purge_time.saturating_duration_since(Instant::now());
        match commands.recv_timeout(timeout) {
            Ok(ReaderCommand::Read(request)) if !request.response.is_closed() => {
                _ = request.response.send(read_entries(
                    rewriter.engine,
                    request.group_id,
                    request.index_range,
                ));
            }
            Ok(ReaderCommand::Read(_)) | Err(RecvTimeoutError::Timeout) => {}
            Ok(ReaderCommand::Stop) | Err(RecvTimeoutError::Disconnected) => return,
        }
        if Instant::now() < purge_time {
            continue;
        }
        let purge_guard = purge_lock.lock();
        let step = match pass.take() {
            Some(pass) => pass.advance(rewriter, erasure),
            None if erasure.is_pending() && Instant::now() >= erasure_time => {
                ErasurePass::start(rewriter, erasure).map(Some)
            }
            None => Ok(None),
        };
        pass = step.unwrap_or_else(|error| {
            // An erasure that only waits for a slow write is not a fault.
            if error.kind() != std::io::ErrorKind::ResourceBusy {
                tracing::warn!(%error, "cannot erase the removed entries from the log files yet");
            }
            erasure_time = Instant::now() + retry_delay;
            None
        });
        if pass.is_none() {
            if let Err(error) = erasure.delete_released_logs(config) {
                tracing::warn!(%error, "cannot delete the damaged logs");
            }
            if let Err(error) = rewriter.purge_files(config.file_bytes) {
                tracing::warn!(%error, "cannot purge log files");
                if Instant::now() >= scan_time {
                    rewriter.find_damaged_entries();
                    scan_time = Instant::now() + retry_delay;
                }
            }
            if let Err(error) = scrubber.run_step(rewriter) {
                tracing::warn!(%error, "cannot scrub the log entries");
            }
            purge_time = Instant::now() + config.purge_interval;
        }
        MutexGuard::unlock_fair(purge_guard);
    }
}

fn read_entries<F: FileSystem>(
    engine: &Engine<F>,
    group_id: u64,
    range: Range<u64>,
) -> Result<Vec<Bytes>> {
    let mut entries = Vec::new();
    let result =
        engine.fetch_entries_to::<Envelope>(group_id, range.start, range.end, None, &mut entries);
    let epochs = read_epochs(engine, group_id);
    let is_current = |&(index, entry): &(u64, _)| {
        (epochs.get_epoch(index)).is_none_or(|epoch| get_entry_epoch(entry) == Some(epoch))
    };
    let current_count = range.clone().zip(&entries).take_while(is_current).count();
    let reason = match result {
        _ if current_count < entries.len() => "only an overwritten entry remains".to_owned(),
        Ok(entry_count) if entry_count as u64 == range.end - range.start => {
            return Ok(entries.into_iter().map(unwrap_entry).collect());
        }
        Ok(_) => "the entry is missing".to_owned(),
        Err(raft_engine::Error::Io(error)) if !is_damage(&error) => {
            return Err(LogError::attach_path(engine.path().as_ref())(error));
        }
        Err(error) => error.to_string(),
    };
    Err(LogError::Corrupt {
        group_id,
        index: range.start + current_count as u64,
        reason,
    })
}
