//! Tells a silent node from one that works on a slow request. See journal/216-replica-health.md.
//!
//! A request's latency cannot, but the wait for the node's next response can. That wait stays short
//! while the node works through a queue, and a ping ends it while the node has nothing to answer.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::ErrorCode;
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until, timeout};

use crate::attempts::hedging::{AdaptiveTimeout, MIN_LOOKUP_DELAY};
use crate::attempts::replica::NodeState;
use crate::attempts::timestamp::Timestamp;
use crate::discovery::topology::{TopologyCache, call_with_timeout};

/// Responses with less time between them probably shared a message.
const MIN_SAMPLED_WAIT: Duration = Duration::from_millis(2);
/// The interval doubles up to this while a node answers only pings.
const MAX_PING_INTERVAL: Duration = Duration::from_millis(100);
const SILENT_PING_INTERVAL: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(500);
const RESPONSIVE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct NodeHealth {
    last_response_time: Timestamp,
    /// Its samples are waits for a next response.
    silence_timeout: AdaptiveTimeout,
    /// Unset by any response.
    silence_start_time: Timestamp,
    /// Notifies the calls that wait for the node that it has become silent.
    silence_notice: watch::Sender<()>,
    is_monitored: Mutex<bool>,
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

    /// Returns how long a call runs before it asks for [`TopologyCache::wait_for_silence`].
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
    fn mark_if_silent(&self) -> bool {
        let timeout = self.silence_timeout.get_timeout();
        if !self.is_silent() && !self.last_response_time.is_within(timeout) {
            self.silence_start_time.set(Some(Instant::now()));
            self.silence_notice.send_replace(());
        }
        self.is_silent()
    }

    /// Returns whether the monitor must end, because nothing depends on it.
    fn release_monitor(&self) -> bool {
        let mut is_monitored = self.is_monitored.lock();
        *is_monitored = self.is_silent() || self.silence_notice.receiver_count() > 0;
        !*is_monitored
    }
}

impl TopologyCache {
    /// Returns once `host` has been silent for `duration`. It then counts as silent until it
    /// responds, and gets pings instead of reads. The local node is never silent.
    pub async fn wait_for_silence(self: &Arc<Self>, host: &Arc<NodeState>, duration: Duration) {
        let health = &host.health;
        let mut notices = health.silence_notice.subscribe();
        if !host.is_local && !std::mem::replace(&mut *health.is_monitored.lock(), true) {
            tokio::spawn(monitor_node(Arc::downgrade(self), Arc::downgrade(host)));
        }
        loop {
            match health.silence_start_time.get() {
                Some(start_time) if start_time.elapsed() >= duration => return,
                Some(start_time) => sleep_until(start_time + duration).await,
                None => _ = notices.changed().await,
            }
        }
    }

    /// Marks `host` as silent if it responds to nothing for the rest of its silence timeout.
    async fn ping_node(&self, host: &NodeState) {
        let health = &host.health;
        let ping = call_with_timeout(&host.node, PING_TIMEOUT, self.connector.ping(&host.node));
        let mut ping = pin!(ping);
        let result = loop {
            match timeout(health.get_ping_delay(), &mut ping).await {
                Ok(result) => break result,
                Err(_) if health.mark_if_silent() => break ping.await,
                Err(_) => {}
            }
        };
        match result {
            Ok(()) => health.record_response(),
            Err(error) => health.record_error(error.code()),
        }
        health.mark_if_silent();
    }
}

/// Pings the node whenever its next response is late. Also ends when the client is dropped, or the
/// node has left its topology.
async fn monitor_node(topology: Weak<TopologyCache>, host: Weak<NodeState>) {
    let (mut last_ping_time, mut interval) = (Instant::now(), Duration::ZERO);
    while let Some((topology, host)) = topology.upgrade().zip(host.upgrade())
        && !host.health.release_monitor()
    {
        let health = &host.health;
        let response_time = health.last_response_time.get();
        if response_time > Some(last_ping_time) {
            interval = Duration::ZERO;
        }
        let due_time = response_time.map(|time| time + health.get_ping_delay());
        let (now, delay) = (Instant::now(), health.get_ping_delay());
        match due_time.max(Some(last_ping_time + interval)) {
            Some(time) if time > now && health.is_silent() => sleep_until(time).await,
            // A response would end the backoff.
            Some(time) if time > now => sleep_until(time.min(now + delay)).await,
            _ => {
                topology.ping_node(&host).await;
                last_ping_time = Instant::now();
                interval = if health.is_silent() {
                    SILENT_PING_INTERVAL
                } else {
                    MAX_PING_INTERVAL.min(2 * interval + delay)
                };
            }
        }
    }
}
