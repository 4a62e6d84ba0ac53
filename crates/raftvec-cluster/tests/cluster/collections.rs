//! Creation and deletion of collections.

use std::time::Duration;

use raftvec_api::{DeleteCollectionRequest, ErrorCode, RemoveNodeRequest};
use raftvec_replication::{ReplicaPhase, ReplicaStatus};
use tokio::time::sleep;

use crate::test_cluster::{TestCluster, create_spec};

#[tokio::test(start_paused = true)]
async fn creation_spreads_leaders_and_is_idempotent() {
    let (cluster, collection) = TestCluster::start_with_collection(3, 6).await;
    for process in cluster.list_processes() {
        let replicas = process.get_node_status().replicas;
        assert_eq!(
            replicas.iter().filter(|replica| replica.is_leader).count(),
            2
        );
        assert_eq!(
            process.get_topology().unwrap().collections,
            std::slice::from_ref(&collection)
        );
        assert_eq!(
            process
                .create_collection(create_spec("items", 6, 0))
                .await
                .as_ref(),
            Ok(&collection)
        );
    }
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn invalid_creations_are_refused_and_store_nothing() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 1).await;
    let follower_index = (cluster.find_catalog_leader().unwrap() + 1) % 3;
    cluster.kill_nodes([follower_index]).await;
    sleep(Duration::from_secs(5)).await;
    for (spec, expected) in [
        (create_spec("", 1, 1), ErrorCode::InvalidArgument),
        (create_spec("items", 2, 3), ErrorCode::AlreadyExists),
        (create_spec("other", 1, 5), ErrorCode::FailedPrecondition),
    ] {
        assert_eq!(
            cluster
                .get_any_process()
                .create_collection(spec)
                .await
                .unwrap_err()
                .code(),
            expected
        );
    }
    assert_eq!(
        cluster
            .get_any_process()
            .fetch_topology()
            .await
            .unwrap()
            .collections,
        [collection]
    );
}

#[tokio::test(start_paused = true)]
async fn creation_survives_the_death_of_the_catalog_leader_at_any_time() {
    for delay_ms in [
        0, 2, 4, 6, 8, 10, 14, 20, 30, 45, 60, 90, 130, 200, 300, 500,
    ] {
        println!("kill after {delay_ms} ms");
        let mut cluster = TestCluster::start_initialized(4).await;
        let process = cluster.get_process(3).clone();
        let (result, ()) = tokio::join!(
            process.create_collection(create_spec("items", 4, 3)),
            async {
                sleep(Duration::from_millis(delay_ms)).await;
                cluster.kill_nodes(cluster.find_catalog_leader()).await;
            }
        );
        cluster.write_to_all_shards(&result.unwrap()).await;
        cluster.start_nodes();
        cluster.wait_until_healthy().await;
        cluster.kill_nodes(0..4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_during_a_stalled_creation_precedes_it_and_applies_once() {
    for creation_id in [None, Some([1; 16])] {
        let mut cluster = TestCluster::start_initialized(4).await;
        cluster.kill_nodes([3]).await;
        let [creator, deleter] =
            [creation_id, Some([2; 16])].map(|id| cluster.get_process(0).with_request_id(id));
        let delete_collection = async || {
            sleep(Duration::from_millis(200)).await;
            let name = "items".to_owned();
            let response = deleter.delete_collection(DeleteCollectionRequest { name });
            assert!(!response.await.unwrap().existed);
        };
        let creation = creator.create_collection(create_spec("items", 4, 3));
        let (collection, ()) = tokio::join!(creation, delete_collection());
        delete_collection().await;
        let topology = creator.fetch_topology().await.unwrap();
        assert_eq!(topology.collections, [collection.unwrap()]);
    }
}

#[tokio::test(start_paused = true)]
async fn aborted_creation_is_not_answered_with_another_requests_collection() {
    let cluster = TestCluster::start_initialized(4).await;
    for has_key in [false, true] {
        let mut refusal_count = 0;
        for delay_ms in [0, 1, 2, 4, 8, 16, 32, 64, 128] {
            let name = &format!("items-{has_key}-{delay_ms}");
            let creator =
                (cluster.get_process(0)).with_request_id(has_key.then_some([delay_ms; 16]));
            let replace_collection = async {
                sleep(Duration::from_millis(delay_ms.into())).await;
                cluster.delete_collection(name).await.unwrap();
                let spec = create_spec(name, 1, 1);
                cluster.get_process(1).create_collection(spec).await
            };
            let creation = creator.create_collection(create_spec(name, 4, 3));
            match tokio::join!(creation, replace_collection).0 {
                Ok(collection) => assert_eq!(collection.shards.len(), 4, "{name}"),
                Err(error) => {
                    let retry = creator.create_collection(create_spec(name, 4, 3)).await;
                    let refusal = retry.unwrap_err();
                    assert_eq!(refusal.code(), ErrorCode::AlreadyExists, "{name}");
                    // An aborted attempt looks like one that was activated and deleted. The last
                    // attempt must still end with the refusal, and not with a timeout.
                    let codes = [ErrorCode::AlreadyExists, ErrorCode::OutcomeUnknown];
                    assert!(codes.contains(&error.code()), "{name}: {error}");
                    assert!(error.message.contains(&refusal.message), "{name}: {error}");
                    refusal_count += 1;
                }
            }
        }
        assert!(refusal_count > 0, "has_key={has_key}");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_frees_files_also_on_a_node_that_was_down() {
    let (mut cluster, collection) = TestCluster::start_with_collection(4, 4).await;
    for process in cluster.list_processes() {
        process.save_snapshots().await.unwrap();
    }
    assert!(
        cluster
            .nodes
            .iter()
            .all(|node| !node.list_files("snapshots").is_empty())
    );
    cluster.kill_nodes([3]).await;
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    assert!(
        cluster
            .list_processes()
            .all(|process| process.list_replicas().is_empty())
    );
    assert_eq!(cluster.delete_collection("items").await, Ok(false));

    cluster.start_nodes();
    let is_freed = async || {
        cluster
            .nodes
            .iter()
            .all(|node| node.count_shard_logs() == 0 && node.list_files("snapshots").is_empty())
    };
    cluster.wait_until("all files are deleted", is_freed).await;
    assert_ne!(
        cluster.create_collection("items", 4, 3).await.uuid,
        collection.uuid
    );
    cluster.wait_until_healthy().await;
    assert!(
        cluster
            .get_process(3)
            .get_node_status()
            .replicas
            .iter()
            .all(|replica| replica.item_count == 1)
    );
}

#[tokio::test(start_paused = true)]
async fn deletion_frees_files_on_a_full_disk() {
    let (cluster, _) = TestCluster::start_with_collection(4, 4).await;
    let node = &cluster.nodes[3];
    node.get_process().save_snapshots().await.unwrap();
    node.files.set_capacity(node.files.get_used_bytes());
    assert_eq!(cluster.delete_collection("items").await, Ok(true));
    cluster
        .wait_until("all files are deleted", async || {
            node.list_files("snapshots").is_empty()
        })
        .await;
}

#[tokio::test(start_paused = true)]
async fn creation_avoids_a_node_with_a_full_disk() {
    let mut cluster = TestCluster::start_initialized(4).await;
    cluster.nodes[3].files.set_capacity(0);
    sleep(Duration::from_secs(5)).await;
    cluster.create_collection("items", 4, 3).await;
    sleep(Duration::from_secs(5)).await;
    assert!(cluster.get_process(3).list_replicas().is_empty());
}

#[tokio::test(start_paused = true)]
async fn name_is_not_reused_while_a_partitioned_majority_serves_the_deleted_collection() {
    let (mut cluster, collection) = TestCluster::start_with_collection(5, 1).await;
    for minority_address in ["host1:1", "host2:1"] {
        for majority_address in ["host0:1", "host3:1", "host4:1"] {
            cluster
                .network
                .block_link(minority_address, majority_address);
            cluster
                .network
                .block_link(majority_address, minority_address);
        }
    }
    sleep(Duration::from_secs(5)).await;
    for _ in 0..2 {
        let error = cluster.delete_collection("items").await.unwrap_err();
        assert_eq!(error.code(), ErrorCode::OutcomeUnknown);
    }
    cluster.write_to_all_shards(&collection).await;
    let error = cluster
        .get_process(0)
        .create_collection(create_spec("items", 1, 3))
        .await
        .unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains(r#"["n001", "n002"]"#), "{error}");

    cluster.network.unblock_links();
    cluster.isolate_node(2);
    cluster.delete_collection("items").await.unwrap();
    assert!(!cluster.try_write(&collection, 0).await);
    assert_eq!(cluster.check_reads(&collection, 0).await, 0);
    cluster.create_collection("items", 1, 3).await;
}

#[tokio::test(start_paused = true)]
async fn removing_a_dead_node_finishes_the_deletion_that_waits_for_it() {
    let mut cluster = TestCluster::start_initialized(2).await;
    cluster.create_collection("items", 2, 1).await;
    cluster.kill_nodes([1]).await;
    cluster.delete_collection("items").await.unwrap_err();
    let request = RemoveNodeRequest {
        name: "n001".to_owned(),
    };
    cluster.get_process(0).remove_node(request).await.unwrap();
    cluster.create_collection("items", 2, 1).await;
}

#[tokio::test(start_paused = true)]
async fn new_shards_are_placed_only_on_nodes_with_memory_for_them() {
    let mut cluster = TestCluster::new(3, 3, 0);
    cluster.nodes[0].memory_bytes = 1 << 20;
    cluster.start_nodes();
    cluster.initialize().await;
    let process = cluster.get_process(0);
    let result = process.create_collection(create_spec("a", 6, 3)).await;
    assert_eq!(result.unwrap_err().code(), ErrorCode::MemoryFull);
    let result = process.create_collection(create_spec("a", 6, 2)).await;
    for shard in result.unwrap().shards {
        assert!(!shard.node_ids.contains(&process.get_node_id().unwrap()));
    }
    process
        .create_collection(create_spec("b", 1, 3))
        .await
        .unwrap();
}

#[tokio::test(start_paused = true)]
async fn new_shards_use_the_only_node_of_a_rack_if_it_has_memory_for_them() {
    let mut cluster = TestCluster::new(4, 3, 0);
    cluster.nodes[3].config.rack = "r0".into();
    // Enough for 15 empty replicas.
    cluster.nodes[2].memory_bytes = 4800 << 10;
    cluster.start_nodes();
    cluster.initialize().await;
    let node_id = cluster.get_process(2).get_node_id().unwrap();
    let process = cluster.get_process(0);
    let result = process.create_collection(create_spec("a", 15, 3)).await;
    for shard in result.unwrap().shards {
        assert!(shard.node_ids.contains(&node_id), "{shard:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn creation_with_one_of_three_nodes_down_gets_its_third_voters_at_the_return() {
    for stopped_index in 0..3 {
        let mut cluster = TestCluster::start_initialized(3).await;
        cluster.kill_nodes([stopped_index]).await;
        let collection = cluster.create_collection("items", 5, 0).await;
        assert_eq!(collection.spec.as_ref().unwrap().replication_factor, 3);
        assert!(
            cluster
                .list_processes()
                .all(|process| process.is_fully_ready())
        );

        let status = cluster.get_any_process().get_cluster_status().await;
        let warnings = status.unwrap().warnings;
        assert!(warnings.concat().contains("fewer voters"), "{warnings:?}");

        // A rolling restart continues as soon as the node reports that it is ready.
        cluster.start_nodes();
        let is_ready = async || cluster.get_process(stopped_index).is_fully_ready();
        cluster.wait_until("the node is ready", is_ready).await;
        cluster.kill_nodes([(stopped_index + 1) % 3]).await;
        cluster.write_to_all_shards(&collection).await;
        cluster.start_nodes();
        cluster.wait_until_healthy().await;
        for shard_index in 0..5 {
            assert_eq!(cluster.check_reads(&collection, shard_index).await, 3);
        }
        cluster.kill_nodes(0..3).await;
    }
}

#[tokio::test(start_paused = true)]
async fn creation_is_refused_if_the_reachable_nodes_would_have_a_smaller_quorum() {
    let mut cluster = TestCluster::start_initialized(5).await;
    cluster.kill_nodes([3, 4]).await;
    sleep(Duration::from_secs(5)).await;
    let process = cluster.get_any_process();
    let result = process.create_collection(create_spec("items", 1, 5)).await;
    let error = result.unwrap_err();
    assert_eq!(error.code(), ErrorCode::Unavailable);
    assert!(error.message.contains("needs 4 reachable nodes"), "{error}");
    assert_eq!(process.fetch_topology().await.unwrap().collections, []);
}

#[tokio::test(start_paused = true)]
async fn creation_of_many_shards_keeps_few_groups_active() {
    const SHARD_COUNT: u32 = 400;
    let mut cluster = TestCluster::start_initialized(3).await;
    let process = cluster.get_process(0).clone();
    let limit_active_groups = async {
        loop {
            for process in cluster.list_processes() {
                let mut shards = process.list_replicas();
                shards.retain(|shard| !shard.replica.get_status().is_quiescent);
                assert!(shards.len() <= 128, "active_count={}", shards.len());
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    let collection = tokio::select! {
        result = process.create_collection(create_spec("items", SHARD_COUNT, 3)) => result.unwrap(),
        never = limit_active_groups => never,
    };
    for shard_index in 0..SHARD_COUNT {
        assert!(cluster.try_write(&collection, shard_index).await);
    }
}

#[tokio::test(start_paused = true)]
async fn failure_of_a_node_with_many_shards_keeps_few_groups_active() {
    let (mut cluster, collection) = TestCluster::start_with_collection(3, 300).await;
    let count_replicas = |cluster: &TestCluster, condition: fn(&ReplicaStatus) -> bool| {
        let mut shards = cluster.get_process(0).list_replicas();
        shards.retain(|shard| condition(&shard.replica.get_status()));
        shards.len()
    };
    let is_active = |status: &ReplicaStatus| !status.is_quiescent;
    let is_idle = async || count_replicas(&cluster, is_active) == 0;
    cluster
        .wait_until("all groups are quiescent", is_idle)
        .await;
    cluster.kill_nodes([2]).await;
    sleep(Duration::from_millis(200)).await;
    let is_led = |status: &ReplicaStatus| status.leader.is_some();
    assert_eq!(count_replicas(&cluster, is_led), 300);
    sleep(Duration::from_millis(800)).await;
    for _ in 0..50 {
        // Each of the two nodes has 64 permits.
        let active_count = count_replicas(&cluster, is_active);
        assert!(active_count <= 128, "active_count={active_count}");
        sleep(Duration::from_millis(200)).await;
    }
    let is_settled = |status: &ReplicaStatus| {
        status.is_quiescent
            && status.demoted_voter.is_some()
            && status.phase == ReplicaPhase::Serving
    };
    assert_eq!(count_replicas(&cluster, is_settled), 300);
    cluster.write_to_shard(&collection, 299).await;
}

#[tokio::test(start_paused = true)]
async fn node_starts_few_replicas_at_a_time_also_if_they_cannot_serve() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 6).await;
    cluster.kill_nodes([0, 1, 2]).await;
    cluster.nodes[0].config.replication.max_starting_count = 2;
    cluster.nodes[0].start();
    for expected_count in [2, 4] {
        sleep(Duration::from_secs(7)).await;
        let mut shards = cluster.get_process(0).list_replicas();
        shards.retain(|shard| shard.replica.get_status().term > 0);
        assert_eq!(shards.len(), expected_count);
    }
    cluster.nodes[1].start();
    cluster.nodes[2].start();
    cluster.wait_until_healthy().await;
}

#[tokio::test(start_paused = true)]
async fn replicas_that_wait_for_an_operator_delay_the_start_of_no_other() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 6).await;
    for node in &mut cluster.nodes {
        node.lose_power().await;
    }
    for node in &mut cluster.nodes[..2] {
        node.config.replication.max_starting_count = 2;
        node.start();
    }
    sleep(Duration::from_secs(7)).await;
    let mut shards = cluster.get_process(0).list_replicas();
    shards.retain(|shard| shard.replica.get_status().is_blocked_by_rejoin_rule);
    assert_eq!(shards.len(), 6);
}

#[tokio::test(start_paused = true)]
async fn deletion_leaves_the_groups_of_other_collections_quiescent() {
    let (mut cluster, _) = TestCluster::start_with_collection(3, 4).await;
    cluster.create_collection("deleted", 2, 3).await;
    let count_active_replicas = || {
        let shards = cluster
            .list_processes()
            .flat_map(|process| process.list_replicas());
        shards
            .filter(|shard| !shard.replica.get_status().is_quiescent)
            .count()
    };
    let is_idle = async || count_active_replicas() == 0;
    cluster
        .wait_until("all groups are quiescent", is_idle)
        .await;
    assert!(cluster.delete_collection("deleted").await.unwrap());
    sleep(Duration::from_secs(1)).await;
    assert_eq!(count_active_replicas(), 0);
}
