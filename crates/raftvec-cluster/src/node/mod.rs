//! Starts and stops a node, and gives access to its replicas.

mod admin;
mod backups;
mod force_rejoin;
mod handler;
mod keyed_overrides;
mod recover;
mod replica_scan;

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use raftvec_api::{Error, MAX_CLUSTER_VERSION, NodeStatus, Result, ShardRoute, Topology};
use raftvec_replication::{HostOptions, ReplicaHost};
use raftvec_transport::{Handler, Service};
use tokio::sync::SetOnce;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::RequestPort;
use crate::context::{CatalogVerificationLevel, NodeContext, NodeFile, StoredNode};
use crate::executor::run_executor;
use crate::load_sampler::run_load_meters;
use crate::member::Member;
use crate::membership::ReplicaAddressResolver;
use crate::reconciler::Reconciler;
use crate::status::describe_shard;
use crate::{ClusterConfig, NodeResources, ShardMachine, ShardReplica, WriteIdSet};
use handler::PeerHandler;
pub use replica_scan::ReplicaScan;

/// One node of a cluster. Clones refer to the same node.
pub struct ClusterNode<S> {
    shared: Arc<SharedState<S>>,
    pub(crate) request_id: Option<crate::RequestId>,
}

struct SharedState<S> {
    context: Arc<NodeContext>,
    member: OnceLock<Member<S>>,
    fatal_error: SetOnce<String>,
    cancellation: CancellationToken,
    tasks: TaskTracker,
    backups: parking_lot::Mutex<Vec<raftvec_api::ContinuousBackup>>,
}

impl<S> Clone for ClusterNode<S> {
    fn clone(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            request_id: self.request_id,
        }
    }
}

impl<S: ShardMachine> ClusterNode<S> {
    /// Starts the node on the current tokio runtime. It joins its cluster in the background.
    ///
    /// Fails if `config` is invalid, or if the data directory is unusable or another node's.
    pub fn start(config: ClusterConfig, resources: NodeResources<S>) -> Result<Self> {
        config.validate()?;
        let node_file = NodeFile::open(
            resources.file_system.clone(),
            resources.executor,
            &config.data_directory,
        )?;
        let stored = node_file.load(&config.name)?;
        let has_stored_replicas = !resources.log_store.list_groups().is_empty();
        let node = Self {
            request_id: None,
            shared: Arc::new(SharedState {
                context: Arc::new(NodeContext::new(
                    config,
                    resources.transport.clone(),
                    has_stored_replicas,
                    node_file.clone(),
                )),
                member: OnceLock::new(),
                fatal_error: SetOnce::new(),
                cancellation: CancellationToken::new(),
                tasks: TaskTracker::new(),
                backups: Default::default(),
            }),
        };
        let shared = node.shared.clone();
        node.shared.tasks.spawn(async move {
            let run = Box::pin(shared.run(resources, node_file, stored));
            if let Some(Err(error)) = shared.cancellation.run_until_cancelled(run).await {
                shared.stop_after_error(error).await;
            }
        });
        node.shared.tasks.close();
        Ok(node)
    }

    /// Returns a handle for one administrative change, which applies once for each `request_id`.
    #[must_use]
    pub fn with_request_id(&self, request_id: Option<crate::RequestId>) -> Self {
        Self {
            shared: self.shared.clone(),
            request_id,
        }
    }

    /// Returns `None` before cluster version 3, since older nodes cannot record the id.
    pub(crate) fn get_request_id(
        &self,
        state: &crate::catalog::CatalogState,
    ) -> Option<crate::RequestId> {
        self.request_id
            .filter(|_| state.extension.cluster_version >= raftvec_api::CLUSTER_VERSION_3)
    }

    /// Returns the handler that the peer server calls for `service`.
    pub fn get_handler(&self, service: Service) -> Arc<dyn Handler> {
        Arc::new(PeerHandler {
            node: self.clone(),
            service,
        })
    }

    /// Returns the node's id, or `None` until it has joined a cluster.
    pub fn get_node_id(&self) -> Option<u64> {
        self.shared.member.get().map(|member| member.node_id)
    }

    /// Returns the cluster version that this node knows.
    pub fn get_cluster_version(&self) -> u32 {
        self.get_context().cluster_version.get()
    }

    /// Returns whether an operator has paused the moves that only balance load.
    pub fn is_balancing_paused(&self) -> bool {
        let state = self.get_context().get_state();
        state.is_ok_and(|state| state.is_balancing_paused())
    }

    /// Returns the node's own copy of the topology, which may lag behind the catalog.
    pub fn get_topology(&self) -> Result<Arc<Topology>> {
        Ok(self.get_member()?.view.load().topology.clone())
    }

    /// Returns this node's replica of a shard. Fails with `STALE_TOPOLOGY` if it has none.
    pub fn get_replica(
        &self,
        collection_uuid: &str,
        shard_index: u32,
    ) -> Result<Arc<ShardReplica<S>>> {
        self.get_member()?
            .view
            .load()
            .get_shard(collection_uuid, shard_index)
    }

    /// Returns this node's replica of a shard, or `None` if its collection is not being restored.
    pub fn get_restore_target(
        &self,
        collection_uuid: &str,
        shard_index: u32,
    ) -> Result<Option<Arc<ShardReplica<S>>>> {
        let view = self.get_member()?.view.load();
        view.get_restore_target(collection_uuid, shard_index)
    }

    /// Returns the write ids of each shard of the recently deleted collections named `collection`.
    pub async fn fetch_deleted_writes(&self, collection: &str) -> Result<Vec<Arc<WriteIdSet>>> {
        self.get_context().fetch_deleted_writes(collection).await
    }

    /// Lists this node's shard replicas.
    pub fn list_replicas(&self) -> Vec<Arc<ShardReplica<S>>> {
        let member = self.shared.member.get();
        member
            .map(|member| member.view.load().list_shards().cloned().collect())
            .unwrap_or_default()
    }

    /// Returns whether the node knows its placement and all its shard replicas serve. The
    /// catalog need not be available.
    pub fn is_recovered(&self) -> bool {
        self.shared.member.get().is_some_and(Member::is_recovered)
    }

    /// Returns whether a load balancer should use the node. Unlike [`Self::is_recovered`], it does
    /// not wait for replicas that are stalled or have lost their leader.
    pub fn is_ready(&self) -> bool {
        (self.shared.member.get()).is_some_and(|member| member.is_ready(true))
    }

    /// Returns whether a rolling restart may continue. Unlike [`Self::is_ready`], it waits until
    /// every replica has caught up once, and for a stalled disk.
    pub fn is_fully_ready(&self) -> bool {
        (self.shared.member.get()).is_some_and(|member| member.is_ready(false))
            && !self.is_disk_stalled()
    }

    /// Returns whether the node's free disk space is below its reserve.
    pub fn is_disk_full(&self) -> bool {
        self.shared
            .member
            .get()
            .is_some_and(|member| member.host.is_disk_full())
    }

    /// Returns whether a write to the log hangs, so that the node acknowledges no entry.
    pub fn is_disk_stalled(&self) -> bool {
        let member = self.shared.member.get();
        member.is_some_and(|member| member.host.is_disk_stalled())
    }

    /// Refuses the sender of `route` if it does not support the cluster version, or else keeps the
    /// version from rising beyond its support.
    pub fn admit_router(&self, route: &ShardRoute, port: RequestPort) -> Result<()> {
        self.get_context().admit_router(route, port)
    }

    /// Describes this node and its replicas.
    pub fn get_node_status(&self) -> NodeStatus {
        let context = self.get_context();
        let node_id = self.get_node_id().unwrap_or_default();
        let mut status = NodeStatus {
            node: Some(context.config.to_node_record().to_api(node_id)),
            reachable: true,
            core_count: context.config.core_count,
            max_cluster_version: MAX_CLUSTER_VERSION,
            catalog_request_count: context.answered_request_count.load(Relaxed),
            catalog_traffic_bytes: context.traffic_bytes.load(Relaxed),
            replica_refusal_counts: raftvec_api::REPLICA_REFUSALS.to_map(),
            http_refusal_counts: raftvec_api::HTTP_REFUSALS.to_map(),
            grpc_refusal_counts: raftvec_api::RefusalCounts::GRPC.to_map(),
            proxy_refusal_counts: raftvec_api::RefusalCounts::PROXY.to_map(),
            refusal_details: raftvec_api::RefusalCounts::list_all_details(),
            warnings: Vec::from_iter(
                context
                    .get_join_address_warning()
                    .or_else(|| context.get_unanswered_join_warning())
                    .or_else(|| context.get_older_router_warning()),
            ),
            ..NodeStatus::default()
        };
        let Some(member) = self.shared.member.get() else {
            status.waiting_for = context.join_wait_reason.lock().clone();
            return status;
        };
        status.is_disk_full = member.host.is_disk_full();
        status.free_disk_bytes = member.host.get_free_disk_bytes();
        status.memory = Some((member.describe_memory)());
        let view = member.view.load();
        status.draining = view
            .state
            .nodes
            .get(&node_id)
            .is_some_and(|node| node.is_draining);
        status.replicas = view
            .list_shards()
            .map(|shard| describe_shard(shard))
            .collect();
        status
            .replicas
            .sort_by(|left, right| left.collection.cmp(&right.collection));
        if view.verification_level < CatalogVerificationLevel::MembershipVerified {
            context.report_removal_check(&mut status.replicas);
        }
        status.catalog_replica = view
            .catalog_replica
            .as_ref()
            .map(|catalog| member.describe_catalog_replica(&catalog.replica));
        member
            .leader_state
            .move_log
            .lock()
            .add_to_status(&mut status);
        status.backups = self.shared.backups.lock().clone();
        status.is_purging = member.is_purging();
        status
    }

    /// Resolves with a message for the operator when the node has stopped and the process must
    /// exit: its log store failed, its name is in use, its disk belongs to another cluster, or
    /// it was removed.
    pub async fn wait_for_fatal_error(&self) -> String {
        self.shared.fatal_error.wait().await.clone()
    }

    /// Transfers the node's leaderships, then stops it. The peer server must still be running.
    pub async fn shutdown(&self) {
        if let Some(host) = self.stop_background_task().await {
            host.shutdown().await;
        }
    }

    /// Stops the node without a transfer of leadership, as a crash would.
    pub async fn abort(&self) {
        if let Some(host) = self.stop_background_task().await {
            host.abort().await;
        }
    }

    async fn stop_background_task(&self) -> Option<&ReplicaHost> {
        self.shared.cancellation.cancel();
        self.shared.tasks.wait().await;
        self.shared.member.get().map(|member| &member.host)
    }

    pub(crate) fn get_context(&self) -> &NodeContext {
        &self.shared.context
    }

    pub(crate) fn get_member(&self) -> Result<&Member<S>> {
        self.shared
            .member
            .get()
            .ok_or_else(|| self.get_context().create_not_joined_error())
    }
}

impl<S: ShardMachine> SharedState<S> {
    async fn run(
        &self,
        resources: NodeResources<S>,
        node_file: NodeFile,
        stored: Option<StoredNode>,
    ) -> Result<Infallible> {
        let saved_version = stored.as_ref().map(|stored| stored.state.version);
        let node = self.context.join_cluster(stored, &node_file).await?;
        self.context.check_peer_releases().await?;
        let (member, reconciler) = self.create_member(&node, resources);
        let member = self.member.get_or_init(|| member);
        tokio::select! {
            biased;
            reason = member.host.wait_for_fatal_error() => Err(Error::unavailable(reason)),
            result = member.maintain_contact() => result,
            Err(error) = self.context.watch_peer_releases() => Err(error),
            never = reconciler.run(member, &node_file, saved_version) => Ok(never),
            never = member.copy_deleted_writes() => Ok(never),
            never = run_load_meters(member) => Ok(never),
            never = run_executor(member) => Ok(never),
        }
    }

    fn create_member(
        &self,
        node: &StoredNode,
        resources: NodeResources<S>,
    ) -> (Member<S>, Reconciler<S>) {
        let config = &self.context.config;
        // Release 0.1.0 left deleted replicas in the log files, and 0.2.0 did not erase them later.
        if node.state.extension.cluster_version < raftvec_api::CLUSTER_VERSION_3 {
            resources.log_store.request_erasure();
        }
        let host = ReplicaHost::new(HostOptions {
            cluster_id: node.state.cluster_id,
            cluster_version: self.context.cluster_version.clone(),
            node_id: node.node_id,
            log_store: resources.log_store,
            file_system: resources.file_system,
            snapshot_directory: config.data_directory.join("snapshots"),
            transport: resources.transport,
            address_resolver: Arc::new(ReplicaAddressResolver(self.context.clone())),
            demotion_arbiter: Some(self.context.clone()),
            executor: resources.executor,
            config: config.replication.clone(),
        });
        let mut reconciler = Reconciler::new(node.node_id, host.clone(), resources.shard_factory);
        let member = Member {
            context: self.context.clone(),
            node_id: node.node_id,
            host,
            stored_group_ids: reconciler.stored_group_ids.clone(),
            view: ArcSwap::from_pointee(
                reconciler.open_replicas(&node.state, CatalogVerificationLevel::Unchecked),
            ),
            describe_memory: resources.describe_memory,
            leader_state: Arc::default(),
            quiescent_reports: Default::default(),
        };
        (member, reconciler)
    }

    async fn stop_after_error(&self, error: Error) {
        tracing::error!("stopping the node: {}", error.message);
        let _ = self.fatal_error.set(error.message);
        if let Some(member) = self.member.get() {
            member.host.abort().await;
        }
    }
}
