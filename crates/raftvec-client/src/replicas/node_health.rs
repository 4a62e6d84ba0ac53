//! Tells a silent node from one that works on a slow request. See journal/216-replica-health.md.
//!
//! A request's latency cannot, but the wait for the node's next response can. That wait stays short
//! while the node works through a queue, and a ping ends it while the node has nothing to answer.

use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::ErrorCode;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::replicas::hedging::{AdaptiveTimeout, MIN_LOOKUP_DELAY};
use crate::replicas::timestamp::Timestamp;

/// Responses with less time between them probably shared a message.
const MIN_SAMPLED_WAIT: Duration = Duration::from_millis(2);
const RESPONSIVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct NodeHealth {
    pub last_response_time: Timestamp,
    /// Its samples are waits for a next response.
    silence_timeout: AdaptiveTimeout,
    /// Unset by any response.
    pub silence_start_time: Timestamp,
    /// Notifies the calls that wait for the node that it has become silent.
    pub silence_notice: watch::Sender<()>,
    pub is_monitored: Mutex<bool>,
}

impl NodeHealth {
    pub fn new() -> Self {
        Self {
            last_response_time: Timestamp::new(),
            silence_timeout: AdaptiveTimeout::new(MIN_LOOKUP_DELAY),
            silence_start_time: Timestamp::new(),
            silence_notice: watch::Sender::default(),
            is_monitored: Mutex::new(false),
        }
    }

    pub fn record_response(&self) {
        self.last_response_time.set(Some(Instant::now()));
        self.silence_start_time.set(None);
    }

    /// Counts an error as a response if only the node can have produced its `code`.
    pub fn record_error(&self, code: ErrorCode) {
        match code {
            ErrorCode::OutcomeUnknown | ErrorCode::Unavailable => self.last_response_time.set(None),
            _ => self.record_response(),
        }
    }

    /// Records how long the node took for its next response.
    pub fn record_wait(&self, wait: Duration) {
        if wait >= MIN_SAMPLED_WAIT {
            self.silence_timeout
                .record_sample(wait, self.silence_timeout.get_timeout());
        }
    }

    /// Returns how long a call runs before it asks for `TopologyCache::wait_for_silence`.
    pub fn get_ping_delay(&self) -> Duration {
        self.silence_timeout.get_timeout() / 2
    }

    pub fn is_silent(&self) -> bool {
        self.silence_start_time.get().is_some()
    }

    pub fn has_responded_recently(&self) -> bool {
        self.last_response_time.is_within(RESPONSIVE_INTERVAL)
    }

    /// Returns whether the node is silent. Call it only while a ping is unanswered, or has failed.
    pub fn mark_if_silent(&self) -> bool {
        let timeout = self.silence_timeout.get_timeout();
        if !self.is_silent() && !self.last_response_time.is_within(timeout) {
            self.silence_start_time.set(Some(Instant::now()));
            self.silence_notice.send_replace(());
        }
        self.is_silent()
    }

    /// Returns whether the monitor must end, because nothing depends on it.
    pub fn release_monitor(&self) -> bool {
        let mut is_monitored = self.is_monitored.lock();
        *is_monitored = self.is_silent() || self.silence_notice.receiver_count() > 0;
        !*is_monitored
    }
}
