//! Membership changes.
//!
//! The rejoin rule relies on three properties of these operations: a new voter is a learner in a
//! committed configuration first, a removed voter does not stay as a learner, and a leader never
//! removes itself. A new voter catches up as a read replica, so polls need it only briefly.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::{ClientWriteError, RaftError};
use openraft::{EntryPayload, Precondition};
use raftvec_api::CLUSTER_VERSION_2;
use raftvec_rejoin::ReplicaReport;

use crate::group::Group;
use crate::instance::Instance;
use crate::protocol::{PollResponse, Request};
use crate::raft::{Members, Membership, StoredMembership, TypeConfig};
use crate::{NodeId, ReplicaPhase, ReplicationError};

type Result<T> = std::result::Result<T, ReplicationError>;

impl Group {
    /// Returns whether every node can decode read replicas, demotions and barrier requests.
    pub fn supports_roles(&self) -> bool {
        self.host.cluster_version.get() >= CLUSTER_VERSION_2
    }
}

impl Instance {
    pub async fn change_members(
        &self,
        voters: BTreeSet<NodeId>,
        read_replicas: BTreeSet<NodeId>,
    ) -> Result<()> {
        self.check_members(&voters, &read_replicas)?;
        let current = self.wait_for_committed_membership().await?;
        let old_voters = current.membership().list_voters();
        let new_voters = &voters - &old_voters;
        self.edit_members(|members| {
            let added_nodes = &(&voters | &read_replicas) - &members.list_nodes();
            if self.group.supports_roles() {
                members.read_replicas.extend(added_nodes);
            } else {
                members.learners.extend(added_nodes);
            }
        })
        .await?;
        for &node_id in &new_voters {
            self.wait_until_peer_serves(node_id).await?;
        }
        if !voters.contains(&self.group.host.node_id) {
            if voters.is_disjoint(&old_voters) {
                self.replace_voters(&(&old_voters | &voters)).await?;
            }
            self.transfer_leadership(&voters).await?;
            return Err(self.create_not_leader_error());
        }
        self.replace_voters(&voters).await?;
        self.edit_members(|members| {
            members.learners.clear();
            members.read_replicas = &read_replicas - &members.list_voters();
        })
        .await?;
        self.confirm_voters(voters.clone()).await?;
        self.persist_membership_commit(&voters).await
    }

    fn check_members(
        &self,
        voters: &BTreeSet<NodeId>,
        read_replicas: &BTreeSet<NodeId>,
    ) -> Result<()> {
        let message = if voters.is_empty() {
            "voters must not be empty".to_owned()
        } else if !voters.is_disjoint(read_replicas) {
            format!("voters {voters:?} and read_replicas {read_replicas:?} overlap")
        } else if !read_replicas.is_empty() && !self.group.supports_roles() {
            format!("read_replicas {read_replicas:?} require cluster version {CLUSTER_VERSION_2}")
        } else {
            return Ok(());
        };
        Err(ReplicationError::InvalidArgument(message))
    }

    /// Each step checks that its predecessor still holds, since changes can run concurrently.
    async fn replace_voters(&self, voters: &BTreeSet<NodeId>) -> Result<()> {
        // Without a majority of `voters`, the joint configuration could be neither committed nor undone.
        let target = Membership::from_voters(voters.clone());
        if !self.log.get_effective_members().voter_sets.contains(voters)
            && !self.has_serving_quorum(&target, None).await
        {
            return Err(ReplicationError::Unavailable(format!(
                "no majority of voters {voters:?} serves"
            )));
        }
        self.edit_members(|members| {
            members.learners.extend(voters & &members.read_replicas);
            members.read_replicas = &members.read_replicas - voters;
        })
        .await?;
        self.edit_members(|members| {
            let candidates = &members.list_voters() | &members.learners;
            if !members.voter_sets.contains(voters) && voters.is_subset(&candidates) {
                members.voter_sets.push(voters.clone());
                members.learners = &members.learners - voters;
            }
        })
        .await?;
        self.edit_members(|members| {
            if members.voter_sets.contains(voters) {
                members.voter_sets = vec![voters.clone()];
                members
                    .demotion
                    .take_if(|demotion| !voters.contains(&demotion.node_id));
            }
        })
        .await
    }

    /// Returns whether this node and the serving voters other than `excluded_voter` are a quorum.
    pub async fn has_serving_quorum(
        &self,
        members: &Members,
        excluded_voter: Option<NodeId>,
    ) -> bool {
        let mut serving = vec![self.group.host.node_id];
        let mut peers = members.list_voters();
        peers.retain(|&node_id| node_id != serving[0] && Some(node_id) != excluded_voter);
        let mut responses = self.group.poll_peers(peers);
        while !members.has_quorum(&serving) {
            let Some((node_id, response)) = responses.next().await else {
                return false;
            };
            serving.extend((response.phase == ReplicaPhase::Serving).then_some(node_id));
        }
        true
    }

    /// Commits the result of `edit` on the committed membership, unless it changes nothing.
    async fn edit_members(&self, edit: impl FnOnce(&mut Members)) -> Result<()> {
        let current = self.wait_for_committed_membership().await?;
        let mut members = current.membership().0.clone();
        edit(&mut members);
        if members == current.membership().0 {
            return Ok(());
        }
        self.catch_up_with_leader().await;
        self.commit_members(&current, members).await
    }

    /// Waits until the disks of a majority of `voters` show that the membership is committed. The
    /// removed nodes may then delete their replicas: no later poll waits for them, even if one of
    /// those disks is lost.
    pub async fn persist_membership_commit(&self, voters: &BTreeSet<NodeId>) -> Result<()> {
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
        let voter_sets = &membership.membership().voter_sets;
        if *voter_sets != [voters] {
            return Err(ReplicationError::Unavailable(format!(
                "a concurrent change set the voters to {voter_sets:?}"
            )));
        }
        Ok(())
    }

    /// On the leader, returns the membership once no change is in progress.
    pub async fn wait_for_committed_membership(&self) -> Result<StoredMembership> {
        loop {
            self.check_leadership()?;
            // Unlike the metrics, this reflects every change whose result has been returned.
            let membership = self.raft.with_raft_state(|state| {
                let (committed, effective) = (
                    state.membership_state.committed(),
                    state.membership_state.effective(),
                );
                (committed.log_id() == effective.log_id()).then(|| (**committed).clone())
            });
            if let Ok(Some(membership)) = membership.await {
                return Ok(membership);
            }
            tokio::time::sleep(self.group.host.config.heartbeat_interval).await;
        }
    }

    /// Commits `members` as the successor of `current`, unless another change came first. Call
    /// [`Self::catch_up_with_leader`] before: Raft refuses a change until this leader has a lease and
    /// has committed an entry.
    pub async fn commit_members(&self, current: &StoredMembership, members: Members) -> Result<()> {
        // A poll that has not seen this joint configuration may have skipped voters. What those count
        // is harmless only once the even half has committed an entry that is newer than that poll.
        let joint = current.membership();
        if joint.may_poll_skip_counted_voter() && members.voter_sets.len() < joint.voter_sets.len()
        {
            self.raft.write_blank().await.map_err(convert_write_error)?;
        }
        let precondition = Precondition::LastMembershipLogId {
            last_membership_log_id: *current.log_id(),
        };
        let append =
            self.raft
                .append_membership(Membership(members), EntryPayload::Blank, [precondition]);
        append.await.map(drop).map_err(convert_write_error)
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

fn convert_write_error(
    error: RaftError<TypeConfig, ClientWriteError<TypeConfig>>,
) -> ReplicationError {
    match error {
        RaftError::APIError(ClientWriteError::ForwardToLeader(forward)) => {
            ReplicationError::NotLeader {
                leader: forward.leader_id,
            }
        }
        error => ReplicationError::Unavailable(error.to_string()),
    }
}
