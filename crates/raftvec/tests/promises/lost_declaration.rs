//! An override of a tenant's home shard hides none of the items on its other shards.

use std::time::Duration;

use anyhow::ensure;
use raftvec_api::sharding::{get_home_shard, get_item_shard};
use raftvec_api::*;
use raftvec_client::DECLARED_ITEMS_PER_SHARD;
use raftvec_harness::wait_until;

use crate::fixture::*;

/// An override has no effect on a replica that has not finished its first poll.
const OVERRIDE_RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Starts three nodes with one single-replica shard each.
async fn start_fixture() -> Fixture {
    Fixture::start(CollectionSpec {
        multi_tenant: true,
        replication_factor: 1,
        ..build_spec(3)
    })
    .await
}

async fn find_node_index(fixture: &Fixture, shard_index: u32) -> usize {
    let mut node_index = None;
    for (index, node) in fixture.cluster.nodes.iter().enumerate() {
        let replicas = node.get_status().await.unwrap().replicas;
        assert_eq!(replicas.len(), 1);
        node_index = node_index.or((replicas[0].shard_index == shard_index).then_some(index));
    }
    node_index.unwrap()
}

async fn override_shard(fixture: &Fixture, node_index: usize) {
    let client = fixture.cluster.connect().unwrap();
    let check_serving = || async {
        let status = fixture.cluster.nodes[node_index].get_status().await?;
        let is_serving = |replica: &ReplicaStatus| replica.phase == "serving";
        ensure!(status.replicas.iter().any(is_serving), "{status:?}");
        Ok(())
    };
    let force_rejoin = || async {
        let request = ForceRejoinRequest {
            collection: COLLECTION.into(),
            accept_data_loss: true,
            ..ForceRejoinRequest::default()
        };
        client.force_rejoin(request).await?;
        wait_until(OVERRIDE_RETRY_INTERVAL, check_serving).await
    };
    wait_until(TIMEOUT, force_rejoin).await.unwrap();
    fixture.cluster.wait_until_ready().await.unwrap();
}

#[tokio::test]
async fn items_of_intact_shards_stay_visible_after_the_home_shard_loses_the_declaration() {
    let mut fixture = start_fixture().await;
    let (session, home_shard) = (
        fixture.session.with_tenant("acme"),
        get_home_shard("acme", 3),
    );
    let layout = retry_until_ok(|| session.declare_tenant(3 * DECLARED_ITEMS_PER_SHARD)).await;
    session
        .upsert(build_items(0..60, 0, &["v1"]))
        .await
        .unwrap();

    let home_index = find_node_index(&fixture, home_shard).await;
    let home_node = &mut fixture.cluster.nodes[home_index];
    home_node.kill().unwrap();
    home_node.wipe_disk().unwrap();
    home_node.start().unwrap();
    override_shard(&fixture, home_index).await;

    let is_intact = |&id: &u64| get_item_shard(&id.into(), &layout.shard_indexes) != home_shard;
    let new_session = fixture.open_new_session().with_tenant("acme");
    let items = retry_until_ok(|| list_items(&new_session)).await;
    assert_eq!(list_ids(&items), Vec::from_iter((0..60).filter(is_intact)));
    // This router has cached the lost declaration.
    retry_until_ok(|| session.upsert(build_items(0..70, 1, &["v1"]))).await;
    let new_session = new_session.with_linearizable_reads();
    let items = retry_until_ok(|| list_items(&new_session)).await;
    assert_eq!(list_ids(&items), Vec::from_iter(0..70));
}

#[tokio::test]
async fn tenant_stays_deleted_while_an_overridden_shard_has_its_deletion() {
    let mut fixture = start_fixture().await;
    retry_until_ok(|| fixture.session.set_tenant_policy(true)).await;
    let session = fixture.session.with_tenant("acme").with_timeout(TIMEOUT);
    let layout = retry_until_ok(|| session.declare_tenant(2 * DECLARED_ITEMS_PER_SHARD)).await;
    retry_until_ok(|| session.upsert(build_items(0..60, 0, &["v1"]))).await;

    // The first shard loses the deletion. The second loses only a repetition of the policy.
    assert_eq!(layout.shard_indexes.len(), 2);
    let mut disk_copies = Vec::new();
    for shard_index in layout.shard_indexes {
        let node_index = find_node_index(&fixture, shard_index).await;
        let node = &mut fixture.cluster.nodes[node_index];
        node.kill().unwrap();
        disk_copies.push((node_index, node.copy_disk().unwrap()));
        fixture.start_stopped_nodes().await;
        retry_until_ok(|| fixture.session.set_tenant_policy(true)).await;
        if disk_copies.len() == 1 {
            session.delete_tenant().await.unwrap();
        }
    }
    for (node_index, disk_copy) in disk_copies {
        let node = &mut fixture.cluster.nodes[node_index];
        node.kill().unwrap();
        node.restore_disk(&disk_copy).unwrap();
        node.start().unwrap();
        override_shard(&fixture, node_index).await;
    }

    let new_session = fixture.open_new_session().with_tenant("acme");
    let result = list_items(&new_session.with_timeout(TIMEOUT)).await;
    assert_error(result.map(|items| list_ids(&items)), ErrorCode::NotFound);
}
