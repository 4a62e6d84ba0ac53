//! Limits how many replicas of a new collection start at a time.
//!
//! A group sends heartbeats from its first election until it is quiescent. If a thousand did so at
//! once, their requests would time out, and the elections that follow would also stop the catalog.
//! Every node opens a collection's shards in ascending order, so the first unfinished one is open
//! on all its voters. See journal 1343.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_replication::{GroupId, Replica};
use tokio::time::Instant;
use uuid::Uuid;

/// For each collection, on one node.
const MAX_STARTING_COUNT: usize = 64;
/// A replica that serves counts no longer than this, since a slow network prevents quiescence.
const QUIESCENCE_TIMEOUT: Duration = Duration::from_secs(10);
pub(crate) const PACING_INTERVAL: Duration = Duration::from_millis(100);

struct StartingReplica {
    replica: Replica,
    opened_at: Instant,
}

impl StartingReplica {
    fn has_started(&self) -> bool {
        let status = self.replica.get_status();
        self.replica.is_serving()
            && (status.is_quiescent
                || status.voters.len() == 1
                || self.opened_at.elapsed() >= QUIESCENCE_TIMEOUT)
    }
}

#[derive(Default)]
pub(crate) struct CreationPacer {
    /// By collection UUID. With a common limit, two nodes could wait for each other's replicas.
    starting_replicas: BTreeMap<Uuid, Vec<StartingReplica>>,
    has_waiting_groups: bool,
}

impl CreationPacer {
    /// Returns whether a replica of the collection may be opened now.
    pub fn admit_group(&mut self, uuid: Uuid) -> bool {
        let is_admitted =
            self.starting_replicas.get(&uuid).map_or(0, Vec::len) < MAX_STARTING_COUNT;
        self.has_waiting_groups |= !is_admitted;
        is_admitted
    }

    pub fn add_replica(&mut self, uuid: Uuid, replica: Replica) {
        let opened_at = Instant::now();
        let replicas = self.starting_replicas.entry(uuid).or_default();
        replicas.push(StartingReplica { replica, opened_at });
    }

    pub fn remove_replica(&mut self, group_id: GroupId) {
        self.remove_replicas(|starting| starting.replica.get_group_id() == group_id);
    }

    /// Returns whether that may admit a waiting group.
    pub fn remove_started_replicas(&mut self) -> bool {
        self.remove_replicas(StartingReplica::has_started) > 0 && self.has_waiting_groups
    }

    /// Returns how many replicas satisfied `predicate`.
    fn remove_replicas(&mut self, predicate: impl Fn(&StartingReplica) -> bool) -> usize {
        let mut removed_count = 0;
        self.starting_replicas.retain(|_, replicas| {
            removed_count += replicas
                .extract_if(.., |replica| predicate(replica))
                .count();
            !replicas.is_empty()
        });
        removed_count
    }

    /// Returns whether a group was refused since the last [`Self::forget_waiting_groups`].
    pub fn has_waiting_groups(&self) -> bool {
        self.has_waiting_groups
    }

    pub fn forget_waiting_groups(&mut self) {
        self.has_waiting_groups = false;
    }
}
