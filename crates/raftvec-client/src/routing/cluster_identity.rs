//! Keeps a client with one cluster, although a node of another may reuse any of its addresses.

use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use raftvec_api::{Error, Node, Result, Topology};
use tokio::time::{Instant, timeout_at};

use crate::routing::topology::TopologyCache;

/// A new client waits this long for a majority of its seeds, and then counts those that answered.
const SEED_POLL_TIMEOUT: Duration = Duration::from_millis(500);

impl TopologyCache {
    /// Fails unless `node` belongs to the client's cluster. Admin calls carry no collection UUID, so
    /// a node of another cluster would execute them.
    pub async fn check_node_cluster(&self, node: &Node) -> Result<()> {
        // Without any other known node, the only seed defines the cluster.
        if self.list_candidate_nodes().len() == 1 {
            return Ok(());
        }
        self.fetch_from(node, false).await
    }

    /// Fails unless `cluster_id`, which `node` has reported, may replace the cluster of `known`.
    pub async fn check_new_cluster(
        &self,
        node: &Node,
        cluster_id: &str,
        known: &Topology,
    ) -> Result<()> {
        let (is_accepted, expected) = match known.cluster_id.as_str() {
            "" => (
                self.has_most_seeds(node, cluster_id).await,
                "that of most seeds",
            ),
            known_id => (self.has_replaced_cluster(cluster_id, known).await, known_id),
        };
        if is_accepted {
            return Ok(());
        }
        Err(Error::unavailable(format!(
            "node {:?} belongs to cluster {cluster_id}; expected {expected}",
            node.name
        )))
    }

    /// Returns whether most seeds that answer agree with `first_seed` on `cluster_id`.
    async fn has_most_seeds(&self, first_seed: &Node, cluster_id: &str) -> bool {
        let mut calls = FuturesUnordered::new();
        for seed in self.seeds.iter().filter(|seed| *seed != first_seed) {
            calls.push(self.fetch_cluster_id(seed));
        }
        let deadline = Instant::now() + SEED_POLL_TIMEOUT;
        let (mut equal_count, mut different_count) = (1, 0);
        while equal_count <= different_count + calls.len()
            && let Ok(Some(reported_id)) = timeout_at(deadline, calls.next()).await
        {
            match reported_id {
                Some(id) if id == cluster_id => equal_count += 1,
                Some(_) => different_count += 1,
                None => {}
            }
        }
        equal_count > different_count
    }

    /// Returns whether `cluster_id` has most addresses of `known`, and no node of `known` answers.
    /// Unreachable nodes alone prove nothing, since they may be serving behind a partition.
    async fn has_replaced_cluster(&self, cluster_id: &str, known: &Topology) -> bool {
        let ids = join_all(known.nodes.iter().map(|node| self.fetch_cluster_id(node))).await;
        let count_nodes =
            |expected_id: &str| ids.iter().flatten().filter(|id| *id == expected_id).count();
        count_nodes(&known.cluster_id) == 0 && 2 * count_nodes(cluster_id) > ids.len()
    }

    async fn fetch_cluster_id(&self, node: &Node) -> Option<String> {
        Some(self.request_topology(node, false).await.ok()?.cluster_id)
    }
}
