//! The two jobs of a continuous backup: adding recovery points, and removing expired ones.
//!
//! A point is an incremental backup whose id is the time of its instant (journal 2021).

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use jiff::{SignedDuration, Timestamp};
use prost::Message;
use raftvec_api::{BackupPolicy, Collection};
use tokio::time::Instant;

use crate::backup::Backup;
use crate::bucket::Predecessor;
use crate::record::{
    BackupKind, BackupRecord, find_backup_id, format_record_name, is_backup_id, parse_backup_id,
};
use crate::retention::FileIndex;
use crate::{BackupReport, BackupStore, ClusterConnection};

/// After this long all files are checked again, so that an object that another program has removed
/// is replaced.
const CHECK_INTERVAL: Duration = Duration::from_mins(10);

/// Adds the recovery points of one policy.
pub struct PointWriter {
    connection: ClusterConnection,
    store: BackupStore,
    policy: BackupPolicy,
    newest_id: Option<String>,
    /// The newest point, and when all its files were last checked.
    predecessor: Option<(Predecessor, Instant)>,
    source_node_ids: Vec<u64>,
}

impl PointWriter {
    /// Sends no request.
    pub fn new(connection: ClusterConnection, store: BackupStore, policy: BackupPolicy) -> Self {
        Self {
            connection,
            store,
            policy,
            newest_id: None,
            predecessor: None,
            source_node_ids: Vec::new(),
        }
    }

    /// Returns the time of the newest point that this writer has added or seen.
    pub fn get_newest_time(&self) -> Option<Timestamp> {
        parse_backup_id(self.newest_id.as_deref()?)
    }

    /// Adds a point whose instant is during the call.
    pub async fn add_point(&mut self) -> Result<BackupReport> {
        let known = (self.predecessor.take()).filter(|(_, time)| time.elapsed() < CHECK_INTERVAL);
        let (predecessor, check_time) = known.unzip();
        if predecessor.is_none() {
            // While the bucket is unavailable, this fails before any write is paused.
            self.newest_id = self.store.check_policy(&self.policy).await?;
        }
        let backup = Backup {
            store: &self.store,
            progress: &ProgressBar::hidden(),
            predecessor: predecessor.as_ref(),
            previous_node_ids: &self.source_node_ids,
            copied_bytes: AtomicU64::new(0),
        };
        let mut collection = self.fetch_collection().await?;
        // A tenant moves only to a shard that the catalog has, and no shard is ever removed.
        let state = loop {
            let state = backup
                .copy_collection(&self.connection, &collection)
                .await?;
            collection = self.fetch_collection().await?;
            if collection.shards.len() == state.manifests.len() {
                break state;
            }
        };
        let copied_bytes = backup.copied_bytes.into_inner();
        self.source_node_ids = state.source_node_ids;
        // The id is rounded down, and must not precede the instant.
        let time = state.time + SignedDuration::from_millis(1);
        let id = self
            .store
            .create_backup_id(time, self.newest_id.as_deref())?;
        let record = BackupRecord {
            collection_uuid: collection.uuid,
            spec: collection.spec.unwrap_or_default().encode_to_vec(),
            manifests: state.manifests,
            kind: BackupKind::Continuous,
        };
        let record_name = format_record_name(&id);
        (self
            .store
            .storage
            .write_record(&record_name, &record, predecessor.as_ref()))
        .await?;
        let files = record.list_files();
        let check_time = check_time.unwrap_or_else(Instant::now);
        self.predecessor = Some((Predecessor { record_name, files }, check_time));
        self.newest_id = Some(id.clone());
        Ok(BackupReport::new(id, &record, copied_bytes))
    }

    async fn fetch_collection(&self) -> Result<Collection> {
        let topology = self.connection.client.fetch_current_topology().await?;
        let mut collections = topology.collections.iter();
        let collection = collections.find(|known| known.uuid == self.policy.collection_uuid);
        collection
            .cloned()
            .context("the collection has been deleted")
    }
}

/// Removes the expired points of one policy.
pub struct PointExpiry {
    store: BackupStore,
    policy: BackupPolicy,
    index: FileIndex,
}

/// What remains after [`PointExpiry::remove_expired_points`].
pub struct Expiry {
    /// Whether a point remains that has not been renamed.
    pub has_points: bool,
    /// The time of the oldest remaining point. No object has data that had left the nodes by then.
    pub oldest_time: Timestamp,
}

impl PointExpiry {
    /// Sends no request.
    pub fn new(store: BackupStore, policy: BackupPolicy) -> Self {
        let index = FileIndex::default();
        Self {
            store,
            policy,
            index,
        }
    }

    /// Removes the points that are older than the retention, and their files. The newest point
    /// remains unless `is_collection_deleted`.
    pub async fn remove_expired_points(&mut self, is_collection_deleted: bool) -> Result<Expiry> {
        let (store, now) = (&self.store, Timestamp::now());
        store.check_policy(&self.policy).await?;
        let ids = store.list_backup_ids().await?;
        let limit = now - Duration::from_secs(self.policy.retention_s);
        let expired_count = ids.partition_point(|id| parse_backup_id(id) < Some(limit));
        let max_count = ids
            .len()
            .saturating_sub(usize::from(!is_collection_deleted));
        store
            .remove_records(&ids[..expired_count.min(max_count)])
            .await?;
        // Without a record, the files are those of the first point, which is still being uploaded.
        if is_collection_deleted || !ids.is_empty() {
            ensure!(
                store.remove_unused_files(&mut self.index).await?,
                "the claim of an unfinished recovery point keeps expired files, for at most 15 minutes"
            );
        }
        let names = store.list_record_names().await?;
        let oldest_id = names.iter().find(|name| is_backup_id(name));
        let renamed_records = store.read_renamed_records(&names).await?;
        let names = renamed_records
            .iter()
            .map(|(name, _)| name)
            .chain(oldest_id);
        let times = names.map(|name| find_backup_id(name).and_then(parse_backup_id));
        let start_time = Timestamp::from_second(self.policy.start_time_s as i64)?;
        let oldest_time = times.map(Option::unwrap_or_default).min();
        Ok(Expiry {
            has_points: oldest_id.is_some(),
            oldest_time: oldest_time.unwrap_or(start_time),
        })
    }
}
