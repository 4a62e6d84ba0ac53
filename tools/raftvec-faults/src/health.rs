//! Decides whether a cluster has fully recovered.

use std::time::Duration;

use anyhow::{Context, ensure};
use raftvec_api::{ClusterStatus, Node, RecoverClusterRequest, ReplicaStatus, ShardPlacement};
use raftvec_client::Client;
use raftvec_harness::wait_until;

/// Recovery takes seconds. This bound only tells a hang from a slow machine.
pub const LIVENESS_TIMEOUT: Duration = Duration::from_secs(90);

/// Waits until no replica is being moved, and every replica serves and has a confirmed disk.
pub async fn wait_until_healthy(client: &Client) -> anyhow::Result<ClusterStatus> {
    wait_until(LIVENESS_TIMEOUT, || check_cluster(client))
        .await
        .context("the cluster did not recover")
}

/// Waits until every group, and every voter and read replica on a reachable node, serves.
pub(crate) async fn wait_until_serving(
    client: &Client,
    may_use_command: bool,
) -> anyhow::Result<()> {
    let check_service = || async {
        let status = client.get_cluster_status().await?;
        if may_use_command && status.outages.iter().any(|outage| outage.needs_operator) {
            let request = RecoverClusterRequest {
                no_disk_restored: true,
                no_former_machine_returns: false,
            };
            client.recover_cluster(request).await?;
        }
        ensure!(status.outages.is_empty(), "{:?}", status.outages);
        let unreachable = status.nodes.iter().filter(|node| !node.reachable);
        ensure!(unreachable.count() == 1, "expected one unreachable node");
        for node in &status.nodes {
            ensure!(node.waiting_for.is_empty(), "{}", node.waiting_for);
            let node_id = node.node.as_ref().map_or(0, |node| node.id);
            let placed_replicas = node.replicas.iter().filter(|replica| {
                find_placement(&status, replica).is_some_and(|shard| has_replica(shard, node_id))
            });
            for replica in placed_replicas.chain(&node.catalog_replica) {
                ensure!(replica.phase == "serving", "{replica:?}");
            }
        }
        Ok(())
    };
    wait_until(LIVENESS_TIMEOUT, check_service)
        .await
        .context("the cluster did not serve without the lost node")
}

/// Fails while a rebooted replica would need an unreachable voter. `catalog_size` is from the time
/// when all nodes were reachable.
pub(crate) async fn check_demotions(client: &Client, catalog_size: usize) -> anyhow::Result<()> {
    let status = client.get_cluster_status().await?;
    ensure!(status.outages.is_empty(), "{:?}", status.outages);
    let unreachable = status.nodes.iter().filter(|node| !node.reachable);
    let lost_ids = Vec::from_iter(unreachable.filter_map(|node| Some(node.node.as_ref()?.id)));
    for replica in status.nodes.iter().flat_map(|node| &node.replicas) {
        let shard = find_placement(&status, replica);
        let mut voters = shard.iter().flat_map(|shard| &shard.node_ids);
        let lost_id = voters.find(|id| lost_ids.contains(id));
        ensure!(
            lost_id.is_none() || lost_id == replica.demoted_node_id.as_ref(),
            "{replica:?}"
        );
    }
    let mut catalog = status.nodes.iter().flat_map(|node| &node.catalog_replica);
    ensure!(
        catalog_size.is_multiple_of(2)
            || (catalog.clone().count() >= catalog_size && status.moves.is_empty())
            || catalog.all(|replica| replica.demoted_node_id.is_some()),
        "the catalog depends on an unreachable voter"
    );
    Ok(())
}

fn has_replica(placement: &ShardPlacement, node_id: u64) -> bool {
    placement.node_ids.contains(&node_id) || placement.read_replica_node_ids.contains(&node_id)
}

/// Returns `None` for a shard that is being created or restored, which needs all of its nodes.
fn find_placement<'a>(
    status: &'a ClusterStatus,
    replica: &ReplicaStatus,
) -> Option<&'a ShardPlacement> {
    let collection = status.collections.iter().find(|collection| {
        let spec = collection.spec.as_ref();
        spec.is_some_and(|spec| spec.name == replica.collection)
    })?;
    collection.shards.get(replica.shard_index as usize)
}

async fn check_cluster(client: &Client) -> anyhow::Result<ClusterStatus> {
    let status = client.get_cluster_status().await?;
    for node in status.nodes.iter().flat_map(|status| &status.node) {
        check_node(client, &status, node)
            .await
            .with_context(|| format!("node {}", node.name))?;
    }
    ensure!(
        status.catalog_leader_node_id.is_some(),
        "the catalog has no leader"
    );
    ensure!(
        status.moves.is_empty(),
        "replicas are moving: {:?}",
        status.moves
    );
    Ok(status)
}

/// Asks the node itself, since the cluster's view of it may precede a restart.
async fn check_node(client: &Client, cluster: &ClusterStatus, node: &Node) -> anyhow::Result<()> {
    let status = client.get_node_status(&node.grpc_address).await?;
    ensure!(status.waiting_for.is_empty(), "{}", status.waiting_for);
    let placements = cluster
        .collections
        .iter()
        .flat_map(|collection| &collection.shards);
    let expected_count = placements
        .filter(|placement| has_replica(placement, node.id))
        .count();
    ensure!(
        status.replicas.len() == expected_count,
        "expected {expected_count} replicas: {:?}",
        status.replicas
    );
    for replica in status.replicas.iter().chain(&status.catalog_replica) {
        ensure!(
            replica.phase == "serving" && (replica.may_vote || replica.is_read_replica),
            "{replica:?}"
        );
    }
    Ok(())
}
