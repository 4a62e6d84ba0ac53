//! Lets the override replace voters that have left the group since the disk was copied.

use std::collections::BTreeSet;

use futures::future::join_all;
use openraft::EntryPayload;
use openraft::vote::leader_id_std::CommittedLeaderId;

use super::LocalState;
use super::history::{get_override_term, get_reconfiguration_term};
use crate::NodeId;
use crate::error::Failure;
use crate::group::Group;
use crate::protocol::Request;
use crate::raft::{Entry, LogId, Membership};

/// What the newest reachable copy of the catalog says when an operator gives the override.
#[derive(Clone, Debug, Default)]
pub struct OverridePlacement {
    /// The group's voters.
    pub voters: BTreeSet<NodeId>,
    /// The nodes of the cluster.
    pub node_ids: BTreeSet<NodeId>,
    /// A lower id that is not in `node_ids` belongs to a removed node.
    pub next_node_id: NodeId,
}

impl Group {
    /// Returns those of `node_ids` that were removed from the cluster, or reply that they have no
    /// replica of this group.
    pub(super) async fn find_former_holders(&self, node_ids: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
        let placement = self.override_placement.lock().clone();
        let timeout = self.host.config.get_request_timeout();
        let check_node = async |node_id| {
            let is_removed =
                node_id < placement.next_node_id && !placement.node_ids.contains(&node_id);
            let has_replica = self.call_peer(node_id, Request::HasReplica, timeout);
            (is_removed || matches!(has_replica.await, Ok(false))).then_some(node_id)
        };
        let results = join_all(node_ids.into_iter().map(check_node)).await;
        results.into_iter().flatten().collect()
    }
}

impl LocalState {
    /// Appends a configuration of `voters`. Replicas with the same log append the same entry.
    pub(super) async fn replace_obsolete_voters(
        &self,
        voters: BTreeSet<NodeId>,
    ) -> Result<(), Failure> {
        let (group, summary) = (&self.group, self.log.get_summary());
        let Some(last) = summary.get_last_accepted() else {
            return Ok(());
        };
        tracing::warn!(?voters, "replacing the voters of an obsolete log");
        // After a crash the entry alone could resume the group, which must still be in a new epoch.
        let term = get_override_term(summary.get_term(), group.get_unix_time());
        self.log.adopt_term(term, group.host.node_id).await?;
        let leader_id = CommittedLeaderId::new(get_reconfiguration_term(last.leader_id.term));
        let entry = Entry {
            log_id: LogId::new(leader_id, last.index + 1),
            payload: EntryPayload::Membership(Membership::from_voters(voters)),
        };
        self.log.append_entries(&[entry], || {})?;
        self.log.sync().await
    }
}
