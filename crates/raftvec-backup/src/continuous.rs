//! The two jobs of a continuous backup: adding recovery points, and removing expired ones.
//!
//! A point is an incremental backup whose id is the time of its instant (journal 2021).

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use jiff::Timestamp;
use parking_lot::Mutex;
use prost::Message;
use raftvec_api::{BackupPolicy, Collection};
use tokio::time::Instant;

use crate::backup::Backup;
use crate::bucket::Predecessor;
use crate::clock::CLOCK_TOLERANCE;
use crate::record::{
    BackupKind, BackupRecord, find_backup_id, format_record_name, is_backup_id, parse_backup_id,
};
use crate::retention::FileIndex;
use crate::verification::VerifiedPoint;
use crate::{BackupReport, BackupStore, ClusterClock, ClusterConnection};

/// After this long the existence of all files is checked again, so that an object that another
/// program has removed is replaced.
const CHECK_INTERVAL: Duration = Duration::from_mins(10);
/// A restore under a collection's name follows its deletion, so its last point stays this long after
/// that, or for the retention if that is shorter.
const DELETION_GRACE_PERIOD: Duration = Duration::from_hours(1);

/// Adds the recovery points of one policy.
pub struct PointWriter {
    connection: Arc<ClusterConnection>,
    clock: Arc<ClusterClock>,
    store: BackupStore,
    policy: BackupPolicy,
    newest_id: Option<String>,
    /// The newest point, and when all its files were last checked.
    predecessor: Option<(Predecessor, Instant)>,
    source_node_ids: Vec<u64>,
}

impl PointWriter {
    /// Sends no request.
    pub fn new(
        connection: Arc<ClusterConnection>,
        clock: Arc<ClusterClock>,
        store: BackupStore,
        policy: BackupPolicy,
    ) -> Self {
        Self {
            connection,
            clock,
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
        // While the bucket is unavailable, this fails before any write is paused.
        if predecessor.is_none() {
            self.newest_id = self.store.prepare_policy(&self.policy).await?;
        } else {
            self.acquire_prefix().await?;
        }
        let get_time = || self.clock.get_time(self.store.storage.get_clock_sample());
        // So does this, while the newest point is dated in the future.
        (self.store).create_backup_id(get_time()?, self.newest_id.as_deref())?;
        let previous_point = self.load_previous_point(predecessor.as_ref()).await?;
        let backup = Backup {
            store: &self.store,
            progress: &ProgressBar::hidden(),
            clock: Some(&get_time),
            predecessor: predecessor.as_ref(),
            previous_point: previous_point.as_ref(),
            verified_files: Mutex::default(),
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
        let id = self
            .store
            .create_backup_id(state.time, self.newest_id.as_deref())?;
        let record = BackupRecord {
            collection_uuid: collection.uuid,
            spec: collection.spec.unwrap_or_default().encode_to_vec(),
            manifests: state.manifests,
            kind: BackupKind::Continuous,
        };
        // The prefix may have been deleted and reserved again during the upload.
        self.acquire_prefix().await?;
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

    async fn acquire_prefix(&self) -> Result<()> {
        let (name, uuid) = (&self.policy.collection, &self.policy.collection_uuid);
        (self
            .store
            .acquire_location(name, uuid, BackupKind::Continuous))
        .await
    }

    /// Returns `None` if there is no point, or if the newest one's record is damaged.
    async fn load_previous_point(
        &self,
        predecessor: Option<&Predecessor>,
    ) -> Result<Option<VerifiedPoint>> {
        let Some((id, time)) = self.newest_id.as_ref().zip(self.get_newest_time()) else {
            return Ok(None);
        };
        let files = match predecessor {
            Some(predecessor) => Some(predecessor.files.clone()),
            None => (self.store.read_intact_record(id).await?).map(|record| record.list_files()),
        };
        Ok(files.map(|files| VerifiedPoint { files, time }))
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
    clock: Arc<ClusterClock>,
    policy: BackupPolicy,
    /// When this process learned that the collection is deleted.
    deletion_instant: Option<Instant>,
    index: FileIndex,
}

/// What remains after [`PointExpiry::remove_expired_points`].
pub struct Expiry {
    /// Whether a point remains, including a renamed one.
    pub has_points: bool,
    /// The time of the oldest remaining point. No object has data that had left the nodes by then.
    pub oldest_time: Timestamp,
}

impl PointExpiry {
    /// Sends no request.
    pub fn new(
        store: BackupStore,
        clock: Arc<ClusterClock>,
        policy: BackupPolicy,
        is_collection_deleted: bool,
    ) -> Self {
        Self {
            store,
            clock,
            policy,
            deletion_instant: is_collection_deleted.then(Instant::now),
            index: FileIndex::default(),
        }
    }

    /// Removes the points that are older than the retention and not being restored, and their files.
    /// The newest remains while the collection exists. After the last point, the prefix is released.
    ///
    /// `confirm_policy` must fail unless a majority of the catalog has this policy during the call. It
    /// returns the `backup_id` of each unfinished restore.
    pub async fn remove_expired_points(
        &mut self,
        confirm_policy: impl AsyncFn() -> Result<Vec<String>>,
    ) -> Result<Expiry> {
        let (store, is_collection_deleted) = (&self.store, self.deletion_instant.is_some());
        let confirm_removal = async || {
            let names = confirm_policy().await?;
            let ids = names.iter().filter_map(|name| find_backup_id(name));
            Ok(ids.map(str::to_owned).collect())
        };
        // A former policy must not reserve the prefix again either.
        confirm_policy().await?;
        store.prepare_policy(&self.policy).await?;
        let ids = store.list_backup_ids().await?;
        let retention = Duration::from_secs(self.policy.retention_s);
        let limit = self.get_earliest_time()? - retention;
        let expired_count = ids.partition_point(|id| parse_backup_id(id) < Some(limit));
        let keeps_newest = (self.deletion_instant)
            .is_none_or(|instant| instant.elapsed() < retention.min(DELETION_GRACE_PERIOD));
        let max_count = ids.len().saturating_sub(keeps_newest.into());
        let expired_ids = &ids[..expired_count.min(max_count)];
        let spared_ids = store.remove_records(expired_ids, confirm_removal).await?;
        // Without a record, the files are those of the first point, which is still being uploaded.
        if is_collection_deleted || !ids.is_empty() {
            confirm_policy().await?;
            ensure!(
                (store.remove_unused_files(&mut self.index, &spared_ids)).await?,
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
        let has_points = oldest_time.is_some();
        if is_collection_deleted && !has_points {
            confirm_policy().await?;
            store.storage.release_location().await?;
        }
        Ok(Expiry {
            has_points,
            oldest_time: oldest_time.unwrap_or(start_time),
        })
    }

    /// A late removal loses nothing, so the bucket's clock can delay one by itself.
    fn get_earliest_time(&self) -> Result<Timestamp> {
        let bucket_clock = self.store.storage.get_clock_sample();
        let time = self.clock.get_time(bucket_clock)?;
        let bucket_time = bucket_clock.map(|clock| clock.extrapolate_time(Instant::now().into()));
        Ok(bucket_time.map_or(time, |bucket_time| time.min(bucket_time + CLOCK_TOLERANCE)))
    }
}
