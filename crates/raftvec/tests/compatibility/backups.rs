//! Restores the backups that released versions wrote. Each is a backup of the data directory
//! archive with the same name.

use std::path::Path;

use anyhow::{Result, ensure};
use raftvec_api::CLUSTER_VERSION_2;
use raftvec_harness::{ClusterOptions, LocalCluster};

use crate::archive::{ARCHIVE_DIRECTORY, extract_archive, pack_files, unpack_archive};
use crate::contents::Contents;
use crate::writer::GRAPH_TENANT;
use crate::{BINARY, COLLECTION, check_recall, open_session, version_2};

const BACKUP_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compatibility/backups");

/// Runs a command of `binary` against the first node, with `directory` as its last argument.
pub async fn run_directory_command(
    binary: &Path,
    cluster: &LocalCluster,
    arguments: &[&str],
    directory: &Path,
) -> Result<()> {
    let output = tokio::process::Command::new(binary)
        .args(arguments)
        .arg(directory)
        .arg(format!("--url=http://{}", cluster.nodes[0].http_address))
        .kill_on_drop(true)
        .output()
        .await?;
    let stderr = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{arguments:?}: {stderr}");
    Ok(())
}

/// Backs up the collection into the archive `file_name`, with the first node's binary.
pub async fn write_backup(cluster: &LocalCluster, file_name: &str) -> Result<()> {
    let (binary, directory) = (&cluster.nodes[0].binary, tempfile::tempdir()?);
    run_directory_command(binary, cluster, &["backup", COLLECTION], directory.path()).await?;
    let path = Path::new(BACKUP_DIRECTORY).join(file_name);
    pack_files(&path, directory.path(), &["."])
}

#[tokio::test]
async fn backups_of_released_versions_restore_whole() -> Result<()> {
    let entries: Vec<_> = std::fs::read_dir(BACKUP_DIRECTORY)?.collect::<Result<_, _>>()?;
    assert!(!entries.is_empty());
    for entry in entries {
        let backup = extract_archive(&entry.path())?;
        let (_, expected) = unpack_archive(&Path::new(ARCHIVE_DIRECTORY).join(entry.file_name()))?;
        let cluster = LocalCluster::start(ClusterOptions::new(BINARY, 1)).await?;
        run_directory_command(BINARY.as_ref(), &cluster, &["restore"], backup.path()).await?;
        if expected.cluster_version >= CLUSTER_VERSION_2 {
            version_2::retry_keyed_write(&cluster).await?;
            version_2::check_unnamed_alias(&cluster).await?;
        }
        Contents::read(&cluster).await?.assert_same_data(&expected);
        check_recall(&open_session(&cluster)?.with_tenant(GRAPH_TENANT)).await?;
    }
    Ok(())
}
