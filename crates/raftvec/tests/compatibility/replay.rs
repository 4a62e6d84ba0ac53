//! A log entry has the same effect in every release that applies it, before and after an upgrade.

use std::fs;

use anyhow::{Result, ensure};
use raftvec_api::MAX_CLUSTER_VERSION;
use raftvec_api::generation_change::Kind;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};

use crate::releases::{RELEASE_0_1, RELEASE_0_2, Release, find_release_binary};
use crate::snapshots::{CATALOG_GROUP_ID, list_group_directories};
use crate::upgrade::check_equal_digests;
use crate::versioned_writes::{WriteEffects, send_versioned_writes};
use crate::writer::{
    MANUAL_SNAPSHOTS_ARGUMENT, SHARD_COUNT, build_generation, build_spec, delete_spanning_tenant,
};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn entries_of_release_0_1_replay_with_equal_digests() -> Result<()> {
    check_replay(RELEASE_0_1).await
}

#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn entries_of_release_0_2_replay_with_equal_digests() -> Result<()> {
    check_replay(RELEASE_0_2).await
}

/// Node 0 can save no shard snapshot until the end, so each of its starts replays the whole log.
/// Node 2 keeps the state that `release` has computed.
async fn check_replay(release: Release) -> Result<()> {
    let previous_binary = find_release_binary(release.name)?;
    let mut cluster = LocalCluster::create(ClusterOptions::new(&previous_binary, 3))?;
    for node in &mut cluster.nodes {
        node.arguments.push(MANUAL_SNAPSHOTS_ARGUMENT.to_owned());
    }
    cluster.start_nodes()?;
    cluster.initialize().await?;
    let client = cluster.connect()?;
    client.create_collection(build_spec(COLLECTION)).await?;
    disable_shard_snapshots(&cluster.nodes[0]).await?;
    let session = open_session(&cluster)?;
    let change = Kind::Add(build_generation("v2"));
    session.change_generation(change).await?;
    // The archive of release 0.2.0 has this only in snapshots, since a purge follows it.
    delete_spanning_tenant(&session).await?;
    assert_eq!(
        send_versioned_writes(&session, release.cluster_version, 0).await?,
        WriteEffects::from_cluster_version(release.cluster_version)
    );

    // Both releases commit revision 1. An upgraded leader proposes revision 2.
    for (revision, node_index) in [(1, 0), (2, 1)] {
        restart_with_current_binary(&mut cluster, node_index).await?;
        if node_index == 0 {
            disable_shard_snapshots(&cluster.nodes[0]).await?;
        }
        cluster.nodes[node_index + 1].kill()?;
        send_versioned_writes(&session, release.cluster_version, revision).await?;
        cluster.nodes[node_index + 1].start()?;
        cluster.wait_until_ready().await?;
    }
    check_equal_digests(&cluster, &[1, 2]).await?;

    restart_with_current_binary(&mut cluster, 2).await?;
    wait_until(TIMEOUT, || async {
        let topology = client.refresh_topology().await?;
        ensure!(topology.get_cluster_version() == MAX_CLUSTER_VERSION);
        Ok(())
    })
    .await?;
    // A shard's leader learns of the version after the catalog's leader.
    let mut revisions = 3..;
    wait_until(TIMEOUT, || {
        let effects =
            send_versioned_writes(&session, MAX_CLUSTER_VERSION, revisions.next().unwrap());
        async {
            ensure!(effects.await? == WriteEffects::from_cluster_version(MAX_CLUSTER_VERSION));
            Ok(())
        }
    })
    .await?;

    let replicas = cluster.nodes[0].get_status().await?.replicas;
    assert!(
        replicas.iter().all(|replica| replica.trimmed_index == 0),
        "{replicas:?}"
    );
    let directories = list_group_directories(&cluster.nodes[0].data_directory)?;
    assert_eq!(Vec::from_iter(directories.into_keys()), [CATALOG_GROUP_ID]);
    restart_with_current_binary(&mut cluster, 0).await?;
    check_equal_digests(&cluster, &[0, 1, 2]).await
}

/// Removes the snapshot directories of the node's shards. Their saves then fail until the next
/// start, so their logs are not trimmed. No option keeps an idle shard from saving its indexes.
async fn disable_shard_snapshots(node: &LocalNode) -> Result<()> {
    wait_until(TIMEOUT, || async {
        let replicas = node.get_status().await?.replicas;
        let serving_replicas = replicas
            .iter()
            .filter(|replica| replica.collection == COLLECTION && replica.phase == "serving");
        ensure!(
            serving_replicas.count() == SHARD_COUNT as usize,
            "{replicas:?}"
        );
        Ok(())
    })
    .await?;
    let removed_directory = tempfile::tempdir_in(&node.data_directory)?;
    for (group_id, path) in list_group_directories(&node.data_directory)? {
        if group_id != CATALOG_GROUP_ID {
            // Unlike a recursive removal, a rename cannot race with a save.
            fs::rename(path, removed_directory.path().join(group_id.to_string()))?;
        }
    }
    Ok(())
}

/// Kills the node, so that it saves no snapshot.
async fn restart_with_current_binary(cluster: &mut LocalCluster, node_index: usize) -> Result<()> {
    cluster.wait_until_ready().await?;
    cluster.nodes[node_index].binary = BINARY.into();
    cluster.nodes[node_index].restart()?;
    cluster.wait_until_ready().await
}
