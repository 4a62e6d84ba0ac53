//! Samples a table's queries for calibration, and counts their cost.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;

/// Once the sample is full, one query in this many replaces its oldest.
const SAMPLING_INTERVAL: usize = 16;

/// Searches never wait for it. Concurrent ones may therefore miss the sample.
#[derive(Default)]
pub(crate) struct Workload {
    sample: Mutex<VecDeque<Box<[f32]>>>,
    /// The length of `sample`.
    sampled_count: AtomicUsize,
    query_count: AtomicUsize,
    serving_cost: AtomicU64,
}

impl Workload {
    /// `cost` is in the planner's unit.
    pub fn record_query(&self, query: &[f32], cost: usize, sample_size: usize) {
        self.serving_cost.fetch_add(cost as u64, Relaxed);
        let is_sampled = self
            .query_count
            .fetch_add(1, Relaxed)
            .is_multiple_of(SAMPLING_INTERVAL)
            || self.get_sampled_count() < sample_size;
        if is_sampled
            && sample_size > 0
            && let Some(mut sample) = self.sample.try_lock()
        {
            sample.truncate(sample_size - 1);
            sample.push_front(query.into());
            self.sampled_count.store(sample.len(), Relaxed);
        }
    }

    /// Returns the cost of the queries since the sample was last measured, in the planner's unit.
    pub fn get_serving_cost(&self) -> u64 {
        self.serving_cost.load(Relaxed)
    }

    pub fn has_served_queries(&self) -> bool {
        self.query_count.load(Relaxed) > 0
    }

    pub fn get_sampled_count(&self) -> usize {
        self.sampled_count.load(Relaxed)
    }

    /// Returns the sampled queries for a measurement, and resets the serving cost.
    pub fn copy_sample(&self) -> Vec<Box<[f32]>> {
        self.serving_cost.store(0, Relaxed);
        self.sample.lock().iter().cloned().collect()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.sample
            .lock()
            .iter()
            .map(|query| size_of_val(&**query))
            .sum()
    }
}
