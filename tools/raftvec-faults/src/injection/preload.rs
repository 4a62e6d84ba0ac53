//! Controls `preload.c` in one node process through a shared mapping.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::SeqCst;

use memmap2::MmapRaw;
use tempfile::TempDir;

const LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/preload.so"));
const LIBRARY_FILE: &str = "preload.so";
const CONTROL_FILE: &str = "control";
const NO_BREAKPOINT: i64 = 0;

/// A file operation at which the calling thread waits until the breakpoint is cleared.
#[derive(Clone, Copy)]
pub enum Breakpoint {
    /// A write to a file of a new snapshot.
    SnapshotWrite = 1,
    /// The removal of a manifest, which precedes the trimming of the log.
    SnapshotTrim,
    /// A write to a file that is being downloaded.
    TransferWrite,
}

#[repr(C)]
struct ControlBlock {
    is_disk_full: AtomicI64,
    sync_delay_ms: AtomicI64,
    realtime_offset_s: AtomicI64,
    monotonic_offset_s: AtomicI64,
    breakpoint: AtomicI64,
    reached_breakpoint: AtomicI64,
}

/// The settings outlast restarts of the process.
pub struct Preload {
    directory: TempDir,
    mapping: MmapRaw,
}

impl Preload {
    /// Stores the library and its control block below `parent_directory`.
    pub fn create(parent_directory: &Path) -> io::Result<Self> {
        let directory = TempDir::with_prefix_in("preload-", parent_directory)?;
        fs::write(directory.path().join(LIBRARY_FILE), LIBRARY)?;
        let file = File::create_new(directory.path().join(CONTROL_FILE))?;
        file.set_len(size_of::<ControlBlock>() as u64)?;
        Ok(Self {
            directory,
            mapping: MmapRaw::map_raw(&file)?,
        })
    }

    /// Returns the process's environment variables. `data_directory` must be a canonical path.
    pub fn build_environment(&self, data_directory: &Path) -> [(String, String); 3] {
        [
            ("LD_PRELOAD", self.directory.path().join(LIBRARY_FILE)),
            (
                "RAFTVEC_FAULTS_CONTROL_FILE",
                self.directory.path().join(CONTROL_FILE),
            ),
            ("RAFTVEC_FAULTS_DATA_DIRECTORY", data_directory.join("")),
        ]
        .map(|(name, path)| (name.to_owned(), path.display().to_string()))
    }

    fn get_control(&self) -> &ControlBlock {
        // SAFETY: The mapping is page-aligned, has the size of a `ControlBlock` and lives as long
        // as `self`. Any bytes are valid for its fields, and both processes access them atomically.
        unsafe { &*self.mapping.as_ptr().cast() }
    }

    /// Makes writes fail if `is_full`, and delays each fsync by `sync_delay_ms`.
    pub fn set_disk_conditions(&self, is_full: bool, sync_delay_ms: u32) {
        self.get_control()
            .is_disk_full
            .store(is_full.into(), SeqCst);
        self.get_control()
            .sync_delay_ms
            .store(sync_delay_ms.into(), SeqCst);
    }

    /// Sets the offset of the real-time clock, and advances the monotonic clock.
    pub fn shift_clocks(&self, realtime_offset_s: i32, monotonic_jump_s: u32) {
        self.get_control()
            .realtime_offset_s
            .store(realtime_offset_s.into(), SeqCst);
        self.get_control()
            .monotonic_offset_s
            .fetch_add(monotonic_jump_s.into(), SeqCst);
    }

    /// Replaces the current breakpoint.
    pub fn set_breakpoint(&self, breakpoint: Breakpoint) {
        self.get_control()
            .reached_breakpoint
            .store(NO_BREAKPOINT, SeqCst);
        self.get_control()
            .breakpoint
            .store(breakpoint as i64, SeqCst);
    }

    /// Releases the threads that wait at the breakpoint.
    pub fn clear_breakpoint(&self) {
        self.get_control().breakpoint.store(NO_BREAKPOINT, SeqCst);
    }

    /// Returns whether a thread has waited at `breakpoint` since it was set.
    pub fn has_reached(&self, breakpoint: Breakpoint) -> bool {
        self.get_control().reached_breakpoint.load(SeqCst) == breakpoint as i64
    }
}
