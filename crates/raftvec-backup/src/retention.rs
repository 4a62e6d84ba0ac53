//! Removes old backups, and then the files that only they list.

use std::collections::{HashMap, HashSet};
use std::num::NonZeroUsize;

use anyhow::{Result, bail};
use jiff::Timestamp;

use crate::BackupStore;
use crate::record::{ShardFile, format_record_name, parse_backup_id};

impl BackupStore {
    /// Removes all but the newest `kept_count` backups, and the files that no backup lists.
    ///
    /// A damaged record does not count. Its files are unknown, so no data file is removed until
    /// `kept_count` newer backups exist. Returns the ids of the damaged records that remain.
    pub async fn remove_old_backups(&self, kept_count: NonZeroUsize) -> Result<Vec<String>> {
        let mut old_ids = self.list_backup_ids().await?;
        let (mut index, mut damaged_ids) = (FileIndex::default(), Vec::new());
        while index.record_times.len() < kept_count.get()
            && let Some(id) = old_ids.pop()
        {
            if !index.add_record(self, &id).await? {
                damaged_ids.push(id);
            }
        }
        // An unreadable one must stop the removal before it has begun.
        (self.read_renamed_records(&self.list_record_names().await?)).await?;
        self.remove_records(&old_ids).await?;
        if damaged_ids.is_empty() {
            self.remove_unused_files(&mut index).await?;
        }
        Ok(damaged_ids)
    }

    pub(crate) async fn remove_records(&self, ids: &[String]) -> Result<()> {
        let names = ids.iter().map(|id| format_record_name(id));
        self.storage.remove_records(names).await
    }

    /// Returns false if an unfinished backup has kept an unused file.
    pub(crate) async fn remove_unused_files(&self, index: &mut FileIndex) -> Result<bool> {
        let list_used_files = async || index.list_used_files(self).await;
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
    /// Returns false if the record is damaged.
    async fn add_record(&mut self, store: &BackupStore, id: &str) -> Result<bool> {
        let Some(time) = parse_backup_id(id).filter(|time| !self.record_times.contains(time))
        else {
            return Ok(true);
        };
        let Some(record) = store.read_intact_record(id).await? else {
            return Ok(false);
        };
        for file in record.list_files() {
            raftvec_priority::yield_if_due();
            let last_use_time = self.last_use_times.entry(file).or_insert(time);
            *last_use_time = time.max(*last_use_time);
        }
        self.record_times.insert(time);
        Ok(true)
    }

    /// Lists at least the files of all current records.
    async fn list_used_files(&mut self, store: &BackupStore) -> Result<HashSet<ShardFile>> {
        let names = store.list_record_names().await?;
        for name in &names {
            if !self.add_record(store, name).await? {
                bail!("backup {name} is damaged, so its files are unknown");
            }
        }
        let oldest_time = names.iter().find_map(|name| parse_backup_id(name));
        let is_current = |time: &Timestamp| oldest_time.is_some_and(|oldest| *time >= oldest);
        self.record_times.retain(is_current);
        self.last_use_times.retain(|_, time| is_current(time));
        let mut files = HashSet::from_iter(self.last_use_times.keys().copied());
        for (_, record) in store.read_renamed_records(&names).await? {
            files.extend(record.list_files());
        }
        Ok(files)
    }
}
