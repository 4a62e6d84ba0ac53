//! Progress of a fetch.

use std::sync::Arc;

use parking_lot::Mutex;

/// Counters that a fetch updates while other tasks read them. Clones share the counters.
#[derive(Clone, Debug, Default)]
pub struct Progress(Arc<Mutex<ProgressReport>>);

/// The values of a [`Progress`] at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProgressReport {
    /// Summed length of the files being fetched.
    pub total_bytes: u64,
    /// The part of `total_bytes` that is stored locally, including what was there before.
    pub completed_bytes: u64,
    /// Bytes received and stored, summed over all fetches that used these counters.
    pub transferred_bytes: u64,
}

impl Progress {
    /// Returns the current values.
    pub fn get_report(&self) -> ProgressReport {
        *self.0.lock()
    }

    pub(crate) fn begin_download(&self, total_bytes: u64) {
        let mut report = self.0.lock();
        report.total_bytes = total_bytes;
        report.completed_bytes = 0;
    }

    pub(crate) fn add_local_bytes(&self, byte_count: u64) {
        self.0.lock().completed_bytes += byte_count;
    }

    pub(crate) fn add_transferred_bytes(&self, byte_count: u64) {
        let mut report = self.0.lock();
        report.completed_bytes += byte_count;
        report.transferred_bytes += byte_count;
    }
}
