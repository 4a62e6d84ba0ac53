//! The administrative operations. Any node takes them, and each is safe to repeat.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{
    ClusterStatus, Collection, CollectionSpec, ConfigurePlacementRequest, DeleteCollectionRequest,
    DeleteCollectionResponse, DrainNodeRequest, DrainNodeResponse, Error, InitClusterResponse,
    NodeStatus, RemoveNodeRequest, RemoveNodeResponse, Result, Topology,
};
use raftvec_replication::NodeId;
use uuid::Uuid;

use crate::catalog::{CatalogState, Command, KeyedCommand, NodeRecord};
use crate::encoding::Protobuf;
use crate::leader::list_moves;
use crate::outages::list_outages;
use crate::protocol::{COMMIT_TIMEOUT, LeaderRequest, PEER_TIMEOUT};
use crate::purge_status::{add_backup_times, summarize_purges};
use crate::retry::{retry_until, wait_until};
use crate::{ClusterNode, ShardMachine};

// No attempt starts after these times. The last attempt can add its own timeout.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
const CHANGE_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const CREATION_RETRY_TIMEOUT: Duration = Duration::from_secs(20);

impl<S: ShardMachine> ClusterNode<S> {
    /// Forms a cluster from the waiting nodes unless one exists, and waits for its catalog.
    pub async fn init_cluster(&self) -> Result<InitClusterResponse> {
        let is_created = retry_until(CREATION_RETRY_TIMEOUT, || {
            self.get_context().initialize_cluster()
        })
        .await?;
        wait_until(CHANGE_RETRY_TIMEOUT, || self.get_node_id().is_some()).await;
        if is_created {
            self.send_to_leader(LeaderRequest::WaitForNodes, CHANGE_RETRY_TIMEOUT)
                .await?;
        }
        Ok(InitClusterResponse {
            topology: Some(Arc::unwrap_or_clone(self.get_topology()?)),
            already_initialized: !is_created,
        })
    }

    /// Returns a topology that includes every change committed before the call.
    pub async fn fetch_topology(&self) -> Result<Arc<Topology>> {
        Ok(Arc::new(self.fetch_state().await?.to_topology()))
    }

    /// Asks every node for its status, so the result is current even without a catalog leader.
    pub async fn get_cluster_status(&self) -> Result<ClusterStatus> {
        let state = self.get_context().get_state()?;
        let requests = state
            .nodes
            .iter()
            .map(|(&node_id, node)| self.fetch_node_status(node_id, node));
        let (nodes, leader) = tokio::join!(
            join_all(requests),
            self.get_context().discover_leader(&state)
        );
        let records = state.list_active_collections();
        let collections = Vec::from_iter(records.map(|record| record.to_api()));
        let backups = super::backups::summarize_backups(&state, &nodes);
        let purge = summarize_purges(&nodes, &collections);
        Ok(ClusterStatus {
            responder_node_id: None,
            cluster_id: state.cluster_id.to_string(),
            cluster_version: state.extension.cluster_version,
            catalog_leader_node_id: leader.ok(),
            purge: Some(add_backup_times(purge, &backups)),
            backups,
            outages: list_outages(&state, &nodes),
            warnings: crate::warnings::list_warnings(&state, &nodes),
            nodes,
            collections,
            moves: list_moves(&state),
            is_balancing_paused: state.is_balancing_paused(),
            min_read_replicas: state
                .collections
                .iter()
                .map(|(name, record)| (name.clone(), state.get_min_read_replica_count(record)))
                .filter(|&(_, count)| count > 0)
                .collect(),
        })
    }

    async fn fetch_node_status(&self, node_id: NodeId, node: &NodeRecord) -> NodeStatus {
        if self.get_node_id() == Some(node_id) {
            return self.get_node_status();
        }
        let status = self.get_context().request_status(node_id, node).await;
        NodeStatus {
            node: Some(node.to_api(node_id)),
            draining: node.is_draining,
            ..status.unwrap_or_default()
        }
    }

    /// Creates a collection, and returns once every shard accepts writes. Succeeds if a
    /// collection with the same specification exists. With a request id, it succeeds only if that
    /// request created the collection, and returns an empty message if it has been deleted since.
    pub async fn create_collection(&self, spec: CollectionSpec) -> Result<Collection> {
        spec.validate()?;
        if spec.find_version_4_feature().is_some() {
            spec.check_cluster_version(self.fetch_state().await?.extension.cluster_version)?;
        }
        if self.request_id.is_some()
            && let Some(request_id) = self.get_request_id(&*self.fetch_state().await?)
        {
            let request = LeaderRequest::CreateCollectionOnce(Protobuf(spec), request_id);
            let state = self.send_to_leader(request, CREATION_RETRY_TIMEOUT).await?;
            let uuid =
                (state.find_request(self.request_id)).and_then(|record| record.collection_uuid);
            let record = state
                .collections
                .values()
                .find(|record| Some(record.uuid) == uuid);
            return Ok(record.map(|record| record.to_api()).unwrap_or_default());
        }
        let name = spec.name.clone();
        let request = LeaderRequest::CreateCollection(Protobuf(spec));
        let state = self.send_to_leader(request, CREATION_RETRY_TIMEOUT).await?;
        Ok(state.find_collection(&name)?.to_api())
    }

    /// Adds empty shards to a collection, and returns once they accept writes.
    pub async fn add_shards(&self, request: raftvec_api::AddShardsRequest) -> Result<Collection> {
        let state = self.fetch_state().await?;
        let record = state.find_collection(&request.collection)?;
        let (uuid, shard_count) = (record.uuid, request.shard_count as usize);
        let is_retry = state.find_request(self.request_id).is_some();
        // The leader refuses a decrease, which therefore gets no record.
        if (is_retry || shard_count >= record.shards.len())
            && self.bind_request(&state, Some(uuid)).await? != Some(uuid)
        {
            return Err(Error::failed_precondition(format!(
                "the idempotency key was used for a deleted collection named {:?}; use a new key",
                request.collection
            )));
        }
        if is_retry && shard_count < record.shards.len() {
            let mut collection = record.to_api();
            collection.shards.truncate(shard_count);
            return Ok(collection);
        }
        let addition = LeaderRequest::AddShards(uuid, request.shard_count);
        let state = self
            .send_to_leader(addition, CREATION_RETRY_TIMEOUT)
            .await?;
        Ok(state.find_collection(&request.collection)?.to_api())
    }

    /// Deletes a collection, and returns once none of its shards can have a majority.
    pub async fn delete_collection(
        &self,
        request: DeleteCollectionRequest,
    ) -> Result<DeleteCollectionResponse> {
        let mut state = self.fetch_state().await?;
        // The creator repeats an unfinished creation, so the deletion precedes it and finds nothing.
        if let Some(record) = state.collections.get(&request.name)
            && !record.is_created()
            && state.find_request(self.request_id).is_none()
        {
            let abort = LeaderRequest::Execute(Command::AbortCreation(record.uuid));
            state = self.send_to_leader(abort, CHANGE_RETRY_TIMEOUT).await?;
        }
        let tombstone_uuid = state
            .tombstones
            .get(&request.name)
            .map(|tombstone| tombstone.uuid);
        let uuid = state
            .collections
            .get(&request.name)
            .filter(|record| record.is_created())
            .map(|record| record.uuid)
            .or(tombstone_uuid);
        let uuid = self.bind_request(&state, uuid).await?;
        if let Some(uuid) = uuid {
            // The UUID keeps a delayed attempt from deleting a later collection of the same name.
            self.send_to_leader(LeaderRequest::DeleteCollection(uuid), CHANGE_RETRY_TIMEOUT)
                .await?;
        }
        Ok(DeleteCollectionResponse {
            existed: uuid.is_some(),
        })
    }

    /// Saves a snapshot of each shard replica on this node.
    pub async fn save_snapshots(&self) -> Result<NodeStatus> {
        self.get_member()?;
        for shard in self.list_replicas() {
            shard.replica.save_snapshot().await.map_err(|error| {
                Error::unavailable(format!(
                    "shard {} of collection {}: {error}",
                    shard.shard_index, shard.collection.uuid
                ))
            })?;
        }
        Ok(self.get_node_status())
    }

    /// Starts or cancels the move of all replicas off a node.
    pub async fn drain_node(&self, request: DrainNodeRequest) -> Result<DrainNodeResponse> {
        let state = self.fetch_state().await?;
        let node_id = match state.find_node_id(&request.name) {
            // The node has been removed since the first attempt.
            Err(_) if state.find_request(self.request_id).is_some() => {
                return Ok(DrainNodeResponse::default());
            }
            result => result?,
        };
        let state = self
            .execute_command(Command::SetDraining {
                node_id,
                is_draining: !request.cancel,
            })
            .await?;
        Ok(DrainNodeResponse {
            remaining_replica_count: state.list_groups_on_node(node_id).count() as u32,
        })
    }

    /// Changes aliases, and returns after [`raftvec_api::ALIAS_LEASE`]. From cluster version 5, the
    /// caller must then fence the former collections.
    pub async fn update_aliases(&self, request: raftvec_api::UpdateAliasesRequest) -> Result<()> {
        request.validate()?;
        let request_id = (self.request_id).unwrap_or_else(|| Uuid::new_v4().into_bytes());
        let command = Command::UpdateAliases(Protobuf(request));
        command.check_cluster_version(self.fetch_state().await?.extension.cluster_version)?;
        let command = KeyedCommand::wrap_command(Some(request_id), None, command);
        self.send_to_leader(LeaderRequest::Execute(command), CHANGE_RETRY_TIMEOUT)
            .await?;
        // The margin covers clocks that run at different rates.
        tokio::time::sleep(raftvec_api::ALIAS_LEASE.mul_f32(1.05)).await;
        Ok(())
    }

    /// Changes settings of placement. The replicas follow them in the background.
    pub async fn configure_placement(&self, request: ConfigurePlacementRequest) -> Result<()> {
        let command = Command::ConfigurePlacement(Protobuf(request));
        self.execute_command(command).await.map(drop)
    }

    /// Removes a node that holds no replica. Its id is never used again.
    ///
    /// A removed node exits, so a reachable one must first finish deleting its former replicas.
    pub async fn remove_node(&self, request: RemoveNodeRequest) -> Result<RemoveNodeResponse> {
        let state = self.fetch_state().await?;
        if state.find_request(self.request_id).is_some() {
            return Ok(RemoveNodeResponse {});
        }
        let node_id = state.find_node_id(&request.name)?;
        let check_purged = || async {
            let status = self
                .fetch_node_status(node_id, &state.nodes[&node_id])
                .await;
            if status.is_purging || !status.replicas.is_empty() {
                return Err(Error::unavailable(format!(
                    "node {:?} is still deleting the data of its former replicas",
                    request.name
                )));
            }
            Ok(())
        };
        if state.list_groups_on_node(node_id).next().is_none() {
            retry_until(CHANGE_RETRY_TIMEOUT, check_purged).await?;
        }
        self.execute_command(Command::RemoveNode(node_id)).await?;
        Ok(RemoveNodeResponse {})
    }

    pub(super) async fn fetch_state(&self) -> Result<Arc<CatalogState>> {
        let result = self
            .send_to_leader(LeaderRequest::GetState, READ_RETRY_TIMEOUT)
            .await;
        result.map_err(|error| Error::unavailable(error.message))
    }

    /// Returns the `result` of a change. If that is a final refusal, it first records it under the
    /// request id, so that no retry applies.
    pub async fn record_refusal<T>(&self, result: Result<T>) -> Result<T> {
        if let Some(request_id) = self.request_id
            && let Some(refusal) = result.as_ref().err().and_then(Error::to_recordable)
            && self.get_cluster_version() >= raftvec_api::CLUSTER_VERSION_5
        {
            let command = Command::RecordRefusal(request_id, Protobuf(refusal));
            (self.send_to_leader(LeaderRequest::Execute(command), CHANGE_RETRY_TIMEOUT)).await?;
        }
        result
    }

    /// Returns the `collection_uuid` of the request's first attempt, on which every attempt acts.
    async fn bind_request(
        &self,
        state: &CatalogState,
        collection_uuid: Option<Uuid>,
    ) -> Result<Option<Uuid>> {
        let Some(request_id) = self.get_request_id(state) else {
            return Ok(collection_uuid);
        };
        let request = LeaderRequest::Execute(Command::Keyed(KeyedCommand {
            request_id,
            collection_uuid,
            command: None,
        }));
        let state = self.send_to_leader(request, CHANGE_RETRY_TIMEOUT).await?;
        let record = state.find_request(self.request_id);
        let record =
            record.ok_or_else(|| Error::unavailable("the record of request_id has expired"))?;
        Ok(record.collection_uuid)
    }

    pub(super) async fn execute_command(&self, command: Command) -> Result<Arc<CatalogState>> {
        let request_id = self.get_request_id(&*self.get_context().get_state()?);
        let command = KeyedCommand::wrap_command(request_id, None, command);
        self.send_to_leader(LeaderRequest::Execute(command), CHANGE_RETRY_TIMEOUT)
            .await
    }

    pub(crate) async fn send_to_leader(
        &self,
        request: LeaderRequest,
        retry_timeout: Duration,
    ) -> Result<Arc<CatalogState>> {
        // A node that has only just started is about to join.
        wait_until(PEER_TIMEOUT, || self.get_node_id().is_some()).await;
        let context = &self.get_member()?.context;
        let call_timeout = COMMIT_TIMEOUT.min(retry_timeout * 3 / 4);
        let attempt = || async {
            context
                .call_leader(&*context.get_state()?, request.clone(), call_timeout)
                .await
        };
        let state = retry_until(retry_timeout, attempt).await?;
        context.install_state(&state);
        Ok(state)
    }
}
