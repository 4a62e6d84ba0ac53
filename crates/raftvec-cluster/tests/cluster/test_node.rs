//! One simulated machine: its command line, its disks and its process.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use raftvec_cluster::{ClusterConfig, ClusterNode, NodeResources};
use raftvec_log::{LogDiskImage, LogStore, SimulatedLogDisk};
use raftvec_snapshot::{CrashMode, SimulatedFileSystem};
use raftvec_transfer::BlockingExecutor;
use raftvec_transport::{Handler, MemoryNetwork, Service, TransportError};

use crate::list_machine::ListMachine;

pub type Process = ClusterNode<ListMachine>;

pub struct DiskImage {
    pub log: LogDiskImage,
    pub files: Arc<SimulatedFileSystem>,
}

impl DiskImage {
    pub fn create_empty() -> Self {
        Self {
            log: LogDiskImage::default(),
            files: SimulatedFileSystem::new(0),
        }
    }
}

/// A node's disks together with its markers.
pub struct MachineImage(SimulatedLogDisk, Arc<SimulatedFileSystem>);

/// What a node has handled for [`Service::Cluster`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub request_count: usize,
    /// Requests and responses together.
    pub byte_count: usize,
}

struct CountingHandler {
    handler: Arc<dyn Handler>,
    traffic: Arc<Mutex<Traffic>>,
}

#[async_trait]
impl Handler for CountingHandler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        let response = self.handler.handle(request.clone()).await?;
        let mut traffic = self.traffic.lock();
        traffic.request_count += 1;
        traffic.byte_count += request.len() + response.len();
        Ok(response)
    }
}

pub struct TestNode {
    pub traffic: Arc<Mutex<Traffic>>,
    pub config: ClusterConfig,
    pub memory_bytes: u64,
    pub files: Arc<SimulatedFileSystem>,
    pub process: Option<Process>,
    log_disk: SimulatedLogDisk,
    log_store: LogStore,
    network: MemoryNetwork,
}

impl TestNode {
    pub fn new(config: ClusterConfig, network: &MemoryNetwork, seed: u64) -> Self {
        let log_disk = SimulatedLogDisk::new(seed);
        Self {
            config,
            files: SimulatedFileSystem::new(seed),
            process: None,
            traffic: Arc::default(),
            memory_bytes: u64::MAX,
            log_store: log_disk.open_store(),
            log_disk,
            network: network.clone(),
        }
    }

    pub fn get_process(&self) -> &Process {
        self.process.as_ref().expect("the node is running")
    }

    pub fn try_start(&mut self) -> raftvec_api::Result<()> {
        self.log_store = self.log_disk.open_store();
        let memory_bytes = self.memory_bytes;
        let resources = NodeResources {
            log_store: self.log_store.clone(),
            file_system: self.files.clone(),
            transport: self.network.create_transport(&self.config.peer_address),
            executor: BlockingExecutor::Inline,
            describe_memory: Arc::new(move || raftvec_api::MemoryUsage {
                limit_bytes: memory_bytes,
                growth_limit_bytes: memory_bytes,
                ..Default::default()
            }),
            shard_factory: Arc::new(|_, _| Arc::default()),
        };
        let process = ClusterNode::start(self.config.clone(), resources)?;
        for service in [Service::Raft, Service::Transfer] {
            self.network.register_handler(
                &self.config.peer_address,
                service,
                process.get_handler(service),
            );
        }
        let counting_handler = CountingHandler {
            handler: process.get_handler(Service::Cluster),
            traffic: self.traffic.clone(),
        };
        self.network.register_handler(
            &self.config.peer_address,
            Service::Cluster,
            Arc::new(counting_handler),
        );
        self.process = Some(process);
        Ok(())
    }

    /// Starts the node unless it is running.
    pub fn start(&mut self) {
        if self.process.is_none() {
            self.try_start().unwrap();
        }
    }

    pub async fn kill(&mut self) {
        self.log_disk.kill_process();
        self.files = self.files.crash(CrashMode::KillProcess);
        if let Some(process) = self.process.take() {
            self.network.remove_handlers(&self.config.peer_address);
            process.abort().await;
        }
    }

    pub async fn lose_power(&mut self) {
        self.log_disk.lose_power();
        self.files = self.files.crash(CrashMode::TearUnsynced);
        self.kill().await;
    }

    pub fn copy_disk(&self) -> DiskImage {
        DiskImage {
            log: self.log_disk.copy_image(),
            files: self.files.copy_disk(),
        }
    }

    pub async fn restart_with_disk(&mut self, image: DiskImage) {
        self.kill().await;
        self.log_disk.restore_image(image.log);
        self.files = image.files;
        self.start();
    }

    pub fn copy_machine(&self) -> MachineImage {
        MachineImage(self.log_disk.copy_with_markers(0), self.files.copy_disk())
    }

    /// Requires that the node is stopped.
    pub fn restore_machine(&mut self, image: MachineImage) {
        MachineImage(self.log_disk, self.files) = image;
    }

    pub fn list_files(&self, subdirectory: &str) -> Vec<PathBuf> {
        let directory = self.config.data_directory.join(subdirectory);
        self.files
            .list_files()
            .into_iter()
            .filter(|path| path.starts_with(&directory))
            .collect()
    }

    pub fn corrupt_node_files(&self, file_count: usize) {
        for path in self.list_files("cluster").iter().take(file_count) {
            self.files.corrupt_byte(path, 30).unwrap();
        }
    }

    pub fn set_max_fsync_ms(&self, max_fsync_ms: u64) {
        self.log_disk.set_max_fsync_ms(max_fsync_ms);
    }

    pub fn count_shard_logs(&self) -> usize {
        self.log_store
            .list_groups()
            .into_iter()
            .filter(|&group_id| group_id != 0)
            .count()
    }

    pub async fn wait_for_fatal_error(&self) -> String {
        let error = self.get_process().wait_for_fatal_error();
        tokio::time::timeout(Duration::from_secs(60), error)
            .await
            .expect("the node stops")
    }
}
