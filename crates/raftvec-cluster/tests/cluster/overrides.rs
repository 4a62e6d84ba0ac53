//! The override destroys no intact replica.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use raftvec_api::{CollectionSpec, ErrorCode, ForceRejoinRequest, Result};
use raftvec_transport::{Handler, Service, TransportError, decode_message};
use tokio::time::sleep;
use uuid::Uuid;

use crate::read_replicas::{get_placement, set_replica_counts};
use crate::test_cluster::{TestCluster, create_spec};
use crate::test_node::{DiskImage, TestNode};

pub const SETTLING_TIME: Duration = Duration::from_secs(5);

pub async fn force_rejoin(cluster: &TestCluster, collection: &str) -> Result<u32> {
    let request = ForceRejoinRequest {
        collection: collection.to_owned(),
        shard_index: None,
        accept_data_loss: true,
    };
    let response = cluster.get_any_process().force_rejoin(request).await?;
    Ok(response.replica_count)
}

pub async fn wipe_nodes(cluster: &mut TestCluster, indexes: &[usize]) {
    cluster.kill_nodes(indexes.to_vec()).await;
    for &index in indexes {
        let disk = DiskImage::create_empty();
        cluster.nodes[index].restart_with_disk(disk).await;
    }
}

pub fn convert_to_indexes(node_ids: &[u64]) -> Vec<usize> {
    node_ids.iter().map(|&id| id as usize - 1).collect()
}

#[tokio::test(start_paused = true)]
async fn catalog_override_without_a_quorum_deletes_no_collection() {
    let mut cluster = TestCluster::start_initialized(4).await;
    cluster.nodes[2].lose_power().await;
    sleep(SETTLING_TIME).await;
    let collection = cluster.create_collection("items", 1, 3).await;
    cluster.kill_nodes(0..4).await;
    cluster.nodes[2].start();
    sleep(SETTLING_TIME).await;
    let replica_count = force_rejoin(&cluster, "").await;
    sleep(SETTLING_TIME).await;
    cluster.start_nodes();
    sleep(SETTLING_TIME).await;
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.check_reads(&collection, 0).await, 3);
    assert_eq!(replica_count, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn override_continues_from_a_read_replica_that_is_ahead_of_the_voters() {
    for (voter_count, has_power_loss) in [(1, false), (2, false), (3, false), (3, true)] {
        let mut cluster = TestCluster::start_initialized(7).await;
        let collection = cluster.create_collection("items", 1, voter_count).await;
        set_replica_counts(&cluster, voter_count, 1).await;
        let placement = get_placement(&cluster);
        let voters = convert_to_indexes(&placement.node_ids);
        let (wiped, lagging) = voters.split_at(voters.len().min(2));
        cluster.kill_nodes(lagging.to_vec()).await;
        cluster.write_to_all_shards(&collection).await;
        sleep(Duration::from_millis(20)).await;
        wipe_nodes(&mut cluster, wiped).await;
        if has_power_loss {
            let index = convert_to_indexes(&placement.read_replica_node_ids)[0];
            cluster.nodes[index].lose_power().await;
        }
        cluster.start_nodes();
        sleep(SETTLING_TIME).await;
        force_rejoin(&cluster, "items").await.unwrap();
        cluster.write_to_all_shards(&collection).await;
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn voters_that_the_catalog_has_forgotten_keep_their_replicas_across_a_restart() {
    for voter_count in [1, 2] {
        let mut cluster = TestCluster::new(3 + 2 * voter_count, 3, 0);
        for node in &mut cluster.nodes {
            node.config.rack.clear();
            node.config.replace_delay = Duration::from_hours(1);
        }
        cluster.initialize().await;
        // The first collection occupies the catalog's nodes.
        cluster.create_collection("other", 1, 3).await;
        let collection = cluster
            .create_collection("items", 1, voter_count as u32)
            .await;
        let sources = convert_to_indexes(&collection.shards[0].node_ids);
        cluster.kill_nodes([2]).await;
        for &source in &sources {
            cluster.drain_node(source).await;
        }
        cluster.write_to_all_shards(&collection).await;
        sleep(SETTLING_TIME).await;
        let targets = convert_to_indexes(&get_placement(&cluster).node_ids);
        assert!(sources.iter().chain(&targets).all(|&index| index >= 3));

        cluster.kill_nodes(3..cluster.nodes.len()).await;
        wipe_nodes(&mut cluster, &[0, 1]).await;
        cluster.nodes[2].start();
        sleep(SETTLING_TIME).await;
        force_rejoin(&cluster, "").await.unwrap();
        force_rejoin(&cluster, "other").await.unwrap();
        sleep(SETTLING_TIME).await;
        cluster.start_nodes();
        sleep(SETTLING_TIME).await;
        cluster.wait_until_healthy().await;
        assert_eq!(get_placement(&cluster), collection.shards[0]);
        let is_deleted = |&index: &usize| cluster.nodes[index].count_shard_logs() == 0;
        let are_deleted = async || targets.iter().all(is_deleted);
        cluster
            .wait_until("the former voters are deleted", are_deleted)
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_is_refused_during_a_restore() {
    let cluster = TestCluster::start_initialized(3).await;
    let spec = CollectionSpec {
        backup_id: "20270108T071500.000Z".to_owned(),
        ..create_spec("items", 1, 3)
    };
    let process = cluster.get_any_process();
    process.create_collection(spec).await.unwrap();
    sleep(SETTLING_TIME).await;
    let error = force_rejoin(&cluster, "items").await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::FailedPrecondition);
    sleep(SETTLING_TIME).await;
    assert_eq!(process.get_topology().unwrap().collections, []);
}

#[tokio::test(start_paused = true)]
async fn retry_of_a_keyed_override_does_not_override_a_later_outage() {
    let mut cluster = TestCluster::start_initialized(3).await;
    let force_with_id = async |cluster: &TestCluster, id_byte| {
        let request = ForceRejoinRequest {
            accept_data_loss: true,
            ..ForceRejoinRequest::default()
        };
        let node = cluster
            .get_any_process()
            .with_request_id(Some([id_byte; 16]));
        let response = node.force_rejoin(request).await.unwrap();
        sleep(SETTLING_TIME).await;
        (
            response.replica_count > 0,
            node.fetch_topology().await.is_ok(),
        )
    };
    assert_eq!(force_with_id(&cluster, 1).await, (false, true));
    cluster.nodes[0].lose_power().await;
    wipe_nodes(&mut cluster, &[1, 2]).await;
    cluster.start_nodes();
    sleep(SETTLING_TIME).await;
    assert_eq!(force_with_id(&cluster, 1).await, (false, false));
    assert_eq!(force_with_id(&cluster, 2).await, (true, true));
}

/// Rejects the cluster requests that release 0.2.0 cannot decode.
struct Version2Handler(Arc<dyn Handler>);

#[async_trait]
impl Handler for Version2Handler {
    async fn handle(&self, request: Bytes) -> Result<Bytes, TransportError> {
        const REQUEST_VARIANT_COUNT: u32 = 8;
        let (_cluster_id, variant_index): (Option<Uuid>, u32) = decode_message(&request)?;
        if variant_index >= REQUEST_VARIANT_COUNT {
            let message = format!("variant_index {variant_index} is unknown");
            return Err(TransportError::Rejected(message));
        }
        self.0.handle(request).await
    }
}

#[tokio::test(start_paused = true)]
async fn catalog_override_is_refused_until_every_running_replica_is_upgraded() {
    let mut cluster = TestCluster::start_initialized(3).await;
    cluster.kill_nodes([2]).await;
    sleep(SETTLING_TIME).await;
    for index in 0..5 {
        let name = format!("lost{index}");
        cluster.create_collection(&name, 1, 2).await;
        cluster.delete_collection(&name).await.unwrap();
    }
    cluster.kill_nodes([1]).await;
    wipe_nodes(&mut cluster, &[0]).await;
    cluster.nodes[2].start();
    let handler = Version2Handler(cluster.get_process(2).get_handler(Service::Cluster));
    let address = &cluster.nodes[2].config.peer_address;
    let network = &cluster.network;
    network.register_handler(address, Service::Cluster, Arc::new(handler));
    sleep(SETTLING_TIME).await;
    let error = force_rejoin(&cluster, "").await.unwrap_err();
    assert_eq!(error.code(), ErrorCode::FailedPrecondition);
    assert!(error.message.contains("n002"), "{error}");
    sleep(SETTLING_TIME).await;
    assert_eq!(cluster.find_catalog_leader(), None);

    cluster.kill_nodes([2]).await;
    cluster.nodes[2].start();
    sleep(SETTLING_TIME).await;
    force_rejoin(&cluster, "").await.unwrap();
    sleep(SETTLING_TIME).await;
    let collection = cluster.create_collection("items", 1, 2).await;
    cluster.start_nodes();
    sleep(SETTLING_TIME).await;
    cluster.wait_until_healthy().await;
    assert_eq!(cluster.check_reads(&collection, 0).await, 2);
}

#[tokio::test(start_paused = true)]
async fn majority_of_empty_disks_without_markers_waits_for_the_override() {
    // The empty name is the catalog, which must wait even if no command has changed it.
    for names in [&[""][..], &["", "items"]] {
        let mut cluster = TestCluster::start_initialized(3).await;
        for name in &names[1..] {
            cluster.create_collection(name, 1, 3).await;
        }
        sleep(SETTLING_TIME).await;
        for node in &mut cluster.nodes {
            node.lose_power().await;
        }
        wipe_nodes(&mut cluster, &[0, 1]).await;
        cluster.start_nodes();
        sleep(3 * SETTLING_TIME).await;
        let status = cluster.get_process(2).get_cluster_status().await.unwrap();
        let outages = status.outages.iter();
        let outages = outages.filter(|outage| outage.description.contains("force-rejoin"));
        assert_eq!(
            Vec::from_iter(outages.map(|outage| &outage.collection)),
            names
        );
        for name in names {
            force_rejoin(&cluster, name).await.unwrap();
        }
        cluster.wait_until_healthy().await;
    }
}

#[tokio::test(start_paused = true)]
async fn override_resumes_a_log_whose_voters_have_left_the_shard() {
    for new_voter_count in [1, 2] {
        let mut cluster = TestCluster::start_initialized(4).await;
        let collection = cluster.create_collection("items", 1, 4).await;
        sleep(SETTLING_TIME).await;
        let old_disks = Vec::from_iter(cluster.nodes.iter().map(TestNode::copy_disk));
        set_replica_counts(&cluster, new_voter_count, 0).await;
        sleep(SETTLING_TIME).await;
        let voters = convert_to_indexes(&get_placement(&cluster).node_ids);
        cluster.kill_nodes(voters.clone()).await;
        for (index, disk) in old_disks.into_iter().enumerate() {
            if voters.contains(&index) {
                cluster.nodes[index].restart_with_disk(disk).await;
            }
        }
        sleep(SETTLING_TIME).await;
        assert!(!cluster.try_write(&collection, 0).await);
        for collection_name in ["", "items"] {
            force_rejoin(&cluster, collection_name).await.unwrap();
            sleep(SETTLING_TIME).await;
        }
        cluster.write_to_all_shards(&collection).await;
        cluster.wait_until_healthy().await;
        assert_eq!(cluster.check_reads(&collection, 0).await, voters.len());
    }
}
