//! What a leader has learned from its followers' responses.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::NodeId;
use crate::follower_loads::{FollowerLoad, LoadReports};
use crate::quorum_contact::QuorumContact;
use crate::raft::RaftLog;

/// The log is not kept for a read replica, or a removed node, that has been silent for this long.
const READ_REPLICA_PIN_TIMEOUT: Duration = Duration::from_secs(30);

/// A follower's need for the log.
#[derive(Clone, Copy)]
pub(crate) struct LogPin {
    /// The first entry that the follower lacks, once its snapshot transfer has finished.
    pub next_index: u64,
    pub renewed_at: Instant,
}

pub(crate) struct Followers {
    log: Arc<RaftLog>,
    pins: Mutex<BTreeMap<NodeId, LogPin>>,
    full_disks: Mutex<BTreeSet<NodeId>>,
    loads: Mutex<LoadReports>,
    /// Of the last heartbeat that each follower answered.
    round_trip_times: Mutex<BTreeMap<NodeId, Duration>>,
    /// When each follower last acknowledged the commit position, unless a later request has failed.
    current_times: Mutex<BTreeMap<NodeId, Instant>>,
    election_timeout: Duration,
    first_retained_index: AtomicU64,
    /// Notified when any peer announces that its Raft has started.
    pub start_announcements: Notify,
    /// Notified when a request of Raft fails, unless its target is a read replica.
    pub failed_requests: Notify,
    pub quorum_contact: QuorumContact,
}

impl Followers {
    pub fn new(log: Arc<RaftLog>, election_timeout: Duration) -> Self {
        Self {
            log,
            pins: Mutex::default(),
            full_disks: Mutex::default(),
            loads: Mutex::default(),
            round_trip_times: Mutex::default(),
            current_times: Mutex::default(),
            election_timeout,
            first_retained_index: AtomicU64::new(0),
            start_announcements: Notify::new(),
            failed_requests: Notify::new(),
            quorum_contact: QuorumContact::new(election_timeout),
        }
    }

    /// While the group is not active, the followers' silence is no sign of their failure.
    pub fn set_active(&self, is_active: bool) {
        self.quorum_contact.set_active(is_active);
        self.loads.lock().set_active(is_active);
    }

    pub fn is_read_replica(&self, node_id: NodeId) -> bool {
        self.log
            .inspect_membership(|stored| stored.membership().read_replicas.contains(&node_id))
            .unwrap_or(false)
    }

    /// Returns whether `node_id` is a read replica while every voter responds to `leader_id`. A future
    /// voter starts as a read replica too, and is needed only if a voter is missing.
    pub fn is_copy_optional(&self, node_id: NodeId, leader_id: NodeId) -> bool {
        let voters = self.log.get_effective_members().list_voters();
        self.is_read_replica(node_id) && {
            let reports = self.loads.lock();
            (voters.iter()).all(|voter| *voter == leader_id || reports.has_current_report(*voter))
        }
    }

    /// Records whether the last request found the follower at the commit position.
    pub fn set_current(&self, node_id: NodeId, is_current: bool) {
        let mut times = self.current_times.lock();
        match is_current {
            true => times.insert(node_id, Instant::now()),
            false => times.remove(&node_id),
        };
    }

    /// Returns whether `node_id` is a voter, and `leader_id` has no quorum of other current followers.
    pub fn is_needed_for_commit(&self, node_id: NodeId, leader_id: NodeId) -> bool {
        let mut current_ids = vec![leader_id];
        for (&follower, time) in &*self.current_times.lock() {
            if follower != node_id && time.elapsed() < self.election_timeout {
                current_ids.push(follower);
            }
        }
        let members = self.log.get_effective_members();
        members.has_voter(node_id) && !members.has_quorum(&current_ids)
    }

    /// `None` excludes the follower from [`Self::find_nearest_partner`] until its next heartbeat.
    pub fn set_round_trip_time(&self, node_id: NodeId, time: Option<Duration>) {
        let mut times = self.round_trip_times.lock();
        match time {
            Some(time) => times.insert(node_id, time),
            None => times.remove(&node_id),
        };
    }

    /// Returns the follower with the least round-trip time that forms a quorum with `leader_id`, which
    /// needs one.
    pub fn find_nearest_partner(&self, leader_id: NodeId) -> Option<(NodeId, Duration)> {
        let times = self.round_trip_times.lock();
        self.log.inspect_membership(|stored| {
            let members = stored.membership();
            (times.iter().map(|(&node_id, &time)| (node_id, time)))
                .filter(|&(node_id, _)| members.has_quorum(&[leader_id, node_id]))
                .min_by_key(|&(_, time)| time)
                .filter(|_| !members.has_quorum(&[leader_id]))
        })?
    }

    pub fn set_pin(&self, node_id: NodeId, next_index: u64) {
        self.pins.lock().insert(
            node_id,
            LogPin {
                next_index,
                renewed_at: Instant::now(),
            },
        );
    }

    /// Pins the log from `first_index` for each of `node_ids`. A new leader does not know what an
    /// absent follower lacks, and that follower is usually the previous leader.
    pub fn pin_retained_log(&self, node_ids: BTreeSet<NodeId>, first_index: u64) {
        let next_index = first_index.max(self.get_first_retained_index());
        for node_id in node_ids {
            self.set_pin(node_id, next_index);
        }
    }

    /// The pin never moves back: heartbeats report the old position during a snapshot transfer.
    pub fn advance_pin(&self, node_id: NodeId, next_index: u64) {
        let renewed_at = Instant::now();
        let mut pins = self.pins.lock();
        let pin = pins.entry(node_id).or_insert(LogPin {
            next_index,
            renewed_at,
        });
        pin.next_index = pin.next_index.max(next_index);
        pin.renewed_at = renewed_at;
    }

    pub fn renew_pin(&self, node_id: NodeId) {
        if let Some(pin) = self.pins.lock().get_mut(&node_id) {
            pin.renewed_at = Instant::now();
        }
    }

    /// Lists the pins whose entries have not been released for trimming.
    pub fn list_pins(&self) -> Vec<LogPin> {
        let members = self.log.get_effective_members();
        let mut pins = self.pins.lock();
        pins.retain(|node_id, pin| {
            members.has_voter(*node_id)
                || members.learners.contains(node_id)
                || pin.renewed_at.elapsed() < READ_REPLICA_PIN_TIMEOUT
        });
        pins.values()
            .copied()
            .filter(|pin| self.is_retained(pin.next_index))
            .collect()
    }

    /// Records that the entries up to `last_index` are no longer sent to followers.
    pub fn release_entries(&self, last_index: u64) {
        self.first_retained_index
            .fetch_max(last_index + 1, Ordering::Relaxed);
    }

    pub fn is_retained(&self, index: u64) -> bool {
        index >= self.get_first_retained_index()
    }

    pub fn get_first_retained_index(&self) -> u64 {
        self.first_retained_index.load(Ordering::Relaxed)
    }

    pub fn set_disk_full(&self, node_id: NodeId, is_disk_full: bool) {
        let mut full_disks = self.full_disks.lock();
        if is_disk_full {
            full_disks.insert(node_id);
        } else {
            full_disks.remove(&node_id);
        }
    }

    pub fn set_load(&self, node_id: NodeId, load: FollowerLoad) {
        self.loads.lock().add_report(node_id, load);
    }

    /// Returns the worst value of each field among the followers that respond.
    pub fn get_worst_load(&self) -> FollowerLoad {
        self.loads.lock().get_worst_load()
    }

    pub fn list_full_disks(&self) -> BTreeSet<NodeId> {
        self.full_disks.lock().clone()
    }
}
