//! The per-process handle that opens and removes groups.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::commit::SharedLog;
use crate::group_state::GroupState;
use crate::marker::verify_confirmation;
use crate::record::{Confirmation, GroupRecord};
use crate::{GroupIdentity, GroupLog, LogError, Result};

/// The logs of all groups on a node. Dropping the last handle closes the store.
#[derive(Clone)]
pub struct LogStore {
    owner: Arc<StoreOwner>,
}

struct StoreOwner {
    shared: Arc<SharedLog>,
    writer_thread: Mutex<Option<JoinHandle<()>>>,
}

impl LogStore {
    pub(crate) fn new(shared: Arc<SharedLog>, writer_thread: Option<JoinHandle<()>>) -> Self {
        Self {
            owner: Arc::new(StoreOwner {
                shared,
                writer_thread: Mutex::new(writer_thread),
            }),
        }
    }

    pub(crate) fn get_shared(&self) -> &SharedLog {
        &self.owner.shared
    }

    /// Returns the group's log, which is created if absent. The first call for a group compares
    /// the disk with the marker.
    pub fn open_group(&self, identity: GroupIdentity) -> Result<GroupLog> {
        let backend = &self.get_shared().backend;
        let state = &mut *self.get_shared().lock_state()?;
        let group_id = identity.group_id;
        let group = state
            .groups
            .entry(group_id)
            .or_insert_with(|| GroupState::new(GroupRecord::new(identity)));
        if group.record.identity != identity {
            return Err(LogError::IdentityMismatch {
                stored: group.record.identity,
                expected: identity,
            });
        }
        if let Some(incarnation) = group.incarnation {
            return Ok(GroupLog::new(self.clone(), group_id, incarnation));
        }
        state.incarnation_count += 1;
        group.incarnation = Some(state.incarnation_count);
        let marker = backend.read_marker(identity);
        group.record.confirmation = verify_confirmation(&group.record, marker);
        if group.record.confirmation == Confirmation::Revoked {
            tracing::warn!(
                group_id,
                disk_batch_count = group.record.batch_count,
                marker_batch_count = marker.map(|marker| marker.batch_count),
                "the log lacks acknowledged data; the replica must rejoin its group"
            );
            group.replaced_marker =
                marker.filter(|marker| matches!(marker.confirmation, Confirmation::Token(_)));
            // The disk that the marker describes must not pass as current if it returns later.
            backend.write_marker((&group.record).into());
            state.schedule_write(group_id, None);
            backend.wake_writer();
        }
        Ok(GroupLog::new(
            self.clone(),
            group_id,
            state.incarnation_count,
        ))
    }

    /// Returns the ids of all stored and open groups.
    pub fn list_groups(&self) -> Vec<u64> {
        let state = self.get_shared().lock_state();
        state
            .map(|state| state.groups.keys().copied().collect())
            .unwrap_or_default()
    }

    /// Durably removes a group's entries, values and marker, and closes its handles. Their bytes
    /// are then erased as by [`Self::request_erasure`].
    pub async fn remove_group(&self, group_id: u64) -> Result<()> {
        // This request survives a crash right after the removal. The second one follows it.
        self.request_erasure();
        {
            let mut state = self.get_shared().lock_state()?;
            if let Some(group) = state.groups.remove(&group_id) {
                self.get_shared()
                    .backend
                    .remove_marker(group.record.identity);
            }
        }
        self.sync_group(group_id).await?;
        self.request_erasure();
        Ok(())
    }

    /// Starts deleting the bytes of all entries whose removal is durable. The request is durable
    /// no later than any following change.
    pub fn request_erasure(&self) {
        self.get_shared().backend.request_erasure();
    }

    /// Returns whether a [`Self::request_erasure`] has not been completed, or a damaged log is kept.
    pub fn is_erasure_pending(&self) -> bool {
        self.get_shared().backend.is_erasure_pending()
    }

    /// Starts deleting the logs that were moved aside. Call it once every replica of the node has
    /// caught up.
    pub fn release_damaged_logs(&self) {
        self.get_shared().backend.release_damaged_logs();
    }

    /// Returns the group's last entry that cannot be copied. No file is freed until it is removed.
    pub fn get_damaged_index(&self, group_id: u64) -> Option<u64> {
        self.get_shared().backend.get_damaged_index(group_id)
    }

    pub(crate) async fn sync_group(&self, group_id: u64) -> Result<()> {
        let (sender, receiver) = oneshot::channel();
        let on_durable = Box::new(move || _ = sender.send(()));
        self.get_shared()
            .lock_state()?
            .schedule_write(group_id, Some(on_durable));
        self.get_shared().backend.wake_writer();
        receiver.await.map_err(|_| LogError::Closed)
    }

    /// Returns whether the writer is waiting for disk space. Pending changes are delayed but not
    /// lost, so the caller should refuse new proposals.
    pub fn is_disk_full(&self) -> bool {
        self.get_shared().is_disk_full.load(Ordering::Relaxed)
    }

    /// Identifies the batch that is being written. It stays the same while the disk is stalled.
    pub fn get_pending_batch_number(&self) -> Option<u64> {
        self.get_shared().lock_state().ok()?.pending_batch_number
    }

    /// Writes the pending changes, stops the threads and unlocks the directory. This call blocks.
    pub fn close(&self) {
        self.owner.close();
    }
}

impl StoreOwner {
    fn close(&self) {
        self.shared.mark_closed();
        // A callback can drop the last handle, on the writer thread itself.
        if let Some(writer_thread) = self.writer_thread.lock().take()
            && writer_thread.thread().id() != thread::current().id()
            && writer_thread.join().is_err()
        {
            tracing::error!("the log writer thread panicked");
        }
    }
}

impl Drop for StoreOwner {
    fn drop(&mut self) {
        self.close();
    }
}
