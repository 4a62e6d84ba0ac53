//! Pings a node while calls wait for it, and records the results in its `NodeHealth`.

use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep_until, timeout};

use crate::replicas::replica::NodeState;
use crate::routing::topology::{TopologyCache, call_with_timeout};

/// The interval doubles up to this while a node answers only pings.
const MAX_PING_INTERVAL: Duration = Duration::from_millis(100);
const SILENT_PING_INTERVAL: Duration = Duration::from_millis(250);
const PING_TIMEOUT: Duration = Duration::from_millis(500);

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

    /// Monitors `host` for long enough to find it silent, although no call waits for it any more.
    pub fn monitor_in_background(self: &Arc<Self>, host: &Arc<NodeState>) {
        let (topology, host) = (self.clone(), host.clone());
        tokio::spawn(async move {
            let duration = host.health.get_ping_delay() * 2;
            _ = timeout(duration, topology.wait_for_silence(&host, Duration::ZERO)).await;
        });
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
