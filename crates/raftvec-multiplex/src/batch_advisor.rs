//! Tells clients how long to collect calls, so that a busy server receives fewer messages.
//!
//! A message and its reply cost several times as much CPU as the handling of a call (journal 1660).

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MAX_BATCH_DELAY: Duration = Duration::from_millis(8);
/// The delay rises from zero to [`MAX_BATCH_DELAY`] over this range of the threads' utilization. It
/// is no feedback loop with steps, so it follows the failure of another server within a window.
const UTILIZATION_RANGE: Range<f64> = 0.4..0.8;
/// Fewer calls would rarely share a message.
const MIN_CALL_RATE_PER_THREAD: f64 = 200.0;
/// Fuller messages save little, and spread the calls less evenly over the servers.
const SUFFICIENT_CALLS_PER_MESSAGE: f64 = 12.0;
const WINDOW: Duration = Duration::from_millis(50);
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

type MeasureBusyTime = Box<dyn Fn() -> Duration + Send + Sync>;

/// Measures the load of all streams that share it.
pub struct BatchAdvisor {
    thread_count: usize,
    measure_busy_time: MeasureBusyTime,
    state: Mutex<State>,
}

struct State {
    window: Window,
    delay: Duration,
}

struct Window {
    start_time: Instant,
    initial_busy_time: Duration,
    message_count: usize,
    call_count: usize,
}

impl Window {
    fn start(initial_busy_time: Duration) -> Self {
        Self {
            start_time: Instant::now(),
            initial_busy_time,
            message_count: 0,
            call_count: 0,
        }
    }
}

impl BatchAdvisor {
    /// Creates the advisor of a server whose sockets are served by `thread_count` threads.
    ///
    /// `measure_busy_time` returns the total time for which those threads have had work, including
    /// their waits for a core.
    pub fn new(
        thread_count: usize,
        measure_busy_time: impl Fn() -> Duration + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            thread_count,
            state: Mutex::new(State {
                window: Window::start(measure_busy_time()),
                delay: Duration::ZERO,
            }),
            measure_busy_time: Box::new(measure_busy_time),
        })
    }

    /// Creates the advisor of a server on the current tokio runtime.
    pub fn for_current_runtime() -> Arc<Self> {
        let metrics = tokio::runtime::Handle::current().metrics();
        let thread_count = metrics.num_workers();
        Self::new(thread_count, move || {
            (0..thread_count)
                .map(|index| metrics.worker_total_busy_duration(index))
                .sum()
        })
    }

    /// Counts a received message with `call_count` calls, and returns the delay to advise.
    pub(crate) fn record_message(&self, call_count: usize) -> Duration {
        let mut state = self.state.lock();
        state.window.message_count += usize::from(call_count > 0);
        state.window.call_count += call_count;
        if state.window.start_time.elapsed() >= WINDOW {
            let next_window = Window::start((self.measure_busy_time)());
            let target = self.compute_delay(&state, &next_window);
            // The mean keeps the delay from alternating with the load that it saves.
            let window_count = state.window.start_time.elapsed().div_duration_f64(WINDOW);
            let weight = 0.5_f64.powf(window_count);
            state.delay = state.delay.mul_f64(weight) + target.mul_f64(1.0 - weight);
            state.window = next_window;
        }
        // A client's timer would round a fraction up.
        TIMER_RESOLUTION * state.delay.div_duration_f64(TIMER_RESOLUTION).round() as u32
    }

    fn compute_delay(&self, State { window, delay }: &State, next_window: &Window) -> Duration {
        let thread_time = (next_window.start_time - window.start_time) * self.thread_count as u32;
        let call_count = window.call_count as f64;
        if call_count < MIN_CALL_RATE_PER_THREAD * thread_time.as_secs_f64() {
            return Duration::ZERO;
        }
        let busy_time = (next_window.initial_busy_time).saturating_sub(window.initial_busy_time);
        let Range { start, end } = UTILIZATION_RANGE;
        let fraction = (busy_time.div_duration_f64(thread_time) - start) / (end - start);
        // The calls per message are about proportional to the time for which a client collects them.
        let sufficient_delay = (*delay + TIMER_RESOLUTION)
            .mul_f64(SUFFICIENT_CALLS_PER_MESSAGE * window.message_count as f64 / call_count)
            .saturating_sub(TIMER_RESOLUTION);
        sufficient_delay.min(MAX_BATCH_DELAY.mul_f64(fraction.clamp(0.0, 1.0)))
    }
}
