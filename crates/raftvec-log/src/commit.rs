//! Group commit: the state that handles share with the writer.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::sync::atomic::AtomicBool;

use parking_lot::{Mutex, MutexGuard};

use crate::backend::{Backend, GroupWrite};
use crate::group_state::GroupState;
use crate::marker::Marker;
use crate::record::{Confirmation, GroupRecord};
use crate::{LogError, Result};

/// A batch takes no further group once it has this size. One group's changes are never split.
const MAX_BATCH_BYTES: usize = 16 << 20;

pub(crate) type Callback = Box<dyn FnOnce() + Send>;

pub(crate) struct SharedLog {
    pub backend: Box<dyn Backend>,
    pub is_disk_full: AtomicBool,
    state: Mutex<LogState>,
    max_tail_bytes: u64,
}

#[derive(Default)]
pub(crate) struct LogState {
    pub groups: BTreeMap<u64, GroupState>,
    pub incarnation_count: u64,
    /// The number of the batch that the writer has taken and not completed.
    pub pending_batch_number: Option<u64>,
    completed_batch_count: u64,
    /// The keys of `callbacks`, oldest change first.
    changed_group_ids: VecDeque<u64>,
    callbacks: BTreeMap<u64, Vec<Callback>>,
    is_closed: bool,
}

/// Changes that the writer stores atomically and syncs once.
#[derive(Default)]
pub(crate) struct Batch {
    pub writes: Vec<GroupWrite>,
    callbacks: Vec<Callback>,
}

impl LogState {
    /// Includes the group in a later batch, after which `on_durable` runs.
    pub fn schedule_write(&mut self, group_id: u64, on_durable: Option<Callback>) {
        let callbacks = self.callbacks.entry(group_id).or_insert_with(|| {
            self.changed_group_ids.push_back(group_id);
            Vec::new()
        });
        callbacks.extend(on_durable);
    }
}

impl SharedLog {
    pub fn new(backend: Box<dyn Backend>, records: Vec<GroupRecord>, max_tail_bytes: u64) -> Self {
        let groups = records
            .into_iter()
            .map(|record| (record.identity.group_id, GroupState::new(record)))
            .collect();
        Self {
            backend,
            is_disk_full: AtomicBool::new(false),
            state: Mutex::new(LogState {
                groups,
                ..LogState::default()
            }),
            max_tail_bytes,
        }
    }

    pub fn lock_state(&self) -> Result<MutexGuard<'_, LogState>> {
        let state = self.state.lock();
        if state.is_closed {
            Err(LogError::Closed)
        } else {
            Ok(state)
        }
    }

    pub fn is_closed(&self) -> bool {
        self.state.lock().is_closed
    }

    /// Returns whether the log is closed and the writer has taken every change.
    pub fn is_drained(&self) -> bool {
        let state = self.state.lock();
        state.is_closed && state.changed_group_ids.is_empty()
    }

    /// Refuses further changes. The writer can still take the pending ones.
    pub fn mark_closed(&self) {
        self.state.lock().is_closed = true;
        self.backend.wake_writer();
    }

    /// Closes the log and drops the pending callbacks without calling them.
    pub fn abort_writes(&self) {
        self.mark_closed();
        let mut state = self.state.lock();
        state.changed_group_ids.clear();
        let callbacks = mem::take(&mut state.callbacks);
        // A callback may own a handle, whose destructor takes the lock.
        drop(state);
        drop(callbacks);
    }

    /// Returns the next batch. The writer completes it before taking another.
    pub fn take_batch(&self) -> Option<Batch> {
        let mut state = self.state.lock();
        assert_eq!(
            state.pending_batch_number, None,
            "the previous batch is not complete"
        );
        let mut batch = Batch::default();
        let mut byte_count = 0;
        while byte_count < MAX_BATCH_BYTES
            && let Some(group_id) = state.changed_group_ids.pop_front()
        {
            let write = match state.groups.get_mut(&group_id) {
                Some(group) => group.take_write(),
                None => GroupWrite {
                    group_id,
                    should_clear: true,
                    purge_before_index: None,
                    first_index: 0,
                    entries: Vec::new(),
                    record: None,
                },
            };
            byte_count += write.entries.iter().map(|entry| entry.len()).sum::<usize>();
            batch.writes.push(write);
            batch
                .callbacks
                .extend(state.callbacks.remove(&group_id).into_iter().flatten());
        }
        if !state.changed_group_ids.is_empty() {
            self.backend.wake_writer();
        }
        if batch.writes.is_empty() {
            return None;
        }
        state.pending_batch_number = Some(state.completed_batch_count);
        Some(batch)
    }

    /// Updates the markers of a synced batch, then acknowledges it.
    pub fn complete_batch(&self, batch: Batch) {
        let mut state = self.state.lock();
        state.pending_batch_number = None;
        state.completed_batch_count += 1;
        for record in batch
            .writes
            .iter()
            .filter_map(|write| write.record.as_ref())
        {
            let Some(group) = state.groups.get_mut(&record.identity.group_id) else {
                continue;
            };
            group.complete_write(self.max_tail_bytes);
            // The lock orders this update with a revocation made while the batch was written.
            if matches!(record.confirmation, Confirmation::Token(_))
                && record.confirmation == group.record.confirmation
            {
                self.backend.write_marker(Marker {
                    is_suspended: record.batch_count < group.required_batch_count,
                    ..record.into()
                });
            }
        }
        drop(state);
        for callback in batch.callbacks {
            callback();
        }
    }
}
