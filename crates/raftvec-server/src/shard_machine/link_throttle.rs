//! Delays writes while a shard has many unlinked vectors, which every query has to scan.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use raftvec_api::{Error, Result};
use raftvec_priority::has_missed_latency_target;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

use crate::scheduler::wait_queue::WaitQueue;

/// Unlinked vector values, of one byte each in the index, that a core scans in about 1 ms.
const UNLINKED_VALUE_LIMIT: u64 = 24 << 20;
/// The limit is this many times lower after a query has missed the latency target. Scanning the whole
/// limit takes several times as long as a graph search, which a busy node cannot afford.
const OVERLOAD_LIMIT_DIVISOR: u64 = 32;
/// For how long it is lower. A burst of writes would otherwise enlarge the backlog after each recovery.
const OVERLOAD_LIMIT_DURATION: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_DELAY: Duration = Duration::from_secs(2);
/// After this long without a write, the next one measures the backlog anew.
const IDLE_RESET_INTERVAL: Duration = Duration::from_secs(10);
/// The slowest replica never lowers the write rate below one vector per this interval.
const MAX_REPLICA_DELAY_PER_VECTOR: Duration = Duration::from_micros(200);
/// Tenants wait in separate queues, by hash, so that a bulk import does not delay the others.
const TENANT_QUEUE_COUNT: usize = 256;
/// A write of up to this many vectors need not wait until a large one has been admitted.
const MAX_EXEMPT_VECTOR_COUNT: u64 = 32;
/// Exempt writes are paid for by admitted ones, so they too stop when linking does.
const CREDIT_PER_EXEMPT_VECTOR: u64 = 8;
const MAX_CREDIT: u64 = 256 * CREDIT_PER_EXEMPT_VECTOR;

/// Returns the number of unlinked values from which a shard's backlog should take CPU from queries:
/// an eighth of the limit, or while the limit is lower, the half of it at which writes begin to wait.
pub fn get_urgent_value_count() -> u64 {
    match has_missed_latency_target(OVERLOAD_LIMIT_DURATION) {
        true => UNLINKED_VALUE_LIMIT / OVERLOAD_LIMIT_DIVISOR / 2,
        false => UNLINKED_VALUE_LIMIT / 8,
    }
}

/// The vectors that a write adds.
#[derive(Clone, Copy, Default)]
pub struct VectorLoad {
    pub vector_count: u64,
    pub max_dimension: u64,
    pub tenant_hash: u64,
}

/// Above the limit, admits a write once the backlog is below what it was at the previous
/// admission. Writes then continue at most of the linking rate while the backlog shrinks, even
/// when a whole index is being rebuilt.
pub struct LinkThrottle {
    threshold: Mutex<Option<Threshold>>,
    /// When the last write that waits for the slowest replica is admitted at the latest.
    replica_deadline: parking_lot::Mutex<Instant>,
    tenant_queues: Vec<WaitQueue>,
    /// Grows by one for each vector that is admitted without an exemption.
    credit: AtomicU64,
    /// The vectors of the [`AdmittedWrite`]s.
    admitted_count: AtomicU64,
    /// Returns whether the lower limit applies.
    is_overloaded: Box<dyn Fn() -> bool + Send + Sync>,
}

/// Counts a write's vectors as unlinked until it is dropped. All waiting writes would otherwise be
/// admitted before the first is applied, and a linearizable read would wait for all of them.
#[derive(Debug, Default)]
pub struct AdmittedWrite<'a>(Option<(&'a AtomicU64, u64)>);

impl Drop for AdmittedWrite<'_> {
    fn drop(&mut self) {
        if let Some((admitted_count, vector_count)) = self.0 {
            admitted_count.fetch_sub(vector_count, Relaxed);
        }
    }
}

impl Default for LinkThrottle {
    fn default() -> Self {
        Self {
            threshold: Mutex::default(),
            credit: 0.into(),
            admitted_count: 0.into(),
            is_overloaded: Box::new(|| has_missed_latency_target(OVERLOAD_LIMIT_DURATION)),
            replica_deadline: Instant::now().into(),
            tenant_queues: Vec::from_iter(
                (0..TENANT_QUEUE_COUNT).map(|_| WaitQueue::new(MAX_DELAY)),
            ),
        }
    }
}

struct Threshold {
    unlinked_count: u64,
    used_at: Instant,
}

impl LinkThrottle {
    /// Waits until `load` may be written. Refuses it if the local backlog delays it by [`MAX_DELAY`].
    ///
    /// `get_max_backlog_count` covers all replicas, and also counts dead slots that wait for a sweep.
    pub async fn admit_write(
        &self,
        load: VectorLoad,
        get_unlinked_count: impl Fn() -> u64,
        get_max_backlog_count: impl Fn() -> u64,
    ) -> Result<AdmittedWrite<'_>> {
        let Some(limit) = UNLINKED_VALUE_LIMIT.checked_div(load.max_dimension) else {
            return Ok(AdmittedWrite::default());
        };
        if self.try_exempt_write(load) {
            return Ok(AdmittedWrite::default());
        }
        let get_unlinked_count = || get_unlinked_count() + self.admitted_count.load(Relaxed);
        let get_local_limit = || self.scale_limit(limit);
        let write = if get_unlinked_count() + load.vector_count > get_local_limit() / 2 {
            self.wait_for_linking(load, get_local_limit, get_unlinked_count)
                .await?
        } else {
            // If the limit falls, the backlog must shrink from its size at that time.
            if let Ok(mut threshold) = self.threshold.try_lock() {
                *threshold = None;
            }
            self.count_write(load)
        };
        let is_replica_behind = || get_max_backlog_count() > limit;
        if is_replica_behind() {
            self.wait_for_replicas(load, is_replica_behind).await;
        }
        self.credit.update(Relaxed, Relaxed, |credit| {
            MAX_CREDIT.min(credit + load.vector_count)
        });
        Ok(write)
    }

    /// Returns whether a backlog of `unlinked_value_count` delays writes, or is about to.
    pub fn is_near_limit(&self, unlinked_value_count: u64) -> bool {
        unlinked_value_count >= self.scale_limit(UNLINKED_VALUE_LIMIT) / 8 * 7
    }

    fn scale_limit(&self, limit: u64) -> u64 {
        match (self.is_overloaded)() {
            true => limit / OVERLOAD_LIMIT_DIVISOR,
            false => limit,
        }
    }

    fn count_write(&self, load: VectorLoad) -> AdmittedWrite<'_> {
        self.admitted_count.fetch_add(load.vector_count, Relaxed);
        AdmittedWrite(Some((&self.admitted_count, load.vector_count)))
    }

    fn try_exempt_write(&self, load: VectorLoad) -> bool {
        let spend_credit =
            |credit: u64| credit.checked_sub(load.vector_count * CREDIT_PER_EXEMPT_VECTOR);
        load.vector_count <= MAX_EXEMPT_VECTOR_COUNT
            && self
                .credit
                .try_update(Relaxed, Relaxed, spend_credit)
                .is_ok()
    }

    /// A slow follower or save delays writes but never causes a refusal, because commits need neither.
    async fn wait_for_replicas(&self, load: VectorLoad, is_replica_behind: impl Fn() -> bool) {
        let deadline = {
            let (mut deadline, now) = (self.replica_deadline.lock(), Instant::now());
            let delay = MAX_REPLICA_DELAY_PER_VECTOR.mul_f64(load.vector_count as f64);
            *deadline = (now.max(*deadline) + delay).min(now + MAX_DELAY);
            *deadline
        };
        while Instant::now() + POLL_INTERVAL <= deadline {
            sleep(POLL_INTERVAL).await;
            if !is_replica_behind() {
                *self.replica_deadline.lock() = Instant::now();
                return;
            }
        }
    }

    async fn wait_for_linking(
        &self,
        load: VectorLoad,
        get_limit: impl Fn() -> u64,
        get_unlinked_count: impl Fn() -> u64,
    ) -> Result<AdmittedWrite<'_>> {
        let admission = async {
            let mut state = self.threshold.lock().await;
            state.take_if(|threshold| threshold.used_at.elapsed() > IDLE_RESET_INTERVAL);
            let used_at = Instant::now();
            let unlinked_count = state
                .as_ref()
                .map_or(u64::MAX, |threshold| threshold.unlinked_count);
            let threshold = state.insert(Threshold {
                unlinked_count,
                used_at,
            });
            while get_unlinked_count() > get_limit().max(threshold.unlinked_count) {
                sleep(POLL_INTERVAL).await;
            }
            threshold.unlinked_count = get_unlinked_count()
                .min(get_limit().max(threshold.unlinked_count))
                .saturating_sub(load.vector_count.div_ceil(4));
            self.count_write(load)
        };
        let queue = &self.tenant_queues[load.tenant_hash as usize % TENANT_QUEUE_COUNT];
        queue.wait_for(admission).await.ok_or_else(|| {
            Error::overloaded(format!(
                "the shard has {} vectors that wait for indexing",
                get_unlinked_count()
            ))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::atomic::AtomicBool;

    use raftvec_api::ErrorCode;

    use super::*;

    const LOAD: VectorLoad = VectorLoad {
        vector_count: 1_000,
        max_dimension: 128,
        tenant_hash: 0,
    };
    const LIMIT: u64 = UNLINKED_VALUE_LIMIT / 128;

    /// Ignores the late queries of other tests in this process.
    fn create_throttle() -> LinkThrottle {
        LinkThrottle {
            is_overloaded: Box::new(|| false),
            ..LinkThrottle::default()
        }
    }

    /// Writes as fast as possible for 20 s while 10,000 vectors are linked each second. Returns
    /// the vectors written and the final backlog.
    async fn simulate_writes(initial_backlog: u64) -> (u64, u64) {
        simulate_throttled_writes(create_throttle(), initial_backlog).await
    }

    async fn simulate_throttled_writes(throttle: LinkThrottle, initial_backlog: u64) -> (u64, u64) {
        let start = Instant::now();
        let written_count = Cell::new(0);
        let get_backlog = || {
            (initial_backlog + written_count.get())
                .saturating_sub(start.elapsed().as_millis() as u64 * 10)
        };
        while start.elapsed() < Duration::from_secs(20) {
            throttle.admit_write(LOAD, get_backlog, || 0).await.unwrap();
            written_count.set(written_count.get() + LOAD.vector_count);
        }
        (written_count.get(), get_backlog())
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_stops_at_the_limit() {
        let (_, backlog) = simulate_writes(0).await;
        assert!(backlog.abs_diff(LIMIT) <= LOAD.vector_count, "{backlog}");
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_stops_at_a_lower_limit_while_queries_miss_their_target() {
        let throttle = LinkThrottle {
            is_overloaded: Box::new(|| true),
            ..LinkThrottle::default()
        };
        let (written_count, backlog) = simulate_throttled_writes(throttle, 0).await;
        assert!(written_count >= 200_000, "written_count={written_count}");
        assert!(backlog <= 6_144 + LOAD.vector_count, "backlog={backlog}");
    }

    #[tokio::test(start_paused = true)]
    async fn each_overload_stops_the_growth_of_the_backlog_without_stopping_writes() {
        static IS_OVERLOADED: AtomicBool = AtomicBool::new(false);
        let throttle = LinkThrottle {
            is_overloaded: Box::new(|| IS_OVERLOADED.load(Relaxed)),
            ..LinkThrottle::default()
        };
        let is_admitted =
            async |backlog| throttle.admit_write(LOAD, || backlog, || 0).await.is_ok();
        for backlog in [10_000, 50_000] {
            IS_OVERLOADED.store(false, Relaxed);
            assert!(is_admitted(backlog).await);
            IS_OVERLOADED.store(true, Relaxed);
            assert!(is_admitted(backlog).await);
            assert!(!is_admitted(backlog).await);
            assert!(is_admitted(backlog - LOAD.vector_count).await);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn writes_continue_while_a_large_backlog_shrinks() {
        let (written_count, backlog) = simulate_writes(3_000_000).await;
        assert!(
            written_count > 150_000 && backlog < 2_970_000,
            "{written_count} {backlog}"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn writes_follow_a_slow_follower_down_to_the_minimum_rate() {
        for (links_per_ms, expected_count) in [(10, 200_000), (0, 100_000)] {
            let (throttle, start) = (create_throttle(), Instant::now());
            let mut written_count = 0;
            while start.elapsed() < Duration::from_secs(20) {
                let get_backlog =
                    || LIMIT + written_count - start.elapsed().as_millis() as u64 * links_per_ms;
                throttle.admit_write(LOAD, || 0, get_backlog).await.unwrap();
                written_count += LOAD.vector_count;
            }
            assert!(
                written_count.abs_diff(expected_count) <= 2 * LOAD.vector_count,
                "written_count={written_count}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_import_that_is_refused_does_not_delay_another_tenant() {
        let (throttle, start, written_count) = (create_throttle(), Instant::now(), Cell::new(0));
        let get_backlog = || LIMIT + written_count.get() - start.elapsed().as_millis() as u64 * 10;
        let write_vectors = async |load: VectorLoad| {
            let result = throttle.admit_write(load, get_backlog, || 0).await;
            result.map(|_| written_count.set(written_count.get() + load.vector_count))
        };
        let import = futures::future::join_all((0..100).map(|_| write_vectors(LOAD)));
        tokio::join!(import, async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(
                write_vectors(LOAD).await.unwrap_err().code(),
                ErrorCode::Overloaded
            );
            write_vectors(VectorLoad {
                vector_count: 1,
                tenant_hash: 1,
                ..LOAD
            })
            .await
            .unwrap();
            assert!(
                start.elapsed() < Duration::from_millis(1_300),
                "in simulated time"
            );
        });
    }

    #[tokio::test(start_paused = true)]
    async fn small_writes_skip_the_wait_until_their_credit_is_spent() {
        let throttle = create_throttle();
        throttle.admit_write(LOAD, || LIMIT, || 0).await.unwrap();
        let (load, start) = (
            VectorLoad {
                vector_count: 1,
                ..LOAD
            },
            Instant::now(),
        );
        let admit_small_write = || throttle.admit_write(load, || LIMIT + 1, || LIMIT + 1);
        for _ in 0..LOAD.vector_count / CREDIT_PER_EXEMPT_VECTOR {
            admit_small_write().await.unwrap();
        }
        assert_eq!(start.elapsed(), Duration::ZERO, "in simulated time");
        assert_eq!(
            admit_small_write().await.unwrap_err().code(),
            ErrorCode::Overloaded
        );
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_linking_refuses_vectors_but_not_deletes() {
        let throttle = create_throttle();
        throttle.admit_write(LOAD, || LIMIT, || 0).await.unwrap();
        for _ in 0..10 {
            let error = throttle
                .admit_write(LOAD, || LIMIT + 1, || 0)
                .await
                .unwrap_err();
            assert_eq!(error.code(), ErrorCode::Overloaded);
        }
        let deletion = throttle.admit_write(VectorLoad::default(), || LIMIT + 1, || 0);
        deletion.await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_writes_are_admitted_one_at_a_time() {
        let (throttle, start, written_count) = (create_throttle(), Instant::now(), Cell::new(0));
        let get_backlog = || LIMIT + written_count.get() - start.elapsed().as_millis() as u64 * 10;
        let write_vectors = async || {
            let _write = throttle.admit_write(LOAD, get_backlog, || 0).await.unwrap();
            let admission_time_ms = start.elapsed().as_millis();
            sleep(Duration::from_millis(20)).await;
            written_count.set(written_count.get() + LOAD.vector_count);
            admission_time_ms
        };
        let times_ms = futures::future::join_all((0..4).map(|_| write_vectors())).await;
        assert_eq!(times_ms, [0, 100, 200, 300], "in simulated time");
    }
}
