//! Removes old backups, and then the files that only they list.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;

use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use raftvec_snapshot::Manifest;

use crate::BackupStore;
use crate::bucket::REMOVAL_BATCH_SIZE;
use crate::record::{
    BackupRecord, ShardFile, format_record_name, list_shard_files, parse_backup_id,
    reserve_file_table,
};
use crate::storage::Storage;

/// The ids of the backups that [`BackupStore::remove_old_backups`] has neither counted nor removed.
#[derive(Debug, Default)]
pub struct SparedBackups {
    /// Their files are unknown, so no data file is removed until enough newer backups exist.
    pub damaged_ids: Vec<String>,
    /// Another cluster may have made them.
    pub foreign_ids: Vec<String>,
    /// A restore has claimed them.
    pub restored_ids: Vec<String>,
}

impl BackupStore {
    /// Removes all but the newest `kept_count` backups of the cluster that made the backup `own_id`,
    /// and the files that no backup lists.
    pub async fn remove_old_backups(
        &self,
        own_id: &str,
        kept_count: NonZeroUsize,
    ) -> Result<SparedBackups> {
        let own_record = self.read_record(own_id).await?;
        let (mut index, mut spared) = (FileIndex::default(), SparedBackups::default());
        let (mut own_count, mut old_ids) = (0, Vec::new());
        for id in self.list_backup_ids().await?.into_iter().rev() {
            match self.read_intact_record(&id).await? {
                Some(record) if !record.has_same_cluster(&own_record) => {
                    index.add_record(&id, &record)?;
                    spared.foreign_ids.push(id);
                }
                _ if own_count == kept_count.get() => old_ids.push(id),
                Some(record) => {
                    index.add_record(&id, &record)?;
                    own_count += 1;
                }
                None => spared.damaged_ids.push(id),
            }
        }
        // An unreadable one must stop the removal before it has begun.
        (self.read_renamed_records(&self.list_record_names().await?)).await?;
        old_ids.reverse();
        spared.restored_ids = (self.remove_records(&old_ids, async || Ok(Vec::new()))).await?;
        if spared.damaged_ids.is_empty() {
            (self.remove_unused_files(&mut index, &spared.restored_ids)).await?;
        }
        Ok(spared)
    }

    /// Removes the records `ids`, and returns those that remain because a restore uses them.
    ///
    /// `confirm_removal` precedes each request. It fails if the removal is no longer permitted, and
    /// otherwise lists the restored ids that the storage may not know.
    pub(crate) async fn remove_records(
        &self,
        ids: &[String],
        confirm_removal: impl AsyncFn() -> Result<Vec<String>>,
    ) -> Result<Vec<String>> {
        let mut spared_ids = Vec::new();
        for batch in ids.chunks(REMOVAL_BATCH_SIZE) {
            let mut restored_ids = self.storage.list_restored_ids().await?;
            restored_ids.extend(confirm_removal().await?);
            let mut batch = batch.to_vec();
            spared_ids.extend(batch.extract_if(.., |id| restored_ids.contains(id)));
            let names = batch.iter().map(|id| format_record_name(id));
            self.storage.remove_records(names).await?;
        }
        Ok(spared_ids)
    }

    /// Frees the space of a directory's files that neither a record nor `manifests` lists. Otherwise the
    /// files of an interrupted run could keep every later one from completing.
    pub(crate) async fn remove_abandoned_files(&self, manifests: impl Iterator<Item = &Manifest>) {
        // A damaged record prevents this, and the removal after the backup reports it.
        if let Storage::Directory(directory) = &self.storage
            && let Ok(mut used_files) = FileIndex::default().list_used_files(self, &[]).await
        {
            used_files.extend(list_shard_files(manifests));
            _ = directory.remove_unused_files(&used_files);
        }
    }

    /// `spared_ids` is the result of [`Self::remove_records`]. Returns false if an unfinished backup
    /// has kept an unused file.
    pub(crate) async fn remove_unused_files(
        &self,
        index: &mut FileIndex,
        spared_ids: &[String],
    ) -> Result<bool> {
        let list_used_files = async || index.list_used_files(self, spared_ids).await;
        self.storage.remove_unused_files(list_used_files).await
    }
}

/// Remembers the newest record that lists each file, so that each record is read once.
#[derive(Default)]
pub(crate) struct FileIndex {
    record_times: HashSet<Timestamp>,
    last_use_times: HashMap<ShardFile, Timestamp>,
}

impl FileIndex {
    fn add_record(&mut self, id: &str, record: &BackupRecord) -> Result<()> {
        let time = parse_backup_id(id).with_context(|| format!("{id:?} is no backup id"))?;
        let (files, table) = (record.list_files(), &mut self.last_use_times);
        let _reservation = reserve_file_table(table.len() + files.len(), table.capacity())?;
        for file in files {
            raftvec_priority::yield_if_due();
            let last_use_time = table.entry(file).or_insert(time);
            *last_use_time = time.max(*last_use_time);
        }
        self.record_times.insert(time);
        Ok(())
    }

    /// Lists at least the files of all current records. `spared_ids` stay out of the index, which
    /// would otherwise keep the files of the removed records after them.
    async fn list_used_files(
        &mut self,
        store: &BackupStore,
        spared_ids: &[String],
    ) -> Result<HashSet<ShardFile>> {
        let names = store.list_record_names().await?;
        let (mut oldest_time, mut other_records) = (None, Vec::new());
        for name in &names {
            let Some(time) = parse_backup_id(name) else {
                continue;
            };
            if spared_ids.contains(name) {
                other_records.push(store.read_record(name).await?);
                continue;
            }
            oldest_time.get_or_insert(time);
            if !self.record_times.contains(&time) {
                let Some(record) = store.read_intact_record(name).await? else {
                    bail!("backup {name} is damaged, so its files are unknown");
                };
                self.add_record(name, &record)?;
            }
        }
        let is_current = |time: &Timestamp| oldest_time.is_some_and(|oldest| *time >= oldest);
        self.record_times.retain(is_current);
        self.last_use_times.retain(|_, time| is_current(time));
        let renamed_records = store.read_renamed_records(&names).await?;
        other_records.extend(renamed_records.into_iter().map(|(_, record)| record));
        let _reservation = reserve_file_table(self.last_use_times.len(), 0)?;
        let mut files = HashSet::from_iter(self.last_use_times.keys().copied());
        files.extend(other_records.iter().flat_map(BackupRecord::list_files));
        Ok(files)
    }
}
