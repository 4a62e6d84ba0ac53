//! Calls the `Backup` service of one replica.

use std::sync::Arc;

use anyhow::{Context, Result};
use raftvec_api::backup_client::BackupClient;
use raftvec_api::{Error, FileRange, RestoreState, ShardRoute, ShardSnapshot};
use raftvec_client::{Client, GrpcChannel, GrpcConfig, GrpcConnector};
use raftvec_snapshot::{BLOCK_BYTES, FileRef, Manifest, Repository};
use tonic::{Response, Streaming};

use crate::messages::{BLOCKS_PER_RANGE, decode_manifest, encode_file_id, read_range, write_range};

/// A client that can also reach the `Backup` service of each node.
pub struct ClusterConnection {
    /// Sends all other requests.
    pub client: Client,
    connector: Arc<GrpcConnector>,
}

impl ClusterConnection {
    /// Takes the arguments of [`Client::new`].
    pub fn new(grpc_addresses: Vec<String>, config: GrpcConfig) -> Result<Self> {
        let connector = Arc::new(GrpcConnector::new(config)?);
        Ok(Self {
            client: Client::with_connector(grpc_addresses, connector.clone()),
            connector,
        })
    }

    pub(crate) async fn connect_replica(
        &self,
        collection_uuid: &str,
        shard_index: u32,
        node_id: u64,
    ) -> Result<RemoteReplica> {
        let topology = self.client.get_topology().await?;
        let node = topology.nodes.iter().find(|node| node.id == node_id);
        let node = node.with_context(|| format!("the topology lacks node {node_id}"))?;
        Ok(RemoteReplica {
            description: format!("shard {shard_index} on node {:?}", node.name),
            route: ShardRoute {
                collection_uuid: collection_uuid.to_owned(),
                shard_index,
                ..ShardRoute::default()
            },
            service: self.connector.get_backup_client(node)?,
        })
    }
}

pub(crate) struct RemoteReplica {
    /// Names the shard and the node in errors.
    pub description: String,
    pub route: ShardRoute,
    service: BackupClient<GrpcChannel>,
}

/// A snapshot whose files the replica keeps until this is dropped.
pub(crate) struct PinnedSnapshot {
    pub manifest: Manifest,
    _stream: Streaming<ShardSnapshot>,
}

impl RemoteReplica {
    pub async fn pin_snapshot(&self) -> Result<PinnedSnapshot> {
        let mut stream = extract_body(self.service.clone().pin_snapshot(self.route.clone()).await)?;
        let snapshot = stream.message().await.map_err(Error::from)?;
        Ok(PinnedSnapshot {
            manifest: decode_manifest(&snapshot.context("the node sent no manifest")?)?,
            _stream: stream,
        })
    }

    pub async fn download_file(&self, file: FileRef, repository: &Repository) -> Result<()> {
        for range in self.list_ranges(file) {
            let range = extract_body(self.service.clone().read_range(range).await)?;
            write_range(repository, range).await?;
        }
        Ok(())
    }

    pub async fn upload_file(&self, file: FileRef, repository: &Repository) -> Result<()> {
        for range in self.list_ranges(file) {
            let range = read_range(repository, range).await?;
            extract_body(self.service.clone().write_range(range).await)?;
        }
        Ok(())
    }

    pub async fn begin_restore(&self, snapshot: ShardSnapshot) -> Result<RestoreState> {
        extract_body(self.service.clone().begin_restore(snapshot).await)
    }

    pub async fn finish_restore(&self, snapshot: ShardSnapshot) -> Result<()> {
        extract_body(self.service.clone().finish_restore(snapshot).await).map(drop)
    }

    /// Lists the ranges of `file` without their blocks. An empty file has one.
    fn list_ranges(&self, file: FileRef) -> impl Iterator<Item = FileRange> {
        let block_count = file.length.div_ceil(BLOCK_BYTES as u64).max(1);
        (0..block_count)
            .step_by(BLOCKS_PER_RANGE)
            .map(move |first_block_index| FileRange {
                route: Some(self.route.clone()),
                file: Some(encode_file_id(file)),
                first_block_index,
                blocks: Vec::new(),
            })
    }
}

fn extract_body<T>(response: tonic::Result<Response<T>>) -> Result<T> {
    Ok(response.map_err(Error::from)?.into_inner())
}
