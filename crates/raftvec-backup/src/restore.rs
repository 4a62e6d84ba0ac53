//! Creates a collection from a backup.
//!
//! Each shard's snapshot goes to one of its replicas, and the others fetch it from there. The
//! catalog hides the collection until every replica of every shard serves.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use raftvec_api::{
    Collection, CollectionSpec, Error, ErrorCode, ShardRepair, ShardSnapshot, Topology,
    check_cluster_version,
};
use raftvec_snapshot::{FileRef, Manifest, SnapshotFile};
use raftvec_store::{ShardMetadata, plan_deletion_marks, plan_repairs};

use crate::deleted_tenants::{DeletedTenantOptions, DeletedTenants, SelectedBackup};
use crate::messages::{encode_file_id, encode_snapshot};
use crate::record::{BackupRecord, is_backup_id};
use crate::replica::{Damage, RemoteReplica};
use crate::restore_memory::RestoreMemory;
use crate::storage::SnapshotFiles;
use crate::{BackupStore, CONCURRENT_FILE_COUNT, ClusterConnection};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Attempts to reach a replica that is still being opened, or whose node restarts.
const MAX_BEGIN_ATTEMPT_COUNT: usize = 150;

/// Which backup [`restore_backup`] restores.
#[derive(Debug, Default)]
pub enum BackupSelector {
    /// The newest.
    #[default]
    Newest,
    /// The record with this name, without its extension.
    Name(String),
    /// The newest recovery point at or before this time, and at most 60 s before it.
    Time(jiff::Timestamp),
}

/// What [`restore_backup`] changes. An unset field is taken from the backup.
#[derive(Debug, Default)]
pub struct RestoreOptions {
    /// The backup to restore.
    pub backup: BackupSelector,
    /// What happens to the tenants that have been deleted since.
    pub deleted_tenants: DeletedTenantOptions,
    /// Name of the new collection.
    pub collection: Option<String>,
    /// Replicas of each shard.
    pub replication_factor: Option<u32>,
}

/// The result of [`restore_backup`].
#[derive(Debug)]
pub struct RestoreReport {
    /// The backup that was restored.
    pub backup_id: String,
    /// Name of the new collection.
    pub collection: String,
    /// Index files that are damaged or missing. The nodes rebuild those indexes.
    pub skipped_file_count: u64,
    /// For each shard, what was changed to make it agree with the others.
    pub repairs: Vec<ShardRepair>,
    /// The tenants that were left out because they have been deleted since the backup.
    pub omitted_tenants: Vec<String>,
}

/// Creates a collection from a backup in `store`, and waits until it serves. `progress` counts
/// bytes. After an interruption, a call with the same backup resumes the restore.
pub async fn restore_backup(
    connection: &ClusterConnection,
    store: &BackupStore,
    options: RestoreOptions,
    progress: &ProgressBar,
) -> Result<RestoreReport> {
    let topology = connection.client.refresh_topology().await?;
    store.check_cluster_version(topology.get_cluster_version())?;
    let backup_id = match &options.backup {
        BackupSelector::Newest => store.find_newest_id(&topology.cluster_id).await?,
        BackupSelector::Name(name) => name.clone(),
        BackupSelector::Time(time) => store.find_point(*time).await?,
    };
    let original_name = store.read_record(&backup_id).await?.decode_spec()?.name;
    let name = options.collection.as_ref().unwrap_or(&original_name);
    let target = format!("{}/{name}", topology.cluster_id);
    let claim = match is_backup_id(&backup_id) {
        true => store.storage.claim_backup(&backup_id, &target).await,
        // Nothing removes a renamed backup.
        false => Ok(None),
    };
    let claim = claim.unwrap_or_else(|error| {
        progress.suspend(|| {
            eprintln!(
                "warning: cannot claim backup {backup_id}, so --keep or another cluster's expiry can remove it \
                 during the restore; a copy of {backup_id}.backup under another name prevents that: {error:#}"
            );
        });
        None
    });
    let restore = restore_record(connection, store, options, backup_id, &topology, progress);
    let Some(claim) = claim else {
        return restore.await;
    };
    let result = tokio::select! {
        result = restore => result,
        () = claim.renew_periodically() => unreachable!("the renewal does not end"),
    };
    // An unfinished restore keeps its claim, also if a later run is refused.
    if (result.as_ref().err()).is_none_or(|error| claim.is_new && !error.is::<UnfinishedRestore>())
    {
        claim.release().await;
    }
    result
}

/// The context of an error that follows the creation of the collection.
#[derive(Debug)]
struct UnfinishedRestore {
    backup_id: String,
    collection: String,
}

impl fmt::Display for UnfinishedRestore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "the restore is unfinished; repeat it with --backup-id {} to resume, or delete collection {:?}",
            self.backup_id, self.collection
        )
    }
}

async fn restore_record(
    connection: &ClusterConnection,
    store: &BackupStore,
    options: RestoreOptions,
    backup_id: String,
    topology: &Topology,
    progress: &ProgressBar,
) -> Result<RestoreReport> {
    // A removal may have preceded the claim.
    let record = store.read_record(&backup_id).await?;
    let mut source = record.decode_spec()?;
    let metadata = store.load_metadata(&record.manifests).await?;
    check_all_shards_present(&backup_id, &metadata)?;
    for shard in &metadata {
        shard.recover_storage_options(&mut source);
        check_cluster_version(
            "the backup",
            shard.format_version,
            topology.get_cluster_version(),
        )?;
    }
    let item_versions = metadata
        .iter()
        .map(|shard| shard.get_max_item_version(&source));
    let max_item_version = item_versions.max().unwrap_or(0);
    let shard_bytes = (metadata.iter().zip(&record.manifests))
        .map(|(shard, manifest)| shard.estimate_resident_bytes(manifest))
        .collect();
    let shard_disk_bytes = (record.manifests.iter().map(Manifest::get_total_bytes)).collect();
    let manifests = record.manifests.iter();
    let shard_payload_bytes = manifests
        .map(raftvec_store::read_evictable_payload_bytes)
        .collect();
    let backup = SelectedBackup {
        name: &backup_id,
        record: &record,
        shards: &metadata,
    };
    let deleted_tenants = (options
        .deleted_tenants
        .select_omitted_tenants(connection, store, backup, topology))
    .await?;
    let omitted_tenants = Vec::from_iter(deleted_tenants.keys().cloned());
    let mut repairs = plan_repairs(&source, metadata.clone(), record.is_point_in_time());
    for (name, _) in deleted_tenants.iter().filter(|&(_, &is_marked)| is_marked) {
        plan_deletion_marks(name, &source, &metadata, &mut repairs);
    }
    drop(metadata);
    for repair in &mut repairs {
        repair.deleted_tenants.clone_from(&omitted_tenants);
    }
    let spec = CollectionSpec {
        name: options.collection.unwrap_or_else(|| source.name.clone()),
        replication_factor: options
            .replication_factor
            .unwrap_or(source.replication_factor),
        backup_id: name_restore(record.qualify_name(&backup_id), &deleted_tenants),
        added_shard_count: (record.manifests.len() as u32).saturating_sub(source.shard_count),
        ..source
    };
    progress.set_length(record.get_total_bytes());
    let collection = &connection.client.create_collection(spec.clone()).await?;
    let restore = Restore {
        connection,
        store,
        progress,
        record,
        repairs,
        max_item_version,
        collection,
        memory: RestoreMemory {
            connection,
            collection,
            shard_bytes,
            shard_disk_bytes,
            shard_payload_bytes,
        },
        skipped_file_count: AtomicU64::new(0),
    };
    (restore.restore_shards().await).with_context(|| UnfinishedRestore {
        backup_id: backup_id.clone(),
        collection: spec.name.clone(),
    })?;
    Ok(RestoreReport {
        backup_id,
        collection: spec.name,
        skipped_file_count: restore.skipped_file_count.into_inner(),
        repairs: restore.repairs,
        omitted_tenants,
    })
}

/// A restore resumes only one with the same name, so that all shards omit and mark the same tenants.
fn name_restore(backup_name: String, omitted_tenants: &DeletedTenants) -> String {
    if omitted_tenants.is_empty() {
        return backup_name;
    }
    let lines = (omitted_tenants.iter())
        .map(|(name, &is_marked)| [name.as_str(), if is_marked { "\0" } else { "" }].concat());
    let hash = FileRef::compute(&[Vec::from_iter(lines).join("\n").as_bytes()]).hash as u64;
    format!(
        "{backup_name} without {} tenants ({hash:016x})",
        omitted_tenants.len()
    )
}

/// Release 0.2.0 could write a backup without the shards that had just been added.
fn check_all_shards_present(backup_id: &str, shards: &[ShardMetadata]) -> Result<()> {
    let is_missing = |&shard_index: &u32| shard_index as usize >= shards.len();
    let tenants = shards.iter().flat_map(ShardMetadata::list_moved_tenants);
    let incomplete_tenants =
        BTreeMap::from_iter(tenants.filter(|(_, indexes)| indexes.iter().any(is_missing)));
    ensure!(
        incomplete_tenants.is_empty(),
        "backup {backup_id} is incomplete: it lacks the shards from index {}, and its tenants are \
         on the shards {incomplete_tenants:?}; select another backup with --backup-id",
        shards.len()
    );
    Ok(())
}

struct Restore<'a> {
    connection: &'a ClusterConnection,
    store: &'a BackupStore,
    progress: &'a ProgressBar,
    record: BackupRecord,
    repairs: Vec<ShardRepair>,
    max_item_version: u64,
    collection: &'a Collection,
    memory: RestoreMemory<'a>,
    skipped_file_count: AtomicU64,
}

/// A shard's snapshot and the replica that receives it.
struct ShardRestore<'a> {
    replica: RemoteReplica,
    manifest: &'a Manifest,
    snapshot: ShardSnapshot,
}

impl Restore<'_> {
    async fn restore_shards(&self) -> Result<()> {
        self.memory.reserve_collection().await?;
        let shards = self.connect_shards().await?;
        stream::iter(&shards)
            .map(|shard| async {
                let result = self.upload_snapshot(shard).await;
                result.with_context(|| shard.replica.description.clone())
            })
            .buffer_unordered(self.store.storage.get_concurrent_shard_count())
            .try_collect::<()>()
            .await?;
        self.progress.set_message("waiting for all replicas");
        for shard in shards.iter().cycle() {
            let topology = self.connection.client.refresh_topology().await?;
            let mut collections = topology.collections.iter();
            if collections.any(|collection| collection.uuid == self.collection.uuid) {
                break;
            }
            // This notices a deleted collection, and a replica that has lost the only copy.
            self.upload_snapshot(shard).await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn connect_shards(&self) -> Result<Vec<ShardRestore<'_>>> {
        let mut shards = Vec::new();
        let placements = (0..).zip(&self.collection.shards);
        for ((shard_index, placement), manifest) in placements.zip(&self.record.manifests) {
            let node_id = *placement.node_ids.first().context("a shard has no node")?;
            let replica = self
                .connection
                .connect_replica(&self.collection.uuid, shard_index, node_id)
                .await?;
            shards.push(ShardRestore {
                snapshot: ShardSnapshot {
                    route: Some(replica.route.clone()),
                    repair: Some(self.repairs[shard_index as usize].clone()),
                    keeps_write_ids: self.record.is_point_in_time(),
                    max_item_version: self.max_item_version,
                    ..encode_snapshot(&self.record.collection_uuid, manifest)
                },
                replica,
                manifest,
            });
        }
        Ok(shards)
    }

    /// Starts the shard from its snapshot, unless it has started.
    async fn upload_snapshot(&self, shard: &ShardRestore<'_>) -> Result<()> {
        let Some(files) = shard.list_missing_files().await? else {
            return Ok(());
        };
        let shard_index = shard.replica.route.shard_index;
        let source = self
            .store
            .storage
            .open_snapshot(shard_index, shard.manifest)?;
        stream::iter(files)
            .map(|entry| self.upload_file(&shard.replica, &source, entry))
            .buffer_unordered(CONCURRENT_FILE_COUNT)
            .try_collect::<()>()
            .await?;
        // The shard could not start without all its voters anyway.
        while !self.memory.reserve_shard(shard_index).await? {
            // This notices a deleted collection.
            shard.list_missing_files().await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        shard.replica.finish_restore(shard.snapshot.clone()).await
    }

    async fn upload_file(
        &self,
        replica: &RemoteReplica,
        source: &SnapshotFiles<'_>,
        SnapshotFile { file, is_derived }: SnapshotFile,
    ) -> Result<()> {
        match source.restore_file(file, replica).await? {
            None => {}
            Some(_) if is_derived => _ = self.skipped_file_count.fetch_add(1, Ordering::Relaxed),
            Some(Damage(reason)) => anyhow::bail!("the backup is damaged or unreadable: {reason}"),
        }
        self.progress.inc(file.length);
        Ok(())
    }
}

impl ShardRestore<'_> {
    /// Returns the files that the replica lacks, or `None` if the shard has started.
    async fn list_missing_files(&self) -> Result<Option<Vec<SnapshotFile>>> {
        let mut attempt_count = 1;
        let state = loop {
            match self.replica.begin_restore(self.snapshot.clone()).await {
                Err(error) if is_transient(&error) && attempt_count < MAX_BEGIN_ATTEMPT_COUNT => {
                    attempt_count += 1;
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                result => break result?,
            }
        };
        let missing_files: HashSet<_> = state.missing_files.into_iter().collect();
        let mut files = self.manifest.list_distinct_files();
        files.retain(|entry| missing_files.contains(&encode_file_id(entry.file)));
        Ok((!state.finished).then_some(files))
    }
}

pub(crate) fn is_transient(error: &anyhow::Error) -> bool {
    matches!(
        error.downcast_ref().map(Error::code),
        Some(ErrorCode::Unavailable | ErrorCode::StaleTopology | ErrorCode::OutcomeUnknown)
    )
}
