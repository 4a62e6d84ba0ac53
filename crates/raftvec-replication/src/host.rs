//! The replicas of one node.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use parking_lot::{Mutex, RwLock};
use raftvec_log::{GroupIdentity, GroupLog, LogError};
use raftvec_snapshot::Repository;
use raftvec_transfer::{Donor, Fetcher};
use raftvec_transport::Handler;
use tokio::sync::{Notify, Semaphore, SetOnce};
use tokio::time::{Instant, sleep};

use crate::disk_health::{DiskHealth, WriteTimer};
use crate::disk_space::DiskSpace;
use crate::group::{Group, Placement};
use crate::handler::RaftHandler;
use crate::node_watch::NodeWatch;
use crate::quiescence::MAX_IDLE_ACTIVE_COUNT;
use crate::warm_up::estimate_cold_utilization;
use crate::{GroupId, HostOptions, NodeId, Replica, ReplicationError, StateMachine, lifecycle};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) type GroupTable = Arc<RwLock<BTreeMap<GroupId, Arc<Group>>>>;

/// When each quiescent replica of a node stopped its timers.
pub type QuiescentGroups = BTreeMap<GroupId, Instant>;

/// The services that all replicas of a node share.
pub(crate) struct HostServices {
    pub donor: Arc<Donor>,
    pub fetcher: Fetcher,
    pub write_timer: WriteTimer,
    pub disk_space: Arc<DiskSpace>,
    /// Notified whenever a sample finds the disk full or stalled.
    pub unwritable_samples: Notify,
    pub fatal_error: SetOnce<String>,
    pub node_watch: Arc<NodeWatch>,
    pub quiescent_groups: Mutex<Arc<QuiescentGroups>>,
    /// See [`MAX_IDLE_ACTIVE_COUNT`].
    pub demotion_permits: Semaphore,
    /// See [`crate::ReplicationConfig::max_starting_count`].
    pub start_permits: Arc<Semaphore>,
    /// Held while a scrub reads a file and pauses, so that the rate is that of the whole node.
    pub scrub_lock: tokio::sync::Mutex<()>,
    /// See [`ReplicaHost::set_node_read_load`].
    pub cold_utilization: Mutex<f32>,
    /// See [`crate::ReplicationConfig::max_blocking_thread_count`].
    pub state_change_permits: Arc<Semaphore>,
    pub save_permits: Arc<Semaphore>,
    start_time: Instant,
}

impl HostServices {
    /// Sleeps until the next multiple of `interval`. The timers of all groups then share their
    /// wakeups, and their messages to a node share a write.
    pub async fn wait_for_tick(&self, interval: Duration) {
        let phase_ns = self.start_time.elapsed().as_nanos() % interval.as_nanos();
        sleep(interval - Duration::from_nanos(phase_ns as u64)).await;
    }
}

impl Group {
    pub fn get_unix_time(&self) -> Duration {
        match self.host.config.simulated_start_time {
            Some(start_time) => start_time + self.services.start_time.elapsed(),
            None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        }
    }
}

impl HostOptions {
    pub(crate) fn get_group_directory(&self, group_id: GroupId) -> PathBuf {
        self.snapshot_directory.join(format!("group-{group_id}"))
    }

    /// This call blocks.
    pub(crate) fn open_repository(
        &self,
        group_id: GroupId,
    ) -> raftvec_snapshot::Result<Repository> {
        let directory = self.get_group_directory(group_id);
        Repository::open(
            self.file_system.clone(),
            &directory,
            self.cluster_id.as_u128(),
            group_id,
        )
    }

    /// This call blocks.
    pub(crate) fn list_stored_groups(&self) -> Vec<GroupId> {
        // A damaged log leaves directories of groups that it no longer lists.
        let names = self.file_system.list_directory(&self.snapshot_directory);
        let parse_name = |name: String| name.strip_prefix("group-")?.parse().ok();
        let directory_ids = names.into_iter().flatten().filter_map(parse_name);
        directory_ids.chain(self.log_store.list_groups()).collect()
    }

    pub(crate) fn open_log(&self, group_id: GroupId) -> Result<GroupLog, LogError> {
        self.log_store.open_group(GroupIdentity {
            cluster_id: self.cluster_id.as_u128(),
            node_id: self.node_id,
            group_id,
        })
    }
}

/// Opens, finds and removes the replicas of a node. Clones share their state.
#[derive(Clone)]
pub struct ReplicaHost {
    pub(crate) options: Arc<HostOptions>,
    services: Arc<HostServices>,
    groups: GroupTable,
}

impl ReplicaHost {
    /// Creates a host without replicas. It requires a tokio runtime.
    pub fn new(options: HostOptions) -> Self {
        let options = Arc::new(options);
        let thread_count = options.config.max_blocking_thread_count;
        let services = Arc::new(HostServices {
            donor: Arc::new(Donor::new(options.executor)),
            fetcher: Fetcher::new(options.transport.clone(), options.executor)
                .with_rate_limit(options.config.max_transfer_bytes_per_s),
            write_timer: WriteTimer::new(options.log_store.clone()),
            disk_space: DiskSpace::start_monitor(options.clone()),
            unwritable_samples: Notify::new(),
            fatal_error: SetOnce::new(),
            node_watch: NodeWatch::new(options.clone()),
            quiescent_groups: Mutex::default(),
            demotion_permits: Semaphore::new(MAX_IDLE_ACTIVE_COUNT),
            start_permits: Arc::new(Semaphore::new(options.config.max_starting_count)),
            scrub_lock: tokio::sync::Mutex::new(()),
            cold_utilization: Mutex::default(),
            state_change_permits: Arc::new(Semaphore::new(thread_count.div_ceil(3))),
            save_permits: Arc::new(Semaphore::new(thread_count.div_ceil(4))),
            start_time: Instant::now(),
        });
        tokio::spawn(HostServices::sample_disk_health(Arc::downgrade(&services)));
        Self {
            options,
            services,
            groups: GroupTable::default(),
        }
    }

    /// Returns the handler for [`raftvec_transport::Service::Raft`].
    pub fn get_raft_handler(&self) -> Arc<dyn Handler> {
        Arc::new(RaftHandler {
            options: self.options.clone(),
            groups: self.groups.clone(),
            node_watch: self.services.node_watch.clone(),
        })
    }

    /// Returns the handler for [`raftvec_transport::Service::Transfer`].
    pub fn get_transfer_handler(&self) -> Arc<dyn Handler> {
        self.services.donor.clone()
    }

    /// Starts the recovery of a replica in the background, or returns the replica if it is open.
    ///
    /// `known_voters` are the voters according to the placement. To create a group, pass the same
    /// voters and `may_initialize` on each of them.
    pub fn open_replica(
        &self,
        group_id: GroupId,
        known_voters: BTreeSet<NodeId>,
        may_initialize: bool,
        state_machine: Arc<dyn StateMachine>,
    ) -> Replica {
        let mut groups = self.groups.write();
        let group = groups.entry(group_id).or_insert_with(|| {
            let placement = Placement {
                known_voters,
                may_initialize,
            };
            let (options, services) = (self.options.clone(), self.services.clone());
            let group = Arc::new(Group::new(
                options,
                services,
                group_id,
                placement,
                state_machine,
            ));
            lifecycle::spawn_supervisor(group.clone());
            group
        });
        let replica = Replica::new(group.clone());
        self.services.node_watch.set_replica_count(groups.len());
        replica
    }

    /// Returns the replica of `group_id` if it is open.
    pub fn get_replica(&self, group_id: GroupId) -> Option<Replica> {
        self.get_group(group_id).map(Replica::new)
    }

    /// Returns the replicas that are quiescent now, without visiting any replica.
    pub fn get_quiescent_groups(&self) -> Arc<QuiescentGroups> {
        self.services.quiescent_groups.lock().clone()
    }

    /// Stops the replica of `group_id` if it is open, and deletes its snapshots and its log.
    pub async fn remove_replica(&self, group_id: GroupId) -> Result<(), ReplicationError> {
        if let Some(group) = self.get_group(group_id) {
            group.stop_for_removal().await;
        }
        // The stopped replica stays in the table meanwhile, so that its files cannot be reopened.
        let result = self.remove_files(group_id).await;
        let mut groups = self.groups.write();
        groups.remove(&group_id);
        self.services.node_watch.set_replica_count(groups.len());
        result
    }

    async fn remove_files(&self, group_id: GroupId) -> Result<(), ReplicationError> {
        let file_system = self.options.file_system.clone();
        let directory = self.options.get_group_directory(group_id);
        let removal = self
            .options
            .executor
            .run(move || file_system.remove_directory(&directory));
        removal.await.map_err(ReplicationError::from_storage)?;
        let removal = self.options.log_store.remove_group(group_id);
        removal.await.map_err(ReplicationError::from_storage)
    }

    /// Transfers every leadership, waiting for a bounded time, and then stops all replicas.
    pub async fn shutdown(&self) {
        let groups = self.list_groups();
        let instances = groups.iter().filter_map(|group| group.instance.load_full());
        let handovers =
            instances.map(|instance| async move { instance.hand_over_leadership().await });
        _ = tokio::time::timeout(HANDOVER_TIMEOUT, join_all(handovers)).await;
        self.abort().await;
    }

    /// Stops all replicas without transferring leadership.
    pub async fn abort(&self) {
        join_all(self.list_groups().iter().map(|group| group.stop())).await;
    }

    /// Lists the groups that have a log or a snapshot directory. This call blocks.
    pub fn list_stored_groups(&self) -> Vec<GroupId> {
        self.options.list_stored_groups()
    }

    /// Returns whether the log's files may still hold entries that a purge or a deletion removed.
    pub fn is_erasing_log(&self) -> bool {
        self.options.log_store.is_erasure_pending()
    }

    /// Lets the log store delete the logs that it has moved aside, if all of `group_ids` serve.
    pub fn release_damaged_logs(&self, mut group_ids: impl Iterator<Item = GroupId>) {
        if group_ids.all(|id| (self.get_replica(id)).is_some_and(|replica| replica.is_serving())) {
            self.options.log_store.release_damaged_logs();
        }
    }

    /// Sets the CPU that the reads of a replica take. Returning nodes fetch the busiest groups first.
    pub fn set_read_load(&self, group_id: GroupId, cpu_cores: f32) {
        self.services.donor.set_read_load(group_id, cpu_cores);
    }

    /// Sets the reads of all replicas, for each of the node's cores. A returning peer estimates from
    /// them what part of its own cores the reads would take while its state is cold.
    pub fn set_node_read_load(&self, cpu_fraction: f32, reads_per_core_s: f32) {
        *self.services.cold_utilization.lock() =
            estimate_cold_utilization(cpu_fraction, reads_per_core_s);
    }

    /// Returns the free space of this node's disk.
    pub fn get_free_disk_bytes(&self) -> u64 {
        self.services.disk_space.get_available_bytes()
    }

    /// Returns the free space of this node's disk beyond the reserve.
    pub fn get_unreserved_disk_bytes(&self) -> u64 {
        self.services.disk_space.get_unreserved_bytes()
    }

    /// Returns whether this node's free space is below the reserve.
    pub fn is_disk_full(&self) -> bool {
        self.services.disk_space.is_full()
    }

    /// Returns whether the current write to the log has been pending for too long.
    pub fn is_disk_stalled(&self) -> bool {
        self.services.write_timer.is_stalled()
    }

    /// Returns whether this node transfers its leaderships because its disk is full or stalled.
    pub fn is_disk_unwritable(&self) -> bool {
        self.services.get_disk_health() == DiskHealth::Unwritable
    }

    /// Waits for a failure after which the process must exit: the log store has stopped, or the
    /// disk holds data of another cluster or format version.
    pub async fn wait_for_fatal_error(&self) -> String {
        self.services.fatal_error.wait().await.clone()
    }

    pub(crate) fn get_group(&self, group_id: GroupId) -> Option<Arc<Group>> {
        self.groups.read().get(&group_id).cloned()
    }

    fn list_groups(&self) -> Vec<Arc<Group>> {
        self.groups.read().values().cloned().collect()
    }
}
