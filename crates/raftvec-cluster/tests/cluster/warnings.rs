//! Warnings about collections that survive no failure.

use crate::read_replicas::set_replica_counts;
use crate::test_cluster::TestCluster;

#[tokio::test(start_paused = true)]
async fn status_names_the_collections_with_fewer_than_three_replicas() {
    let mut cluster = TestCluster::start_initialized(3).await;
    for (name, replication_factor) in [("items", 1), ("one", 1), ("two", 2), ("three", 3)] {
        cluster.create_collection(name, 1, replication_factor).await;
    }
    for expected_names in [r#"["items", "one"]"#, r#"["one"]"#] {
        let status = cluster.get_process(1).get_cluster_status().await.unwrap();
        let [first, second] = &status.warnings[..] else {
            panic!("{:?}", status.warnings);
        };
        assert!(first.contains(&format!("{expected_names}: replication_factor 1")));
        assert!(second.contains(r#"["two"]: replication_factor 2"#));
        set_replica_counts(&cluster, 3, 0).await;
    }
}
