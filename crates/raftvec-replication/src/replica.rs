//! The public handle to a replica.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use raftvec_snapshot::Repository;

use crate::follower_loads::FollowerLoad;
use crate::group::{Group, Placement};
use crate::instance::Instance;
use crate::{
    GroupId, NodeId, OverridePlacement, ProposeError, ReadConsistency, ReadError, ReadPermit,
    ReplicaStatus, ReplicationError, Seed, SnapshotReservation,
};

/// This node's member of one Raft group. Clones share their state.
#[derive(Clone)]
pub struct Replica {
    group: Arc<Group>,
}

impl Replica {
    /// Returns the cluster version that this node knows.
    pub fn get_cluster_version(&self) -> u32 {
        self.group.host.cluster_version.get()
    }

    pub(crate) fn new(group: Arc<Group>) -> Self {
        Self { group }
    }

    /// Returns the id of the Raft group.
    pub fn get_group_id(&self) -> GroupId {
        self.group.group_id
    }

    /// Replicates `command` and returns the state machine's result, once the command is durable on
    /// a majority and applied here. Only the leader accepts proposals.
    pub async fn propose(&self, command: Bytes, timeout: Duration) -> Result<Bytes, ProposeError> {
        let instance = self.group.instance.load_full();
        let instance = instance.ok_or(ProposeError::NotLeader { leader: None })?;
        instance.propose(command, timeout).await
    }

    /// Returns whether, within `timeout`, a majority confirms this leader and has stored all the entries
    /// that it had at the call. It does not wait for them to apply.
    pub async fn confirm_leadership(&self, timeout: Duration) -> bool {
        let Some(instance) = self.group.instance.load_full() else {
            return false;
        };
        let confirmation = instance.confirm_commit(self.get_status().last_log_index);
        tokio::time::timeout(timeout, confirmation).await == Ok(true)
    }

    /// Resumes a quiescent group, whose leader has only old reports of its followers' memory and disks.
    pub async fn resume_group(&self, timeout: Duration) {
        if let Some(instance) = self.group.instance.load_full() {
            instance.renew_lease_if_quiescent(timeout).await;
        }
    }

    /// Waits until the state machine satisfies `consistency`. Hold the permit while reading it.
    pub async fn wait_for_read(
        &self,
        consistency: ReadConsistency,
        timeout: Duration,
    ) -> Result<ReadPermit, ReadError> {
        self.wait_for_scoped_read(consistency, None, timeout).await
    }

    /// Like [`Self::wait_for_read`], but does not wait for the commands of another `scope`. See
    /// [`crate::StateMachine::get_command_scope`].
    pub async fn wait_for_scoped_read(
        &self,
        consistency: ReadConsistency,
        scope: Option<u64>,
        timeout: Duration,
    ) -> Result<ReadPermit, ReadError> {
        self.group.wait_for_read(consistency, scope, timeout).await
    }

    /// Returns the replica's phase, positions and counters.
    pub fn get_status(&self) -> ReplicaStatus {
        self.group.get_status()
    }

    /// Returns the leader, if it is known.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.group.get_leader()
    }

    /// Returns whether the replica has caught up and is in contact with a leader. Without that
    /// contact, it still answers the session reads that allow enough staleness.
    pub fn is_serving(&self) -> bool {
        self.group.gate.is_serving()
    }

    /// Returns whether the replica waits for its state to become [warm](crate::StateMachine::is_cold)
    /// before it serves.
    pub fn is_warming(&self) -> bool {
        self.group.is_warming.load(Ordering::Relaxed)
    }

    /// Returns whether the replica has caught up since its start, and lacks only a leader to serve.
    pub fn is_waiting_for_leader(&self) -> bool {
        self.group.gate.is_waiting_for_leader()
    }

    /// Returns whether commands that add data must be refused, because free space is below the
    /// reserve on this node or on so many followers that no majority has space.
    pub fn is_disk_full(&self) -> bool {
        let instance = self.group.instance.load();
        self.group.services.disk_space.is_full()
            || instance
                .as_ref()
                .is_some_and(|instance| instance.are_follower_disks_full())
    }

    /// On a leader, returns the greatest [`crate::StateMachine::get_pending_work_count`] of this
    /// replica and the followers that respond.
    pub fn get_max_pending_work_count(&self) -> u64 {
        let follower_count = self.get_worst_follower_load().pending_work_count;
        follower_count.max(self.group.state_machine.get_pending_work_count())
    }

    /// On a leader, returns the least [`crate::StateMachine::get_max_write_rate`] of this replica
    /// and the followers that respond.
    pub fn get_max_write_rate(&self) -> u64 {
        let follower_rate = self.get_worst_follower_load().max_write_rate;
        follower_rate.min(self.group.state_machine.get_max_write_rate())
    }

    /// On a leader, returns the least [`crate::StateMachine::get_available_memory_bytes`] of the
    /// followers that respond.
    pub fn get_follower_memory_bytes(&self) -> u64 {
        self.get_worst_follower_load().available_memory_bytes
    }

    /// On a leader, returns a log index that each follower that responds had received when it
    /// reported its memory.
    pub fn get_follower_report_index(&self) -> u64 {
        self.get_worst_follower_load().log_index
    }

    fn get_worst_follower_load(&self) -> FollowerLoad {
        let instance = self.group.instance.load();
        let load = instance
            .as_ref()
            .map(|instance| instance.followers.get_worst_load());
        load.unwrap_or_default()
    }

    /// Saves a snapshot, trims the log, and returns the snapshot's log index.
    pub async fn save_snapshot(&self) -> Result<u64, ReplicationError> {
        self.get_instance()?.save_snapshot().await
    }

    /// Waits for the save in progress, and reserves the next one for the caller.
    pub async fn reserve_snapshot(&self) -> Result<SnapshotReservation, ReplicationError> {
        Ok(SnapshotReservation::acquire(self.get_instance()?).await)
    }

    /// Makes the replica save a snapshot of what it has applied soon, whatever that costs.
    pub fn request_snapshot(&self) {
        if let Some(instance) = self.group.instance.load().as_ref() {
            let applied_index = self.group.gate.get_applied_index();
            (instance.requested_snapshot_index).fetch_max(applied_index, Ordering::Relaxed);
        }
    }

    /// Returns the replica's snapshot files, once it has opened them.
    pub fn get_repository(&self) -> Option<Repository> {
        self.group.repository.get().cloned()
    }

    /// Estimates the size of a copy of this replica: its newest snapshot and the log after it.
    pub fn estimate_size_bytes(&self) -> u64 {
        let repository = self.group.repository.get();
        let snapshot = repository.and_then(Repository::get_newest_snapshot);
        let (snapshot_bytes, next_index) = snapshot.map_or((0, 0), |snapshot| {
            let manifest = snapshot.manifest();
            (manifest.get_total_bytes(), manifest.last_applied_index + 1)
        });
        let log = self.group.log.load_full();
        snapshot_bytes + log.map_or(0, |log| log.get_byte_count(next_index))
    }

    /// Returns whether the replica has neither a log nor a seed.
    pub fn needs_seed(&self) -> bool {
        self.group.seed.lock().is_none() && !self.group.has_history()
    }

    /// Lets the replica start its group from `seed`, if all voters confirm that they have no log.
    /// Only one voter may get a seed, and none may be allowed to initialize the group.
    pub fn offer_seed(&self, seed: Seed) {
        let mut offered_seed = self.group.seed.lock();
        if !self.group.has_history() {
            offered_seed.get_or_insert(seed);
        }
    }

    /// Makes `voters` and `read_replicas` the only members. A new voter counts once it serves. A
    /// read replica is not waited for, and requires cluster version 2.
    ///
    /// Only the leader accepts it. A leader that is not in `voters` transfers its leadership and
    /// returns [`ReplicationError::NotLeader`]. After any error, call it again to finish.
    pub async fn change_members(
        &self,
        voters: BTreeSet<NodeId>,
        read_replicas: BTreeSet<NodeId>,
        timeout: Duration,
    ) -> Result<(), ReplicationError> {
        let instance = self.get_instance()?;
        instance.renew_lease_if_quiescent(timeout).await;
        run_with_timeout(
            "change_members",
            timeout,
            instance.change_members(voters, read_replicas),
        )
        .await
    }

    /// Transfers leadership to `target`, or else to the serving voter with the longest log, and
    /// waits until another node leads.
    pub async fn transfer_leadership(
        &self,
        target: Option<NodeId>,
        timeout: Duration,
    ) -> Result<(), ReplicationError> {
        let instance = self.get_instance()?;
        let candidates = target.map_or_else(|| instance.list_voters(), |target| [target].into());
        run_with_timeout(
            "transfer_leadership",
            timeout,
            instance.transfer_leadership(&candidates),
        )
        .await
    }

    /// Replaces the arguments that were given to [`crate::ReplicaHost::open_replica`].
    pub fn update_placement(&self, known_voters: BTreeSet<NodeId>, may_initialize: bool) {
        *self.group.placement.lock() = Placement {
            known_voters,
            may_initialize,
        };
    }

    /// While `is_being_created` holds, a voter's empty log does not count as a data loss. It should hold
    /// until every voter of a new or restored group has served.
    pub fn set_being_created(&self, is_being_created: bool) {
        self.group
            .is_being_created
            .store(is_being_created, Ordering::Relaxed);
    }

    /// Returns a number that increases with each override of the group, and is 0 before the first.
    pub fn get_override_epoch(&self) -> u64 {
        self.group.get_override_epoch()
    }

    /// Names nodes that have a replica, so that [`Self::force_rejoin`] keeps what they hold.
    pub fn add_replica_holders(&self, node_ids: impl IntoIterator<Item = NodeId>) {
        self.group.replica_holders.lock().extend(node_ids);
    }

    /// Lets [`Self::force_rejoin`] make the voters of `placement` the group's voters, if those of the
    /// greatest log have left the group.
    pub fn set_override_placement(&self, placement: OverridePlacement) {
        *self.group.override_placement.lock() = placement;
    }

    /// The operator override: continues the recovery with the peers that answer. Acknowledged
    /// writes that only the other replicas hold are lost. Returns whether the replica was waiting.
    pub fn force_rejoin(&self) -> bool {
        self.end_wait(&self.group.is_rejoin_forced)
    }

    /// Continues the recovery with a majority of the voters, on an operator's word that none of
    /// their disks is old. If that is true, nothing is lost. Returns whether the replica was waiting.
    pub fn confirm_disks_not_restored(&self) -> bool {
        self.end_wait(&self.group.are_disks_confirmed_not_restored)
    }

    /// Lets [`Self::confirm_disks_not_restored`] cover a disk that was moved or copied here, on an
    /// operator's word that its former machine does not start the node before a reboot.
    pub fn forget_former_machine(&self) {
        if let Some(record) = self.group.rejoin_record.get() {
            // After an error the log is closed, and the replica still does not count.
            _ = record.write_machine();
        }
    }

    fn end_wait(&self, override_flag: &AtomicBool) -> bool {
        let was_demotion_overridden = self.group.override_demotion();
        let diagnostics = self.group.diagnostics.lock();
        let is_waiting = diagnostics.overridable_wait.is_some();
        override_flag.fetch_or(is_waiting, Ordering::Relaxed);
        is_waiting || was_demotion_overridden
    }

    /// Stops serving, discards the log and the snapshots once enough peers are intact, and recovers
    /// from those peers in the background.
    pub fn rebuild_from_peers(&self, reason: &str) {
        self.group.request_rebuild(reason);
    }

    fn get_instance(&self) -> Result<Arc<Instance>, ReplicationError> {
        self.group
            .get_instance()
            .map_err(ReplicationError::Unavailable)
    }
}

async fn run_with_timeout(
    name: &str,
    timeout: Duration,
    operation: impl Future<Output = Result<(), ReplicationError>>,
) -> Result<(), ReplicationError> {
    let result = tokio::time::timeout(timeout, operation).await;
    result.map_err(|_| {
        ReplicationError::Timeout(format!("{name} did not finish within {timeout:?}"))
    })?
}
