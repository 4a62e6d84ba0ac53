//! What a shard's leader has heard from the coordinators of moves. None of it is logged, and losing it
//! only slows or restarts a copy. See journal/2260-moves-across-leader-changes.md.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A coordinator is presumed to have stopped after this time without a heartbeat.
pub const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
struct Heartbeat {
    arrival_time: Instant,
    is_source: bool,
}

impl Heartbeat {
    fn is_recent(&self) -> bool {
        self.arrival_time.elapsed() < HEARTBEAT_TIMEOUT
    }
}

/// The last heartbeat of each attempt, by tenant and then by the version of the attempt's layout.
#[derive(Default)]
pub struct MoveHeartbeats(Mutex<BTreeMap<String, BTreeMap<u64, Heartbeat>>>);

impl MoveHeartbeats {
    pub fn record_heartbeat(&self, tenant: &str, layout_version: u64, is_source: bool) {
        let mut tenants = self.0.lock();
        tenants.retain(|_, attempts| {
            attempts.retain(|_, heartbeat| heartbeat.is_recent());
            !attempts.is_empty()
        });
        let heartbeat = Heartbeat {
            arrival_time: Instant::now(),
            is_source,
        };
        (tenants.entry(tenant.to_owned()).or_default()).insert(layout_version, heartbeat);
    }

    pub fn find_heartbeat_age(&self, tenant: &str, layout_version: u64) -> Option<Duration> {
        let heartbeat = *self.0.lock().get(tenant)?.get(&layout_version)?;
        Some(heartbeat.arrival_time.elapsed())
    }

    /// Returns the layout version of the latest attempt that is copying the tenant from this shard.
    pub fn find_copying_version(&self, tenant: &str) -> Option<u64> {
        let (&layout_version, &heartbeat) = self.0.lock().get(tenant)?.last_key_value()?;
        (heartbeat.is_source && heartbeat.is_recent()).then_some(layout_version)
    }

    pub fn has_running_move(&self) -> bool {
        let tenants = self.0.lock();
        (tenants.values().flat_map(BTreeMap::values)).any(Heartbeat::is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn heartbeat_covers_one_attempt_of_one_tenant_until_its_timeout() {
        let heartbeats = MoveHeartbeats::default();
        heartbeats.record_heartbeat("source", 7, true);
        heartbeats.record_heartbeat("source", 6, true);
        heartbeats.record_heartbeat("target", 9, false);
        let age = HEARTBEAT_TIMEOUT / 2;
        tokio::time::advance(age).await;
        let versions =
            ["source", "target", "other"].map(|name| heartbeats.find_copying_version(name));
        assert_eq!(versions, [Some(7), None, None]);
        assert_eq!(heartbeats.find_heartbeat_age("target", 9), Some(age));
        assert_eq!(heartbeats.find_heartbeat_age("target", 10), None);
        assert!(heartbeats.has_running_move());
        tokio::time::advance(age).await;
        assert_eq!(heartbeats.find_copying_version("source"), None);
        assert!(!heartbeats.has_running_move());
    }
}
