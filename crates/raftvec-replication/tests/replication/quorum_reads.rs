//! Linearizable reads while the leader is silent. All times are simulated.

use std::time::Duration;

use raftvec_replication::NodeId;
use raftvec_replication::ReadConsistency::Linearizable;
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;

/// Returns an idle cluster with one write, its leader and its followers.
async fn start_idle_cluster() -> (Cluster, [NodeId; 3]) {
    let mut cluster = Cluster::start().await;
    cluster.write_commands(1).await;
    cluster.assert_converged().await;
    sleep(Duration::from_secs(2)).await;
    let roles = cluster.get_roles().await;
    (cluster, roles)
}

#[tokio::test(start_paused = true)]
async fn followers_answer_throughout_the_election() {
    let (cluster, [leader, followers @ ..]) = start_idle_cluster().await;
    cluster.isolate_node(leader);
    for follower in followers.repeat(50) {
        let started_at = Instant::now();
        let commands = cluster.read_commands(follower, Linearizable).await;
        assert_eq!(commands.unwrap(), cluster.acknowledged);
        let latency = started_at.elapsed();
        assert!(latency < Duration::from_millis(50), "{latency:?}");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn follower_of_a_near_leader_polls_after_a_few_round_trips() {
    let (cluster, [leader, follower, _]) = start_idle_cluster().await;
    for _ in 0..100 {
        cluster.read_commands(follower, Linearizable).await.unwrap();
    }
    cluster.isolate_node(leader);
    let started_at = Instant::now();
    let commands = cluster.read_commands(follower, Linearizable).await;
    assert_eq!(commands.unwrap(), cluster.acknowledged);
    let latency = started_at.elapsed();
    assert!(latency < Duration::from_millis(10), "{latency:?}");
}

#[tokio::test(start_paused = true)]
async fn follower_that_missed_a_write_waits_for_it() {
    let (mut cluster, [leader, follower, _]) = start_idle_cluster().await;
    cluster.block_link(leader, follower);
    cluster.write_commands(1).await;
    cluster.isolate_node(leader);
    let commands = cluster.read_commands(follower, Linearizable).await;
    assert_eq!(commands.unwrap(), cluster.acknowledged);
}

#[tokio::test(start_paused = true)]
async fn restored_disk_does_not_confirm_a_read() {
    for is_rebooted in [false, true] {
        let (mut cluster, [leader, follower, restored]) = start_idle_cluster().await;
        let image = cluster.copy_disk(restored);
        cluster.block_link(leader, follower);
        cluster.write_commands(1).await;
        cluster.isolate_node(leader);
        if is_rebooted {
            cluster.cut_power(restored).await;
        } else {
            cluster.kill_node(restored).await;
        }
        cluster.restore_disk(restored, image);
        cluster.start_node(restored);
        for _ in 0..3 {
            let commands = cluster.read_commands(follower, Linearizable).await;
            assert!(commands.is_err(), "{commands:?}");
        }
    }
}
