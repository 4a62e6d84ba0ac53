//! A node's access to the demotion epoch in the simulated catalog.

use std::time::Duration;

use async_trait::async_trait;
use raftvec_replication::{DemotionArbiter, GroupId, NodeId};
use tokio::time::sleep;

use crate::cluster::Environment;
use crate::placement::SharedPlacement;

const ONE_WAY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct SimulatedArbiter {
    pub node_id: NodeId,
    pub environment: Environment,
    pub local_placement: SharedPlacement,
}

#[async_trait]
impl DemotionArbiter for SimulatedArbiter {
    fn covers_group(&self, _group_id: GroupId) -> bool {
        self.environment.has_arbiter
    }

    fn is_verified_single_voter(&self, _: GroupId) -> bool {
        let placement = self.local_placement.lock();
        let voter_sets = [&placement.voters, &placement.target_voters];
        placement.is_verified && voter_sets.contains(&&[self.node_id].into())
    }

    fn get_known_epoch(&self, _group_id: GroupId) -> u64 {
        self.local_placement.lock().demotion_epoch
    }

    async fn read_epoch(&self, _group_id: GroupId) -> Option<u64> {
        sleep(ONE_WAY_DELAY).await;
        let placement = self.environment.placement.lock().clone();
        sleep(ONE_WAY_DELAY).await;
        (!placement.is_catalog_down).then_some(placement.demotion_epoch)
    }

    async fn record_incarnation(
        &self,
        _group_id: GroupId,
        node_id: NodeId,
        incarnation: u64,
    ) -> Option<(u64, u64)> {
        sleep(ONE_WAY_DELAY).await;
        let response = {
            let placement = &mut *self.environment.placement.lock();
            (!placement.is_catalog_down).then(|| {
                let recorded = placement.incarnations.entry(node_id).or_default();
                *recorded = incarnation.max(*recorded);
                (placement.demotion_epoch, *recorded)
            })
        };
        sleep(ONE_WAY_DELAY).await;
        response
    }

    fn list_incarnations(&self, _group_id: GroupId) -> Vec<(NodeId, u64)> {
        Vec::from_iter(self.local_placement.lock().incarnations.clone())
    }

    async fn revoke_epoch(&self, _group_id: GroupId, epoch: u64) {
        sleep(ONE_WAY_DELAY).await;
        let mut placement = self.environment.placement.lock();
        if !placement.is_catalog_down && placement.demotion_epoch <= epoch {
            placement.demotion_epoch = epoch + 1;
            let mut history = self.environment.history.lock();
            history.count_events("demotions_revoked", 1);
        }
    }
}
