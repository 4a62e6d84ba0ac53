//! The operator's two commands, and the waits for which a run may issue them.

use raftvec_replication::{NodeId, OverridePlacement, Replica, ReplicaPhase, ReplicaStatus};

use crate::cluster::Cluster;
use crate::node::Node;

const STATUS_INTERVAL_MS: u64 = 1000;
const LONGEST_LOG_EVENT: &str = "statements_for_a_demoted_voter_with_the_longest_log";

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
    /// From `start_ms` on, ends only the wait for a demoted voter that has the longest log.
    WatchDemotion { start_ms: u64 },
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
            Self::WatchDemotion { start_ms }
                if time_ms >= start_ms && time_ms.is_multiple_of(STATUS_INTERVAL_MS) =>
            {
                end_wait_for_longest_log(cluster)
            }
            Self::WatchStatus { corrupt_node } if time_ms.is_multiple_of(STATUS_INTERVAL_MS) => {
                end_documented_wait(cluster, corrupt_node)
            }
            _ => {}
        }
    }
}

fn list_voter_statuses(cluster: &Cluster) -> Vec<ReplicaStatus> {
    let voters = cluster.environment.placement.lock().voters.clone();
    let nodes = cluster
        .nodes
        .iter()
        .filter(|node| voters.contains(&node.id));
    nodes.filter_map(Node::get_status).collect()
}

/// The demoted one of five voters cannot lead. If its log is the longest, the rejoining voters do not
/// vote for the others, which may then have no quorum. Only an arbiter ends that wait unaided.
fn end_wait_for_longest_log(cluster: &mut Cluster) {
    let statuses = list_voter_statuses(cluster);
    if cluster.environment.has_arbiter
        || statuses.len() < 5
        || !statuses.iter().all(|status| status.is_stalled)
    {
        return;
    }
    let demoted = cluster.nodes.iter().find_map(|node| {
        (node.get_status()).filter(|status| status.demoted_voter == Some(node.id))
    });
    let Some(demoted) = demoted else {
        return;
    };
    let count_voters =
        |condition: &dyn Fn(&&ReplicaStatus) -> bool| statuses.iter().filter(condition).count();
    let has_longest_log =
        count_voters(&|status| status.last_log_index >= demoted.last_log_index) == 1;
    let confirmed_count = count_voters(&|status| status.is_confirmed);
    if has_longest_log && confirmed_count <= statuses.len() / 2 + usize::from(demoted.is_confirmed)
    {
        send_command(cluster, Command::Recover);
        let mut history = cluster.environment.history.lock();
        history.count_events(LONGEST_LOG_EVENT, 1);
    }
}

fn end_documented_wait(cluster: &mut Cluster, corrupt_node: Option<NodeId>) {
    let voters = cluster.environment.placement.lock().voters.clone();
    let statuses = list_voter_statuses(cluster);
    if !statuses.iter().all(|status| status.is_stalled) {
        return;
    }
    let is_waiting_for = |text: &str| {
        let has_text = |reason: &String| reason.contains(text);
        let has_reason = |status: &ReplicaStatus| status.waiting_for.iter().any(has_text);
        statuses.iter().any(has_reason)
    };
    // A damaged state must be repaired unaided if a running peer's log reaches its first entry.
    let is_repairable = |damaged: &ReplicaStatus| {
        damaged.phase == ReplicaPhase::LoadingSnapshot
            && statuses.iter().any(|peer| {
                !peer.has_lost_data && peer.last_log_index + 1 >= damaged.first_log_index
            })
    };
    let intact_count = statuses
        .iter()
        .filter(|status| !status.has_lost_data || is_repairable(status))
        .count();
    let event = if corrupt_node.is_some() && 2 * intact_count <= voters.len() {
        force_rejoin(cluster, corrupt_node);
        "overrides_after_corruption"
    } else if !cluster.environment.has_arbiter && is_waiting_for("was demoted") {
        send_command(cluster, Command::Recover);
        match voters.len() {
            3 => "statements_after_an_irrevocable_demotion",
            _ => LONGEST_LOG_EVENT,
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
