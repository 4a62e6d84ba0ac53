//! Injects and heals faults, and starts the activities that they interrupt.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::{join_all, try_join_all};
use raftvec_api::{ClusterStatus, DrainNodeRequest, NodeStatus};
use raftvec_client::Client;
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};
use raftvec_history::Event;
use rand::prelude::*;

use super::conditions::{derive_link_faults, derive_node_conditions};
use super::disk::corrupt_files;
use super::node::FaultNode;
use super::preload::Breakpoint;
use crate::health::{check_demotions, wait_until_healthy};
use crate::recorder::Recorder;
use crate::workload::Endpoints;
use crate::{Activity, Fault, FaultKind, LIVENESS_TIMEOUT, choose_element};

/// These make snapshots and replacements of dead nodes happen within seconds, and give the largest
/// tenants graphs.
const SERVE_ARGUMENTS: [&str; 3] = [
    "--recovery-budget-ms=50",
    "--replace-delay-s=4",
    "--graph-threshold=2560",
];
/// An activity may never start, for example on a node that holds no replica at the time.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(8);
const SECONDS_PER_YEAR: i32 = 365 * 24 * 3_600;
const MONOTONIC_JUMPS_S: [u32; 4] = [0, 1, 10, 3_600];

/// The options of [`FaultCluster::start`].
pub struct FaultClusterConfig {
    /// The `raftvec` binary.
    pub binary_path: PathBuf,
    /// Receives the history, and the nodes' logs and data.
    pub directory: PathBuf,
    /// Each node has its own rack.
    pub node_count: usize,
    /// Further environment variables of the nodes.
    pub environment: Vec<(String, String)>,
}

/// A cluster of local processes, which are killed when it is dropped.
pub struct FaultCluster {
    nodes: Vec<FaultNode>,
    /// By node index. Empty until the cluster is initialized.
    node_ids: Vec<u64>,
    active_faults: Vec<Fault>,
    draining_node_index: Option<usize>,
    /// The number of catalog replicas after the last recovery.
    catalog_size: usize,
    client: Client,
    pub(crate) endpoints: Endpoints,
    pub(crate) recorder: Arc<Recorder>,
}

impl FaultCluster {
    /// Starts the nodes and initializes the cluster.
    pub async fn start(config: &FaultClusterConfig) -> anyhow::Result<Self> {
        let recorder = Arc::new(Recorder::create(&config.directory)?);
        let nodes = create_nodes(config).await?;
        let endpoints = Endpoints {
            addresses: nodes
                .iter()
                .map(|node| node.local.grpc_address.to_string())
                .collect(),
            config: Default::default(),
        };
        let mut cluster = Self {
            nodes,
            node_ids: Vec::new(),
            active_faults: Vec::new(),
            draining_node_index: None,
            catalog_size: 0,
            client: endpoints.create_client()?,
            endpoints,
            recorder,
        };
        cluster.apply_conditions()?;
        wait_until(LIVENESS_TIMEOUT, || async {
            Ok(cluster.client.init_cluster().await?)
        })
        .await
        .context("cannot initialize the cluster")?;
        cluster.node_ids = wait_until(LIVENESS_TIMEOUT, || cluster.fetch_node_ids()).await?;
        cluster.wait_for_recovery().await?;
        Ok(cluster)
    }

    async fn fetch_node_ids(&self) -> anyhow::Result<Vec<u64>> {
        let topology = self.client.refresh_topology().await?;
        let find_id = |name: &str| {
            let node = topology.nodes.iter().find(|node| node.name == name);
            node.map(|node| node.id)
                .with_context(|| format!("node {name} has not joined"))
        };
        self.nodes
            .iter()
            .map(|node| find_id(&node.local.name))
            .collect()
    }

    /// Returns a client. No partition affects its connections.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    /// Returns the status that the node reports.
    pub async fn get_node_status(&self, node_index: usize) -> anyhow::Result<NodeStatus> {
        self.nodes[node_index].local.get_status().await
    }

    /// Returns the cluster's id of each node, by node index.
    pub fn get_node_ids(&self) -> &[u64] {
        &self.node_ids
    }

    /// Starts `fault`, and releases any activity that is held for it.
    pub async fn inject_fault(&mut self, fault: Fault) -> anyhow::Result<()> {
        if fault.kind == FaultKind::Terminate {
            self.nodes[fault.node_index].terminate_process().await?;
        }
        self.nodes[fault.node_index].record_fault(fault.kind);
        self.active_faults.push(fault);
        self.apply_conditions()?;
        self.apply_lasting_effects(fault)?;
        self.nodes
            .iter()
            .for_each(|node| node.preload.clear_breakpoint());
        Ok(())
    }

    /// Ends `fault`. Nodes that no other fault keeps stopped are started, and not waited for.
    pub fn heal_fault(&mut self, fault: Fault) -> anyhow::Result<()> {
        // Damage that the process has not read yet must not remain for a later round, in which
        // another disk may be damaged.
        if fault.kind == FaultKind::CorruptWhileRunning {
            self.nodes[fault.node_index].local.kill()?;
        }
        self.active_faults.retain(|active| *active != fault);
        self.apply_conditions()
    }

    fn apply_conditions(&mut self) -> anyhow::Result<()> {
        let faults = &self.active_faults;
        for (callee_index, callee) in self.nodes.iter().enumerate() {
            let link_faults = self
                .nodes
                .iter()
                .enumerate()
                .flat_map(|(caller_index, caller)| {
                    let link_faults = faults.iter().flat_map(move |fault| {
                        derive_link_faults(fault, caller_index, callee_index)
                    });
                    link_faults.map(|&link_fault| (caller.local.peer_address.ip(), link_fault))
                });
            callee.proxy.set_link_faults(link_faults.collect());
        }
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let conditions = derive_node_conditions(faults, index);
            node.set_memory_limit(conditions.memory_limit_mib)?;
            if !node.is_running()
                && !conditions.is_stopped
                && let Some(&node_id) = self.node_ids.get(index)
            {
                self.recorder.record_event(&Event::NodeStart {
                    node_id,
                    time: self.recorder.get_time(),
                });
            }
            node.apply_conditions(&conditions)?;
        }
        Ok(())
    }

    /// Applies the part of `fault` that healing does not undo.
    fn apply_lasting_effects(&self, fault: Fault) -> anyhow::Result<()> {
        use FaultKind::*;
        let node = &self.nodes[fault.node_index];
        let mut rng = StdRng::seed_from_u64(fault.seed);
        // Without its markers, a node cannot tell that its disk has changed.
        if matches!(fault.kind, EmptyDisk | OldDisk | CorruptAtRest) && fault.seed % 2 == 1 {
            node.local.simulate_reboot()?;
        }
        match fault.kind {
            Reboot => node.local.simulate_reboot()?,
            RebootAll => self
                .nodes
                .iter()
                .try_for_each(|node| node.local.simulate_reboot())?,
            EmptyDisk => node.local.wipe_disk()?,
            OldDisk => node.restore_disk()?,
            CorruptAtRest | CorruptWhileRunning => {
                self.recorder
                    .record_note(corrupt_files(&node.local.data_directory, fault.seed)?.join("; "));
            }
            ClockJump => node.preload.shift_clocks(
                rng.random_range(-SECONDS_PER_YEAR..=SECONDS_PER_YEAR),
                choose_element(&MONOTONIC_JUMPS_S, &mut rng),
            ),
            _ => {}
        }
        Ok(())
    }

    /// Saves the copy of a running node's data directory that [`FaultKind::OldDisk`] restores.
    pub fn copy_disk(&mut self, node_index: usize) -> anyhow::Result<()> {
        self.nodes[node_index].copy_disk()
    }

    /// Returns whether `activity` is now in progress.
    pub(crate) async fn begin_activity(
        &mut self,
        activity: Activity,
        node_index: usize,
    ) -> anyhow::Result<bool> {
        match activity {
            Activity::Snapshot => Ok(self
                .hold_snapshot(node_index, Breakpoint::SnapshotWrite)
                .await),
            Activity::Trim => Ok(self
                .hold_snapshot(node_index, Breakpoint::SnapshotTrim)
                .await),
            Activity::Transfer => self.hold_transfer(node_index).await,
            Activity::MembershipChange => {
                self.draining_node_index = Some(node_index);
                self.set_draining(node_index, true).await?;
                let check_moves = || async {
                    ensure!(!self.client.get_cluster_status().await?.moves.is_empty());
                    Ok(())
                };
                Ok(wait_until(ACTIVITY_TIMEOUT, check_moves).await.is_ok())
            }
        }
    }

    async fn hold_snapshot(&self, node_index: usize, breakpoint: Breakpoint) -> bool {
        let node = &self.nodes[node_index];
        node.preload.set_breakpoint(breakpoint);
        tokio::select! {
            is_held = wait_for_breakpoint(node, breakpoint) => is_held,
            () = self.replace_snapshots(node) => node.preload.has_reached(breakpoint),
        }
    }

    async fn hold_transfer(&mut self, node_index: usize) -> anyhow::Result<bool> {
        join_all(self.nodes.iter().map(|node| self.replace_snapshots(node))).await;
        let fault = Fault::new(FaultKind::EmptyDisk, node_index);
        self.inject_fault(fault).await?;
        self.nodes[node_index]
            .preload
            .set_breakpoint(Breakpoint::TransferWrite);
        self.heal_fault(fault)?;
        Ok(wait_for_breakpoint(&self.nodes[node_index], Breakpoint::TransferWrite).await)
    }

    /// Saves more snapshots than a replica keeps, so that it removes one and trims its log.
    async fn replace_snapshots(&self, node: &FaultNode) {
        for _ in 0..3 {
            if let Err(error) = self
                .client
                .save_snapshots(&node.local.grpc_address.to_string())
                .await
            {
                self.recorder.record_note(format!(
                    "node {} saved no snapshot: {error}",
                    node.local.name
                ));
            }
        }
    }

    async fn set_draining(&self, node_index: usize, is_draining: bool) -> anyhow::Result<()> {
        let request = DrainNodeRequest {
            name: self.nodes[node_index].local.name.clone(),
            cancel: !is_draining,
        };
        wait_until(LIVENESS_TIMEOUT, || async {
            Ok(self.client.drain_node(request.clone()).await.map(drop)?)
        })
        .await
        .with_context(|| format!("{request:?} failed"))
    }

    /// Cancels any drain, and waits until every replica serves and may vote.
    pub async fn wait_for_recovery(&mut self) -> anyhow::Result<ClusterStatus> {
        if let Some(node_index) = self.draining_node_index.take() {
            self.set_draining(node_index, false).await?;
        }
        let status = wait_until_healthy(&self.client).await?;
        self.catalog_size = status
            .nodes
            .iter()
            .flat_map(|node| &node.catalog_replica)
            .count();
        Ok(status)
    }

    pub(crate) async fn wait_for_demotions(&self) -> anyhow::Result<()> {
        wait_until(LIVENESS_TIMEOUT, || {
            check_demotions(&self.client, self.catalog_size)
        })
        .await
        .context("a stopped voter was not demoted")
    }

    /// Fails if a process has panicked, or has exited although no fault ended it.
    pub fn check_processes(&mut self) -> anyhow::Result<()> {
        self.nodes.iter_mut().try_for_each(FaultNode::check_process)
    }
}

async fn create_nodes(config: &FaultClusterConfig) -> anyhow::Result<Vec<FaultNode>> {
    let directory = config.directory.canonicalize()?;
    let mut cluster = LocalCluster::create(ClusterOptions {
        rack_count: config.node_count,
        arguments: SERVE_ARGUMENTS.map(String::from).into(),
        parent_directory: directory.clone(),
        ..ClusterOptions::new(&config.binary_path, config.node_count)
    })?;
    let mut nodes = try_join_all(
        cluster
            .nodes
            .drain(..)
            .map(|node| FaultNode::create(node, &directory)),
    )
    .await?;
    let proxy_addresses = Vec::from_iter(nodes.iter().map(|node| node.proxy.address));
    for node in &mut nodes {
        node.local.join_addresses.clone_from(&proxy_addresses);
        node.local
            .environment
            .extend_from_slice(&config.environment);
    }
    Ok(nodes)
}

async fn wait_for_breakpoint(node: &FaultNode, breakpoint: Breakpoint) -> bool {
    let check_breakpoint = || async {
        ensure!(node.preload.has_reached(breakpoint));
        Ok(())
    };
    wait_until(ACTIVITY_TIMEOUT, check_breakpoint).await.is_ok()
}
