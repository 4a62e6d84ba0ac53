//! One Raft group on simulated nodes, with a record of the acknowledged commands.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use raftvec_log::{LogDiskImage, SimulatedLogDisk};
use raftvec_replication::{
    ClusterId, ClusterVersion, DemotionArbiter, GroupId, HostOptions, MAX_CLUSTER_VERSION, NodeId,
    ProposeError, ReadConsistency, ReadError, Replica, ReplicaHost, ReplicaStatus,
    ReplicationConfig,
};
use raftvec_snapshot::{CrashMode, FileRef, SimulatedFileSystem};
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::{MemoryNetwork, Service};
use tokio::time::{Instant, sleep};

use crate::command_list::CommandList;

pub const GROUP_ID: GroupId = 7;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(180);

/// Creates a host whose address is its node id.
pub fn start_host(network: &MemoryNetwork, options: HostOptions) -> ReplicaHost {
    let address = options.node_id.to_string();
    let host = ReplicaHost::new(options);
    network.register_handler(&address, Service::Raft, host.get_raft_handler());
    network.register_handler(&address, Service::Transfer, host.get_transfer_handler());
    host
}

pub struct Node {
    pub log_disk: SimulatedLogDisk,
    pub file_system: Arc<SimulatedFileSystem>,
    pub state: Arc<CommandList>,
    pub host: Option<ReplicaHost>,
}

pub struct DiskImage(LogDiskImage, Arc<SimulatedFileSystem>);

/// A node's disk together with its markers.
pub struct MachineImage(SimulatedLogDisk, Arc<SimulatedFileSystem>);

pub struct Cluster {
    pub cluster_id: ClusterId,
    pub network: MemoryNetwork,
    pub nodes: BTreeMap<NodeId, Node>,
    pub voters: BTreeSet<NodeId>,
    pub acknowledged: Vec<Bytes>,
    /// Applies to the nodes that are started later.
    pub arbiter: Option<Arc<dyn DemotionArbiter>>,
    /// Applies to the nodes that are started later.
    pub executor: BlockingExecutor,
    config: ReplicationConfig,
    may_initialize: bool,
}

impl Cluster {
    /// Starts three voters with the default settings.
    pub async fn start() -> Self {
        Self::start_with(3, ReplicationConfig::default()).await
    }

    pub async fn start_with(voter_count: u64, config: ReplicationConfig) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .try_init();
        let mut cluster = Self {
            cluster_id: ClusterId::from_u128(1),
            network: MemoryNetwork::default(),
            nodes: BTreeMap::new(),
            voters: (1..=voter_count).collect(),
            acknowledged: Vec::new(),
            arbiter: None,
            executor: BlockingExecutor::Inline,
            config,
            may_initialize: true,
        };
        (1..=voter_count).for_each(|node_id| cluster.start_node(node_id));
        let is_serving = |node_id| cluster.get_replica(node_id).is_serving();
        cluster
            .wait_until("all voters serve", || (1..=voter_count).all(is_serving))
            .await;
        cluster.may_initialize = false;
        for node_id in 1..=voter_count {
            cluster
                .get_replica(node_id)
                .update_placement(cluster.voters.clone(), false);
        }
        cluster
    }

    pub fn start_node(&mut self, node_id: NodeId) {
        let node = self.nodes.entry(node_id).or_insert_with(|| Node {
            log_disk: SimulatedLogDisk::new(node_id),
            file_system: SimulatedFileSystem::new(node_id),
            state: Arc::default(),
            host: None,
        });
        let options = HostOptions {
            cluster_version: ClusterVersion::new(MAX_CLUSTER_VERSION),
            cluster_id: self.cluster_id,
            node_id,
            log_store: node.log_disk.open_store(),
            file_system: node.file_system.clone(),
            snapshot_directory: "/snapshots".into(),
            transport: self.network.create_transport(&node_id.to_string()),
            address_resolver: Arc::new(|node_id: NodeId| Some(node_id.to_string())),
            demotion_arbiter: self.arbiter.clone(),
            executor: self.executor,
            config: self.config.clone(),
        };
        let host = start_host(&self.network, options);
        node.state = Arc::default();
        host.open_replica(
            GROUP_ID,
            self.voters.clone(),
            self.may_initialize,
            node.state.clone(),
        );
        node.host = Some(host);
    }

    pub async fn kill_node(&mut self, node_id: NodeId) {
        self.nodes[&node_id].log_disk.kill_process();
        self.stop_node(node_id, CrashMode::KillProcess).await;
    }

    pub async fn cut_power(&mut self, node_id: NodeId) {
        self.nodes[&node_id].log_disk.lose_power();
        self.stop_node(node_id, CrashMode::TearUnsynced).await;
    }

    async fn stop_node(&mut self, node_id: NodeId, mode: CrashMode) {
        self.network.remove_handlers(&node_id.to_string());
        let node = self.nodes.get_mut(&node_id).unwrap();
        node.file_system = node.file_system.crash(mode);
        node.host.take().unwrap().abort().await;
    }

    pub async fn restart_node(&mut self, node_id: NodeId) {
        self.kill_node(node_id).await;
        self.start_node(node_id);
    }

    pub fn copy_disk(&self, node_id: NodeId) -> DiskImage {
        let node = &self.nodes[&node_id];
        DiskImage(node.log_disk.copy_image(), node.file_system.copy_disk())
    }

    pub fn restore_disk(&mut self, node_id: NodeId, image: DiskImage) {
        let node = self.nodes.get_mut(&node_id).unwrap();
        node.log_disk.restore_image(image.0);
        node.file_system = image.1;
    }

    pub fn copy_machine(&self, node_id: NodeId) -> MachineImage {
        let node = &self.nodes[&node_id];
        MachineImage(
            node.log_disk.copy_with_markers(node_id),
            node.file_system.copy_disk(),
        )
    }

    pub fn restore_machine(&mut self, node_id: NodeId, image: MachineImage) {
        let node = self.nodes.get_mut(&node_id).unwrap();
        MachineImage(node.log_disk, node.file_system) = image;
    }

    pub async fn wipe_node(&mut self, node_id: NodeId) {
        self.kill_node(node_id).await;
        self.wipe_disk(node_id);
    }

    pub fn wipe_disk(&mut self, node_id: NodeId) {
        self.restore_disk(
            node_id,
            DiskImage(LogDiskImage::default(), SimulatedFileSystem::new(node_id)),
        );
    }

    pub fn block_link(&self, source: NodeId, destination: NodeId) {
        self.network
            .block_link(&source.to_string(), &destination.to_string());
    }

    pub fn isolate_node(&self, node_id: NodeId) {
        for &peer in self.nodes.keys() {
            self.block_link(node_id, peer);
            self.block_link(peer, node_id);
        }
    }

    /// Lists the node's files whose names contain `pattern`, in ascending order.
    pub fn list_files(&self, node_id: NodeId, pattern: &str) -> Vec<PathBuf> {
        let mut paths = self.nodes[&node_id].file_system.list_files();
        paths.retain(|path| path.to_string_lossy().contains(pattern));
        paths
    }

    /// Flips a byte in the snapshot file that holds the acknowledged commands in `range`.
    pub fn corrupt_data_file(&self, node_id: NodeId, range: std::ops::Range<usize>) {
        let file = FileRef::compute(&[&postcard::to_stdvec(&self.acknowledged[range]).unwrap()]);
        let path = &self.list_files(node_id, &file.to_string())[0];
        self.nodes[&node_id]
            .file_system
            .corrupt_byte(path, 5)
            .unwrap();
    }

    pub fn get_host(&self, node_id: NodeId) -> &ReplicaHost {
        self.nodes[&node_id].host.as_ref().unwrap()
    }

    pub fn get_replica(&self, node_id: NodeId) -> Replica {
        self.get_host(node_id).get_replica(GROUP_ID).unwrap()
    }

    pub fn get_status(&self, node_id: NodeId) -> ReplicaStatus {
        self.get_replica(node_id).get_status()
    }

    fn list_running_nodes(&self) -> Vec<NodeId> {
        let running = self.nodes.iter().filter(|(_, node)| node.host.is_some());
        running.map(|(&node_id, _)| node_id).collect()
    }

    fn list_statuses(&self) -> Vec<(NodeId, ReplicaStatus)> {
        let node_ids = self.list_running_nodes().into_iter();
        node_ids
            .map(|node_id| (node_id, self.get_status(node_id)))
            .collect()
    }

    pub async fn wait_until(&self, description: &str, mut condition: impl FnMut() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition() {
            assert!(
                Instant::now() < deadline,
                "timeout until {description}: {:#?}",
                self.list_statuses()
            );
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn wait_for_leader(&self) -> NodeId {
        let find_leader = || {
            let leaders = self
                .list_statuses()
                .into_iter()
                .filter(|(_, status)| status.is_leader);
            leaders
                .max_by_key(|(_, status)| status.term)
                .map(|(node_id, _)| node_id)
        };
        self.wait_until("a leader exists", || find_leader().is_some())
            .await;
        find_leader().unwrap()
    }

    /// Returns the leader and the two followers of a group of three.
    pub async fn get_roles(&self) -> [NodeId; 3] {
        let leader = self.wait_for_leader().await;
        let followers = self.voters.iter().copied().filter(|&voter| voter != leader);
        Vec::from_iter([leader].into_iter().chain(followers))
            .try_into()
            .unwrap()
    }

    /// Retries `command` while it is refused, and returns its log index.
    pub async fn write_command(&mut self, command: Bytes) -> u64 {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            let leader = self.get_replica(self.wait_for_leader().await);
            match leader.propose(command.clone(), WAIT_TIMEOUT).await {
                Ok(result) => {
                    self.acknowledged.push(command);
                    return str::from_utf8(&result).unwrap().parse().unwrap();
                }
                Err(error @ ProposeError::Unknown(_)) => {
                    panic!("{error}: {:#?}", self.list_statuses())
                }
                Err(error) => assert!(
                    Instant::now() < deadline,
                    "{error}: {:#?}",
                    self.list_statuses()
                ),
            }
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Writes `count` distinct commands and returns the log index of the last.
    pub async fn write_commands(&mut self, count: usize) -> u64 {
        let mut last_index = 0;
        for _ in 0..count {
            last_index = self
                .write_command(format!("command {}", self.acknowledged.len()).into())
                .await;
        }
        last_index
    }

    pub async fn propose_on(
        &self,
        node_id: NodeId,
        command: &'static str,
    ) -> Result<Bytes, ProposeError> {
        self.get_replica(node_id)
            .propose(command.into(), REQUEST_TIMEOUT)
            .await
    }

    pub async fn read_commands(
        &self,
        node_id: NodeId,
        consistency: ReadConsistency,
    ) -> Result<Vec<Bytes>, ReadError> {
        let _permit = self
            .get_replica(node_id)
            .wait_for_read(consistency, REQUEST_TIMEOUT)
            .await?;
        Ok(self.nodes[&node_id].state.commands.lock().clone())
    }

    /// Writes `count` commands, and then saves a snapshot with all of them on every running node.
    pub async fn write_and_save(&mut self, count: usize) -> u64 {
        let last_index = self.write_commands(count).await;
        self.assert_converged().await;
        for node_id in self.list_running_nodes() {
            assert_eq!(
                self.get_replica(node_id).save_snapshot().await,
                Ok(last_index)
            );
        }
        last_index
    }

    /// Saves snapshots after 15 and after 30 more commands, and waits until the logs are trimmed.
    pub async fn write_until_trimmed(&mut self) {
        let previous_index = self.write_and_save(15).await;
        self.write_and_save(15).await;
        let is_trimmed =
            |(_, status): (NodeId, ReplicaStatus)| status.first_log_index == previous_index + 1;
        self.wait_until("the logs are trimmed", || {
            self.list_statuses().into_iter().all(is_trimmed)
        })
        .await;
    }

    /// Returns the first successful linearizable read of `node_id`.
    pub async fn wait_for_first_read(&self, node_id: NodeId) -> Vec<Bytes> {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        loop {
            match self
                .read_commands(node_id, ReadConsistency::Linearizable)
                .await
            {
                Ok(commands) => return commands,
                Err(error) => assert!(
                    Instant::now() < deadline,
                    "node {node_id}: {error}: {:#?}",
                    self.list_statuses()
                ),
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// Asserts that the first answer of every running node is exactly the acknowledged commands.
    pub async fn assert_converged(&self) {
        for node_id in self.list_running_nodes() {
            assert_eq!(
                self.wait_for_first_read(node_id).await,
                self.acknowledged,
                "node {node_id}"
            );
        }
    }

    /// Asserts that for 20 seconds no running node answers a read or accepts a write.
    pub async fn assert_unavailable(&self) {
        for _ in 0..200 {
            for node_id in self.list_running_nodes() {
                let consistency = ReadConsistency::Session {
                    index: 0,
                    max_staleness: Duration::MAX,
                };
                assert!(
                    self.read_commands(node_id, consistency).await.is_err(),
                    "node {node_id}"
                );
                let result = self.propose_on(node_id, "refused").await;
                assert!(
                    matches!(result, Err(ProposeError::NotLeader { .. })),
                    "node {node_id}: {result:?}"
                );
            }
            sleep(Duration::from_millis(100)).await;
        }
    }
}
