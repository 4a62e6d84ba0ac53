//! The operator's two commands, and the waits for which a run may issue them.

use raftvec_replication::{NodeId, OverridePlacement, Replica, ReplicaStatus};

use crate::cluster::Cluster;
use crate::node::Node;

const STATUS_INTERVAL_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Command {
    /// `cluster recover`, which must lose nothing.
    Recover,
    /// `cluster force-rejoin`, which must keep every entry that a running replica holds.
    ForceRejoin,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Operator {
    /// The group must recover unaided.
    Absent,
    /// Issues a command when the status shows one of the documented waits after the loss of a node.
    WatchStatus {
        /// The node whose disk may be corrupt.
        corrupt_node: Option<NodeId>,
    },
    /// Repeats a command, whether it is needed or not. It may lose no more than its first issue.
    Repeat { command: Command, interval_ms: u64 },
}

impl Operator {
    pub fn issue_due_commands(self, cluster: &mut Cluster) {
        let time_ms = cluster.environment.get_time_ms();
        match self {
            Self::Repeat {
                command,
                interval_ms,
            } if time_ms.is_multiple_of(interval_ms) => _ = send_command(cluster, command),
            Self::WatchStatus { corrupt_node } if time_ms.is_multiple_of(STATUS_INTERVAL_MS) => {
                end_documented_wait(cluster, corrupt_node)
            }
            _ => {}
        }
    }
}

fn end_documented_wait(cluster: &mut Cluster, corrupt_node: Option<NodeId>) {
    let voters = cluster.environment.placement.lock().voters.clone();
    let nodes = cluster
        .nodes
        .iter()
        .filter(|node| voters.contains(&node.id));
    let statuses = Vec::from_iter(nodes.filter_map(Node::get_status));
    if !statuses.iter().all(|status| status.is_stalled) {
        return;
    }
    let is_waiting_for = |text: &str| {
        let has_text = |reason: &String| reason.contains(text);
        let has_reason = |status: &ReplicaStatus| status.waiting_for.iter().any(has_text);
        statuses.iter().any(has_reason)
    };
    let intact_count = statuses
        .iter()
        .filter(|status| !status.has_lost_data)
        .count();
    let event = if corrupt_node.is_some() && 2 * intact_count <= voters.len() {
        force_rejoin(cluster, corrupt_node);
        "overrides_after_corruption"
    } else if !cluster.environment.has_arbiter && is_waiting_for("was demoted") {
        send_command(cluster, Command::Recover);
        match voters.len() {
            3 => "statements_after_an_irrevocable_demotion",
            _ => "statements_for_a_demoted_voter_with_the_longest_log",
        }
    } else if corrupt_node.is_some() && is_waiting_for("poll replies") {
        send_command(cluster, Command::Recover);
        "statements_after_corruption"
    } else {
        return;
    };
    cluster.environment.history.lock().count_events(event, 1);
}

/// Issues an override that may lose the entries which no running replica but `corrupt_node` holds.
/// Returns the nodes whose replicas were waiting.
pub(crate) fn force_rejoin(cluster: &mut Cluster, corrupt_node: Option<NodeId>) -> Vec<NodeId> {
    let placement = cluster.environment.placement.lock().clone();
    let is_intact = |node: &&Node| placement.has_replica(node.id) && Some(node.id) != corrupt_node;
    let intact_nodes = cluster.nodes.iter().filter(is_intact);
    let retained_length = intact_nodes.map(Node::get_held_length).max().unwrap_or(0);
    tracing::info!(retained_length, "override");
    cluster
        .environment
        .history
        .lock()
        .accept_loss(retained_length);
    for node in &mut cluster.nodes {
        node.accept_loss(retained_length);
    }
    send_command(cluster, Command::ForceRejoin)
}

/// Returns the nodes whose replicas were waiting.
fn send_command(cluster: &Cluster, command: Command) -> Vec<NodeId> {
    let placement = cluster.environment.placement.lock().clone();
    let node_ids = || cluster.nodes.iter().map(|node| node.id);
    let end_wait = |replica: &Replica| match command {
        Command::Recover => replica.vouch_for_disks(),
        Command::ForceRejoin => {
            replica.add_replica_holders(node_ids().filter(|&id| placement.has_replica(id)));
            replica.set_override_placement(OverridePlacement {
                voters: placement.voters.clone(),
                node_ids: node_ids().collect(),
                next_node_id: cluster.nodes.len() as NodeId + 1,
            });
            replica.force_rejoin()
        }
    };
    let was_waiting = |node: &&Node| node.access_replica(end_wait) == Some(true);
    cluster
        .nodes
        .iter()
        .filter(was_waiting)
        .map(|node| node.id)
        .collect()
}
