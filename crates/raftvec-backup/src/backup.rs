//! Copies one snapshot of each shard to a directory or a bucket.

use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use prost::Message;
use raftvec_api::Collection;
use raftvec_snapshot::{Manifest, SnapshotFile};
use raftvec_store::ShardMetadata;

use crate::capture::{ShardFailure, ShardResult, capture_shards, name_shard};
use crate::record::{BackupKind, BackupRecord, format_record_name};
use crate::replica::{PinnedSnapshot, RemoteReplica};
use crate::source_selector::SourceSelector;
use crate::{BackupStore, CONCURRENT_FILE_COUNT, ClusterConnection};

/// The result of [`create_backup`].
#[derive(Debug)]
pub struct BackupReport {
    /// The time at which the backup began, in UTC.
    pub backup_id: String,
    /// Size of the files that the backup lists.
    pub total_bytes: u64,
    /// Size of the files that the store lacked.
    pub copied_bytes: u64,
    /// The position of each shard.
    pub log_indexes: Vec<u64>,
}

/// Adds a backup of `collection` to `store`. `progress` counts bytes.
///
/// The backup is the state of all shards at one instant during the call. An interruption leaves the
/// earlier backups intact, and the next call reuses its files.
pub async fn create_backup(
    connection: &ClusterConnection,
    collection: &Collection,
    store: &BackupStore,
    progress: &ProgressBar,
) -> Result<BackupReport> {
    let spec = collection.spec.clone().unwrap_or_default();
    let newest_id = store.check_addition(collection, BackupKind::Manual).await?;
    let backup_id = store.create_backup_id(jiff::Timestamp::now(), newest_id.as_deref())?;
    let topology = connection.client.refresh_topology().await?;
    store.check_cluster_version(topology.get_cluster_version())?;
    let backup = Backup {
        store,
        progress,
        copied_bytes: AtomicU64::new(0),
    };
    let mut collection = collection.clone();
    // Any topology may be outdated, so the captured states decide whether the capture is complete.
    let manifests = loop {
        let manifests = backup.copy_collection(connection, &collection).await?;
        let shards = store.load_metadata(&manifests).await?;
        let shard_counts = shards.iter().map(ShardMetadata::get_min_shard_count);
        let shard_count = shard_counts.max().unwrap_or(0);
        if shard_count <= manifests.len() {
            break manifests;
        }
        collection = connection
            .find_collection(&collection.uuid, shard_count)
            .await?;
    };
    let record = BackupRecord {
        collection_uuid: collection.uuid.clone(),
        spec: spec.encode_to_vec(),
        manifests,
        kind: BackupKind::Manual,
    };
    (store
        .storage
        .write_record(&format_record_name(&backup_id), &record, None))
    .await?;
    Ok(BackupReport {
        backup_id,
        total_bytes: record.get_total_bytes(),
        copied_bytes: backup.copied_bytes.into_inner(),
        log_indexes: Vec::from_iter(
            record
                .manifests
                .iter()
                .map(|manifest| manifest.last_applied_index),
        ),
    })
}

struct Backup<'a> {
    store: &'a BackupStore,
    progress: &'a ProgressBar,
    copied_bytes: AtomicU64,
}

impl Backup<'_> {
    /// After a failure all shards are captured again, and the files that were copied are reused.
    async fn copy_collection(
        &self,
        connection: &ClusterConnection,
        collection: &Collection,
    ) -> Result<Vec<Manifest>> {
        let mut shards = Vec::new();
        for (shard_index, placement) in (0..).zip(&collection.shards) {
            let node_ids = placement.node_ids.iter();
            let replicas = node_ids
                .map(|&node_id| connection.connect_replica(&collection.uuid, shard_index, node_id));
            shards.push(try_join_all(replicas).await?);
        }
        let replicas = Vec::from_iter(shards.iter().flatten());
        let mut selector = SourceSelector::new(&collection.shards);
        loop {
            let sources = selector.select_sources()?.into_iter().zip(&shards);
            let sources = Vec::from_iter(sources.map(|(index, candidates)| &candidates[index]));
            match self.copy_shards(&sources, &replicas).await {
                Ok(result) => return Ok(result),
                Err(ShardFailure { shard_index, error }) => {
                    let description = &sources[shard_index].description;
                    selector.record_failure(shard_index, format!("{description}: {error:#}"));
                }
            }
        }
    }

    async fn copy_shards(
        &self,
        sources: &[&RemoteReplica],
        replicas: &[&RemoteReplica],
    ) -> ShardResult<Vec<Manifest>> {
        let snapshots = capture_shards(sources, replicas).await?;
        let sizes = snapshots
            .iter()
            .map(|snapshot| snapshot.manifest.get_total_bytes());
        self.progress.reset();
        self.progress.set_length(sizes.sum());
        let manifests = stream::iter(sources.iter().zip(snapshots).enumerate())
            .map(async |(index, (source, snapshot))| {
                name_shard(index, self.copy_snapshot(source, snapshot).await)
            })
            .buffered(self.store.storage.get_concurrent_shard_count())
            .try_collect();
        manifests.await
    }

    async fn copy_snapshot(
        &self,
        replica: &RemoteReplica,
        snapshot: PinnedSnapshot,
    ) -> Result<Manifest> {
        let files =
            (self.store.storage).open_snapshot(replica.route.shard_index, &snapshot.manifest)?;
        let copy_file = async |SnapshotFile { file, .. }| {
            if files.store_file(file, replica).await? {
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
