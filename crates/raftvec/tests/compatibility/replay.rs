//! A log entry has the same effect in every release that applies it, before and after an upgrade.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::time::Instant;

use anyhow::{Result, ensure};
use raftvec_api::MAX_CLUSTER_VERSION;
use raftvec_api::generation_change::Kind;
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};

use crate::releases::{PREVIOUS_CLUSTER_VERSION, PREVIOUS_RELEASE, find_release_binary};
use crate::snapshots::{CATALOG_GROUP_ID, list_group_directories};
use crate::upgrade::check_equal_digests;
use crate::versioned_writes::{WriteEffects, send_versioned_writes};
use crate::writer::{
    MANUAL_SNAPSHOTS_ARGUMENT, SHARD_COUNT, build_generation, build_spec, delete_spanning_tenant,
};
use crate::{BINARY, COLLECTION, TIMEOUT, open_session};

/// Node 0 can save no shard snapshot until the end, so each of its starts replays the whole log.
/// Node 2 keeps the state that the previous release has computed.
#[tokio::test]
#[ignore = "needs RAFTVEC_RELEASE_DIRECTORY; scripts/test runs it"]
async fn entries_of_both_releases_replay_with_equal_digests() -> Result<()> {
    let mut cluster = start_with_untrimmed_log(&find_release_binary(PREVIOUS_RELEASE)?).await?;
    let session = open_session(&cluster)?;

    // Both releases commit revision 1. An upgraded leader proposes revision 2.
    for (revision, node_index) in [(1, 0), (2, 1)] {
        match node_index {
            0 => upgrade_first_node_without_snapshots(&mut cluster).await?,
            _ => restart_with_current_binary(&mut cluster, node_index).await?,
        }
        cluster.nodes[node_index + 1].kill()?;
        send_versioned_writes(&session, PREVIOUS_CLUSTER_VERSION, revision).await?;
        cluster.nodes[node_index + 1].start()?;
        cluster.wait_until_ready().await?;
    }
    check_equal_digests(&cluster, &[1, 2]).await?;

    restart_with_current_binary(&mut cluster, 2).await?;
    wait_for_current_write_effects(&cluster, 3).await?;

    check_log_is_untrimmed(&cluster.nodes[0]).await?;
    restart_with_current_binary(&mut cluster, 0).await?;
    check_equal_digests(&cluster, &[0, 1, 2]).await
}

/// Starts three nodes with a collection, and writes to it. Node 0 saves no shard snapshot.
pub async fn start_with_untrimmed_log(binary: &Path) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::create(ClusterOptions::new(binary, 3))?;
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
    // Elsewhere this is only in snapshots, since a purge follows it.
    delete_spanning_tenant(&session).await?;
    let cluster_version = client.refresh_topology().await?.get_cluster_version();
    assert_eq!(
        send_versioned_writes(&session, cluster_version, 0).await?,
        WriteEffects::from_cluster_version(cluster_version)
    );
    Ok(cluster)
}

/// Waits until the version has risen, and writes have its effects. It uses revisions from `first_revision`.
pub async fn wait_for_current_write_effects(
    cluster: &LocalCluster,
    first_revision: u64,
) -> Result<()> {
    let (client, session) = (cluster.connect()?, open_session(cluster)?);
    wait_until(TIMEOUT, || async {
        let topology = client.refresh_topology().await?;
        ensure!(topology.get_cluster_version() == MAX_CLUSTER_VERSION);
        Ok(())
    })
    .await?;
    // A shard's leader learns of the version after the catalog's leader.
    let mut revisions = first_revision..;
    wait_until(TIMEOUT, || {
        let effects =
            send_versioned_writes(&session, MAX_CLUSTER_VERSION, revisions.next().unwrap());
        async {
            ensure!(effects.await? == WriteEffects::from_cluster_version(MAX_CLUSTER_VERSION));
            Ok(())
        }
    })
    .await
}

pub async fn check_log_is_untrimmed(node: &LocalNode) -> Result<()> {
    let replicas = node.get_status().await?.replicas;
    assert!(
        replicas.iter().all(|replica| replica.trimmed_index == 0),
        "{replicas:?}"
    );
    let directories = list_group_directories(&node.data_directory)?;
    assert_eq!(Vec::from_iter(directories.into_keys()), [CATALOG_GROUP_ID]);
    Ok(())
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
    wait_for_equal_applied_indexes(cluster).await?;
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

pub async fn wait_for_equal_applied_indexes(cluster: &LocalCluster) -> Result<()> {
    wait_until(TIMEOUT, || async {
        let expected_indexes = get_applied_indexes(&cluster.nodes[0]).await?;
        for node in &cluster.nodes[1..] {
            ensure!(get_applied_indexes(node).await? == expected_indexes);
        }
        Ok(())
    })
    .await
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
