//! The sets of probes that a full calibration measures, each chosen from the results so far.
//!
//! 1. Random probes of each [`PROBE_KINDS`] decide the margins of most queries.
//! 2. The rows with the greatest values of each region signal decide the margins of queries like them.
//!    Those of the other signals constrain the margins of all queries.
//! 3. *Follow-ups* are rows near the probes that missed results. If misses are spread evenly, their
//!    recall is that of any rows. If a topic has most of the misses, it also gets most follow-ups,
//!    whether or not a signal identifies it.

use hashbrown::HashSet;
use rand::prelude::*;

use super::copy_filter::CopyFilter;
use super::edge_check::EdgeCheck;
use super::measurement::{SeriesStep, get_query_counts};
use super::probe::{ProbeQuery, ProbeResult, list_curves};
use super::probe_kind::{ABSENT_MEAN_KIND_INDEX, PROBE_KINDS, sample_slots};
use super::screening::{RATIO_SIGNAL_INDEX, Screening};
use crate::calibration::{
    CALIBRATED_KS, ExtremeRows, FittedProfile, GraphVersion, MergedCurves, ProbeCalibration,
    REGION_SIGNAL_COUNT, ROW_SIGNAL_COUNT, Ramp, SAMPLED_K_INDEX, find_k_index, fit_follow_ups,
    fit_profile, fit_region_margin,
};
use crate::graph::get_min_beam_width;
use crate::row_source::RowSource;
use crate::table::Table;

/// The number of screened rows, as a multiple of the sample size.
const SCREENING_FACTOR: usize = 8;
/// The share of the rows that count as extreme in one signal, and get a region's full margin.
const EXTREME_SHARE: f32 = 0.03;
/// The share of the rows that get a part of it.
const RAMP_SHARE: f32 = 0.15;
/// The share of the rows from which those with a high distance ratio are sampled. If it were smaller,
/// the far ramp could start just below them.
const DISTANT_SHARE: f32 = 0.24;
/// Each round follows up the misses of the previous one, and concentrates further on the worst topics.
const FOLLOW_UP_ROUND_COUNT: usize = 3;
/// Only probes with less recall get follow-ups.
const MAX_FOLLOWED_RECALL: f32 = 0.97;
/// Divides the sample size.
const FOLLOW_UP_DIVISOR: usize = 2;
/// The results for a greater k extend beyond a rare topic, and are expensive to measure.
const MAX_TOPIC_K_COUNT: usize = find_k_index(450) + 1;
/// Covers k = 100 in a table with deleted rows.
const PROVISIONAL_K_COUNT: usize = find_k_index(130) + 1;
/// The indexes of the values of k whose misses get follow-ups, in descending order.
const FOLLOWED_K_INDEXES: [usize; 2] = [find_k_index(100), SAMPLED_K_INDEX];

/// What the series waits for.
#[derive(Clone, Copy)]
enum Stage {
    Start,
    RandomProbes { kind_index: usize },
    Screening,
    ExtremeRows { signal_index: usize },
    FollowUps { round: usize },
}

pub(super) struct ProbeSeries {
    stage: Stage,
    /// Precedes the probes, which are too few to notice a part of a rare topic that searches miss.
    edge_check: EdgeCheck,
    calibration: ProbeCalibration,
    /// The number of `CALIBRATED_KS` for which a graph search may be cheaper than a scan.
    k_count: usize,
    rng: SmallRng,
    screening: Screening,
    /// The results of the finished sets, in the order of the stages.
    sets: Vec<Vec<ProbeResult>>,
    /// A row that was measured again because of its own miss would bias its set.
    follow_up_slots: HashSet<u32>,
}

impl ProbeSeries {
    pub fn new(
        version: GraphVersion,
        max_width: usize,
        is_provisional: bool,
        edge_check: EdgeCheck,
    ) -> Self {
        let ks = if is_provisional {
            &CALIBRATED_KS[..PROVISIONAL_K_COUNT]
        } else {
            &CALIBRATED_KS
        };
        Self {
            stage: Stage::Start,
            edge_check,
            calibration: ProbeCalibration {
                profiles: Default::default(),
                merged_factor: 1.0,
                signal_thresholds: Default::default(),
                max_width,
                version,
                is_provisional,
            },
            k_count: ks.partition_point(|&k| get_min_beam_width(k) <= max_width),
            rng: SmallRng::seed_from_u64(version.change_count),
            screening: Screening::default(),
            sets: Vec::new(),
            follow_up_slots: HashSet::new(),
        }
    }

    pub fn run_step(
        &mut self,
        table: &Table,
        rows: &impl RowSource,
        results: Vec<ProbeResult>,
    ) -> SeriesStep {
        match self.stage {
            Stage::Start if !self.edge_check.check_next_slots(table, rows) => {
                return SeriesStep::Continue;
            }
            Stage::Screening if !self.screening.assess_next_slots(table, rows) => {
                return SeriesStep::Continue;
            }
            Stage::Start | Stage::Screening => {}
            _ => self.sets.push(results),
        }
        match self.finish_stage().filter(|_| self.k_count > 0) {
            Some(stage) => self.start_stage(table, rows, stage),
            None => SeriesStep::SetProfiles(Box::new(ProbeCalibration {
                merged_factor: self.fit_merged_factor().unwrap_or(1.0),
                ..self.calibration.clone()
            })),
        }
    }

    /// Returns the next stage, if any.
    fn finish_stage(&mut self) -> Option<Stage> {
        Some(match self.stage {
            Stage::Start => Stage::RandomProbes { kind_index: 0 },
            Stage::RandomProbes { kind_index } if kind_index + 1 < PROBE_KINDS.len() => {
                if kind_index == 0 {
                    self.limit_k_count();
                }
                let kind_index = kind_index + 1;
                Stage::RandomProbes { kind_index }
            }
            Stage::RandomProbes { .. } => Stage::Screening,
            Stage::Screening => {
                self.calibration.signal_thresholds = std::array::from_fn(|index| {
                    self.screening.find_threshold(index, EXTREME_SHARE)
                });
                Stage::ExtremeRows { signal_index: 0 }
            }
            Stage::ExtremeRows { signal_index } if signal_index + 1 < ROW_SIGNAL_COUNT => {
                let signal_index = signal_index + 1;
                Stage::ExtremeRows { signal_index }
            }
            Stage::ExtremeRows { .. } => {
                (0..self.k_count).for_each(|k_index| self.fit_margins(k_index));
                Stage::FollowUps { round: 1 }
            }
            Stage::FollowUps { round } => {
                self.raise_margins();
                (round < FOLLOW_UP_ROUND_COUNT).then_some(Stage::FollowUps { round: round + 1 })?
            }
        })
    }

    fn start_stage(&mut self, table: &Table, rows: &impl RowSource, stage: Stage) -> SeriesStep {
        self.stage = stage;
        let sample_size = self.calibration.get_probe_count();
        let create_query = |slot| ProbeQuery::from_slot(table, rows, slot);
        let mut k_count = self.k_count;
        let queries = match stage {
            Stage::Start | Stage::Screening => {
                let count = SCREENING_FACTOR * sample_size;
                self.screening =
                    Screening::new(sample_slots(table, rows, 1.0, count, &mut self.rng));
                return SeriesStep::Continue;
            }
            Stage::RandomProbes { kind_index } => {
                let (kind, copy_filter) = (&PROBE_KINDS[kind_index], &mut CopyFilter::default());
                (0..sample_size / kind.sample_divisor)
                    .filter_map(|_| kind.sample_query(table, rows, copy_filter, &mut self.rng))
                    .collect()
            }
            Stage::ExtremeRows { signal_index } => {
                if signal_index >= REGION_SIGNAL_COUNT {
                    k_count = k_count.min(MAX_TOPIC_K_COUNT);
                }
                let slots = self.list_extreme_slots(signal_index);
                slots.into_iter().filter_map(create_query).collect()
            }
            Stage::FollowUps { round } => {
                k_count = k_count.min(MAX_TOPIC_K_COUNT);
                let set_index = if round == 1 { 0 } else { self.sets.len() - 1 };
                let slots = self.sample_follow_ups(set_index, sample_size / FOLLOW_UP_DIVISOR);
                slots.into_iter().filter_map(create_query).collect()
            }
        };
        SeriesStep::Measure { queries, k_count }
    }

    fn list_extreme_slots(&self, signal_index: usize) -> Vec<u32> {
        let share = if signal_index == RATIO_SIGNAL_INDEX {
            DISTANT_SHARE
        } else {
            EXTREME_SHARE
        };
        let threshold = self.screening.find_threshold(signal_index, share);
        let slots = self.screening.iter_slots_above(signal_index, threshold);
        slots
            .step_by((share / EXTREME_SHARE).round() as usize)
            .collect()
    }

    /// Stops measuring the greatest k for which the stored rows alone make a scan cheaper.
    fn limit_k_count(&mut self) {
        let last_index = (0..self.k_count).rposition(|k_index| {
            let rows = list_curves(&self.sets[0], k_index);
            fit_profile(
                &rows,
                &[],
                &ExtremeRows::default(),
                self.calibration.max_width,
            )
            .is_some()
        });
        self.k_count = last_index.map_or(0, |index| index + 1);
    }

    fn fit_margins(&mut self, k_index: usize) {
        let max_width = self.calibration.max_width;
        let (random_sets, extreme_sets) = self.sets.split_at(PROBE_KINDS.len());
        let (region_sets, other_sets) = extreme_sets.split_at(REGION_SIGNAL_COUNT);
        let list_sets = |sets: &[Vec<ProbeResult>], k_index| {
            Vec::from_iter(sets.iter().map(|set| list_curves(set, k_index)))
        };
        let random_sets = list_sets(random_sets, k_index);
        // At k = 1, one or two misses would decide a region's margin.
        let mut region_sets = list_sets(region_sets, k_index.max(SAMPLED_K_INDEX));
        let regions = std::array::from_fn(|signal_index| Ramp {
            start: self.screening.find_threshold(signal_index, RAMP_SHARE),
            end: self.calibration.signal_thresholds[signal_index],
            margin: fit_region_margin(&mut region_sets[signal_index], signal_index, max_width),
        });
        let extreme_rows = ExtremeRows {
            regions,
            sets: list_sets(other_sets, k_index),
        };
        self.calibration.profiles[k_index] =
            fit_profile(&random_sets[0], &random_sets[1..], &extreme_rows, max_width);
    }

    /// Raises the margins for the last set.
    fn raise_margins(&mut self) {
        let max_width = self.calibration.max_width;
        for (k_index, profile) in self.calibration.profiles.iter_mut().enumerate() {
            let [rows, follow_ups] =
                [0, self.sets.len() - 1].map(|index| list_curves(&self.sets[index], k_index));
            *profile = profile.and_then(|old| {
                Some(FittedProfile {
                    distant_growth_limit: old.distant_growth_limit,
                    ..fit_follow_ups(&rows, &follow_ups, old.margins, max_width)?
                })
            });
        }
    }

    fn fit_merged_factor(&self) -> Option<f32> {
        let margins = self.calibration.profiles[SAMPLED_K_INDEX]?.margins;
        let list_set = |index: usize| list_curves(&self.sets[index], SAMPLED_K_INDEX);
        let mut curves = MergedCurves::default();
        for index in 0..self.sets.len() {
            match PROBE_KINDS.get(index) {
                Some(kind) if kind.excludes_rows => curves.excluding_sets.push(list_set(index)),
                Some(_) => curves
                    .including_sets
                    .push([index, ABSENT_MEAN_KIND_INDEX].map(list_set)),
                None => curves.hard_sets.push(list_set(index)),
            }
        }
        Some(curves.fit_factor(margins, self.calibration.max_width))
    }

    /// Draws up to `count` slots near the probes of a set. Those that are measured at a greater k come
    /// first, and follow the misses at that k. Misses at k = 1 are too few to follow.
    fn sample_follow_ups(&mut self, set_index: usize, count: usize) -> Vec<u32> {
        let mut slots = Vec::new();
        for k_index in FOLLOWED_K_INDEXES {
            let candidates = self.list_follow_up_candidates(set_index, k_index);
            let missing_count = get_query_counts(count)[k_index] - slots.len();
            let sample = candidates
                .sample_weighted(&mut self.rng, missing_count, |&(_, weight)| weight)
                .expect("the weights are positive");
            slots.extend(sample.map(|&(slot, _)| slot));
            self.follow_up_slots.extend(&slots);
        }
        slots
    }

    /// Returns distinct slots, each weighted by the shortfall in recall of a probe near it.
    fn list_follow_up_candidates(&self, set_index: usize, k_index: usize) -> Vec<(u32, f32)> {
        let max_width = self.calibration.max_width as f32;
        let find_shortfall = |result: &ProbeResult| {
            let margins = self.calibration.profiles[k_index]?.margins;
            let outcome = result
                .curves
                .get(k_index)?
                .replay_search(&margins, max_width);
            Some(MAX_FOLLOWED_RECALL - outcome.recall).filter(|&shortfall| shortfall > 0.0)
        };
        let (mut candidates, mut listed_slots) = (Vec::new(), self.follow_up_slots.clone());
        for result in &self.sets[set_index] {
            if let Some(shortfall) = find_shortfall(result) {
                let slots = result.near_slots.iter().copied();
                let new_slots = slots.filter(|&slot| listed_slots.insert(slot));
                candidates.extend(new_slots.map(|slot| (slot, shortfall)));
            }
        }
        candidates
    }
}
