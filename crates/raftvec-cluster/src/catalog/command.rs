//! The entries of the catalog's log and their effects.
//!
//! A command may be planned on an older state or be proposed twice, so each one checks its own
//! preconditions and is idempotent.

use std::sync::Arc;

use raftvec_api::{
    CLUSTER_VERSION_1, CLUSTER_VERSION_2, CLUSTER_VERSION_3, CollectionSpec,
    ConfigurePlacementRequest, Error, Result, check_cluster_version,
};
use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::{CatalogState, CollectionRecord, Group, NodeRecord, Tombstone};
use crate::encoding::Protobuf;

/// The encoding has the index of the variant, so new ones go at the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Adopts a state that is newer than the log's: the initial one, or an override's.
    Import(Arc<CatalogState>),
    /// Adds a node, or updates the node with that name if its record still equals `previous`.
    RegisterNode {
        node: NodeRecord,
        previous: Option<Box<NodeRecord>>,
    },
    SetDraining {
        node_id: NodeId,
        is_draining: bool,
    },
    RemoveNode(NodeId),
    CreateCollection {
        uuid: Uuid,
        spec: Protobuf<CollectionSpec>,
        shard_voters: Vec<Vec<NodeId>>,
    },
    ActivateCollection(Uuid),
    /// Deletes a collection unless it has been activated.
    AbortCreation(Uuid),
    /// Replaces a collection with a tombstone.
    DeleteCollection(Uuid),
    RemoveTombstone(Uuid),
    /// Replaces a group's placement if it still equals `expected`.
    UpdateGroup {
        expected: Group,
        updated: Group,
    },
    /// Takes effect if the cluster still consists of `node_ids`, which all support `version`.
    RaiseClusterVersion {
        version: u32,
        node_ids: Vec<NodeId>,
    },
    /// Revokes the group's demotions of `epoch` and earlier epochs.
    RevokeDemotion {
        group_id: GroupId,
        epoch: u64,
    },
    AddShards(Uuid, super::ShardAddition),
    ConfigurePlacement(Protobuf<ConfigurePlacementRequest>),
    Keyed(super::KeyedCommand),
    /// Removes the retry records of this and earlier catalog versions.
    ExpireRetryRecords(u64),
    RecordIncarnation(super::IncarnationRecord),
    UpdateAliases(Protobuf<raftvec_api::UpdateAliasesRequest>),
    ConfigureBackup(Protobuf<raftvec_api::ConfigureBackupRequest>),
    /// Makes each later attempt of the request fail with this error, unless one has applied.
    RecordRefusal(super::RequestId, Protobuf<Error>),
}

impl Command {
    /// Returns the cluster version from which the command may enter the log.
    fn get_required_version(&self) -> u32 {
        match self {
            Self::UpdateGroup { updated, .. } if updated.is_extended() => CLUSTER_VERSION_2,
            Self::ConfigurePlacement(_) => CLUSTER_VERSION_2,
            Self::Keyed(_) | Self::ExpireRetryRecords(_) => CLUSTER_VERSION_3,
            Self::RecordIncarnation(_) => raftvec_api::CLUSTER_VERSION_4,
            Self::UpdateAliases(_) => raftvec_api::CLUSTER_VERSION_4,
            Self::ConfigureBackup(_) => raftvec_api::CLUSTER_VERSION_4,
            Self::RecordRefusal(..) => raftvec_api::CLUSTER_VERSION_5,
            Self::Import(_)
            | Self::RegisterNode { .. }
            | Self::SetDraining { .. }
            | Self::RemoveNode(_)
            | Self::CreateCollection { .. }
            | Self::ActivateCollection(_)
            | Self::AbortCreation(_)
            | Self::DeleteCollection(_)
            | Self::RemoveTombstone(_)
            | Self::UpdateGroup { .. }
            | Self::RaiseClusterVersion { .. } => CLUSTER_VERSION_1,
            Self::RevokeDemotion { .. } | Self::AddShards(..) => CLUSTER_VERSION_2,
        }
    }

    /// Refuses a command that a catalog replica of `cluster_version` may be unable to decode.
    pub fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        check_cluster_version(
            "the operation",
            self.get_required_version(),
            cluster_version,
        )
    }
}

impl CatalogState {
    /// Returns the state after `command`, or `None` if the command changes nothing.
    pub fn apply_command(&self, command: Command) -> Result<Option<Self>> {
        let mut next = self.clone();
        next.execute_command(command)?;
        Ok((next != *self).then(|| next.increment_version()))
    }

    /// Does not increment the version. After an error, the state may be partly changed.
    pub(super) fn execute_command(&mut self, command: Command) -> Result<()> {
        match command {
            Command::Import(state) if state.version > self.version => {
                let cluster_version = self.extension.cluster_version;
                *self = Arc::unwrap_or_clone(state);
                self.raise_cluster_version(cluster_version);
            }
            Command::Import(_) => {}
            Command::RegisterNode { node, previous } => {
                self.register_node(node, previous.as_deref())?
            }
            Command::SetDraining {
                node_id,
                is_draining,
            } => self.set_draining(node_id, is_draining)?,
            Command::RemoveNode(node_id) => self.remove_node(node_id)?,
            Command::CreateCollection {
                uuid,
                spec,
                shard_voters,
            } => {
                self.create_collection(uuid, spec, shard_voters)?;
            }
            Command::ActivateCollection(uuid) => self.activate_collection(uuid),
            Command::AbortCreation(uuid) => self.abort_creation(uuid),
            Command::Keyed(command) => self.execute_keyed_command(command)?,
            Command::RecordRefusal(request_id, refusal) => {
                self.record_refusal(request_id, refusal.0)?
            }
            Command::ExpireRetryRecords(version) => {
                self.extension.retry_records.expire_records(version)
            }
            Command::DeleteCollection(uuid) => self.delete_collection(uuid),
            Command::RemoveTombstone(uuid) => {
                self.tombstones
                    .retain(|_, tombstone| tombstone.uuid != uuid);
            }
            Command::AddShards(uuid, addition) => self.add_shards(uuid, addition)?,
            Command::UpdateGroup { expected, updated } => self.update_group(&expected, updated)?,
            Command::RevokeDemotion { group_id, epoch } => self.revoke_demotion(group_id, epoch)?,
            Command::RecordIncarnation(record) => self.record_incarnation(record)?,
            Command::UpdateAliases(request) => self.update_aliases(request.0)?,
            Command::ConfigureBackup(request) => self.configure_backup(request.0)?,
            Command::ConfigurePlacement(request) => self.configure_placement(&request.0)?,
            Command::RaiseClusterVersion { version, node_ids } => {
                if self.nodes.keys().eq(&node_ids) {
                    self.raise_cluster_version(version);
                }
            }
        }
        Ok(())
    }

    fn raise_cluster_version(&mut self, version: u32) {
        self.extension.cluster_version = self.extension.cluster_version.max(version);
    }

    pub(super) fn increment_version(mut self) -> Self {
        self.version += 1;
        self
    }

    fn register_node(&mut self, node: NodeRecord, previous: Option<&NodeRecord>) -> Result<()> {
        let existing = self
            .nodes
            .values_mut()
            .find(|existing| existing.name == node.name);
        if existing.as_deref() != previous {
            return Err(Error::unavailable(format!(
                "node {:?} changed during its registration",
                node.name
            )));
        }
        if let Some(existing) = existing {
            *existing = NodeRecord {
                is_draining: existing.is_draining,
                ..node
            };
        } else {
            self.nodes.insert(self.next_node_id, node);
            self.next_node_id += 1;
        }
        Ok(())
    }

    fn set_draining(&mut self, node_id: NodeId, is_draining: bool) -> Result<()> {
        let node = self.get_node_mut(node_id)?;
        node.is_draining = is_draining;
        let remaining_count = self.nodes.values().filter(|node| !node.is_draining).count();
        let largest_spec = self
            .collections
            .values()
            .map(|record| &record.spec.0)
            .max_by_key(|spec| spec.replication_factor);
        match largest_spec {
            Some(spec) if is_draining && spec.replication_factor as usize > remaining_count => {
                Err(Error::failed_precondition(format!(
                    "the drain would leave {remaining_count} nodes, but collection {:?} has \
                     replication_factor {}; add a node first",
                    spec.name, spec.replication_factor
                )))
            }
            _ if remaining_count == 0 => Err(Error::failed_precondition(
                "the drain would leave no node for the catalog; add a node first",
            )),
            _ => Ok(()),
        }
    }

    fn remove_node(&mut self, node_id: NodeId) -> Result<()> {
        let replica_count = self.list_groups_on_node(node_id).count();
        match self.nodes.remove(&node_id) {
            Some(node) if replica_count > 0 => Err(Error::failed_precondition(format!(
                "node {:?} still holds {replica_count} replicas; drain it, and wait until it holds none",
                node.name
            ))),
            _ => Ok(()),
        }
    }

    fn create_collection(
        &mut self,
        uuid: Uuid,
        spec: Protobuf<CollectionSpec>,
        shard_voters: Vec<Vec<NodeId>>,
    ) -> Result<()> {
        let name = spec.0.name.clone();
        if self.collections.contains_key(&name) {
            return Ok(());
        }
        if self.extension.aliases.contains_key(&name) {
            return Err(Error::already_exists(format!(
                "collection {name:?} is the name of an alias"
            )));
        }
        if self.tombstones.contains_key(&name) {
            return Err(Error::unavailable(format!(
                "collection {name:?} is being deleted"
            )));
        }
        if !spec.0.backup_id.is_empty() {
            // A backup has the ids of its own writes, and clients may replay the later ones.
            self.extension.retry_records.deleted_shards.remove(&name);
        }
        let shards = self.create_groups(shard_voters)?;
        self.collections.insert(
            name,
            CollectionRecord {
                uuid,
                spec,
                is_creating: true,
                shards,
            },
        );
        Ok(())
    }

    pub(super) fn create_groups(&mut self, shard_voters: Vec<Vec<NodeId>>) -> Result<Vec<Group>> {
        let mut groups = Vec::new();
        for voters in shard_voters {
            let group = Group::new(self.next_group_id, voters);
            self.check_members_exist(&group)?;
            self.next_group_id += 1;
            groups.push(group);
        }
        Ok(groups)
    }

    fn activate_collection(&mut self, uuid: Uuid) {
        if let Some(record) = self
            .collections
            .values_mut()
            .find(|record| record.uuid == uuid)
        {
            record.is_creating = false;
            record.spec.0.backup_id.clear();
            record.spec.0.added_shard_count = 0;
        }
    }

    fn delete_collection(&mut self, uuid: Uuid) {
        self.record_deleted_shards(uuid);
        self.remove_collection_aliases(uuid);
        self.extension.new_shards.remove(&uuid);
        self.extension.min_read_replica_counts.remove(&uuid);
        for (name, record) in self
            .collections
            .extract_if(.., |_, record| record.uuid == uuid)
        {
            let tombstone = Tombstone {
                uuid,
                version: self.version + 1,
                shards: record.shards,
            };
            self.tombstones.insert(name, tombstone);
        }
    }

    fn update_group(&mut self, expected: &Group, updated: Group) -> Result<()> {
        self.check_members_exist(&updated)?;
        if let Some(group) = self
            .find_group_mut(expected.id)
            .filter(|group| *group == expected)
        {
            *group = updated;
        }
        Ok(())
    }

    fn check_members_exist(&self, group: &Group) -> Result<()> {
        match group
            .list_members()
            .find(|node_id| !self.nodes.contains_key(node_id))
        {
            Some(node_id) => Err(Error::unavailable(format!(
                "node {node_id} was removed while group {} was being placed",
                group.id
            ))),
            None => Ok(()),
        }
    }

    fn get_node_mut(&mut self, node_id: NodeId) -> Result<&mut NodeRecord> {
        self.nodes
            .get_mut(&node_id)
            .ok_or_else(|| Error::not_found(format!("node {node_id} does not exist")))
    }

    fn find_group_mut(&mut self, group_id: GroupId) -> Option<&mut Group> {
        let shards = self
            .collections
            .values_mut()
            .flat_map(|record| &mut record.shards);
        std::iter::once(&mut self.catalog_group)
            .chain(shards)
            .find(|group| group.id == group_id)
    }
}

#[cfg(test)]
mod tests;
