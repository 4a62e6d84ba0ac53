//! The directory that holds the backups of one collection.
//!
//! A backup exists once its record does, and the record is written after all its files are
//! durable. A file is removed only after every record that lists it.

use std::fs::{DirBuilder, File};
use std::num::NonZeroUsize;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use prost::Message;
use raftvec_api::CollectionSpec;
use raftvec_snapshot::{
    Error, FileSystem, Manifest, OsFileSystem, Repository, has_record_magic, read_record,
    write_record,
};
use raftvec_store::ShardMetadata;
use serde::{Deserialize, Serialize};

// The versions have the same fields. In the first, the shards were captured at different times.
const SEPARATE_SHARDS_VERSION: u32 = 1;
const POINT_IN_TIME_VERSION: u32 = 2;
const ID_FORMAT: &str = "%Y%m%dT%H%M%S%.3fZ";
const ID_LENGTH: usize = "20270108T071500.000Z".len();
const RECORD_SUFFIX: &str = ".backup";
const OWNER_ONLY_MODE: u32 = 0o700;
const SHARD_PREFIX: &str = "shard-";

/// Describes one backup.
#[derive(Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    pub collection_uuid: String,
    /// An encoded [`CollectionSpec`].
    pub spec: Vec<u8>,
    /// In shard index order.
    pub manifests: Vec<Manifest>,
    /// The manifests are the states of the shards at one instant. It is stored as the version.
    #[serde(skip)]
    pub is_point_in_time: bool,
}

impl BackupRecord {
    /// Returns a name that no backup of another state has. An operator's label can be reused.
    pub fn qualify_name(&self, name: &str) -> String {
        if is_backup_id(name) {
            return name.to_owned();
        }
        let indexes = self
            .manifests
            .iter()
            .map(|manifest| u128::from(manifest.last_applied_index));
        format!(
            "{name} ({}@{})",
            self.collection_uuid,
            indexes.sum::<u128>()
        )
    }

    pub fn decode_spec(&self) -> Result<CollectionSpec> {
        Ok(CollectionSpec::decode(&*self.spec)?)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.manifests.iter().map(Manifest::get_total_bytes).sum()
    }

    /// Returns whether this backup has applied every log entry that `other` has.
    fn covers_record(&self, other: &Self) -> bool {
        let mut pairs = self.manifests.iter().zip(&other.manifests);
        self.collection_uuid == other.collection_uuid
            && self.manifests.len() >= other.manifests.len()
            && pairs.all(|(own, other)| own.last_applied_index >= other.last_applied_index)
    }
}

/// A backup directory, locked against conflicting use by other processes.
pub struct BackupDirectory {
    path: PathBuf,
    _lock: File,
}

impl BackupDirectory {
    /// Opens or creates the directory for backups, which excludes every other use.
    pub fn open_for_writing(path: &Path) -> Result<Self> {
        // Opening a shard makes the new directories durable.
        DirBuilder::new()
            .recursive(true)
            .mode(OWNER_ONLY_MODE)
            .create(path)
            .with_context(|| format!("cannot create {path:?}"))?;
        Self::open(path, File::try_lock)
    }

    /// Opens the directory for restores.
    pub fn open_for_reading(path: &Path) -> Result<Self> {
        Self::open(path, File::try_lock_shared)
    }

    fn open(path: &Path, lock: fn(&File) -> Result<(), std::fs::TryLockError>) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("cannot open {path:?}"))?;
        lock(&file).with_context(|| format!("another backup or restore is using {path:?}"))?;
        Ok(Self {
            path: path.to_owned(),
            _lock: file,
        })
    }

    /// Lists the ids of the complete backups, oldest first. Other programs use the suffix too.
    fn list_backup_ids(&self) -> Result<Vec<String>> {
        let mut names = self.list_record_names()?;
        names.retain(|name| is_backup_id(name));
        Ok(names)
    }

    fn list_record_names(&self) -> Result<Vec<String>> {
        self.parse_names(|name| Some(name.strip_suffix(RECORD_SUFFIX)?.to_owned()))
    }

    /// Reads the records whose names an operator has chosen. They are never removed.
    fn read_renamed_records(&self) -> Result<Vec<(String, BackupRecord)>> {
        let mut records = Vec::new();
        for name in self.list_record_names()? {
            let path = self.get_record_path(&name);
            if !is_backup_id(&name) && !path.is_dir() && has_record_magic(&OsFileSystem, &path)? {
                let record = self.read_record(&name)?;
                records.push((name, record));
            }
        }
        Ok(records)
    }

    /// Removes all but the newest `kept_count` backups, and the files that no backup lists.
    ///
    /// A damaged record does not count. Its files are unknown, so no data file is removed until
    /// `kept_count` newer backups exist. Returns the ids of the damaged records that remain.
    pub fn remove_old_backups(&self, kept_count: NonZeroUsize) -> Result<Vec<String>> {
        let mut old_ids = self.list_backup_ids()?;
        let (mut records, mut damaged_ids) = (Vec::new(), Vec::new());
        while records.len() < kept_count.get()
            && let Some(id) = old_ids.pop()
        {
            match self.read_intact_record(&id)? {
                Some(record) => records.push(record),
                None => damaged_ids.push(id),
            }
        }
        records.extend(
            self.read_renamed_records()?
                .into_iter()
                .map(|(_, record)| record),
        );
        for id in old_ids {
            let path = self.get_record_path(&id);
            std::fs::remove_file(&path).with_context(|| format!("cannot remove {path:?}"))?;
        }
        OsFileSystem.sync_directory(&self.path)?;
        if !damaged_ids.is_empty() {
            return Ok(damaged_ids);
        }
        for shard_index in self.parse_names(|name| name.strip_prefix(SHARD_PREFIX)?.parse().ok())? {
            let repository = self.open_shard(shard_index)?;
            let _handles: Vec<_> = records
                .iter()
                .filter_map(|record| record.manifests.get(shard_index as usize))
                .flat_map(|manifest| &manifest.contents.files)
                .map(|entry| repository.pin_file(entry.file))
                .collect();
            repository.collect_garbage()?;
        }
        Ok(Vec::new())
    }

    /// Returns the id for a new backup of `collection`: the current time.
    pub(crate) fn create_backup_id(&self, collection: &str) -> Result<String> {
        let id = jiff::Timestamp::now().strftime(ID_FORMAT);
        let (id, path) = (id.to_string(), &self.path);
        let ids = self.list_backup_ids()?;
        let mut records =
            (ids.iter().rev()).filter_map(|id| self.read_intact_record(id).transpose());
        if let Some(record) = records.next() {
            let name = record?.decode_spec()?.name;
            ensure!(
                name == collection,
                "{path:?} holds backups of collection {name:?}; use another directory for {collection:?}"
            );
        }
        if let Some(newest_id) = ids.last() {
            // Otherwise the new backup would count as an old one.
            ensure!(
                id > *newest_id,
                "{path:?} holds backup {newest_id}, which is later than the current time {id}"
            );
        }
        Ok(id)
    }

    /// Opens the data files of a shard, and recovers those of `manifest` that are quarantined but intact.
    pub(crate) fn open_snapshot(
        &self,
        shard_index: u32,
        manifest: &Manifest,
    ) -> Result<Repository> {
        let repository = self.open_shard(shard_index)?;
        for entry in &manifest.contents.files {
            repository.recover_quarantined_file(&entry.file)?;
        }
        Ok(repository)
    }

    fn open_shard(&self, shard_index: u32) -> Result<Repository> {
        let path = self.get_shard_path(shard_index);
        Ok(Repository::open_backup(Arc::new(OsFileSystem), &path)?)
    }

    /// Reads the state files of `manifests`, which are in shard index order.
    pub(crate) fn load_metadata(&self, manifests: &[Manifest]) -> Result<Vec<ShardMetadata>> {
        let load_shard = |(shard_index, manifest)| {
            let metadata =
                ShardMetadata::load(&self.open_snapshot(shard_index, manifest)?, manifest);
            metadata.context("the backup is damaged or unreadable")
        };
        (0..).zip(manifests).map(load_shard).collect()
    }

    pub(crate) fn read_record(&self, id: &str) -> Result<BackupRecord> {
        let path = self.get_record_path(id);
        let read_version = |version| read_record::<BackupRecord>(&OsFileSystem, &path, version);
        let (record, is_point_in_time) = match read_version(POINT_IN_TIME_VERSION) {
            Err(Error::UnsupportedVersion {
                version: SEPARATE_SHARDS_VERSION,
                ..
            }) => (read_version(SEPARATE_SHARDS_VERSION)?, false),
            result => (result?, true),
        };
        let record = record.with_context(|| format!("{:?} has no backup {id:?}", self.path))?;
        Ok(BackupRecord {
            is_point_in_time,
            ..record
        })
    }

    /// Returns `None` if the record is damaged. A failed read is an error.
    fn read_intact_record(&self, id: &str) -> Result<Option<BackupRecord>> {
        match self.read_record(id) {
            Err(error) if matches!(error.downcast_ref(), Some(Error::Damaged { .. })) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the name of the newest backup. It fails if a renamed one cannot be ordered.
    pub(crate) fn find_newest_id(&self) -> Result<String> {
        let renamed_records = self.read_renamed_records()?;
        let renamed_names = renamed_records.iter().map(|(name, _)| name.clone());
        let newest_name = renamed_names
            .chain(self.list_backup_ids()?)
            .max_by_key(|name| find_backup_id(name).map(str::to_owned))
            .with_context(|| format!("{:?} has no complete backup", self.path))?;
        let newest_record = self.read_record(&newest_name)?;
        for (name, record) in &renamed_records {
            ensure!(
                find_backup_id(name).is_some() || newest_record.covers_record(record),
                "backup {name:?} may be newer than backup {newest_name:?}; select one with --backup-id"
            );
        }
        Ok(newest_name)
    }

    /// Completes the backup `id`, whose files must all be stored.
    pub(crate) fn write_record(&self, id: &str, record: &BackupRecord) -> Result<()> {
        for shard_index in 0..record.manifests.len() as u32 {
            OsFileSystem.sync_directory(&self.get_shard_path(shard_index))?;
        }
        let path = self.get_record_path(id);
        Ok(write_record(
            &OsFileSystem,
            &path,
            POINT_IN_TIME_VERSION,
            record,
        )?)
    }

    fn parse_names<T>(&self, parse_name: impl Fn(&str) -> Option<T>) -> Result<Vec<T>> {
        let names = OsFileSystem
            .list_directory(&self.path)
            .with_context(|| format!("cannot list {:?}", self.path))?;
        Ok(names.iter().filter_map(|name| parse_name(name)).collect())
    }

    fn get_record_path(&self, id: &str) -> PathBuf {
        self.path.join(format!("{id}{RECORD_SUFFIX}"))
    }

    fn get_shard_path(&self, shard_index: u32) -> PathBuf {
        self.path.join(format!("{SHARD_PREFIX}{shard_index}"))
    }
}

/// Returns the id within `name`, which may have a label before or after it.
fn find_backup_id(name: &str) -> Option<&str> {
    let mut parts = (0..name.len()).filter_map(|start| name.get(start..start + ID_LENGTH));
    parts.find(|part| is_backup_id(part))
}

fn is_backup_id(name: &str) -> bool {
    let time = jiff::civil::DateTime::strptime(ID_FORMAT, name);
    time.is_ok_and(|time| time.strftime(ID_FORMAT).to_string() == name)
}
