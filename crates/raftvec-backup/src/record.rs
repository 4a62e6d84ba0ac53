//! The record that describes one backup, and the names of records and data files.

use std::collections::HashSet;
use std::fmt;

use anyhow::{Result, anyhow};
use jiff::Timestamp;
use jiff::tz::Offset;
use prost::Message;
use raftvec_api::CollectionSpec;
use raftvec_resources::{Reservation, get_memory_budget};
use raftvec_snapshot::{FileRef, Manifest, format_data_file_name};
use serde::{Deserialize, Serialize};

pub(crate) const RECORD_SUFFIX: &str = ".backup";
const ID_FORMAT: &str = "%Y%m%dT%H%M%S%.3fZ";
const ID_LENGTH: usize = "20270108T071500.000Z".len();
const SHARD_PREFIX: &str = "shard-";

/// How a backup was made. It is stored as the record's version, and all versions have the same fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum BackupKind {
    /// The shards were captured at different times.
    SeparateShards = 1,
    /// The shards were captured at one instant after the time in the id.
    #[default]
    Manual = 2,
    /// A recovery point. The shards were captured at the time in the id, or by release 0.4.0 just before it.
    Continuous = 3,
}

impl BackupKind {
    pub fn from_version(version: u32) -> Option<Self> {
        let kinds = [Self::SeparateShards, Self::Manual, Self::Continuous];
        kinds.into_iter().find(|&kind| kind as u32 == version)
    }
}

/// Describes one backup.
#[derive(Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    pub collection_uuid: String,
    /// An encoded [`CollectionSpec`], which a [`BackupOrigin`] may follow.
    pub spec: Vec<u8>,
    /// In shard index order.
    pub manifests: Vec<Manifest>,
    #[serde(skip)]
    pub kind: BackupKind,
}

/// Its fields are reserved in [`CollectionSpec`], so that release 0.4.0 skips them.
#[derive(Message)]
pub(crate) struct BackupOrigin {
    #[prost(string, tag = "85")]
    pub cluster_id: String,
}

impl BackupRecord {
    /// Returns `None` for a recovery point, and for a backup of a release before 0.5.0.
    pub fn get_cluster_id(&self) -> Option<String> {
        let origin = BackupOrigin::decode(&*self.spec).ok()?;
        Some(origin.cluster_id).filter(|id| !id.is_empty())
    }

    /// Returns whether one cluster is known to have made both backups.
    pub fn has_same_cluster(&self, other: &Self) -> bool {
        self.collection_uuid == other.collection_uuid
            || (self.get_cluster_id()).is_some_and(|id| Some(id) == other.get_cluster_id())
    }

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

    /// Returns whether the manifests are the states of the shards at one instant.
    pub fn is_point_in_time(&self) -> bool {
        self.kind != BackupKind::SeparateShards
    }

    pub fn decode_spec(&self) -> Result<CollectionSpec> {
        Ok(CollectionSpec::decode(&*self.spec)?)
    }

    pub fn get_total_bytes(&self) -> u64 {
        self.manifests.iter().map(Manifest::get_total_bytes).sum()
    }

    pub fn list_files(&self) -> HashSet<ShardFile> {
        list_shard_files(self.manifests.iter())
    }

    /// Returns whether this backup has applied every log entry that `other` has.
    pub fn covers_record(&self, other: &Self) -> bool {
        let mut pairs = self.manifests.iter().zip(&other.manifests);
        self.collection_uuid == other.collection_uuid
            && self.manifests.len() >= other.manifests.len()
            && pairs.all(|(own, other)| own.last_applied_index >= other.last_applied_index)
    }
}

/// A data file of a backup. It is displayed as its relative path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardFile {
    /// The shard whose snapshot lists the file.
    pub shard_index: u32,
    /// The file.
    pub file: FileRef,
}

impl fmt::Display for ShardFile {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let directory = format_shard_name(self.shard_index);
        write!(
            formatter,
            "{directory}/{}",
            format_data_file_name(self.file)
        )
    }
}

/// Reserves what a hash table of files allocates when it grows to `entry_count` entries. The budget
/// measures the table afterwards, so the result can be dropped once the entries are inserted.
pub(crate) fn reserve_file_table(
    entry_count: usize,
    capacity: usize,
) -> Result<Reservation<'static>> {
    let slot_count = match entry_count > capacity {
        true => (entry_count * 8 / 7).next_power_of_two(),
        false => 0,
    };
    let byte_count = slot_count * (size_of::<(ShardFile, Timestamp)>() + 1);
    let reservation = get_memory_budget().reserve_response(byte_count as u64);
    reservation.map_err(|refusal| anyhow!("the names of {entry_count} files do not fit; add memory, or shorten the retention: {refusal}"))
}

/// `manifests` are in shard index order.
pub(crate) fn list_shard_files<'a>(
    manifests: impl Iterator<Item = &'a Manifest>,
) -> HashSet<ShardFile> {
    let files = (0..).zip(manifests).flat_map(|(shard_index, manifest)| {
        (manifest.contents.files.iter()).map(move |entry| ShardFile {
            shard_index,
            file: entry.file,
        })
    });
    files.collect()
}

pub(crate) fn format_record_name(id: &str) -> String {
    format!("{id}{RECORD_SUFFIX}")
}

pub(crate) fn format_shard_name(shard_index: u32) -> String {
    format!("{SHARD_PREFIX}{shard_index}")
}

pub(crate) fn parse_shard_name(name: &str) -> Option<u32> {
    let shard_index = name.strip_prefix(SHARD_PREFIX)?.parse().ok()?;
    (format_shard_name(shard_index) == name).then_some(shard_index)
}

/// Rounds `time` down to a millisecond. Ids sort as their times do.
pub(crate) fn format_backup_id(time: Timestamp) -> String {
    time.strftime(ID_FORMAT).to_string()
}

pub(crate) fn parse_backup_id(name: &str) -> Option<Timestamp> {
    let time = jiff::civil::DateTime::strptime(ID_FORMAT, name).ok()?;
    let time = Offset::UTC.to_timestamp(time).ok()?;
    (format_backup_id(time) == name).then_some(time)
}

pub(crate) fn is_backup_id(name: &str) -> bool {
    parse_backup_id(name).is_some()
}

/// Returns the id within `name`, which may have a label before or after it.
pub(crate) fn find_backup_id(name: &str) -> Option<&str> {
    let mut parts = (0..name.len()).filter_map(|start| name.get(start..start + ID_LENGTH));
    parts.find(|part| is_backup_id(part))
}
