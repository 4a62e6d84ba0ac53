//! Concurrent download of a set of files.

use std::sync::Arc;

use futures::{StreamExt, future, stream};
use parking_lot::Mutex;
use raftvec_priority::yield_if_due;
use raftvec_resources::get_memory_budget;
use raftvec_snapshot::{Block, Error, FileRef, PartialFile, PreloadedFile, Repository, Result};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::block_memory::BlockMemory;
use crate::donor_pool::DonorPool;
use crate::download_queue::DownloadDemand;
use crate::executor::{TrackedExecutor, join_task};
use crate::plan::{FileQueues, FileRequest, separate_local_files};
use crate::preload_budget::PreloadBudget;
use crate::protocol::DonorClient;
use crate::{Fetcher, Progress};

/// Bounds the open files of one queue.
const MAX_CONCURRENT_FILES: usize = 16;
/// Bounds the blocks of one queue that are requested and not yet written.
const MAX_CONCURRENT_BLOCKS: usize = 32;
/// An fsync of the log waits behind the writes in the disk's queue. This bounds those of all downloads.
pub(crate) const MAX_SYNCING_BYTES: usize = 16 << 20;
/// The least that one fsync counts toward that bound.
const MIN_SYNC_BYTES: usize = 256 << 10;

/// The result of a download in which the local repository did not fail.
#[derive(Default)]
pub(crate) struct DownloadOutcome {
    /// Whether a block is missing that a dead donor may have.
    pub has_lost_donor: bool,
    /// Empty without [`Fetcher::with_preloading`].
    pub preloaded_files: Vec<PreloadedFile>,
}

/// Downloads every block of `queues` that `repository` lacks and a donor supplies.
///
/// A local error stops new requests, and is returned once the outstanding ones have ended. No task
/// then holds a pin, so the caller can remove the files.
pub(crate) async fn download_files(
    fetcher: &Fetcher,
    repository: &Repository,
    clients: Vec<DonorClient>,
    queues: FileQueues,
    read_cpu_cores: f32,
    progress: &Progress,
) -> Result<DownloadOutcome> {
    let lengths = queues.iter().flatten().map(|request| request.file.length);
    progress.begin_download(lengths.fold(0, u64::saturating_add));
    let preload_budget = PreloadBudget::new(
        queues.iter().flatten(),
        get_memory_budget().get_optional_bytes(),
    );
    let download = Arc::new(Download {
        repository: repository.clone(),
        pool: DonorPool::new(clients),
        executor: fetcher.executor.clone(),
        bulk_runtime: fetcher.transport.get_bulk_runtime(),
        sync_permits: fetcher.sync_permits.clone(),
        block_memory: fetcher.block_memory.clone(),
        preload_budget: (preload_budget.filter(|_| fetcher.preloads_files)).map(Arc::new),
        progress: progress.clone(),
        outcome: Mutex::default(),
        first_error: Mutex::default(),
    });
    let _probes = download.pool.spawn_probes();
    let files = queues.iter().flatten().map(|request| request.file);
    let missing_files = files.filter(|file| !repository.has_file(file));
    let demand = DownloadDemand {
        missing_bytes: (missing_files.map(|file| file.length)).fold(0, u64::saturating_add),
        read_cpu_cores: read_cpu_cores.into(),
        is_optional: fetcher.is_optional,
    };
    let queues = separate_local_files(queues, |file| repository.has_file(file));
    let fetches = future::join_all(queues.into_iter().map(|queue| download.fetch_queue(queue)));
    (fetcher.queue.run_download(demand, &download.pool, fetches)).await;
    match download.first_error.lock().take() {
        Some(error) => Err(error),
        None => Ok(std::mem::take(&mut download.outcome.lock())),
    }
}

struct Download {
    repository: Repository,
    pool: Arc<DonorPool>,
    executor: TrackedExecutor,
    bulk_runtime: Handle,
    sync_permits: Arc<Semaphore>,
    block_memory: BlockMemory,
    preload_budget: Option<Arc<PreloadBudget>>,
    progress: Progress,
    outcome: Mutex<DownloadOutcome>,
    first_error: Mutex<Option<Error>>,
}

/// A file whose blocks are being fetched.
struct OpenFile {
    request: FileRequest,
    partial: PartialFile,
    /// Keeps the blocks that wait for an fsync of the file from occupying threads.
    write_lock: tokio::sync::Mutex<()>,
}

impl Download {
    async fn fetch_queue(self: &Arc<Self>, queue: Vec<FileRequest>) {
        let block_permits = Arc::new(Semaphore::new(MAX_CONCURRENT_BLOCKS));
        let fetch_file = |request: FileRequest| {
            let (download, block_permits) = (self.clone(), block_permits.clone());
            // The blocking work of a task runs on the threads of its runtime.
            let task = self.bulk_runtime.spawn(async move {
                let (file, is_derived) = (request.file, request.is_derived);
                download
                    .run_unless_failed(download.fetch_file(request, &block_permits))
                    .await;
                download.preload_file(file, is_derived).await;
            });
            join_task(AbortOnDropHandle::new(task))
        };
        stream::iter(queue)
            .for_each_concurrent(MAX_CONCURRENT_FILES, fetch_file)
            .await;
    }

    async fn run_unless_failed(&self, work: impl Future<Output = Result<()>>) {
        if self.first_error.lock().is_some() {
            return;
        }
        if let Err(error) = work.await {
            self.first_error.lock().get_or_insert(error);
        }
    }

    /// Leaves the file partial if a block is unavailable.
    async fn fetch_file(&self, request: FileRequest, block_permits: &Semaphore) -> Result<()> {
        let (repository, file) = (self.repository.clone(), request.file);
        if self.verify_local_copy(file).await {
            self.progress.add_local_bytes(file.length);
            return Ok(());
        }
        self.pool.wait_until_resumed().await;
        let partial = self
            .executor
            .run(move || repository.open_partial_file(&file))
            .await?;
        let open_file = Arc::new(OpenFile {
            request,
            partial,
            write_lock: Default::default(),
        });
        self.fetch_missing_blocks(&open_file, block_permits).await;
        if !open_file.partial.list_missing_blocks().is_empty() {
            return Ok(());
        }
        let byte_count = open_file.partial.get_unsynced_bytes();
        self.run_sync(byte_count, move || open_file.partial.finish().map(drop))
            .await
    }

    /// Runs `work`, which syncs `byte_count` bytes, once the disk's queue has room for them.
    async fn run_sync(
        &self,
        byte_count: usize,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let permit_count = byte_count.clamp(MIN_SYNC_BYTES, MAX_SYNCING_BYTES) as u32;
        let _permits = self.sync_permits.acquire_many(permit_count).await;
        self.executor.run(work).await
    }

    async fn write_block(&self, open_file: &Arc<OpenFile>, index: u64, block: Block) -> Result<()> {
        let (_guard, file) = (open_file.write_lock.lock().await, open_file.clone());
        let write = move || file.partial.write_block(index, &block);
        if open_file.partial.is_sync_due() {
            (self.run_sync(open_file.partial.get_unsynced_bytes(), write)).await
        } else {
            self.executor.run(write).await
        }
    }

    /// A file that does not fit or fails to load is left to the restore.
    async fn preload_file(&self, file: FileRef, is_derived: bool) {
        let Some(budget) = self.preload_budget.clone() else {
            return;
        };
        let repository = self.repository.clone();
        let preload = move || {
            let _reservation = budget.reserve_file(file, is_derived)?;
            repository.preload_file(&file).ok()
        };
        let result = self.executor.run(preload).await;
        self.outcome.lock().preloaded_files.extend(result);
    }

    /// A damaged copy becomes a partial file, of which only the damaged blocks are fetched.
    async fn verify_local_copy(&self, file: FileRef) -> bool {
        let repository = self.repository.clone();
        self.executor
            .run(move || repository.verify_file(&file).is_ok())
            .await
    }

    async fn fetch_missing_blocks(&self, open_file: &Arc<OpenFile>, block_permits: &Semaphore) {
        let file = open_file.request.file;
        let block_indexes = open_file.partial.list_missing_blocks();
        let missing_bytes: usize = block_indexes
            .iter()
            .map(|&index| file.get_block_length(index))
            .sum();
        self.progress
            .add_local_bytes(file.length - missing_bytes as u64);

        let fetch_block = |block_index| async move {
            let _permit = block_permits.acquire().await;
            self.run_unless_failed(self.fetch_block(open_file, block_index))
                .await;
        };
        stream::iter(block_indexes)
            .for_each_concurrent(MAX_CONCURRENT_BLOCKS, fetch_block)
            .await;
    }

    /// Tries donors until the block is stored or none is left.
    async fn fetch_block(&self, open_file: &Arc<OpenFile>, block_index: u64) -> Result<()> {
        let file = open_file.request.file;
        let mut donor_indexes = open_file.request.donor_indexes.clone();
        while let Some(permit) = self.pool.acquire_permit(&donor_indexes).await {
            let donor_index = permit.donor_index;
            let read = permit.read_block(file, block_index, &self.block_memory);
            let Ok(response) = read.await else {
                continue;
            };
            if let Some(block) = response {
                // This thread also receives and decrypts the responses.
                yield_if_due();
                match self.write_block(open_file, block_index, block).await {
                    Ok(()) => {
                        self.progress
                            .add_transferred_bytes(file.get_block_length(block_index) as u64);
                        return Ok(());
                    }
                    Err(error @ Error::Damaged { .. }) => {
                        tracing::warn!(donor_index, %error, "received an invalid block");
                    }
                    Err(error) => return Err(error),
                }
            }
            donor_indexes.retain(|&index| index != donor_index);
        }
        self.outcome.lock().has_lost_donor |= !donor_indexes.is_empty();
        Ok(())
    }
}
