//! The response to an I/O failure after which the state of the disk is unknown.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::marker_files::MarkerDirectory;

pub(super) struct FailureHandler {
    markers: Arc<MarkerDirectory>,
    exit_process: Box<dyn Fn() + Send + Sync>,
    has_failed: AtomicBool,
}

impl FailureHandler {
    pub fn new(markers: Arc<MarkerDirectory>, exit_process: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            markers,
            exit_process,
            has_failed: AtomicBool::new(false),
        }
    }

    /// Deletes the markers, so that every group rejoins after the restart, and exits.
    pub fn stop_process(&self, reason: &str) {
        if self.has_failed.swap(true, Ordering::SeqCst) {
            return;
        }
        tracing::error!(reason, "the log failed; deleting the markers and exiting");
        if let Err(error) = self.markers.remove_all_markers() {
            tracing::error!(%error, "cannot delete the markers; delete the runtime directory before restarting");
        }
        (self.exit_process)();
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Ordering::SeqCst)
    }

    /// Treats a panic as a failure: raft-engine panics if it cannot sync its directory.
    pub fn catch_panic(&self, run: impl FnOnce()) {
        if catch_unwind(AssertUnwindSafe(run)).is_err() {
            self.stop_process("a log thread panicked");
        }
    }
}
