//! Chooses the cheapest margins with which every measured set of queries has sufficient recall.

use ordered_float::OrderedFloat;

use super::evaluation::{
    Evaluation, HARD_TOPIC_RESERVE, MAX_MARGIN, MIN_MARGIN, find_least_sufficient,
};
use super::{
    DistantGrowthLimit, FittedProfile, MarginProfile, REGION_SIGNAL_COUNT, Ramp, RecallCurve,
};

/// The factor between the near margins that are tried.
const NEAR_MARGIN_STEP: f32 = 1.08;
/// The candidates for the ends of the far ramp, as quantiles of the stored rows' ratios. The
/// first wins a tie.
const RATIO_QUANTILES: [(f32, f32); 4] = [(0.95, 1.0), (0.8, 0.95), (0.6, 0.9), (0.4, 0.8)];
/// The most extreme one in this many of a region's rows must also have sufficient recall by themselves.
const ROWS_PER_EXTREME_ROW: usize = 4;
/// The share of queries for which each synthetic set stands in the cost.
const SYNTHETIC_COST_WEIGHT: f32 = 0.002;
/// Each 0.01 of recall in the worst set is worth this many percent of the cost. Where ordinary
/// queries hardly pay for it, recall is therefore well above the minimum.
const RECALL_LOSS_WEIGHT: f32 = 5.0;
/// The multiples of the least sufficient far margin that are tried.
const FAR_MARGIN_FACTORS: [f32; 3] = [1.0, 1.2, 1.5];

/// What the rows with extreme signals require.
#[derive(Default)]
pub(crate) struct ExtremeRows {
    /// One per region signal.
    pub regions: [Ramp; REGION_SIGNAL_COUNT],
    /// One per other signal.
    pub sets: Vec<Vec<RecallCurve>>,
}

/// The curves of the probes for one k.
struct ProbeCurves<'a> {
    rows: &'a [RecallCurve],
    synthetic_sets: &'a [Vec<RecallCurve>],
    extreme_rows: &'a ExtremeRows,
    max_width: f32,
}

impl ProbeCurves<'_> {
    fn is_sufficient(&self, margins: MarginProfile) -> bool {
        let evaluate = |set| Evaluation::new(set, margins, self.max_width);
        let mut extreme_sets = self.extreme_rows.sets.iter().filter(|set| !set.is_empty());
        let rows = evaluate(self.rows);
        rows.is_sufficient()
            && extreme_sets.all(|set| evaluate(set).is_sufficient_for_subset(&rows))
            && self
                .synthetic_sets
                .iter()
                .all(|set| evaluate(set).is_sufficient())
    }

    fn compute_cost(&self, margins: MarginProfile) -> f32 {
        let evaluate = |curves| Evaluation::new(curves, margins, self.max_width);
        let Evaluation {
            mut mean_width,
            mut mean_recall,
            ..
        } = evaluate(self.rows);
        for evaluation in self.synthetic_sets.iter().map(|set| evaluate(set)) {
            mean_width += SYNTHETIC_COST_WEIGHT * evaluation.mean_width;
            mean_recall = mean_recall.min(evaluation.mean_recall);
        }
        mean_width * (1.0 + RECALL_LOSS_WEIGHT * (1.0 - mean_recall))
    }

    /// Returns the margin that widens the beams of half of the rows. The least width often suffices
    /// by itself, but only a margin widens the beam of an unusual query.
    fn find_min_margin(&self) -> f32 {
        let mut margins = Vec::from_iter(self.rows.iter().map(RecallCurve::get_initial_margin));
        // A query whose nearest rows are all copies of one vector has no meaningful margin.
        margins.retain(|margin| (MIN_MARGIN..MAX_MARGIN).contains(margin));
        margins.sort_unstable_by(f32::total_cmp);
        get_quantile(&margins, 0.5).unwrap_or(MIN_MARGIN)
    }

    /// Returns sufficient profiles: the least constant margin, and for each lower near margin the
    /// least far margin that compensates for it.
    fn list_profiles(&self) -> Option<Vec<MarginProfile>> {
        let min_margin = self.find_min_margin();
        let mut ratios = Vec::from_iter(self.rows.iter().map(|row| row.features.distance_ratio));
        ratios.sort_unstable_by(f32::total_cmp);

        let mut profiles = Vec::new();
        let list_variants = |profile: MarginProfile| {
            FAR_MARGIN_FACTORS.map(|factor| profile.with_far_margin(profile.far.margin * factor))
        };
        for (start_quantile, end_quantile) in RATIO_QUANTILES {
            let start = get_quantile(&ratios, start_quantile)?;
            let end = get_quantile(&ratios, end_quantile)?;
            let create_constant = |margin| MarginProfile {
                near_margin: margin,
                far: Ramp { start, end, margin },
                regions: self.extreme_rows.regions,
            };
            let is_sufficient = |margin| self.is_sufficient(create_constant(margin));
            let mut profile = create_constant(find_least_sufficient(min_margin, is_sufficient)?);
            profiles.extend(list_variants(profile));
            while profile.near_margin > min_margin {
                profile.near_margin = min_margin.max(profile.near_margin / NEAR_MARGIN_STEP);
                let is_sufficient = |margin| self.is_sufficient(profile.with_far_margin(margin));
                let Some(margin) = find_least_sufficient(profile.far.margin, is_sufficient) else {
                    break;
                };
                profile.far.margin = margin;
                profiles.extend(list_variants(profile));
            }
        }
        Some(profiles)
    }
}

/// Returns the cheapest margins that suffice for `rows` and for each of `synthetic_sets`, unless a
/// scan is cheaper. A beam of `max_width` costs as much as a scan.
pub(crate) fn fit_profile(
    rows: &[RecallCurve],
    synthetic_sets: &[Vec<RecallCurve>],
    extreme_rows: &ExtremeRows,
    max_width: usize,
) -> Option<FittedProfile> {
    let max_width = max_width as f32;
    let curves = ProbeCurves {
        rows,
        synthetic_sets,
        extreme_rows,
        max_width,
    };
    let profiles = curves.list_profiles()?.into_iter();
    let margins = profiles.min_by_key(|&margins| OrderedFloat(curves.compute_cost(margins)))?;
    Some(FittedProfile {
        distant_growth_limit: DistantGrowthLimit::fit(rows, synthetic_sets),
        ..FittedProfile::new(rows, margins, max_width)?
    })
}

/// Returns the margin for `rows`, which have the greatest values of one region signal.
pub(crate) fn fit_region_margin(
    rows: &mut [RecallCurve],
    signal_index: usize,
    max_width: usize,
) -> f32 {
    rows.sort_by_key(|row| OrderedFloat(-row.features.get_region_signals()[signal_index]));
    let extreme_rows = &rows[..rows.len() / ROWS_PER_EXTREME_ROW];
    let is_sufficient = |margin| {
        let (margins, max_width) = (MarginProfile::from_constant(margin), max_width as f32);
        is_region_sufficient(rows, margins, max_width)
            && !Evaluation::new(extreme_rows, margins, max_width)
                .is_clearly_insufficient(HARD_TOPIC_RESERVE)
    };
    find_least_sufficient(MIN_MARGIN, is_sufficient).unwrap_or(MAX_MARGIN)
}

pub(super) fn is_region_sufficient(
    rows: &[RecallCurve],
    margins: MarginProfile,
    max_width: f32,
) -> bool {
    rows.is_empty()
        || Evaluation::new(rows, margins, max_width)
            .is_sufficient_for_small_group(HARD_TOPIC_RESERVE)
}

pub(crate) fn get_quantile(sorted_values: &[f32], share: f32) -> Option<f32> {
    let last_index = sorted_values.len().checked_sub(1)?;
    Some(sorted_values[(last_index as f32 * share) as usize])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calibration::{Observation, QueryFeatures, fit_follow_ups, fit_margin_factor};

    fn create_query_features(distance_ratio: f32) -> QueryFeatures {
        QueryFeatures {
            distance_ratio,
            ..QueryFeatures::default()
        }
    }

    fn fit_margins(rows: &[RecallCurve], sets: &[Vec<RecallCurve>]) -> MarginProfile {
        let profile = fit_profile(rows, sets, &ExtremeRows::default(), 1000);
        profile.unwrap().margins
    }

    /// Returns queries whose recall is 0.5 up to a margin just below `required_margin`, and then 1.
    fn create_curves(distance_ratio: f32, required_margin: f32) -> Vec<RecallCurve> {
        let points = [
            (0.1, 0.5),
            (0.99 * required_margin, 0.5),
            (required_margin, 1.0),
        ];
        let observations = points.map(|(margin, recall)| Observation {
            width: 100.0 * margin,
            margin,
            recall,
            leading_recall: recall,
        });
        let curve = RecallCurve {
            features: create_query_features(distance_ratio),
            observations: observations.into(),
            is_saturated: true,
            distance_growth: Default::default(),
            tail_distance: 0.0,
        };
        vec![curve; 100]
    }

    #[test]
    fn only_distant_queries_get_the_margin_of_a_hard_distant_set() {
        let sets = [create_curves(2.0, 0.3), create_curves(2.0, 0.9)];
        let margins = fit_margins(&create_curves(1.0, 0.2), &sets);
        let get_margin = |ratio| margins.get_margin(create_query_features(ratio));
        assert!((0.199..0.22).contains(&get_margin(1.0)), "{margins:?}");
        for ratio in [2.0, f32::NAN] {
            assert!((0.899..1.1).contains(&get_margin(ratio)), "{margins:?}");
        }
    }

    #[test]
    fn hard_set_that_looks_like_the_rows_raises_their_margin_or_makes_them_scan() {
        let (rows, sets) = (create_curves(1.0, 0.2), [create_curves(1.0, 0.9)]);
        assert!(fit_margins(&rows, &sets).near_margin > 0.899);
        assert!(fit_profile(&rows, &sets, &ExtremeRows::default(), 80).is_none());
    }

    #[test]
    fn margins_do_not_depend_on_the_order_of_the_rows() {
        let mut rows = create_curves(1.0, 0.2);
        for observation in &mut rows[0].observations {
            observation.margin *= 50.0;
        }
        for _ in 0..rows.len() {
            rows.rotate_left(1);
            assert!(fit_margins(&rows, &[]).near_margin < 1.0);
        }
    }

    #[test]
    fn rare_hard_rows_get_their_margin() {
        let mut rows = vec![create_curves(1.0, 0.2); 10].concat();
        rows[..14].clone_from_slice(&create_curves(1.0, 0.9)[..14]);
        rows[..14]
            .iter_mut()
            .for_each(|row| row.features.flatness = 20.0);
        rows.reverse();
        assert!(fit_region_margin(&mut rows, 1, 1000) > 0.891);
    }

    #[test]
    fn follow_ups_raise_the_margins_within_a_limit_and_never_lower_them() {
        let rows = create_curves(1.0, 0.4);
        let margins = MarginProfile::from_constant(0.4);
        for (required_margin, expected) in [(0.2, 0.4), (0.6, 0.6), (9.0, 0.8)] {
            let profile =
                fit_follow_ups(&rows, &create_curves(1.0, required_margin), margins, 1000);
            let actual = profile.unwrap().margins.near_margin;
            assert!((actual - expected).abs() < 0.01, "near_margin={actual}");
        }
    }

    #[test]
    fn sampled_queries_raise_the_margins_and_never_lower_them() {
        let margins = fit_margins(&create_curves(1.0, 0.4), &[]);
        let fit_factor =
            |margin| fit_margin_factor(&create_curves(1.0, margin), margins, 1000).margin_factor;
        assert_eq!((fit_factor(0.2), fit_factor(1.2).round()), (1.0, 3.0));
    }
}
