//! A cluster on both sides of the link, with one single-shard collection for each node of the rack.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use raftvec_client::GrpcConfig;
use raftvec_harness::{
    ClusterOptions, LocalCluster, LocalNode, RaftvecDatabase, Verdict, Workload, check_run,
    find_raftvec_binary, list_allowed_cores, pin_current_thread,
};

use super::Rack;
use super::link::{Link, Side};

/// The rack's nodes are the cluster's last, and every shard has one replica in each of three racks.
pub const RACK_REPLICA_INDEX: usize = 2;
const REMOTE_RACK_COUNT: usize = 2;
/// The remote racks have fewer nodes than the returning one, so that one machine can run them all.
const SHARDS_PER_REMOTE_NODE: usize = 4;

/// Keeps the starting nodes from taking the CPU of the serving ones. An empty set means any core.
pub struct CoreSets {
    remote: Vec<usize>,
    rack: Vec<usize>,
}

impl CoreSets {
    /// Gives each side's nodes three eighths of the cores, and the calling thread the rest.
    pub fn partition_cores() -> Result<Self> {
        let mut cores = list_allowed_cores()?;
        let side_core_count = cores.len() / 8 * 3;
        let [remote, rack] = [(); 2].map(|()| cores.drain(..side_core_count).collect());
        pin_current_thread(&cores)?;
        Ok(Self { remote, rack })
    }
}

pub struct RackTestbed {
    pub link: Link,
    pub cluster: LocalCluster,
    pub shards: Vec<Arc<Workload>>,
    pub phase_duration: Duration,
    remote_node_count: usize,
}

impl RackTestbed {
    /// Returns once every shard is loaded, indexed and saved.
    pub async fn start(options: &Rack, link: Link, cores: &CoreSets) -> Result<Self> {
        let shard_count = usize::from(options.nodes);
        let remote_node_count = REMOTE_RACK_COUNT * shard_count.div_ceil(SHARDS_PER_REMOTE_NODE);
        let cluster = LocalCluster::create(ClusterOptions {
            arguments: options.server_argument.clone(),
            rack_count: REMOTE_RACK_COUNT,
            ..ClusterOptions::new(find_raftvec_binary()?, remote_node_count + shard_count)
        })?;
        let mut testbed = Self {
            link,
            cluster,
            shards: Vec::new(),
            phase_duration: options.common.get_phase_duration(),
            remote_node_count,
        };
        testbed.start_nodes(cores).await?;
        eprintln!("loading and indexing {shard_count} shards");
        let result = testbed.load_shards(options).await;
        result.inspect_err(|_| testbed.print_log_tails())?;
        Ok(testbed)
    }

    async fn start_nodes(&mut self, cores: &CoreSets) -> Result<()> {
        for (index, node) in self.cluster.nodes.iter_mut().enumerate() {
            if index < self.remote_node_count {
                assign_address(node, Side::Remote, index.try_into()?);
                node.cores.clone_from(&cores.remote);
            } else {
                assign_address(node, Side::Rack, index.try_into()?);
                node.cores.clone_from(&cores.rack);
                node.rack = "returning".to_owned();
            }
        }
        self.cluster.assign_join_addresses();
        for node in &mut self.cluster.nodes[..self.remote_node_count] {
            self.link.run_on_remote_side(|| node.start())?;
        }
        self.cluster.start_nodes()?;
        self.cluster.initialize().await
    }

    async fn load_shards(&mut self, options: &Rack) -> Result<()> {
        let addresses = self.cluster.list_grpc_addresses();
        let mut shard_options = options.common.clone();
        shard_options.rows /= u64::from(options.nodes);
        for _ in 0..options.nodes {
            let dataset = shard_options.create_dataset()?;
            let database =
                RaftvecDatabase::create(&addresses, &GrpcConfig::default(), &dataset).await?;
            let shard = Workload::new(dataset, Box::new(database));
            shard.load_rows(|_| {}).await?;
            self.shards.push(shard);
            shard_options.seed = shard_options.seed.wrapping_add(1);
        }
        for shard in &self.shards {
            shard.wait_until_indexed(None).await?;
            let replica_indexes = 0..shard.database.get_replica_count();
            try_join_all(replica_indexes.map(|index| shard.database.save_snapshot(index))).await?;
        }
        Ok(())
    }

    pub fn get_rack_nodes(&mut self) -> &mut [LocalNode] {
        &mut self.cluster.nodes[self.remote_node_count..]
    }

    pub async fn check_shards(&self) -> Result<Vec<Verdict>> {
        let mut verdicts = Vec::new();
        for shard in &self.shards {
            verdicts.push(check_run(shard, &[]).await?);
        }
        Ok(verdicts)
    }

    pub fn print_log_tails(&self) {
        eprint!("{}", self.cluster.format_log_tails());
    }
}

fn assign_address(node: &mut LocalNode, side: Side, node_index: u8) {
    let ip = Ipv4Addr::new(127, side as u8, node_index, 1).into();
    node.http_address.set_ip(ip);
    node.grpc_address.set_ip(ip);
    node.peer_address.set_ip(ip);
}
