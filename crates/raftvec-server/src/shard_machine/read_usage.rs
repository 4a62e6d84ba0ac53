//! The CPU time that a replica and each of its tenants have spent on reads.

use std::time::{Duration, Instant};

use hashbrown::HashMap;
use parking_lot::Mutex;

/// A tenant without a read for this long is forgotten, so deleted tenants use no memory.
const TENANT_RETENTION: Duration = Duration::from_mins(20);

/// Cumulative totals. A consumer takes the difference between two of them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// Thread CPU time in the store. Sockets, TLS and encoding are not included.
    pub cpu_time: Duration,
    pub read_count: u64,
}

impl Usage {
    fn add_read(&mut self, cpu_time: Duration) {
        self.cpu_time += cpu_time;
        self.read_count += 1;
    }
}

#[derive(Default)]
pub struct ReadUsage(Mutex<State>);

#[derive(Default)]
struct State {
    total: Usage,
    /// With the time of each tenant's last read.
    tenants: HashMap<String, (Usage, Instant)>,
}

impl ReadUsage {
    /// `is_known_tenant` keeps reads of arbitrary names from using memory.
    pub fn record_read(
        &self,
        tenant: &str,
        cpu_time: Duration,
        now: Instant,
        is_known_tenant: impl FnOnce() -> bool,
    ) {
        let mut state = self.0.lock();
        state.total.add_read(cpu_time);
        let tenants = &mut state.tenants;
        if !tenants.contains_key(tenant) && is_known_tenant() {
            if tenants.len() == tenants.capacity() {
                tenants.retain(|_, (_, time)| now - *time < TENANT_RETENTION);
            }
            tenants.insert(tenant.to_owned(), (Usage::default(), now));
        }
        if let Some((usage, time)) = tenants.get_mut(tenant) {
            usage.add_read(cpu_time);
            *time = now;
        }
    }

    /// Returns the usage since the replica was opened.
    pub fn get_total(&self) -> Usage {
        self.0.lock().total
    }

    /// Returns each tenant's usage, in no order. It may restart from zero after [`TENANT_RETENTION`]
    /// without a read.
    pub fn list_tenants(&self) -> Vec<(String, Usage)> {
        let state = self.0.lock();
        Vec::from_iter(
            state
                .tenants
                .iter()
                .map(|(name, &(usage, _))| (name.clone(), usage)),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn total_covers_all_reads_and_the_list_only_known_recent_tenants() {
        let (usage, start, second) = (ReadUsage::default(), Instant::now(), Duration::from_secs(1));
        usage.record_read("old", second, start, || true);
        usage.record_read("unknown", second, start, || false);
        for index in 0..20 {
            usage.record_read(
                &(index % 10).to_string(),
                second,
                start + TENANT_RETENTION,
                || true,
            );
        }
        let create_usage = |read_count: u32| Usage {
            cpu_time: second * read_count,
            read_count: read_count.into(),
        };
        assert_eq!(usage.get_total(), create_usage(22));
        let mut tenants = usage.list_tenants();
        tenants.sort_by(|left, right| left.0.cmp(&right.0));
        let expected = (0..10).map(|index| (index.to_string(), create_usage(2)));
        assert_eq!(tenants, Vec::from_iter(expected));
    }
}
