//! Calls of the Admin service.

use std::sync::Arc;
use std::time::Duration;

use raftvec_api::admin_client::AdminClient;
use raftvec_api::{
    ApiKeyScope, ClusterStatus, Collection, CollectionSpec, ConfigurePlacementRequest,
    DeleteCollectionRequest, DrainNodeRequest, DrainNodeResponse, ForceRejoinRequest,
    ForceRejoinResponse, GetClusterStatusRequest, GetNodeStatusRequest, InitClusterRequest,
    InitClusterResponse, Node, NodeStatus, PingRequest, PingResponse, RecoverClusterRequest,
    RecoverClusterResponse, RefusalDetail, RemoveNodeRequest, RemoveNodeResponse, Result,
    SaveSnapshotsRequest, Topology,
};
use tonic::metadata::MetadataValue;
use tonic::{Request, Response, Status};

use crate::routing::topology::{build_seed, call_with_timeout};
use crate::transport::connector::convert_to_refusal;
use crate::transport::grpc::convert_response;
use crate::{Client, GrpcChannel, RequestOptions};

const PING_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);
const CHANGE_TIMEOUT: Duration = Duration::from_mins(2);
const SNAPSHOT_TIMEOUT: Duration = Duration::from_hours(1);

type Admin = AdminClient<GrpcChannel>;

/// The gRPC metadata key of the id that [`Client::with_request_id`] sets.
pub const REQUEST_ID_METADATA_KEY: &str = "raftvec-request-id-bin";

impl Client {
    /// Returns a client for one change of a collection or the cluster. From cluster version 3, the
    /// calls with the same `request_id`, which has 16 bytes, apply once for at least 15 minutes.
    #[must_use]
    pub fn with_request_id(&self, request_id: Option<bytes::Bytes>) -> Self {
        Self {
            request_id,
            ..self.clone()
        }
    }

    /// Returns whether the connections to the nodes have TLS.
    pub fn uses_tls(&self) -> bool {
        self.topology.connector.uses_tls()
    }

    /// Forms a cluster from the started nodes. Repeating it is harmless.
    pub async fn init_cluster(&self) -> Result<InitClusterResponse> {
        let call =
            |mut admin: Admin| async move { admin.init_cluster(InitClusterRequest {}).await };
        // The nodes have no cluster id to check yet.
        self.send_change(|node| self.call_admin(node, CHANGE_TIMEOUT, call))
            .await
    }

    /// Returns the cached topology, and fetches it if there is none.
    pub async fn get_topology(&self) -> Result<Arc<Topology>> {
        match self.topology.get_cached() {
            Some(topology) => Ok(topology),
            None => self.topology.fetch(false).await,
        }
    }

    /// Fetches the catalog's topology, which alone proves whether a collection exists.
    pub async fn fetch_current_topology(&self) -> Result<Arc<Topology>> {
        self.topology.fetch(true).await
    }

    /// Asks the catalog for a collection. It returns `None` only once a deletion has finished, and
    /// fails with `UNAVAILABLE` if that takes more than a few seconds.
    pub async fn fetch_collection(&self, name: &str) -> Result<Option<Collection>> {
        self.topology.fetch_collection(name).await
    }

    /// Fetches a node's copy of the topology, which may be arbitrarily old.
    pub async fn fetch_topology_copy(&self) -> Result<Arc<Topology>> {
        self.topology.fetch(false).await
    }

    /// Fetches the catalog's topology, or a node's copy if the catalog is unavailable.
    pub async fn refresh_topology(&self) -> Result<Arc<Topology>> {
        match self.topology.fetch(true).await {
            Ok(topology) => Ok(topology),
            Err(_) => self.topology.fetch(false).await,
        }
    }

    /// Returns the status of every node and replica.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        let call = |mut admin: Admin| async move {
            admin.get_cluster_status(GetClusterStatusRequest {}).await
        };
        self.topology
            .call_any_node(|node| async move {
                self.topology.check_node_cluster(&node).await?;
                self.call_admin(node, STATUS_TIMEOUT, call)
                    .await
                    .map_err(convert_to_refusal)
            })
            .await
    }

    /// Succeeds if any node responds.
    pub async fn ping_any_node(&self) -> Result<()> {
        let nodes = self.topology.list_candidate_nodes();
        self.topology.find_responsive_node(&nodes).await.map(drop)
    }

    /// Checks the API key and returns its scope, or `None` if the node has no keys.
    pub async fn describe_api_key(&self) -> Result<Option<ApiKeyScope>> {
        let request = PingRequest {
            describe_api_key: true,
            ..PingRequest::default()
        };
        Ok(self.send_ping(&request).await?.api_key_scope)
    }

    /// Adds the errors that a proxy has returned to the counts of any one node.
    pub async fn report_refusals(&self, proxy_refusals: Vec<RefusalDetail>) -> Result<()> {
        let request = PingRequest {
            proxy_refusals,
            ..PingRequest::default()
        };
        self.send_ping(&request).await.map(drop)
    }

    async fn send_ping(&self, request: &PingRequest) -> Result<PingResponse> {
        let call = |mut admin: Admin| async move { admin.ping(request.clone()).await };
        let response = self.topology.call_any_node(|node| async move {
            self.call_admin(node, PING_TIMEOUT, call)
                .await
                .map_err(convert_to_refusal)
        });
        response.await
    }

    /// Returns the current status of the node at the gRPC `address`.
    pub async fn get_node_status(&self, address: &str) -> Result<NodeStatus> {
        let call =
            |mut admin: Admin| async move { admin.get_node_status(GetNodeStatusRequest {}).await };
        self.call_admin(build_seed(address.to_owned()), STATUS_TIMEOUT, call)
            .await
            .map_err(convert_to_refusal)
    }

    /// Makes the node at the gRPC `address` save a snapshot of each replica and trim its log.
    pub async fn save_snapshots(&self, address: &str) -> Result<NodeStatus> {
        let call =
            |mut admin: Admin| async move { admin.save_snapshots(SaveSnapshotsRequest {}).await };
        self.call_admin(build_seed(address.to_owned()), SNAPSHOT_TIMEOUT, call)
            .await
    }

    /// Creates a collection and returns its placement. It also succeeds if the collection exists
    /// with the same `spec`.
    pub async fn create_collection(&self, spec: CollectionSpec) -> Result<Collection> {
        spec.validate()?;
        let check = |version| spec.check_cluster_version(version);
        self.check_version(check, RequestOptions::default().timeout)
            .await?;
        self.change_cluster(spec, |mut admin, request| async move {
            admin.create_collection(request).await
        })
        .await
    }

    /// Adds empty shards until the collection has `request.shard_count`, and returns its placement.
    pub async fn add_shards(&self, request: raftvec_api::AddShardsRequest) -> Result<Collection> {
        self.change_cluster(request, |mut admin, request| async move {
            admin.add_shards(request).await
        })
        .await
    }

    /// Deletes a collection with all its items, and returns whether it existed.
    pub async fn delete_collection(&self, name: &str) -> Result<bool> {
        let request = DeleteCollectionRequest {
            name: name.to_owned(),
        };
        let response = self.change_cluster(request, |mut admin, request| async move {
            admin.delete_collection(request).await
        });
        Ok(response.await?.existed)
    }

    /// Starts or cancels moving every replica off a node.
    pub async fn drain_node(&self, request: DrainNodeRequest) -> Result<DrainNodeResponse> {
        self.change_cluster(request, |mut admin, request| async move {
            admin.drain_node(request).await
        })
        .await
    }

    /// Creates, renames and deletes aliases. Any later request of any client sees all the changes.
    pub async fn update_aliases(&self, request: raftvec_api::UpdateAliasesRequest) -> Result<()> {
        let draw_id = || rand::random::<[u8; 16]>().to_vec().into();
        let client = self.with_request_id(Some(self.request_id.clone().unwrap_or_else(draw_id)));
        let response = client.change_cluster(request, |mut admin, request| async move {
            admin.update_aliases(request).await
        });
        response.await.map(drop)
    }

    /// Returns once no collection that has lost one of the aliases `names` in `topology` serves it. A
    /// node calls this with its own topology, before it acknowledges a change of those names.
    pub async fn fence_aliases(
        &self,
        topology: &raftvec_api::Topology,
        names: &[&str],
    ) -> Result<()> {
        crate::write::aliases::fence_aliases(&self.topology, topology, names).await
    }

    /// Pauses or resumes balancing, or changes the number of a collection's replicas.
    pub async fn configure_placement(&self, request: ConfigurePlacementRequest) -> Result<()> {
        let response = self.change_cluster(request, |mut admin, request| async move {
            admin.configure_placement(request).await
        });
        response.await.map(drop)
    }

    /// Starts, changes or stops a continuous backup.
    pub async fn configure_backup(
        &self,
        request: raftvec_api::ConfigureBackupRequest,
    ) -> Result<raftvec_api::ConfigureBackupResponse> {
        let response = self.change_cluster(request, |mut admin, request| async move {
            admin.configure_backup(request).await
        });
        response.await
    }

    /// Removes a node that holds no replica.
    pub async fn remove_node(&self, request: RemoveNodeRequest) -> Result<RemoveNodeResponse> {
        self.change_cluster(request, |mut admin, request| async move {
            admin.remove_node(request).await
        })
        .await
    }

    /// Lets every waiting group continue with a majority of its voters. It loses no acknowledged
    /// write unless one of their disks is old.
    pub async fn recover_cluster(
        &self,
        request: RecoverClusterRequest,
    ) -> Result<RecoverClusterResponse> {
        self.change_cluster(request, |mut admin, request| async move {
            admin.recover_cluster(request).await
        })
        .await
    }

    /// Lets replicas rejoin without the voters that they wait for. It may lose acknowledged writes.
    pub async fn force_rejoin(&self, request: ForceRejoinRequest) -> Result<ForceRejoinResponse> {
        self.change_cluster(request, |mut admin, request| async move {
            admin.force_rejoin(request).await
        })
        .await
    }

    /// Sends a change to any node of the cluster. The catalog deduplicates only changes with a
    /// request id, so one whose outcome is unknown is not sent again.
    async fn change_cluster<R: Clone, T, F>(
        &self,
        request: R,
        call: impl Fn(Admin, Request<R>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let call = &call;
        self.send_change(|node| {
            let mut request = Request::new(request.clone());
            if let Some(request_id) = &self.request_id {
                let value = MetadataValue::from_bytes(request_id);
                request
                    .metadata_mut()
                    .insert_bin(REQUEST_ID_METADATA_KEY, value);
            }
            async move {
                self.topology.check_node_cluster(&node).await?;
                self.call_admin(node, CHANGE_TIMEOUT, |admin| call(admin, request))
                    .await
            }
        })
        .await
    }

    async fn send_change<T, F>(&self, send: impl Fn(Node) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let response = self.topology.call_any_node(send).await?;
        // The change has succeeded even if this fails, and later requests correct the cache.
        let _ = self.topology.fetch(true).await;
        Ok(response)
    }

    async fn call_admin<T, F>(
        &self,
        node: Node,
        timeout: Duration,
        call: impl FnOnce(Admin) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<Response<T>, Status>>,
    {
        let response = call(self.topology.connector.get_admin_client(&node)?);
        call_with_timeout(&node, timeout, async {
            convert_response(&node, response.await)
        })
        .await
    }
}
