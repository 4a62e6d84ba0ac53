//! A log entry has the same effect in every release that applies it, before and after an upgrade.

use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;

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
    disable_shard_snapshots(&cluster.nodes[0], "serving").await?;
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
        match node_index {
            0 => upgrade_first_node_without_snapshots(&mut cluster).await?,
            _ => restart_with_current_binary(&mut cluster, node_index).await?,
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

/// Removes the snapshot directories of the node's shards once they are in `phase`, and returns
/// whether they had no snapshot. Their saves then fail until the next start, so their logs are not
/// trimmed. No option keeps an idle shard from saving its indexes.
async fn disable_shard_snapshots(node: &LocalNode, phase: &str) -> Result<bool> {
    wait_until(TIMEOUT, || async {
        let replicas = node.get_status().await?.replicas;
        let open_replicas = replicas
            .iter()
            .filter(|replica| replica.collection == COLLECTION && replica.phase == phase);
        ensure!(
            open_replicas.count() == SHARD_COUNT as usize,
            "{replicas:?}"
        );
        Ok(())
    })
    .await?;
    let removed_directory = tempfile::tempdir_in(&node.data_directory)?;
    let mut has_snapshot = false;
    for (group_id, path) in list_group_directories(&node.data_directory)? {
        if group_id != CATALOG_GROUP_ID {
            // Unlike a recursive removal, a rename cannot race with a save.
            let removed_path = removed_directory.path().join(group_id.to_string());
            fs::rename(path, &removed_path)?;
            for entry in removed_path.read_dir()? {
                has_snapshot |= entry?.path().extension() == Some("manifest".as_ref());
            }
        }
    }
    Ok(!has_snapshot)
}

/// A replica that serves purges the deleted tenant, which trims its log if it has or can save a
/// snapshot. The other nodes are therefore paused until node 0 has none and can save none.
async fn upgrade_first_node_without_snapshots(cluster: &mut LocalCluster) -> Result<()> {
    cluster.wait_until_ready().await?;
    // Node 0 could not install a snapshot in place of entries that the others purge.
    wait_until(TIMEOUT, || async {
        let expected_indexes = get_applied_indexes(&cluster.nodes[0]).await?;
        for node in &cluster.nodes[1..] {
            ensure!(get_applied_indexes(node).await? == expected_indexes);
        }
        Ok(())
    })
    .await?;
    let (node, peers) = cluster.nodes.split_first_mut().unwrap();
    peers.iter().try_for_each(LocalNode::pause)?;
    node.binary = BINARY.into();
    let deadline = Instant::now() + TIMEOUT;
    node.restart()?;
    while !disable_shard_snapshots(node, "catching_up").await? {
        ensure!(Instant::now() < deadline, "every start saved a snapshot");
        node.restart()?;
    }
    peers.iter().try_for_each(LocalNode::resume)?;
    cluster.wait_until_ready().await
}

/// Returns the applied index of each of the node's shards, by shard index.
async fn get_applied_indexes(node: &LocalNode) -> Result<BTreeMap<u32, u64>> {
    let replicas = node.get_status().await?.replicas.into_iter();
    let indexes = replicas.map(|replica| (replica.shard_index, replica.applied_index));
    Ok(indexes.collect())
}

/// Kills the node, so that it saves no snapshot.
async fn restart_with_current_binary(cluster: &mut LocalCluster, node_index: usize) -> Result<()> {
    cluster.wait_until_ready().await?;
    cluster.nodes[node_index].binary = BINARY.into();
    cluster.nodes[node_index].restart()?;
    cluster.wait_until_ready().await
}
