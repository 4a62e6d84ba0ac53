//! Moves leadership away from a node that reaches its followers, but that they cannot reach.
//!
//! Raft uses only the leader's own connections, so it never replaces such a leader, although no
//! other node can forward a write to it.

use std::convert::Infallible;

use futures::StreamExt;
use tokio::time::{sleep, timeout};

use crate::ReplicaPhase;
use crate::group::wait_for_value;
use crate::instance::Instance;
use crate::protocol::LONG_POLL_DURATION;

/// An active follower renews its long poll in every interval. They are counted instead of timed, so
/// that a pause of the leader's process is only one.
const MAX_SILENT_INTERVAL_COUNT: u32 = 3;

impl Instance {
    pub async fn monitor_inbound_requests(&self) -> Infallible {
        let group = &self.group;
        let is_leader = || group.get_leader() == Some(group.host.node_id);
        let mut silent_count = 0;
        loop {
            if !is_leader() || self.is_quiescent() {
                silent_count = 0;
                self.wait_until_active().await;
                wait_for_value(&group.leader_vote, |vote| {
                    vote.is_some_and(|vote| vote.leader_id.voted_for == group.host.node_id)
                })
                .await;
            }
            sleep(LONG_POLL_DURATION).await;
            silent_count = match self.inbound_activity.take_flag() {
                true => 0,
                false => silent_count + 1,
            };
            if silent_count >= MAX_SILENT_INTERVAL_COUNT && is_leader() && !self.is_quiescent() {
                silent_count = 0;
                let transfer = self.transfer_to_reachable_voter();
                _ = timeout(group.host.config.get_request_timeout(), transfer).await;
            }
        }
    }

    /// The successor cannot replicate to this node, so the other voters must be a quorum without it.
    async fn transfer_to_reachable_voter(&self) {
        let members = self.log.get_effective_members();
        let mut voters = members.list_voters();
        voters.remove(&self.group.host.node_id);
        let (mut responses, mut serving_ids) = (self.group.poll_peers(voters.clone()), Vec::new());
        while !members.has_quorum(&serving_ids) {
            let Some((node_id, response)) = responses.next().await else {
                return;
            };
            serving_ids.extend((response.phase == ReplicaPhase::Serving).then_some(node_id));
        }
        if let Ok((successor, _)) = self.select_successor(&voters).await {
            tracing::warn!(
                successor,
                "transferring leadership because no follower's request arrives"
            );
            _ = self.transfer_to_successor(successor).await;
        }
    }
}
