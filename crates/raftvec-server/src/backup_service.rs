//! The gRPC `Backup` service.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use futures::stream::{self, BoxStream, StreamExt};
use raftvec_api::backup_server::Backup;
use raftvec_api::{
    Error, FileRange, FinishRestoreResponse, RestoreState, Result, ShardRoute, ShardSnapshot,
    WriteRangeResponse,
};
use raftvec_auth::Action;
use raftvec_backup::messages::{
    access_repository, decode_manifest, encode_file_id, encode_snapshot, read_range, write_range,
};
use raftvec_replication::{ReadConsistency, Seed};
use raftvec_snapshot::{Manifest, Repository, Snapshot};
use raftvec_store::{ShardConfig, adopt_snapshot};
use tonic::Request;

use crate::admin_service::{GrpcResult, authorize_request};
use crate::{ClusterNode, ShardReplica};

/// Time that a replica gets to apply the acknowledged writes before another one is tried.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

pub struct BackupService {
    pub cluster: ClusterNode,
}

#[async_trait]
impl Backup for BackupService {
    type PinSnapshotStream = BoxStream<'static, tonic::Result<ShardSnapshot>>;

    async fn pin_snapshot(
        &self,
        request: Request<ShardRoute>,
    ) -> GrpcResult<Self::PinSnapshotStream> {
        let shard = self.find_serving_shard(&authorize_request(request, Action::Administer)?)?;
        let repository = get_repository(&shard)?;
        let snapshot = save_current_snapshot(&shard, &repository).await?;
        let mut manifest = snapshot.manifest().clone();
        let files = &mut manifest.contents.files;
        files.retain(|entry| !entry.is_derived || repository.has_file(&entry.file));
        // The stream never ends, and owns the pin until the caller closes it or disconnects.
        let pin = stream::pending().inspect(move |_| _ = snapshot.manifest());
        let message = encode_snapshot(&shard.collection.uuid, &manifest);
        Ok(stream::iter([Ok(message)]).chain(pin).boxed().into())
    }

    async fn read_range(&self, request: Request<FileRange>) -> GrpcResult<FileRange> {
        let range = authorize_request(request, Action::Administer)?;
        let shard = self.find_serving_shard(require_route(&range.route)?)?;
        Ok(read_range(&get_repository(&shard)?, range).await?.into())
    }

    async fn begin_restore(&self, request: Request<ShardSnapshot>) -> GrpcResult<RestoreState> {
        let snapshot = &authorize_request(request, Action::Administer)?;
        let Some(shard) = self.find_unstarted_shard(&snapshot.route)? else {
            return Ok(RestoreState {
                finished: true,
                missing_files: Vec::new(),
            }
            .into());
        };
        let repository = get_repository(&shard)?;
        let manifest = Manifest {
            cluster_id: repository.cluster_id(),
            group_id: repository.group_id(),
            ..decode_manifest(snapshot)?
        };
        let files = manifest.list_distinct_files().into_iter();
        // A download keeps the received files across a restart.
        access_repository(&repository, |repository| {
            repository.begin_download(manifest)
        })
        .await?;
        Ok(RestoreState {
            finished: false,
            missing_files: files
                .filter(|entry| !repository.has_file(&entry.file))
                .map(|entry| encode_file_id(entry.file))
                .collect(),
        }
        .into())
    }

    async fn write_range(&self, request: Request<FileRange>) -> GrpcResult<WriteRangeResponse> {
        let range = authorize_request(request, Action::Administer)?;
        if let Some(shard) = self.find_unstarted_shard(&range.route)? {
            write_range(&get_repository(&shard)?, range).await?;
        }
        Ok(WriteRangeResponse {}.into())
    }

    async fn finish_restore(
        &self,
        request: Request<ShardSnapshot>,
    ) -> GrpcResult<FinishRestoreResponse> {
        let snapshot = authorize_request(request, Action::Administer)?;
        if let Some(shard) = self.find_unstarted_shard(&snapshot.route)? {
            shard
                .replica
                .offer_seed(create_seed(&shard, snapshot).await?);
        }
        Ok(FinishRestoreResponse {}.into())
    }
}

impl BackupService {
    fn find_serving_shard(&self, route: &ShardRoute) -> Result<Arc<ShardReplica>> {
        self.cluster
            .get_replica(&route.collection_uuid, route.shard_index)
    }

    /// Returns the replica if it waits for the snapshot of a restore, and `None` if it has started.
    fn find_unstarted_shard(
        &self,
        route: &Option<ShardRoute>,
    ) -> Result<Option<Arc<ShardReplica>>> {
        let route = require_route(route)?;
        let shard = self
            .cluster
            .get_restore_target(&route.collection_uuid, route.shard_index)?;
        Ok(shard.filter(|shard| shard.replica.needs_seed()))
    }
}

fn require_route(route: &Option<ShardRoute>) -> Result<&ShardRoute> {
    let route = route.as_ref();
    route.ok_or_else(|| Error::invalid_argument("route is missing"))
}

fn get_repository(shard: &ShardReplica) -> Result<Repository> {
    let repository = shard.replica.get_repository();
    repository.ok_or_else(|| Error::unavailable("the replica is starting"))
}

async fn save_current_snapshot(shard: &ShardReplica, repository: &Repository) -> Result<Snapshot> {
    let replica = &shard.replica;
    let catch_up = replica.wait_for_read(ReadConsistency::Linearizable, CATCH_UP_TIMEOUT);
    catch_up
        .await
        .map(drop)
        .map_err(|error| Error::unavailable(error.to_string()))?;
    let log_index = replica
        .save_snapshot()
        .await
        .map_err(|error| Error::unavailable(error.to_string()))?;
    repository
        .get_newest_snapshot()
        .filter(|snapshot| snapshot.manifest().last_applied_index >= log_index)
        .ok_or_else(|| Error::unavailable(format!("snapshot {log_index} is damaged")))
}

async fn create_seed(shard: &ShardReplica, snapshot: ShardSnapshot) -> Result<Seed> {
    let manifest = decode_manifest(&snapshot)?;
    let spec = shard.collection.spec.clone().unwrap_or_default();
    let config = ShardConfig::new(&shard.collection.uuid, spec, shard.shard_index);
    let log_index = select_first_log_index(&manifest);
    let (contents, handles) = access_repository(&get_repository(shard)?, move |repository| {
        let source_uuid = &snapshot.source_collection_uuid;
        adopt_snapshot(config, source_uuid, repository, &manifest, log_index)
    })
    .await?;
    Ok(Seed {
        log_index,
        contents,
        handles,
    })
}

/// Versions are log indexes, and clients may hold versions that the source assigned after the
/// backup. No log grows by one entry each microsecond, so the Unix time in microseconds exceeds
/// those and the versions of every earlier restore. JSON parsers read it exactly until 2255.
fn select_first_log_index(manifest: &Manifest) -> u64 {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (unix_time.as_micros() as u64).max(manifest.last_applied_index.saturating_add(1))
}
