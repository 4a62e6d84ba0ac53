//! Measures the rate at which each replica and its busiest tenants use CPU for reads, and the
//! memory that the replica needs.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use parking_lot::Mutex;
use raftvec_api::ReadLoad;

use crate::size_meter::{SizeMeter, TableSummary};
use crate::{ReadTotals, ShardMachine};

const REPORTED_TENANT_COUNT: usize = 5;

impl ReadTotals {
    /// A counter that has restarted gives a rate of 0 for one interval.
    fn compute_rate(self, previous: Self, elapsed: Duration) -> ReadLoad {
        ReadLoad {
            cpu_cores: self
                .cpu_time
                .saturating_sub(previous.cpu_time)
                .div_duration_f32(elapsed),
            reads_per_s: self.read_count.saturating_sub(previous.read_count) as f32
                / elapsed.as_secs_f32(),
        }
    }
}

/// The load of one replica.
#[derive(Default)]
pub struct LoadMeter(Mutex<MeterState>);

#[derive(Default)]
struct MeterState {
    totals: ReadTotals,
    load: ReadLoad,
    resident_bytes: u64,
    evictable_payload_bytes: u64,
    backfill_bytes: u64,
    sizes: SizeMeter,
    /// The replica's totals when `tenant_totals` were listed.
    totals_at_tenant_sample: ReadTotals,
    tenant_totals: HashMap<String, ReadTotals>,
    busiest_tenants: BTreeMap<String, ReadLoad>,
}

impl LoadMeter {
    /// Returns the load of the last 2 s.
    pub fn get_load(&self) -> ReadLoad {
        self.0.lock().load
    }

    /// Returns the five tenants with the most CPU time in the last 6 s.
    pub fn get_busiest_tenants(&self) -> BTreeMap<String, ReadLoad> {
        self.0.lock().busiest_tenants.clone()
    }

    /// Returns 0 unless the replica served when it was last measured.
    pub(crate) fn get_resident_bytes(&self) -> u64 {
        self.0.lock().resident_bytes
    }

    pub(crate) fn get_evictable_payload_bytes(&self) -> u64 {
        self.0.lock().evictable_payload_bytes
    }

    pub(crate) fn get_backfill_bytes(&self) -> u64 {
        self.0.lock().backfill_bytes
    }

    pub(crate) fn sample_memory(&self, machine: &impl ShardMachine, is_serving: bool) {
        let byte_counts = [
            machine.measure_resident_bytes(),
            machine.count_evictable_payload_bytes(),
            machine.estimate_backfill_bytes(),
        ];
        let mut state = self.0.lock();
        [
            state.resident_bytes,
            state.evictable_payload_bytes,
            state.backfill_bytes,
        ] = byte_counts.map(|byte_count| u64::from(is_serving) * byte_count);
    }

    pub(crate) fn get_table_summary(&self) -> Option<TableSummary> {
        self.0.lock().sizes.get_summary()
    }

    /// A replica that does not serve has an incomplete state, and so no summary.
    pub(crate) fn sample_sizes(&self, machine: &impl ShardMachine, is_serving: bool) {
        let sizes = &mut self.0.lock().sizes;
        match is_serving {
            true => sizes.sample_machine(machine),
            false => *sizes = SizeMeter::default(),
        }
    }

    pub(crate) fn sample_replica(&self, machine: &impl ShardMachine, elapsed: Duration) {
        let (mut state, totals) = (self.0.lock(), machine.get_read_totals());
        state.load = totals.compute_rate(state.totals, elapsed);
        state.totals = totals;
    }

    pub(crate) fn sample_tenants(&self, machine: &impl ShardMachine, elapsed: Duration) {
        let mut state = self.0.lock();
        if state.totals_at_tenant_sample == state.totals {
            return state.busiest_tenants.clear();
        }
        let totals = HashMap::from_iter(machine.list_tenant_read_totals());
        let compute_rate = |(name, current): (_, &ReadTotals)| {
            let previous = state.tenant_totals.get(name).copied().unwrap_or_default();
            (name, current.compute_rate(previous, elapsed))
        };
        let mut loads: Vec<(&String, ReadLoad)> = totals
            .iter()
            .map(compute_rate)
            .filter(|(_, load)| load.reads_per_s > 0.0)
            .collect();
        loads.sort_by(|left, right| right.1.cpu_cores.total_cmp(&left.1.cpu_cores));
        let busiest = loads.into_iter().take(REPORTED_TENANT_COUNT);
        state.busiest_tenants = busiest.map(|(name, load)| (name.clone(), load)).collect();
        state.tenant_totals = totals;
        state.totals_at_tenant_sample = state.totals;
    }
}
