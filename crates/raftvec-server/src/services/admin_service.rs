//! The gRPC `Admin` service.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use async_trait::async_trait;
use prost::Message;
use raftvec_api as api;
use raftvec_api::admin_server::Admin;
use raftvec_auth::{Action, Caller};
use raftvec_client::REQUEST_ID_METADATA_KEY;
use raftvec_cluster::RequestId;
use tonic::{Request, Response};

use crate::ClusterNode;
use crate::ingress::connection_backlog::ConnectionBacklog;

pub type GrpcResult<T> = tonic::Result<Response<T>>;

/// Initialized by the first statement of `run_node`.
pub static PROCESS_START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);

/// More than a report of a proxy has.
const MAX_REPORTED_DETAIL_COUNT: usize = 64;
/// More than a proxy answers between two reports. It keeps a false report from saturating a counter.
const MAX_REPORTED_REFUSAL_COUNT: u64 = 1 << 20;

pub struct AdminService {
    pub cluster: ClusterNode,
    pub router: raftvec_client::Client,
}

pub async fn read_topology(
    cluster: &ClusterNode,
    request: api::GetTopologyRequest,
) -> api::Result<api::Topology> {
    let topology = if request.linearizable {
        cluster.fetch_topology().await?
    } else {
        cluster.get_topology()?
    };
    Ok(Arc::unwrap_or_clone(topology))
}

/// Returns whether this node leads `shard` and can commit entries.
pub async fn confirm_leadership(cluster: &ClusterNode, shard: &api::ShardRoute) -> bool {
    const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
    match cluster.get_replica(&shard.collection_uuid, shard.shard_index) {
        Ok(shard) => shard.replica.confirm_leadership(CONFIRMATION_TIMEOUT).await,
        Err(_) => false,
    }
}

/// Returns the request's message if its sender may take `action`.
pub fn authorize_request<T>(request: Request<T>, action: Action) -> api::Result<T> {
    Caller::from_extensions(request.extensions())?.authorize(action)?;
    Ok(request.into_inner())
}

/// Refuses the result of a read if its encoding does not fit into `backlog`. Admission then charges it.
fn admit_response<T: Message>(backlog: &ConnectionBacklog, message: T) -> GrpcResult<T> {
    drop(backlog.reserve_bytes(message.encoded_len())?);
    Ok(Response::new(message))
}

/// Counts what a proxy reports with the key of `caller`. It names only a tenant that the key covers.
fn record_proxy_refusals(caller: &Caller, detail: &api::RefusalDetail) {
    let mut detail = detail.clone();
    if caller.check_action(Action::Read(&detail.tenant)).is_err() {
        detail.tenant.clear();
    }
    detail.count = detail.count.min(MAX_REPORTED_REFUSAL_COUNT);
    api::RefusalCounts::PROXY.record_detail(&detail);
}

fn create_unfenced_error(error: api::Error) -> api::Error {
    api::Error::outcome_unknown(format!(
        "the change is committed, but some requests may not see it yet; repeat the request: {}",
        error.message
    ))
}

impl AdminService {
    /// Returns once no collection that has lost one of the aliases `names` serves it.
    async fn fence_aliases(&self, names: &[&str]) -> api::Result<()> {
        match self.cluster.get_topology() {
            Ok(topology) => self.router.fence_aliases(&topology, names).await,
            // The node has not joined a cluster, so it has made no change.
            Err(_) => Ok(()),
        }
    }

    /// Returns the request's message, and a handle that has its request id.
    fn authorize_change<T>(&self, request: Request<T>) -> api::Result<(ClusterNode, T)> {
        let value = request.metadata().get_bin(REQUEST_ID_METADATA_KEY).cloned();
        let message = authorize_request(request, Action::Administer)?;
        let request_id = value.map(|value| {
            RequestId::try_from(&*value.to_bytes().unwrap_or_default()).map_err(|_| {
                api::Error::invalid_argument(format!(
                    "{REQUEST_ID_METADATA_KEY} is {value:?}; expected 16 bytes"
                ))
            })
        });
        Ok((
            self.cluster.with_request_id(request_id.transpose()?),
            message,
        ))
    }
}

#[async_trait]
impl Admin for AdminService {
    async fn init_cluster(
        &self,
        request: Request<api::InitClusterRequest>,
    ) -> GrpcResult<api::InitClusterResponse> {
        authorize_request(request, Action::Administer)?;
        Ok(self.cluster.init_cluster().await?.into())
    }

    async fn ping(&self, request: Request<api::PingRequest>) -> GrpcResult<api::PingResponse> {
        let mut response = api::PingResponse::default();
        if let Ok(topology) = self.cluster.get_topology() {
            response.cluster_id.clone_from(&topology.cluster_id);
        }
        if request.get_ref().describe_api_key {
            response.api_key_scope = Caller::from_extensions(request.extensions())?.get_scope()?;
        }
        if let Some(shard) = &request.get_ref().shard {
            response.leads_shard = confirm_leadership(&self.cluster, shard).await;
        }
        for detail in (request.get_ref().proxy_refusals.iter()).take(MAX_REPORTED_DETAIL_COUNT) {
            record_proxy_refusals(&Caller::from_extensions(request.extensions())?, detail);
        }
        Ok(response.into())
    }

    async fn get_topology(
        &self,
        request: Request<api::GetTopologyRequest>,
    ) -> GrpcResult<api::Topology> {
        let backlog = ConnectionBacklog::from_extensions(request.extensions());
        let request = authorize_request(request, Action::ReadTopology)?;
        admit_response(&backlog, read_topology(&self.cluster, request).await?)
    }

    async fn get_cluster_status(
        &self,
        request: Request<api::GetClusterStatusRequest>,
    ) -> GrpcResult<api::ClusterStatus> {
        let backlog = ConnectionBacklog::from_extensions(request.extensions());
        authorize_request(request, Action::Monitor)?;
        admit_response(&backlog, self.cluster.get_cluster_status().await?)
    }

    async fn get_node_status(
        &self,
        request: Request<api::GetNodeStatusRequest>,
    ) -> GrpcResult<api::NodeStatus> {
        let backlog = ConnectionBacklog::from_extensions(request.extensions());
        authorize_request(request, Action::Monitor)?;
        let status = api::NodeStatus {
            uptime_ms: PROCESS_START_TIME.elapsed().as_millis() as u64,
            ..self.cluster.get_node_status()
        };
        admit_response(&backlog, status)
    }

    async fn create_collection(
        &self,
        request: Request<api::CollectionSpec>,
    ) -> GrpcResult<api::Collection> {
        let (cluster, request) = self.authorize_change(request)?;
        let name = request.name.clone();
        // The name may have been an alias. The second call covers a removal that the first misses.
        self.fence_aliases(&[&name]).await?;
        let collection = cluster
            .record_refusal(cluster.create_collection(request).await)
            .await?;
        self.fence_aliases(&[&name])
            .await
            .map_err(create_unfenced_error)?;
        let warning = (collection.spec.as_ref()).and_then(|spec| spec.get_redundancy_warning());
        let mut response = tonic::Response::new(collection);
        if let Some(warning) = warning {
            let value = tonic::metadata::MetadataValue::from_static(warning);
            (response.metadata_mut()).insert(api::CollectionSpec::WARNING_HEADER, value);
        }
        Ok(response)
    }

    async fn add_shards(
        &self,
        request: Request<api::AddShardsRequest>,
    ) -> GrpcResult<api::Collection> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster
            .record_refusal(cluster.add_shards(request).await)
            .await?
            .into())
    }

    async fn delete_collection(
        &self,
        request: Request<api::DeleteCollectionRequest>,
    ) -> GrpcResult<api::DeleteCollectionResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster.delete_collection(request).await?.into())
    }

    async fn save_snapshots(
        &self,
        request: Request<api::SaveSnapshotsRequest>,
    ) -> GrpcResult<api::NodeStatus> {
        authorize_request(request, Action::Administer)?;
        Ok(self.cluster.save_snapshots().await?.into())
    }

    async fn drain_node(
        &self,
        request: Request<api::DrainNodeRequest>,
    ) -> GrpcResult<api::DrainNodeResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster
            .record_refusal(cluster.drain_node(request).await)
            .await?
            .into())
    }

    async fn update_aliases(
        &self,
        request: Request<api::UpdateAliasesRequest>,
    ) -> GrpcResult<api::UpdateAliasesResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        cluster
            .record_refusal(cluster.update_aliases(request.clone()).await)
            .await?;
        let names = request
            .changes
            .iter()
            .flat_map(|change| match &change.kind {
                Some(api::alias_change::Kind::NewName(name)) => vec![&*change.alias, name],
                _ => vec![&*change.alias],
            });
        (self.fence_aliases(&Vec::from_iter(names)).await).map_err(create_unfenced_error)?;
        Ok(api::UpdateAliasesResponse {}.into())
    }

    async fn configure_placement(
        &self,
        request: Request<api::ConfigurePlacementRequest>,
    ) -> GrpcResult<api::ConfigurePlacementResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        cluster
            .record_refusal(cluster.configure_placement(request).await)
            .await?;
        Ok(api::ConfigurePlacementResponse {}.into())
    }

    async fn configure_backup(
        &self,
        request: Request<api::ConfigureBackupRequest>,
    ) -> GrpcResult<api::ConfigureBackupResponse> {
        let (cluster, mut request) = self.authorize_change(request)?;
        let policy = request.policy.get_or_insert_default();
        policy.url = policy.url.parse::<raftvec_backup::BucketUrl>()?.to_string();
        let policy = cluster
            .record_refusal(cluster.configure_backup(request).await)
            .await?;
        Ok(api::ConfigureBackupResponse { policy }.into())
    }

    async fn remove_node(
        &self,
        request: Request<api::RemoveNodeRequest>,
    ) -> GrpcResult<api::RemoveNodeResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster
            .record_refusal(cluster.remove_node(request).await)
            .await?
            .into())
    }

    async fn recover_cluster(
        &self,
        request: Request<api::RecoverClusterRequest>,
    ) -> GrpcResult<api::RecoverClusterResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster.recover_cluster(request).await?.into())
    }

    async fn force_rejoin(
        &self,
        request: Request<api::ForceRejoinRequest>,
    ) -> GrpcResult<api::ForceRejoinResponse> {
        let (cluster, request) = self.authorize_change(request)?;
        Ok(cluster.force_rejoin(request).await?.into())
    }
}
