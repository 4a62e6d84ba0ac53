//! Starts the calls of all streams, in the order of their arrival.
//!
//! A call that does not wait runs from its request bytes to its response bytes on one thread.
//! Moving its decoded state between cores would cost a third as much as a query (journal 090).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use raftvec_api::Call;

use crate::batch_advisor::BatchAdvisor;
use crate::received_calls::ReceivedCalls;

/// A worker lets the sockets and all other tasks run after this long.
const TIME_SLICE: Duration = Duration::from_micros(400);
/// Waking a thread costs as much as a call, so a further worker needs this many waiting calls.
const CALL_COUNT_PER_WORKER: usize = 4;
/// Above it, a stream starts waiting calls instead of receiving further ones.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// The fixed work for a message, a call or a cancellation, as an equivalent size.
pub(crate) const FIXED_WORK_BYTES: usize = 512;

pub(crate) fn get_work_bytes(call: &Call) -> usize {
    call.request.len() + FIXED_WORK_BYTES
}

/// The workers that the streams of one server share.
pub struct CallPool {
    pub(crate) batch_advisor: BatchAdvisor,
    max_worker_count: usize,
    state: Mutex<State>,
}

struct QueuedCall {
    stream: Arc<ReceivedCalls>,
    call: Call,
    arrival_time: Instant,
}

/// Invariant: there is a worker while a call waits.
struct State {
    queue: VecDeque<QueuedCall>,
    queued_bytes: usize,
    worker_count: usize,
    /// Until this time, no stream may bypass the queue.
    next_bypass_time: Instant,
}

impl CallPool {
    /// Creates a pool that occupies at most `core_count` threads of the runtime.
    ///
    /// `measure_overhead` returns an upper bound on the share of the cores that messages have used
    /// lately, if it is known. It is called at most ten times per second, and only on a busy server.
    pub fn new(
        core_count: usize,
        measure_overhead: impl FnMut() -> Option<f64> + Send + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            batch_advisor: BatchAdvisor::new(core_count, Box::new(measure_overhead)),
            max_worker_count: core_count,
            state: Mutex::new(State {
                queue: VecDeque::new(),
                queued_bytes: 0,
                worker_count: 0,
                next_bypass_time: Instant::now(),
            }),
        })
    }

    /// Starts or queues the calls of one message.
    ///
    /// An idle pool starts a few calls on the caller's task, which wakes no other thread. It then
    /// queues for as long as they took, so that a backlog forms here and not in the scheduler,
    /// where it would delay every task and no handler could measure it.
    pub(crate) fn submit_calls(self: &Arc<Self>, stream: &Arc<ReceivedCalls>, calls: Vec<Call>) {
        let arrival_time = Instant::now();
        if calls.len() > CALL_COUNT_PER_WORKER || !self.state.lock().is_idle(arrival_time) {
            return self.queue_calls(stream, calls, arrival_time);
        }
        for call in calls {
            stream.start_call(call, arrival_time);
        }
        self.state.lock().next_bypass_time = arrival_time + 2 * arrival_time.elapsed();
    }

    fn queue_calls(
        self: &Arc<Self>,
        stream: &Arc<ReceivedCalls>,
        calls: Vec<Call>,
        arrival_time: Instant,
    ) {
        let mut state = self.state.lock();
        state.queued_bytes += calls.iter().map(get_work_bytes).sum::<usize>();
        state.queue.extend(calls.into_iter().map(|call| QueuedCall {
            stream: stream.clone(),
            call,
            arrival_time,
        }));
        let new_worker_count = state
            .queue
            .len()
            .div_ceil(CALL_COUNT_PER_WORKER)
            .min(self.max_worker_count)
            .saturating_sub(state.worker_count);
        state.worker_count += new_worker_count;
        let mut excess_calls = Vec::new();
        while state.queued_bytes > MAX_QUEUED_BYTES {
            excess_calls.extend(state.pop_call());
        }
        drop(state);
        for _ in 0..new_worker_count {
            tokio::spawn(self.clone().run_worker());
        }
        excess_calls.into_iter().for_each(QueuedCall::start);
    }

    async fn run_worker(self: Arc<Self>) {
        let mut slice_start_time = Instant::now();
        while let Some(call) = self.pop_call_or_release_worker() {
            call.start();
            if slice_start_time.elapsed() >= TIME_SLICE {
                tokio::task::yield_now().await;
                slice_start_time = Instant::now();
            }
        }
    }

    fn pop_call_or_release_worker(&self) -> Option<QueuedCall> {
        let mut state = self.state.lock();
        let call = state.pop_call();
        state.worker_count -= usize::from(call.is_none());
        call
    }
}

impl State {
    fn is_idle(&self, now: Instant) -> bool {
        self.worker_count == 0 && now >= self.next_bypass_time
    }

    fn pop_call(&mut self) -> Option<QueuedCall> {
        let queued = self.queue.pop_front()?;
        self.queued_bytes -= get_work_bytes(&queued.call);
        Some(queued)
    }
}

impl QueuedCall {
    fn start(self) {
        self.stream.start_call(self.call, self.arrival_time);
    }
}
