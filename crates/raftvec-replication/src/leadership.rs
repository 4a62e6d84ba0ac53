//! Leadership checks and transfers.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use futures::StreamExt;

use crate::disk_health::DiskHealth;
use crate::group::wait_for_value;
use crate::instance::Instance;
use crate::{NodeId, ReplicaPhase, ReplicationError};

type Result<T> = std::result::Result<T, ReplicationError>;

impl Instance {
    /// Transfers leadership to one of `candidates`, and waits until another node leads.
    pub async fn transfer_leadership(&self, candidates: &BTreeSet<NodeId>) -> Result<()> {
        self.check_leadership()?;
        let (successor, _) = self.select_successor(candidates).await?;
        self.transfer_to_successor(successor).await
    }

    pub async fn transfer_to_successor(&self, successor: NodeId) -> Result<()> {
        self.resume();
        let old_vote = self.log.get_vote();
        let transfer = self.raft.trigger().transfer_leader(successor).await;
        transfer.map_err(|error| ReplicationError::Unavailable(error.to_string()))?;
        wait_for_value(&self.group.leader_vote, |vote| *vote > old_vote).await;
        match self.get_other_leader() {
            Some(_) => Ok(()),
            None => Err(ReplicationError::Unavailable(format!(
                "node_id={successor} did not win the election"
            ))),
        }
    }

    /// Returns the serving voter with the healthiest disk, and among those the longest log. Writes
    /// are refused during a transfer, so it must not start toward a node that cannot accept it.
    pub async fn select_successor(
        &self,
        candidates: &BTreeSet<NodeId>,
    ) -> Result<(NodeId, DiskHealth)> {
        let mut voters = candidates & &self.list_voters();
        voters.remove(&self.group.host.node_id);
        if voters.is_empty() {
            let message = format!("transfer targets {candidates:?} include no other voter");
            return Err(ReplicationError::InvalidArgument(message));
        }
        let membership = self.log.get_summary().get_effective_membership();
        if let Some(demotion) = self.group.get_active_demotion(&membership) {
            voters.remove(&demotion.node_id);
        }
        let responses = self.group.poll_peers(voters);
        let mut serving = responses
            .filter(|(_, response)| std::future::ready(response.phase == ReplicaPhase::Serving));
        let mut successors = Vec::from_iter(serving.next().await);
        let deadline = tokio::time::Instant::now() + self.group.host.config.heartbeat_interval;
        while let Ok(Some(successor)) = tokio::time::timeout_at(deadline, serving.next()).await {
            successors.push(successor);
        }
        let best = successors.into_iter().min_by_key(|(_, response)| {
            (response.disk_health, Reverse(response.report.last_log_id))
        });
        best.map(|(node_id, response)| (node_id, response.disk_health))
            .ok_or_else(|| {
                ReplicationError::Unavailable(format!(
                    "no other voter in {candidates:?} is serving"
                ))
            })
    }

    /// Transfers leadership, if this replica has it, and lets the pending proposals finish.
    pub async fn hand_over_leadership(&self) {
        if self.transfer_leadership(&self.list_voters()).await.is_ok() {
            self.catch_up_with_leader().await;
        }
    }

    pub fn get_other_leader(&self) -> Option<NodeId> {
        self.group
            .get_leader()
            .filter(|&leader| leader != self.group.host.node_id)
    }

    pub fn check_leadership(&self) -> Result<()> {
        if self.raft.is_leader() {
            Ok(())
        } else {
            Err(self.create_not_leader_error())
        }
    }

    pub fn create_not_leader_error(&self) -> ReplicationError {
        ReplicationError::NotLeader {
            leader: self.get_other_leader(),
        }
    }
}
