//! The steps by which a replica produces its snapshot for a backup.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use raftvec_api::{
    CLUSTER_VERSION_3, CaptureRequest, CaptureResponse, Error, Result, ShardSnapshot,
    create_old_program_error,
};
use raftvec_backup::messages::encode_snapshot;
use raftvec_replication::{ReadConsistency, SnapshotReservation};
use raftvec_snapshot::{Repository, Snapshot};
use tokio::time::{Instant, sleep};
use tonic::{Status, Streaming};

use crate::{ClusterNode, ShardReplica};

/// Time that a replica gets to apply the acknowledged writes before another one is tried.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// A reservation prevents other saves, so a caller that sends no request loses it. The limit covers
/// the caller's wait for the saves in progress on other shards.
const RESERVATION_TIMEOUT: Duration = Duration::from_mins(15);
/// A save can take minutes, so it is given up only while the node's disk is stalled for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const STALL_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct BackupCapture {
    cluster: ClusterNode,
    shard: Arc<ShardReplica>,
    reservation: SnapshotReservation,
}

impl BackupCapture {
    /// Waits for the replica's save in progress.
    pub async fn reserve(cluster: ClusterNode, shard: Arc<ShardReplica>) -> Result<Self> {
        let reservation = wait_for_disk(&cluster, shard.replica.reserve_snapshot()).await?;
        Ok(Self {
            reservation: reservation.map_err(create_unavailable_error)?,
            cluster,
            shard,
        })
    }

    /// Answers each request with a new capture, until one asks to save the last.
    pub fn answer_requests(
        self,
        requests: Streaming<CaptureRequest>,
    ) -> BoxStream<'static, tonic::Result<CaptureResponse>> {
        let responses = stream::try_unfold(Some((self, requests)), async |state| {
            let Some((mut capture, mut requests)) = state else {
                return Ok(None);
            };
            let request = tokio::time::timeout(RESERVATION_TIMEOUT, requests.message()).await;
            let request = request.map_err(|_| {
                Error::unavailable(format!("no request arrived for {RESERVATION_TIMEOUT:?}"))
            })?;
            Ok::<_, Status>(match request? {
                None => None,
                Some(request) if request.save => {
                    capture.check_caller(&request)?;
                    let responses = capture.save().await?.map(|snapshot| CaptureResponse {
                        snapshot: Some(snapshot),
                        ..CaptureResponse::default()
                    });
                    Some((responses.boxed(), None))
                }
                Some(_) => {
                    let response = CaptureResponse {
                        log_index: capture.capture_state().await?,
                        snapshot: None,
                    };
                    Some((stream::iter([response]).boxed(), Some((capture, requests))))
                }
            })
        });
        responses.map_ok(|part| part.map(Ok)).try_flatten().boxed()
    }

    /// Refuses a command that could omit shards, or that would report the snapshot as damaged.
    fn check_caller(&self, request: &CaptureRequest) -> Result<()> {
        if !request.verifies_shard_count {
            let evidence = "verifies_shard_count is false";
            return Err(create_old_program_error("`raftvec backup`", evidence));
        }
        let caller_version = request.max_cluster_version.max(CLUSTER_VERSION_3);
        let shard_version = self.shard.machine.shard.get_format_version();
        if caller_version < shard_version {
            return Err(Error::failed_precondition(format!(
                "the shard has cluster version {shard_version}, and this `raftvec backup` reads at \
                 most version {caller_version}; use that of release {}",
                env!("CARGO_PKG_VERSION")
            )));
        }
        Ok(())
    }

    /// Captures a state that has every entry committed before the call, and returns its log index.
    async fn capture_state(&mut self) -> Result<u64> {
        let replica = &self.shard.replica;
        let catch_up = replica.wait_for_read(ReadConsistency::Linearizable, CATCH_UP_TIMEOUT);
        let _permit = catch_up.await.map_err(create_unavailable_error)?;
        crate::resharding::wait_for_override_recovery(&self.shard).await?;
        let log_index = self.reservation.capture_state().await;
        log_index.map_err(create_unavailable_error)
    }

    /// Saves the last capture. The stream has its manifest, never ends, and pins its files.
    async fn save(mut self) -> Result<BoxStream<'static, ShardSnapshot>> {
        let repository = get_repository(&self.shard)?;
        let log_index = wait_for_disk(&self.cluster, self.reservation.save_capture()).await?;
        let log_index = log_index.map_err(create_unavailable_error)?;
        let is_saved = |snapshot: &Snapshot| snapshot.manifest().last_applied_index == log_index;
        let snapshot = repository.get_newest_snapshot().filter(is_saved);
        let snapshot = snapshot.ok_or_else(|| {
            Error::unavailable(format!("snapshot {log_index} is damaged or was replaced"))
        })?;
        let mut manifest = snapshot.manifest().clone();
        let files = &mut manifest.contents.files;
        files.retain(|entry| !entry.is_derived || repository.has_file(&entry.file));
        let message = encode_snapshot(&self.shard.collection.uuid, &manifest);
        let pin = stream::pending().inspect(move |_| _ = snapshot.manifest());
        Ok(stream::iter([message]).chain(pin).boxed())
    }
}

/// Fails if the disk hangs during `operation`, so that the backup tries another replica.
async fn wait_for_disk<T>(cluster: &ClusterNode, operation: impl Future<Output = T>) -> Result<T> {
    let wait_for_stall = async {
        let mut deadline = Instant::now() + STALL_TIMEOUT;
        while Instant::now() < deadline {
            sleep(STALL_POLL_INTERVAL).await;
            if !cluster.is_disk_stalled() {
                deadline = Instant::now() + STALL_TIMEOUT;
            }
        }
    };
    tokio::select! {
        biased;
        output = operation => Ok(output),
        () = wait_for_stall => Err(Error::unavailable(format!("the node's disk has been stalled for {STALL_TIMEOUT:?}"))),
    }
}

pub fn get_repository(shard: &ShardReplica) -> Result<Repository> {
    let repository = shard.replica.get_repository();
    repository.ok_or_else(|| Error::unavailable("the replica is starting"))
}

fn create_unavailable_error(error: impl ToString) -> Error {
    Error::unavailable(error.to_string())
}
