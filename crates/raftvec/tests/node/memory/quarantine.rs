//! The recovery after `force-rejoin` on a node whose memory is full.

use raftvec_api::sharding::get_home_shard;
use raftvec_api::{ForceRejoinRequest, TenantMoveState};
use raftvec_server::Quarantine;

use super::*;

const COLLECTION: &str = "tenants";
const MOVED_ITEM_COUNT: u64 = 30 * BATCH_ITEM_COUNT;

fn find_tenant_name(home_shard: u32) -> String {
    let mut names = (0..).map(|number| format!("tenant{number}"));
    (names.find(|name| get_home_shard(name, 3) == home_shard)).unwrap()
}

async fn find_node_index(cluster: &LocalCluster, shard_index: u32) -> Result<usize> {
    for (index, node) in cluster.nodes.iter().enumerate() {
        let mut replicas = node.get_status().await?.replicas.into_iter();
        if replicas.any(|known| known.collection == COLLECTION && known.shard_index == shard_index)
        {
            return Ok(index);
        }
    }
    None.context("no node has the shard")
}

async fn move_tenant(session: &Session, shard_index: u32) -> Result<()> {
    let finish_move = || async {
        ensure!(session.move_tenant(vec![shard_index]).await?.state() == TenantMoveState::Finished);
        Ok(())
    };
    wait_until(TIMEOUT, finish_move).await
}

#[tokio::test(flavor = "multi_thread")]
async fn full_target_of_a_lost_move_recovers_within_its_limit_and_accepts_a_deletion() -> Result<()>
{
    let (mut cluster, _) = start_limited_cluster(3).await?;
    let client = cluster.connect()?;
    let spec = (client.fetch_collection("a").await?).and_then(|collection| collection.spec);
    let spec = CollectionSpec {
        name: COLLECTION.into(),
        multi_tenant: true,
        shard_count: 3,
        replication_factor: 1,
        ..spec.context("no collection")?
    };
    let collection = client.create_collection(spec).await?;
    let session = client.open_session(COLLECTION).with_timeout(TIMEOUT);
    let [moved, large] = [0, 2].map(|index| session.with_tenant(find_tenant_name(index)));
    for first_id in (0..MOVED_ITEM_COUNT).step_by(BATCH_ITEM_COUNT as usize) {
        upsert_batch(&moved, first_id).await?;
    }
    move_tenant(&moved, 1).await?;
    let (large_item_count, refusal) = fill_memory(&large).await?;
    ensure!(refusal.code() == ErrorCode::MemoryFull, "{refusal}");
    let mut disk_copies = Vec::new();
    for shard_index in [1, 2] {
        let node_index = find_node_index(&cluster, shard_index).await?;
        cluster.nodes[node_index].kill()?;
        disk_copies.push((node_index, cluster.nodes[node_index].copy_disk()?));
        cluster.start_nodes()?;
        cluster.wait_until_ready().await?;
    }
    large.delete_tenant().await?;
    move_tenant(&moved, 2).await?;

    for (node_index, disk_copy) in &disk_copies {
        let node = &mut cluster.nodes[*node_index];
        node.kill()?;
        node.restore_disk(disk_copy)?;
        node.start()?;
        let check_catalog = || async {
            let catalog = node.get_status().await?.catalog_replica;
            ensure!(catalog.is_some_and(|replica| replica.phase == "serving"));
            Ok(())
        };
        wait_until(TIMEOUT, check_catalog).await?;
    }
    let quarantine = Quarantine::open(&client, &collection).await?;
    let find_tenant = || async {
        let request = ForceRejoinRequest {
            collection: COLLECTION.into(),
            accept_data_loss: true,
            ..ForceRejoinRequest::default()
        };
        client.force_rejoin(request).await?;
        let tenant = quarantine.list_tenants(None).await?.pop();
        (tenant.filter(|tenant| !tenant.reason.is_empty())).context("no tenant is quarantined")
    };
    let mut tenant = wait_until(TIMEOUT, find_tenant).await?;
    let choices = [(tenant.name, tenant.copies.remove(1))];
    wait_until(TIMEOUT, || async {
        Ok(quarantine.keep_copies(&choices).await?)
    })
    .await?;
    let session = cluster
        .connect()?
        .open_session(COLLECTION)
        .with_timeout(TIMEOUT);
    let [moved, large] = [0, 2].map(|index| session.with_tenant(find_tenant_name(index)));
    assert_eq!(moved.count(None).await?, MOVED_ITEM_COUNT);
    assert_eq!(
        large.delete_tenant().await?.affected_count,
        large_item_count
    );
    check_peak_usage(&cluster)
}
