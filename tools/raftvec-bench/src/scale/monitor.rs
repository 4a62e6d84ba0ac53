//! Polls every node, to find when it fails and when it serves again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use parking_lot::RwLock;
use raftvec_api::NodeStatus;
use raftvec_client::Client;
use raftvec_harness::{ShardedDatabase, Workload, is_recovered, wait_until};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

const HEALTHY_POLL_INTERVAL: Duration = Duration::from_millis(500);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(50);
const PLACEMENT_POLL_INTERVAL: Duration = Duration::from_secs(2);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(20);

/// A node that failed and serves again. Times count from the Unix epoch.
#[derive(Clone, Serialize, Deserialize)]
pub struct NodeReturn {
    pub node_index: usize,
    /// The shard index and the replica index of each of its replicas.
    pub replicas: Vec<(u32, usize)>,
    /// The last time at which the node was known to serve.
    pub failed_at: Duration,
    /// `None` if the process did not restart.
    pub started_at: Option<Duration>,
    pub served_at: Duration,
    pub transferred_bytes: u64,
}

impl NodeReturn {
    pub fn get_time_to_serve(&self) -> Option<Duration> {
        Some(self.served_at - self.started_at?)
    }
}

#[derive(Default)]
pub struct Observations {
    pub returns: Vec<NodeReturn>,
    /// Snapshot bytes that all nodes received, by second.
    pub transferred_bytes: BTreeMap<u64, u64>,
    failed_nodes: BTreeSet<usize>,
    /// By shard: the index of the replica that returned last, and when it did.
    returned_replicas: HashMap<u32, (usize, Duration)>,
}

pub struct Monitor {
    pub workload: Arc<Workload>,
    pub database: ShardedDatabase,
    /// For this long after it serves, a replica gets its share of the queries with local routing.
    observation_time: Duration,
    /// The Unix time at which the workload's clock was 0.
    pub origin: Duration,
    pub observations: RwLock<Observations>,
    client: Client,
}

impl Monitor {
    pub fn new(
        client: Client,
        workload: &Arc<Workload>,
        database: &ShardedDatabase,
        observation_time: Duration,
    ) -> Arc<Self> {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Arc::new(Self {
            origin: unix_time.saturating_sub(workload.get_time()),
            workload: workload.clone(),
            database: database.clone(),
            observation_time,
            observations: RwLock::default(),
            client,
        })
    }

    /// Returns the Unix time, unaffected by later changes of the system clock.
    pub fn get_time(&self) -> Duration {
        self.origin + self.workload.get_time()
    }

    /// Polling ends when the result is dropped.
    pub fn start_watchers(self: &Arc<Self>) -> JoinSet<()> {
        let node_indexes = 0..self.database.list_nodes().len();
        let mut watchers: JoinSet<()> = node_indexes
            .map(|index| self.clone().watch_node(index))
            .collect();
        let database = self.database.clone();
        watchers.spawn(async move {
            loop {
                // During an outage, the last placement stays in use.
                _ = database.refresh_voters().await;
                sleep(PLACEMENT_POLL_INTERVAL).await;
            }
        });
        watchers
    }

    /// Returns the replica that must answer a query, so that hedging cannot hide a returned one.
    pub fn select_replica(&self, tenant: u32, tick: usize) -> Option<usize> {
        let [shard] = *self.database.get_tenant_shards(tenant) else {
            return None;
        };
        let (replica_index, served_at) = *self.observations.read().returned_replicas.get(&shard)?;
        let is_selected = tick.is_multiple_of(self.workload.database.get_replica_count())
            && self.get_time() < served_at + self.observation_time;
        is_selected.then_some(replica_index)
    }

    pub async fn wait_until_healthy(&self) -> Result<()> {
        sleep(HEALTHY_POLL_INTERVAL).await;
        wait_until(RECOVERY_TIMEOUT, || async {
            let failed_count = self.observations.read().failed_nodes.len();
            ensure!(failed_count == 0, "{failed_count} nodes do not serve");
            Ok(())
        })
        .await
    }

    async fn watch_node(self: Arc<Self>, node_index: usize) {
        let address = &self.database.list_nodes()[node_index].grpc_address;
        let (mut healthy_at, mut has_failed) = (self.get_time(), false);
        let (mut transfer_counter, mut outage_bytes) = (TransferCounter::default(), 0);
        loop {
            let response = timeout(STATUS_TIMEOUT, self.client.get_node_status(address)).await;
            let (status, now) = (response.ok().and_then(Result::ok), self.get_time());
            let new_bytes = status
                .as_ref()
                .map_or(0, |status| transfer_counter.count_new_bytes(status));
            outage_bytes += new_bytes;
            *self
                .observations
                .write()
                .transferred_bytes
                .entry(now.as_secs())
                .or_default() += new_bytes;

            if status
                .as_ref()
                .is_some_and(|status| !self.are_voters_serving(status, node_index))
                && !has_failed
            {
                // One of them may have moved away.
                _ = self.database.refresh_voters().await;
            }
            let Some(status) = status.filter(|status| self.are_voters_serving(status, node_index))
            else {
                has_failed = true;
                self.observations.write().failed_nodes.insert(node_index);
                sleep(RECOVERY_POLL_INTERVAL).await;
                continue;
            };
            let started_at = now.checked_sub(Duration::from_millis(status.uptime_ms));
            let started_at = started_at.filter(|&time| time > healthy_at);
            if has_failed || started_at.is_some() {
                self.record_return(NodeReturn {
                    node_index,
                    replicas: self.database.list_node_replicas(node_index),
                    failed_at: healthy_at,
                    started_at,
                    served_at: now,
                    transferred_bytes: outage_bytes,
                });
            }
            (healthy_at, has_failed, outage_bytes) = (now, false, 0);
            sleep(HEALTHY_POLL_INTERVAL).await;
        }
    }

    fn are_voters_serving(&self, status: &NodeStatus, node_index: usize) -> bool {
        let voters = self.database.list_node_replicas(node_index);
        voters.into_iter().all(|(shard_index, _)| {
            let mut replicas = status.replicas.iter();
            replicas.any(|replica| replica.shard_index == shard_index && is_recovered(replica))
        })
    }

    fn record_return(&self, event: NodeReturn) {
        let name = &self.database.list_nodes()[event.node_index].name;
        let time_to_serve = event.get_time_to_serve();
        self.workload.log_step(&format!(
            "{name} serves again: time_to_serve={time_to_serve:.2?}"
        ));
        let mut observations = self.observations.write();
        for &(shard, replica_index) in &event.replicas {
            observations
                .returned_replicas
                .insert(shard, (replica_index, event.served_at));
        }
        observations.failed_nodes.remove(&event.node_index);
        observations.returns.push(event);
    }
}

/// Follows a node's count of transferred bytes, which restarts with its process.
#[derive(Default)]
struct TransferCounter {
    /// The uptime and the count in the previous status.
    previous: Option<(u64, u64)>,
}

impl TransferCounter {
    fn count_new_bytes(&mut self, status: &NodeStatus) -> u64 {
        let total = status
            .replicas
            .iter()
            .map(|replica| replica.transferred_bytes)
            .sum();
        match self.previous.replace((status.uptime_ms, total)) {
            // The count also falls when a replica leaves the node.
            Some((uptime_ms, bytes)) if uptime_ms <= status.uptime_ms => {
                total.saturating_sub(bytes)
            }
            Some(_) => total,
            None => 0,
        }
    }
}
