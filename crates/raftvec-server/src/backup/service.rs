//! The gRPC `Backup` service.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use axum::Router;
use axum::body::Body;
use axum::middleware::map_request;
use futures::stream::{self, BoxStream, StreamExt};
use raftvec_api::backup_server::{Backup, BackupServer};
use raftvec_api::limits::MAX_MESSAGE_BYTES;
use raftvec_api::{
    BucketFile, BucketFileResponse, CaptureRequest, CaptureResponse, ErrorCode, FileChunk,
    FinishRestoreResponse, PauseWritesResponse, RestoreMemoryRequest, RestoreMemoryResponse,
    RestoreState, Result, ShardRoute, ShardSnapshot, create_old_program_error, require_field,
};
use raftvec_auth::{Action, Caller};
use raftvec_backup::file_stream::{FileSink, FileSource};
use raftvec_backup::messages::{
    access_repository, decode_file_id, decode_manifest, encode_file_id,
};
use raftvec_backup::{Bucket, ShardFile};
use raftvec_cluster::RequestPort;
use raftvec_replication::Seed;
use raftvec_resources::Reservation;
use raftvec_snapshot::Manifest;
use raftvec_store::{Adoption, ShardConfig, adopt_snapshot, estimate_loaded_file_bytes};
use tokio::sync::oneshot;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};
use xxhash_rust::xxh3::xxh3_64;

use crate::backup::bucket_transfers::BucketTransfers;
use crate::backup::capture::{BackupCapture, get_repository};
use crate::backup::restore_memory::{check_restore_disk_space, reserve_restore_memory};
use crate::ingress::admission::{BodyReservation, Protocol, add_admission_layer};
use crate::ingress::scheduling_layer::add_element_layer;
use crate::ingress::stream_admission::{receive_message, reserve_file_stream};
use crate::memory::{check_restore_memory, reserve_request};
use crate::services::admin_service::GrpcResult;
use crate::{ClusterNode, ShardReplica};

/// Exceeds the entries that a log gains after a backup. As a time, it is about 13 days.
const MIN_VERSION_GAP: u64 = 1 << 40;
/// The entry of a file can have five bytes, and takes over a hundred as decoded and listed.
const MEMORY_PER_MANIFEST_BYTE: usize = 48;

type ChunkStream = BoxStream<'static, tonic::Result<FileChunk>>;

pub struct BackupService {
    cluster: ClusterNode,
    transfers: BackupTransfers,
}

/// A node's transfers with buckets.
#[derive(Clone)]
pub struct BackupTransfers {
    pub uploads: Arc<BucketTransfers>,
    pub downloads: Arc<BucketTransfers>,
}

/// Refuses a caller that is not an administrator before admission reads a message.
pub fn build_backup_routes(cluster: ClusterNode, transfers: BackupTransfers) -> Router {
    let server = BackupServer::new(BackupService { cluster, transfers });
    let routes = Routes::new(server.max_decoding_message_size(MAX_MESSAGE_BYTES));
    let routes = add_admission_layer(add_element_layer(routes.into_axum_router()), Protocol::Grpc);
    routes.layer(map_request(async |request: axum::extract::Request| {
        Caller::from_extensions(request.extensions())
            .and_then(|caller| caller.authorize(Action::Administer))
            .map(|()| request)
            .map_err(|error| Status::from(error).into_http::<Body>())
    }))
}

/// Holds `reservation` until `chunks` has ended and its last chunk has been sent.
fn build_chunk_response(
    chunks: ChunkStream,
    reservation: Reservation<'static>,
) -> Response<ChunkStream> {
    let mut response = Response::new(chunks);
    (response.extensions_mut()).insert(BodyReservation(Arc::new(reservation)));
    response
}

fn reserve_manifest(snapshot: &ShardSnapshot) -> Result<Reservation<'static>> {
    reserve_request(snapshot.manifest.len() * MEMORY_PER_MANIFEST_BYTE)
}

fn decode_shard_file(shard: &ShardReplica, id: Option<raftvec_api::FileId>) -> Result<ShardFile> {
    Ok(ShardFile {
        shard_index: shard.shard_index,
        file: decode_file_id(id)?,
    })
}

/// An old command reserves no memory on the other voters. Its collection stays hidden.
fn check_restore_command(cluster: &ClusterNode, snapshot: &ShardSnapshot) -> Result<()> {
    match snapshot.max_item_version {
        0 => Err(create_old_program_error(
            "`raftvec restore`",
            "max_item_version is 0",
        )),
        _ => (snapshot.route.iter())
            .try_for_each(|route| cluster.admit_router(route, RequestPort::Client)),
    }
}

#[async_trait]
impl Backup for BackupService {
    type CaptureSnapshotStream = BoxStream<'static, tonic::Result<CaptureResponse>>;
    type PauseWritesStream = BoxStream<'static, tonic::Result<PauseWritesResponse>>;
    type PinSnapshotStream = BoxStream<'static, tonic::Result<ShardSnapshot>>;
    type ReadFileStream = ChunkStream;
    type WriteFileStream = ChunkStream;

    async fn capture_snapshot(
        &self,
        request: Request<Streaming<CaptureRequest>>,
    ) -> GrpcResult<Self::CaptureSnapshotStream> {
        let mut requests = request.into_inner();
        let header = receive_message(&mut requests).await?.unwrap_or_default();
        let shard = self.find_serving_shard(require_field("route", header.route.as_ref())?)?;
        let capture = BackupCapture::reserve(self.cluster.clone(), shard).await?;
        Ok(capture.answer_requests(requests).into())
    }

    async fn pause_writes(
        &self,
        request: Request<ShardRoute>,
    ) -> GrpcResult<Self::PauseWritesStream> {
        let shard = self.find_serving_shard(&request.into_inner())?;
        let (mut sender, receiver) = oneshot::channel::<Infallible>();
        let pause = shard.machine.write_pause.clone();
        // A task, so that the limit holds whether or not the response is polled.
        tokio::spawn(pause.pause_until(async move { sender.closed().await }));
        Ok(stream::once(receiver)
            .filter_map(async |_| None)
            .boxed()
            .into())
    }

    async fn pin_snapshot(&self, _: Request<ShardRoute>) -> GrpcResult<Self::PinSnapshotStream> {
        Err(create_old_program_error("`raftvec backup`", "PinSnapshot was removed").into())
    }

    async fn read_file(&self, request: Request<Streaming<FileChunk>>) -> GrpcResult<ChunkStream> {
        let mut requests = request.into_inner();
        let header = receive_message(&mut requests).await?.unwrap_or_default();
        let shard = self.find_serving_shard(require_field("route", header.route.as_ref())?)?;
        let reservation = reserve_file_stream(&mut requests).await?;
        let source = FileSource::new(get_repository(&shard)?, decode_file_id(header.file)?);
        let responses =
            stream::try_unfold((requests, source), async |(mut requests, mut source)| {
                let Some(request) = receive_message(&mut requests).await? else {
                    return Ok(None);
                };
                let data = source.read_chunk(request.requested_bytes as usize).await?;
                let response = FileChunk {
                    data,
                    ..FileChunk::default()
                };
                Ok(Some((response, (requests, source))))
            });
        Ok(build_chunk_response(responses.boxed(), reservation))
    }

    async fn reserve_restore_memory(
        &self,
        request: Request<RestoreMemoryRequest>,
    ) -> GrpcResult<RestoreMemoryResponse> {
        let RestoreMemoryRequest {
            collection_uuid,
            shard_bytes,
            shard_disk_bytes,
            shard_payload_bytes,
        } = request.into_inner();
        if shard_bytes.is_empty() {
            for shard in self.cluster.list_replicas() {
                if shard.collection.uuid == collection_uuid {
                    shard.machine.restore_reservation.release_memory();
                }
            }
        }
        let mut shards = Vec::new();
        for (shard_index, byte_count) in shard_bytes {
            let shard = self
                .cluster
                .get_restore_target(&collection_uuid, shard_index)?;
            shards.extend(shard.map(|shard| {
                let omitted_bytes = (shard_payload_bytes.get(&shard_index))
                    .filter(|_| shard.machine.shard.keeps_payloads_on_disk());
                (
                    shard,
                    byte_count.saturating_sub(*omitted_bytes.unwrap_or(&0)),
                )
            }));
        }
        check_restore_disk_space(&self.cluster, &shards, &shard_disk_bytes)?;
        let cached_vector_bytes = (self.cluster.list_replicas().iter())
            .map(|shard| shard.machine.shard.get_cached_vector_bytes() as u64)
            .sum();
        reserve_restore_memory(shards, cached_vector_bytes)?;
        Ok(RestoreMemoryResponse {}.into())
    }

    async fn begin_restore(&self, request: Request<ShardSnapshot>) -> GrpcResult<RestoreState> {
        let snapshot = &request.into_inner();
        check_restore_command(&self.cluster, snapshot)?;
        let Some(shard) = self.find_unstarted_shard(&snapshot.route)? else {
            return Ok(RestoreState {
                finished: true,
                missing_files: Vec::new(),
                supports_repair: true,
            }
            .into());
        };
        let repository = get_repository(&shard)?;
        let _reservation = reserve_manifest(snapshot)?;
        let manifest = Manifest {
            cluster_id: repository.cluster_id(),
            group_id: repository.group_id(),
            ..decode_manifest(snapshot)?
        };
        check_restore_memory(&self.cluster, &shard, estimate_loaded_file_bytes(&manifest))?;
        let files = manifest.list_distinct_files().into_iter();
        // A download keeps the received files across a restart.
        access_repository(&repository, |repository| {
            repository.begin_download(manifest)
        })
        .await?;
        Ok(RestoreState {
            finished: false,
            supports_repair: true,
            missing_files: files
                .filter(|entry| !repository.has_file(&entry.file))
                .map(|entry| encode_file_id(entry.file))
                .collect(),
        }
        .into())
    }

    async fn write_file(&self, request: Request<Streaming<FileChunk>>) -> GrpcResult<ChunkStream> {
        let mut requests = request.into_inner();
        let header = receive_message(&mut requests).await?.unwrap_or_default();
        let Some(shard) = self.find_unstarted_shard(&header.route)? else {
            return Ok(stream::empty().boxed().into());
        };
        let reservation = reserve_file_stream(&mut requests).await?;
        let sink = FileSink::open(&get_repository(&shard)?, decode_file_id(header.file)?).await?;
        let responses = stream::try_unfold((requests, sink), async |(mut requests, mut sink)| {
            let Some(request) = receive_message(&mut requests).await? else {
                sink.finish().await?;
                return Ok(None);
            };
            sink.write_chunk(&request.data).await?;
            Ok(Some((FileChunk::default(), (requests, sink))))
        });
        Ok(build_chunk_response(responses.boxed(), reservation))
    }

    async fn upload_to_bucket(
        &self,
        request: Request<BucketFile>,
    ) -> GrpcResult<BucketFileResponse> {
        let BucketFile {
            route, file, url, ..
        } = request.into_inner();
        let url = url.parse()?;
        let shard = self.find_serving_shard(require_field("route", route.as_ref())?)?;
        let (file, repository) = (decode_shard_file(&shard, file)?, get_repository(&shard)?);
        let upload = async move |bucket: Bucket| bucket.upload_file(file, &repository).await;
        self.transfers.uploads.run_transfer(url, upload).await?;
        Ok(BucketFileResponse::default().into())
    }

    async fn verify_in_bucket(
        &self,
        request: Request<BucketFile>,
    ) -> GrpcResult<BucketFileResponse> {
        let request = request.into_inner();
        let url = request.url.parse()?;
        let shard = self.find_serving_shard(require_field("route", request.route.as_ref())?)?;
        let (file, part_indexes) = (
            decode_shard_file(&shard, request.file)?,
            request.part_indexes,
        );
        let verify = async move |bucket: Bucket| bucket.verify_file(file, &part_indexes).await;
        // A store that detects the damage itself fails the read, so every error counts as damage.
        let error = self.transfers.uploads.run_transfer(url, verify).await.err();
        if let Some(error) = &error {
            tracing::warn!(%error, "an object of a backup failed its verification");
        }
        let damage = error.map(|error| error.message);
        Ok(BucketFileResponse { damage }.into())
    }

    async fn download_from_bucket(
        &self,
        request: Request<BucketFile>,
    ) -> GrpcResult<BucketFileResponse> {
        let BucketFile {
            route, file, url, ..
        } = request.into_inner();
        let url = url.parse()?;
        let Some(shard) = self.find_unstarted_shard(&route)? else {
            return Ok(BucketFileResponse::default().into());
        };
        let (file, repository) = (decode_shard_file(&shard, file)?, get_repository(&shard)?);
        let download =
            async move |bucket: Bucket| bucket.download_file(file, &repository, None).await;
        let damage = match self.transfers.downloads.run_transfer(url, download).await {
            Err(error) if error.code() == ErrorCode::NotFound => Some(error.message),
            result => result.map(|()| None)?,
        };
        Ok(BucketFileResponse { damage }.into())
    }

    async fn finish_restore(
        &self,
        request: Request<ShardSnapshot>,
    ) -> GrpcResult<FinishRestoreResponse> {
        let snapshot = request.into_inner();
        check_restore_command(&self.cluster, &snapshot)?;
        if let Some(shard) = self.find_unstarted_shard(&snapshot.route)? {
            let _reservation = reserve_manifest(&snapshot)?;
            let seed = create_seed(&shard, snapshot, self.cluster.get_cluster_version()).await?;
            shard.replica.offer_seed(seed);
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
        let route = require_field("route", route.as_ref())?;
        let shard = self
            .cluster
            .get_restore_target(&route.collection_uuid, route.shard_index)?;
        Ok(shard.filter(|shard| shard.replica.needs_seed()))
    }
}

async fn create_seed(
    shard: &Arc<ShardReplica>,
    snapshot: ShardSnapshot,
    cluster_version: u32,
) -> Result<Seed> {
    let manifest = decode_manifest(&snapshot)?;
    let spec = shard.collection.spec.clone().unwrap_or_default();
    let config = ShardConfig::new(&shard.collection.uuid, spec, shard.shard_index);
    let repository = get_repository(shard)?;
    let log_index = select_first_log_index(
        snapshot.max_item_version,
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        &config.collection_uuid,
    );
    access_repository(&repository, move |repository| {
        let adoption = Adoption {
            source_uuid: snapshot.source_collection_uuid,
            log_index,
            cluster_version,
            repair: snapshot.repair.unwrap_or_default(),
            keeps_write_ids: snapshot.keeps_write_ids,
        };
        let (contents, handles) = adopt_snapshot(config, repository, &manifest, &adoption)?;
        Ok(Seed {
            log_index,
            contents,
            handles,
        })
    })
    .await
}

/// Versions are log indexes, and clients may hold versions that the source assigned after the
/// backup. No log grows by one entry each microsecond, so the Unix time in microseconds exceeds
/// those and the versions of every earlier restore. JSON parsers read it exactly until 2255.
///
/// If a clock has been ahead, the backup's versions exceed `unix_time`. A gap then skips the source's
/// later versions, and depends on the new collection's `uuid` so that two restores differ.
fn select_first_log_index(max_item_version: u64, unix_time: Duration, uuid: &str) -> u64 {
    let time_us = unix_time.as_micros() as u64;
    if time_us > max_item_version {
        return time_us;
    }
    max_item_version.saturating_add(MIN_VERSION_GAP + xxh3_64(uuid.as_bytes()) % MIN_VERSION_GAP)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restores_of_a_backup_from_the_future_skip_the_versions_of_the_source_and_of_each_other() {
        let select_index =
            |time_us, uuid| select_first_log_index(2_000, Duration::from_micros(time_us), uuid);
        assert_eq!(select_index(3_000, "a"), 3_000);
        let [first, second] = ["a", "b"].map(|uuid| select_index(1_000, uuid));
        assert!(first.min(second) > 1 << 32 && first.abs_diff(second) > 1 << 32);
    }
}
