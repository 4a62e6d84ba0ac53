//! Nodes that start while most of the catalog's voters are down, and may have been removed.

use std::time::Duration;

use raftvec_api::{Collection, RecoverClusterRequest, RemoveNodeRequest};
use tokio::time::sleep;

use crate::test_cluster::TestCluster;

const SETTLING_TIME: Duration = Duration::from_secs(15);

/// Nodes 0 to 2 have the catalog, and nodes 3 and 4 a majority of the returned collection's shard.
async fn start_cluster() -> (TestCluster, Collection) {
    let mut cluster = TestCluster::new(5, 3, 0);
    for node in &mut cluster.nodes {
        node.config.rack.clear();
    }
    cluster.initialize().await;
    cluster.create_collection("other", 1, 3).await;
    let collection = cluster.create_collection("items", 1, 3).await;
    let voters = &collection.shards[0].node_ids;
    assert!(voters.contains(&4) && voters.contains(&5), "{voters:?}");
    (cluster, collection)
}

#[tokio::test(start_paused = true)]
async fn removed_nodes_that_start_first_do_not_serve_a_deleted_collection() {
    let (mut cluster, collection) = start_cluster().await;
    cluster.kill_nodes(3..5).await;
    cluster.delete_collection("items").await.unwrap_err();
    for name in ["n003", "n004"] {
        let request = RemoveNodeRequest { name: name.into() };
        cluster.get_process(0).remove_node(request).await.unwrap();
    }
    cluster.delete_collection("items").await.unwrap();
    cluster.kill_nodes(0..3).await;
    cluster.nodes[3..].iter_mut().for_each(|node| node.start());
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.check_reads(&collection, 0).await, 0);
    assert!(!cluster.try_write(&collection, 0).await);
    cluster.nodes[0].start();
    let message = cluster.nodes[3].wait_for_fatal_error().await;
    assert!(message.contains("was removed"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn recover_command_resumes_nodes_that_restart_without_the_catalog() {
    let (mut cluster, collection) = start_cluster().await;
    cluster.kill_nodes(0..5).await;
    cluster.nodes[3..].iter_mut().for_each(|node| node.start());
    sleep(SETTLING_TIME).await;
    let process = cluster.get_process(3);
    assert!(!process.is_ready());
    let outages = process.get_cluster_status().await.unwrap().outages;
    let outage = outages.iter().find(|outage| outage.collection == "items");
    let description = &outage.unwrap().description;
    assert!(description.contains("not been removed"), "{description}");
    let request = RecoverClusterRequest {
        no_disk_restored: true,
    };
    process.recover_cluster(request).await.unwrap();
    assert_eq!(cluster.check_reads(&collection, 0).await, 2);
}
