//! A three-node cluster with default settings, whose disks and links can be impaired.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use raftvec_api::{CollectionSpec, GenerationSpec, ReplicaStatus};
use raftvec_client::{Client, GrpcConfig, Session};
use raftvec_faults::{Breakpoint, Preload, Proxy, wait_until_healthy};
use raftvec_harness::{
    ClusterOptions, Dataset, LocalCluster, RaftvecDatabase, Workload, check_run, wait_until,
};
use tokio::task::JoinHandle;
use walkdir::WalkDir;

pub const COLLECTION: &str = "passages";
pub const DIMENSION: usize = 128;
pub const NODE_COUNT: usize = 3;
pub const TIMEOUT: Duration = Duration::from_mins(3);

/// Returns `full` if `RAFTVEC_FULL_SIZE` is set.
pub fn select_size<T>(small: T, full: T) -> T {
    std::env::var_os("RAFTVEC_FULL_SIZE").map_or(small, |_| full)
}

pub fn build_generation(name: &str) -> GenerationSpec {
    GenerationSpec {
        name: name.into(),
        dimension: DIMENSION as u32,
        ..Default::default()
    }
}

pub fn build_spec() -> CollectionSpec {
    CollectionSpec {
        name: COLLECTION.into(),
        shard_count: 1,
        generations: vec![build_generation("v1")],
        ..Default::default()
    }
}

/// Returns stopped nodes for [`Fixture::start_cluster`].
pub fn create_cluster() -> Result<LocalCluster> {
    LocalCluster::create(ClusterOptions {
        parent_directory: std::env::temp_dir().canonicalize()?,
        ..ClusterOptions::new(raftvec_harness::find_raftvec_binary()?, NODE_COUNT)
    })
}

pub struct Fixture {
    pub cluster: LocalCluster,
    pub client: Client,
    /// By node index.
    pub preloads: Vec<Preload>,
    /// By node index.
    pub node_ids: Vec<u64>,
}

impl Fixture {
    pub async fn start() -> Result<Self> {
        Self::start_cluster(create_cluster()?).await
    }

    pub async fn start_with_proxies() -> Result<(Self, Vec<Proxy>)> {
        let (mut cluster, mut proxies) = (create_cluster()?, Vec::new());
        for node in &mut cluster.nodes {
            let proxy = Proxy::start(node.peer_address).await?;
            node.arguments
                .push(format!("--advertise-peer-addr={}", proxy.address));
            proxies.push(proxy);
        }
        for node in &mut cluster.nodes {
            node.join_addresses = proxies.iter().map(|proxy| proxy.address).collect();
        }
        Ok((Self::start_cluster(cluster).await?, proxies))
    }

    pub async fn start_cluster(mut cluster: LocalCluster) -> Result<Self> {
        let (mut preloads, mut node_ids) = (Vec::new(), Vec::new());
        for node in &mut cluster.nodes {
            // Unlike `data_directory`, this is the kernel's path also for a node on a `Volume`.
            let directory = node.log_path.with_extension("");
            let preload = Preload::create(directory.parent().unwrap())?;
            node.environment
                .extend(preload.build_environment(&directory));
            preloads.push(preload);
        }
        cluster.start_nodes()?;
        cluster.initialize().await?;
        for node in &cluster.nodes {
            node_ids.push(node.get_status().await?.node.unwrap().id);
        }
        Ok(Self {
            client: cluster.connect()?,
            cluster,
            preloads,
            node_ids,
        })
    }

    pub async fn create_collection(&self, spec: CollectionSpec) -> Result<Session> {
        self.client.create_collection(spec).await?;
        self.wait_until_healthy().await?;
        Ok(self.client.open_session(COLLECTION).with_timeout(TIMEOUT))
    }

    /// Creates a collection with `row_count` linked rows.
    pub async fn load_workload(&self, row_count: u64) -> Result<Arc<Workload>> {
        let dataset = Dataset::new(1, row_count, 1, DIMENSION, 1)?;
        let addresses = self.cluster.list_grpc_addresses();
        let database =
            RaftvecDatabase::create(&addresses, &GrpcConfig::default(), &dataset).await?;
        let workload = Workload::new(dataset, Box::new(database));
        workload.load_rows(|_| ()).await?;
        self.wait_until_linked().await?;
        Ok(workload)
    }

    /// Checks the recorded answers, recall, and the contents of every replica.
    pub async fn check_workload(&self, workload: &Workload) -> Result<()> {
        self.wait_until_healthy().await?;
        for _ in 0..50 {
            wait_until(TIMEOUT, || {
                workload.send_query(workload.plan_query(workload.get_time()))
            })
            .await?;
        }
        let failed_conditions = check_run(workload, &[]).await?.list_failed_conditions();
        assert!(failed_conditions.is_empty(), "{failed_conditions:?}");
        Ok(())
    }

    pub async fn wait_until_healthy(&self) -> Result<()> {
        wait_until_healthy(&self.client)
            .await
            .map(drop)
            .with_context(|| self.cluster.format_log_tails())
    }

    pub async fn wait_until_linked(&self) -> Result<()> {
        self.wait_until_healthy().await?;
        for node_index in 0..NODE_COUNT {
            self.wait_for_replicas(node_index, |replica| replica.unlinked_count == 0)
                .await?;
        }
        Ok(())
    }

    fn get_address(&self, node_index: usize) -> String {
        self.cluster.nodes[node_index].grpc_address.to_string()
    }

    pub async fn list_replicas(&self, node_index: usize) -> Result<Vec<ReplicaStatus>> {
        self.wait_for_replicas(node_index, |_| true).await
    }

    /// Waits until the node has replicas, and all of them satisfy `condition`.
    pub async fn wait_for_replicas(
        &self,
        node_index: usize,
        condition: impl Fn(&ReplicaStatus) -> bool,
    ) -> Result<Vec<ReplicaStatus>> {
        wait_until(TIMEOUT, || async {
            let replicas = self
                .client
                .get_node_status(&self.get_address(node_index))
                .await?
                .replicas;
            ensure!(
                !replicas.is_empty() && replicas.iter().all(&condition),
                "node_index={node_index} has {replicas:?}"
            );
            Ok(replicas)
        })
        .await
        .with_context(|| self.cluster.format_log_tails())
    }

    /// Returns the node indexes, the leader of the first shard first.
    pub async fn list_nodes_by_role(&self) -> Result<[usize; NODE_COUNT]> {
        wait_until(TIMEOUT, || async {
            for index in 0..NODE_COUNT {
                if self.list_replicas(index).await?[0].is_leader {
                    return Ok(std::array::from_fn(|offset| (index + offset) % NODE_COUNT));
                }
            }
            None.context("the shard has no leader")
        })
        .await
    }

    /// Lists the sizes and paths of the node's files with `extension`, ordered by path.
    pub fn list_files(&self, node_index: usize, extension: &str) -> Vec<(u64, PathBuf)> {
        WalkDir::new(&self.cluster.nodes[node_index].data_directory)
            .sort_by_file_name()
            .into_iter()
            .flatten()
            .filter(|entry| {
                entry
                    .path()
                    .extension()
                    .is_some_and(|actual| actual == extension)
            })
            .filter_map(|entry| Some((entry.metadata().ok()?.len(), entry.into_path())))
            .collect()
    }

    pub fn get_snapshot_bytes(&self, node_index: usize) -> u64 {
        self.list_files(node_index, "data")
            .iter()
            .map(|(byte_count, _)| byte_count)
            .sum()
    }

    pub async fn save_snapshots(&self, node_index: usize) -> Result<()> {
        self.client
            .save_snapshots(&self.get_address(node_index))
            .await?;
        Ok(())
    }

    /// Saves snapshots until no running node's log has a write that precedes this call.
    pub async fn trim_logs(&self) -> Result<()> {
        let topology = self.client.refresh_topology().await?;
        let name = &topology.collections[0].spec.as_ref().unwrap().name;
        let session = self.client.open_session(name).with_timeout(TIMEOUT);
        let append_entries = || session.delete_by_filter(raftvec_api::Filter::has_id([u64::MAX]));
        let positions = append_entries().await?.token.unwrap().positions;
        wait_until(TIMEOUT, || async {
            append_entries().await?;
            let mut replicas = Vec::new();
            for index in
                (0..NODE_COUNT).filter(|&index| self.cluster.nodes[index].get_pid().is_some())
            {
                self.save_snapshots(index).await?;
                replicas.extend(self.list_replicas(index).await?);
            }
            replicas.retain(|replica| replica.trimmed_index < positions[&replica.shard_index]);
            ensure!(
                replicas.is_empty(),
                "expected trims through {positions:?}: {replicas:?}"
            );
            Ok(())
        })
        .await
    }

    /// Starts a snapshot, and returns once it waits at a breakpoint in the middle of a file.
    pub async fn suspend_snapshot(
        &self,
        node_index: usize,
    ) -> Result<JoinHandle<raftvec_api::Result<()>>> {
        let preload = &self.preloads[node_index];
        preload.set_breakpoint(Breakpoint::SnapshotWrite);
        let (client, address) = (self.client.clone(), self.get_address(node_index));
        let save = tokio::spawn(async move { client.save_snapshots(&address).await.map(drop) });
        wait_until(TIMEOUT, || async {
            ensure!(preload.has_reached(Breakpoint::SnapshotWrite));
            Ok(())
        })
        .await?;
        Ok(save)
    }

    /// Kills and starts the nodes, and returns the time until all of them are ready.
    pub async fn restart_nodes(&mut self, node_indexes: &[usize]) -> Result<Duration> {
        for &index in node_indexes {
            self.cluster.nodes[index].kill()?;
        }
        self.start_stopped_nodes().await
    }

    /// Returns the time until all nodes are ready.
    pub async fn start_stopped_nodes(&mut self) -> Result<Duration> {
        let start = Instant::now();
        self.cluster.start_nodes()?;
        self.cluster
            .wait_until_ready()
            .await
            .with_context(|| self.cluster.format_log_tails())?;
        let duration = start.elapsed();
        self.wait_until_healthy().await?;
        Ok(duration)
    }
}
