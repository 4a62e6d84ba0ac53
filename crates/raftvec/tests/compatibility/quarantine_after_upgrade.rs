//! An override during an upgrade lets no node of the previous release merge or serve a lost move.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use raftvec_api::sharding::get_home_shard;
use raftvec_api::{CollectionSpec, ErrorCode, ForceRejoinRequest, TenantMoveState};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use raftvec_server::Quarantine;

use crate::releases::{PREVIOUS_CLUSTER_VERSION, PREVIOUS_RELEASE, find_release_binary};
use crate::writer::{build_items, build_spec};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

const TENANT: &str = "acme";
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(5);

async fn find_node_index(cluster: &LocalCluster, shard_index: u32) -> Result<usize> {
    for (index, node) in cluster.nodes.iter().enumerate() {
        let replicas = node.get_status().await?.replicas;
        if replicas
            .iter()
            .any(|known| known.shard_index == shard_index)
        {
            return Ok(index);
        }
    }
    None.context("no node has the shard")
}

async fn restart_node(node: &mut LocalNode, binary: impl AsRef<Path>) -> Result<()> {
    ensure!(node.terminate().await?.success());
    node.binary = binary.as_ref().to_owned();
    node.start()?;
    node.wait_until_ready().await
}

/// Without a catalog leader, the override cannot raise the cluster version, and must be repeated.
async fn check_override(has_catalog_leader: bool) -> Result<()> {
    let previous_binary = find_release_binary(PREVIOUS_RELEASE)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 3)).await?;
    let spec = CollectionSpec {
        shard_count: 2,
        replication_factor: 1,
        ..build_spec(COLLECTION)
    };
    let collection = cluster.connect()?.create_collection(spec).await?;
    cluster.wait_until_ready().await?;
    let session = open_session(&cluster)?.with_tenant(TENANT);
    session.upsert(build_items(0..10, 0, &["v1"])).await?;
    let home_shard = get_home_shard(TENANT, 2);
    let home = find_node_index(&cluster, home_shard).await?;
    let target = find_node_index(&cluster, 1 - home_shard).await?;
    let other = 3 - home - target;
    cluster.nodes[home].kill()?;
    let disk_copy = cluster.nodes[home].copy_disk()?;
    cluster.start_nodes()?;
    let finish_move = || async {
        let tenant_move = session.move_tenant(vec![1 - home_shard]).await?;
        ensure!(tenant_move.state() == TenantMoveState::Finished);
        Ok(())
    };
    wait_until(TIMEOUT, finish_move).await?;
    session.upsert(build_items(10..15, 0, &["v1"])).await?;

    restart_node(&mut cluster.nodes[target], BINARY).await?;
    let node = &mut cluster.nodes[home];
    node.kill()?;
    node.restore_disk(&disk_copy)?;
    node.binary = BINARY.into();
    node.start()?;
    let home_url = format!("--url=http://{}", node.http_address);
    let force_rejoin = || async {
        let mut command = tokio::process::Command::new(BINARY);
        command.args([
            "cluster",
            "force-rejoin",
            "--accept-data-loss",
            "--collection",
            COLLECTION,
        ]);
        anyhow::Ok(String::from_utf8(
            command.arg(&home_url).output().await?.stderr,
        )?)
    };
    let check_refusal = || async {
        let catalog = cluster.nodes[home].get_status().await?.catalog_replica;
        ensure!(catalog.is_some_and(|replica| replica.phase == "serving"));
        let message = force_rejoin().await?;
        ensure!(message.contains("needs release 0.4.0"), "{message}");
        Ok(())
    };
    wait_until(TIMEOUT, check_refusal).await?;
    cluster.nodes[other].terminate().await?;
    if has_catalog_leader {
        // An override of a shard that serves has no effect.
        let client = cluster.connect()?;
        wait_until(TIMEOUT, || async {
            Ok(client.fetch_collection(COLLECTION).await?)
        })
        .await?;
        let request = ForceRejoinRequest {
            collection: COLLECTION.into(),
            shard_index: Some(1 - home_shard),
            accept_data_loss: true,
        };
        assert_eq!(client.force_rejoin(request).await?.replica_count, 0);
        let version = client.refresh_topology().await?.get_cluster_version();
        assert_eq!(version, PREVIOUS_CLUSTER_VERSION);
    } else {
        cluster.nodes[target].terminate().await?;
    }
    let override_shard = || async {
        force_rejoin().await?;
        let replicas = cluster.nodes[home].get_status().await?.replicas;
        ensure!(replicas.iter().all(|replica| replica.phase == "serving"));
        Ok(())
    };
    wait_until(TIMEOUT, override_shard).await?;
    if !has_catalog_leader {
        cluster.start_nodes()?;
        for binary in [Path::new(BINARY), &previous_binary] {
            restart_node(&mut cluster.nodes[home], binary).await?;
            let session = open_session(&cluster)?
                .with_tenant(TENANT)
                .with_timeout(REFUSAL_TIMEOUT);
            let result = session.upsert(build_items(20..21, 0, &["v1"])).await;
            assert_eq!(result.unwrap_err().code(), ErrorCode::Unavailable);
        }
        restart_node(&mut cluster.nodes[home], BINARY).await?;
        cluster.nodes[other].terminate().await?;
    }

    let quarantine = Quarantine::open(&cluster.connect()?, &collection).await?;
    let find_tenant = || async {
        if !has_catalog_leader {
            force_rejoin().await?;
        }
        let tenant = quarantine.list_tenants(None).await?.pop();
        (tenant.filter(|tenant| !tenant.reason.is_empty())).context("no tenant is quarantined")
    };
    let copies = wait_until(TIMEOUT, find_tenant).await?.copies;
    assert_eq!(
        Vec::from_iter(copies.iter().map(|copy| copy.get_item_count())),
        [15, 10]
    );
    let choices = [(TENANT.to_owned(), copies[0].clone())];
    wait_until(TIMEOUT, || async {
        Ok(quarantine.keep_copies(&choices).await?)
    })
    .await?;
    assert_eq!(session.count(None).await?, 15);

    let node = &mut cluster.nodes[other];
    node.start()?;
    let get_exit_status = || {
        std::future::ready(
            node.try_wait()
                .and_then(|status| status.context("the old node is running")),
        )
    };
    ensure!(!wait_until(TIMEOUT, get_exit_status).await?.success());
    node.binary = BINARY.into();
    node.start()?;
    node.wait_until_ready().await
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn override_during_an_upgrade_keeps_both_copies_of_a_lost_move() -> Result<()> {
    check_override(false).await
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn override_ends_an_upgrade_without_the_lost_node() -> Result<()> {
    check_override(true).await
}
