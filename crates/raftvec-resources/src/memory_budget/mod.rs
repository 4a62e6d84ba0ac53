//! Decides whether the process has the memory for a request, for more data or for a connection.
//!
//! Usage is measured, so every allocation counts without being declared. A [`Reservation`] in one of
//! three pools covers the time from a decision until the allocations that follow from it.

mod connection_pool;
mod data_pool;
mod request_pool;
mod reservation;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use self::connection_pool::ConnectionPool;
use self::data_pool::DataPool;
pub use self::request_pool::MAX_SMALL_REQUEST_BYTES;
use self::request_pool::RequestPool;
pub use self::reservation::{MemoryRefusal, Reservation, ReservedTotal, attach_guard};
use crate::memory_meter::{MemoryMeter, MemorySample};

const SAMPLE_LIFETIME: Duration = Duration::from_millis(10);
/// A sample takes about as long as touching this much memory.
const MIN_RESAMPLED_BYTES: u64 = 256 << 10;
/// With a fifth of the limit, this is kept for restarts, compaction, indexing and requests.
const FIXED_HEADROOM_BYTES: u64 = 64 << 20;
/// The default of the standard library and of tokio.
const THREAD_STACK_BYTES: u64 = 2 << 20;
const UNLIMITED: MemorySample = MemorySample {
    used_bytes: 0,
    limit_bytes: u64::MAX,
};

static PROCESS_BUDGET: OnceLock<MemoryBudget> = OnceLock::new();
static UNLIMITED_BUDGET: LazyLock<MemoryBudget> = LazyLock::new(|| MemoryBudget::new(|| None));

/// Makes [`get_memory_budget`] follow the lowest of `limit_bytes`, the cgroups, the resource limits
/// and the machine's memory. Only the first call has an effect.
pub fn enable_memory_budget(limit_bytes: Option<u64>) {
    PROCESS_BUDGET.get_or_init(|| {
        let mut meter = MemoryMeter::new(limit_bytes);
        MemoryBudget::new(move || meter.take_sample())
    });
}

/// Returns the budget of the process, which is unlimited before [`enable_memory_budget`].
pub fn get_memory_budget() -> &'static MemoryBudget {
    PROCESS_BUDGET.get().unwrap_or_else(|| &UNLIMITED_BUDGET)
}

/// The state of a [`MemoryBudget`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryStatus {
    /// Memory that the kernel cannot reclaim.
    pub used_bytes: u64,
    /// The usage at which the process would be killed, or the configured limit if that is less.
    pub limit_bytes: u64,
    /// The usage at which writes that add data are refused.
    pub growth_limit_bytes: u64,
}

impl MemoryStatus {
    fn new(sample: MemorySample) -> Self {
        let limit_bytes = sample.limit_bytes;
        let headroom_bytes = (limit_bytes / 5 + FIXED_HEADROOM_BYTES).min(limit_bytes / 2);
        Self {
            used_bytes: sample.used_bytes,
            limit_bytes,
            growth_limit_bytes: limit_bytes - headroom_bytes,
        }
    }

    /// Returns how much data the process may add.
    pub fn get_available_bytes(&self) -> u64 {
        self.growth_limit_bytes.saturating_sub(self.used_bytes)
    }

    /// Returns whether the process is within a hundredth of its growth limit. Writes are refused
    /// before they would cross it, so the usage need never reach it.
    pub fn is_full(&self) -> bool {
        self.get_available_bytes() < self.growth_limit_bytes / 100
    }

    /// Returns how much of a snapshot may be loaded although it could stay on the disk. It includes
    /// a quarter of the headroom, so that a full node restarts with all that it had in memory.
    pub fn get_loadable_bytes(&self) -> u64 {
        let headroom_bytes = self.limit_bytes - self.growth_limit_bytes;
        (self.growth_limit_bytes + headroom_bytes / 4).saturating_sub(self.used_bytes)
    }

    /// Returns whether half of the headroom is used too.
    pub fn is_exhausted(&self) -> bool {
        self.used_bytes > self.growth_limit_bytes.midpoint(self.limit_bytes)
    }
}

struct Sampler {
    measure: Box<dyn FnMut() -> Option<MemorySample> + Send>,
    sample: MemorySample,
    time: Instant,
    /// Requested since `time`. The reservations may have ended, and `sample` lacks their allocations.
    requested_bytes: u64,
}

/// The memory of a process.
pub struct MemoryBudget {
    sampler: Mutex<Sampler>,
    /// The limit of the last sample, so that a small request takes no lock.
    limit_bytes: AtomicU64,
    /// [`MemoryStatus::get_available_bytes`] of the last sample.
    available_bytes: AtomicU64,
    requests: RequestPool,
    data: DataPool,
    connections: ConnectionPool,
}

impl MemoryBudget {
    fn new(mut measure: impl FnMut() -> Option<MemorySample> + Send + 'static) -> Self {
        let sample = measure().unwrap_or(UNLIMITED);
        Self {
            sampler: Mutex::new(Sampler {
                measure: Box::new(measure),
                sample,
                time: Instant::now(),
                requested_bytes: 0,
            }),
            limit_bytes: sample.limit_bytes.into(),
            available_bytes: MemoryStatus::new(sample).get_available_bytes().into(),
            requests: RequestPool::default(),
            data: DataPool::default(),
            connections: ConnectionPool::default(),
        }
    }

    /// Returns a measurement that is at most 10 ms old.
    pub fn get_status(&self) -> MemoryStatus {
        self.measure_status(0)
    }

    /// Returns a new measurement.
    pub fn sample_status(&self) -> MemoryStatus {
        self.measure_status(MIN_RESAMPLED_BYTES)
    }

    /// Returns the sum of all reservations. It does not allocate.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.requests.get_reserved_bytes()
            + self.get_reserved_growth_bytes()
            + self.connections.get_reserved_bytes()
    }

    /// Returns whether an optional thread may start. `RLIMIT_DATA` and `RLIMIT_AS` count its whole
    /// stack at once, so a positive result is from a new measurement.
    pub fn has_memory_for_thread(&self) -> bool {
        [0, THREAD_STACK_BYTES].into_iter().all(|requested_bytes| {
            self.measure_status(requested_bytes).get_loadable_bytes() >= THREAD_STACK_BYTES
        })
    }

    fn measure_status(&self, requested_bytes: u64) -> MemoryStatus {
        let mut sampler = self.sampler.lock();
        sampler.requested_bytes = sampler.requested_bytes.saturating_add(requested_bytes);
        if sampler.requested_bytes >= MIN_RESAMPLED_BYTES
            || sampler.time.elapsed() >= SAMPLE_LIFETIME
        {
            sampler.sample = (sampler.measure)().unwrap_or(sampler.sample);
            sampler.time = Instant::now();
            sampler.requested_bytes = 0;
            self.limit_bytes.store(sampler.sample.limit_bytes, Relaxed);
            let available_bytes = MemoryStatus::new(sampler.sample).get_available_bytes();
            self.available_bytes.store(available_bytes, Relaxed);
        }
        MemoryStatus::new(sampler.sample)
    }
}
