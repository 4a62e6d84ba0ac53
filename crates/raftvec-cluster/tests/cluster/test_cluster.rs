//! A cluster of simulated machines, with a record of acknowledged writes.

use std::collections::BTreeMap;
use std::time::Duration;

use raftvec_api::{
    Collection, CollectionSpec, DeleteCollectionRequest, DrainNodeRequest, GenerationSpec,
};
use raftvec_cluster::ClusterConfig;
use raftvec_replication::{ReadConsistency, ReplicationConfig};
use raftvec_transport::{MemoryNetwork, encode_message};
use tokio::time::{Instant, sleep};

use crate::test_node::{Process, TestNode};

pub const REPLACE_DELAY: Duration = Duration::from_secs(20);
const WAIT_TIMEOUT: Duration = Duration::from_secs(300);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

pub struct TestCluster {
    pub nodes: Vec<TestNode>,
    pub network: MemoryNetwork,
    seed: u64,
    join_addresses: Vec<String>,
    last_value: u64,
    /// By collection UUID and shard index.
    pub acknowledged_values: BTreeMap<(String, u32), Vec<u64>>,
}

pub fn create_spec(name: &str, shard_count: u32, replication_factor: u32) -> CollectionSpec {
    CollectionSpec {
        name: name.to_owned(),
        shard_count,
        replication_factor,
        generations: vec![GenerationSpec {
            dimension: 4,
            ..GenerationSpec::default()
        }],
        ..CollectionSpec::default()
    }
}

impl TestCluster {
    /// Creates stopped nodes, each in its own rack. The first `join_address_count` are the join addresses.
    pub fn new(node_count: usize, join_address_count: usize, seed: u64) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .without_time()
            .try_init();
        let mut cluster = Self {
            nodes: Vec::new(),
            network: MemoryNetwork::default(),
            seed,
            join_addresses: (0..join_address_count)
                .map(|index| format!("host{index}:1"))
                .collect(),
            last_value: 0,
            acknowledged_values: BTreeMap::new(),
        };
        for _ in 0..node_count {
            cluster.add_node();
        }
        cluster
    }

    pub async fn start_initialized(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count, node_count.min(3), 0);
        cluster.initialize().await;
        cluster
    }

    /// Returns a cluster with a collection named "items" that has a write in every shard.
    pub async fn start_with_collection(node_count: usize, shard_count: u32) -> (Self, Collection) {
        let mut cluster = Self::start_initialized(node_count).await;
        let collection = cluster.create_collection("items", shard_count, 0).await;
        (cluster, collection)
    }

    /// Adds a stopped node.
    pub fn add_node(&mut self) -> &mut TestNode {
        let index = self.nodes.len();
        let config = ClusterConfig {
            name: format!("n{index:03}"),
            rack: format!("r{index}"),
            peer_address: format!("host{index}:1"),
            join_addresses: self.join_addresses.clone(),
            data_directory: "/data".into(),
            replace_delay: REPLACE_DELAY,
            replication: ReplicationConfig {
                random_seed: self.seed,
                ..ReplicationConfig::default()
            },
            ..ClusterConfig::default()
        };
        self.nodes.push(TestNode::new(
            config,
            &self.network,
            self.seed * 1_000 + index as u64,
        ));
        &mut self.nodes[index]
    }

    /// Lets a cluster of one node grow.
    pub async fn restart_first_node_with_join_address(&mut self, address: &str) {
        let node = &mut self.nodes[0];
        node.kill().await;
        node.config.join_addresses.push(address.to_owned());
        node.start();
    }

    pub fn start_nodes(&mut self) {
        self.nodes.iter_mut().for_each(TestNode::start);
    }

    pub async fn kill_nodes(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            self.nodes[index].kill().await;
        }
    }

    pub async fn initialize(&mut self) {
        self.start_nodes();
        assert!(
            !self
                .get_any_process()
                .init_cluster()
                .await
                .unwrap()
                .already_initialized
        );
    }

    pub fn isolate_node(&self, index: usize) {
        let address = &self.nodes[index].config.peer_address;
        for other in self
            .nodes
            .iter()
            .map(|node| &node.config.peer_address)
            .filter(|&other| other != address)
        {
            self.network.block_link(address, other);
            self.network.block_link(other, address);
        }
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.nodes[index].get_process()
    }

    pub fn list_processes(&self) -> impl Iterator<Item = &Process> {
        self.nodes.iter().filter_map(|node| node.process.as_ref())
    }

    pub fn get_any_process(&self) -> &Process {
        self.list_processes().next().expect("a node is running")
    }

    pub fn find_catalog_leader(&self) -> Option<usize> {
        let is_leader = |process: &Process| {
            process
                .get_node_status()
                .catalog_replica
                .is_some_and(|replica| replica.is_leader)
        };
        self.nodes
            .iter()
            .position(|node| node.process.as_ref().is_some_and(is_leader))
    }

    pub fn count_serving_catalog_replicas(&self) -> usize {
        let replicas = self
            .list_processes()
            .filter_map(|process| process.get_node_status().catalog_replica);
        replicas
            .filter(|replica| replica.phase == "serving")
            .count()
    }

    /// Creates a collection, and asserts that every shard accepts a write at the first attempt.
    pub async fn create_collection(
        &mut self,
        name: &str,
        shard_count: u32,
        replication_factor: u32,
    ) -> Collection {
        let spec = create_spec(name, shard_count, replication_factor);
        let collection = self
            .get_any_process()
            .create_collection(spec)
            .await
            .unwrap();
        for shard_index in 0..shard_count {
            assert!(
                self.try_write(&collection, shard_index).await,
                "{}",
                self.describe_nodes()
            );
        }
        collection
    }

    pub async fn delete_collection(&self, name: &str) -> raftvec_api::Result<bool> {
        let request = DeleteCollectionRequest {
            name: name.to_owned(),
        };
        Ok(self
            .get_any_process()
            .delete_collection(request)
            .await?
            .existed)
    }

    pub async fn set_draining(&self, index: usize, is_draining: bool) -> raftvec_api::Result<u32> {
        let request = DrainNodeRequest {
            name: self.nodes[index].config.name.clone(),
            cancel: !is_draining,
        };
        Ok(self
            .get_any_process()
            .drain_node(request)
            .await?
            .remaining_replica_count)
    }

    pub async fn drain_node(&self, index: usize) {
        self.wait_until("the node is drained", async || {
            self.set_draining(index, true).await == Ok(0)
        })
        .await;
    }

    /// Proposes a new value to each replica in turn, and returns whether one acknowledged it.
    pub async fn try_write(&mut self, collection: &Collection, shard_index: u32) -> bool {
        self.last_value += 1;
        let shards = self
            .list_processes()
            .filter_map(|process| process.get_replica(&collection.uuid, shard_index).ok());
        for shard in shards.collect::<Vec<_>>() {
            if shard
                .replica
                .propose(encode_message(&self.last_value), REQUEST_TIMEOUT)
                .await
                .is_ok()
            {
                let key = (collection.uuid.clone(), shard_index);
                self.acknowledged_values
                    .entry(key)
                    .or_default()
                    .push(self.last_value);
                return true;
            }
        }
        false
    }

    pub async fn write_to_shard(&mut self, collection: &Collection, shard_index: u32) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !self.try_write(collection, shard_index).await {
            assert!(
                Instant::now() < deadline,
                "shard {shard_index} takes no write\n{}",
                self.describe_nodes()
            );
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn write_to_all_shards(&mut self, collection: &Collection) {
        for shard_index in 0..collection.shards.len() as u32 {
            self.write_to_shard(collection, shard_index).await;
        }
    }

    /// Returns how many replicas answer a linearizable read, and asserts that each of them has
    /// every acknowledged write.
    pub async fn check_reads(&self, collection: &Collection, shard_index: u32) -> usize {
        let expected = self
            .acknowledged_values
            .get(&(collection.uuid.clone(), shard_index));
        let mut answer_count = 0;
        for process in self.list_processes() {
            if let Ok(shard) = process.get_replica(&collection.uuid, shard_index)
                && let Ok(_permit) = shard
                    .replica
                    .wait_for_read(ReadConsistency::Linearizable, REQUEST_TIMEOUT)
                    .await
            {
                let values = shard.machine.list_values();
                let missing = expected
                    .into_iter()
                    .flatten()
                    .find(|value| !values.contains(value));
                assert_eq!(
                    missing,
                    None,
                    "shard {shard_index} on node {:?}",
                    process.get_node_id()
                );
                answer_count += 1;
            }
        }
        answer_count
    }

    async fn is_healthy(&self) -> bool {
        let Ok(status) = self.get_any_process().get_cluster_status().await else {
            return false;
        };
        let topology = self.get_any_process().get_topology();
        let mut is_healthy = status.catalog_leader_node_id.is_some()
            && status.moves.is_empty()
            && status
                .nodes
                .iter()
                .flat_map(|node| &node.catalog_replica)
                .all(|replica| replica.phase == "serving")
            && self
                .list_processes()
                .all(|process| process.is_recovered() && process.get_topology() == topology);
        for collection in &status.collections {
            for (shard_index, placement) in (0..).zip(&collection.shards) {
                is_healthy = is_healthy
                    && self.check_reads(collection, shard_index).await
                        == placement.node_ids.len() + placement.read_replica_node_ids.len();
            }
        }
        is_healthy
    }

    /// Waits until the catalog has a leader, nothing moves, and every replica of every shard is
    /// on a running node and returns all acknowledged writes.
    pub async fn wait_until_healthy(&self) {
        self.wait_until("the cluster is healthy", async || self.is_healthy().await)
            .await;
    }

    pub async fn wait_until(&self, description: &str, condition: impl AsyncFn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !condition().await {
            assert!(
                Instant::now() < deadline,
                "timeout waiting until {description}\n{}",
                self.describe_nodes()
            );
            sleep(Duration::from_millis(100)).await;
        }
    }

    fn describe_nodes(&self) -> String {
        let mut lines = Vec::new();
        for process in self.list_processes() {
            let status = process.get_node_status();
            let version = process.get_topology().map(|topology| topology.version);
            lines.push(format!(
                "node {:?}, catalog version {version:?}",
                process.get_node_id()
            ));
            lines.extend(
                status
                    .catalog_replica
                    .iter()
                    .map(|replica| format!("  {replica:?}")),
            );
            let shards = process.list_replicas().into_iter();
            lines.extend(shards.map(|shard| {
                format!(
                    "  group {}: {:?}",
                    shard.replica.get_group_id(),
                    shard.replica.get_status()
                )
            }));
        }
        lines.join("\n")
    }
}
