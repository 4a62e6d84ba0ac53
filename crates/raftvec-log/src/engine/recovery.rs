//! Opens raft-engine, and tells damaged files from an environment that prevents reading them.

use std::any::Any;
use std::fs::{self, File, TryLockError};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use raft_engine::ReadableSize;
use raft_engine::env::FileSystem;

use super::Engine;
use super::file_system::GuardedFileSystem;
use super::log_files::list_log_files;
use super::stored_record::read_record;
use crate::record::{Confirmation, GroupRecord};
use crate::{LogConfig, LogError, Result};

const LOCK_FILE: &str = "LOCK";
const ENGINE_DIRECTORY: &str = "engine";
/// Holds each log that could not be opened, in a numbered directory, until the node has caught up.
pub(super) const DAMAGED_DIRECTORY: &str = "damaged";

pub(super) enum OpenError {
    Damaged(String),
    /// The files may be intact, so they must be left alone.
    Inaccessible(LogError),
}

impl From<LogError> for OpenError {
    fn from(error: LogError) -> Self {
        Self::Inaccessible(error)
    }
}

/// Creates the directory and excludes other processes until the returned file is closed.
pub(super) fn lock_directory(directory: &Path) -> Result<File> {
    create_directory(directory).map_err(LogError::attach_path(directory))?;
    let path = directory.join(LOCK_FILE);
    let file = File::create(&path).map_err(LogError::attach_path(&path))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(LogError::Locked {
            directory: directory.to_owned(),
        }),
        Err(TryLockError::Error(source)) => Err(LogError::Io { path, source }),
    }
}

/// Opens the engine, replacing a damaged one by an empty one, whose groups then rejoin.
pub(super) fn open_or_replace_engine<F: FileSystem>(
    config: &LogConfig,
    file_system: Arc<GuardedFileSystem<F>>,
) -> Result<(Engine<F>, Vec<GroupRecord>)> {
    let attach_path = LogError::attach_path(&config.directory);
    let mut result = open_engine(config, file_system.clone());
    if let Err(OpenError::Damaged(reason)) = &result {
        let damaged_directory = config.directory.join(DAMAGED_DIRECTORY);
        create_directory(&damaged_directory).map_err(&attach_path)?;
        let mut paths = (1_u64..).map(|number| damaged_directory.join(number.to_string()));
        let destination = paths.find(|path| !path.exists()).expect("a number is free");
        tracing::error!(
            reason,
            ?destination,
            "the log is damaged; moving it aside and starting with an empty log"
        );
        fs::rename(config.directory.join(ENGINE_DIRECTORY), destination).map_err(&attach_path)?;
        sync_directory(&damaged_directory).map_err(&attach_path)?;
        result = open_engine(config, file_system);
    }
    result.map_err(|error| match error {
        OpenError::Damaged(reason) => attach_path(io::Error::other(reason)),
        OpenError::Inaccessible(error) => error,
    })
}

fn open_engine<F: FileSystem>(
    config: &LogConfig,
    file_system: Arc<GuardedFileSystem<F>>,
) -> std::result::Result<(Engine<F>, Vec<GroupRecord>), OpenError> {
    let directory = config.directory.join(ENGINE_DIRECTORY);
    let attach_path = LogError::attach_path(&directory);
    let directory_name = directory
        .to_str()
        .ok_or_else(|| attach_path(io::Error::other("the path is not UTF-8")))?;
    let engine_config = raft_engine::Config {
        dir: directory_name.to_owned(),
        recovery_read_block_size: ReadableSize::mb(1),
        // Zero disables compression, which gains little on vectors.
        batch_compression_threshold: ReadableSize(0),
        target_file_size: ReadableSize(config.file_bytes),
        // The reader thread decides when to purge.
        purge_threshold: ReadableSize(config.file_bytes),
        enable_log_recycle: false,
        ..raft_engine::Config::default()
    };
    create_directory(&directory).map_err(&attach_path)?;
    let files = list_log_files(&directory).map_err(&attach_path)?;
    let result = catch_unwind(AssertUnwindSafe(|| {
        Engine::open_with_file_system(engine_config, file_system.clone())
    }));
    // A bad sector cannot be told from an outage of the device, which may affect all replicas.
    if let Some(error) = file_system.take_read_error() {
        return Err(attach_path(error).into());
    }
    let engine = result
        .map_err(|payload| classify_panic(&*payload, &directory))?
        .map_err(|error| classify_error(error, &directory))?;
    // raft-engine skips a file whose `stat` fails. A real gap has no file next to the engine's.
    if let Some(file) = files.iter().find(|file| {
        let (first_file, last_file) = engine.file_span(file.queue);
        file.seq + 1 == first_file || file.seq > last_file
    }) {
        return Err(attach_path(io::Error::other(format!("raft-engine skipped {file:?}"))).into());
    }
    // raft-engine does not sync the directory entries of its first files.
    sync_directory(&directory).map_err(&attach_path)?;

    let mut records = Vec::new();
    for group_id in engine.raft_groups() {
        let record = read_record(&engine, group_id)?;
        records.extend(record.map(|(record, _)| verify_entries(&engine, record)));
    }
    Ok((engine, records))
}

/// raft-engine panics if batches are missing, but also if it cannot start a thread.
fn classify_panic(payload: &(dyn Any + Send), directory: &Path) -> OpenError {
    let message = payload.downcast_ref::<String>().map_or("", String::as_str);
    let reason = format!("raft-engine panicked during replay: {message}");
    if message.starts_with("memtable ") && message.ends_with(" has a hole") {
        return OpenError::Damaged(reason);
    }
    LogError::attach_path(directory)(io::Error::other(reason)).into()
}

fn classify_error(error: raft_engine::Error, directory: &Path) -> OpenError {
    let attach_path = LogError::attach_path(directory);
    match error {
        // If the last batch of a sealed file is damaged, raft-engine tries to truncate it through
        // a read-only descriptor.
        raft_engine::Error::Io(error)
            if error.kind() == io::ErrorKind::InvalidInput && error.to_string() == "ftruncate" =>
        {
            OpenError::Damaged("the last batch of a sealed file is corrupt".to_owned())
        }
        raft_engine::Error::Io(error) => attach_path(error).into(),
        raft_engine::Error::Corruption(_) | raft_engine::Error::Codec(_) => {
            OpenError::Damaged(error.to_string())
        }
        error => attach_path(io::Error::other(error)).into(),
    }
}

/// Resets a group whose entries are missing: raft-engine silently ignores every file before a gap
/// in the file numbers.
fn verify_entries<F: FileSystem>(engine: &Engine<F>, record: GroupRecord) -> GroupRecord {
    let group_id = record.identity.group_id;
    let expected_range = &record.index_range;
    let stored_bounds = engine
        .first_index(group_id)
        .zip(engine.last_index(group_id));
    if expected_range.is_empty()
        || stored_bounds.is_some_and(|(first, last)| {
            first <= expected_range.start && last + 1 >= expected_range.end
        })
    {
        return record;
    }
    tracing::error!(
        group_id,
        ?expected_range,
        ?stored_bounds,
        "log entries are missing"
    );
    GroupRecord {
        confirmation: Confirmation::Revoked,
        ..GroupRecord::new(record.identity)
    }
}

/// Durably creates a directory and its missing ancestors.
fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory
        .ancestors()
        .take_while(|path| !path.exists())
        .count();
    fs::create_dir_all(&directory)?;
    directory
        .ancestors()
        .skip(1)
        .take(missing_count)
        .try_for_each(sync_directory)
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}
