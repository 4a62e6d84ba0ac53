//! Notices that a replica has stopped answering. See journal/122-stalled-replicas.md.
//!
//! Latency cannot tell a stall from a long queue, but the wait for the next response can. It stays
//! short while a replica works through its queue, and equals the latency if requests do not overlap.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;

use crate::replica::Replica;
use crate::routing::ShardState;
use crate::timestamp::Timestamp;

/// Responses with less time between them probably shared a message.
const MIN_SAMPLED_WAIT: Duration = Duration::from_millis(2);

/// Times the wait for a replica's next response to a lookup with a token.
pub(crate) struct ResponseTimer {
    request_count: AtomicU32,
    /// The last response, or the send time of a later request that overlapped no other.
    start_time: Timestamp,
}

impl ResponseTimer {
    pub fn new() -> Self {
        Self {
            request_count: AtomicU32::new(0),
            start_time: Timestamp::new(),
        }
    }

    pub fn add_request(&self, send_time: Instant) {
        if self.get_request_count() == 0 {
            self.start_time.set(Some(send_time));
        }
        self.request_count.fetch_add(1, Relaxed);
    }

    pub fn remove_request(&self) {
        self.request_count.fetch_sub(1, Relaxed);
    }

    pub fn get_request_count(&self) -> u32 {
        self.request_count.load(Relaxed)
    }

    /// Returns zero while no request is in flight.
    pub fn get_wait(&self) -> Duration {
        match (self.get_request_count(), self.start_time.get()) {
            (1.., Some(start_time)) => start_time.elapsed(),
            _ => Duration::ZERO,
        }
    }
}

impl ShardState {
    /// Records the response to a request that the timer of `replica` still counts.
    pub fn restart_response_timer(&self, replica: &Replica) {
        let wait = replica.response_timer.get_wait();
        replica.response_timer.start_time.set(Some(Instant::now()));
        if wait >= MIN_SAMPLED_WAIT {
            self.stall_policy
                .record_latency(wait, self.stall_policy.get_delay());
        }
    }

    /// Returns how long a lookup on `replica` runs before it must call this again. Returns `None`
    /// if the replica has stalled, and another is likely to answer.
    pub fn get_stall_check_delay(&self, replica: &Replica) -> Option<Duration> {
        let timeout = self.stall_policy.get_delay();
        let get_remaining_time = |replica: &Replica| {
            let wait = replica.response_timer.get_wait();
            (wait < timeout && !replica.host.is_silent()).then(|| timeout - wait)
        };
        get_remaining_time(replica).or_else(|| {
            let replicas = self.replicas.load();
            let has_alternative = replicas
                .iter()
                .any(|other| !other.is_avoided() && get_remaining_time(other).is_some());
            (!has_alternative).then_some(timeout)
        })
    }
}
