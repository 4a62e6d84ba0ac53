//! The first message of a returning replica, whose response tells it whether to load its state.

use std::time::Duration;

use futures::future::join_all;
use openraft::LogIdOptionExt;
use tokio::time::timeout;

use crate::NodeId;
use crate::group::wait_for_value;
use crate::handler::Rejection;
use crate::instance::Instance;
use crate::protocol::RaftRequest;

/// Without a leader's response in this time, the replica loads its local snapshot.
const LEADER_RESPONSE_TIMEOUT: Duration = Duration::from_millis(50);

impl Instance {
    /// Ends the leader's backoff. If the message is lost, the leader's next retry finds the replica.
    pub async fn announce_start(&self) {
        let group = &self.group;
        let timeout = group.host.config.get_request_timeout();
        let announce = async |peer| {
            let response = group.call_peer(peer, RaftRequest::AnnounceStart, timeout);
            if let Ok(Some(first_index)) = response.await {
                self.leader_first_index.send_replace(Some(first_index));
            }
        };
        join_all(group.list_peers().into_iter().map(announce)).await;
        // Without a leader, no entry is known to be trimmed.
        self.leader_first_index
            .send_modify(|index| _ = index.get_or_insert(0));
    }

    /// On the leader, returns the index of the first entry that it can still send.
    pub async fn handle_announcement(&self, source: NodeId) -> Result<Option<u64>, Rejection> {
        self.followers.start_announcements.notify_waiters();
        self.raft.trigger().reset_backoff([source]).await?;
        self.raft.trigger().heartbeat().await?;
        let first_index = self.followers.get_first_retained_index();
        Ok(self
            .raft
            .is_leader()
            .then(|| first_index.max(self.log.get_first_index())))
    }

    /// Returns whether the leader has trimmed entries that this replica lacks. It is only a hint.
    pub async fn expects_snapshot_offer(&self) -> bool {
        let response = wait_for_value(&self.leader_first_index, Option::is_some);
        let first_index = timeout(LEADER_RESPONSE_TIMEOUT, response).await;
        first_index.ok().flatten() > Some(self.log.get_summary().last.next_index())
    }
}
