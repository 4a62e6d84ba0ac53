//! Chooses the cheapest margins with which every measured set of queries has sufficient recall.

use super::{FittedProfile, MarginProfile, RecallCurve};

/// The lower confidence bound of each set's mean recall must reach the promised value.
const MIN_RECALL_BOUND: f32 = 0.95;
/// The mean itself must reach this, which leaves a reserve for queries unlike all the sets.
const MIN_MEAN_RECALL: f32 = 0.96;
const STANDARD_ERROR_COUNT: f32 = 2.0;
/// Data of low intrinsic dimension has the greatest margins. Beyond these, searches scan.
const MIN_MARGIN: f32 = 1e-3;
const MAX_MARGIN: f32 = 1e3;
/// A bisection ends when its bounds are within this factor.
const MARGIN_RESOLUTION: f32 = 1.01;
/// The factor between the near margins that are tried.
const NEAR_MARGIN_STEP: f32 = 1.08;
/// The candidates for `near_ratio` and `far_ratio`, as quantiles of the stored rows' ratios. The
/// first wins a tie.
const RATIO_QUANTILES: [(f32, f32); 4] = [(0.95, 1.0), (0.8, 0.95), (0.6, 0.9), (0.4, 0.8)];
/// One stored row in each of these counts, those with the widest beams, must also have sufficient
/// recall by themselves, so that easy regions of the data do not hide a hard one.
const ROWS_PER_HARD_ROW: [usize; 3] = [5, 20, 80];
const MIN_HARD_ROW_COUNT: usize = 8;
/// The share of queries for which each synthetic set stands in the cost.
const SYNTHETIC_COST_WEIGHT: f32 = 0.002;
/// Each 0.01 of recall in the worst set is worth this many percent of the cost. Where ordinary
/// queries hardly pay for it, recall is therefore well above the minimum.
const RECALL_LOSS_WEIGHT: f32 = 5.0;
/// The multiples of the least sufficient far margin that are tried.
const FAR_MARGIN_FACTORS: [f32; 3] = [1.0, 1.2, 1.5];

/// The result of searching for a set of queries.
struct Evaluation {
    mean_width: f32,
    mean_recall: f32,
    standard_error: f32,
    recall_bound: f32,
}

impl Evaluation {
    fn new(curves: &[RecallCurve], margins: MarginProfile, max_width: f32) -> Self {
        raftvec_priority::yield_if_due();
        let (mut width_sum, mut loss_sum, mut squared_loss_sum) = (0.0, 0.0, 0.0);
        for curve in curves {
            let outcome = curve.replay_search(margins, max_width);
            width_sum += outcome.width;
            loss_sum += 1.0 - outcome.recall;
            squared_loss_sum += (1.0 - outcome.recall).powi(2);
        }
        let count = curves.len() as f32;
        let standard_error = (squared_loss_sum - loss_sum * loss_sum / count)
            .max(0.0)
            .sqrt()
            / count;
        let mean_recall = 1.0 - loss_sum / count;
        // The standard error is too low if losses are rare and large, as when a search misses a whole
        // cluster. This allows for one total loss and two typical ones that the set did not contain.
        let unseen_loss = 1.0 + 2.0 * squared_loss_sum / f32::max(loss_sum, f32::MIN_POSITIVE);
        Self {
            mean_width: width_sum / count,
            mean_recall,
            standard_error,
            recall_bound: mean_recall - STANDARD_ERROR_COUNT * standard_error - unseen_loss / count,
        }
    }

    fn is_sufficient(&self) -> bool {
        self.mean_recall >= MIN_MEAN_RECALL && self.recall_bound >= MIN_RECALL_BOUND
    }

    /// Like `is_sufficient`, without the allowance for unseen losses, which few queries cannot meet.
    fn is_sufficient_for_small_group(&self) -> bool {
        let required_recall = MIN_RECALL_BOUND + STANDARD_ERROR_COUNT * self.standard_error;
        self.mean_recall >= MIN_MEAN_RECALL.max(required_recall)
    }
}

/// The curves of all probes for one k.
struct ProbeCurves<'a> {
    /// The hardest come first.
    rows: &'a [RecallCurve],
    synthetic_sets: &'a [Vec<RecallCurve>],
    max_width: f32,
}

impl ProbeCurves<'_> {
    fn is_sufficient(&self, margins: MarginProfile) -> bool {
        let evaluate = |curves| Evaluation::new(curves, margins, self.max_width);
        let is_hard_group_sufficient = |divisor: &usize| {
            let count = (self.rows.len() / divisor).max(MIN_HARD_ROW_COUNT);
            evaluate(&self.rows[..count.min(self.rows.len())]).is_sufficient_for_small_group()
        };
        self.synthetic_sets
            .iter()
            .all(|set| evaluate(set).is_sufficient())
            && ROWS_PER_HARD_ROW.iter().all(is_hard_group_sufficient)
            && evaluate(self.rows).is_sufficient()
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
        get_quantile(&margins, 0.5).unwrap_or(MIN_MARGIN)
    }

    /// Returns sufficient profiles: the least constant margin, and for each lower near margin the
    /// least far margin that compensates for it.
    fn list_profiles(&self) -> Option<Vec<MarginProfile>> {
        let min_margin = self.find_min_margin();
        let mut ratios = Vec::from_iter(self.rows.iter().map(|row| row.distance_ratio));
        ratios.sort_unstable_by(f32::total_cmp);

        let mut profiles = Vec::new();
        let list_variants = |profile: MarginProfile| {
            FAR_MARGIN_FACTORS.map(|factor| MarginProfile {
                far_margin: profile.far_margin * factor,
                ..profile
            })
        };
        for (near_quantile, far_quantile) in RATIO_QUANTILES {
            let near_ratio = get_quantile(&ratios, near_quantile)?;
            let far_ratio = get_quantile(&ratios, far_quantile)?;
            let create_constant = |margin| MarginProfile {
                near_margin: margin,
                far_margin: margin,
                near_ratio,
                far_ratio,
            };
            let is_sufficient = |margin| self.is_sufficient(create_constant(margin));
            let mut profile = create_constant(find_least_sufficient(min_margin, is_sufficient)?);
            profiles.extend(list_variants(profile));
            while profile.near_margin > min_margin {
                profile.near_margin = min_margin.max(profile.near_margin / NEAR_MARGIN_STEP);
                let is_sufficient = |far_margin| {
                    self.is_sufficient(MarginProfile {
                        far_margin,
                        ..profile
                    })
                };
                let Some(far_margin) = find_least_sufficient(profile.far_margin, is_sufficient)
                else {
                    break;
                };
                profile.far_margin = far_margin;
                profiles.extend(list_variants(profile));
            }
        }
        Some(profiles)
    }
}

/// Returns the cheapest margins that suffice for `rows` and for each of `synthetic_sets`, unless a
/// scan is cheaper. A beam of `max_width` costs as much as a scan.
pub(crate) fn fit_profile(
    rows: &mut [RecallCurve],
    synthetic_sets: &[Vec<RecallCurve>],
    max_width: usize,
) -> Option<FittedProfile> {
    sort_by_difficulty(rows);
    let max_width = max_width as f32;
    let curves = ProbeCurves {
        rows,
        synthetic_sets,
        max_width,
    };
    let profiles = curves.list_profiles()?.into_iter();
    let margins = profiles
        .min_by_key(|&margins| ordered_float::OrderedFloat(curves.compute_cost(margins)))?;
    let evaluation = Evaluation::new(rows, margins, max_width);
    (evaluation.mean_width <= max_width).then_some(FittedProfile {
        margins,
        mean_width: evaluation.mean_width,
        recall: evaluation.mean_recall,
    })
}

pub(crate) struct FittedFactor {
    pub margin_factor: f32,
    /// The mean recall with that factor.
    pub recall: f32,
}

/// Returns the least factor from 1 on by which `margins` suffice for `curves`.
pub(crate) fn fit_margin_factor(
    curves: &[RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> FittedFactor {
    let evaluate =
        |factor| Evaluation::new(curves, margins.scale_margins(factor), max_width as f32);
    let factor = find_least_sufficient(1.0, |factor| evaluate(factor).is_sufficient());
    FittedFactor {
        // An infinite factor makes the expected width infinite too, so every query scans.
        margin_factor: factor.unwrap_or(f32::INFINITY),
        recall: factor.map_or(1.0, |factor| evaluate(factor).mean_recall),
    }
}

/// Like `fit_margin_factor`, for a sample of the newest rows. Many such samples are measured, so the
/// factor stays 1 unless the recall is below the promise. It then also suffices for the harder half.
pub(crate) fn fit_recent_rows(
    rows: &mut [RecallCurve],
    margins: MarginProfile,
    max_width: usize,
) -> FittedFactor {
    let recall = Evaluation::new(rows, margins, max_width as f32).mean_recall;
    if rows.is_empty() || recall >= MIN_RECALL_BOUND {
        return FittedFactor {
            margin_factor: 1.0,
            recall,
        };
    }
    sort_by_difficulty(rows);
    let [all, hard] = [rows.len(), rows.len().div_ceil(2)]
        .map(|count| fit_margin_factor(&rows[..count], margins, max_width));
    std::cmp::max_by(all, hard, |a, b| {
        a.margin_factor.total_cmp(&b.margin_factor)
    })
}

/// Puts the hardest first.
fn sort_by_difficulty(curves: &mut [RecallCurve]) {
    curves.sort_by(|a, b| a.get_initial_margin().total_cmp(&b.get_initial_margin()));
}

/// Returns the least value from `low` to `MAX_MARGIN` that satisfies the monotonic `is_sufficient`.
fn find_least_sufficient(mut low: f32, is_sufficient: impl Fn(f32) -> bool) -> Option<f32> {
    if is_sufficient(low) {
        return Some(low);
    }
    let mut high = is_sufficient(MAX_MARGIN).then_some(MAX_MARGIN)?;
    while high > low * MARGIN_RESOLUTION {
        let middle = (low * high).sqrt();
        if is_sufficient(middle) {
            high = middle;
        } else {
            low = middle;
        }
    }
    Some(high)
}

fn get_quantile(sorted_values: &[f32], share: f32) -> Option<f32> {
    let last_index = sorted_values.len().checked_sub(1)?;
    Some(sorted_values[(last_index as f32 * share) as usize])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::calibration::Observation;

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
        });
        let curve = RecallCurve {
            distance_ratio,
            observations: observations.into(),
            is_saturated: true,
        };
        vec![curve; 100]
    }

    #[test]
    fn only_distant_queries_get_the_margin_of_a_hard_distant_set() {
        let sets = [create_curves(2.0, 0.3), create_curves(2.0, 0.9)];
        let margins = fit_profile(&mut create_curves(1.0, 0.2), &sets, 1000)
            .unwrap()
            .margins;
        assert!(
            (0.199..0.22).contains(&margins.get_margin(1.0)),
            "{margins:?}"
        );
        for distance_ratio in [2.0, f32::NAN] {
            assert!(
                (0.899..1.1).contains(&margins.get_margin(distance_ratio)),
                "{margins:?}"
            );
        }
    }

    #[test]
    fn hard_set_that_looks_like_the_rows_raises_their_margin_or_makes_them_scan() {
        let (mut rows, sets) = (create_curves(1.0, 0.2), [create_curves(1.0, 0.9)]);
        assert!(
            fit_profile(&mut rows, &sets, 1000)
                .unwrap()
                .margins
                .near_margin
                > 0.899
        );
        assert!(fit_profile(&mut rows, &sets, 80).is_none());
    }

    #[test]
    fn rare_hard_rows_get_their_margin() {
        let mut rows = vec![create_curves(1.0, 0.2); 10].concat();
        rows[..14].clone_from_slice(&create_curves(1.0, 0.9)[..14]);
        rows[..14]
            .iter_mut()
            .for_each(|row| row.observations[0].margin = 0.05);
        rows.reverse();
        let margins = fit_profile(&mut rows, &[], 1000).unwrap().margins;
        assert!(margins.get_margin(1.0) > 0.899, "{margins:?}");
    }

    #[test]
    fn sampled_queries_raise_the_margins_and_never_lower_them() {
        let margins = fit_profile(&mut create_curves(1.0, 0.4), &[], 1000)
            .unwrap()
            .margins;
        let fit_factor =
            |margin| fit_margin_factor(&create_curves(1.0, margin), margins, 1000).margin_factor;
        assert_eq!((fit_factor(0.2), fit_factor(1.2).round()), (1.0, 3.0));
    }
}
