//! Loads the snapshots without a node, whose background threads could hide a lost index by
//! rebuilding it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use raftvec_api::sharding::get_home_shard;
use raftvec_harness::{LocalCluster, wait_until};
use raftvec_snapshot::{OsFileSystem, Repository};
use raftvec_store::{Shard, ShardConfig};

use crate::TIMEOUT;
use crate::contents::Contents;
use crate::writer::{GRAPH_TENANT, SHARD_COUNT};

pub const CATALOG_GROUP_ID: u64 = 0;

pub fn check_snapshots(data_directory: &Path, expected: &Contents) -> Result<()> {
    let mut repositories = open_repositories(data_directory, expected)?;
    let catalog = repositories.remove(&CATALOG_GROUP_ID).unwrap();
    assert!(catalog.get_newest_snapshot().is_some());
    for (shard_index, repository) in (0..).zip(repositories.values()) {
        let shard = load_shard(repository, expected, shard_index)?;
        assert!(
            shard.get_applied_index() < expected.positions[&shard_index],
            "shard {shard_index} has no log after its snapshot"
        );
        let statistics = shard.get_statistics();
        assert_eq!(statistics.unlinked_count, 0);
        let has_graph = shard_index == get_home_shard(GRAPH_TENANT, SHARD_COUNT);
        assert_eq!(statistics.measured_recall.is_some(), has_graph);
    }
    Ok(())
}

/// Returns the digest of each of the node's shards, at or after the positions of `contents`.
pub async fn compute_digests(
    cluster: &LocalCluster,
    node_index: usize,
    contents: &Contents,
) -> Result<Vec<u64>> {
    hash_shards(cluster, node_index, contents, |shard| {
        Some(shard.get_digests().pop()?.1)
    })
    .await
}

/// Like [`compute_digests`], but equal at all cluster versions.
pub async fn compute_row_digests(
    cluster: &LocalCluster,
    node_index: usize,
    contents: &Contents,
) -> Result<Vec<u64>> {
    hash_shards(cluster, node_index, contents, |shard| {
        Some(shard.compute_row_digest())
    })
    .await
}

/// No API returns digests, so this makes the node save snapshots and loads a copy of them.
async fn hash_shards(
    cluster: &LocalCluster,
    node_index: usize,
    contents: &Contents,
    hash_shard: fn(&Shard) -> Option<u64>,
) -> Result<Vec<u64>> {
    let (client, node) = (cluster.connect()?, &cluster.nodes[node_index]);
    let cluster_version = client.refresh_topology().await?.get_cluster_version();
    // A copy fails if the node replaces a snapshot meanwhile.
    wait_until(TIMEOUT, || async {
        let address = node.grpc_address.to_string();
        client.save_snapshots(&address).await?;
        let directory = tempfile::tempdir()?;
        let status = Command::new("cp")
            .arg("--recursive")
            .args([&node.data_directory.join("snapshots"), directory.path()])
            .status()?;
        ensure!(status.success(), "cp ended with {status}");
        let mut repositories = open_repositories(directory.path(), contents)?;
        repositories.remove(&CATALOG_GROUP_ID);
        let mut digests = Vec::new();
        for (shard_index, repository) in (0..).zip(repositories.values()) {
            let shard = load_shard(repository, contents, shard_index)?;
            ensure!(shard.get_applied_index() >= contents.positions[&shard_index]);
            // An idle shard adopts the version late, which changes what its digest covers.
            ensure!(shard.get_format_version() >= cluster_version);
            digests.push(hash_shard(&shard).context("no digest")?);
        }
        Ok(digests)
    })
    .await
}

/// Returns the snapshot directories by group id.
pub fn list_group_directories(data_directory: &Path) -> Result<BTreeMap<u64, PathBuf>> {
    let mut directories = BTreeMap::new();
    for entry in data_directory.join("snapshots").read_dir()? {
        let entry = entry?;
        if let Some(group_id) = entry.file_name().to_string_lossy().strip_prefix("group-") {
            directories.insert(group_id.parse()?, entry.path());
        }
    }
    Ok(directories)
}

/// Returns the repositories by group id, which ascends with the shard index.
fn open_repositories(
    data_directory: &Path,
    contents: &Contents,
) -> Result<BTreeMap<u64, Repository>> {
    let cluster_id = u128::from_str_radix(&contents.cluster_id.replace('-', ""), 16)?;
    let mut repositories = BTreeMap::new();
    for (group_id, path) in list_group_directories(data_directory)? {
        let repository = Repository::open(Arc::new(OsFileSystem), &path, cluster_id, group_id)?;
        repositories.insert(group_id, repository);
    }
    ensure!(repositories.len() == contents.positions.len() + 1);
    Ok(repositories)
}

fn load_shard(repository: &Repository, contents: &Contents, shard_index: u32) -> Result<Shard> {
    let snapshot = repository.get_newest_snapshot();
    let snapshot = snapshot.with_context(|| format!("shard {shard_index} has no snapshot"))?;
    let shard = Shard::new(ShardConfig::new(
        &contents.collection_uuid,
        contents.decode_spec(),
        shard_index,
    ));
    shard.restore(repository, snapshot.manifest())?;
    for entry in &snapshot.manifest().contents.files {
        repository.verify_file(&entry.file)?;
    }
    Ok(shard)
}
