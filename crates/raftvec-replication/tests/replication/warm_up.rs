//! When a replica with a cold state begins to serve. All times are simulated.

use std::time::Duration;

use raftvec_replication::{NodeId, ReadConsistency, ReadError};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// The fraction of the cores that reads take, and the reads per core and second.
const BUSY_LOAD: (f32, f32) = (0.3, 1_000.0);
const LIGHT_LOAD: (f32, f32) = (0.1, 200.0);

/// Returns the leader, a follower that has restarted cold, and the other follower.
async fn restart_cold_follower(peer_load: (f32, f32)) -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::start().await;
    let roles @ [leader, follower, other] = cluster.get_roles().await;
    cluster.write_and_save(5).await;
    cluster.kill_node(follower).await;
    for peer in [leader, other] {
        (cluster.get_host(peer)).set_node_read_load(peer_load.0, peer_load.1);
    }
    start_cold_node(&mut cluster, follower);
    (cluster, roles)
}

fn start_cold_node(cluster: &mut Cluster, node_id: NodeId) {
    cluster.start_node(node_id);
    *cluster.nodes[&node_id].state.is_cold.lock() = true;
}

async fn measure_time_to_serve(cluster: &Cluster, node_id: NodeId) -> Duration {
    let start_time = Instant::now();
    let commands = cluster.wait_for_first_read(node_id).await;
    assert_eq!(commands, cluster.acknowledged);
    assert!(!cluster.get_replica(node_id).is_warming());
    start_time.elapsed()
}

#[tokio::test(start_paused = true)]
async fn replica_with_busy_peers_acknowledges_writes_but_serves_only_once_it_is_warm() {
    let (mut cluster, [_, follower, other]) = restart_cold_follower(BUSY_LOAD).await;
    sleep(Duration::from_secs(1)).await;
    cluster.kill_node(other).await;
    cluster.write_commands(3).await;
    sleep(Duration::from_secs(1)).await;
    assert!(cluster.get_replica(follower).is_warming());
    let result = (cluster.read_commands(follower, ReadConsistency::Linearizable)).await;
    assert!(
        matches!(result, Err(ReadError::Recovering(_))),
        "{result:?}"
    );

    *cluster.nodes[&follower].state.is_cold.lock() = false;
    assert!(measure_time_to_serve(&cluster, follower).await < Duration::from_millis(40));
}

#[tokio::test(start_paused = true)]
async fn cold_replica_with_lightly_loaded_peers_serves_at_once_although_one_is_silent() {
    let (cluster, [_, follower, other]) = restart_cold_follower(LIGHT_LOAD).await;
    cluster.isolate_node(other);
    assert!(measure_time_to_serve(&cluster, follower).await < Duration::from_millis(100));
}

#[tokio::test(start_paused = true)]
async fn cold_replicas_serve_once_no_peer_does() {
    let (mut cluster, roles @ [leader, _, other]) = restart_cold_follower(BUSY_LOAD).await;
    sleep(Duration::from_secs(1)).await;
    for peer in [leader, other] {
        cluster.kill_node(peer).await;
    }
    for peer in [leader, other] {
        start_cold_node(&mut cluster, peer);
    }
    for node_id in roles {
        assert!(measure_time_to_serve(&cluster, node_id).await < Duration::from_secs(2));
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_stays_cold_serves_after_ten_seconds() {
    let (cluster, [_, follower, _]) = restart_cold_follower(BUSY_LOAD).await;
    assert_eq!(
        measure_time_to_serve(&cluster, follower).await.as_secs(),
        10
    );
}
