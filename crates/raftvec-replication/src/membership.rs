//! Membership changes.
//!
//! The rejoin rule relies on three properties of these operations: a new voter is a learner first,
//! a removed voter does not stay as a learner, and a leader never removes itself.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::ChangeMembers;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::impls::EmptyNode;
use raftvec_rejoin::ReplicaReport;

use crate::instance::Instance;
use crate::protocol::{PollResponse, Request};
use crate::raft::Membership;
use crate::{NodeId, ReplicaPhase, ReplicationError};

type Result<T> = std::result::Result<T, ReplicationError>;

impl Instance {
    async fn add_learner(&self, node_id: NodeId) -> Result<()> {
        if self
            .wait_for_committed_membership()
            .await?
            .get_node(&node_id)
            .is_some()
        {
            return Ok(());
        }
        self.commit_change(ChangeMembers::AddNodes([(node_id, EmptyNode {})].into()))
            .await
    }

    pub async fn change_voters(&self, voters: BTreeSet<NodeId>) -> Result<()> {
        if voters.is_empty() {
            return Err(ReplicationError::InvalidArgument(
                "voters must not be empty".to_owned(),
            ));
        }
        let old_voters = self
            .wait_for_committed_membership()
            .await?
            .voter_ids()
            .collect();
        let new_voters = &voters - &old_voters;
        for &node_id in &new_voters {
            self.add_learner(node_id).await?;
        }
        for &node_id in &new_voters {
            self.wait_until_peer_serves(node_id).await?;
        }
        if !voters.contains(&self.group.host.node_id) {
            if voters.is_disjoint(&old_voters) {
                self.commit_change(ChangeMembers::AddVoterIds(new_voters))
                    .await?;
            }
            self.transfer_leadership(&voters).await?;
            return Err(self.create_not_leader_error());
        }
        if *self
            .wait_for_committed_membership()
            .await?
            .get_joint_config()
            != [voters.clone()]
        {
            self.commit_change(ChangeMembers::ReplaceAllVoters(voters.clone()))
                .await?;
        }
        let learners: BTreeSet<_> = self
            .wait_for_committed_membership()
            .await?
            .non_write_voter_ids()
            .collect();
        if !learners.is_empty() {
            self.commit_change(ChangeMembers::RemoveNodes(learners))
                .await?;
        }
        self.confirm_voters(voters.clone()).await?;
        self.persist_membership_commit(&voters).await
    }

    /// Waits until the disks of a majority of `voters` show that the membership is committed. The
    /// removed nodes may then delete their replicas: no later poll waits for them, even if one of
    /// those disks is lost.
    async fn persist_membership_commit(&self, voters: &BTreeSet<NodeId>) -> Result<()> {
        let (group, config) = (&self.group, &self.group.host.config);
        let get_commit_position =
            |report: ReplicaReport<_>| Some(report.committed_membership?.log_id);
        let required_position = get_commit_position(group.create_report(&self.log));
        self.log
            .sync()
            .await
            .map_err(ReplicationError::from_storage)?;
        let wait_for_voter = async |node_id| -> Result<()> {
            loop {
                let response = group
                    .call_peer(node_id, Request::DurablePoll, config.get_request_timeout())
                    .await;
                if let Ok(PollResponse { report, .. }) = response
                    && get_commit_position(report) >= required_position
                {
                    return Ok(());
                }
                tokio::time::sleep(config.heartbeat_interval).await;
                self.check_leadership()?;
            }
        };
        let mut waits = FuturesUnordered::new();
        for &node_id in voters {
            if node_id != group.host.node_id {
                waits.push(wait_for_voter(node_id));
            }
        }
        for _ in 0..voters.len() / 2 {
            waits.next().await.transpose()?;
        }
        Ok(())
    }

    /// Reads the membership linearizably. If no entry was needed, this may be a deposed leader
    /// whose group has changed since, and a concurrent call may have committed other voters.
    async fn confirm_voters(&self, voters: BTreeSet<NodeId>) -> Result<()> {
        let confirmation = self.confirm_read_index().await;
        let log_id =
            confirmation.map_err(|error| ReplicationError::Unavailable(error.to_string()))?;
        self.group.gate.wait_for_applied_index(log_id.index).await;
        let membership = self.wait_for_committed_membership().await?;
        let voter_sets = membership.get_joint_config();
        if *voter_sets != [voters] {
            return Err(ReplicationError::Unavailable(format!(
                "a concurrent change set the voters to {voter_sets:?}"
            )));
        }
        Ok(())
    }

    /// On the leader, returns the membership once no change is in progress.
    async fn wait_for_committed_membership(&self) -> Result<Membership> {
        loop {
            self.check_leadership()?;
            // Unlike the metrics, this reflects every change whose result has been returned.
            let membership = self.raft.with_raft_state(|state| {
                let (committed, effective) = (
                    state.membership_state.committed(),
                    state.membership_state.effective(),
                );
                (committed.log_id() == effective.log_id()).then(|| committed.membership().clone())
            });
            if let Ok(Some(membership)) = membership.await {
                return Ok(membership);
            }
            tokio::time::sleep(self.group.host.config.heartbeat_interval).await;
        }
    }

    async fn commit_change(&self, change: ChangeMembers<NodeId, EmptyNode>) -> Result<()> {
        // Raft refuses a change until this leader has a lease and has committed an entry.
        self.catch_up_with_leader().await;
        match self.raft.change_membership(change, false).await {
            Ok(_) => Ok(()),
            Err(RaftError::APIError(ClientWriteError::ForwardToLeader(forward))) => {
                Err(ReplicationError::NotLeader {
                    leader: forward.leader_id,
                })
            }
            Err(error) => Err(ReplicationError::Unavailable(error.to_string())),
        }
    }

    async fn wait_until_peer_serves(&self, node_id: NodeId) -> Result<()> {
        while self
            .group
            .poll_peer(node_id)
            .await
            .is_none_or(|response| response.phase != ReplicaPhase::Serving)
        {
            tokio::time::sleep(self.group.host.config.heartbeat_interval).await;
            self.check_leadership()?;
        }
        Ok(())
    }
}
