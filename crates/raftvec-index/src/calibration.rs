//! The search effort that measurements showed to be sufficient, and the queries sampled for them.
//! `maintenance::measurement` takes the measurements.

use serde::{Deserialize, Serialize};

use crate::coverage::Coverage;
use crate::workload::Workload;

/// The values of k that are measured. Others are interpolated.
pub(crate) const CALIBRATED_KS: [usize; 4] = [1, 10, 100, 1000];
/// The least number of queries per measurement.
pub(crate) const MIN_SAMPLE_SIZE: usize = 200;
const MAX_SAMPLE_SIZE: usize = 1000;
/// Keeps the sampled queries at about one byte per row at 128 dimensions.
const NODES_PER_SAMPLED_QUERY: usize = 400;
/// Sampled queries are measured again once serving has cost this many times `MIN_SAMPLE_SIZE`
/// scans. A measurement costs about as much as those.
const SERVING_COST_RATIO: usize = 100;
/// Replaces `SERVING_COST_RATIO` while the workload is shifted, when queries cost several times more.
const SHIFTED_SERVING_COST_RATIO: usize = 3;
/// A calibration is repeated once the changes since reach this fraction of its node count.
const MAX_AGE: f32 = 0.5;
/// The margin grows by this times the squared age: little until a new measurement is due, and fast
/// if that is late.
const MARGIN_GROWTH: f32 = 0.2;
/// Two measurements of the same queries differ by up to this factor. A margin that is too low by it
/// costs about 0.01 of recall, which the target allows for.
const MARGIN_NOISE_RATIO: f32 = 1.08;
/// The margin of the sampled queries is raised to that of the stored rows by at most this factor.
const MAX_MARGIN_RATIO: f32 = 1.3;
/// A fixed width has the recall of a margin if it is this multiple of the margin's `hard_width`.
const FIXED_WIDTH_FACTOR: f32 = 1.5;
/// The stored rows' calibration applies up to this [`Coverage::compute_distance_ratio`].
const MAX_DISTANCE_RATIO: f32 = 2.0;
/// The greatest increase of the margin for a query that is farther from the rows than they are from
/// each other.
const MAX_DISTANT_MARGIN_FACTOR: f32 = 1.5;
/// A beam's width grows about with this power of its margin.
pub(crate) const WIDTH_EXPONENT: i32 = 3;

/// Returns the number of queries per measurement. More narrow the confidence interval of the
/// recall, and therefore the beams.
pub(crate) fn get_sample_size(node_count: usize) -> usize {
    (node_count / NODES_PER_SAMPLED_QUERY).clamp(MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE)
}

/// When a graph search may stop, and what that costs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SearchEffort {
    /// See [`BeamSearch::expand_margin`](crate::graph::BeamSearch::expand_margin).
    pub margin: f32,
    /// A lower limit on the width, in addition to that for the rank. A measurement sets none.
    #[serde(skip)]
    pub min_width: f32,
    /// The mean width of the resulting beams.
    pub mean_width: f32,
    /// A query with a wider beam is hard.
    pub hard_width: f32,
}

impl SearchEffort {
    pub fn scale_margin(self, factor: f32) -> Self {
        Self {
            margin: self.margin * factor,
            ..self.scale_widths(factor.powi(WIDTH_EXPONENT))
        }
    }

    fn scale_widths(self, factor: f32) -> Self {
        Self {
            mean_width: self.mean_width * factor,
            hard_width: self.hard_width * factor,
            ..self
        }
    }
}

/// The result of measuring one set of queries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Calibration {
    /// One per `CALIBRATED_KS`. `None` if no beam that is cheaper than a scan is sufficient.
    pub efforts: [Option<SearchEffort>; CALIBRATED_KS.len()],
    /// The lowest mean recall among `efforts`.
    pub recall: f32,
    pub coverage: Coverage,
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
        let index = CALIBRATED_KS.iter().rposition(|&lower_k| lower_k <= k)?;
        let ratio = k as f32 / CALIBRATED_KS[index] as f32;
        let effort = match (self.efforts[index]?, self.efforts.get(index + 1)) {
            (lower, Some(Some(upper))) => {
                let interpolate = |low: f32, high: f32| low * (high / low).powf(ratio.log10());
                SearchEffort {
                    margin: interpolate(lower.margin, upper.margin),
                    mean_width: interpolate(lower.mean_width, upper.mean_width),
                    hard_width: interpolate(lower.hard_width, upper.hard_width),
                    ..lower
                }
            }
            // From k = 10 on, the required margin and the width per result fall as k grows.
            (lower, _) if index > 0 || k == 1 => lower.scale_widths(ratio),
            _ => return None,
        };
        let age = self.get_age(change_count);
        Some(effort.scale_margin(1.0 + MARGIN_GROWTH * age * age))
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
        let margin_ratio = stored.margin / sampled.margin;
        if margin_ratio <= MAX_MARGIN_RATIO {
            return Some(sampled.scale_margin((margin_ratio / MARGIN_NOISE_RATIO).max(1.0)));
        }
        // Queries that are far from all rows need a small margin, and the stored rows' margin
        // would make their beams very wide. A fixed width protects the other queries instead.
        let min_width = FIXED_WIDTH_FACTOR * stored.hard_width;
        Some(SearchEffort {
            margin: sampled.margin,
            min_width,
            mean_width: sampled.mean_width.max(min_width),
            hard_width: sampled.hard_width.max(min_width),
        })
    }

    /// Returns the number of queries to sample for the next measurement.
    pub fn get_sample_size(&self) -> usize {
        let stored = self.stored_rows.as_ref();
        get_sample_size(stored.map_or(0, |calibration| calibration.node_count as usize))
    }

    /// Returns the effort for a query whose nearest rows are at `distance`. It is at least that of
    /// `get_effort`, and `None` if no calibration describes such a query.
    pub fn get_effort_at(
        &self,
        distance: f32,
        k: usize,
        change_count: u64,
    ) -> Option<SearchEffort> {
        let effort = self.get_effort(k, change_count)?;
        let mut sampled = self.sampled_queries.iter();
        let is_measured =
            sampled.any(|calibration| calibration.coverage.contains_distance(distance));
        let calibration = self.stored_rows.as_ref()?;
        let distance_ratio = calibration.coverage.compute_distance_ratio(distance);
        // Easy and hard queries can have the same distance, so sampled queries never justify less
        // than the stored rows' effort, and where that does not apply they get a reserve.
        if distance_ratio > MAX_DISTANCE_RATIO {
            return is_measured.then(|| effort.scale_margin(MAX_DISTANT_MARGIN_FACTOR));
        }
        let stored = calibration.get_effort(k, change_count)?;
        let min_factor = if is_measured {
            MARGIN_NOISE_RATIO.recip()
        } else {
            // It is 1 for the farthest ordinary queries, whose beams are the widest already.
            (MAX_DISTANT_MARGIN_FACTOR + distance_ratio - MAX_DISTANCE_RATIO).max(1.0)
        };
        let calibrated_factor = effort.margin / stored.margin;
        let hard_width = stored.scale_margin(calibrated_factor.max(1.0)).hard_width;
        Some(SearchEffort {
            min_width: effort.min_width,
            hard_width: hard_width.min(effort.hard_width).max(effort.min_width),
            ..stored.scale_margin(calibrated_factor.max(min_factor))
        })
    }

    pub fn has_measured_queries(&self) -> bool {
        self.sampled_queries.is_some()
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
            let ratio = if workload.is_persistently_shifted() {
                SHIFTED_SERVING_COST_RATIO
            } else {
                SERVING_COST_RATIO
            };
            let serving_cost = workload.get_serving_cost() / (ratio * MIN_SAMPLE_SIZE) as u64;
            is_old(calibration) || serving_cost > calibration.node_count
        });
        (is_due && workload.get_sampled_count() >= self.get_sample_size())
            .then_some(QuerySource::SampledQueries)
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
