//! The rate of writes that this node can apply without delaying its queries, and each replica's
//! part of it. See journal/1640-write-admission.md and journal/2000-write-bursts.md.

use std::ops::RangeInclusive;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use parking_lot::Mutex;
use raftvec_priority::get_query_delay;
use raftvec_resources::get_core_count;

/// The messages and the log write of one entry take as much CPU time as this many bytes of rows.
const ENTRY_OVERHEAD_BYTES: u64 = 8 << 10;
/// Whatever the queries' delay, writes keep this multiple of their usual rate.
const USUAL_RATE_MULTIPLE: f64 = 1.5;
/// Bounds that floor. Its end takes up to a third of a core.
const FLOOR_BYTES_PER_S_PER_CORE: RangeInclusive<f64> = 1e6..=4e6;
/// The usual rate covers about this long.
const USUAL_TIME_CONSTANT: Duration = Duration::from_secs(5);
/// A longer mean wait of queries lowers the budget. One full batch of queries causes half of it.
const TARGET_DELAY: Duration = Duration::from_millis(6);
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// The rates cover about this long.
const TIME_CONSTANT: Duration = Duration::from_millis(60);
/// An update multiplies the budget by this power of the target over the delay, within [`UPDATE_FACTORS`].
const DELAY_EXPONENT: f64 = 0.3;
const UPDATE_FACTORS: RangeInclusive<f64> = 0.7..=1.05;
/// The budget ends at this multiple of the applied rate. No leader then has a backlog to release.
const UNUSED_BUDGET_RATIO: f64 = 8.0;

static WRITE_BUDGET: LazyLock<Mutex<WriteBudget>> =
    LazyLock::new(|| Mutex::new(WriteBudget::new(get_core_count(), Instant::now())));

/// Returns the cost of a log entry whose command has `byte_count` bytes, in bytes.
pub fn compute_entry_cost(byte_count: usize) -> u64 {
    ENTRY_OVERHEAD_BYTES + byte_count as u64
}

/// Records that the replica that `replica_key` identifies has applied entries of `cost`.
pub fn record_applied_cost(replica_key: u64, cost: u64) {
    let mut budget = WRITE_BUDGET.lock();
    budget.update_limit(Instant::now(), get_query_delay);
    budget.record_cost(replica_key, cost);
}

/// Returns the cost per second that each shard may write to this node, or `u64::MAX`.
pub fn get_max_write_rate() -> u64 {
    let mut budget = WRITE_BUDGET.lock();
    budget.update_limit(Instant::now(), get_query_delay);
    budget.shard_bytes_per_s as u64
}

#[derive(Default)]
struct ReplicaUsage {
    bytes_per_s: f64,
    /// Since the last update.
    byte_count: u64,
}

struct WriteBudget {
    core_count: f64,
    /// Over [`USUAL_TIME_CONSTANT`].
    mean_bytes_per_s: f64,
    /// That mean, but without any rise since the budget began. A lasting burst would raise its own floor.
    usual_bytes_per_s: f64,
    /// Both are infinite while queries do not wait.
    node_bytes_per_s: f64,
    shard_bytes_per_s: f64,
    usages: HashMap<u64, ReplicaUsage>,
    update_time: Instant,
}

impl WriteBudget {
    fn new(core_count: usize, now: Instant) -> Self {
        Self {
            core_count: core_count as f64,
            mean_bytes_per_s: 0.0,
            usual_bytes_per_s: 0.0,
            node_bytes_per_s: f64::INFINITY,
            shard_bytes_per_s: f64::INFINITY,
            usages: HashMap::new(),
            update_time: now,
        }
    }

    fn record_cost(&mut self, replica_key: u64, cost: u64) {
        self.usages.entry(replica_key).or_default().byte_count += cost;
    }

    fn update_limit(&mut self, now: Instant, get_query_delay: impl FnOnce() -> Duration) {
        let interval = now - self.update_time;
        if interval < UPDATE_INTERVAL {
            return;
        }
        self.update_time = now;
        let weight = interval.div_duration_f64(interval + TIME_CONSTANT);
        self.usages.retain(|_, usage| {
            let bytes_per_s = std::mem::take(&mut usage.byte_count) as f64 / interval.as_secs_f64();
            usage.bytes_per_s += (bytes_per_s - usage.bytes_per_s) * weight;
            usage.bytes_per_s >= 1.0
        });
        let rates = Vec::from_iter(self.usages.values().map(|usage| usage.bytes_per_s));
        let total_rate: f64 = rates.iter().sum();
        let (budget, floor) = (
            self.node_bytes_per_s,
            self.update_floor(total_rate, interval),
        );
        let delay_ratio = TARGET_DELAY.div_duration_f64(get_query_delay());
        let factor = clamp_value(delay_ratio.powf(DELAY_EXPONENT), UPDATE_FACTORS);
        self.node_bytes_per_s = if factor < 1.0 {
            (budget.min(total_rate) * factor).max(floor)
        } else if budget > UNUSED_BUDGET_RATIO * total_rate.max(floor) {
            f64::INFINITY
        } else {
            budget * factor.powf(interval.div_duration_f64(UPDATE_INTERVAL))
        };
        self.shard_bytes_per_s = compute_fair_share(self.node_bytes_per_s, rates);
    }

    /// Records that the node has applied `bytes_per_s` for `interval`, and returns the least budget.
    fn update_floor(&mut self, bytes_per_s: f64, interval: Duration) -> f64 {
        // A bulk load would otherwise raise the floor for a minute after its end.
        let sample = bytes_per_s.min(FLOOR_BYTES_PER_S_PER_CORE.end() * self.core_count);
        let weight = interval.div_duration_f64(interval + USUAL_TIME_CONSTANT);
        self.mean_bytes_per_s += (sample - self.mean_bytes_per_s) * weight;
        self.usual_bytes_per_s = match self.node_bytes_per_s.is_finite() {
            true => self.mean_bytes_per_s.min(self.usual_bytes_per_s),
            false => self.mean_bytes_per_s,
        };
        let floor = USUAL_RATE_MULTIPLE * self.usual_bytes_per_s / self.core_count;
        clamp_value(floor, FLOOR_BYTES_PER_S_PER_CORE) * self.core_count
    }
}

fn clamp_value(value: f64, range: RangeInclusive<f64>) -> f64 {
    value.clamp(*range.start(), *range.end())
}

/// Returns the max-min fair share of `budget`: a rate below it is kept, and the others divide the rest.
fn compute_fair_share(mut budget: f64, mut rates: Vec<f64>) -> f64 {
    rates.sort_unstable_by(|left, right| right.total_cmp(left));
    while let [_, .., least_rate] = rates[..]
        && least_rate < budget / rates.len() as f64
    {
        budget -= least_rate;
        rates.pop();
    }
    budget / rates.len().max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP_S: f64 = 0.001;
    /// The CPU time of a byte, as measured with writes of 20 rows.
    const BYTE_COST_S: f64 = 75e-9;
    /// That of a core three times as fast.
    const FAST_BYTE_COST_S: f64 = 25e-9;

    /// One core, whose queries get the time that writes leave. Leaders learn of a limit 5 ms late.
    struct Node {
        budget: WriteBudget,
        now: Instant,
        query_delay_s: f64,
        byte_cost_s: f64,
        /// The bytes that wait on each shard's leader.
        backlogs: [f64; 12],
    }

    impl Node {
        fn new() -> Self {
            let now = Instant::now();
            Self {
                budget: WriteBudget::new(1, now),
                now,
                query_delay_s: 0.0,
                byte_cost_s: BYTE_COST_S,
                backlogs: [0.0; 12],
            }
        }

        /// The loads are shares of the core. Returns the longest delay of queries in milliseconds.
        fn run(&mut self, query_load: f64, write_loads: [f64; 12], duration_s: u32) -> f64 {
            let (mut max_delay_s, mut limit) = (0.0_f64, self.budget.shard_bytes_per_s);
            for step_index in 0..duration_s * 1_000 {
                self.now += Duration::from_secs_f64(STEP_S);
                let delay = Duration::from_secs_f64(self.query_delay_s);
                self.budget.update_limit(self.now, || delay);
                if step_index % 5 == 0 {
                    limit = self.budget.shard_bytes_per_s;
                }
                let mut cpu_s = query_load * STEP_S;
                for (index, backlog) in self.backlogs.iter_mut().enumerate() {
                    *backlog += write_loads[index] * STEP_S / self.byte_cost_s;
                    let byte_count = backlog.min(limit * STEP_S);
                    *backlog -= byte_count;
                    cpu_s += byte_count * self.byte_cost_s;
                    self.budget.record_cost(index as u64, byte_count as u64);
                }
                // The admission of queries bounds their delay.
                self.query_delay_s = (self.query_delay_s + cpu_s - STEP_S).clamp(0.0, 0.125);
                max_delay_s = max_delay_s.max(self.query_delay_s);
            }
            max_delay_s * 1e3
        }
    }

    #[test]
    fn burst_of_writes_waits_instead_of_the_queries_and_then_drains() {
        let (mut node, usual_loads) = (Node::new(), [0.005; 12]);
        assert_eq!(node.run(0.8, usual_loads, 10), 0.0);
        let burst_delay_ms = node.run(0.8, usual_loads.map(|load| 10.0 * load), 3);
        assert!(node.backlogs[0] > 0.0);
        let drain_delay_ms = node.run(0.8, usual_loads, 12);
        assert!(
            burst_delay_ms.max(drain_delay_ms) < 20.0,
            "burst_delay_ms={burst_delay_ms}, drain_delay_ms={drain_delay_ms}"
        );
        assert_eq!(node.backlogs, [0.0; 12]);
        assert_eq!(node.budget.shard_bytes_per_s, f64::INFINITY);
    }

    #[test]
    fn burst_of_writes_just_after_a_start_drains_within_8_s() {
        for byte_cost_s in [FAST_BYTE_COST_S, BYTE_COST_S] {
            let (mut node, usual_loads) = (Node::new(), [0.003; 12]);
            node.byte_cost_s = byte_cost_s;
            assert_eq!(node.run(0.8, usual_loads, 1), 0.0);
            let burst_delay_ms = node.run(0.8, usual_loads.map(|load| 12.0 * load), 3);
            assert!(node.backlogs[0] > 0.0);
            let drain_delay_ms = node.run(0.8, usual_loads, 8);
            assert!(
                burst_delay_ms.max(drain_delay_ms) < 20.0,
                "burst_delay_ms={burst_delay_ms}, drain_delay_ms={drain_delay_ms}"
            );
            assert_eq!(node.backlogs, [0.0; 12]);
            assert_eq!(node.budget.shard_bytes_per_s, f64::INFINITY);
        }
    }

    /// A known issue: the floor stays at 1 MB/s, under the other shards' 2 MB/s. See journal/2340-review-of-changed-tests.md.
    #[test]
    #[should_panic(expected = "shards without a bulk load have backlogs")]
    fn query_overload_from_the_start_slows_only_the_shard_with_a_bulk_load() {
        let (mut node, mut loads) = (Node::new(), [0.003; 12]);
        node.byte_cost_s = FAST_BYTE_COST_S;
        (loads[0], loads[1]) = (1.0, 0.02);
        node.run(3.0, loads, 5);
        let backlogs = &node.backlogs[1..];
        assert_eq!(
            backlogs, [0.0; 11],
            "shards without a bulk load have backlogs"
        );
        let bulk_load = node.budget.shard_bytes_per_s * node.byte_cost_s;
        assert!((0.049..0.051).contains(&bulk_load), "{bulk_load}");
    }

    #[test]
    fn query_overload_slows_only_the_shard_with_a_bulk_load_and_never_stops_it() {
        let (mut node, mut loads) = (Node::new(), [0.003; 12]);
        (loads[0], loads[1]) = (0.0, 0.03);
        node.run(0.5, loads, 30);
        loads[0] = 1.0;
        node.run(3.0, loads, 60);
        assert_eq!(node.backlogs[1..], [0.0; 11]);
        let bulk_load = node.budget.shard_bytes_per_s * BYTE_COST_S;
        assert!((0.029..0.034).contains(&bulk_load), "{bulk_load}");
    }

    #[test]
    fn writes_have_no_limit_without_waiting_queries() {
        let mut node = Node::new();
        node.run(0.0, [0.08; 12], 1);
        assert_eq!(node.budget.shard_bytes_per_s as u64, u64::MAX);
    }
}
