//! Finds the neighbor candidates of thousands of queued rows at once.
//!
//! While a table has a large backlog, its slots are kept in a [`Partition`]. A batch of queued rows
//! is compared with the members of each row's nearest clusters, one cluster at a time, so that the
//! work is dense multiplication in cache instead of random reads. The result is only a hint: rows
//! stay in the link queue, and one without usable candidates is linked by a full search.

mod partition;

use std::sync::Arc;

use hashbrown::HashMap;
use parking_lot::Mutex;
use partition::Partition;

use crate::dense::CodeMatrix;
use crate::graph::SlotSet;
use crate::table::{Table, TableState};

/// A batch reads every record of the table once, so its size grows with the table.
const SLOTS_PER_BATCH_ROW: usize = 192;
const MIN_BATCH_SIZE: usize = 512;
const MAX_BATCH_SIZE: usize = 16_384;
/// Limits the memory of the candidates.
const MAX_PREPARED_COUNT: usize = 1 << 17;
/// A partition costs time for every slot. It is therefore built only for a backlog of one row per
/// this many slots, which the rows of a short downtime do not reach.
const SLOTS_PER_BACKLOG_ROW: usize = 4;

/// Locked before the table's state.
#[derive(Default)]
pub(crate) struct BulkLinker(Mutex<BulkState>);

#[derive(Default)]
struct BulkState {
    session: Option<Box<Session>>,
    /// Rows linked without a session since the backlog was last smaller than a batch.
    searched_count: usize,
}

/// Lasts from the start of a large backlog until many rows have been linked without one.
struct Session {
    partition: Arc<Partition>,
    /// Slots that have left the link queue and are not in `partition`.
    unassigned_slots: Vec<u32>,
    /// Has the slots of a prefix of the link queue. A value is empty until it is computed.
    candidates: HashMap<u32, Box<[u32]>>,
}

struct Batch {
    partition: Arc<Partition>,
    unassigned_slots: Vec<u32>,
    queued_slots: Vec<u32>,
}

fn get_batch_size(state: &TableState) -> usize {
    (state.slot_count as usize / SLOTS_PER_BATCH_ROW).clamp(MIN_BATCH_SIZE, MAX_BATCH_SIZE)
}

impl BulkLinker {
    /// Finds the candidates of one batch. Returns false if the backlog does not justify that.
    pub fn prepare_batch(&self, table: &Table) -> bool {
        let _pin = table.state.lock().pin.clone();
        let Some(mut batch) = self.0.lock().take_batch(table) else {
            return false;
        };
        let mut codes = CodeMatrix::default();
        for slots in [&mut batch.unassigned_slots, &mut batch.queued_slots] {
            slots.retain(|&slot| table.slots.get_state(slot).is_searchable());
            codes.load_slots(&table.slots, slots);
            batch.partition.add_slots(&table.slots, slots, &codes);
        }
        let results = batch.partition.find_candidates(&table.slots, &codes);
        if let Some(session) = &mut self.0.lock().session {
            for (slot, result) in batch.queued_slots.iter().zip(results) {
                if let Some(candidates) = session.candidates.get_mut(slot) {
                    *candidates = result;
                }
            }
        }
        true
    }

    /// Returns the slots that `dequeue_slots` removes from the front of the link queue, each with its
    /// candidates. Those may be absent, and may have been deleted or reused.
    pub fn take_candidates(
        &self,
        table: &Table,
        dequeue_slots: impl FnOnce(&mut TableState) -> Vec<u32>,
    ) -> Vec<(u32, Box<[u32]>)> {
        let mut bulk = self.0.lock();
        let mut state = table.state.lock();
        let slots = dequeue_slots(&mut state);
        let has_backlog = state.link_queue.len() >= get_batch_size(&state);
        let max_unassigned_count = state.slot_count as usize / SLOTS_PER_BACKLOG_ROW;
        drop(state);
        bulk.session.take_if(|session| {
            !has_backlog && session.unassigned_slots.len() > max_unassigned_count
        });
        let is_searching = has_backlog && bulk.session.is_none();
        bulk.searched_count = if is_searching {
            bulk.searched_count + slots.len()
        } else {
            0
        };
        let take_candidates = |slot| {
            let candidates = bulk
                .session
                .as_mut()
                .and_then(|session| session.take_candidates(slot));
            (slot, candidates.unwrap_or_default())
        };
        slots.into_iter().map(take_candidates).collect()
    }

    /// Must be called before `deleted` are freed, and after the pins that saw them live are dropped.
    pub fn remove_slots(&self, table: &Table, deleted: &SlotSet) {
        let slot_count = table.state.lock().slot_count as usize;
        let session = &mut self.0.lock().session;
        session.take_if(|session| session.partition.is_fragmented(slot_count));
        if let Some(session) = session {
            session
                .unassigned_slots
                .retain(|&slot| !deleted.contains(slot));
            session
                .candidates
                .retain(|&slot, _| !deleted.contains(slot));
            session.partition.remove_slots(deleted);
        }
    }
}

impl BulkState {
    fn take_batch(&mut self, table: &Table) -> Option<Batch> {
        let state = table.state.lock();
        let batch_size = get_batch_size(&state);
        if state.link_queue.len() < batch_size {
            return None;
        }
        if let Some(session) = &mut self.session {
            return session.take_batch(table, &state, batch_size);
        }
        let (slot_count, mut slots) = (state.slot_count, state.linking_slots.clone());
        if self.searched_count + state.link_queue.len()
            >= slot_count as usize / SLOTS_PER_BACKLOG_ROW
        {
            drop(state);
            slots.extend((0..slot_count).filter(|&slot| table.slots.is_linked(slot)));
            self.session = Some(Box::new(Session {
                partition: Partition::new(table.slots.get_code_length()).into(),
                unassigned_slots: slots,
                candidates: HashMap::new(),
            }));
            return self.take_batch(table);
        }
        None
    }
}

impl Session {
    fn take_batch(
        &mut self,
        table: &Table,
        state: &TableState,
        batch_size: usize,
    ) -> Option<Batch> {
        // A batch can take a second. One core keeps linking, because throttled writers wait for that.
        let running_count = Arc::strong_count(&self.partition) - 1;
        if running_count >= (rayon::current_num_threads() - 1).max(1) {
            return None;
        }
        let remaining_count = self.unassigned_slots.len().saturating_sub(batch_size);
        let mut queued_slots = Vec::new();
        if remaining_count == 0 {
            let queue = &state.link_queue;
            let start = queue.partition_point(|slot| self.candidates.contains_key(slot));
            if start + batch_size > queue.len().min(MAX_PREPARED_COUNT) {
                return None;
            }
            queued_slots.extend(queue.range(start..start + batch_size));
            self.candidates
                .extend(queued_slots.iter().map(|&slot| (slot, Box::default())));
            queued_slots.retain(|&slot| !state.removed_rows.contains(&table.slots.get_row(slot)));
        }
        Some(Batch {
            partition: self.partition.clone(),
            unassigned_slots: self.unassigned_slots.split_off(remaining_count),
            queued_slots,
        })
    }

    fn take_candidates(&mut self, slot: u32) -> Option<Box<[u32]>> {
        let candidates = self.candidates.remove(&slot);
        if candidates.is_none() {
            self.unassigned_slots.push(slot);
        } else if self.candidates.is_empty() {
            self.candidates.shrink_to_fit();
        }
        candidates
    }
}
