//! Weighs tenants by their usual use of a lane, so that a large tenant's normal traffic is no excess.

use std::time::Duration;

/// Tenants whose keys collide share their time and their weight, but not their queues.
pub const TENANT_SLOT_COUNT: usize = 1 << 14;
/// The busiest tenant gets at most this many times the share of any other.
const MAX_WEIGHT_RATIO: f64 = 16.0;
/// The recorded times are halved whenever this much has been added.
const HALF_LIFE: Duration = Duration::from_secs(60);

pub struct TenantWeights {
    /// For each tenant slot, the time of its reads that ran without a backlog.
    usages_ns: Box<[u64]>,
    max_usage_ns: u64,
    added_time: Duration,
}

impl TenantWeights {
    pub fn new() -> Self {
        Self {
            usages_ns: vec![0; TENANT_SLOT_COUNT].into(),
            max_usage_ns: 0,
            added_time: Duration::ZERO,
        }
    }

    pub fn record_usage(&mut self, slot: usize, duration: Duration) {
        self.usages_ns[slot] += duration.as_nanos() as u64;
        self.max_usage_ns = self.max_usage_ns.max(self.usages_ns[slot]);
        self.added_time += duration;
        if self.added_time > HALF_LIFE {
            self.usages_ns.iter_mut().for_each(|usage| *usage /= 2);
            (self.max_usage_ns, self.added_time) = (self.max_usage_ns / 2, Duration::ZERO);
        }
    }

    /// Returns the factor on the charges of `slot`, which is 1 for the busiest tenant.
    pub fn compute_cost_factor(&self, slot: usize) -> f64 {
        let ratio = (self.max_usage_ns + 1) as f64 / (self.usages_ns[slot] + 1) as f64;
        ratio.min(MAX_WEIGHT_RATIO)
    }
}
