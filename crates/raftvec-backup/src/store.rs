//! The backups of one collection, in a directory or a bucket.
//!
//! A backup exists once its record does, and the record is written after all its files are
//! durable. A file is removed only after every record that lists it.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use jiff::{SignedDuration, Timestamp};
use raftvec_api::{
    BackupPolicy, CLUSTER_VERSION_4, check_cluster_version, check_min_cluster_version,
};
use raftvec_snapshot::{Error, Manifest};
use raftvec_store::ShardMetadata;

use crate::bucket::Bucket;
use crate::directory::Directory;
use crate::record::{
    BackupKind, BackupRecord, RECORD_SUFFIX, find_backup_id, format_backup_id, format_record_name,
    is_backup_id, parse_backup_id,
};
use crate::storage::Storage;

/// The most by which a recovery point may precede the time that a restore asks for.
const MAX_POINT_AGE: SignedDuration = SignedDuration::from_secs(60);

/// The backups of one collection.
pub struct BackupStore {
    pub(crate) storage: Storage,
}

impl BackupStore {
    /// Opens or creates a directory for backups, which excludes every other use of it.
    pub fn open_directory_for_writing(path: &Path) -> Result<Self> {
        let storage = Storage::Directory(Directory::open_for_writing(path)?);
        Ok(Self { storage })
    }

    /// Opens a directory for restores.
    pub fn open_directory_for_reading(path: &Path) -> Result<Self> {
        let storage = Storage::Directory(Directory::open_for_reading(path)?);
        Ok(Self { storage })
    }

    /// Uses `bucket` for backups and restores. Other processes may use it meanwhile.
    pub fn from_bucket(bucket: Bucket) -> Self {
        let storage = Storage::Bucket(bucket);
        Self { storage }
    }

    /// Refuses a cluster whose nodes may lack the calls that this store needs.
    pub(crate) fn check_cluster_version(&self, cluster_version: u32) -> Result<()> {
        check_min_cluster_version(cluster_version)?;
        if let Storage::Bucket(_) = self.storage {
            check_cluster_version("a bucket", CLUSTER_VERSION_4, cluster_version)?;
        }
        Ok(())
    }

    /// Lists the ids of the complete backups, oldest first. Other programs use the suffix too.
    pub async fn list_backup_ids(&self) -> Result<Vec<String>> {
        let mut names = self.list_record_names().await?;
        names.retain(|name| is_backup_id(name));
        Ok(names)
    }

    pub(crate) async fn list_record_names(&self) -> Result<Vec<String>> {
        let names = self.storage.list_names().await?;
        let names = names
            .iter()
            .flat_map(|name| name.strip_suffix(RECORD_SUFFIX));
        Ok(names.map(str::to_owned).collect())
    }

    /// Lists the backups whose names have an id, renamed ones included, oldest first.
    pub(crate) async fn list_dated_names(&self) -> Result<Vec<(Timestamp, String)>> {
        let mut entries = Vec::new();
        for name in self.list_record_names().await? {
            if let Some(time) = find_backup_id(&name).and_then(parse_backup_id)
                && (is_backup_id(&name)
                    || self.storage.is_record(&format_record_name(&name)).await?)
            {
                entries.push((time, name));
            }
        }
        // A labeled copy precedes its original.
        entries.sort_by_key(|(time, name)| (*time, is_backup_id(name)));
        Ok(entries)
    }

    /// Counts the backups that are older than `age`, and not renamed.
    pub async fn count_old_backups(&self, age: std::time::Duration) -> Result<usize> {
        let (ids, limit) = (self.list_backup_ids().await?, Timestamp::now() - age);
        Ok(ids.partition_point(|id| parse_backup_id(id) < Some(limit)))
    }

    /// Reads those of `names` that an operator has chosen. They are never removed.
    pub(crate) async fn read_renamed_records(
        &self,
        names: &[String],
    ) -> Result<Vec<(String, BackupRecord)>> {
        let mut records = Vec::new();
        for name in names {
            if !is_backup_id(name) && self.storage.is_record(&format_record_name(name)).await? {
                records.push((name.clone(), self.read_record(name).await?));
            }
        }
        Ok(records)
    }

    /// Reserves the location for a collection's backups of `kind`, unless it has others. Returns the
    /// id of the newest backup.
    pub(crate) async fn prepare_addition(
        &self,
        new_name: &str,
        collection_uuid: &str,
        kind: BackupKind,
    ) -> Result<Option<String>> {
        let (entries, location) = (self.list_dated_names().await?, &self.storage);
        let mut names = entries.into_iter().rev().map(|(_, name)| name);
        for record_name in names.clone() {
            let Some(record) = self.read_intact_record(&record_name).await? else {
                continue;
            };
            let name = record.decode_spec()?.name;
            ensure!(
                name == new_name,
                "{location} holds backups of collection {name:?}; use another directory or prefix for {new_name:?}"
            );
            // The retention of one kind would remove the other.
            match [record.kind, kind].map(|kind| kind == BackupKind::Continuous) {
                [true, false] => {
                    bail!("{location} holds a continuous backup; use another directory or prefix")
                }
                [false, true] => {
                    bail!("{location} holds backups of `raftvec backup`; use another prefix")
                }
                [true, true] if record.collection_uuid != collection_uuid => bail!(
                    "{location} holds the continuous backup of another collection with the name {name:?}; use another prefix"
                ),
                _ => break,
            }
        }
        self.acquire_location(new_name, collection_uuid, kind)
            .await?;
        Ok(names.find(|name| is_backup_id(name)))
    }

    /// Manual backups continue after a restore or a recreation, so their owner has no UUID.
    pub(crate) async fn acquire_location(
        &self,
        name: &str,
        collection_uuid: &str,
        kind: BackupKind,
    ) -> Result<()> {
        // These texts are stored and compared, so they must not change.
        let owner = match kind {
            BackupKind::Continuous => {
                format!("the continuous backup of collection {name} with UUID {collection_uuid}")
            }
            _ => format!("the manual backups of collection {name}"),
        };
        self.storage.acquire_location(&owner).await
    }

    /// Returns the id for `time`, which must follow `newest_id`. Otherwise the new backup would
    /// count as an old one.
    pub(crate) fn create_backup_id(
        &self,
        time: Timestamp,
        newest_id: Option<&str>,
    ) -> Result<String> {
        let id = format_backup_id(time);
        if let Some(newest_id) = newest_id {
            ensure!(
                *id > *newest_id,
                "{} holds backup {newest_id}, which is later than the current time {id}",
                self.storage
            );
        }
        Ok(id)
    }

    /// Reads the state files of `manifests`, which are in shard index order.
    pub(crate) async fn load_metadata(&self, manifests: &[Manifest]) -> Result<Vec<ShardMetadata>> {
        let load_shard = async |(shard_index, manifest)| {
            let snapshot = self.storage.open_snapshot(shard_index, manifest)?;
            let files = ShardMetadata::list_files(manifest)?.into_iter();
            let contents = try_join_all(files.map(|file| snapshot.read_file(file))).await?;
            anyhow::Ok(ShardMetadata::decode(manifest, &contents)?)
        };
        let shards = stream::iter((0..).zip(manifests)).map(&load_shard);
        let shards = shards.buffered(crate::CONCURRENT_FILE_COUNT).try_collect();
        shards.await.context("the backup is damaged or unreadable")
    }

    pub(crate) async fn read_record(&self, id: &str) -> Result<BackupRecord> {
        let name = format_record_name(id);
        let mut kind = BackupKind::default();
        let mut result = self.storage.read_record(&name, kind as u32).await;
        if let Err(error) = &result
            && let Some(Error::UnsupportedVersion { version, .. }) = error.downcast_ref()
            && let Some(stored_kind) = BackupKind::from_version(*version)
        {
            kind = stored_kind;
            result = self.storage.read_record(&name, kind as u32).await;
        }
        let record = result?.with_context(|| format!("{} has no backup {id:?}", self.storage))?;
        Ok(BackupRecord { kind, ..record })
    }

    /// Returns `None` if the record is damaged. A failed read is an error.
    pub(crate) async fn read_intact_record(&self, id: &str) -> Result<Option<BackupRecord>> {
        match self.read_record(id).await {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Damaged { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Reserves the prefix for `policy`, unless it has other backups. Returns the id of the newest point.
    pub async fn prepare_policy(&self, policy: &BackupPolicy) -> Result<Option<String>> {
        (self.prepare_addition(
            &policy.collection,
            &policy.collection_uuid,
            BackupKind::Continuous,
        ))
        .await
    }

    /// Returns the name of the newest recovery point at or before `time`.
    pub(crate) async fn find_point(&self, time: Timestamp) -> Result<String> {
        let (entries, location) = (self.list_dated_names().await?, &self.storage);
        let (earlier, later) = entries.split_at(entries.partition_point(|entry| entry.0 <= time));
        let Some((point_time, id)) = earlier.last() else {
            let oldest = later.first().map_or("it has none".into(), |(_, id)| {
                format!("the oldest is {id}")
            });
            bail!("{location} has no recovery point at or before {time}; {oldest}");
        };
        ensure!(
            self.read_record(id).await?.kind == BackupKind::Continuous,
            "--to-time needs a continuous backup, but {location} holds backups of `raftvec backup`, \
             which can have writes from after the times in their ids; select one with --backup-id"
        );
        ensure!(
            time.duration_since(*point_time) <= MAX_POINT_AGE,
            "the last recovery point before {time} is {id}, over {} s earlier; select it with --backup-id",
            MAX_POINT_AGE.as_secs()
        );
        Ok(id.clone())
    }

    /// Returns the name of the newest backup. It fails if a renamed one cannot be ordered, or if the
    /// backup may be of another collection with the same name than the cluster `cluster_id` expects.
    pub(crate) async fn find_newest_id(&self, cluster_id: &str) -> Result<String> {
        let names = self.list_record_names().await?;
        let renamed_records = self.read_renamed_records(&names).await?;
        let renamed_names = renamed_records.iter().map(|(name, _)| name.clone());
        let newest_name = renamed_names
            .chain(names.into_iter().filter(|name| is_backup_id(name)))
            .max_by_key(|name| find_backup_id(name).map(str::to_owned))
            .with_context(|| format!("{} has no complete backup", self.storage))?;
        let newest_record = self.read_record(&newest_name).await?;
        for (name, record) in &renamed_records {
            ensure!(
                find_backup_id(name).is_some() || newest_record.covers_record(record),
                "backup {name:?} may be newer than backup {newest_name:?}; select one with --backup-id"
            );
        }
        if let Some(newest_cluster_id) = newest_record.get_cluster_id() {
            let cluster_ids = self.list_cluster_ids().await?;
            let is_foreign =
                newest_cluster_id != cluster_id && cluster_ids.iter().any(|id| id == cluster_id);
            ensure!(
                !is_foreign && !has_alternating_clusters(cluster_ids),
                "several clusters add backups to {}, and the newest, {newest_name}, is of cluster \
                 {newest_cluster_id}; select one with --backup-id",
                self.storage
            );
        }
        Ok(newest_name)
    }

    /// Lists the cluster of each backup that names one, oldest first.
    pub(crate) async fn list_cluster_ids(&self) -> Result<Vec<String>> {
        let mut cluster_ids = Vec::new();
        for (_, name) in self.list_dated_names().await? {
            let record = self.read_intact_record(&name).await?;
            cluster_ids.extend(record.and_then(|record| record.get_cluster_id()));
        }
        Ok(cluster_ids)
    }
}

/// Takes the result of [`BackupStore::list_cluster_ids`]. A cluster that has replaced another has only
/// later backups.
pub(crate) fn has_alternating_clusters(mut cluster_ids: Vec<String>) -> bool {
    cluster_ids.dedup();
    HashSet::<&String>::from_iter(&cluster_ids).len() < cluster_ids.len()
}
