//! The receiving side of transfers.

use std::collections::BTreeSet;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use raftvec_snapshot::{FileRef, Manifest, Repository, Snapshot};
use raftvec_transport::Transport;
use tokio::sync::Semaphore;
use tokio_util::task::TaskTracker;

use crate::block_memory::BlockMemory;
use crate::download::{MAX_SYNCING_BYTES, download_files};
use crate::download_queue::DownloadQueue;
use crate::executor::TrackedExecutor;
use crate::file_source::{FileSource, SourceLink, fetch_from_source};
use crate::pacer::Pacer;
use crate::plan::{OfferCriteria, Offers, plan_files, plan_snapshot};
use crate::protocol::{DonorClient, OfferRequest, SnapshotId};
use crate::{BlockingExecutor, Progress, TransferError, UploadPacer};

/// How long other donors may take to answer once an acceptable offer has arrived.
const OFFER_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// Downloads per [`Fetcher::fetch_snapshot`] call, each of which starts with new offers.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Decides whether an offered snapshot may be downloaded.
pub type SnapshotFilter = Arc<dyn Fn(&Manifest) -> BoxFuture<'static, bool> + Send + Sync>;

/// Fetches snapshots and files from the [`crate::Donor`]s of other nodes.
///
/// Its futures are cancel-safe: dropping one stops its requests and keeps the stored blocks.
#[derive(Clone)]
pub struct Fetcher {
    pub(crate) transport: Arc<dyn Transport>,
    pub(crate) executor: TrackedExecutor,
    pub(crate) preloads_files: bool,
    pub(crate) is_optional: bool,
    pub(crate) queue: Arc<DownloadQueue>,
    /// One for each byte that the node's downloads may be syncing.
    pub(crate) sync_permits: Arc<Semaphore>,
    /// The blocks of all downloads, from their first request until they are written.
    pub(crate) block_memory: BlockMemory,
    pacer: Arc<Pacer>,
    file_source: Option<Arc<dyn FileSource>>,
    snapshot_filter: Option<SnapshotFilter>,
}

impl Fetcher {
    /// Creates a fetcher.
    pub fn new(transport: Arc<dyn Transport>, executor: BlockingExecutor) -> Self {
        Self {
            transport,
            executor: TrackedExecutor {
                executor,
                token: None,
            },
            preloads_files: false,
            is_optional: false,
            queue: Arc::default(),
            sync_permits: Arc::new(Semaphore::new(MAX_SYNCING_BYTES)),
            block_memory: BlockMemory::default(),
            pacer: Arc::new(Pacer::new(None)),
            file_source: None,
            snapshot_filter: None,
        }
    }

    /// Makes `tracker` wait for this fetcher and for its file operations, which continue after a
    /// cancellation.
    pub fn with_task_tracker(mut self, tracker: &TaskTracker) -> Self {
        self.executor.token = Some(tracker.token());
        self
    }

    /// Limits the sum of all paced transfers, in addition to the pacing by queueing delay.
    pub fn with_rate_limit(mut self, max_bytes_per_s: Option<NonZeroU64>) -> Self {
        self.pacer = Arc::new(Pacer::new(max_bytes_per_s));
        self
    }

    /// Replaces the process's memory limit, of which received blocks take a share.
    pub fn with_memory_limit(mut self, limit_bytes: u64) -> Self {
        self.block_memory = BlockMemory::new(limit_bytes);
        self
    }

    /// Makes [`Self::fetch_snapshot`] load each file as soon as it is complete, if it fits. Its result
    /// then keeps them in memory for the restore, so no other state should be loaded.
    pub fn with_preloading(mut self, preloads_files: bool) -> Self {
        self.preloads_files = preloads_files;
        self
    }

    /// Sets whether the copy is for a group that lacks no voter. It then follows the
    /// node's other downloads, and gets less from a donor whose queries are late.
    pub fn with_optional_copy(mut self, is_optional: bool) -> Self {
        self.is_optional = is_optional;
        self
    }

    /// Makes [`Self::fetch_snapshot`] ask `source` first, unless it resumes a download.
    pub fn with_file_source(mut self, source: Option<Arc<dyn FileSource>>) -> Self {
        self.file_source = source;
        self
    }

    /// Makes [`Self::fetch_snapshot`] ignore the snapshots that `filter` refuses.
    pub fn with_snapshot_filter(mut self, filter: SnapshotFilter) -> Self {
        self.snapshot_filter = Some(filter);
        self
    }

    /// Downloads a snapshot at or after `minimum_index` from the addresses in `donors`.
    ///
    /// The result is complete and pinned, but not published. It lacks the derived files that no
    /// donor could supply. After an error, a cancellation or a restart, another call resumes the
    /// download, except that a full disk discards it. Calls for one repository must not overlap.
    pub async fn fetch_snapshot(
        &self,
        repository: &Repository,
        donors: &[String],
        minimum_index: u64,
        progress: &Progress,
    ) -> Result<Snapshot, TransferError> {
        if let Some(source) = &self.file_source
            && repository.get_download().is_none()
        {
            self.prefetch_offer(&**source, repository, donors, minimum_index, progress)
                .await?;
        }
        let criteria = OfferCriteria {
            minimum_index,
            resumed_snapshot: repository
                .get_download()
                .filter(|download| download.manifest().last_applied_index >= minimum_index)
                .map(|download| SnapshotId::compute(download.manifest())),
            failed_snapshots: BTreeSet::new(),
        };
        let result = self
            .fetch_best_offer(repository, donors, criteria, progress)
            .await;
        if matches!(&result, Err(TransferError::Repository(error)) if error.is_disk_full()) {
            let repository = repository.clone();
            self.executor
                .run(move || repository.abandon_download())
                .await?;
        }
        result
    }

    /// The offer's lease may expire meanwhile. A later offer has most of the same files.
    async fn prefetch_offer(
        &self,
        source: &dyn FileSource,
        repository: &Repository,
        donors: &[String],
        minimum_index: u64,
        progress: &Progress,
    ) -> Result<(), TransferError> {
        let criteria = OfferCriteria {
            minimum_index,
            resumed_snapshot: None,
            failed_snapshots: BTreeSet::new(),
        };
        let mut clients = self.create_clients(repository, donors);
        let offers = collect_offers(&mut clients, &criteria, self.snapshot_filter.as_ref()).await;
        let (Some(offer), Some(&donor_index)) =
            (criteria.choose_offer(&offers), offers.keys().next())
        else {
            return Err(TransferError::NoSnapshot { minimum_index });
        };
        let (target, manifest) = (repository.clone(), offer.manifest.clone());
        self.executor
            .run(move || target.begin_download(manifest))
            .await?;
        let link = SourceLink {
            pacer: UploadPacer::start(clients.swap_remove(donor_index)),
            progress: progress.clone(),
        };
        fetch_from_source(source, repository, &offer.manifest, link).await;
        Ok(())
    }

    async fn fetch_best_offer(
        &self,
        repository: &Repository,
        donors: &[String],
        mut criteria: OfferCriteria,
        progress: &Progress,
    ) -> Result<Snapshot, TransferError> {
        let mut result = Err(TransferError::NoSnapshot {
            minimum_index: criteria.minimum_index,
        });
        for _ in 0..MAX_ATTEMPT_COUNT {
            let mut clients = self.create_clients(repository, donors);
            let offers =
                collect_offers(&mut clients, &criteria, self.snapshot_filter.as_ref()).await;
            let Some(offer) = criteria.choose_offer(&offers) else {
                break;
            };
            let (target, manifest) = (repository.clone(), offer.manifest.clone());
            let snapshot = self
                .executor
                .run(move || target.begin_download(manifest))
                .await?;
            let queues = plan_snapshot(&offer.manifest, &offers, donors.len());
            let read_cpu_cores = offers.values().map(|offer| offer.read_cpu_cores).sum();
            let outcome =
                download_files(self, repository, clients, queues, read_cpu_cores, progress).await?;
            result = match repository.list_missing_files(&offer.manifest).first() {
                Some(&file) => result.or(Err(TransferError::FileUnavailable { file })),
                // The snapshot is usable, but fetching another donor's derived files is much
                // cheaper than recomputing the lost ones.
                None if outcome.has_lost_donor => Ok(snapshot),
                None => return Ok(snapshot.with_preloaded_files(outcome.preloaded_files)),
            };
            criteria.failed_snapshots.insert(offer.snapshot_id);
            criteria.resumed_snapshot = Some(offer.snapshot_id);
        }
        result
    }

    /// Downloads the missing or damaged blocks of `files` from the addresses in `donors`.
    ///
    /// An unavailable file does not stop the others. The caller must keep the files pinned, as a
    /// published manifest does.
    pub async fn fetch_files(
        &self,
        repository: &Repository,
        donors: &[String],
        files: &[FileRef],
        progress: &Progress,
    ) -> Result<(), TransferError> {
        let clients = self.create_clients(repository, donors);
        let queues = plan_files(files, donors.len());
        download_files(self, repository, clients, queues, 0.0, progress).await?;
        match files.iter().find(|file| !repository.has_file(file)) {
            Some(&file) => Err(TransferError::FileUnavailable { file }),
            None => Ok(()),
        }
    }

    /// Starts pacing the data that this node sends to a group's replica at `address`.
    pub fn start_upload_pacer(
        &self,
        address: &str,
        cluster_id: u128,
        group_id: u64,
    ) -> UploadPacer {
        UploadPacer::start(self.create_client(address, cluster_id, group_id))
    }

    fn create_clients(&self, repository: &Repository, donors: &[String]) -> Vec<DonorClient> {
        let (cluster_id, group_id) = (repository.cluster_id(), repository.group_id());
        donors
            .iter()
            .map(|address| self.create_client(address, cluster_id, group_id))
            .collect()
    }

    fn create_client(&self, address: &str, cluster_id: u128, group_id: u64) -> DonorClient {
        DonorClient {
            transport: self.transport.clone(),
            address: address.to_owned(),
            path: self.pacer.get_path(address),
            cluster_id,
            group_id,
            leased_snapshot: None,
            is_optional: self.is_optional,
        }
    }
}

/// Asks all donors for an offer, and makes each client renew the lease of its donor's offer.
async fn collect_offers(
    clients: &mut [DonorClient],
    criteria: &OfferCriteria,
    filter: Option<&SnapshotFilter>,
) -> Offers {
    let request = OfferRequest {
        resumed_snapshot: criteria.resumed_snapshot,
    };
    let calls = FuturesUnordered::new();
    for (donor_index, client) in clients.iter_mut().enumerate() {
        calls.push(async move {
            let offer = client.get_offer(request).await.ok()??;
            // An earlier snapshot is never chosen, but shows which files its donor has.
            if let Some(filter) = filter
                && offer.manifest.last_applied_index >= criteria.minimum_index
                && !filter(&offer.manifest).await
            {
                return None;
            }
            client.leased_snapshot = Some(offer.snapshot_id);
            Some((donor_index, offer))
        });
    }
    let mut responses = calls.filter_map(future::ready);
    let mut offers = Offers::new();
    while criteria.choose_offer(&offers).is_none()
        && let Some((donor_index, offer)) = responses.next().await
    {
        offers.insert(donor_index, offer);
    }
    let late_responses = responses.take_until(tokio::time::sleep(OFFER_GRACE_PERIOD));
    offers.extend(late_responses.collect::<Vec<_>>().await);
    offers
}
