//! The operator override of the rejoin rule.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use raftvec_api::{
    CLUSTER_VERSION_4, Error, ForceRejoinRequest, ForceRejoinResponse, NodeStatus, Result,
};
use raftvec_replication::{AddressResolver, GroupId, NodeId, OverridePlacement};

use crate::catalog::{CatalogState, CollectionRecord, Group};
use crate::member::Member;
use crate::protocol::{LeaderRequest, PEER_TIMEOUT, ReplicaHolders, Request};
use crate::retry::retry_until;
use crate::{ClusterNode, ShardMachine};

/// How long the command waits for running nodes to open their read replicas.
const OPEN_RETRY_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the command waits for a catalog leader to raise the cluster version.
const VERSION_RETRY_TIMEOUT: Duration = Duration::from_secs(3);

impl<S: ShardMachine> ClusterNode<S> {
    /// Lets waiting replicas rejoin without the voters that do not answer. Writes that only those
    /// voters still hold are lost. A group without a running majority is left unchanged.
    pub async fn force_rejoin(&self, request: ForceRejoinRequest) -> Result<ForceRejoinResponse> {
        let context = self.get_context();
        select_groups(&*context.get_state()?, &request)?;
        if !request.accept_data_loss {
            return Err(Error::failed_precondition(
                "accept_data_loss is false: a forced rejoin permanently loses every acknowledged \
                 write that only the unreachable replicas hold, and deleted items may reappear; \
                 bring those nodes back instead if their disks survive",
            ));
        }
        let state = self.collect_newest_state().await?;
        let find_holders = || async {
            let nodes = self.get_cluster_status().await?.nodes;
            find_replica_holders(&state, &request, &nodes)
        };
        let holders = retry_until(OPEN_RETRY_TIMEOUT, find_holders).await?;
        let node_ids: BTreeSet<NodeId> = holders.values().flatten().copied().collect();
        let group_ids = holders.keys().copied().collect();
        let preparation = Request::PrepareOverride {
            holders,
            state: state.clone(),
        };
        // Every possible catalog leader gets the newest copy before any replica stops waiting.
        let prepare_node = |&node_id| context.call_node::<()>(node_id, &preparation, PEER_TIMEOUT);
        let results = join_all(node_ids.iter().map(prepare_node)).await;
        for (&node_id, result) in node_ids.iter().zip(results) {
            if let Err(error) = result
                && request.collection.is_empty()
            {
                return Err(Error::failed_precondition(format!(
                    "node {:?} did not accept the override of the catalog; repeat the command ({})",
                    context.get_node_name(node_id),
                    error.message
                )));
            }
        }
        let collection = state.find_collection(&request.collection).ok();
        let request = Request::ForceRejoin {
            group_ids,
            state: state.clone(),
        };
        let node_ids = Vec::from_iter(node_ids);
        let replica_count = self.send_override(&state, node_ids.clone(), request).await;
        // The comparison of the shards needs version 4, and the lost nodes would prevent it for good.
        if let Some(collection) = collection.filter(|known| may_merge_moves(&state, known))
            && (replica_count > 0
                || (self
                    .call_nodes(&node_ids, Request::HasPendingOverride(collection.uuid))
                    .await)
                    .any(|is_pending: bool| is_pending))
            && let Err(error) =
                (self.send_to_leader(LeaderRequest::ForceVersionRaise, VERSION_RETRY_TIMEOUT)).await
        {
            tracing::warn!(%error, "the override has not raised the cluster version");
        }
        Ok(ForceRejoinResponse { replica_count })
    }

    pub(crate) fn has_pending_override(&self, collection_uuid: uuid::Uuid) -> bool {
        let uuid = collection_uuid.to_string();
        self.list_replicas().iter().any(|shard| {
            shard.collection.uuid == uuid
                && (shard.machine).is_override_pending(shard.replica.get_override_epoch())
        })
    }
}

/// Returns the groups that `request` names, with their shard indexes.
fn select_groups<'a>(
    state: &'a CatalogState,
    request: &ForceRejoinRequest,
) -> Result<Vec<(u32, &'a Group)>> {
    let groups = match request.collection.as_str() {
        "" => std::slice::from_ref(&state.catalog_group),
        name if state.find_collection(name)?.is_restoring() => {
            return Err(Error::failed_precondition(format!(
                "collection {name:?} is being restored, and a forced rejoin would leave it empty; \
                 repeat the restore, or delete the collection"
            )));
        }
        name => &state.find_collection(name)?.shards,
    };
    let Some(shard_index) = request.shard_index else {
        return Ok((0..).zip(groups).collect());
    };
    let group = groups.get(shard_index as usize).ok_or_else(|| {
        Error::invalid_argument(format!(
            "shard_index {shard_index} is not below the shard count {}",
            groups.len()
        ))
    })?;
    Ok(vec![(shard_index, group)])
}

/// Returns whether the comparison of the shards of `collection` waits for cluster version 4.
fn may_merge_moves(state: &CatalogState, collection: &CollectionRecord) -> bool {
    state.extension.cluster_version < CLUSTER_VERSION_4 && collection.shards.len() > 1
}

/// Omits the groups in which no majority of the voters runs.
fn find_replica_holders(
    state: &CatalogState,
    request: &ForceRejoinRequest,
    nodes: &[NodeStatus],
) -> Result<ReplicaHolders> {
    let mut holders = ReplicaHolders::new();
    for (shard_index, group) in select_groups(state, request)? {
        let mut node_ids = BTreeSet::new();
        for status in nodes {
            let has_joined = status.reachable && status.waiting_for.is_empty();
            let Some(node) = status.node.as_ref().filter(|_| has_joined) else {
                continue;
            };
            let mut replicas = status.catalog_replica.iter().chain(&status.replicas);
            if replicas.any(|replica| {
                replica.collection == request.collection && replica.shard_index == shard_index
            }) {
                node_ids.insert(node.id);
            } else if group.has_member(node.id) {
                return Err(Error::unavailable(format!(
                    "node {:?} has not opened its replica of group {} yet, which may hold the only \
                     copy of a write; repeat the command 2 minutes after its start",
                    node.name, group.id
                )));
            }
        }
        let has_majority = |voters: &Vec<NodeId>| {
            2 * voters.iter().filter(|id| node_ids.contains(id)).count() > voters.len()
        };
        if has_majority(&group.voters) || has_majority(&group.get_voters_after_move()) {
            holders.insert(group.id, node_ids);
        }
    }
    Ok(holders)
}

impl<S: ShardMachine> Member<S> {
    pub fn prepare_override(&self, holders: ReplicaHolders, state: &Arc<CatalogState>) {
        self.context.install_state(state);
        for (group_id, node_ids) in holders {
            if let Some(replica) = self.host.get_replica(group_id) {
                replica.add_replica_holders(node_ids);
            }
        }
    }

    /// Returns how many of the groups' local replicas were waiting.
    pub fn force_rejoin(&self, group_ids: &[GroupId], state: &CatalogState) -> Result<u32> {
        let mut replica_count = 0;
        for group in state.list_groups() {
            if group_ids.contains(&group.id)
                && let Some(replica) = self.host.get_replica(group.id)
            {
                replica.add_replica_holders(group.list_members());
                replica.set_override_placement(OverridePlacement {
                    voters: group.get_voter_set(),
                    node_ids: state.nodes.keys().copied().collect(),
                    next_node_id: state.next_node_id,
                });
                replica_count += u32::from(replica.force_rejoin());
            }
        }
        if replica_count > 0 {
            tracing::warn!(
                ?group_ids,
                "an operator overrode the rejoin rule; acknowledged writes may be lost"
            );
        }
        Ok(replica_count)
    }
}
