//! The catalog's data model.

use std::collections::BTreeMap;

use raftvec_api::{self as api, Error, MAX_CLUSTER_VERSION, Result};
use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{Group, legacy};
use crate::encoding::Protobuf;

pub(crate) const CATALOG_GROUP_ID: GroupId = 0;

/// Version of the state that `cluster init` creates, before the catalog's log holds it.
const INITIAL_VERSION: u64 = 1;

/// More versions and ids than a lost suffix of the catalog's log can have used.
const OVERRIDE_GAP: u64 = 1_000_000;

/// The whole catalog. Every node keeps a copy.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CatalogState {
    pub cluster_id: Uuid,
    pub extension: CatalogExtension,
    /// Increases with every change, so of two copies the one with the greater version is newer.
    pub version: u64,
    pub next_node_id: NodeId,
    pub next_group_id: GroupId,
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    pub catalog_group: Group,
    /// By collection name.
    pub collections: BTreeMap<String, CollectionRecord>,
    /// By collection name.
    pub tombstones: BTreeMap<String, Tombstone>,
}

/// The state that was added after release 0.1.0.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CatalogExtension {
    /// It decides the encoding of the state.
    pub cluster_version: u32,
    /// Stops the moves and read replicas that only balance load. Repairs and drains continue.
    pub is_balancing_paused: bool,
    /// By collection UUID. Counts of 0 are omitted.
    pub min_read_replica_counts: BTreeMap<Uuid, u32>,
    /// For each shard whose epoch is not 0, the epoch below which its demotions are revoked.
    pub demotion_epochs: BTreeMap<GroupId, u64>,
    /// The groups that are being added to each collection, by its UUID.
    pub new_shards: BTreeMap<Uuid, Vec<Group>>,
    /// The name of each alias's collection. Empty before cluster version 4.
    pub aliases: BTreeMap<String, String>,
    /// By URL. Empty before cluster version 4.
    pub backup_policies: BTreeMap<String, api::BackupPolicy>,
    /// Empty before cluster version 3.
    pub retry_records: super::RetryRecords,
    /// By shard and node, the last incarnation whose poll may have skipped a demoted voter. Empty
    /// before cluster version 4.
    pub incarnations: BTreeMap<GroupId, BTreeMap<NodeId, u64>>,
}

impl CatalogExtension {
    pub fn new(cluster_version: u32) -> Self {
        Self {
            cluster_version,
            is_balancing_paused: false,
            min_read_replica_counts: BTreeMap::new(),
            demotion_epochs: BTreeMap::new(),
            new_shards: Default::default(),
            aliases: BTreeMap::new(),
            backup_policies: BTreeMap::new(),
            retry_records: Default::default(),
            incarnations: BTreeMap::new(),
        }
    }
}

impl Default for CatalogExtension {
    fn default() -> Self {
        Self::new(api::CLUSTER_VERSION_1)
    }
}

/// A deleted collection whose groups may still have a majority on nodes that have not learned of
/// the deletion. Those would answer for the name, so it cannot be used again yet.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Tombstone {
    pub uuid: Uuid,
    /// The first catalog version without the collection.
    pub version: u64,
    pub shards: Vec<Group>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "legacy::Node", into = "legacy::Node")]
pub(crate) struct NodeRecord {
    pub name: String,
    pub rack: String,
    pub http_address: String,
    pub grpc_address: String,
    pub peer_address: String,
    pub is_draining: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct CollectionRecord {
    pub uuid: Uuid,
    pub spec: Protobuf<api::CollectionSpec>,
    /// While it is set, the shards' groups may be initialized and take no client request.
    pub is_creating: bool,
    pub shards: Vec<Group>,
}

impl CatalogState {
    /// Creates the state of a new cluster.
    pub fn new(nodes: BTreeMap<NodeId, NodeRecord>, catalog_voters: Vec<NodeId>) -> Self {
        Self {
            cluster_id: Uuid::new_v4(),
            extension: CatalogExtension::new(MAX_CLUSTER_VERSION),
            version: INITIAL_VERSION,
            next_node_id: nodes.keys().max().map_or(1, |node_id| node_id + 1),
            next_group_id: CATALOG_GROUP_ID + 1,
            nodes,
            catalog_group: Group::new(CATALOG_GROUP_ID, catalog_voters),
            collections: BTreeMap::new(),
            tombstones: BTreeMap::new(),
        }
    }

    /// Returns whether the catalog's group may still be without a log.
    pub fn is_initial(&self) -> bool {
        self.version == INITIAL_VERSION
    }

    /// Returns whether [`Self::skip_lost_versions`] has yet to be applied for `override_epoch`.
    pub fn precedes_override(&self, override_epoch: u64) -> bool {
        self.version < override_epoch * OVERRIDE_GAP
    }

    /// Returns the state from which the catalog continues after an operator override. It
    /// supersedes every version that the override may lose, and reuses none of their ids or
    /// demotion epochs. Each
    /// epoch has its own range of ids, because the lost versions may include another override.
    pub fn skip_lost_versions(&self, override_epoch: u64) -> Self {
        let first_number = override_epoch * OVERRIDE_GAP;
        let mut extension = self.extension.clone();
        // A revocation could otherwise reach the epoch of a lost demotion, and make that valid again.
        let skip_epochs = |group: &Group| {
            let epoch = self.get_demotion_epoch(group.id) + OVERRIDE_GAP;
            (group.id, first_number.max(epoch))
        };
        extension.demotion_epochs = self.list_shard_groups().map(skip_epochs).collect();
        Self {
            extension,
            version: first_number,
            next_node_id: first_number.max(self.next_node_id + OVERRIDE_GAP),
            next_group_id: first_number.max(self.next_group_id + OVERRIDE_GAP),
            ..self.clone()
        }
    }

    pub fn find_node_id(&self, name: &str) -> Result<NodeId> {
        self.nodes
            .iter()
            .find_map(|(&node_id, node)| (node.name == name).then_some(node_id))
            .ok_or_else(|| Error::not_found(format!("node {name:?} does not exist")))
    }

    pub fn find_collection(&self, name: &str) -> Result<&CollectionRecord> {
        self.collections
            .get(name)
            .ok_or_else(|| Error::not_found(format!("collection {name:?} does not exist")))
    }

    pub fn list_active_collections(&self) -> impl Iterator<Item = &CollectionRecord> {
        self.collections
            .values()
            .filter(|record| !record.is_creating)
    }

    pub fn list_shard_groups(&self) -> impl Iterator<Item = &Group> {
        let groups = self.collections.values().flat_map(|record| &record.shards);
        groups.chain(self.extension.new_shards.values().flatten())
    }

    pub fn list_active_shard_groups(&self) -> impl Iterator<Item = &Group> {
        self.list_active_collections()
            .flat_map(|record| &record.shards)
    }

    /// Lists the catalog's group and every shard's.
    pub fn list_groups(&self) -> impl Iterator<Item = &Group> {
        std::iter::once(&self.catalog_group).chain(self.list_shard_groups())
    }

    /// Lists the catalog's group and those of the collections whose creation has finished.
    pub fn list_active_groups(&self) -> impl Iterator<Item = &Group> {
        std::iter::once(&self.catalog_group).chain(self.list_active_shard_groups())
    }

    pub fn list_groups_on_node(&self, node_id: NodeId) -> impl Iterator<Item = &Group> {
        self.list_groups()
            .filter(move |group| group.has_member(node_id))
    }

    /// Lists the catalog's nodes, then those that share a group with `node_id`, with repetitions.
    pub fn list_peers(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        std::iter::once(&self.catalog_group)
            .chain(self.list_groups_on_node(node_id))
            .flat_map(Group::list_members)
            .filter(move |&member| member != node_id)
    }

    pub fn to_topology(&self) -> api::Topology {
        api::Topology {
            cluster_id: self.cluster_id.to_string(),
            version: self.version,
            cluster_version: self.extension.cluster_version,
            nodes: self
                .nodes
                .iter()
                .map(|(&node_id, node)| node.to_api(node_id))
                .collect(),
            collections: self
                .list_active_collections()
                .map(CollectionRecord::to_routing_api)
                .collect(),
            aliases: self.extension.aliases.clone(),
            alias_histories: self.extension.retry_records.alias_histories.clone(),
            deleting_collections: self.tombstones.keys().cloned().collect(),
        }
    }
}

impl NodeRecord {
    pub fn to_api(&self, node_id: NodeId) -> api::Node {
        api::Node {
            id: node_id,
            name: self.name.clone(),
            rack: self.rack.clone(),
            http_address: self.http_address.clone(),
            grpc_address: self.grpc_address.clone(),
            peer_address: self.peer_address.clone(),
        }
    }
}

impl CollectionRecord {
    /// Returns whether the shards start from the snapshots of a backup instead of an empty state.
    pub fn is_restoring(&self) -> bool {
        !self.spec.0.backup_id.is_empty()
    }

    pub fn to_api(&self) -> api::Collection {
        let to_placement = |group: &Group| api::ShardPlacement {
            node_ids: group.voters.clone(),
            read_replica_node_ids: group.list_published_read_replicas().collect(),
        };
        api::Collection {
            uuid: self.uuid.to_string(),
            spec: Some(self.spec.0.clone()),
            shards: self.shards.iter().map(to_placement).collect(),
        }
    }

    /// Also lists the target of each move as a read replica. Raft replaces the source with it before
    /// the catalog does, and a failure in between can make it the leader, or one of two readers.
    fn to_routing_api(&self) -> api::Collection {
        let mut collection = self.to_api();
        for (placement, group) in collection.shards.iter_mut().zip(&self.shards) {
            let node_ids = &mut placement.read_replica_node_ids;
            let target = group.get_move_target();
            node_ids.extend(target.filter(|target| !node_ids.contains(target)));
        }
        collection
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overrides_of_the_same_state_assign_different_ids() {
        let state = CatalogState::new(BTreeMap::new(), Vec::new());
        let [lost, kept] =
            [1_800_000_000, 1_800_000_001].map(|epoch| state.skip_lost_versions(epoch));
        assert!(kept.next_group_id >= lost.next_group_id + OVERRIDE_GAP);
        assert!(kept.next_node_id >= lost.next_node_id + OVERRIDE_GAP);
    }
}
