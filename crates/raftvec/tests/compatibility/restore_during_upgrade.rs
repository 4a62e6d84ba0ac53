//! A restore before the cluster version has risen.

use std::path::Path;

use anyhow::{Result, ensure};
use raftvec_api::*;
use raftvec_client::{GrpcConfig, GrpcConnector, NodeConnector};
use raftvec_harness::{ClusterOptions, LocalCluster, wait_until};

use crate::backups::run_directory_command;
use crate::releases::{RELEASE_0_2, find_release_binary};
use crate::writer::{build_generation, build_items};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn restore_that_would_forget_write_ids_waits_for_cluster_version_3() -> Result<()> {
    let previous_binary = find_release_binary(RELEASE_0_2.name)?;
    let mut cluster = LocalCluster::start(ClusterOptions::new(&previous_binary, 1)).await?;
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        name: COLLECTION.into(),
        shard_count: 2,
        replication_factor: 1,
        generations: vec![build_generation("v1")],
        ..CollectionSpec::default()
    };
    let collection = client.create_collection(spec).await?;
    let delete_items = async |session: &raftvec_client::Session| {
        let write_id = WriteId {
            client_id: vec![1; 16].into(),
            ..WriteId::default()
        };
        let deletion = write_request::Operation::DeleteByFilter(Filter::and([]));
        session.write(deletion, Some(write_id)).await
    };
    let session = open_session(&cluster)?;
    delete_items(&session).await?;
    session.upsert(build_items(0..20, 0, &["v1"])).await?;
    let change_on_first_shard = WriteRequest {
        target: Some(Target {
            collection: COLLECTION.into(),
            tenant: String::new(),
            route: Some(ShardRoute {
                collection_uuid: collection.uuid,
                ..ShardRoute::default()
            }),
        }),
        operation: Some(write_request::Operation::ChangeGeneration(
            GenerationChange {
                kind: Some(generation_change::Kind::Add(build_generation("v2"))),
                ..GenerationChange::default()
            },
        )),
        ..WriteRequest::default()
    };
    let topology = client.refresh_topology().await?;
    let connector = GrpcConnector::new(GrpcConfig::default())?;
    let write = || connector.write(&topology.nodes[0], change_on_first_shard.clone());
    wait_until(TIMEOUT, || async { Ok(write().await?) }).await?;
    let directory = tempfile::tempdir()?;
    let (binary, path) = (Path::new(BINARY), directory.path());
    run_directory_command(&previous_binary, &cluster, &["backup", COLLECTION], path).await?;

    let restore = ["restore", "--collection=restored"];
    let result = run_directory_command(binary, &cluster, &restore, path).await;
    let message = result.unwrap_err().to_string();
    assert!(message.contains("requires cluster version 3"), "{message}");

    cluster.nodes[0].binary = BINARY.into();
    cluster.nodes[0].restart()?;
    let check_version = || async {
        ensure!(client.refresh_topology().await?.get_cluster_version() == CLUSTER_VERSION_3);
        Ok(())
    };
    wait_until(TIMEOUT, check_version).await?;
    cluster.wait_until_ready().await?;
    run_directory_command(binary, &cluster, &restore, path).await?;
    let restored = client.open_session("restored").with_timeout(TIMEOUT);
    delete_items(&restored).await?;
    assert_eq!(restored.count(None).await?, 20);
    Ok(())
}
