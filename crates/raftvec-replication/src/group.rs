//! The state of a replica that outlives each [`Instance`].

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use raftvec_snapshot::Repository;
use raftvec_transfer::{Fetcher, Progress};
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::host::HostServices;
use crate::instance::Instance;
use crate::quiescence::Activity;
use crate::raft::{LogId, RaftLog, Vote};
use crate::read_gate::ReadGate;
use crate::recovery::{OverridePlacement, RecoveryTimeline, RejoinRecord};
use crate::stall::StallDetector;
use crate::{GroupId, HostOptions, NodeId, ReplicaPhase, Seed, StateMachine};

/// What the catalog says about a group.
#[derive(Clone)]
pub(crate) struct Placement {
    pub known_voters: BTreeSet<NodeId>,
    pub may_initialize: bool,
}

/// The parts of [`crate::ReplicaStatus`] that cannot be derived from other state.
#[derive(Clone, Default)]
pub(crate) struct Diagnostics {
    /// The phase while the read gate is closed.
    pub recovery_phase: ReplicaPhase,
    /// Describes a wait that the operator override ends.
    pub overridable_wait: Option<String>,
    /// A catch-up has not finished, and no voter that answers has its entries.
    pub is_below_stored_floor: bool,
    /// A demoted voter that answers, while the other voters have no quorum.
    pub uncounted_voter: Option<NodeId>,
    /// Why the replica does not restart.
    pub stop_reason: Option<String>,
    pub snapshots_saved: u64,
    pub snapshots_installed: u64,
    pub repair_count: u64,
    pub last_damage: Option<String>,
}

/// This node's part of one Raft group.
pub(crate) struct Group {
    pub host: Arc<HostOptions>,
    pub services: Arc<HostServices>,
    pub group_id: GroupId,
    pub state_machine: Arc<dyn StateMachine>,
    pub placement: Mutex<Placement>,
    /// Opened once, because a directory must have only one `Repository`.
    pub repository: OnceLock<Repository>,
    /// The state that the group starts from, until it has started.
    pub seed: Mutex<Option<Seed>>,
    /// Present before `instance`, so that polls are answered while Raft is stopped.
    pub log: ArcSwapOption<RaftLog>,
    /// Set before `log` is first present.
    pub rejoin_record: OnceLock<RejoinRecord>,
    /// Present while Raft runs.
    pub instance: ArcSwapOption<Instance>,
    /// The vote of the current leader.
    pub leader_vote: watch::Sender<Option<Vote>>,
    pub gate: ReadGate,
    pub activity: Activity,
    pub diagnostics: Mutex<Diagnostics>,
    pub transfer_progress: Progress,
    pub timeline: Mutex<RecoveryTimeline>,
    /// The commit index in the last append request. It serves only to estimate progress.
    pub leader_commit_index: AtomicU64,
    /// A local entry that a damaged peer knows to be committed. Setting it restarts the instance.
    pub reported_commit: watch::Sender<Option<LogId>>,
    /// Set by the operator override, and cleared by the next polling round.
    pub is_rejoin_forced: AtomicBool,
    /// The nodes that the override polls in addition to the voters.
    pub replica_holders: Mutex<BTreeSet<NodeId>>,
    pub override_placement: Mutex<OverridePlacement>,
    /// The last leader that sent a request while Raft was stopped.
    pub contacting_leader: Mutex<Option<NodeId>>,
    /// Set when a peer knows a later incarnation of this replica, until the next rejoin begins.
    pub is_replaced: watch::Sender<bool>,
    /// Set when an operator states that no disk is old, and cleared by the next poll.
    pub are_disks_confirmed_not_restored: AtomicBool,
    /// Whether the group's creation or restore is unfinished.
    pub is_being_created: AtomicBool,
    /// Set before the replica is deleted, when no quiescent peer depends on it any more.
    pub is_being_removed: AtomicBool,
    /// The membership entry whose demotion an operator has revoked.
    pub overridden_membership: Mutex<Option<LogId>>,
    pub stall_detector: Mutex<StallDetector>,
    /// Set while the local state is known to be wrong and has not been discarded.
    pub needs_rebuild: watch::Sender<bool>,
    /// Set while the requested rebuild needs the operator override.
    pub may_hold_only_copy: AtomicBool,
    /// Set while the caught-up replica leaves the reads to its peers, because its state is cold.
    pub is_warming: AtomicBool,
    pub stop_token: CancellationToken,
    pub supervisor: TaskTracker,
    blocking_work: TaskTracker,
}

impl Group {
    pub fn new(
        host: Arc<HostOptions>,
        services: Arc<HostServices>,
        group_id: GroupId,
        placement: Placement,
        state_machine: Arc<dyn StateMachine>,
    ) -> Self {
        Self {
            host,
            services,
            group_id,
            state_machine,
            placement: Mutex::new(placement),
            repository: OnceLock::new(),
            seed: Mutex::new(None),
            log: ArcSwapOption::empty(),
            rejoin_record: OnceLock::new(),
            instance: ArcSwapOption::empty(),
            leader_vote: watch::Sender::new(None),
            gate: ReadGate::new(),
            activity: Activity::default(),
            diagnostics: Mutex::default(),
            transfer_progress: Progress::default(),
            timeline: Mutex::new(RecoveryTimeline::new()),
            leader_commit_index: AtomicU64::new(0),
            reported_commit: watch::Sender::new(None),
            is_rejoin_forced: AtomicBool::new(false),
            replica_holders: Mutex::default(),
            override_placement: Mutex::default(),
            contacting_leader: Mutex::default(),
            is_replaced: watch::Sender::new(false),
            are_disks_confirmed_not_restored: AtomicBool::new(false),
            is_being_created: AtomicBool::new(false),
            is_being_removed: AtomicBool::new(false),
            overridden_membership: Mutex::new(None),
            stall_detector: Mutex::default(),
            needs_rebuild: watch::Sender::new(false),
            may_hold_only_copy: AtomicBool::new(false),
            is_warming: AtomicBool::new(false),
            stop_token: CancellationToken::new(),
            supervisor: create_closed_tracker(),
            blocking_work: create_closed_tracker(),
        }
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        let vote = (*self.leader_vote.borrow())?;
        // Raft publishes no change of leader while a newer vote waits for a full or stalled disk.
        let is_superseded = self
            .log
            .load()
            .as_ref()
            .is_some_and(|log| log.get_vote() > Some(vote));
        (!is_superseded).then_some(vote.leader_id.voted_for)
    }

    pub async fn wait_for_leader_change(&self, previous_vote: Option<Vote>) {
        wait_for_value(&self.leader_vote, |vote| *vote != previous_vote).await;
    }

    /// Returns the other members according to the log and the placement.
    pub fn list_peers(&self) -> BTreeSet<NodeId> {
        let mut peers = self.placement.lock().known_voters.clone();
        if let Some(log) = self.log.load_full() {
            peers.extend(log.get_summary().get_effective_membership().voter_ids());
        }
        peers.remove(&self.host.node_id);
        peers
    }

    /// Returns the names of `node_ids` as a set, for a message.
    pub fn format_nodes(&self, node_ids: &BTreeSet<NodeId>) -> String {
        let resolver = &self.host.address_resolver;
        let names = node_ids.iter().map(|&id| resolver.get_node_name(id));
        format!("{{{}}}", Vec::from_iter(names).join(", "))
    }

    /// Stops serving reads until the replica has caught up again.
    pub fn enter_recovery_phase(&self, phase: ReplicaPhase) {
        self.diagnostics.lock().recovery_phase = phase;
        self.gate.close();
        self.record_phase(phase);
    }

    pub fn set_overridable_wait(&self, description: Option<String>) {
        self.diagnostics.lock().overridable_wait = description;
    }

    /// Reports damage once, however often a repair is attempted.
    pub fn record_damage(&self, description: String) {
        let mut diagnostics = self.diagnostics.lock();
        if diagnostics.last_damage.as_ref() != Some(&description) {
            tracing::warn!(
                group_id = self.group_id,
                damage = description,
                "repairing the replica"
            );
            diagnostics.repair_count += 1;
            diagnostics.last_damage = Some(description);
        }
    }

    pub fn request_rebuild(&self, reason: &str) {
        self.record_damage(reason.to_owned());
        self.needs_rebuild.send_replace(true);
        self.gate.close();
    }

    /// Runs `work` on the blocking executor. It continues if the future is dropped.
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let token = self.blocking_work.token();
        let tracked_work = move || {
            let _token = token;
            work()
        };
        self.host.executor.run(tracked_work).await
    }

    /// Like [`Self::run_blocking`], once `work` has one of `permits`.
    pub async fn run_bounded<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let permit = permits.clone().acquire_owned().await;
        let bounded_work = move || {
            let _permit = permit;
            work()
        };
        self.run_blocking(bounded_work).await
    }

    /// Returns a fetcher whose file operations count as blocking work.
    pub fn create_fetcher(&self) -> Fetcher {
        let fetcher = self.services.fetcher.clone();
        fetcher.with_task_tracker(&self.blocking_work)
    }

    pub async fn wait_for_blocking_work(&self) {
        self.blocking_work.wait().await;
    }

    /// Stops the replica and waits until it no longer uses its files or its state machine.
    pub async fn stop(&self) {
        self.stop_token.cancel();
        self.supervisor.wait().await;
    }

    pub async fn stop_for_removal(&self) {
        self.is_being_removed.store(true, Ordering::Relaxed);
        self.stop().await;
    }
}

/// Returns a tracker whose `wait` completes whenever it tracks nothing.
pub(crate) fn create_closed_tracker() -> TaskTracker {
    let tracker = TaskTracker::new();
    tracker.close();
    tracker
}

/// Returns the first value of `sender` that satisfies `condition`.
pub(crate) async fn wait_for_value<T: Clone>(
    sender: &watch::Sender<T>,
    condition: impl FnMut(&T) -> bool,
) -> T {
    let mut receiver = sender.subscribe();
    let value = receiver.wait_for(condition).await;
    value
        .expect("the borrowed sender keeps the channel open")
        .clone()
}
