//! The search effort that measurements showed to be sufficient. `maintenance::measurement` takes
//! the measurements.
//!
//! The effort comes from probes that are derived from the rows, so it holds from the first query
//! on and for any mix of queries. Sampled queries can only raise it: easy and hard queries can look
//! alike, so a period of easy ones says nothing about those that follow.

mod evaluation;
mod factor_fit;
mod fit;
mod growth_limit;
mod margin_profile;
mod merged_fit;
mod query_features;
mod recall_curve;
mod released_profiles;

use std::ops::Range;

use serde::{Deserialize, Serialize};

use evaluation::Evaluation;
pub(crate) use factor_fit::{fit_follow_ups, fit_margin_factor, fit_recent_rows, fit_unusual_rows};
pub(crate) use fit::{ExtremeRows, fit_profile, fit_region_margin, get_quantile};
pub(crate) use growth_limit::DistantGrowthLimit;
use growth_limit::fit_growth_limit;
pub(crate) use margin_profile::{MarginProfile, Ramp};
pub(crate) use merged_fit::MergedCurves;
use query_features::SPARSENESS_INDEX;
pub(crate) use query_features::{DistanceGrowth, QueryFeatures, REGION_SIGNAL_COUNT, TailLimits};
pub(crate) use recall_curve::{Observation, RecallCurve};

use crate::workload::Workload;

/// The values of k that are measured. A search for another k runs as one for the next greater value,
/// because the required margin peaks wherever k just exceeds the size of the data's clusters. The
/// values just above 10, 100 and 1,000 serve those in a table with deleted rows.
pub(crate) const CALIBRATED_KS: [usize; 15] = [
    1, 10, 13, 20, 30, 45, 70, 100, 130, 200, 300, 450, 700, 1000, 1300,
];
/// The index of the k at which sampled queries are measured. It is cheap, and less noisy than 1.
pub(crate) const SAMPLED_K_INDEX: usize = 1;
/// The least number of a shard's nearest rows whose recall is calibrated for a merged result.
pub(crate) const MERGED_K: usize = 2;
/// The number of signals by which rows are screened: the region signals, then the distance ratio,
/// the lack of edges and their length. A query that misses a topic cannot observe that topic's edges.
pub(crate) const ROW_SIGNAL_COUNT: usize = REGION_SIGNAL_COUNT + 3;
const MIN_SAMPLE_SIZE: usize = 200;
const MAX_SAMPLE_SIZE: usize = 1000;
/// Keeps the sampled queries at about one byte per row at 128 dimensions.
const NODES_PER_SAMPLED_QUERY: usize = 400;
/// Sampled queries are measured again once serving has cost as much as this many scans.
const SCANS_PER_MEASUREMENT: u64 = 20_000;
/// A smaller table counts as having this many nodes, because its measurement is mostly searches.
const MIN_SCAN_COST: u64 = 20_000;
/// A measurement is repeated once the changes since reach this fraction of its node count.
pub(crate) const MAX_AGE: f32 = 0.5;
/// Outside a bulk load, each replica starts its calibration at an age in this range.
pub(crate) const EARLY_START_AGES: Range<f32> = 0.35..MAX_AGE;
/// Recent rows are measured whenever the changes reach this fraction of the nodes, and this count.
const MAX_RECENT_AGE: f32 = 0.04;
const MIN_RECENT_CHANGE_COUNT: u64 = 1000;
/// The same fraction for the screening of recent rows, which rarely leads to a scan.
const MAX_SCREENING_AGE: f32 = 0.005;
/// The result for sampled queries is dropped at this age, if no queries have renewed it.
const EXPIRY_AGE: f32 = 2.0;
/// Rows that no measurement has seen may be harder than all others. The margin therefore also grows
/// by this times the share that is unscreened or overdue for a measurement, up to
/// `MAX_UNCHECKED_RESERVE`.
const UNCHECKED_GROWTH: f32 = 2.5;
const MAX_UNCHECKED_RESERVE: f32 = 0.3;
/// From this age on, queries no longer pause the next calibration, and status waits for it.
const OVERDUE_AGE: f32 = 0.6;
/// Margins hardly depend on a graph's size or churn (journal 207). But from this age on they grow with
/// its square, so that queries soon scan, and all threads take part in the next calibration.
const OBSOLETE_AGE: f32 = 1.0;

/// One per `CALIBRATED_KS`. `None` if a scan is cheaper, or if that k was not measured.
pub(crate) type Profiles = [Option<FittedProfile>; CALIBRATED_KS.len()];

/// Returns the number of `CALIBRATED_KS` that are less than `k`.
pub(crate) const fn find_k_index(k: usize) -> usize {
    let mut index = 0;
    while index < CALIBRATED_KS.len() && CALIBRATED_KS[index] < k {
        index += 1;
    }
    index
}

/// Returns how much a beam typically widens if its margin is multiplied by `margin_factor`.
fn estimate_width_factor(margin_factor: f32) -> f32 {
    margin_factor * margin_factor.sqrt()
}

/// Returns the number of queries per measured set. More narrow the confidence interval of the
/// recall, and therefore the beams.
fn get_sample_size(node_count: u64) -> usize {
    (node_count as usize / NODES_PER_SAMPLED_QUERY).clamp(MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE)
}

/// When a graph search may stop, and what that costs.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SearchEffort {
    /// The number of nearest nodes to search for, with which `margin` was measured.
    pub rank: usize,
    /// See [`BeamSearch::expand_margin`](crate::graph::BeamSearch::expand_margin).
    pub margin: f32,
    /// The mean width of the beams of queries that resemble the rows.
    pub mean_width: f32,
    /// A search with a wider beam must scan, because the measurement assumed that it does.
    pub max_width: usize,
    pub tail_limits: TailLimits,
}

impl SearchEffort {
    pub fn scale_margin(self, factor: f32) -> Self {
        Self {
            margin: self.margin * factor,
            mean_width: self.mean_width * estimate_width_factor(factor),
            ..self
        }
    }
}

/// The counters of a table when a measurement started.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct GraphVersion {
    pub node_count: u64,
    pub change_count: u64,
}

impl GraphVersion {
    /// Returns the changes up to `change_count` as a fraction of the nodes.
    pub fn get_age(self, change_count: u64) -> f32 {
        change_count.saturating_sub(self.change_count) as f32 / self.node_count.max(1) as f32
    }

    fn needs_check(self, change_count: u64, max_age: f32) -> bool {
        self.get_age(change_count) >= max_age
            && change_count.saturating_sub(self.change_count) >= MIN_RECENT_CHANGE_COUNT
    }
}

/// The margins for one k, and their results for stored rows as queries.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FittedProfile {
    pub margins: MarginProfile,
    pub mean_width: f32,
    pub recall: f32,
    /// The greatest [distance growth](crate::graph::BeamSearch::compute_distance_growth) that the
    /// margins cover.
    pub growth_limit: DistanceGrowth,
    /// `None` in a profile of an earlier release.
    pub distant_growth_limit: Option<DistantGrowthLimit>,
}

impl FittedProfile {
    /// Returns `None` if a scan, which costs as much as a beam of `max_width`, is cheaper.
    fn new(rows: &[RecallCurve], margins: MarginProfile, max_width: f32) -> Option<Self> {
        let evaluation = Evaluation::new(rows, margins, max_width);
        (evaluation.mean_width <= max_width).then_some(Self {
            margins,
            mean_width: evaluation.mean_width,
            recall: evaluation.mean_recall,
            growth_limit: fit_growth_limit(rows)?,
            distant_growth_limit: None,
        })
    }
}

/// The result of measuring probes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ProbeCalibration {
    #[serde(with = "released_profiles")]
    pub profiles: Profiles,
    /// The argument of [`MarginProfile::scale_inner_margins`] for k = 10 if only the nearest `MERGED_K`
    /// rows matter. At most 1.
    pub merged_factor: f32,
    /// For each signal, the value above which a row is extreme.
    pub signal_thresholds: [f32; ROW_SIGNAL_COUNT],
    /// See [`SearchEffort::max_width`].
    pub max_width: usize,
    pub version: GraphVersion,
    /// Set if it was measured during a bulk load, which soon outdates it. It then has the least sample
    /// size, and no profiles for the greater values of k.
    pub is_provisional: bool,
}

impl ProbeCalibration {
    /// Returns whether a row with `features` would count toward a new topic in a screening.
    fn is_extreme(&self, features: QueryFeatures) -> bool {
        let signals = (features.get_region_signals().into_iter()).chain([features.distance_ratio]);
        (signals.zip(self.signal_thresholds)).any(|(signal, threshold)| signal > threshold)
    }

    pub fn get_extreme_sparseness(&self) -> f32 {
        self.signal_thresholds[SPARSENESS_INDEX]
    }

    /// Returns the number of stored rows that are probes.
    pub fn get_probe_count(&self) -> usize {
        if self.is_provisional {
            MIN_SAMPLE_SIZE
        } else {
            get_sample_size(self.version.node_count)
        }
    }
}

/// The result of measuring sampled queries or recent rows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueryCalibration {
    /// Multiplies the margins of the probes. At least 1.
    pub margin_factor: f32,
    /// Likewise for their region margins only.
    pub region_factor: f32,
    /// NaN if no query was measured.
    pub recall: f32,
    pub version: GraphVersion,
}

/// Where the queries of a measurement come from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum QuerySource {
    Probes,
    SampledQueries,
    /// The newest rows, which may be harder to search among than those that were calibrated.
    RecentRows,
    /// Those of the newest rows that have extreme signals, if unusually many do.
    UnusualRows,
}

/// The latest result for each [`QuerySource`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calibrations {
    /// Boxed, because most tenants have none.
    probes: Option<Box<ProbeCalibration>>,
    queries: Option<QueryCalibration>,
    /// Its factors are the greatest since `probes`, and its recall is the lowest.
    recent_rows: Option<QueryCalibration>,
    /// Likewise.
    unusual_rows: Option<QueryCalibration>,
    /// Set if an earlier release measured `probes`, at fewer values of k. A calibration is then due.
    #[serde(skip)]
    pub lacks_profiles: bool,
    /// The `change_count` of the latest screening whose rows needed greater margins.
    #[serde(skip)]
    raised_change_count: u64,
}

impl Calibrations {
    /// Returns `None` if the query must scan, as every query does before the first calibration.
    ///
    /// `change_count` is `None` if audits verify the search. They replace the reserves for the changes
    /// that no measurement has seen.
    pub fn get_effort(
        &self,
        k: usize,
        features: QueryFeatures,
        change_count: impl Into<Option<u64>>,
    ) -> Option<SearchEffort> {
        self.compute_effort(k, features, change_count.into(), 1.0)
    }

    /// Like `get_effort`, if the nearest `k` rows are merged with other shards' into ten or more.
    pub fn get_merged_effort(
        &self,
        k: usize,
        features: QueryFeatures,
        change_count: impl Into<Option<u64>>,
    ) -> Option<SearchEffort> {
        let base_k = CALIBRATED_KS[SAMPLED_K_INDEX];
        if k > MERGED_K {
            return self.get_effort(k.max(base_k), features, change_count);
        }
        let factor = self.probes.as_ref()?.merged_factor;
        Some(SearchEffort {
            rank: MERGED_K,
            ..self.compute_effort(base_k, features, change_count.into(), factor)?
        })
    }

    /// `inner_factor` is the argument of [`MarginProfile::scale_inner_margins`].
    fn compute_effort(
        &self,
        k: usize,
        features: QueryFeatures,
        change_count: Option<u64>,
        inner_factor: f32,
    ) -> Option<SearchEffort> {
        let probes = self.probes.as_ref()?;
        let sampled = probes.profiles[SAMPLED_K_INDEX].as_ref()?;
        let mut pairs = CALIBRATED_KS
            .iter()
            .zip(&probes.profiles)
            .skip(find_k_index(k));
        let (rank, profile) = pairs.find_map(|(&rank, profile)| Some((rank, profile.as_ref()?)))?;
        let region_factor = self.unusual_rows.map_or(1.0, |rows| rows.region_factor);
        // A new topic is measured only with the whole margins for k = 10, so no search may have less.
        let has_new_topic = self.unusual_rows.is_some_and(|rows| !rows.recall.is_nan());
        let inner_factor = if has_new_topic { 1.0 } else { inner_factor };
        let get_margin = |profile: &FittedProfile| {
            let margins = profile.margins.scale_region_margins(region_factor);
            margins
                .scale_inner_margins(inner_factor)
                .get_margin_with_reserve(features)
        };
        let mut effort = SearchEffort {
            rank,
            margin: get_margin(profile),
            mean_width: profile.mean_width,
            max_width: probes.max_width,
            tail_limits: TailLimits {
                distance_growth: profile.growth_limit,
                distant_growth: profile.distant_growth_limit,
                sparseness: profile.margins.regions[SPARSENESS_INDEX].start,
            },
        };
        // Searches for fewer than ten results take the same steps, but their recall is noisier.
        if k < CALIBRATED_KS[SAMPLED_K_INDEX] {
            effort.margin = get_margin(probes.profiles[0].as_ref()?).max(get_margin(sampled));
        } else if has_new_topic && (change_count.is_some() || probes.is_extreme(features)) {
            // This doubles a filtered beam, so audits replace it for ordinary queries (journal 2160).
            effort.margin = effort.margin.max(get_margin(sampled));
        }
        let change_count = change_count.unwrap_or(0);
        effort.mean_width *= estimate_width_factor(inner_factor);
        let age = probes.version.get_age(change_count);
        let results = self.queries.iter().chain(&self.recent_rows);
        let query_factor = results
            .chain(&self.unusual_rows)
            .map(|result| result.margin_factor)
            .fold(1.0, f32::max);
        let overdue_age = self.get_checked_version()?.get_age(change_count) - MAX_RECENT_AGE;
        let unchecked_age = overdue_age.max(self.get_screened_version()?.get_age(change_count));
        let reserve = MAX_UNCHECKED_RESERVE.min(UNCHECKED_GROWTH * unchecked_age);
        let age_factor = (age / OBSOLETE_AGE).max(1.0).powi(2);
        Some(effort.scale_margin(query_factor * (1.0 + reserve) * age_factor))
    }

    /// Returns whether any search may use the graph. The checks between calibrations need this profile.
    pub fn allows_graph_search(&self) -> bool {
        let probes = self.probes.as_ref();
        probes.is_some_and(|probes| probes.profiles[SAMPLED_K_INDEX].is_some())
    }

    /// Completes a deserialized value with the `profiles` of the root's extension, if there is one.
    pub fn restore_profiles(&mut self, profiles: Option<Profiles>) {
        if let Some(probes) = &mut self.probes {
            self.lacks_profiles = profiles.is_none();
            probes.profiles = profiles.unwrap_or(probes.profiles);
        }
    }

    /// Returns whether the next calibration should have finished by now.
    pub fn is_overdue(&self, change_count: u64) -> bool {
        self.is_provisional() || self.has_reached_age(OVERDUE_AGE, change_count)
    }

    /// Returns whether searches scan, or soon will, until it does.
    pub fn is_obsolete(&self, change_count: u64) -> bool {
        self.has_reached_age(OBSOLETE_AGE, change_count)
    }

    pub fn is_provisional(&self) -> bool {
        self.probes
            .as_ref()
            .is_some_and(|probes| probes.is_provisional)
    }

    pub fn has_reached_age(&self, age: f32, change_count: u64) -> bool {
        let probes = self.probes.as_ref();
        probes.is_none_or(|probes| probes.version.get_age(change_count) >= age)
    }

    pub fn get_probe_calibration(&self) -> Option<&ProbeCalibration> {
        self.probes.as_deref()
    }

    /// Returns the number of queries to sample for the next measurement.
    pub fn get_sample_size(&self) -> usize {
        let probes = self.probes.as_ref();
        get_sample_size(probes.map_or(0, |probes| probes.version.node_count))
    }

    /// Returns the lowest mean recall of stored rows and of sampled queries.
    pub fn get_recall(&self) -> Option<f32> {
        let profiles = self.probes.as_ref()?.profiles.iter().flatten();
        let query_recall = self.queries.map_or(1.0, |queries| queries.recall);
        Some(profiles.fold(query_recall, |recall, profile| recall.min(profile.recall)))
    }

    /// Returns the latest version whose rows have been measured.
    pub fn get_checked_version(&self) -> Option<GraphVersion> {
        let version = self.probes.as_ref()?.version;
        Some(self.recent_rows.map_or(version, |result| result.version))
    }

    /// Returns the latest version whose rows have been screened for extreme signals.
    pub fn get_screened_version(&self) -> Option<GraphVersion> {
        let version = self.probes.as_ref()?.version;
        Some(self.unusual_rows.map_or(version, |result| result.version))
    }

    pub fn is_recent_row_check_due(&self, change_count: u64) -> bool {
        let version = self.get_checked_version();
        version.is_some_and(|version| version.needs_check(change_count, MAX_RECENT_AGE))
    }

    /// Returns the source that needs a new measurement, if any.
    pub fn find_due_source(&self, change_count: u64, workload: &Workload) -> Option<QuerySource> {
        let is_old = |version: GraphVersion| version.get_age(change_count) >= MAX_AGE;
        let Some(probes) = self
            .probes
            .as_ref()
            .filter(|probes| !is_old(probes.version) && !self.lacks_profiles)
        else {
            return Some(QuerySource::Probes);
        };
        // Nothing needs to be checked while searches scan.
        probes.profiles[SAMPLED_K_INDEX]?;
        if self.is_recent_row_check_due(change_count) {
            return Some(QuerySource::RecentRows);
        }
        if self
            .get_screened_version()?
            .needs_check(change_count, MAX_SCREENING_AGE)
        {
            return Some(QuerySource::UnusualRows);
        }
        let scan_count = workload.get_serving_cost() / probes.version.node_count.max(MIN_SCAN_COST);
        let is_busy = scan_count >= SCANS_PER_MEASUREMENT;
        let is_due = is_busy || self.queries.is_none_or(|queries| is_old(queries.version));
        (is_due && workload.get_sampled_count() >= self.get_sample_size())
            .then_some(QuerySource::SampledQueries)
    }

    pub fn set_probe_calibration(&mut self, calibration: ProbeCalibration) {
        // The sample is not saved, so a loaded result may have no queries to renew it.
        let change_count = calibration.version.change_count;
        self.queries
            .take_if(|queries| queries.version.get_age(change_count) >= EXPIRY_AGE);
        // Screenings run during a calibration, and cover rows that it has not seen.
        self.unusual_rows
            .take_if(|_| self.raised_change_count <= change_count);
        (self.recent_rows, self.lacks_profiles) = (None, false);
        self.probes = Some(Box::new(calibration));
    }

    pub fn set_query_calibration(
        &mut self,
        source: QuerySource,
        mut calibration: QueryCalibration,
    ) {
        let result = match source {
            QuerySource::RecentRows => &mut self.recent_rows,
            QuerySource::UnusualRows => {
                if calibration.margin_factor.max(calibration.region_factor) > 1.0 {
                    self.raised_change_count = calibration.version.change_count;
                }
                &mut self.unusual_rows
            }
            QuerySource::Probes | QuerySource::SampledQueries => {
                self.queries = Some(calibration);
                return;
            }
        };
        if let Some(old) = result {
            calibration.margin_factor = calibration.margin_factor.max(old.margin_factor);
            calibration.region_factor = calibration.region_factor.max(old.region_factor);
            calibration.recall = calibration.recall.min(old.recall);
        }
        *result = Some(calibration);
    }
}
