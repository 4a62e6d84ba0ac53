//! The raft-engine backend: one writer thread and one reader thread per store.

mod append_history;
mod entry;
mod epochs;
mod erasure;
mod failure;
mod file_reader;
mod file_system;
mod log_files;
mod marker_files;
mod reader;
mod recovery;
mod rewriter;
mod scrub;
mod stored_record;
mod writer;

use std::fs::File;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem};

use self::erasure::Erasure;
use self::failure::FailureHandler;
use self::file_system::GuardedFileSystem;
use self::marker_files::MarkerDirectory;
use self::reader::ReaderCommand;
pub use self::rewriter::is_erasure_error;
use self::rewriter::{DamagedIndexes, Rewriter};
use crate::backend::{Backend, ReadRequest};
use crate::commit::SharedLog;
use crate::marker::Marker;
use crate::{GroupIdentity, LogError, LogStore, Result};

/// `EX_IOERR` of sysexits.h.
const IO_FAILURE_EXIT_CODE: i32 = 74;

/// The number of stores that are being opened.
static OPENING_COUNT: AtomicUsize = AtomicUsize::new(0);

type Engine<F> = raft_engine::Engine<GuardedFileSystem<F>>;

/// Where and how the log is stored.
#[derive(Clone, Debug)]
pub struct LogConfig {
    /// The directory of the log files.
    pub directory: PathBuf,
    /// This node's directory for markers. It must be on tmpfs and survive process restarts.
    pub runtime_directory: PathBuf,
    /// How much of each group's newest durable entries stays in memory.
    pub tail_bytes_per_group: u64,
    /// The size at which a log file is sealed. Disk space is freed in whole files, and opening the
    /// log reads every file that has not been freed.
    pub file_bytes: u64,
    /// How often to look for files that can be freed.
    pub purge_interval: Duration,
    /// The pause between passes that verify the live entries, at 1 MiB for each `purge_interval`.
    pub scrub_interval: Duration,
}

impl LogConfig {
    /// Creates a configuration with the default sizes.
    pub fn new(directory: impl Into<PathBuf>, runtime_directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
            runtime_directory: runtime_directory.into(),
            tail_bytes_per_group: 8 << 20,
            file_bytes: 16 << 20,
            purge_interval: Duration::from_secs(1),
            scrub_interval: Duration::from_mins(1),
        }
    }
}

/// Returns whether a log store handles the panics of the current thread. raft-engine recovers its
/// files on unnamed threads.
pub fn is_log_thread() -> bool {
    let is_opening = OPENING_COUNT.load(Ordering::SeqCst) > 0;
    (thread::current().name()).map_or(is_opening, |name| name.starts_with("log-"))
}

impl LogStore {
    /// Opens or creates the log. This call blocks.
    ///
    /// A log that is too damaged to open is moved aside and replaced by an empty one. If fsync
    /// fails, now or later, the markers are deleted and the process exits with status 74.
    pub fn open(config: &LogConfig) -> Result<Self> {
        Self::open_with_file_system(config, DefaultFileSystem, || {
            std::process::exit(IO_FAILURE_EXIT_CODE)
        })
    }

    /// Like [`Self::open`], for fault injection. If `exit_process` returns, the store closes
    /// without writing or acknowledging anything further.
    pub fn open_with_file_system<F: FileSystem + 'static>(
        config: &LogConfig,
        file_system: F,
        exit_process: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self> {
        let started_at = Instant::now();
        let directory_lock = recovery::lock_directory(&config.directory)?;
        let markers = Arc::new(MarkerDirectory::open(&config.runtime_directory)?);
        let failure = Arc::new(FailureHandler::new(markers.clone(), Box::new(exit_process)));
        let file_system = Arc::new(GuardedFileSystem::new(file_system, failure.clone()));
        OPENING_COUNT.fetch_add(1, Ordering::SeqCst);
        let result = recovery::open_or_replace_engine(config, file_system.clone());
        OPENING_COUNT.fetch_sub(1, Ordering::SeqCst);
        let (engine, records) = result?;
        file_system.finish_recovery();
        tracing::info!(bytes = engine.get_used_size(), duration = ?started_at.elapsed(), "opened the log");
        let attach_path = LogError::attach_path(&config.directory);
        let directory = File::open(engine.path()).map_err(&attach_path)?;
        let damaged_directory = config.directory.join(recovery::DAMAGED_DIRECTORY);
        let has_damaged_logs = damaged_directory.try_exists().map_err(&attach_path)?;
        let erasure = Arc::new(Erasure::new(&engine, has_damaged_logs));
        let damaged_indexes = Arc::new(DamagedIndexes::default());
        let engine = Arc::new(engine);

        let (wakeup_sender, wakeups) = mpsc::sync_channel(1);
        let (reader_sender, reader_commands) = mpsc::channel();
        let backend = EngineBackend {
            wakeup_sender,
            reader_sender: reader_sender.clone(),
            markers,
            failure: failure.clone(),
            erasure: erasure.clone(),
            damaged_indexes: damaged_indexes.clone(),
        };
        let shared = Arc::new(SharedLog::new(
            Box::new(backend),
            records,
            config.tail_bytes_per_group,
        ));

        let purge_lock = Arc::new(Mutex::new(()));
        let reader_thread = spawn_thread(config, "log-reader", {
            let (purge_lock, erasure) = (purge_lock.clone(), erasure.clone());
            let (engine, failure, config) = (engine.clone(), failure.clone(), config.clone());
            move || {
                let rewriter = Rewriter {
                    engine: &engine,
                    file_system: &file_system,
                    failure: &failure,
                    damaged_indexes: &damaged_indexes,
                    directory,
                    append_history: Default::default(),
                };
                failure.catch_panic(|| {
                    reader::run_reader(&rewriter, &reader_commands, &config, &purge_lock, &erasure)
                })
            }
        })?;
        let writer_thread = spawn_thread(config, "log-writer", {
            let shared = shared.clone();
            move || {
                failure.catch_panic(|| {
                    writer::run_writer(&engine, &shared, &wakeups, &failure, &purge_lock, &erasure)
                });
                shared.abort_writes();
                _ = reader_sender.send(ReaderCommand::Stop);
                _ = reader_thread.join();
                // The engine writes when it is dropped, so the lock must outlive it.
                drop(engine);
                drop(directory_lock);
            }
        })?;
        Ok(Self::new(shared, Some(writer_thread)))
    }
}

fn spawn_thread(
    config: &LogConfig,
    name: &str,
    run: impl FnOnce() + Send + 'static,
) -> Result<thread::JoinHandle<()>> {
    thread::Builder::new()
        .name(name.to_owned())
        .spawn(run)
        .map_err(LogError::attach_path(&config.directory))
}

struct EngineBackend {
    wakeup_sender: mpsc::SyncSender<()>,
    reader_sender: mpsc::Sender<ReaderCommand>,
    markers: Arc<MarkerDirectory>,
    failure: Arc<FailureHandler>,
    erasure: Arc<Erasure>,
    damaged_indexes: Arc<DamagedIndexes>,
}

impl Backend for EngineBackend {
    fn wake_writer(&self) {
        // A full channel already holds a wakeup.
        _ = self.wakeup_sender.try_send(());
    }

    fn submit_read(&self, request: ReadRequest) {
        _ = self.reader_sender.send(ReaderCommand::Read(request));
    }

    fn read_marker(&self, identity: GroupIdentity) -> Option<Marker> {
        self.markers.read_marker(identity).or_else(|| {
            // An unreadable marker must not become valid again once this disk has moved on.
            self.remove_marker(identity);
            None
        })
    }

    fn write_marker(&self, marker: Marker) {
        if let Err(error) = self.markers.write_marker(marker) {
            tracing::warn!(?marker, %error, "cannot write the marker; a restart will poll the group");
            self.remove_marker(marker.identity);
        }
    }

    fn remove_marker(&self, identity: GroupIdentity) {
        if let Err(error) = self.markers.remove_marker(identity) {
            self.failure.stop_process(&format!(
                "cannot remove the marker of {identity:?}: {error}"
            ));
        }
    }

    fn request_erasure(&self) {
        self.erasure.add_request();
    }

    fn is_erasure_pending(&self) -> bool {
        self.erasure.is_pending() || self.erasure.has_damaged_logs()
    }

    fn release_damaged_logs(&self) {
        self.erasure.release_damaged_logs();
    }

    fn get_damaged_index(&self, group_id: u64) -> Option<u64> {
        self.damaged_indexes.lock().get(&group_id).copied()
    }

    fn generate_token(&self) -> u64 {
        rand::random()
    }

    fn get_machine_id(&self) -> u64 {
        self.markers.machine_id
    }
}
