//! The evidence that a group no longer needs this node's replica.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::protocol::{PollResponse, Request};
use crate::{GroupId, NodeId, ReplicaHost, ReplicaPhase};

impl ReplicaHost {
    /// Returns whether one of `voters` serves under a configuration in which this node does not
    /// vote, with a log that is not behind the local one. The local replica need not be open.
    pub async fn is_replica_removed(&self, group_id: GroupId, voters: BTreeSet<NodeId>) -> bool {
        let host = &self.options;
        let local_log_id = self
            .get_group(group_id)
            .and_then(|group| group.create_report(&*group.log.load_full()?).last_log_id);
        let proves_removal = |PollResponse { report, phase, .. }| {
            let memberships = [report.committed_membership, report.effective_membership];
            phase == ReplicaPhase::Serving
                && report.last_log_id >= local_log_id
                && memberships
                    .into_iter()
                    .all(|members| members.is_some_and(|members| !members.has_voter(host.node_id)))
        };
        let timeout = host.config.get_request_timeout();
        let poll_voter = |voter| host.call_peer(group_id, voter, Request::Poll, None, timeout);
        FuturesUnordered::from_iter(voters.into_iter().map(poll_voter))
            .any(|response| std::future::ready(response.is_ok_and(proves_removal)))
            .await
    }
}
