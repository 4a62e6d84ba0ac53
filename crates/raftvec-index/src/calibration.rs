//! The search effort that measurements showed to be sufficient, and the queries sampled for them.
//! `maintenance::measurement` takes the measurements.

use serde::{Deserialize, Serialize};

use crate::workload::Workload;

/// The values of k that are measured. Others are interpolated.
pub(crate) const CALIBRATED_KS: [usize; 4] = [1, 10, 100, 1000];
/// Queries per measurement.
pub(crate) const SAMPLE_SIZE: usize = 200;
/// Sampled queries are measured again once serving has cost this many times a measurement's scans.
const SERVING_COST_RATIO: usize = 30;
/// Replaces `SERVING_COST_RATIO` while the workload is shifted, when queries cost several times more.
const SHIFTED_SERVING_COST_RATIO: usize = 3;
/// A calibration is repeated once the changes since reach this fraction of its node count.
const MAX_AGE: f32 = 0.5;
/// The beam capacity for queries that the calibration does not describe, in calibrated widths.
const CONSERVATIVE_FACTOR: f32 = 12.0;

/// When a graph search may stop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SearchEffort {
    /// The number of matching nodes that the beam must hold.
    pub beam_width: f32,
    /// A query with lower contrast at `beam_width` is hard, and its beam is widened.
    pub low_contrast: f32,
    /// The contrast at which the widening stops.
    pub high_contrast: f32,
}

impl SearchEffort {
    /// Returns whether a hard query may stop with a beam of this contrast and capacity.
    pub fn suffices_for_hard_query(self, contrast: f32, capacity: usize) -> bool {
        contrast >= self.high_contrast
            || (contrast >= self.low_contrast && self.is_conservative(capacity))
    }

    /// Returns whether any query may stop while the workload is shifted.
    pub fn suffices_for_shifted_workload(self, contrast: f32, capacity: usize) -> bool {
        contrast >= self.high_contrast && self.is_conservative(capacity)
    }

    fn is_conservative(self, capacity: usize) -> bool {
        capacity as f32 >= CONSERVATIVE_FACTOR * self.beam_width
    }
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
            effort.low_contrast += (lower.low_contrast - effort.low_contrast) * weight;
            effort.high_contrast += (lower.high_contrast - effort.high_contrast) * weight;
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
        Some(SearchEffort {
            beam_width: sampled.beam_width.max(stored.beam_width),
            ..sampled
        })
    }

    pub fn get_recall(&self) -> Option<f32> {
        let calibrations = self.stored_rows.iter().chain(&self.sampled_queries);
        calibrations
            .map(|calibration| calibration.recall)
            .reduce(f32::min)
    }

    /// Returns the source that needs a new measurement, if any.
    pub fn find_due_source(&self, change_count: u64, workload: &Workload) -> Option<QuerySource> {
        let is_old = |calibration: &Calibration| calibration.get_age(change_count) >= MAX_AGE;
        if self.stored_rows.as_deref().is_none_or(is_old) {
            return Some(QuerySource::StoredRows);
        }
        let is_due = self.sampled_queries.as_deref().is_none_or(|calibration| {
            let ratio = if workload.is_shifted(false) {
                SHIFTED_SERVING_COST_RATIO
            } else {
                SERVING_COST_RATIO
            };
            let serving_cost = workload.serving_cost / (ratio * SAMPLE_SIZE) as u64;
            is_old(calibration) || serving_cost > calibration.node_count
        });
        (is_due && workload.is_sample_full()).then_some(QuerySource::SampledQueries)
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
