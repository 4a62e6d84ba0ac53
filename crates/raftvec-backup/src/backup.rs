//! Copies one snapshot of each shard to a directory.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use prost::Message;
use raftvec_api::{Collection, ShardPlacement};
use raftvec_snapshot::{Manifest, Repository, SnapshotFile};

use crate::directory::BackupRecord;
use crate::messages::access_repository;
use crate::replica::RemoteReplica;
use crate::{BackupDirectory, CONCURRENT_FILE_COUNT, CONCURRENT_SHARD_COUNT, ClusterConnection};

/// The result of [`create_backup`].
#[derive(Debug)]
pub struct BackupReport {
    /// The time at which the backup began, in UTC.
    pub backup_id: String,
    /// Size of the files that the backup lists.
    pub total_bytes: u64,
    /// Size of the files that the directory lacked.
    pub copied_bytes: u64,
}

/// Adds a backup of `collection` to `directory`. `progress` counts bytes.
///
/// Each shard is copied at one log position, which includes every write acknowledged before the
/// call. An interruption leaves the earlier backups intact, and the next call reuses its files.
pub async fn create_backup(
    connection: &ClusterConnection,
    collection: &Collection,
    directory: &BackupDirectory,
    progress: &ProgressBar,
) -> Result<BackupReport> {
    let spec = collection.spec.clone().unwrap_or_default();
    let backup_id = directory.create_backup_id(&spec.name)?;
    let backup = Backup {
        connection,
        collection_uuid: &collection.uuid,
        directory,
        progress,
        copied_bytes: AtomicU64::new(0),
    };
    let record = BackupRecord {
        collection_uuid: collection.uuid.clone(),
        spec: spec.encode_to_vec(),
        manifests: stream::iter((0..).zip(&collection.shards))
            .map(|(shard_index, placement)| backup.copy_shard(shard_index, placement))
            .buffered(CONCURRENT_SHARD_COUNT)
            .try_collect()
            .await?,
    };
    directory.write_record(&backup_id, &record)?;
    Ok(BackupReport {
        backup_id,
        total_bytes: record.get_total_bytes(),
        copied_bytes: backup.copied_bytes.into_inner(),
    })
}

struct Backup<'a> {
    connection: &'a ClusterConnection,
    collection_uuid: &'a str,
    directory: &'a BackupDirectory,
    progress: &'a ProgressBar,
    copied_bytes: AtomicU64,
}

impl Backup<'_> {
    /// Tries the replicas in a fixed order, because each has its own graph files and a change of
    /// replica copies them again. The preferred leader is last.
    async fn copy_shard(&self, shard_index: u32, placement: &ShardPlacement) -> Result<Manifest> {
        let repository = self.directory.open_shard(shard_index)?;
        let mut failures = String::new();
        for &node_id in placement.node_ids.iter().rev() {
            let replica = self
                .connection
                .connect_replica(self.collection_uuid, shard_index, node_id)
                .await?;
            match self.copy_snapshot(&replica, &repository).await {
                Ok(manifest) => return Ok(manifest),
                Err(error) => failures += &format!("\n  {}: {error:#}", replica.description),
            }
        }
        bail!("cannot copy any replica of shard {shard_index}:{failures}")
    }

    async fn copy_snapshot(
        &self,
        replica: &RemoteReplica,
        repository: &Repository,
    ) -> Result<Manifest> {
        let snapshot = replica.pin_snapshot().await?;
        self.progress
            .inc_length(snapshot.manifest.get_total_bytes());
        let copy_file = async |SnapshotFile { file, .. }| {
            // A reused file is verified, so that damage does not spread to new backups.
            let verification =
                access_repository(repository, move |repository| repository.verify_file(&file));
            if verification.await.is_err() {
                replica.download_file(file, repository).await?;
                self.copied_bytes.fetch_add(file.length, Ordering::Relaxed);
            }
            self.progress.inc(file.length);
            anyhow::Ok(())
        };
        stream::iter(snapshot.manifest.list_distinct_files())
            .map(&copy_file)
            .buffer_unordered(CONCURRENT_FILE_COUNT)
            .try_collect::<()>()
            .await?;
        Ok(snapshot.manifest)
    }
}
