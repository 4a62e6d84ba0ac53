//! Observes a table's queries: samples them for calibration, and detects when they have become
//! harder than the calibrated ones.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::calibration::SAMPLE_SIZE;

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

pub(crate) struct Workload {
    sample: VecDeque<Arc<[f32]>>,
    query_count: usize,
    /// Cost of the queries since the sample was last measured, in the planner's unit.
    pub serving_cost: u64,
    /// Saved with the calibrations that they were measured against.
    pub shift_scores: ShiftScores,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            sample: VecDeque::new(),
            query_count: 0,
            serving_cost: 0,
            shift_scores: [INITIAL_SCORE; 2],
        }
    }
}

impl Workload {
    pub fn record_query(&mut self, query: &[f32], report: &QueryReport) {
        let score = &mut self.shift_scores[usize::from(report.is_filtered)];
        match report.is_hard {
            Some(true) => *score = score.saturating_add(HARD_QUERY_INCREMENT).min(MAX_SCORE),
            Some(false) => *score = score.saturating_sub(EASY_QUERY_DECREMENT),
            None => {}
        }
        self.serving_cost += report.cost as u64;
        self.query_count += 1;
        if self.is_sample_full()
            && (self.is_shifted(false) || self.query_count.is_multiple_of(SAMPLING_INTERVAL))
        {
            self.sample.pop_front();
        }
        if !self.is_sample_full() {
            self.sample.push_back(query.into());
        }
    }

    pub fn is_shifted(&self, is_filtered: bool) -> bool {
        self.shift_scores[usize::from(is_filtered)] >= SHIFTED_SCORE
    }

    pub fn is_sample_full(&self) -> bool {
        self.sample.len() == SAMPLE_SIZE
    }

    /// Returns the sampled queries for a measurement, and resets `serving_cost`.
    pub fn copy_sample(&mut self) -> Vec<Arc<[f32]>> {
        self.serving_cost = 0;
        self.sample.iter().cloned().collect()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.sample.iter().map(|query| size_of_val(&**query)).sum()
    }
}
