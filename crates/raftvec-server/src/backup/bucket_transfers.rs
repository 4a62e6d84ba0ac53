//! Runs a node's transfers to and from buckets on its low-priority threads.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use raftvec_api::{Error, Result};
use raftvec_backup::{Bucket, BucketUrl, TRANSFER_MEMORY_BYTES};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::ingress::stream_admission::wait_for_memory;

/// Each is one connection, which S3 serves at up to about 90 MB/s.
const CONCURRENT_TRANSFER_COUNT: usize = 4;
/// Each bucket's client has its own connections and root certificates.
const MAX_OPEN_BUCKET_COUNT: usize = 16;

pub struct BucketTransfers {
    runtime: Handle,
    permits: Semaphore,
    buckets: Mutex<VecDeque<Bucket>>,
}

impl BucketTransfers {
    pub fn new(runtime: Handle) -> Arc<Self> {
        Arc::new(Self {
            runtime,
            permits: Semaphore::new(CONCURRENT_TRANSFER_COUNT),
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
            let _reservation = wait_for_memory(TRANSFER_MEMORY_BYTES).await;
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
        let task = self
            .runtime
            .spawn(async move { request(transfers.open_bucket(url)?).await });
        let result = AbortOnDropHandle::new(task).await;
        result.map_err(|_| Error::unavailable("the node is stopping"))?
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
