//! The latency of a chain of wakeups beside busy background threads. See journal 100.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::time::{Duration, Instant};
use std::{io, thread};

use libc::{SCHED_BATCH, SCHED_IDLE, SCHED_OTHER};

const REQUEST_COUNT: usize = 1000;
const STAGE_MICROSECONDS: [u64; 3] = [40, 300, 40];
const BACKGROUND_STEP_MICROSECONDS: u64 = 200;

#[derive(Clone, Copy, Debug)]
struct Scheduling {
    policy: i32,
    nice_value: i32,
    /// Zero selects the kernel's default.
    slice_ms: u64,
    yields: bool,
}

fn main() {
    for (policy, nice_value, slice_ms, yields) in [
        (SCHED_OTHER, 5, 0, false),
        (SCHED_BATCH, 19, 0, false),
        (SCHED_BATCH, 5, 10, false),
        (SCHED_IDLE, 5, 0, false),
        (SCHED_BATCH, 5, 0, true),
    ] {
        let scheduling = Scheduling {
            policy,
            nice_value,
            slice_ms,
            yields,
        };
        let is_stopped = AtomicBool::new(false);
        thread::scope(|scope| {
            for _ in 0..thread::available_parallelism().map_or(1, usize::from) {
                scope.spawn(|| run_background_thread(scheduling, &is_stopped));
            }
            let latencies = measure_sorted_latencies();
            is_stopped.store(true, Relaxed);
            let [p50, p99] = [50, 99].map(|percent| latencies[REQUEST_COUNT * percent / 100]);
            println!("{scheduling:?}: p50={p50:.1?} p99={p99:.1?}");
        });
    }
}

fn run_background_thread(scheduling: Scheduling, is_stopped: &AtomicBool) {
    // SAFETY: `sched_attr` consists of integers, and the call only reads it.
    let status = unsafe {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: scheduling.policy as u32,
            sched_nice: scheduling.nice_value,
            sched_runtime: scheduling.slice_ms * 1_000_000,
            ..std::mem::zeroed()
        };
        libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0)
    };
    assert_eq!(status, 0, "sched_setattr: {}", io::Error::last_os_error());
    while !is_stopped.load(Relaxed) {
        for _ in 0..100 {
            spin_for_microseconds(BACKGROUND_STEP_MICROSECONDS);
            if scheduling.yields {
                thread::yield_now();
            }
        }
        thread::sleep(Duration::from_millis(3));
    }
}

fn measure_sorted_latencies() -> Vec<Duration> {
    let (requests, mut responses) = channel();
    for microseconds in STAGE_MICROSECONDS {
        let (output, next_input) = channel();
        let input = std::mem::replace(&mut responses, next_input);
        thread::spawn(move || {
            input.iter().try_for_each(|()| {
                spin_for_microseconds(microseconds);
                output.send(())
            })
        });
    }
    let (mut send_time, mut latencies) = (Instant::now(), Vec::new());
    for index in 0..REQUEST_COUNT as u64 {
        // Irregular intervals do not align with the timer tick.
        send_time += Duration::from_micros(index * 2473 % 4000);
        thread::sleep(send_time - Instant::now());
        requests.send(()).expect("the first stage runs");
        responses.recv().expect("the last stage runs");
        latencies.push(send_time.elapsed());
    }
    latencies.sort_unstable();
    latencies
}

fn spin_for_microseconds(microseconds: u64) {
    let end_time = Instant::now() + Duration::from_micros(microseconds);
    while Instant::now() < end_time {}
}
