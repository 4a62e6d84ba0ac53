//! The operations in which a directory and a bucket differ.
//!
//! A directory's data passes through this process. A bucket's moves between it and the nodes.

use std::collections::HashSet;
use std::fmt;

use anyhow::Result;
use bytes::Bytes;
use raftvec_snapshot::{FileRef, Manifest, RECORD_MAGIC, Repository, decode_record, encode_record};

use crate::bucket::{Bucket, Predecessor, RestoreClaim};
use crate::clock::ClockSample;
use crate::directory::Directory;
use crate::messages::access_repository;
use crate::record::{BackupRecord, ShardFile};
use crate::replica::{Damage, RemoteReplica};

pub(crate) enum Storage {
    Directory(Directory),
    Bucket(Bucket),
}

impl Storage {
    /// Returns the number of shards that are copied at a time.
    pub fn get_concurrent_shard_count(&self) -> usize {
        match self {
            // One transfers while another is verified or loaded.
            Self::Directory(_) => 2,
            // Each node limits its own transfers.
            Self::Bucket(_) => 64,
        }
    }

    /// Reserves the location for `owner`, or fails if it has another.
    pub async fn acquire_location(&self, owner: &str) -> Result<()> {
        match self {
            // Its lock is held until the record exists.
            Self::Directory(_) => Ok(()),
            Self::Bucket(bucket) => Ok(bucket.acquire_prefix(owner).await?),
        }
    }

    pub async fn release_location(&self) -> Result<()> {
        match self {
            Self::Directory(_) => Ok(()),
            Self::Bucket(bucket) => Ok(bucket.release_prefix().await?),
        }
    }

    pub fn get_clock_sample(&self) -> Option<ClockSample> {
        match self {
            Self::Directory(_) => None,
            Self::Bucket(bucket) => bucket.get_clock_sample(),
        }
    }

    /// Keeps the backup `id` for its restore as `target`. A directory's lock does that instead.
    pub async fn claim_backup(&self, id: &str, target: &str) -> Result<Option<RestoreClaim>> {
        match self {
            Self::Directory(_) => Ok(None),
            Self::Bucket(bucket) => Ok(Some(RestoreClaim::create(bucket, id, target).await?)),
        }
    }

    /// Lists the ids that [`Self::claim_backup`] keeps.
    pub async fn list_restored_ids(&self) -> Result<Vec<String>> {
        match self {
            Self::Directory(_) => Ok(Vec::new()),
            Self::Bucket(bucket) => Ok(bucket.list_restored_ids().await?),
        }
    }

    /// The names are sorted.
    pub async fn list_names(&self) -> Result<Vec<String>> {
        match self {
            Self::Directory(directory) => directory.list_names(),
            Self::Bucket(bucket) => Ok(bucket.list_names().await?),
        }
    }

    /// Returns false for a file of another program.
    pub async fn is_record(&self, name: &str) -> Result<bool> {
        match self {
            Self::Directory(directory) => directory.is_record(name),
            Self::Bucket(bucket) => Ok(bucket.has_header(name, RECORD_MAGIC).await?),
        }
    }

    pub async fn read_record(&self, name: &str, version: u32) -> Result<Option<BackupRecord>> {
        match self {
            Self::Directory(directory) => directory.read_record(name, version),
            Self::Bucket(bucket) => {
                let url = format!("{self}/{name}");
                let decode = |bytes: Bytes| decode_record(url.as_ref(), version, &bytes);
                Ok(bucket.read_object(name).await?.map(decode).transpose()?)
            }
        }
    }

    /// Completes a backup, whose files must all be stored.
    pub async fn write_record(
        &self,
        name: &str,
        record: &BackupRecord,
        predecessor: Option<&Predecessor>,
    ) -> Result<()> {
        match self {
            Self::Directory(directory) => directory.write_record(name, record),
            Self::Bucket(bucket) => {
                let bytes = encode_record(record.kind as u32, record)?.into();
                (bucket.commit_record(name, bytes, &record.list_files(), predecessor)).await
            }
        }
    }

    pub async fn remove_records(&self, names: impl Iterator<Item = String>) -> Result<()> {
        match self {
            Self::Directory(directory) => directory.remove_records(names),
            Self::Bucket(bucket) => Ok(bucket.remove_objects(names).await?),
        }
    }

    /// Returns false if an unfinished backup has kept an unused file.
    pub async fn remove_unused_files(
        &self,
        mut list_used_files: impl AsyncFnMut() -> Result<HashSet<ShardFile>>,
    ) -> Result<bool> {
        match self {
            Self::Directory(directory) => directory
                .remove_unused_files(&list_used_files().await?)
                .map(|()| true),
            Self::Bucket(bucket) => bucket.remove_unused_files(list_used_files).await,
        }
    }

    pub fn open_snapshot(
        &self,
        shard_index: u32,
        manifest: &Manifest,
    ) -> Result<SnapshotFiles<'_>> {
        Ok(match self {
            Self::Directory(directory) => {
                SnapshotFiles::Directory(directory.open_snapshot(shard_index, manifest)?)
            }
            Self::Bucket(bucket) => SnapshotFiles::Bucket(bucket, shard_index),
        })
    }
}

impl fmt::Display for Storage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory(directory) => write!(formatter, "{:?}", directory.path),
            Self::Bucket(bucket) => bucket.get_url().fmt(formatter),
        }
    }
}

/// The data files of one shard.
pub(crate) enum SnapshotFiles<'a> {
    Directory(Repository),
    Bucket(&'a Bucket, u32),
}

impl SnapshotFiles<'_> {
    /// Copies `file` from `replica` unless it is stored and intact, and returns whether it did. So
    /// damage does not spread to new backups. A bucket verifies only the parts `part_indexes`.
    pub async fn store_file(
        &self,
        file: FileRef,
        replica: &RemoteReplica,
        part_indexes: Vec<u64>,
    ) -> Result<bool> {
        match *self {
            Self::Directory(ref repository) => {
                if verify_file(repository, file).await.is_ok() {
                    return Ok(false);
                }
                replica.download_file(file, repository).await?;
            }
            Self::Bucket(bucket, shard_index) => {
                let url = bucket.get_url();
                if bucket.has_file(ShardFile { shard_index, file }).await?
                    && (part_indexes.is_empty()
                        || replica.verify_in_bucket(file, url, part_indexes).await?)
                {
                    return Ok(false);
                }
                replica.upload_to_bucket(file, url).await?;
            }
        }
        Ok(true)
    }

    /// Copies `file` to `replica`.
    pub async fn restore_file(
        &self,
        file: FileRef,
        replica: &RemoteReplica,
    ) -> Result<Option<Damage>> {
        match self {
            Self::Directory(repository) => match verify_file(repository, file).await {
                Ok(()) => replica.upload_file(file, repository).await.map(|()| None),
                Err(damage) => Ok(Some(damage)),
            },
            Self::Bucket(bucket, _) => replica.download_from_bucket(file, bucket.get_url()).await,
        }
    }

    /// Returns the verified content of a small file.
    pub async fn read_file(&self, file: FileRef) -> Result<Bytes> {
        match *self {
            Self::Directory(ref repository) => Ok(repository.load_file(&file)?.bytes),
            Self::Bucket(bucket, shard_index) => {
                Ok(bucket.read_file(ShardFile { shard_index, file }).await?)
            }
        }
    }
}

async fn verify_file(repository: &Repository, file: FileRef) -> Result<(), Damage> {
    let result = access_repository(repository, move |repository| repository.verify_file(&file));
    (result.await.map(drop)).map_err(|error| Damage(error.message))
}
