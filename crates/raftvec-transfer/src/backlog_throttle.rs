//! Limits a donor to the rate at which its queries are rarely late.
//!
//! Thread priorities cannot do that, because much of the cost of sending is the kernel's or the
//! hypervisor's. Journal 130 compares this with pausing while queries wait.
//!
//! Queries that are late although the donor sends next to nothing overload it by themselves, and the
//! returning replica is what ends that. The limit is then suspended (journal 140), except for
//! optional copies, which replace no missing voter.

use std::time::Duration;

use raftvec_priority::LateQueries;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// Sending at this rate costs too little to delay a query.
const MIN_BYTES_PER_S: f64 = 10e6;
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// A queue that the transfer caused is gone after this time at the least rate.
const OVERLOAD_TEST_DURATION: Duration = Duration::from_secs(2);
/// The time without a limit between two such tests. The transfer threads then get the share of the
/// cores that their priority gives them.
const SUSPENSION_DURATION: Duration = Duration::from_secs(8);
/// After this time without a response, the next transfer starts with the initial limit.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);
const DECREASE_FACTOR: f64 = 0.7;
/// A decrease starts from the mean rate, but from at least half of the limit or this rate, whichever
/// is lower. One late query at the slow start of a transfer would otherwise delay it by seconds.
const FIRST_DECREASE_BYTES_PER_S: f64 = 1e9;
/// The n-th consecutive interval without a late query raises the limit by n times this fraction.
const GROWTH_STEP: f64 = 0.002;
/// The weight of the last interval in the mean rate.
const SMOOTHING_FACTOR: f64 = 0.5;
/// Responses may be this far ahead of the limit, which covers the timer's resolution.
const BURST_DURATION: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct BacklogThrottle {
    /// If set, a transfer starts at the least rate, and the limit is never suspended.
    is_optional: bool,
    /// Responses wait one after another, so the limit applies to their sum.
    state: Mutex<Option<State>>,
}

struct State {
    max_bytes_per_s: f64,
    mean_bytes_per_s: f64,
    /// Consecutive intervals without a late query.
    timely_interval_count: u32,
    /// When the limit last allowed more than the least rate. It is in the future during a suspension.
    last_fast_time: Option<Instant>,
    next_send_time: Instant,
    interval_start_time: Instant,
    interval_byte_count: usize,
    /// At `interval_start_time`.
    late_query_count: u64,
}

impl BacklogThrottle {
    pub fn new(is_optional: bool) -> Self {
        Self {
            is_optional,
            ..Self::default()
        }
    }

    /// Waits until `byte_count` may be sent.
    pub async fn wait_for_admission(
        &self,
        byte_count: usize,
        get_late_queries: impl FnOnce() -> LateQueries,
    ) {
        let mut state = self.state.lock().await;
        let (now, late_queries) = (Instant::now(), get_late_queries());
        state.take_if(|state| now - state.next_send_time > IDLE_TIMEOUT);
        let state =
            state.get_or_insert_with(|| State::new(now, late_queries.count, self.is_optional));
        state.update_limit(now, late_queries.count);
        if !self.is_optional && state.is_suspended(now, late_queries.overload_duration) {
            state.next_send_time = now;
            return;
        }
        let send_time = state.reserve_send_time(now, byte_count);
        if send_time - now > BURST_DURATION {
            sleep_until(send_time - BURST_DURATION).await;
        }
    }
}

impl State {
    fn new(now: Instant, late_query_count: u64, is_optional: bool) -> Self {
        Self {
            max_bytes_per_s: if is_optional {
                MIN_BYTES_PER_S
            } else {
                f64::INFINITY
            },
            mean_bytes_per_s: 0.0,
            timely_interval_count: 0,
            last_fast_time: None,
            next_send_time: now,
            interval_start_time: now,
            interval_byte_count: 0,
            late_query_count,
        }
    }

    fn update_limit(&mut self, now: Instant, late_query_count: u64) {
        let elapsed = now - self.interval_start_time;
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        let bytes_per_s = self.interval_byte_count as f64 / elapsed.as_secs_f64();
        self.mean_bytes_per_s += (bytes_per_s - self.mean_bytes_per_s) * SMOOTHING_FACTOR;
        if late_query_count == self.late_query_count {
            self.timely_interval_count += 1;
            self.max_bytes_per_s *= 1.0 + GROWTH_STEP * f64::from(self.timely_interval_count);
        } else {
            let lower_bound = FIRST_DECREASE_BYTES_PER_S.min(self.max_bytes_per_s / 2.0);
            let current_bytes_per_s = self
                .mean_bytes_per_s
                .clamp(lower_bound, self.max_bytes_per_s);
            self.timely_interval_count = 0;
            self.max_bytes_per_s = MIN_BYTES_PER_S.max(current_bytes_per_s * DECREASE_FACTOR);
        }
        self.interval_start_time = now;
        self.interval_byte_count = 0;
        self.late_query_count = late_query_count;
    }

    /// Starts a suspension after an overload test, which the time before the transfer also is.
    fn is_suspended(&mut self, now: Instant, overload_duration: Duration) -> bool {
        let slow_duration = self.last_fast_time.map_or(Duration::MAX, |time| now - time);
        if overload_duration.min(slow_duration) >= OVERLOAD_TEST_DURATION {
            self.last_fast_time = Some(now + SUSPENSION_DURATION);
        } else if self.max_bytes_per_s > 2.0 * MIN_BYTES_PER_S {
            self.last_fast_time = self.last_fast_time.max(Some(now));
        }
        self.last_fast_time > Some(now)
    }

    fn reserve_send_time(&mut self, now: Instant, byte_count: usize) -> Instant {
        let send_time = self.next_send_time.max(now);
        self.next_send_time =
            send_time + Duration::from_secs_f64(byte_count as f64 / self.max_bytes_per_s);
        self.interval_byte_count += byte_count;
        send_time
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const RESPONSE_BYTES: usize = 1_000_000;
    const LATE_DELAY: Duration = Duration::from_millis(15);

    fn count_late_queries(count: u64) -> LateQueries {
        LateQueries {
            count,
            ..LateQueries::default()
        }
    }

    /// A donor whose queries wait for the CPU time that its responses take.
    struct SimulatedDonor {
        throttle: BacklogThrottle,
        late_queries: LateQueries,
        busy_end_time: Instant,
    }

    impl SimulatedDonor {
        fn new() -> Self {
            Self {
                throttle: BacklogThrottle::default(),
                late_queries: count_late_queries(7),
                busy_end_time: Instant::now(),
            }
        }

        /// Requests up to 1 GB/s for 4 s. Returns the rate in MB/s and the longest query delay.
        async fn run_transfer(&mut self, response_cost: Duration) -> (u32, Duration) {
            let (start_time, mut response_count, mut max_delay) =
                (Instant::now(), 0, Duration::ZERO);
            while start_time.elapsed() < Duration::from_secs(4) {
                self.throttle
                    .wait_for_admission(RESPONSE_BYTES, || self.late_queries)
                    .await;
                self.busy_end_time = self.busy_end_time.max(Instant::now()) + response_cost;
                let delay = self.busy_end_time - Instant::now();
                self.late_queries.count += u64::from(delay > LATE_DELAY);
                max_delay = max_delay.max(delay);
                response_count += 1;
                sleep(Duration::from_millis(1)).await;
            }
            (response_count / 4, max_delay)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn rate_follows_the_spare_capacity() {
        let mut donor = SimulatedDonor::new();
        assert_eq!(donor.run_transfer(Duration::ZERO).await.0, 1_000);

        let response_cost = Duration::from_millis(5);
        donor.run_transfer(response_cost).await;
        let (rate, max_delay) = donor.run_transfer(response_cost).await;
        assert!((130..=200).contains(&rate), "rate={rate}");
        assert!(max_delay < 2 * LATE_DELAY, "max_delay={max_delay:?}");

        donor.run_transfer(Duration::ZERO).await;
        assert_eq!(donor.run_transfer(Duration::ZERO).await.0, 1_000);
    }

    #[tokio::test(start_paused = true)]
    async fn one_late_query_at_the_start_hardly_slows_a_transfer() {
        let mut donor = SimulatedDonor::new();
        donor
            .throttle
            .wait_for_admission(1, LateQueries::default)
            .await;
        sleep(UPDATE_INTERVAL).await;
        let (rate, _) = donor.run_transfer(Duration::ZERO).await;
        assert!(rate > 900, "rate={rate}");
    }

    #[tokio::test(start_paused = true)]
    async fn overload_that_is_not_due_to_the_transfer_suspends_the_limit_between_tests() {
        let (mut donor, response_cost) = (SimulatedDonor::new(), Duration::from_secs(1));
        donor.late_queries.overload_duration = OVERLOAD_TEST_DURATION;
        let mut rates = Vec::new();
        for _ in 0..4 {
            rates.push(donor.run_transfer(response_cost).await.0.div_ceil(100));
        }
        assert_eq!(rates, [10, 10, 5, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn optional_copy_keeps_the_least_rate_until_the_overload_ends() {
        let mut donor = SimulatedDonor::new();
        donor.throttle = BacklogThrottle::new(true);
        donor.late_queries.overload_duration = OVERLOAD_TEST_DURATION;
        for _ in 0..4 {
            assert_eq!(donor.run_transfer(Duration::from_secs(1)).await.0, 10);
        }
        sleep(2 * IDLE_TIMEOUT).await;
        donor.busy_end_time = Instant::now();
        donor.run_transfer(Duration::ZERO).await;
        assert!(donor.run_transfer(Duration::ZERO).await.0 > 900);
    }

    #[tokio::test(start_paused = true)]
    async fn overload_that_starts_during_the_transfer_is_tested_first() {
        let (mut donor, response_cost) = (SimulatedDonor::new(), Duration::from_secs(1));
        donor.run_transfer(Duration::ZERO).await;
        donor.late_queries.overload_duration = OVERLOAD_TEST_DURATION;
        let (rate, _) = donor.run_transfer(response_cost).await;
        assert!((300..500).contains(&rate), "rate={rate}");
    }

    #[tokio::test(start_paused = true)]
    async fn concurrent_responses_share_the_least_rate_until_the_donor_is_idle() {
        let mut donor = SimulatedDonor::new();
        donor.run_transfer(Duration::from_secs(1)).await;
        assert_eq!(donor.run_transfer(Duration::from_secs(1)).await.0, 10);

        for (pause, expected_ms) in [(Duration::ZERO, 399), (2 * IDLE_TIMEOUT, 0)] {
            sleep(pause).await;
            let start_time = Instant::now();
            let send_response = |index| {
                donor
                    .throttle
                    .wait_for_admission(RESPONSE_BYTES, move || count_late_queries(index))
            };
            join_all((0..4).map(send_response)).await;
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        }
    }
}
