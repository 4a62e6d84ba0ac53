//! The handle to one group's log.

use std::ops::Range;

use bytes::Bytes;
use raftvec_mutation::Mutation;
use tokio::sync::oneshot;

use crate::backend::ReadRequest;
use crate::commit::{Callback, LogState};
use crate::group_state::GroupState;
use crate::marker::Marker;
use crate::record::Confirmation;
use crate::{DiskState, LogError, LogStore, Result};

const MAX_UNSYNCED_BYTES: u64 = 64 << 20;

/// The entries and small values of one Raft group.
///
/// Changes are visible at once and become durable in call order. Only the `async` methods wait for
/// the disk. After the store is closed, the infallible getters describe an empty log.
#[derive(Clone)]
pub struct GroupLog {
    store: LogStore,
    group_id: u64,
    incarnation: u64,
}

impl GroupLog {
    pub(crate) fn new(store: LogStore, group_id: u64, incarnation: u64) -> Self {
        Self {
            store,
            group_id,
            incarnation,
        }
    }

    /// Appends entries from `first_index`, which must be the end of the log unless it is empty.
    ///
    /// `on_durable` runs on the writer thread after fsync and the marker update. It is dropped
    /// without being called if the store stops first.
    pub fn append(
        &self,
        first_index: u64,
        entries: Vec<Bytes>,
        on_durable: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        let mut callback: Option<Callback> = Some(Box::new(on_durable));
        let premature_callback =
            callback.take_if(|_| raftvec_mutation::is_enabled(Mutation::AcknowledgeBeforeFsync));
        let shared = self.store.get_shared();
        let mut state = shared.lock_state()?;
        self.get_group(&mut state)?.append(first_index, entries)?;
        state.schedule_write(self.group_id, callback);
        drop(state);
        shared.backend.wake_writer();
        if let Some(callback) = premature_callback {
            callback();
        }
        Ok(())
    }

    /// Returns whether so much data awaits fsync that the caller must [`Self::sync`] before it
    /// appends more.
    pub fn is_backlogged(&self) -> bool {
        self.inspect_group(|group| group.get_unsynced_byte_count() > MAX_UNSYNCED_BYTES)
            .unwrap_or_default()
    }

    /// Removes the entries at and after `from_index`.
    pub fn truncate(&self, from_index: u64) -> Result<()> {
        self.update_group(|group| group.truncate(from_index))
    }

    /// Removes the entries before `before_index`, which may be past the end of the log.
    pub fn purge(&self, before_index: u64) -> Result<()> {
        self.update_group(|group| group.purge(before_index))
    }

    /// Stores a small value. It is written with the next batch or after a short delay.
    pub fn put_value(&self, key: &str, value: Bytes) -> Result<()> {
        self.update_group(|group| {
            group.record.values.insert(key.to_owned(), value);
        })
    }

    /// Returns the newest value of `key`, whether durable or not.
    pub fn get_value(&self, key: &str) -> Option<Bytes> {
        self.inspect_group(|group| group.record.values.get(key).cloned())
            .unwrap_or_default()
    }

    /// Waits until all earlier changes are durable.
    pub async fn sync(&self) -> Result<()> {
        self.store.sync_group(self.group_id).await?;
        // The changes of a group that was removed meanwhile are not durable.
        self.inspect_group(|_| ())
    }

    /// Returns the indexes of all entries, whether durable or not.
    pub fn get_index_range(&self) -> Range<u64> {
        self.inspect_group(|group| group.record.index_range.clone())
            .unwrap_or_default()
    }

    /// Reads the existing entries in `range` with their indexes: at least one, and otherwise about
    /// `max_bytes` at most, as [`Self::get_byte_count`] measures them.
    pub async fn read_entries(
        &self,
        range: Range<u64>,
        max_bytes: u64,
    ) -> Result<Vec<(u64, Bytes)>> {
        loop {
            let ((stored_range, tail), removal_count) = self
                .inspect_group(|group| (group.plan_read(&range, max_bytes), group.removal_count))?;
            let indexes = stored_range.start..;
            if stored_range.is_empty() {
                return Ok(indexes.zip(tail).collect());
            }
            let stored_entries = self.read_from_backend(stored_range).await;
            if self.inspect_group(|group| group.removal_count)? == removal_count {
                return Ok(indexes
                    .zip(stored_entries?.into_iter().chain(tail))
                    .collect());
            }
        }
    }

    async fn read_from_backend(&self, index_range: Range<u64>) -> Result<Vec<Bytes>> {
        let (response, receiver) = oneshot::channel();
        let request = ReadRequest {
            group_id: self.group_id,
            index_range,
            response,
        };
        self.store.get_shared().backend.submit_read(request);
        receiver.await.map_err(|_| LogError::Closed)?
    }

    /// Returns the size of the entries at and after `from_index`. Entries that were found at
    /// startup count with their mean size.
    pub fn get_byte_count(&self, from_index: u64) -> u64 {
        self.inspect_group(|group| group.get_byte_count(from_index))
            .unwrap_or_default()
    }

    /// Returns what the marker proves about this group's data.
    pub fn get_disk_state(&self) -> DiskState {
        match self.inspect_group(|group| group.record.confirmation) {
            Ok(Confirmation::Token(_)) => DiskState::Confirmed,
            Ok(Confirmation::Revoked) => DiskState::DataLost,
            Ok(Confirmation::Absent) | Err(_) => DiskState::Unconfirmed,
        }
    }

    /// Identifies the machine that has this group's marker. A reboot does not change it.
    pub fn get_machine_id(&self) -> u64 {
        self.store.get_shared().backend.get_machine_id()
    }

    /// Declares the disk current: syncs a new token, then writes the marker.
    pub async fn confirm(&self) -> Result<()> {
        let token = self.store.get_shared().backend.generate_token();
        self.update_group(|group| group.record.confirmation = Confirmation::Token(token))?;
        self.sync().await
    }

    /// Records that acknowledged data is lost. Call it before removing such data.
    pub fn revoke_confirmation(&self) -> Result<()> {
        self.update_group(|group| {
            group.record.confirmation = Confirmation::Revoked;
            group.replaced_marker = None;
            self.store
                .get_shared()
                .backend
                .write_marker((&group.record).into());
        })
    }

    /// Makes a restart count as a reboot until all earlier changes are durable. It does not wait
    /// for the disk.
    pub fn suspend_marker(&self) -> Result<()> {
        self.update_group(|group| {
            group.required_batch_count = group.record.batch_count + 1;
            let backend = &self.store.get_shared().backend;
            match backend.read_marker(group.record.identity) {
                Some(marker) => backend.write_marker(Marker {
                    is_suspended: matches!(marker.confirmation, Confirmation::Token(_)),
                    ..marker
                }),
                // The read may have failed for lack of a descriptor.
                None => backend.remove_marker(group.record.identity),
            }
        })
    }

    /// Lets the confirmed disk that this one has replaced, if any, return as unconfirmed instead of
    /// as a data loss. [`Self::revoke_replaced_disk`] must precede the next vote or acknowledgement.
    pub fn suspend_replaced_disk(&self) -> Result<()> {
        self.inspect_group(|group| {
            if let Some(marker) = group.replaced_marker {
                self.store.get_shared().backend.write_marker(Marker {
                    is_suspended: true,
                    ..marker
                });
            }
        })
    }

    /// Undoes [`Self::suspend_replaced_disk`], after which that has no effect.
    pub fn revoke_replaced_disk(&self) -> Result<()> {
        if self.inspect_group(|group| group.replaced_marker.is_some())? {
            self.revoke_confirmation()?;
        }
        Ok(())
    }

    /// Revokes the confirmation and removes all entries and values.
    pub fn reset(&self) -> Result<()> {
        self.revoke_confirmation()?;
        self.update_group(|group| {
            group.clear_entries(0);
            group.record.values.clear();
        })
    }

    fn inspect_group<T>(&self, inspect: impl FnOnce(&GroupState) -> T) -> Result<T> {
        let mut state = self.store.get_shared().lock_state()?;
        Ok(inspect(self.get_group(&mut state)?))
    }

    fn update_group(&self, update: impl FnOnce(&mut GroupState)) -> Result<()> {
        let mut state = self.store.get_shared().lock_state()?;
        update(self.get_group(&mut state)?);
        state.schedule_write(self.group_id, None);
        Ok(())
    }

    fn get_group<'a>(&self, state: &'a mut LogState) -> Result<&'a mut GroupState> {
        let group = state.groups.get_mut(&self.group_id);
        group
            .filter(|group| group.incarnation == Some(self.incarnation))
            .ok_or(LogError::Closed)
    }
}
