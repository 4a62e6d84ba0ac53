//! The operator's two commands, and the waits for which a run may issue them.

use std::collections::BTreeMap;

use raftvec_replication::{NodeId, OverridePlacement, Replica, ReplicaPhase, ReplicaStatus};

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
                if let Some(statuses) = list_stalled_voters(cluster) {
                    end_demotion_wait(cluster, &statuses);
                }
            }
            Self::WatchStatus { corrupt_node } if time_ms.is_multiple_of(STATUS_INTERVAL_MS) => {
                end_documented_wait(cluster, corrupt_node)
            }
            _ => {}
        }
    }
}

/// Returns the status of each voter that is not lost, if all of them are open and stalled.
fn list_stalled_voters(cluster: &Cluster) -> Option<BTreeMap<NodeId, ReplicaStatus>> {
    let voters = cluster.environment.placement.lock().voters.clone();
    (cluster.nodes.iter())
        .filter(|node| voters.contains(&node.id) && !node.is_lost())
        .map(|node| {
            Some((
                node.id,
                node.get_status().filter(|status| status.is_stalled)?,
            ))
        })
        .collect()
}

/// Issues `cluster recover` if a group without an arbiter cannot elect a leader because of a running,
/// demoted voter, and a status names that command.
fn end_demotion_wait(cluster: &Cluster, statuses: &BTreeMap<NodeId, ReplicaStatus>) -> bool {
    let demoted = (statuses.values())
        .filter(|status| is_waiting_for(status, "cluster recover"))
        .find_map(|status| statuses.get(&status.demoted_voter?));
    let Some(demoted) = demoted.filter(|_| !cluster.environment.has_arbiter) else {
        return false;
    };
    let count_voters =
        |condition: &dyn Fn(&&ReplicaStatus) -> bool| statuses.values().filter(condition).count();
    let voter_count = cluster.environment.placement.lock().voters.len();
    let event = if voter_count == 3 {
        // The other two voters are a quorum without the demoted one.
        (statuses.len() == 2).then_some("statements_after_an_irrevocable_demotion")
    } else {
        // The demoted one of five voters cannot lead. If its log is the longest, the rejoining voters
        // do not vote for the others, which may then have no quorum.
        let has_longest_log =
            count_voters(&|status| status.last_log_index >= demoted.last_log_index) == 1;
        let other_confirmed_count =
            count_voters(&|status| status.is_confirmed) - usize::from(demoted.is_confirmed);
        (has_longest_log && other_confirmed_count <= voter_count / 2)
            .then_some("statements_for_a_demoted_voter_with_the_longest_log")
    };
    if let Some(event) = event {
        send_command(cluster, Command::Recover);
        cluster.environment.history.lock().count_events(event, 1);
    }
    event.is_some()
}

fn is_waiting_for(status: &ReplicaStatus, text: &str) -> bool {
    (status.waiting_for.iter()).any(|reason| reason.contains(text))
}

fn end_documented_wait(cluster: &mut Cluster, corrupt_node: Option<NodeId>) {
    let Some(statuses) = list_stalled_voters(cluster) else {
        return;
    };
    let voter_count = cluster.environment.placement.lock().voters.len();
    // A damaged state must be repaired unaided if a running peer's log reaches its first entry.
    let is_repairable = |damaged: &ReplicaStatus| {
        damaged.phase == ReplicaPhase::LoadingSnapshot
            && statuses.values().any(|peer| {
                !peer.has_lost_data && peer.last_log_index + 1 >= damaged.first_log_index
            })
    };
    let intact_count = statuses
        .values()
        .filter(|status| !status.has_lost_data || is_repairable(status))
        .count();
    let event = if corrupt_node.is_some() && 2 * intact_count <= voter_count {
        force_rejoin(cluster, corrupt_node);
        "overrides_after_corruption"
    } else if !end_demotion_wait(cluster, &statuses)
        && corrupt_node.is_some()
        && (statuses.values()).any(|status| is_waiting_for(status, "poll replies"))
    {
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
        Command::Recover => replica.confirm_disks_not_restored(),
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
