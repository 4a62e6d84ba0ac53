//! Faults, and the seeded plan that combines them.

use std::time::Duration;

use raftvec_history::Rule;
use rand::prelude::*;
use serde::Serialize;

use crate::choose_element;

/// A kind of fault. It affects [`Fault::node_index`] unless stated otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// SIGKILL.
    Kill,
    /// SIGTERM, after which the process must exit with status 0.
    Terminate,
    /// SIGKILL, and loss of the runtime directory.
    Reboot,
    /// SIGSTOP.
    Pause,
    /// No bytes pass between the node and any other.
    Isolate,
    /// No bytes pass between the node and [`Fault::peer_index`].
    CutLink,
    /// No bytes pass between the other nodes and the node with [`Fault::peer_index`].
    Split,
    /// The node can call the others, but their calls do not reach it.
    BlockInbound,
    /// The others can call the node, but its calls do not reach them.
    BlockOutbound,
    /// The node's calls reach the others, but no bytes reach the node.
    BlockReceiving,
    /// All peer connections from and to the node are closed at once.
    ResetConnections,
    /// SIGKILL for all other nodes, so that no shard has a majority.
    KillMajority,
    /// No bytes pass between any two nodes, so that no shard has a majority.
    PartitionAll,
    /// SIGKILL for all nodes.
    KillAll,
    /// SIGKILL for all nodes, and loss of their runtime directories.
    RebootAll,
    /// The node restarts with an empty data directory.
    EmptyDisk,
    /// The node restarts with its last [`Step::CopyDisk`].
    OldDisk,
    /// The node restarts with damaged files.
    CorruptAtRest,
    /// Files are damaged under the running process, which restarts when the fault is healed.
    CorruptWhileRunning,
    /// Every write to the data directory fails with `ENOSPC`.
    FullDisk,
    /// Every fsync is delayed.
    SlowDisk,
    /// The real-time clock jumps either way by up to a year, and the monotonic clock forward.
    ClockJump,
    /// The node restarts with a memory limit near or below its usage, and again when this is healed.
    LowMemory,
    /// Like `LowMemory`, for all nodes.
    LowMemoryAll,
}

impl FaultKind {
    /// Every kind.
    pub const ALL: [Self; 24] = [
        Self::Kill,
        Self::Terminate,
        Self::Reboot,
        Self::Pause,
        Self::Isolate,
        Self::CutLink,
        Self::Split,
        Self::BlockInbound,
        Self::BlockOutbound,
        Self::BlockReceiving,
        Self::ResetConnections,
        Self::KillMajority,
        Self::PartitionAll,
        Self::KillAll,
        Self::RebootAll,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::CorruptAtRest,
        Self::CorruptWhileRunning,
        Self::FullDisk,
        Self::SlowDisk,
        Self::ClockJump,
        Self::LowMemory,
        Self::LowMemoryAll,
    ];

    /// The kinds that need no memory limit.
    pub const BASIC: &[Self] = Self::ALL.split_at(Self::COUNT).0;

    /// A result of [`generate_plan`] with at least this many faults has every basic kind.
    pub const COUNT: usize = 22;

    fn damages_disk(self) -> bool {
        matches!(
            self,
            Self::EmptyDisk | Self::OldDisk | Self::CorruptAtRest | Self::CorruptWhileRunning
        )
    }
}

/// One fault, which lasts from [`Step::Inject`] to [`Step::Heal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What happens.
    pub kind: FaultKind,
    /// The affected node.
    pub node_index: usize,
    /// The second node of a kind that involves two.
    pub peer_index: usize,
    /// Decides details such as the damaged bytes and the length of a delay. If it is odd, a node
    /// that restarts with a changed disk also loses its runtime directory.
    pub seed: u64,
}

impl Fault {
    /// Creates a fault of a kind that involves one node.
    pub fn new(kind: FaultKind, node_index: usize) -> Self {
        Self {
            kind,
            node_index,
            peer_index: node_index,
            seed: 0,
        }
    }
}

/// Background work that a fault can interrupt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    /// The node is writing a file of a snapshot.
    Snapshot,
    /// The node has removed an obsolete manifest, and has yet to remove its files and trim the log.
    Trim,
    /// The node, whose disk is emptied for this, is writing a block that it fetched from a peer.
    Transfer,
    /// The node is being drained, and the catalog lists a replica move.
    MembershipChange,
}

/// One step of a plan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Starts an activity on the node with this index. Except for a membership change, it is held
    /// at a file operation until the next fault has been injected.
    Begin(Activity, usize),
    /// Starts a fault.
    Inject(Fault),
    /// Ends a fault.
    Heal(Fault),
    /// Saves a copy of the data directory of the node with this index.
    CopyDisk(usize),
    /// Fills and deletes a tenant, so that the nodes of its shard erase their log files.
    DeleteTenant,
    /// Lets the workload run.
    Wait(Duration),
    /// Cancels any drain, and waits until every replica serves and may vote. All faults must have
    /// been healed.
    AwaitRecovery,
    /// Waits until every group has demoted or replaced the stopped node, or does not depend on it.
    AwaitDemotions,
    /// Waits until every group and every running replica serves, while a node is stopped.
    AwaitService {
        /// Whether to run `cluster recover` for as long as a group waits.
        may_use_command: bool,
    },
    /// Repeats the preceding steps until the history has a violation, for a test of a deliberate bug.
    RepeatUntilViolation {
        /// The number of steps to repeat.
        step_count: usize,
        /// The rule that must be broken, or `None` for any.
        rule: Option<Rule>,
    },
}

const MAX_FAULTS_PER_ROUND: usize = 4;
const ACTIVITY_CYCLE: [Option<Activity>; 5] = [
    Some(Activity::Snapshot),
    Some(Activity::Trim),
    Some(Activity::Transfer),
    Some(Activity::MembershipChange),
    None,
];

/// Returns a plan of [`FaultKind::BASIC`].
pub fn generate_plan(seed: u64, fault_count: usize, node_count: usize) -> Vec<Step> {
    generate_plan_of_kinds(FaultKind::BASIC, seed, fault_count, node_count)
}

/// Returns rounds of overlapping faults for a cluster of `node_count` nodes, at least two. A round
/// damages the disk of at most one node and ends with a full recovery, as the fault model requires.
pub fn generate_plan_of_kinds(
    distinct_kinds: &[FaultKind],
    seed: u64,
    fault_count: usize,
    node_count: usize,
) -> Vec<Step> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut kinds = distinct_kinds.repeat(fault_count.div_ceil(distinct_kinds.len()));
    kinds[fault_count - fault_count % distinct_kinds.len()..].shuffle(&mut rng);
    kinds.truncate(fault_count);
    kinds.shuffle(&mut rng);

    let mut steps = Vec::from_iter((0..node_count).map(Step::CopyDisk));
    for activity in ACTIVITY_CYCLE.into_iter().cycle() {
        if kinds.is_empty() {
            break;
        }
        let round_kinds = kinds.split_off(
            kinds
                .len()
                .saturating_sub(rng.random_range(1..=MAX_FAULTS_PER_ROUND)),
        );
        steps.extend(generate_round(activity, round_kinds, node_count, &mut rng));
    }
    steps
}

fn generate_round(
    activity: Option<Activity>,
    mut kinds: Vec<FaultKind>,
    node_count: usize,
    rng: &mut StdRng,
) -> Vec<Step> {
    let subject_index = rng.random_range(0..node_count);
    let mut steps = Vec::from_iter(activity.map(|activity| Step::Begin(activity, subject_index)));
    let mut active_faults = Vec::new();
    loop {
        if let Some(kind) = kinds.pop_if(|_| active_faults.is_empty() || rng.random_bool(0.6)) {
            let node_index = if kind.damages_disk() || rng.random_bool(0.4) {
                subject_index
            } else {
                rng.random_range(0..node_count)
            };
            let peer_index = (node_index + rng.random_range(1..node_count)) % node_count;
            let fault = Fault {
                kind,
                node_index,
                peer_index,
                seed: rng.random(),
            };
            active_faults.push(fault);
            steps.push(Step::Inject(fault));
        } else if active_faults.is_empty() {
            break;
        } else {
            steps.push(Step::Heal(
                active_faults.swap_remove(rng.random_range(0..active_faults.len())),
            ));
        }
        // These lie on both sides of the election timeout and of the default staleness bound.
        let max_wait_ms = choose_element(&[50, 400, 1_200, 3_000], rng);
        steps.push(Step::Wait(Duration::from_millis(
            rng.random_range(max_wait_ms / 4..max_wait_ms),
        )));
    }
    steps.extend([
        Step::AwaitRecovery,
        Step::CopyDisk(rng.random_range(0..node_count)),
    ]);
    steps
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn plan_depends_only_on_its_arguments() {
        assert_eq!(generate_plan(1, 50, 4), generate_plan(1, 50, 4));
        assert_ne!(generate_plan(1, 50, 4), generate_plan(2, 50, 4));
    }

    #[test]
    fn each_round_heals_its_faults_and_damages_at_most_one_disk() {
        let mut kinds = Vec::new();
        for round in generate_plan_of_kinds(&FaultKind::ALL, 1, 500, 4)
            .split(|step| *step == Step::AwaitRecovery)
        {
            let mut damaged_nodes = BTreeSet::new();
            for (step_index, step) in round.iter().enumerate() {
                match *step {
                    Step::Begin(Activity::Transfer, node_index) => {
                        _ = damaged_nodes.insert(node_index)
                    }
                    Step::Inject(fault) => {
                        assert!(round[step_index..].contains(&Step::Heal(fault)));
                        damaged_nodes.extend(fault.kind.damages_disk().then_some(fault.node_index));
                        kinds.push(fault.kind);
                    }
                    _ => {}
                }
            }
            assert!(damaged_nodes.len() <= 1, "{round:?}");
        }
        assert_eq!(kinds.len(), 500);
        assert_eq!(BTreeSet::from_iter(kinds), FaultKind::ALL.into());
    }
}
