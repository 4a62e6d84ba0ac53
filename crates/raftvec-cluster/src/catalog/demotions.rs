//! The recorded demotion epochs of groups and incarnations of replicas.

use std::collections::BTreeSet;

use raftvec_api::{Error, Result};
use raftvec_replication::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::CatalogState;

/// The incarnation of a replica whose poll may skip a demoted voter.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IncarnationRecord {
    pub group_id: GroupId,
    pub node_id: NodeId,
    pub incarnation: u64,
}

impl CatalogState {
    /// Returns 0 if the replica has recorded none.
    pub fn get_incarnation(&self, group_id: GroupId, node_id: NodeId) -> u64 {
        let incarnations = self.extension.incarnations.get(&group_id);
        incarnations
            .and_then(|incarnations| incarnations.get(&node_id))
            .copied()
            .unwrap_or(0)
    }

    /// Keeps the greatest incarnation of each replica, also after the replica has left its group.
    pub fn record_incarnation(&mut self, record: IncarnationRecord) -> Result<()> {
        self.find_demotion_epoch(record.group_id)?;
        if record.incarnation <= self.get_incarnation(record.group_id, record.node_id) {
            return Ok(());
        }
        let group_ids = BTreeSet::from_iter(self.list_shard_groups().map(|group| group.id));
        let groups = &mut self.extension.incarnations;
        groups.retain(|group_id, _| group_ids.contains(group_id));
        let incarnations = groups.entry(record.group_id).or_default();
        incarnations.insert(record.node_id, record.incarnation);
        incarnations.retain(|node_id, _| self.nodes.contains_key(node_id));
        Ok(())
    }

    pub fn get_demotion_epoch(&self, group_id: GroupId) -> u64 {
        let epochs = &self.extension.demotion_epochs;
        epochs.get(&group_id).copied().unwrap_or(0)
    }

    /// Fails for a deleted group, whose epoch is not kept.
    pub fn find_demotion_epoch(&self, group_id: GroupId) -> Result<u64> {
        let exists = self.list_shard_groups().any(|group| group.id == group_id);
        exists
            .then(|| self.get_demotion_epoch(group_id))
            .ok_or_else(|| Error::not_found(format!("group {group_id} does not exist")))
    }

    pub fn revoke_demotion(&mut self, group_id: GroupId, epoch: u64) -> Result<()> {
        let next_epoch = self.find_demotion_epoch(group_id)?.max(epoch + 1);
        let mut epochs = std::mem::take(&mut self.extension.demotion_epochs);
        epochs.insert(group_id, next_epoch);
        self.extension.demotion_epochs = self
            .list_shard_groups()
            .filter_map(|group| epochs.remove_entry(&group.id))
            .collect();
        Ok(())
    }
}
