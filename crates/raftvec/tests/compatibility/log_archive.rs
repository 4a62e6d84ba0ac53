//! The archives of three killed nodes of one release. The first has the whole log of each shard and
//! no snapshot of it. The others have snapshots of the state that the release has computed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use raftvec_api::{CollectionSpec, Item};
use raftvec_harness::{ClusterOptions, LocalCluster, LocalNode, wait_until};
use serde_json::json;
use tempfile::TempDir;

use crate::archive::{pack_archive, unpack_archive};
use crate::contents::Contents;
use crate::replay::{
    check_log_is_untrimmed, start_with_untrimmed_log, wait_for_equal_applied_indexes,
};
use crate::snapshots::{CATALOG_GROUP_ID, list_group_directories};
use crate::version_2::PURGED_TEXT;
use crate::writer::{SHARD_COUNT, build_items, build_spec, list_item_operations};
use crate::{BINARY, TIMEOUT, open_session};

const LOG_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compatibility/logs");

fn get_archive_path(release: &str) -> PathBuf {
    Path::new(LOG_DIRECTORY).join(format!("{release}.tar.gz"))
}

/// Returns stopped nodes of this build on the disks of `release`, the directory of those disks, and
/// what the release answered.
pub fn open_log_archive(release: &str) -> Result<(TempDir, LocalCluster, Contents)> {
    let (directory, expected) = unpack_archive(&get_archive_path(release))?;
    let mut cluster = LocalCluster::create(ClusterOptions::new(BINARY, 3))?;
    for node in &mut cluster.nodes {
        node.data_directory = directory.path().join("data").join(&node.name);
    }
    let directories = list_group_directories(&cluster.nodes[0].data_directory)?;
    assert_eq!(Vec::from_iter(directories.into_keys()), [CATALOG_GROUP_ID]);
    Ok((directory, cluster, expected))
}

pub async fn write_log_archive(release: &str, binary: &Path) -> Result<()> {
    let path = get_archive_path(release);
    ensure!(!path.exists(), "{path:?} exists, and must not change");
    let mut cluster = start_with_untrimmed_log(binary).await?;
    let session = open_session(&cluster)?;
    session
        .with_tenant("spanning")
        .declare_tenant_shards(3)
        .await?;
    for tenant in ["single", "spanning"] {
        let session = session.with_tenant(tenant);
        session.upsert(build_items(0..40, 0, &["v1"])).await?;
        for operation in list_item_operations(0, 1) {
            assert!(session.write(operation, None).await?.affected_count > 0);
        }
    }
    write_deleted_collection(&cluster).await?;

    let expected = Contents::read(&cluster).await?;
    wait_for_equal_applied_indexes(&cluster).await?;
    for address in &cluster.list_grpc_addresses()[1..] {
        cluster.connect()?.save_snapshots(address).await?;
    }
    check_log_is_untrimmed(&cluster.nodes[0]).await?;
    cluster.nodes.iter_mut().try_for_each(LocalNode::kill)?;
    let directory = tempfile::tempdir()?;
    let data_directory = directory.path().join("data");
    fs::create_dir(&data_directory)?;
    for node in &cluster.nodes {
        fs::rename(&node.data_directory, data_directory.join(&node.name))?;
    }
    pack_archive(&path, directory.path(), &expected)
}

/// Release 0.1.0 leaves the items of a deleted collection in its log files.
async fn write_deleted_collection(cluster: &LocalCluster) -> Result<()> {
    let client = cluster.connect()?;
    let spec = CollectionSpec {
        multi_tenant: false,
        ..build_spec("deleted")
    };
    client.create_collection(spec).await?;
    let item = Item {
        payload: json!({"text": PURGED_TEXT}).to_string().into(),
        ..build_items(0..1, 0, &["v1"]).remove(0)
    };
    let session = client.open_session("deleted").with_timeout(TIMEOUT);
    session.upsert(vec![item]).await?;
    client.delete_collection("deleted").await?;
    wait_until(TIMEOUT, async || {
        for node in &cluster.nodes {
            let mut group_ids = list_group_directories(&node.data_directory)?.into_keys();
            ensure!(group_ids.all(|group_id| group_id <= SHARD_COUNT.into()));
        }
        Ok(())
    })
    .await
}
