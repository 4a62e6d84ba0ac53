//! The evidence that a group no longer needs this node's replica.

use std::collections::BTreeSet;

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::protocol::{PollResponse, Request};
use crate::{GroupId, NodeId, ReplicaHost, ReplicaPhase};

impl ReplicaHost {
    /// Returns whether one of `voters` serves under a configuration in which this node does not
    /// vote, with a log that is not behind the local one. The local replica need not be open.
    /// An open one can be promoted at any time, so the caller must stop it without another await.
    pub async fn is_replica_removed(&self, group_id: GroupId, voters: BTreeSet<NodeId>) -> bool {
        let host = &self.options;
        let create_local_report = || {
            let group = self.get_group(group_id)?;
            Some(group.create_report(&*group.log.load_full()?))
        };
        let local_report = create_local_report();
        let local_log_id = local_report.as_ref().and_then(|report| report.last_log_id);
        let proves_removal = |PollResponse { report, phase, .. }| {
            let memberships = [report.committed_membership, report.effective_membership];
            phase == ReplicaPhase::Serving
                && report.last_log_id >= local_log_id
                && memberships
                    .into_iter()
                    .all(|members| members.is_some_and(|members| !members.has_voter(host.node_id)))
        };
        let timeout = host.config.get_request_timeout();
        let poll_voter =
            |voter| host.call_peer(group_id, voter, Request::Poll, Default::default(), timeout);
        let is_removed = FuturesUnordered::from_iter(voters.into_iter().map(poll_voter))
            .any(|response| std::future::ready(response.is_ok_and(proves_removal)))
            .await;
        // The group may have promoted this node while the response was in transit.
        is_removed
            && create_local_report().and_then(|report| report.effective_membership)
                == local_report.and_then(|report| report.effective_membership)
    }
}
