//! Readiness while a shard has no majority.

use std::time::Duration;

use tokio::time::sleep;

use crate::test_cluster::TestCluster;

const SETTLING_TIME: Duration = Duration::from_secs(15);

async fn start_with_two_replicas() -> TestCluster {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 1).await;
    cluster.create_collection("pairs", 3, 2).await;
    cluster.wait_until_healthy().await;
    cluster
}

#[tokio::test(start_paused = true)]
async fn shard_without_a_majority_leaves_the_other_nodes_ready() {
    for (stopped_index, idle_duration) in (0..3).zip([0, 1, 60].map(Duration::from_secs)) {
        let mut cluster = start_with_two_replicas().await;
        sleep(idle_duration).await;
        cluster.kill_nodes([stopped_index]).await;
        for sample_index in 0..1_500 {
            sleep(Duration::from_millis(10)).await;
            for process in cluster.list_processes() {
                assert!(
                    process.is_ready() && process.is_fully_ready(),
                    "{sample_index}"
                );
            }
        }
        assert!(
            cluster
                .list_processes()
                .all(|process| !process.is_recovered())
        );
        cluster.kill_nodes(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_node_is_fully_ready_only_after_each_replica_has_caught_up() {
    let mut cluster = start_with_two_replicas().await;
    cluster.kill_nodes([0, 2]).await;
    cluster.nodes[0].start();
    sleep(SETTLING_TIME).await;
    let process = cluster.get_process(0).clone();
    cluster
        .wait_until("the replica stalls", async || process.is_ready())
        .await;
    assert!(!process.is_fully_ready());
    cluster.start_nodes();
    cluster.wait_until_healthy().await;
    assert!(process.is_fully_ready());
}

#[tokio::test(start_paused = true)]
async fn isolated_node_is_not_ready() {
    let cluster = start_with_two_replicas().await;
    for index in 0..3 {
        cluster.isolate_node(index);
        sleep(Duration::from_secs(4)).await;
        let process = cluster.get_process(index);
        assert!(
            !process.is_ready() && !process.is_fully_ready(),
            "node {index}"
        );
        cluster.network.unblock_links();
        cluster.wait_until_healthy().await;
    }
}
