//! One run of Raft for a replica. A repair replaces the instance as a process restart would.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use futures::future::{BoxFuture, join, join3};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use raftvec_rejoin::Rejoin;
use tokio::sync::{Semaphore, watch};

use crate::NodeId;
use crate::error::Failure;
use crate::failure_detector::FailureDetector;
use crate::followers::Followers;
use crate::group::Group;
use crate::quiescence::{Activity, Quiescence};
use crate::raft::{Applier, LogPosition, Raft, RaftLog, Vote, start_raft};
use crate::read_index::ReadRounds;
use crate::snapshot::{SaveHistory, SnapshotOffer};

pub(crate) struct Instance {
    pub group: Arc<Group>,
    pub raft: Raft,
    pub log: Arc<RaftLog>,
    pub applier: Arc<Applier>,
    pub rejoin: Mutex<Rejoin<LogPosition>>,
    /// The stored vote when Raft started. A replica never resumes the leadership of this vote.
    pub initial_vote: Option<Vote>,
    /// The last candidacy for which this replica has refused its vote.
    pub refused_vote: Mutex<Option<Vote>>,
    pub followers: Arc<Followers>,
    pub failure_detector: Arc<FailureDetector>,
    pub read_rounds: ReadRounds,
    pub quiescence: Quiescence,
    /// The followers whose consent to quiesce this leader awaits.
    pub awaited_consents: Mutex<BTreeSet<NodeId>>,
    /// The requests of peers.
    pub inbound_activity: Activity,
    /// One permit for each byte that may wait in a proposal.
    pub proposal_capacity: Semaphore,
    /// The first entry that the leader could send when this replica started.
    pub leader_first_index: watch::Sender<Option<u64>>,
    /// The newest request of a leader to install a snapshot.
    pub snapshot_offer: watch::Sender<Option<SnapshotOffer>>,
    /// The log index that a damaged peer needs a snapshot to reach.
    pub requested_snapshot_index: AtomicU64,
    /// Locked while a snapshot is saved or the log is trimmed.
    pub save_history: Arc<tokio::sync::Mutex<SaveHistory>>,
}

impl Group {
    /// Returns the running instance, or a message that says why there is none.
    pub fn get_instance(&self) -> Result<Arc<Instance>, String> {
        self.instance.load_full().ok_or_else(|| {
            format!(
                "Raft is not running for group_id={}; phase={}",
                self.group_id,
                self.get_phase()
            )
        })
    }
}

impl Instance {
    /// Starts Raft with elections disabled.
    pub async fn start(
        group: Arc<Group>,
        log: Arc<RaftLog>,
        applier: Arc<Applier>,
        rejoin: Mutex<Rejoin<LogPosition>>,
    ) -> Result<Self, Failure> {
        let followers = Arc::new(Followers::new(
            log.clone(),
            group.host.config.election_timeout,
        ));
        log.state_machine
            .get_or_init(|| group.state_machine.clone());
        let failure_detector = Arc::new(FailureDetector::new(&group.host.config));
        Ok(Self {
            initial_vote: log.get_vote(),
            raft: start_raft(&group, &log, &applier, &followers, &failure_detector).await?,
            proposal_capacity: Semaphore::new(group.host.config.max_unapplied_bytes as usize),
            group,
            log,
            applier,
            rejoin,
            followers,
            failure_detector,
            read_rounds: ReadRounds::default(),
            quiescence: Quiescence::default(),
            awaited_consents: Mutex::default(),
            inbound_activity: Activity::default(),
            leader_first_index: watch::Sender::new(None),
            snapshot_offer: watch::Sender::new(None),
            refused_vote: Mutex::default(),
            requested_snapshot_index: AtomicU64::new(0),
            save_history: Arc::default(),
        })
    }

    /// Runs the background work until Raft or the log store stops.
    pub async fn run_until_failure(&self) -> Failure {
        run_until_first_ends([
            self.track_leader().boxed(),
            box_endless(self.run_read_rounds()),
            box_endless(join(self.announce_start(), self.monitor_leader()).map(|(_, never)| never)),
            box_endless(
                join(self.finish_revocation(), self.manage_demotions()).map(|(_, never)| never),
            ),
            box_endless(self.monitor_disk_health()),
            box_endless(self.monitor_inbound_requests()),
        ])
        .await
    }

    /// Runs the work that requires a loaded state machine.
    pub async fn serve(&self) -> Result<Infallible, Failure> {
        let serve = async {
            self.confirm_disk().await?;
            let open_gate = async {
                self.commit_barrier_entry().await;
                self.refresh_read_gate().await
            };
            Ok(join3(
                self.campaign_after_start(),
                open_gate,
                self.manage_quiescence(),
            )
            .await
            .1)
        };
        run_until_first_ends([
            serve.boxed(),
            box_endless(self.maintain_snapshots()),
            box_endless(self.scrub_snapshots()),
            box_endless(self.purge_deleted_data()),
            self.repair_quarantined_files().map(Err).boxed(),
        ])
        .await
    }

    /// Publishes each change of leader until Raft stops.
    async fn track_leader(&self) -> Failure {
        let mut receiver = self.raft.server_metrics();
        loop {
            let leader_vote = {
                let metrics = receiver.borrow_and_update();
                let is_current = metrics.current_leader == Some(metrics.vote.leader_id.voted_for);
                (is_current && metrics.vote.committed).then_some(metrics.vote)
            };
            if *self.group.leader_vote.borrow() != leader_vote {
                // Trimming relies on the pins as soon as the leader is published.
                if leader_vote
                    .is_some_and(|vote| vote.leader_id.voted_for == self.group.host.node_id)
                {
                    self.followers
                        .pin_retained_log(self.group.list_peers(), self.log.get_first_index());
                }
                self.group.leader_vote.send_replace(leader_vote);
                let term = leader_vote.map(|vote| vote.leader_id.term);
                tracing::info!(leader = self.group.get_leader(), term, "leader changed");
            }
            if receiver.changed().await.is_err() {
                let state = self.raft.metrics().borrow_watched().running_state.clone();
                let reason = state.map_or_else(|error| error.to_string(), |()| "panic".to_owned());
                return Failure::Recoverable(format!("Raft stopped: {reason}"));
            }
        }
    }

    pub fn is_confirmed(&self) -> bool {
        self.rejoin.lock().is_confirmed()
    }

    pub fn list_voters(&self) -> BTreeSet<NodeId> {
        self.raft.voter_ids().collect()
    }

    /// Returns this node's index among `voters`. The order depends on the group, so that no node is
    /// first in all of its groups.
    pub fn get_rank(&self, voters: &BTreeSet<NodeId>) -> Option<u32> {
        let index = voters
            .iter()
            .position(|&voter| voter == self.group.host.node_id)?;
        Some((self.group.group_id.wrapping_add(index as u64) % voters.len() as u64) as u32)
    }
}

/// Unlike `select!`, it polls only the futures that were woken. Each read round wakes this task twice.
async fn run_until_first_ends<T, const COUNT: usize>(futures: [BoxFuture<'_, T>; COUNT]) -> T {
    let output = FuturesUnordered::from_iter(futures).next().await;
    output.expect("the array is not empty")
}

fn box_endless<'a, T>(future: impl Future<Output = Infallible> + Send + 'a) -> BoxFuture<'a, T> {
    future.map(|never| match never {}).boxed()
}
