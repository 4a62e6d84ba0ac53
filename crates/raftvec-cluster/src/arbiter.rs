//! The catalog as the arbiter of the shards' demotions, and as the evidence for a single voter.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use raftvec_api::{Error, Result};
use raftvec_replication::{DemotionArbiter, GroupId, NodeId};
use serde::{Deserialize, Serialize};

use crate::catalog::{CATALOG_GROUP_ID, CatalogState, Command};
use crate::context::{CatalogCopy, CatalogVerificationLevel, NodeContext};
use crate::protocol::{LeaderRequest, PEER_TIMEOUT};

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

    fn get_demotion_epoch(&self, group_id: GroupId) -> u64 {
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

#[async_trait]
impl DemotionArbiter for NodeContext {
    fn covers_group(&self, group_id: GroupId) -> bool {
        group_id != CATALOG_GROUP_ID
    }

    fn is_verified_single_voter(&self, group_id: GroupId) -> bool {
        let CatalogCopy {
            state,
            verification_level,
        } = self.catalog.borrow().clone();
        let required_level = match group_id {
            CATALOG_GROUP_ID => CatalogVerificationLevel::ComparedWithAllPeers,
            _ => CatalogVerificationLevel::ConfirmedByLeader,
        };
        let mut groups = state.iter().flat_map(|state| state.list_groups());
        verification_level >= required_level
            && self.node_id.get().is_some_and(|&node_id| {
                groups.any(|group| group.id == group_id && group.may_be_single_voter(node_id))
            })
    }

    fn get_known_epoch(&self, group_id: GroupId) -> u64 {
        let state = self.get_state();
        state.map_or(0, |state| state.get_demotion_epoch(group_id))
    }

    async fn read_epoch(&self, group_id: GroupId) -> Option<u64> {
        let (state, request) = (
            self.get_state().ok()?,
            LeaderRequest::ReadDemotionEpoch(group_id),
        );
        self.call_leader(&state, request, PEER_TIMEOUT).await.ok()
    }

    async fn record_incarnation(
        &self,
        group_id: GroupId,
        node_id: NodeId,
        incarnation: u64,
    ) -> Option<(u64, u64)> {
        let request = LeaderRequest::RecordIncarnation(IncarnationRecord {
            group_id,
            node_id,
            incarnation,
        });
        let state = self.get_state().ok()?;
        self.call_leader(&state, request, PEER_TIMEOUT).await.ok()
    }

    fn list_incarnations(&self, group_id: GroupId) -> Vec<(NodeId, u64)> {
        let state = self.get_state().ok();
        let incarnations =
            state.and_then(|state| state.extension.incarnations.get(&group_id).cloned());
        incarnations.into_iter().flatten().collect()
    }

    async fn revoke_epoch(&self, group_id: GroupId, epoch: u64) {
        let Ok(state) = self.get_state() else {
            return;
        };
        let request = LeaderRequest::Execute(Command::RevokeDemotion { group_id, epoch });
        let response = self.call_leader::<Arc<CatalogState>>(&state, request, PEER_TIMEOUT);
        // The catalog also sends each change to every node, so a late response does no harm.
        if let Ok(state) = response.await {
            self.install_state(&state);
        }
    }
}
