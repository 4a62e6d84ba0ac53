//! The search effort that measurements showed to be sufficient, and the queries sampled for them.
//! `maintenance::measurement` takes the measurements.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// The values of k that are measured. Others are interpolated.
pub(crate) const CALIBRATED_KS: [usize; 4] = [1, 10, 100, 1000];
/// Queries per measurement.
pub(crate) const SAMPLE_SIZE: usize = 200;
/// Once the sample is full, one query in this many replaces its oldest.
const SAMPLING_INTERVAL: usize = 16;
/// Sampled queries are measured again once serving has cost this many times a measurement's scans.
const SERVING_COST_RATIO: usize = 30;
/// A calibration is repeated once the changes since reach this fraction of its node count.
const MAX_AGE: f32 = 0.5;

/// When a graph search may stop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SearchEffort {
    /// The number of matching nodes that the beam must hold.
    pub beam_width: f32,
    /// A query with lower contrast is harder than those measured, so its beam is widened.
    pub min_contrast: f32,
}

/// The result of measuring one set of queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Calibration {
    /// One per `CALIBRATED_KS`. `None` if no beam that is cheaper than a scan is sufficient.
    pub efforts: [Option<SearchEffort>; CALIBRATED_KS.len()],
    /// The lowest mean recall among `efforts`.
    pub recall: f32,
    /// The table's node count when the measurement started.
    pub node_count: u64,
    /// The table's `change_count` when the measurement started.
    pub change_count: u64,
}

impl Calibration {
    fn get_age(&self, change_count: u64) -> f32 {
        change_count.saturating_sub(self.change_count) as f32 / self.node_count.max(1) as f32
    }

    fn get_effort(&self, k: usize, change_count: u64) -> Option<SearchEffort> {
        let index = CALIBRATED_KS
            .iter()
            .position(|&calibrated_k| calibrated_k >= k)?;
        let mut effort = self.efforts[index]?;
        if k < CALIBRATED_KS[index] {
            // The required width is convex on logarithmic axes, so the chord overestimates it.
            let lower = self.efforts[index.checked_sub(1)?]?;
            let weight = (CALIBRATED_KS[index] as f32 / k as f32).log10();
            effort.beam_width *= (lower.beam_width / effort.beam_width).powf(weight);
            effort.min_contrast = effort.min_contrast.min(lower.min_contrast);
        }
        // Even on isotropic data, the required width grows no faster than the graph.
        effort.beam_width *= 1.0 + self.get_age(change_count);
        Some(effort)
    }
}

/// Where the queries of a measurement come from.
#[derive(Clone, Copy)]
pub(crate) enum QuerySource {
    StoredRows,
    SampledQueries,
}

/// The latest calibration for each [`QuerySource`]. Boxed, because most tenants have none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calibrations {
    stored_rows: Option<Box<Calibration>>,
    sampled_queries: Option<Box<Calibration>>,
}

impl Calibrations {
    /// Returns `None` if the query must scan, as every query does before the first calibration.
    pub fn get_effort(&self, k: usize, change_count: u64) -> Option<SearchEffort> {
        let stored = self.stored_rows.as_ref()?.get_effort(k, change_count)?;
        let Some(calibration) = &self.sampled_queries else {
            return Some(stored);
        };
        // A period of easy queries must not lower the effort for the queries that follow it.
        let sampled = calibration.get_effort(k, change_count)?;
        Some(if sampled.beam_width > stored.beam_width {
            sampled
        } else {
            stored
        })
    }

    pub fn get_recall(&self) -> Option<f32> {
        let calibrations = self.stored_rows.iter().chain(&self.sampled_queries);
        calibrations
            .map(|calibration| calibration.recall)
            .reduce(f32::min)
    }

    /// Returns the source that needs a new measurement, if any.
    pub fn find_due_source(&self, change_count: u64, sample: &QuerySample) -> Option<QuerySource> {
        let is_old = |calibration: &Calibration| calibration.get_age(change_count) >= MAX_AGE;
        if self.stored_rows.as_deref().is_none_or(is_old) {
            return Some(QuerySource::StoredRows);
        }
        let is_due = self.sampled_queries.as_deref().is_none_or(|calibration| {
            let serving_cost = sample.serving_cost / (SERVING_COST_RATIO * SAMPLE_SIZE) as u64;
            is_old(calibration) || serving_cost > calibration.node_count
        });
        (is_due && sample.is_full()).then_some(QuerySource::SampledQueries)
    }

    pub fn set_calibration(&mut self, source: QuerySource, calibration: Calibration) {
        match source {
            QuerySource::StoredRows => {
                // The sample is not saved, so a loaded calibration may have no queries to renew it.
                self.sampled_queries
                    .take_if(|old| old.get_age(calibration.change_count) >= 4.0 * MAX_AGE);
                self.stored_rows = Some(Box::new(calibration));
            }
            QuerySource::SampledQueries => self.sampled_queries = Some(Box::new(calibration)),
        }
    }
}

/// Recent queries of one table.
#[derive(Default)]
pub(crate) struct QuerySample {
    queries: Vec<Arc<[f32]>>,
    query_count: usize,
    /// Cost of the queries since the sample was last measured, in the planner's unit.
    pub serving_cost: u64,
}

impl QuerySample {
    pub fn record_query(&mut self, query: &[f32], cost: usize) {
        self.serving_cost += cost as u64;
        self.query_count += 1;
        if !self.is_full() {
            self.queries.push(query.into());
        } else if self.query_count.is_multiple_of(SAMPLING_INTERVAL) {
            self.queries[self.query_count / SAMPLING_INTERVAL % SAMPLE_SIZE] = query.into();
        }
    }

    fn is_full(&self) -> bool {
        self.queries.len() == SAMPLE_SIZE
    }

    pub fn get_query(&self, index: usize) -> Option<Arc<[f32]>> {
        self.queries.get(index).cloned()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.queries.iter().map(|query| size_of_val(&**query)).sum()
    }
}
