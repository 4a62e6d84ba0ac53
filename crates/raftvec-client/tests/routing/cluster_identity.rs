//! A client stays with its cluster when another one has some of its addresses.

use std::sync::Arc;

use raftvec_api::*;
use raftvec_client::Client;

use crate::mock::*;

fn connect_client(seeds: &[&str]) -> (Arc<MockCluster>, Client) {
    let cluster = Arc::new(MockCluster::new(1));
    let client = Client::with_connector(seeds.to_vec(), cluster.clone());
    (cluster, client)
}

async fn fetch_cluster_id(client: &Client) -> Result<String, ErrorCode> {
    let topology = client.refresh_topology().await;
    Ok(topology.map_err(|error| error.code())?.cluster_id.clone())
}

#[tokio::test(start_paused = true)]
async fn seed_of_another_cluster_is_ignored() {
    for seeds in [&["n1"][..], &["n1", "n2", "n3"]] {
        let (cluster, client) = connect_client(seeds);
        fetch_cluster_id(&client).await.unwrap();
        *cluster.foreign_addresses.lock() = vec!["n1"];
        assert_eq!(fetch_cluster_id(&client).await.unwrap(), "cluster");
    }
}

#[tokio::test(start_paused = true)]
async fn unreachable_cluster_is_not_replaced() {
    let (cluster, client) = connect_client(&["n1"]);
    fetch_cluster_id(&client).await.unwrap();
    *cluster.foreign_addresses.lock() = vec!["n1"];
    *cluster.silent_node_ids.lock() = vec![2, 3, 4];
    assert_eq!(fetch_cluster_id(&client).await, Err(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn cluster_that_is_recreated_on_the_same_addresses_is_followed() {
    let (cluster, client) = connect_client(&["n1"]);
    fetch_cluster_id(&client).await.unwrap();
    *cluster.foreign_addresses.lock() = vec!["n1", "n2", "n3", "n4"];
    assert_eq!(fetch_cluster_id(&client).await.unwrap(), FOREIGN_CLUSTER_ID);
}

#[tokio::test(start_paused = true)]
async fn new_client_selects_the_cluster_of_most_seeds() {
    for (seeds, expected) in [
        (&["n1", "n2", "n3"][..], Ok("cluster".to_owned())),
        (&["n1", "n2"], Err(ErrorCode::Unavailable)),
    ] {
        let (cluster, client) = connect_client(seeds);
        *cluster.foreign_addresses.lock() = vec!["n1"];
        assert_eq!(fetch_cluster_id(&client).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn admin_command_is_not_sent_to_another_cluster() {
    for has_topology in [true, false] {
        let (cluster, client) = connect_client(&["n1", "n2", "n3"]);
        if has_topology {
            fetch_cluster_id(&client).await.unwrap();
        }
        *cluster.foreign_addresses.lock() = vec!["n1"];
        // The mock has no Admin service, so each command tries every eligible node.
        client.delete_collection("items").await.unwrap_err();
        client.get_cluster_status().await.unwrap_err();
        let addresses = cluster.admin_addresses.lock();
        assert!(addresses.contains(&"n2".into()) && !addresses.contains(&"n1".into()));
    }
}
