//! Copies one snapshot of each shard to a directory or a bucket.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use jiff::Timestamp;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::Collection;
use raftvec_snapshot::{Manifest, SnapshotFile};
use raftvec_store::ShardMetadata;

use crate::bucket::{Predecessor, count_parts};
use crate::capture::{Clock, ShardFailure, ShardResult, capture_shards, name_shard};
use crate::record::{BackupKind, BackupOrigin, BackupRecord, ShardFile, format_record_name};
use crate::replica::{PinnedSnapshot, RemoteReplica};
use crate::source_selector::SourceSelector;
use crate::verification::{VerificationSchedule, VerifiedPoint};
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

impl BackupReport {
    pub(crate) fn new(backup_id: String, record: &BackupRecord, copied_bytes: u64) -> Self {
        let manifests = record.manifests.iter();
        Self {
            backup_id,
            total_bytes: record.get_total_bytes(),
            copied_bytes,
            log_indexes: manifests
                .map(|manifest| manifest.last_applied_index)
                .collect(),
        }
    }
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
    let topology = connection.client.refresh_topology().await?;
    store.check_cluster_version(topology.get_cluster_version())?;
    let newest_id = store
        .prepare_addition(&spec.name, &collection.uuid, BackupKind::Manual)
        .await?;
    let backup_id = store.create_backup_id(Timestamp::now(), newest_id.as_deref())?;
    let backup = Backup {
        store,
        progress,
        clock: None,
        predecessor: None,
        previous_point: None,
        verified_files: Mutex::default(),
        previous_node_ids: &[],
        copied_bytes: AtomicU64::new(0),
    };
    let mut collection = collection.clone();
    // Any topology may be outdated, so the captured states decide whether the capture is complete.
    let manifests = loop {
        let manifests = backup
            .copy_collection(connection, &collection)
            .await?
            .manifests;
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
    let origin = BackupOrigin {
        cluster_id: topology.cluster_id.clone(),
    };
    let record = BackupRecord {
        collection_uuid: collection.uuid.clone(),
        spec: [spec.encode_to_vec(), origin.encode_to_vec()].concat(),
        manifests,
        kind: BackupKind::Manual,
    };
    // The prefix may have been deleted and reserved again during the upload.
    (store.acquire_location(&spec.name, &collection.uuid, record.kind)).await?;
    (store
        .storage
        .write_record(&format_record_name(&backup_id), &record, None))
    .await?;
    Ok(BackupReport::new(
        backup_id,
        &record,
        backup.copied_bytes.into_inner(),
    ))
}

pub(crate) struct Backup<'a> {
    pub store: &'a BackupStore,
    pub progress: &'a ProgressBar,
    /// Dates a recovery point.
    pub clock: Option<&'a Clock<'a>>,
    /// Its files are assumed to exist.
    pub predecessor: Option<&'a Predecessor>,
    /// Only the due parts of its files are verified.
    pub previous_point: Option<&'a VerifiedPoint>,
    /// The files that this backup has copied or fully verified. A new capture does not read them again.
    pub verified_files: Mutex<HashSet<ShardFile>>,
    /// The source of each shard in the previous backup, if it is known.
    pub previous_node_ids: &'a [u64],
    pub copied_bytes: AtomicU64,
}

/// The snapshots of all shards, whose files are stored.
pub(crate) struct CopiedState {
    pub manifests: Vec<Manifest>,
    /// The time that [`capture_shards`] has returned.
    pub time: Timestamp,
    pub source_node_ids: Vec<u64>,
}

impl Backup<'_> {
    /// After a failure all shards are captured again, and the files that were copied are reused.
    pub async fn copy_collection(
        &self,
        connection: &ClusterConnection,
        collection: &Collection,
    ) -> Result<CopiedState> {
        let mut shards = Vec::new();
        for (shard_index, placement) in (0..).zip(&collection.shards) {
            let node_ids = placement.node_ids.iter();
            let replicas = node_ids
                .map(|&node_id| connection.connect_replica(&collection.uuid, shard_index, node_id));
            shards.push(try_join_all(replicas).await?);
        }
        let replicas = Vec::from_iter(shards.iter().flatten());
        let mut selector = SourceSelector::new(&collection.shards, self.previous_node_ids);
        loop {
            let sources = selector.select_sources()?.into_iter().zip(&shards);
            let sources = Vec::from_iter(sources.map(|(index, candidates)| &candidates[index]));
            match self.copy_shards(&sources, &replicas).await {
                Ok(result) => return Ok(result),
                Err(ShardFailure { shard_index, error }) => {
                    let description = &sources[shard_index].description;
                    selector.record_failure(shard_index, format!("{description}: {error:#}"));
                    // Otherwise each node of a lost rack would cost one timeout.
                    let node_ids = replicas.iter().map(|replica| replica.node_id).collect();
                    for node_id in connection.list_silent_nodes(node_ids).await {
                        selector.avoid_node(node_id);
                    }
                }
            }
        }
    }

    async fn copy_shards(
        &self,
        sources: &[&RemoteReplica],
        replicas: &[&RemoteReplica],
    ) -> ShardResult<CopiedState> {
        let (snapshots, time) = capture_shards(sources, replicas, self.clock).await?;
        let manifests = snapshots.iter().map(|snapshot| &snapshot.manifest);
        self.store.remove_abandoned_files(manifests).await;
        let sizes = snapshots
            .iter()
            .map(|snapshot| snapshot.manifest.get_total_bytes());
        self.progress.reset();
        self.progress.set_length(sizes.sum());
        let manifests = stream::iter(sources.iter().zip(snapshots).enumerate())
            .map(async |(index, (source, snapshot))| {
                name_shard(index, self.copy_snapshot(source, snapshot, time).await)
            })
            .buffered(self.store.storage.get_concurrent_shard_count())
            .try_collect();
        Ok(CopiedState {
            manifests: manifests.await?,
            time,
            source_node_ids: sources.iter().map(|source| source.node_id).collect(),
        })
    }

    async fn copy_snapshot(
        &self,
        replica: &RemoteReplica,
        snapshot: PinnedSnapshot,
        time: Timestamp,
    ) -> Result<Manifest> {
        let schedule = VerificationSchedule::new(self.previous_point, time, &snapshot.manifest);
        let files =
            (self.store.storage).open_snapshot(replica.route.shard_index, &snapshot.manifest)?;
        let copy_file = async |SnapshotFile { file, .. }| {
            let name = ShardFile {
                shard_index: replica.route.shard_index,
                file,
            };
            let is_stored = self
                .predecessor
                .is_some_and(|known| known.files.contains(&name));
            let part_indexes = match self.verified_files.lock().contains(&name) {
                true => Vec::new(),
                false => schedule.list_due_parts(name),
            };
            let has_all_parts = part_indexes.len() as u64 == count_parts(file);
            let is_copied = (!is_stored || !part_indexes.is_empty())
                && files.store_file(file, replica, part_indexes).await?;
            if is_copied {
                self.copied_bytes.fetch_add(file.length, Ordering::Relaxed);
            }
            if is_copied || has_all_parts {
                self.verified_files.lock().insert(name);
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
