//! Lets concurrent lookups share a message while their node is busy. See journal/221-batching.md.
//!
//! A client of a large cluster has few calls for each node, so they rarely coincide. The
//! lookups that begin within a short delay therefore all go to one node, at the delay's end, whichever
//! of its shards they are for.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_multiplex::FULL_BATCH_CALL_COUNT;
use tokio::time::Instant;

use crate::replicas::replica::Replica;

const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
const LATENCY_MULTIPLE: u32 = 2;

/// Returns the longest delay that is acceptable beside `mean_latency`, if any is. A caller with a
/// fixed number of calls in flight loses throughput in proportion to the added latency.
pub(crate) fn compute_max_delay(mean_latency: Duration) -> Option<Duration> {
    let delay = mean_latency.checked_sub(TIMER_RESOLUTION)? * LATENCY_MULTIPLE;
    (delay >= TIMER_RESOLUTION).then_some(delay)
}

/// Where and when an attempt is sent.
#[derive(Clone)]
pub(crate) struct Dispatch {
    pub replica: Arc<Replica>,
    /// Without it, the attempt is sent at once.
    pub send_time: Option<Instant>,
    /// Whether another replica has the call's primary attempt.
    pub is_hedge: bool,
    pub is_delayed: bool,
}

struct Batch {
    send_time: Instant,
    call_count: usize,
}

/// The batch that is collecting a node's lookups.
#[derive(Default)]
pub(crate) struct Batcher(Mutex<Option<Batch>>);

impl Batcher {
    /// Adds a call to the open batch and returns its send time, if that is within `range`. The time
    /// is the start of `range` for the call that fills the batch, which takes the waiting ones along.
    pub fn join_batch(&self, range: &Range<Instant>) -> Option<Instant> {
        let mut open_batch = self.0.lock();
        open_batch.take_if(|batch| batch.send_time <= range.start);
        let batch = open_batch
            .as_mut()
            .filter(|batch| batch.send_time <= range.end)?;
        batch.call_count += 1;
        if batch.call_count == FULL_BATCH_CALL_COUNT {
            batch.send_time = range.start;
        }
        Some(batch.send_time)
    }

    pub fn open_batch(&self, send_time: Instant) {
        *self.0.lock() = Some(Batch {
            send_time,
            call_count: 1,
        });
    }
}
