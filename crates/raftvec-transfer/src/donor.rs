//! The sending side of transfers.

use std::collections::BTreeMap;
use std::num::NonZeroU64;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_priority::{are_queries_late, yield_if_due};
use raftvec_resources::{attach_guard, get_core_count};
use raftvec_snapshot::{Block, Error, Repository, Snapshot};
use raftvec_transport::{Handler, TransportError, decode_message, encode_message};
use tokio::sync::Semaphore;

use crate::BlockingExecutor;
use crate::block_memory::BlockMemory;
use crate::lease::LeaseTable;
use crate::protocol::{Offer, OfferRequest, Operation, Request, SnapshotId};
use crate::rate_limit::RateLimit;

/// Bounds the blocking threads that all receivers of one [`ReadQueue`] together can occupy.
const MAX_CONCURRENT_READS: usize = 16;
/// The rate for each core while queries are late. It takes about 3% of the cores. Thread priorities
/// alone cannot bound the cost of sending, part of which is the hypervisor's (journal 1700).
const BUSY_BYTES_PER_CORE_S: u64 = 40_000_000;
/// The same for copies that replace no missing voter. A read replica ends an overload too.
const OPTIONAL_BUSY_BYTES_PER_CORE_S: u64 = 20_000_000;

/// Serves the snapshots of a node's repositories. It is the node's handler for
/// [`raftvec_transport::Service::Transfer`].
pub struct Donor {
    executor: BlockingExecutor,
    groups: Mutex<BTreeMap<u64, Group>>,
    required_reads: ReadQueue,
    /// Separate, so that no required copy waits behind a throttled optional one.
    optional_reads: ReadQueue,
    are_queries_late: fn() -> bool,
}

struct ReadQueue {
    permits: Semaphore,
    /// The responses for all receivers, until the transport has written them to its sockets.
    block_memory: BlockMemory,
    busy_rate_limit: RateLimit,
}

impl ReadQueue {
    fn new(busy_bytes_per_core_s: u64) -> Self {
        let bytes_per_s = NonZeroU64::new(busy_bytes_per_core_s * get_core_count() as u64);
        Self {
            permits: Semaphore::new(MAX_CONCURRENT_READS),
            block_memory: BlockMemory::default(),
            busy_rate_limit: RateLimit::new(bytes_per_s.expect("both factors are positive")),
        }
    }
}

impl Donor {
    /// Creates a donor without repositories.
    pub fn new(executor: BlockingExecutor) -> Self {
        Self {
            executor,
            groups: Mutex::default(),
            required_reads: ReadQueue::new(BUSY_BYTES_PER_CORE_S),
            optional_reads: ReadQueue::new(OPTIONAL_BUSY_BYTES_PER_CORE_S),
            are_queries_late,
        }
    }

    /// Replaces the process's own signal that queries wait too long for a core.
    pub fn with_lateness_signal(mut self, are_queries_late: fn() -> bool) -> Self {
        self.are_queries_late = are_queries_late;
        self
    }

    /// Replaces the process's memory limit, of which unsent blocks take a share.
    pub fn with_memory_limit(mut self, limit_bytes: u64) -> Self {
        for queue in [&mut self.required_reads, &mut self.optional_reads] {
            queue.block_memory = BlockMemory::new(limit_bytes);
        }
        self
    }

    /// Serves `repository`, replacing any other repository of its Raft group.
    pub fn add_repository(&self, repository: Repository) {
        let group = Group {
            repository,
            leases: LeaseTable::default(),
            read_cpu_cores: 0.0,
        };
        self.groups
            .lock()
            .insert(group.repository.group_id(), group);
    }

    /// Sets the CPU that a group's reads take on this node. Receivers fetch busy groups first.
    pub fn set_read_load(&self, group_id: u64, cpu_cores: f32) {
        if let Some(group) = self.groups.lock().get_mut(&group_id) {
            group.read_cpu_cores = cpu_cores;
        }
    }

    /// Stops serving a Raft group and releases its leases.
    pub fn remove_repository(&self, group_id: u64) {
        self.groups.lock().remove(&group_id);
    }

    async fn serve_read(
        &self,
        queue: &ReadQueue,
        byte_count: usize,
        read: impl FnOnce() -> Result<Option<Block>, Error> + Send + 'static,
    ) -> Result<Bytes, TransportError> {
        let encode_block = || match read() {
            Ok(block) => Ok(encode_message(&block)),
            Err(Error::MissingFile { .. } | Error::Damaged { .. }) => {
                Ok(encode_message(&None::<Block>))
            }
            Err(error) => Err(TransportError::Rejected(error.to_string())),
        };
        let memory_permit = queue.block_memory.reserve_bytes(byte_count).await;
        let _permit = queue.permits.acquire().await;
        let response = self.executor.run(encode_block).await?;
        if (self.are_queries_late)() {
            queue.busy_rate_limit.acquire_bytes(response.len()).await;
        }
        // This thread also encrypts and sends the responses.
        yield_if_due();
        Ok(attach_guard(response, memory_permit))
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
                self.serve_read(queue, file.get_block_length(block_index), move || {
                    group.repository.read_block(&file, block_index)
                })
                .await
            }
            Operation::ReadBlockPart {
                file,
                block_index,
                range,
            } => {
                self.serve_read(queue, range.len(), move || {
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
    read_cpu_cores: f32,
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
            read_cpu_cores: self.read_cpu_cores,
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
