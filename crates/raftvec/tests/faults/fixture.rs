//! The directory and the cluster configuration of one test.

use raftvec_faults::FaultClusterConfig;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A cluster under load keeps two cores busy, so the tests run one at a time.
static CLUSTER_SLOTS: Semaphore = Semaphore::const_new(1);

/// Its directory, with the history and the logs, is kept if the test fails.
pub struct Fixture {
    pub config: FaultClusterConfig,
    _slot: SemaphorePermit<'static>,
}

impl Fixture {
    pub async fn create(node_count: usize) -> Self {
        Self {
            _slot: CLUSTER_SLOTS.acquire().await.unwrap(),
            config: FaultClusterConfig {
                binary_path: env!("CARGO_BIN_EXE_raftvec").into(),
                directory: tempfile::TempDir::with_prefix("raftvec-faults-")
                    .unwrap()
                    .keep(),
                node_count,
                environment: Vec::new(),
            },
        }
    }
}

impl Drop for Fixture {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "the history and the logs are in {:?}",
                self.config.directory
            );
        } else {
            std::fs::remove_dir_all(&self.config.directory).unwrap();
        }
    }
}
