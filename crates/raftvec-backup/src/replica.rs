//! Calls the `Backup` service of one replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::channel::mpsc::{UnboundedSender, unbounded};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use raftvec_api::backup_client::BackupClient;
use raftvec_api::{
    BucketFile, CaptureRequest, CaptureResponse, Collection, Error, FileChunk, GetTopologyRequest,
    Node, PauseWritesResponse, RestoreMemoryRequest, RestoreState, ShardRoute, ShardSnapshot,
};
use raftvec_client::{Client, GrpcChannel, GrpcConfig, GrpcConnector, NodeConnector};
use raftvec_snapshot::{FileRef, Manifest, Repository};
use raftvec_transfer::UploadPacer;
use tonic::{Response, Streaming};

use crate::bucket::BucketUrl;
use crate::file_stream::{FileSink, FileSource, get_stream_bytes};
use crate::messages::{decode_manifest, encode_file_id};
use crate::paced_call::PacedCall;

const TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(10);
const PING_TIMEOUT: Duration = Duration::from_secs(2);
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A client that can also reach the `Backup` service of each node.
pub struct ClusterConnection {
    /// Sends all other requests.
    pub client: Client,
    connector: Arc<GrpcConnector>,
    /// Has its own connections, so that a probe waits only where a query would.
    probe_connector: Arc<GrpcConnector>,
}

impl ClusterConnection {
    /// Takes the arguments of [`Client::new`].
    pub fn new(grpc_addresses: Vec<String>, config: GrpcConfig) -> Result<Self> {
        let connector = Arc::new(GrpcConnector::new(config.clone())?);
        Ok(Self {
            client: Client::with_connector(grpc_addresses, connector.clone()),
            connector,
            probe_connector: Arc::new(GrpcConnector::new(config)?),
        })
    }

    /// Returns the collection `uuid` from any node's topology in which it has `min_shard_count`
    /// shards or more. The catalog need not have a leader.
    pub(crate) async fn find_collection(
        &self,
        uuid: &str,
        min_shard_count: usize,
    ) -> Result<Collection> {
        let fetch_collection = async |node: Node| {
            let call = (self.connector).get_topology(&node, GetTopologyRequest::default());
            let topology = tokio::time::timeout(TOPOLOGY_TIMEOUT, call)
                .await
                .ok()?
                .ok()?;
            let mut collections = topology.collections.into_iter();
            collections.find(|known| known.uuid == uuid && known.shards.len() >= min_shard_count)
        };
        let nodes = self.client.refresh_topology().await?.nodes.clone();
        let mut calls = FuturesUnordered::new();
        for node in nodes {
            calls.push(fetch_collection(node));
        }
        while let Some(result) = calls.next().await {
            if let Some(collection) = result {
                return Ok(collection);
            }
        }
        anyhow::bail!(
            "the collection has at least {min_shard_count} shards, but no reachable node knows them all"
        )
    }

    pub(crate) async fn find_node(&self, node_id: u64) -> Result<Node> {
        let topology = self.client.get_topology().await?;
        let node = topology.nodes.iter().find(|node| node.id == node_id);
        (node.cloned()).with_context(|| format!("the topology lacks node {node_id}"))
    }

    /// Lists those of `node_ids` that do not answer a ping.
    pub(crate) async fn list_silent_nodes(&self, node_ids: BTreeSet<u64>) -> Vec<u64> {
        let check_node = async |node_id| {
            let ping = async {
                anyhow::Ok(
                    self.probe_connector
                        .ping(&self.find_node(node_id).await?)
                        .await?,
                )
            };
            let result = tokio::time::timeout(PING_TIMEOUT, ping).await;
            (!matches!(result, Ok(Ok(_)))).then_some(node_id)
        };
        let results = join_all(node_ids.into_iter().map(&check_node)).await;
        results.into_iter().flatten().collect()
    }

    pub(crate) async fn reserve_restore_memory(
        &self,
        node: &Node,
        request: RestoreMemoryRequest,
    ) -> Result<()> {
        let mut service = self.connector.get_backup_client(node)?;
        let call = service.reserve_restore_memory(request);
        match tokio::time::timeout(RESERVATION_TIMEOUT, call).await {
            Ok(response) => extract_body(response).map(drop),
            Err(_) => Err(Error::outcome_unknown("the reservation timed out").into()),
        }
    }

    pub(crate) async fn connect_replica(
        &self,
        collection_uuid: &str,
        shard_index: u32,
        node_id: u64,
    ) -> Result<RemoteReplica> {
        let node = &self.find_node(node_id).await?;
        Ok(RemoteReplica {
            description: format!("shard {shard_index} on node {:?}", node.name),
            route: ShardRoute::new(collection_uuid, shard_index),
            node_id,
            service: self.connector.get_backup_client(node)?,
            pacer: self.start_pacer(node),
        })
    }

    fn start_pacer(&self, node: &Node) -> UploadPacer {
        let target = Arc::new((self.probe_connector.clone(), node.clone()));
        UploadPacer::with_probe(node.grpc_address.clone(), move || {
            let target = target.clone();
            async move {
                let (connector, node) = &*target;
                connector.ping(node).await.is_ok()
            }
        })
    }
}

pub(crate) struct RemoteReplica {
    /// Names the shard and the node in errors.
    pub description: String,
    pub route: ShardRoute,
    pub node_id: u64,
    service: BackupClient<GrpcChannel>,
    pacer: UploadPacer,
}

/// Says why a stored file cannot be used.
pub(crate) struct Damage(pub String);

/// A snapshot whose files the replica keeps until this is dropped.
pub(crate) struct PinnedSnapshot {
    pub manifest: Manifest,
    _call: Box<dyn Send>,
}

impl PinnedSnapshot {
    fn new(snapshot: Option<ShardSnapshot>, call: impl Send + 'static) -> Result<Self> {
        Ok(Self {
            manifest: decode_manifest(&snapshot.context("the node sent no manifest")?)?,
            _call: Box::new(call),
        })
    }
}

/// A `CaptureSnapshot` call, which holds the replica's next save.
pub(crate) struct CaptureCall {
    requests: UnboundedSender<CaptureRequest>,
    responses: Streaming<CaptureResponse>,
}

impl CaptureCall {
    /// Returns the log index of a capture that has every entry committed before the call.
    pub async fn capture_state(&mut self) -> Result<u64> {
        Ok(self.send_request(false).await?.log_index)
    }

    pub async fn save_capture(mut self) -> Result<PinnedSnapshot> {
        PinnedSnapshot::new(self.send_request(true).await?.snapshot, self)
    }

    async fn send_request(&mut self, save: bool) -> Result<CaptureResponse> {
        // This fails only after the call has ended, and the response then gives the reason.
        _ = self.requests.unbounded_send(CaptureRequest {
            route: None,
            save,
            verifies_shard_count: true,
            max_cluster_version: raftvec_api::MAX_CLUSTER_VERSION,
        });
        let response = self.responses.message().await.map_err(Error::from)?;
        response.context("the node ended the capture")
    }
}

impl RemoteReplica {
    pub async fn reserve_snapshot(&self) -> Result<CaptureCall> {
        let (requests, receiver) = unbounded();
        requests.unbounded_send(CaptureRequest {
            route: Some(self.route.clone()),
            ..CaptureRequest::default()
        })?;
        let responses = extract_body(self.service.clone().capture_snapshot(receiver).await)?;
        Ok(CaptureCall {
            requests,
            responses,
        })
    }

    /// Delays the replica's proposals until the result is dropped.
    pub async fn pause_writes(&self) -> Result<Streaming<PauseWritesResponse>> {
        extract_body(self.service.clone().pause_writes(self.route.clone()).await)
    }

    pub async fn download_file(&self, file: FileRef, repository: &Repository) -> Result<()> {
        let read_file = async |requests| self.service.clone().read_file(requests).await;
        let call = PacedCall::open(self.build_header(file), read_file).await?;
        let mut sink = FileSink::open(repository, file).await?;
        let build_request = async |byte_count: usize| {
            Ok(FileChunk {
                requested_bytes: byte_count as u32,
                ..FileChunk::default()
            })
        };
        let store_chunk = async |chunk: FileChunk| Ok(sink.write_chunk(&chunk.data).await?);
        call.exchange_chunks(
            &self.pacer,
            get_stream_bytes(file),
            build_request,
            store_chunk,
        )
        .await?;
        Ok(sink.finish().await?)
    }

    pub async fn upload_file(&self, file: FileRef, repository: &Repository) -> Result<()> {
        let write_file = async |requests| self.service.clone().write_file(requests).await;
        let call = PacedCall::open(self.build_header(file), write_file).await?;
        let mut source = FileSource::new(repository.clone(), file);
        let build_request = async |byte_count| {
            Ok(FileChunk {
                data: source.read_chunk(byte_count).await?,
                ..FileChunk::default()
            })
        };
        call.exchange_chunks(
            &self.pacer,
            get_stream_bytes(file),
            build_request,
            async |_| Ok(()),
        )
        .await
    }

    pub async fn upload_to_bucket(&self, file: FileRef, url: &BucketUrl) -> Result<()> {
        let request = self.build_bucket_file(file, url);
        extract_body(self.service.clone().upload_to_bucket(request).await).map(drop)
    }

    /// Returns whether the parts `part_indexes` of the file's object are intact.
    pub async fn verify_in_bucket(
        &self,
        file: FileRef,
        url: &BucketUrl,
        part_indexes: Vec<u64>,
    ) -> Result<bool> {
        let request = BucketFile {
            part_indexes,
            ..self.build_bucket_file(file, url)
        };
        let response = extract_body(self.service.clone().verify_in_bucket(request).await)?;
        Ok(response.damage.is_none())
    }

    pub async fn download_from_bucket(
        &self,
        file: FileRef,
        url: &BucketUrl,
    ) -> Result<Option<Damage>> {
        let request = self.build_bucket_file(file, url);
        let response = extract_body(self.service.clone().download_from_bucket(request).await)?;
        Ok(response.damage.map(Damage))
    }

    pub async fn begin_restore(&self, snapshot: ShardSnapshot) -> Result<RestoreState> {
        extract_body(self.service.clone().begin_restore(snapshot).await)
    }

    pub async fn finish_restore(&self, snapshot: ShardSnapshot) -> Result<()> {
        extract_body(self.service.clone().finish_restore(snapshot).await).map(drop)
    }

    fn build_bucket_file(&self, file: FileRef, url: &BucketUrl) -> BucketFile {
        BucketFile {
            route: Some(self.route.clone()),
            file: Some(encode_file_id(file)),
            url: url.to_string(),
            part_indexes: Vec::new(),
        }
    }

    fn build_header(&self, file: FileRef) -> FileChunk {
        FileChunk {
            route: Some(self.route.clone()),
            file: Some(encode_file_id(file)),
            ..FileChunk::default()
        }
    }
}

fn extract_body<T>(response: tonic::Result<Response<T>>) -> Result<T> {
    Ok(response.map_err(Error::from)?.into_inner())
}
