//! Finds out when a silent node has returned, without delaying any read.
//!
//! A read that tests a silent node waits for its hedge. With a rack down, a query of many shards
//! would often include such a read.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::{Instant, sleep_until};

use crate::hedging::MIN_LOOKUP_DELAY;
use crate::replica::NodeState;
use crate::topology::{TopologyCache, call_with_timeout};

const PING_INTERVAL: Duration = Duration::from_millis(500);

impl TopologyCache {
    /// If `host`, which has lost to a hedge, has answered nothing lately, it counts as silent until
    /// it responds.
    pub fn monitor_if_silent(self: &Arc<Self>, host: &Arc<NodeState>) {
        if host.try_mark_silent(MIN_LOOKUP_DELAY) {
            tokio::spawn(ping_while_silent(
                Arc::downgrade(self),
                Arc::downgrade(host),
            ));
        }
    }
}

/// Also ends when the client is dropped, or the node has left its topology.
async fn ping_while_silent(topology: Weak<TopologyCache>, host: Weak<NodeState>) {
    while let Some((topology, host)) = topology.upgrade().zip(host.upgrade())
        && host.is_silent()
    {
        let next_ping_time = Instant::now() + PING_INTERVAL;
        let ping = topology.connector.ping(&host.node);
        match call_with_timeout(&host.node, PING_INTERVAL, ping).await {
            Ok(()) => return host.record_response(),
            Err(error) => host.record_error(error.code()),
        }
        sleep_until(next_ping_time).await;
    }
}
