//! Limits the running query threads to the cores that no background thread has reserved.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{ThreadId, current};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use raftvec_resources::get_core_count;

/// A thread that blocks on a disk or a lock keeps its core for at most this long. It covers two
/// scheduler ticks, for which a runtime thread may preempt it.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(8);

pub(crate) static QUERY_GATE: LazyLock<QueryGate> =
    LazyLock::new(|| QueryGate::new(get_core_count(), RESERVATION_TIMEOUT));

/// Permission to run one job on a blocking query thread, until it is dropped.
#[must_use]
pub struct QueryPermit<'a>(&'a QueryGate);

impl QueryPermit<'_> {
    /// Waits while background threads that are below their share need the remaining cores.
    pub fn acquire() -> Self {
        QUERY_GATE.acquire_permit()
    }

    /// Ends a job that has used `cpu_time`.
    pub fn finish_job(self, cpu_time: Duration) {
        (self.0.cpu_nanoseconds).fetch_add(cpu_time.as_nanos() as u64, Relaxed);
    }
}

impl Drop for QueryPermit<'_> {
    fn drop(&mut self) {
        self.0.state.lock().permit_count -= 1;
        self.0.core_released.notify_one();
    }
}

pub(crate) struct QueryGate {
    core_count: usize,
    reservation_timeout: Duration,
    state: Mutex<State>,
    core_released: Condvar,
    /// Of all finished jobs.
    cpu_nanoseconds: AtomicU64,
}

#[derive(Default)]
struct State {
    permit_count: usize,
    /// Each thread's expiry time, in ascending order.
    reservations: Vec<(ThreadId, Instant)>,
}

impl QueryGate {
    fn new(core_count: usize, reservation_timeout: Duration) -> Self {
        Self {
            core_count,
            reservation_timeout,
            state: Mutex::default(),
            core_released: Condvar::new(),
            cpu_nanoseconds: 0.into(),
        }
    }

    fn acquire_permit(&self) -> QueryPermit<'_> {
        let mut state = self.state.lock();
        while let Some(expiry_time) = self.find_retry_time(&mut state) {
            self.core_released.wait_until(&mut state, expiry_time);
        }
        state.permit_count += 1;
        QueryPermit(self)
    }

    /// Returns `None` if another job may start.
    fn find_retry_time(&self, state: &mut State) -> Option<Instant> {
        let reservations = &mut state.reservations;
        reservations.retain(|&(_, expiry_time)| expiry_time > Instant::now());
        let &(_, expiry_time) = reservations.first()?;
        (state.permit_count + reservations.len() >= self.core_count).then_some(expiry_time)
    }

    /// Starts or renews the calling thread's reservation.
    pub fn reserve_core(&self) {
        let thread_id = current().id();
        let reservations = &mut self.state.lock().reservations;
        reservations.retain(|&(id, _)| id != thread_id);
        reservations.push((thread_id, Instant::now() + self.reservation_timeout));
    }

    pub fn release_core(&self) {
        let thread_id = current().id();
        (self.state.lock().reservations).retain(|&(id, _)| id != thread_id);
        self.core_released.notify_all();
    }

    pub fn get_cpu_time_per_core(&self) -> Duration {
        Duration::from_nanos(self.cpu_nanoseconds.load(Relaxed) / self.core_count as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_open(gate: &QueryGate) -> bool {
        gate.find_retry_time(&mut gate.state.lock()).is_none()
    }

    #[test]
    fn reservation_limits_the_jobs_to_the_other_cores() {
        let gate = QueryGate::new(2, Duration::from_hours(1));
        let mut permits = Vec::from_iter((0..16).map(|_| gate.acquire_permit()));
        gate.reserve_core();
        gate.reserve_core();
        permits.truncate(1);
        assert!(!is_open(&gate));
        permits.remove(0).finish_job(Duration::from_millis(6));
        assert!(is_open(&gate));
        assert_eq!(gate.get_cpu_time_per_core(), Duration::from_millis(3));
    }

    #[test]
    fn waiting_job_starts_when_the_reservation_is_released_or_expires() {
        let gate = QueryGate::new(1, Duration::from_hours(1));
        gate.reserve_core();
        std::thread::scope(|scope| {
            scope.spawn(|| drop(gate.acquire_permit()));
            assert!(!is_open(&gate));
            gate.release_core();
        });
        let gate = QueryGate::new(1, RESERVATION_TIMEOUT);
        gate.reserve_core();
        let _permit = gate.acquire_permit();
        assert!(gate.state.lock().reservations.is_empty());
    }
}
