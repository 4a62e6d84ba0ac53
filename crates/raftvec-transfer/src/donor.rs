//! The sending side of transfers.

use std::collections::BTreeMap;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_priority::get_late_queries;
use raftvec_snapshot::{Block, Error, Repository, Snapshot};
use raftvec_transport::{Handler, TransportError, decode_message, encode_message};
use tokio::sync::Semaphore;

use crate::BlockingExecutor;
use crate::backlog_throttle::BacklogThrottle;
use crate::lease::LeaseTable;
use crate::protocol::{Offer, OfferRequest, Operation, Request, SnapshotId};

/// Bounds the blocking threads that all receivers of one [`ReadQueue`] together can occupy.
const MAX_CONCURRENT_READS: usize = 16;

/// Serves the snapshots of a node's repositories. It is the node's handler for
/// [`raftvec_transport::Service::Transfer`].
pub struct Donor {
    executor: BlockingExecutor,
    groups: Mutex<BTreeMap<u64, Group>>,
    required_reads: ReadQueue,
    /// Separate, so that no required copy waits behind a throttled optional one.
    optional_reads: ReadQueue,
}

struct ReadQueue {
    permits: Semaphore,
    throttle: BacklogThrottle,
}

impl ReadQueue {
    fn new(is_optional: bool) -> Self {
        Self {
            permits: Semaphore::new(MAX_CONCURRENT_READS),
            throttle: BacklogThrottle::new(is_optional),
        }
    }
}

impl Donor {
    /// Creates a donor without repositories.
    pub fn new(executor: BlockingExecutor) -> Self {
        Self {
            executor,
            groups: Mutex::default(),
            required_reads: ReadQueue::new(false),
            optional_reads: ReadQueue::new(true),
        }
    }

    /// Serves `repository`, replacing any other repository of its Raft group.
    pub fn add_repository(&self, repository: Repository) {
        let leases = LeaseTable::default();
        self.groups
            .lock()
            .insert(repository.group_id(), Group { repository, leases });
    }

    /// Stops serving a Raft group and releases its leases.
    pub fn remove_repository(&self, group_id: u64) {
        self.groups.lock().remove(&group_id);
    }

    async fn serve_read(
        &self,
        queue: &ReadQueue,
        read: impl FnOnce() -> Result<Option<Block>, Error> + Send + 'static,
    ) -> Result<Bytes, TransportError> {
        let encode_block = || match read() {
            Ok(block) => Ok(encode_message(&block)),
            Err(Error::MissingFile { .. } | Error::Damaged { .. }) => {
                Ok(encode_message(&None::<Block>))
            }
            Err(error) => Err(TransportError::Rejected(error.to_string())),
        };
        let _permit = queue.permits.acquire().await;
        let response = self.executor.run(encode_block).await?;
        queue
            .throttle
            .wait_for_admission(response.len(), get_late_queries)
            .await;
        Ok(response)
    }

    fn get_group(&self, cluster_id: u128, group_id: u64) -> Result<Group, TransportError> {
        match self.groups.lock().get(&group_id) {
            Some(group) if group.repository.cluster_id() == cluster_id => Ok(group.clone()),
            _ => Err(TransportError::Rejected(format!(
                "no snapshot repository for cluster_id={cluster_id:032x} and group_id={group_id}"
            ))),
        }
    }
}

#[async_trait]
impl Handler for Donor {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let request: Request = decode_message(&request)?;
        let group = self.get_group(request.cluster_id, request.group_id)?;
        if let Some(id) = request.leased_snapshot {
            group.leases.renew_lease(id);
        }
        let queue = match request.is_optional {
            true => &self.optional_reads,
            false => &self.required_reads,
        };
        match request.operation {
            Operation::Ping => Ok(encode_message(&())),
            Operation::GetOffer(request) => {
                let encode_offer = move || encode_message(&group.offer_snapshot(request));
                Ok(self.executor.run(encode_offer).await)
            }
            Operation::ReadBlock { file, block_index } => {
                self.serve_read(queue, move || {
                    group.repository.read_block(&file, block_index)
                })
                .await
            }
            Operation::ReadBlockPart {
                file,
                block_index,
                range,
            } => {
                self.serve_read(queue, move || {
                    group.repository.read_block_part(&file, block_index, range)
                })
                .await
            }
        }
    }
}

#[derive(Clone)]
struct Group {
    repository: Repository,
    leases: LeaseTable,
}

impl Group {
    fn offer_snapshot(&self, request: OfferRequest) -> Option<Offer> {
        let resumed = request
            .resumed_snapshot
            .and_then(|id| self.find_complete_snapshot(id));
        let snapshot = resumed.or_else(|| self.repository.get_newest_snapshot())?;
        let manifest = snapshot.manifest().clone();
        let snapshot_id = SnapshotId::compute(&manifest);
        self.leases.grant_lease(snapshot_id, snapshot);
        Some(Offer {
            snapshot_id,
            manifest,
        })
    }

    fn find_complete_snapshot(&self, id: SnapshotId) -> Option<Snapshot> {
        let leased = self.leases.get_snapshot(id);
        leased
            .into_iter()
            .chain(self.repository.list_snapshots())
            .find(|snapshot| SnapshotId::compute(snapshot.manifest()) == id)
            .filter(|snapshot| {
                self.repository
                    .list_missing_files(snapshot.manifest())
                    .is_empty()
            })
    }
}
