//! Recognizes a caller that sends each read when its previous one has ended.
//!
//! Its rate is the inverse of its latency, so a wait for a batch would lower the rate instead of
//! filling the batch. With 32 such callers, that halved the throughput (journal 1660).

use std::hash::BuildHasher;
use std::time::Duration;

use hashbrown::DefaultHashBuilder;
use parking_lot::Mutex;
use tokio::task::{Id, try_id};
use tokio::time::Instant;

/// It covers the round trip to a local HTTP client, whose requests share their connection's task.
const MAX_THINK_TIME: Duration = Duration::from_millis(1);
/// A record is needed only for [`MAX_THINK_TIME`], and a lost one delays a single read.
const SLOT_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct LastRead {
    /// A future in `block_on` has none.
    task_id: Option<Id>,
    end_time: Instant,
}

pub(crate) struct SequentialCallers {
    slots: Box<[Mutex<Option<LastRead>>]>,
    hasher: DefaultHashBuilder,
}

impl SequentialCallers {
    pub fn new() -> Self {
        Self {
            slots: (0..SLOT_COUNT).map(|_| Mutex::default()).collect(),
            hasher: DefaultHashBuilder::default(),
        }
    }

    /// Records that a read of the current task has ended.
    pub fn record_read(&self) {
        let (task_id, end_time) = (try_id(), Instant::now());
        *self.get_slot(task_id).lock() = Some(LastRead { task_id, end_time });
    }

    /// Returns whether a read of the current task ended just before `now`.
    pub fn has_current_task(&self, now: Instant) -> bool {
        let task_id = try_id();
        (self.get_slot(task_id).lock())
            .is_some_and(|read| read.task_id == task_id && now < read.end_time + MAX_THINK_TIME)
    }

    fn get_slot(&self, task_id: Option<Id>) -> &Mutex<Option<LastRead>> {
        &self.slots[self.hasher.hash_one(task_id) as usize % SLOT_COUNT]
    }
}
