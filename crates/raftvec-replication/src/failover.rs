//! Elections that start before the election timeout.
//!
//! Each follower keeps a request open on the leader. When the leader's process exits, the
//! connection is reset, and the followers release their leases and campaign one after the other.
//! They do the same when [`crate::failure_detector`] finds the leader silent. A false positive is
//! harmless, because a pre-vote needs a majority that has released its leases.

use std::convert::Infallible;
use std::time::Duration;

use openraft::raft::TransferLeaderRequest;
use raftvec_transport::TransportError;
use tokio::time::sleep;

use crate::NodeId;
use crate::group::wait_for_value;
use crate::instance::Instance;
use crate::protocol::{LONG_POLL_DURATION, RaftRequest};
use crate::raft::Vote;

/// Lets the other followers release their leases before the first pre-vote arrives.
const FIRST_CAMPAIGN_DELAY: Duration = Duration::from_millis(5);
/// The delay between the campaigns of successive voters, which prevents split votes.
const CAMPAIGN_INTERVAL: Duration = Duration::from_millis(30);
/// After this many campaigns, only the election timeout starts further ones.
const CAMPAIGN_COUNT: usize = 3;

impl Instance {
    pub async fn monitor_leader(&self) -> Infallible {
        loop {
            self.wait_until_active().await;
            let leader_vote = *self.group.leader_vote.borrow();
            let leader_change = self.group.wait_for_leader_change(leader_vote);
            let node_id = self.group.host.node_id;
            let Some(vote) = leader_vote.filter(|vote| vote.leader_id.voted_for != node_id) else {
                leader_change.await;
                continue;
            };
            let has_stopped = tokio::select! {
                biased;
                () = leader_change => continue,
                () = self.wait_until_quiescent() => continue,
                () = self.wait_for_leader_stop(vote) => true,
                () = self.failure_detector.wait_for_silence() => false,
            };
            // A candidate has no leader, and must keep its time slots in case the vote is split.
            let is_successor =
                |leader_vote: &Option<Vote>| leader_vote.is_some_and(|new| new != vote);
            tokio::select! {
                biased;
                _ = wait_for_value(&self.group.leader_vote, is_successor) => {}
                () = self.wait_until_quiescent() => {}
                () = self.replace_leader(vote, has_stopped) => {}
            }
        }
    }

    async fn replace_leader(&self, vote: Vote, has_stopped: bool) {
        let leader = vote.leader_id.voted_for;
        tracing::debug!(leader, has_stopped, "the leader has stopped or is silent");
        if has_stopped {
            self.failure_detector.suspect_leader();
        }
        self.release_lease(vote).await;
        tokio::select! {
            biased;
            never = self.release_renewed_leases(vote), if has_stopped => match never {},
            () = self.campaign_staggered(Some(vote), Some(leader)) => {}
        }
        sleep(self.group.host.config.get_request_timeout()).await;
    }

    async fn release_lease(&self, vote: Vote) {
        // A transfer to another node has one local effect: it releases the lease.
        let request = TransferLeaderRequest::new(vote, vote.leader_id.voted_for, None);
        _ = self.raft.handle_transfer_leader(request).await;
    }

    /// The last requests of a stopped leader use another connection than the one whose reset revealed
    /// the stop. They can arrive later, and each renews the lease that blocks the election.
    async fn release_renewed_leases(&self, vote: Vote) -> Infallible {
        loop {
            sleep(FIRST_CAMPAIGN_DELAY).await;
            if self.failure_detector.is_leader_trusted() && self.has_leader_stopped(vote).await {
                self.failure_detector.suspect_leader();
                self.release_lease(vote).await;
            }
        }
    }

    async fn wait_for_leader_stop(&self, vote: Vote) {
        // The second request distinguishes a stopped process from one broken connection.
        while !(self.has_leader_stopped(vote).await && self.has_leader_stopped(vote).await) {}
    }

    async fn has_leader_stopped(&self, vote: Vote) -> bool {
        let timeout = LONG_POLL_DURATION + self.group.host.config.get_request_timeout();
        let request = RaftRequest::WatchLeader(vote);
        let response = self
            .group
            .call_peer(vote.leader_id.voted_for, request, timeout)
            .await;
        !matches!(response, Ok(true) | Err(TransportError::Timeout))
    }

    /// Uses the log rather than Raft's metrics, which can lag behind a new leader's first requests.
    pub fn is_leading_with(&self, vote: Vote) -> bool {
        self.log.get_vote() == Some(vote) && self.initial_vote != Some(vote)
    }

    /// Elects the first leader of a new or completely restarted group.
    pub async fn campaign_after_start(&self) {
        if self.group.get_leader().is_none() {
            self.campaign_staggered(self.initial_vote, None).await;
        }
    }

    /// Sends pre-votes in this voter's time slots while the local vote is `initial_vote`, its own
    /// candidacy, or one that it has refused and then adopted for its term. Voters that detect the
    /// failure at different times can still split the vote. That aligns their clocks, so the next
    /// slots differ again.
    async fn campaign_staggered(&self, initial_vote: Option<Vote>, stopped_leader: Option<NodeId>) {
        let mut candidates = self.list_voters();
        candidates.retain(|&voter| Some(voter) != stopped_leader);
        let Some(rank) = self.get_rank(&candidates) else {
            return;
        };
        sleep(FIRST_CAMPAIGN_DELAY + CAMPAIGN_INTERVAL * rank).await;
        for _ in 0..CAMPAIGN_COUNT {
            let vote = self.log.get_vote();
            let is_undecided = vote.is_some_and(|vote| {
                !vote.committed
                    && (vote.leader_id.voted_for == self.group.host.node_id
                        || *self.refused_vote.lock() == Some(vote))
            });
            // The trigger starts an election even while elections are disabled.
            if (vote != initial_vote && !is_undecided)
                || !self.is_confirmed()
                || self.applier.is_loading()
            {
                return;
            }
            _ = self.raft.trigger().elect(true).await;
            sleep(CAMPAIGN_INTERVAL * (candidates.len() as u32 + rank)).await;
        }
    }
}
