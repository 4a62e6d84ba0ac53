//! The catalog as the arbiter of the shards' demotions, and as the evidence for a single voter.

use std::sync::Arc;

use async_trait::async_trait;
use raftvec_replication::{DemotionArbiter, GroupId, NodeId};

use crate::catalog::{CATALOG_GROUP_ID, CatalogState, Command, IncarnationRecord};
use crate::context::{CatalogCopy, CatalogVerificationLevel, NodeContext};
use crate::protocol::{LeaderRequest, PEER_TIMEOUT};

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
