//! Decides whether the process has the memory for a request or for more data.
//!
//! Usage is measured, so every allocation counts without being declared. A [`Reservation`] covers
//! the time from a decision until the allocations that follow from it. That of a response lasts
//! until the response is sent, so unread responses count twice and cannot take all free memory.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{LazyLock, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::memory_meter::{MemoryMeter, MemorySample};

const SAMPLE_LIFETIME: Duration = Duration::from_millis(10);
/// A sample takes about as long as touching this much memory.
const MIN_RESAMPLED_BYTES: u64 = 256 << 10;
/// With a fifth of the limit, this is kept for restarts, compaction, indexing and requests.
const FIXED_HEADROOM_BYTES: u64 = 64 << 20;
/// Requests up to this size have a share of their own, so that large ones cannot displace them.
const MAX_SMALL_REQUEST_BYTES: u64 = 128 << 10;
/// Responses up to this size have a share of their own too. Those above
/// [`MAX_SMALL_REQUEST_BYTES`] get half of it.
const MAX_SMALL_RESPONSE_BYTES: u64 = 512 << 10;
/// A connection may always have this backlog, so stalled connections cannot block the others.
const GUARANTEED_BACKLOG_BYTES: u64 = 128 << 10;
/// Connections with a greater backlog get half of the memory for backlogs.
const MAX_SMALL_BACKLOG_BYTES: u64 = 1 << 20;
/// The buffers of an idle HTTP/2 connection.
const CONNECTION_BYTES: u64 = 96 << 10;
/// A port accepts this many connections at any usage.
const GUARANTEED_CONNECTION_COUNT: u64 = 256;
/// Open streams get at least this fraction of the limit. So do backlogs, and a port's connections.
const MIN_BUFFER_SHARE_DIVISOR: u64 = 32;
/// The default of the standard library and of tokio.
const THREAD_STACK_BYTES: u64 = 2 << 20;
/// Derived data leaves the rest of the growth limit to writes.
const DERIVED_DATA_PERCENT: u64 = 90;
/// More requests in progress would only wait longer.
const MAX_REQUEST_TOTAL_BYTES: u64 = 1 << 30;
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

    /// Returns the capacity for the buffers of streams, and that for the backlogs of connections.
    fn get_buffer_capacity(&self) -> u64 {
        self.get_loadable_bytes()
            .max(self.limit_bytes / MIN_BUFFER_SHARE_DIVISOR)
    }

    /// Returns whether half of the headroom is used too.
    pub fn is_exhausted(&self) -> bool {
        self.used_bytes > self.growth_limit_bytes.midpoint(self.limit_bytes)
    }

    /// Returns how much the builds of derived data may allocate.
    fn get_derived_data_bytes(&self) -> u64 {
        (self.growth_limit_bytes / 100 * DERIVED_DATA_PERCENT).saturating_sub(self.used_bytes)
    }

    /// Returns what remains for large requests.
    fn get_remaining_bytes(&self) -> u64 {
        (self.limit_bytes - get_small_request_share(self.limit_bytes))
            .saturating_sub(self.used_bytes)
    }
}

fn get_small_request_share(limit_bytes: u64) -> u64 {
    (limit_bytes / 16).min(MAX_REQUEST_TOTAL_BYTES / 2)
}

/// Why a reservation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryRefusal {
    /// It may succeed once other reservations end.
    Busy,
    /// It would fail without the other reservations too.
    Full {
        /// The most that could be reserved.
        available_bytes: u64,
    },
}

impl std::fmt::Display for MemoryRefusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Busy => write!(
                formatter,
                "the node's memory is reserved for other requests in progress"
            ),
            Self::Full { available_bytes } => write!(
                formatter,
                "the request or its response needs more than the {available_bytes} bytes of memory that the node has left; retry later, or in smaller parts"
            ),
        }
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
    /// That of the last sample, so that a small request takes no lock.
    limit_bytes: AtomicU64,
    small_request_bytes: AtomicU64,
    small_response_bytes: AtomicU64,
    large_request_bytes: AtomicU64,
    /// [`MAX_REQUEST_TOTAL_BYTES`] does not apply, because clients decide how long responses last.
    /// It includes [`Self::reserve_elements`].
    large_response_bytes: AtomicU64,
    /// Serializes additions to `large_request_bytes` and `large_response_bytes`, which share memory.
    large_reservation_lock: Mutex<()>,
    growth_bytes: AtomicU64,
    /// Separate from `growth_bytes`, because the reports of peers already exclude their restores.
    restore_bytes: AtomicU64,
    /// It reduces no other capacity, because most streams are idle and never use their part.
    stream_bytes: AtomicU64,
    /// It can exceed its capacity, and like `stream_bytes` it reduces no other.
    backlog_bytes: AtomicU64,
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
            small_request_bytes: 0.into(),
            small_response_bytes: 0.into(),
            large_request_bytes: 0.into(),
            large_response_bytes: 0.into(),
            large_reservation_lock: Mutex::new(()),
            growth_bytes: 0.into(),
            restore_bytes: 0.into(),
            stream_bytes: 0.into(),
            backlog_bytes: 0.into(),
        }
    }

    /// Returns a measurement that is at most 10 ms old.
    pub fn get_status(&self) -> MemoryStatus {
        self.measure_status(0)
    }

    /// Returns the sum of the reservations for data that is about to be added.
    pub fn get_reserved_growth_bytes(&self) -> u64 {
        self.growth_bytes.load(Relaxed) + self.restore_bytes.load(Relaxed)
    }

    /// Returns how much data the process may add after the reserved data.
    pub fn get_unreserved_bytes(&self) -> u64 {
        let available_bytes = self.get_status().get_available_bytes();
        available_bytes.saturating_sub(self.get_reserved_growth_bytes())
    }

    /// Returns the sum of all reservations. It does not allocate.
    pub fn get_reserved_bytes(&self) -> u64 {
        let totals = [
            &self.small_request_bytes,
            &self.small_response_bytes,
            &self.large_request_bytes,
            &self.large_response_bytes,
            &self.growth_bytes,
            &self.restore_bytes,
            &self.stream_bytes,
            &self.backlog_bytes,
        ];
        totals.iter().map(|total| total.load(Relaxed)).sum()
    }

    /// Reserves memory for the response to a read. It always succeeds in a process without a limit.
    pub fn reserve_response(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let share = get_small_request_share(limit_bytes) / 2;
        let capacity = match byte_count {
            _ if limit_bytes == UNLIMITED.limit_bytes => u64::MAX,
            ..=MAX_SMALL_REQUEST_BYTES => share,
            _ if byte_count <= MAX_SMALL_RESPONSE_BYTES => share / 2,
            _ => 0,
        };
        reserve_bytes(&self.small_response_bytes, byte_count, capacity, 0).or_else(|_| {
            self.reserve_remaining_memory(&self.large_response_bytes, byte_count, u64::MAX, 0)
        })
    }

    /// Reserves `byte_count` for the copies of a request for `destination_count` shards or tenants.
    /// Small copies get up to half of the share of small requests, which unread responses cannot
    /// take. It always succeeds in a process without a limit.
    pub fn reserve_copies(
        &self,
        byte_count: u64,
        destination_count: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = match byte_count / destination_count.max(1) {
            ..=MAX_SMALL_REQUEST_BYTES => {
                get_small_request_share(self.limit_bytes.load(Relaxed)) / 2
            }
            _ => 0,
        };
        reserve_bytes(&self.small_request_bytes, byte_count, capacity, 0)
            .or_else(|_| self.reserve_response(byte_count))
    }

    /// Reserves the buffers of a long-lived stream. All streams together get
    /// [`MemoryStatus::get_loadable_bytes`], or a 32nd of the limit if that is more.
    pub fn reserve_stream(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = self.get_status().get_buffer_capacity();
        reserve_bytes(&self.stream_bytes, byte_count, capacity, 0)
    }

    /// Counts `byte_count` of a connection's backlog: its waiting requests and unsent responses.
    pub fn charge_backlog(&self, byte_count: u64) -> Reservation<'_> {
        let total = &self.backlog_bytes;
        total.fetch_add(byte_count, Relaxed);
        Reservation { total, byte_count }
    }

    /// Returns whether a connection for which [`Self::charge_backlog`] has counted
    /// `connection_bytes` may continue. All backlogs together get as much as the streams do.
    pub fn has_memory_for_backlog(&self, connection_bytes: u64) -> bool {
        let weighted_bytes = match connection_bytes {
            ..=GUARANTEED_BACKLOG_BYTES => return true,
            _ if connection_bytes <= MAX_SMALL_BACKLOG_BYTES => self.backlog_bytes.load(Relaxed),
            _ => 2 * self.backlog_bytes.load(Relaxed),
        };
        // The first comparison takes no lock.
        weighted_bytes <= self.limit_bytes.load(Relaxed) / MIN_BUFFER_SHARE_DIVISOR
            || weighted_bytes <= self.get_status().get_buffer_capacity()
    }

    /// Returns how many connections a port accepts and keeps at any usage. Further ones are excess.
    pub fn get_guaranteed_connection_count(&self) -> u64 {
        let share = self.limit_bytes.load(Relaxed) / MIN_BUFFER_SHARE_DIVISOR;
        GUARANTEED_CONNECTION_COUNT.max(share / CONNECTION_BYTES)
    }

    /// Returns whether a port that has `connection_count` connections may accept another.
    pub fn has_memory_for_connection(&self, connection_count: u64) -> bool {
        connection_count < self.get_guaranteed_connection_count()
            || !self.measure_status(CONNECTION_BYTES).is_exhausted()
    }

    /// Returns whether excess connections may stay open, which requires a free quarter of the
    /// headroom. Once the memory is exhausted, each call counts toward a new measurement.
    pub fn has_memory_for_excess_connections(&self) -> bool {
        if !self.get_status().is_exhausted() {
            return true;
        }
        let status = self.measure_status(CONNECTION_BYTES);
        let headroom_bytes = status.limit_bytes - status.growth_limit_bytes;
        status.used_bytes <= status.limit_bytes - headroom_bytes / 4
    }

    /// Returns whether an optional thread may start. `RLIMIT_DATA` and `RLIMIT_AS` count its whole
    /// stack at once, so a positive result is from a new measurement.
    pub fn has_memory_for_thread(&self) -> bool {
        [0, THREAD_STACK_BYTES].into_iter().all(|requested_bytes| {
            self.measure_status(requested_bytes).get_loadable_bytes() >= THREAD_STACK_BYTES
        })
    }

    /// Reserves memory for a request in progress.
    pub fn reserve_request(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        if byte_count <= MAX_SMALL_REQUEST_BYTES {
            let share = get_small_request_share(self.limit_bytes.load(Relaxed));
            let share = share.max(MAX_SMALL_REQUEST_BYTES);
            return reserve_bytes(&self.small_request_bytes, byte_count, share, 0);
        }
        self.reserve_large_request(byte_count, 0)
    }

    /// Reserves memory for the parsed elements of a request whose body has a reservation. The total
    /// of large requests does not apply, because a request that exceeds it could never run.
    pub fn reserve_elements(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        if byte_count <= MAX_SMALL_REQUEST_BYTES {
            return self.reserve_request(byte_count);
        }
        self.reserve_remaining_memory(&self.large_response_bytes, byte_count, u64::MAX, 0)
    }

    /// Grows a reservation of [`Self::reserve_request`] to at least `byte_count`.
    pub fn extend_request<'a>(
        &'a self,
        reservation: &mut Reservation<'a>,
        byte_count: u64,
    ) -> Result<(), MemoryRefusal> {
        let held_bytes = reservation.byte_count;
        if byte_count <= held_bytes {
            return Ok(());
        }
        if held_bytes <= MAX_SMALL_REQUEST_BYTES {
            *reservation = self.reserve_request(byte_count)?;
            return Ok(());
        }
        let mut addition = self.reserve_large_request(byte_count - held_bytes, held_bytes)?;
        reservation.byte_count += std::mem::take(&mut addition.byte_count);
        Ok(())
    }

    /// Reserves memory for data that a write adds. Other nodes that will store the data too can add
    /// `peer_available_bytes`.
    pub fn reserve_growth(
        &self,
        byte_count: u64,
        peer_available_bytes: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = self.measure_status(byte_count).get_available_bytes();
        self.reserve_data(byte_count, available_bytes, peer_available_bytes)
    }

    /// Reserves memory for a snapshot that a restore will load. Each voter reserves its own.
    pub fn reserve_restore(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = self.measure_status(byte_count).get_available_bytes();
        let reservation = reserve_bytes(&self.restore_bytes, byte_count, available_bytes, 0)?;
        if self.get_reserved_growth_bytes() > available_bytes {
            return Err(MemoryRefusal::Busy);
        }
        Ok(reservation)
    }

    /// Reserves memory to build data that queries can do without.
    pub fn reserve_derived_data(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = self.measure_status(byte_count).get_derived_data_bytes();
        self.reserve_data(byte_count, capacity, u64::MAX)
    }

    /// Reserves a part of [`MemoryStatus::get_loadable_bytes`].
    pub fn reserve_load(&self, byte_count: u64) -> Result<Reservation<'_>, MemoryRefusal> {
        let capacity = self.measure_status(byte_count).get_loadable_bytes();
        self.reserve_data(byte_count, capacity, u64::MAX)
    }

    fn reserve_data(
        &self,
        byte_count: u64,
        capacity: u64,
        peer_available_bytes: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        let available_bytes = capacity.min(peer_available_bytes);
        if byte_count > available_bytes {
            return Err(MemoryRefusal::Full { available_bytes });
        }
        let capacity = capacity.saturating_sub(self.restore_bytes.load(Relaxed));
        reserve_bytes(
            &self.growth_bytes,
            byte_count,
            capacity.min(peer_available_bytes),
            0,
        )
        .map_err(|_| MemoryRefusal::Busy)
    }

    fn reserve_large_request(
        &self,
        byte_count: u64,
        held_bytes: u64,
    ) -> Result<Reservation<'_>, MemoryRefusal> {
        // A request that exceeds the total by itself runs alone.
        let max_total_bytes = MAX_REQUEST_TOTAL_BYTES.max(held_bytes + byte_count);
        let total = &self.large_request_bytes;
        self.reserve_remaining_memory(total, byte_count, max_total_bytes, held_bytes)
    }

    /// `total` is `large_request_bytes` or `large_response_bytes`.
    fn reserve_remaining_memory<'a>(
        &self,
        total: &'a AtomicU64,
        byte_count: u64,
        max_total_bytes: u64,
        held_bytes: u64,
    ) -> Result<Reservation<'a>, MemoryRefusal> {
        let status = self.measure_status(byte_count);
        let growth_bytes = self
            .get_reserved_growth_bytes()
            .min(status.get_available_bytes());
        let remaining_bytes = status.get_remaining_bytes().saturating_sub(growth_bytes);
        let capacity = remaining_bytes.min(max_total_bytes);
        let _guard = self.large_reservation_lock.lock();
        let reservation = reserve_bytes(total, byte_count, capacity, held_bytes)?;
        let reserved_bytes =
            self.large_request_bytes.load(Relaxed) + self.large_response_bytes.load(Relaxed);
        if reserved_bytes > remaining_bytes {
            return Err(MemoryRefusal::Busy);
        }
        Ok(reservation)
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
        }
        MemoryStatus::new(sampler.sample)
    }
}

/// `held_bytes` of `total` belong to the caller.
fn reserve_bytes(
    total: &AtomicU64,
    byte_count: u64,
    capacity: u64,
    held_bytes: u64,
) -> Result<Reservation<'_>, MemoryRefusal> {
    if held_bytes + byte_count > capacity {
        return Err(MemoryRefusal::Full {
            available_bytes: capacity,
        });
    }
    let add_bytes = |total: u64| total.checked_add(byte_count).filter(|&sum| sum <= capacity);
    match total.try_update(Relaxed, Relaxed, add_bytes) {
        Ok(_) => Ok(Reservation { total, byte_count }),
        Err(_) => Err(MemoryRefusal::Busy),
    }
}

/// Memory that is promised to one operation until this is dropped.
#[must_use]
#[derive(Debug)]
pub struct Reservation<'a> {
    total: &'a AtomicU64,
    byte_count: u64,
}

impl Reservation<'_> {
    /// Returns the size of the reservation.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    /// Moves up to `byte_count` to a new reservation.
    pub fn split_off(&mut self, byte_count: u64) -> Self {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        Self {
            total: self.total,
            byte_count,
        }
    }

    /// Releases what exceeds `byte_count`.
    pub fn shrink_to(&mut self, byte_count: u64) {
        let released_bytes = self.byte_count.saturating_sub(byte_count);
        self.byte_count -= released_bytes;
        self.total.fetch_sub(released_bytes, Relaxed);
    }
}

/// Returns `bytes` with an owner that keeps `guard`, such as a [`Reservation`], until the last clone
/// or slice is dropped.
pub fn attach_guard(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct GuardedBytes<G> {
        bytes: Bytes,
        _guard: G,
    }
    impl<G> AsRef<[u8]> for GuardedBytes<G> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(GuardedBytes {
        bytes,
        _guard: guard,
    })
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.total.fetch_sub(self.byte_count, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::MemoryRefusal::{Busy, Full};
    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_budget(used_mib: u64, limit_mib: u64) -> MemoryBudget {
        MemoryBudget::new(move || {
            Some(MemorySample {
                used_bytes: used_mib * MIB,
                limit_bytes: limit_mib * MIB,
            })
        })
    }

    #[test]
    fn growth_stops_at_the_headroom_or_at_the_fullest_peer() {
        let budget = create_budget(500, 800);
        assert_eq!(budget.get_status().growth_limit_bytes, 576 * MIB);
        let reserve = |mib, peer_mib| budget.reserve_growth(mib * MIB, peer_mib * MIB);
        let create_refusal = |mib| Full {
            available_bytes: mib * MIB,
        };
        assert_eq!(reserve(77, 1_000).unwrap_err(), create_refusal(76));
        assert_eq!(reserve(11, 10).unwrap_err(), create_refusal(10));
        let reservation = reserve(76, 1_000).unwrap();
        assert_eq!(reserve(1, 1_000).unwrap_err(), Busy);
        drop(reservation);
        assert!(reserve(1, 1_000).is_ok());
    }

    #[test]
    fn requests_use_the_headroom_and_large_ones_leave_a_share_to_small_ones() {
        let budget = create_budget(600, 800);
        assert!(budget.get_status().is_full());
        let mut large = budget.reserve_request(1).unwrap();
        budget.extend_request(&mut large, 100 * MIB).unwrap();
        budget.extend_request(&mut large, 150 * MIB).unwrap();
        let refusal = budget.extend_request(&mut large, 151 * MIB);
        assert_eq!(
            refusal,
            Err(Full {
                available_bytes: 150 * MIB
            })
        );
        assert_eq!(budget.reserve_request(MIB).unwrap_err(), Busy);
        let small = std::iter::from_fn(|| budget.reserve_request(MAX_SMALL_REQUEST_BYTES).ok());
        assert_eq!(Vec::from_iter(small).len(), 400);
        drop(large);
        assert!(budget.reserve_request(150 * MIB).is_ok());
    }

    #[test]
    fn responses_of_any_size_are_bounded_and_small_ones_are_admitted_above_the_limit() {
        let count_responses = |budget: MemoryBudget, byte_count| {
            Vec::from_iter(std::iter::from_fn(|| {
                budget.reserve_response(byte_count).ok()
            }))
            .len()
        };
        assert_eq!(count_responses(create_budget(900, 800), MIB / 8), 200);
        assert_eq!(count_responses(create_budget(900, 800), MIB / 2), 25);
        assert_eq!(count_responses(create_budget(900, 800), MIB), 0);
        assert_eq!(count_responses(create_budget(700, 800), MIB / 2), 125);
    }

    #[test]
    fn responses_share_the_memory_with_requests_but_not_the_request_total() {
        let budget = create_budget(0, 8_192);
        let responses = Vec::from_iter((0..2_000).map_while(|_| budget.reserve_response(MIB).ok()));
        let request = budget.reserve_request(MAX_REQUEST_TOTAL_BYTES).unwrap();
        assert_eq!(responses.len(), 2_000);
        assert_eq!(budget.reserve_request(MIB).unwrap_err(), Busy);
        assert_eq!(budget.reserve_response(5_680 * MIB).unwrap_err(), Busy);
        drop(request);
        let _response = budget.reserve_response(5_680 * MIB).unwrap();
        assert_eq!(budget.reserve_request(MIB).unwrap_err(), Busy);
    }

    #[test]
    fn elements_may_exceed_the_request_total_but_not_the_memory() {
        let budget = create_budget(0, 8_192);
        let _body = budget.reserve_request(256 * MIB).unwrap();
        let _elements = budget.reserve_elements(4_096 * MIB).unwrap();
        let _filter = budget.reserve_request(MIB).unwrap();
        assert_eq!(budget.get_reserved_bytes(), 4_353 * MIB);
        assert_eq!(budget.reserve_elements(4_096 * MIB).unwrap_err(), Busy);
    }

    #[test]
    fn restore_shares_the_growth_limit_and_does_not_count_against_peers() {
        let budget = create_budget(500, 800);
        let mut restore = budget.reserve_restore(60 * MIB).unwrap();
        assert_eq!(budget.reserve_restore(17 * MIB).unwrap_err(), Busy);
        assert_eq!(budget.reserve_growth(17 * MIB, u64::MAX).unwrap_err(), Busy);
        let _write = budget.reserve_growth(16 * MIB, 16 * MIB).unwrap();
        assert_eq!(budget.reserve_restore(MIB).unwrap_err(), Busy);
        drop(restore.split_off(10 * MIB));
        assert_eq!(budget.get_unreserved_bytes(), 10 * MIB);
    }

    #[test]
    fn small_copies_are_admitted_above_the_limit_and_leave_a_share_to_requests() {
        let budget = create_budget(900, 800);
        assert!(budget.reserve_copies(MIB, 2).is_err());
        let copies = Vec::from_iter(std::iter::from_fn(|| budget.reserve_copies(MIB, 64).ok()));
        assert_eq!(copies.len(), 25);
        assert!(budget.reserve_request(MAX_SMALL_REQUEST_BYTES).is_ok());
        assert!(budget.reserve_response(MAX_SMALL_RESPONSE_BYTES).is_ok());
    }

    #[test]
    fn streams_get_the_loadable_memory_or_a_minimum_share() {
        for (used_mib, expected_count) in [(100, 532), (576, 56), (900, 25)] {
            let budget = create_budget(used_mib, 800);
            let streams = Vec::from_iter(std::iter::from_fn(|| budget.reserve_stream(MIB).ok()));
            assert_eq!(streams.len(), expected_count);
        }
    }

    #[test]
    fn large_backlogs_are_refused_first_and_the_smallest_never() {
        let budget = create_budget(576, 800);
        for (total_mib, expected) in [
            (28, [true, true, true]),
            (29, [true, true, false]),
            (57, [true, false, false]),
        ] {
            let _charge = budget.charge_backlog(total_mib * MIB);
            let results = [MIB / 8, MIB, 2 * MIB].map(|bytes| budget.has_memory_for_backlog(bytes));
            assert_eq!(results, expected, "total_mib={total_mib}");
        }
    }

    #[test]
    fn connections_get_half_of_the_headroom_or_a_minimum_share() {
        assert!(create_budget(688, 800).has_memory_for_connection(100_000));
        assert!(create_budget(689, 800).has_memory_for_connection(265));
        assert!(!create_budget(689, 800).has_memory_for_connection(266));
        assert!(create_budget(300, 256).has_memory_for_connection(255));
    }

    #[test]
    fn excess_connections_leave_a_quarter_of_the_headroom() {
        assert!(create_budget(0, 800).has_memory_for_excess_connections());
        assert!(create_budget(744, 800).has_memory_for_excess_connections());
        assert!(!create_budget(745, 800).has_memory_for_excess_connections());
    }

    #[test]
    fn threads_get_a_quarter_of_the_headroom() {
        assert!(create_budget(630, 800).has_memory_for_thread());
        assert!(!create_budget(631, 800).has_memory_for_thread());
    }

    #[test]
    fn derived_data_leaves_memory_to_writes() {
        let budget = create_budget(500, 800);
        assert!(budget.reserve_derived_data(19 * MIB).is_err());
        let _reservation = budget.reserve_derived_data(18 * MIB).unwrap();
        assert!(budget.reserve_growth(58 * MIB, u64::MAX).is_ok());
    }

    #[test]
    fn small_request_is_admitted_above_the_limit() {
        assert!(create_budget(900, 800).reserve_request(4 << 10).is_ok());
    }
}
