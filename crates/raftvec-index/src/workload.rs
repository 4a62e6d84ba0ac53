//! Observes a table's queries: samples them for calibration, and detects when they have become
//! harder than the calibrated ones.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize};

use parking_lot::Mutex;

/// Once the sample is full, one query in this many replaces its oldest.
const SAMPLING_INTERVAL: usize = 16;

// A CUSUM test on the share of hard queries, which is 15% for the calibrated ones. The score rises
// if the share exceeds 30%.
const HARD_QUERY_INCREMENT: u8 = 7;
const EASY_QUERY_DECREMENT: u8 = 3;
const SHIFTED_SCORE: u8 = 35;
/// Above `SHIFTED_SCORE`, so the first queries are treated as shifted until they prove easy.
const INITIAL_SCORE: u8 = 70;
const MAX_SCORE: u8 = 150;

/// What one search observed.
pub(crate) struct QueryReport {
    pub is_filtered: bool,
    /// `None` if the query did not search the graph.
    pub is_hard: Option<bool>,
    /// In the planner's unit.
    pub cost: usize,
}

/// For queries without and with a filter. Calibration has no filters, so the second score may stay
/// high, and it must not slow the queries without one.
pub(crate) type ShiftScores = [u8; 2];

/// Searches never wait for it. Concurrent ones may therefore miss the sample or a score.
pub(crate) struct Workload {
    sample: Mutex<VecDeque<Arc<[f32]>>>,
    /// The length of `sample`.
    sampled_count: AtomicUsize,
    query_count: AtomicUsize,
    serving_cost: AtomicU64,
    /// Saved with the calibrations that they were measured against.
    shift_scores: [AtomicU8; 2],
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            sample: Mutex::default(),
            sampled_count: 0.into(),
            query_count: 0.into(),
            serving_cost: 0.into(),
            shift_scores: [INITIAL_SCORE; 2].map(AtomicU8::new),
        }
    }
}

impl Workload {
    pub fn record_query(&self, query: &[f32], report: &QueryReport, sample_size: usize) {
        let score = &self.shift_scores[usize::from(report.is_filtered)];
        let old = score.load(Relaxed);
        match report.is_hard {
            Some(true) => score.store(
                old.saturating_add(HARD_QUERY_INCREMENT).min(MAX_SCORE),
                Relaxed,
            ),
            Some(false) => score.store(old.saturating_sub(EASY_QUERY_DECREMENT), Relaxed),
            None => {}
        }
        self.serving_cost.fetch_add(report.cost as u64, Relaxed);
        let is_sampled = self
            .query_count
            .fetch_add(1, Relaxed)
            .is_multiple_of(SAMPLING_INTERVAL)
            || self.get_sampled_count() < sample_size
            || self.is_shifted(false);
        if is_sampled && let Some(mut sample) = self.sample.try_lock() {
            sample.truncate(sample_size - 1);
            sample.push_front(query.into());
            self.sampled_count.store(sample.len(), Relaxed);
        }
    }

    pub fn get_shift_scores(&self) -> ShiftScores {
        self.shift_scores
            .each_ref()
            .map(|score| score.load(Relaxed))
    }

    pub fn set_shift_scores(&self, scores: ShiftScores) {
        for (target, score) in self.shift_scores.iter().zip(scores) {
            target.store(score, Relaxed);
        }
    }

    pub fn is_shifted(&self, is_filtered: bool) -> bool {
        self.get_shift_scores()[usize::from(is_filtered)] >= SHIFTED_SCORE
    }

    /// Unlike `is_shifted`, this is practically never true by chance.
    pub fn is_persistently_shifted(&self) -> bool {
        self.get_shift_scores()[0] > MAX_SCORE - SHIFTED_SCORE
    }

    /// Returns the cost of the queries since the sample was last measured, in the planner's unit.
    pub fn get_serving_cost(&self) -> u64 {
        self.serving_cost.load(Relaxed)
    }

    pub fn get_sampled_count(&self) -> usize {
        self.sampled_count.load(Relaxed)
    }

    /// Returns the sampled queries for a measurement, and resets the serving cost.
    pub fn copy_sample(&self) -> Vec<Arc<[f32]>> {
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
