//! Runs a node's transfers to or from buckets on background threads.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::{Error, Result};
use raftvec_backup::{Bucket, BucketUrl, TRANSFER_MEMORY_BYTES};
use raftvec_priority::{ThreadPriority, lower_thread_priority};
use raftvec_resources::Reservation;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::backup::runtime_thread::spawn_runtime_thread;
use crate::ingress::stream_admission::wait_for_memory;

/// Each is one connection, which S3 serves at up to about 90 MB/s.
const CONCURRENT_TRANSFER_COUNT: usize = 4;
/// Each keeps its temporary credentials. It exceeds the number of continuous backups.
const MAX_OPEN_BUCKET_COUNT: usize = 128;
/// An upload then fails, so that its backup reports the cause and tries another replica.
const UPLOAD_MEMORY_TIMEOUT: Duration = Duration::from_secs(15);
const UPLOAD_THREAD_NAME: &str = "backup-upload";

pub struct BucketTransfers {
    /// `None` until the first upload.
    runtime: Mutex<Option<Handle>>,
    permits: Semaphore,
    memory_timeout: Duration,
    buckets: Mutex<VecDeque<Bucket>>,
}

impl BucketTransfers {
    /// Downloads add a replica, so they share `bulk_runtime` with those from peers.
    pub fn create_for_downloads(bulk_runtime: Handle) -> Arc<Self> {
        Self::new(Some(bulk_runtime), Duration::MAX)
    }

    /// Uploads can wait, so they have their own threads, with the smallest share of a saturated node.
    pub fn create_for_uploads() -> Arc<Self> {
        Self::new(None, UPLOAD_MEMORY_TIMEOUT)
    }

    fn new(runtime: Option<Handle>, memory_timeout: Duration) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.into(),
            permits: Semaphore::new(CONCURRENT_TRANSFER_COUNT),
            memory_timeout,
            buckets: Mutex::default(),
        })
    }

    /// Waits for a permit and for memory, and then runs `transfer`. Dropping the future cancels it.
    pub async fn run_transfer<F: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        url: BucketUrl,
        transfer: impl FnOnce(Bucket) -> F + Send + 'static,
    ) -> Result<()> {
        let transfers = self.clone();
        let run_with_permit = async move |bucket| {
            let _permit = transfers.permits.acquire().await;
            let _reservation =
                reserve_backup_memory(TRANSFER_MEMORY_BYTES, transfers.memory_timeout).await?;
            transfer(bucket).await
        };
        self.run_request(url, run_with_permit).await
    }

    /// Runs `request`, which moves no data. Dropping the future cancels it.
    pub async fn run_request<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        self: &Arc<Self>,
        url: BucketUrl,
        request: impl FnOnce(Bucket) -> F + Send + 'static,
    ) -> Result<T> {
        let transfers = self.clone();
        let runtime = (self.get_runtime()).map_err(|error| {
            Error::unavailable(format!("cannot start the upload thread: {error}"))
        })?;
        let task = runtime.spawn(async move { request(transfers.open_bucket(url)?).await });
        let result = AbortOnDropHandle::new(task).await;
        result.map_err(|_| Error::unavailable("the node is stopping"))?
    }

    fn get_runtime(&self) -> io::Result<Handle> {
        let mut handle = self.runtime.lock();
        if let Some(handle) = &*handle {
            return Ok(handle.clone());
        }
        let lower_priority = || lower_thread_priority(ThreadPriority::Lowest);
        let new_handle = spawn_runtime_thread(
            Builder::new_current_thread()
                .thread_name(UPLOAD_THREAD_NAME)
                .on_thread_start(lower_priority),
            std::future::pending,
        )?;
        Ok(handle.insert(new_handle).clone())
    }

    fn open_bucket(&self, url: BucketUrl) -> Result<Bucket> {
        let mut buckets = self.buckets.lock();
        if let Some(bucket) = buckets.iter().find(|bucket| *bucket.get_url() == url) {
            return Ok(bucket.clone());
        }
        let bucket = Bucket::open(url)?;
        buckets.push_front(bucket.clone());
        buckets.truncate(MAX_OPEN_BUCKET_COUNT);
        Ok(bucket)
    }
}

/// Reserves `byte_count` as soon as it fits, or fails with `OVERLOADED` after `timeout`.
pub async fn reserve_backup_memory(
    byte_count: usize,
    timeout: Duration,
) -> Result<Reservation<'static>> {
    (tokio::time::timeout(timeout, wait_for_memory(byte_count)).await).map_err(|_| {
        Error::overloaded(format!(
            "the node has lacked {byte_count} bytes of memory for {timeout:?}"
        ))
    })
}
