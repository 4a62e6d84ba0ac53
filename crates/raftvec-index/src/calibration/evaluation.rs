//! Decides whether margins give a measured set of queries sufficient recall.

use super::{MarginProfile, RecallCurve};

/// The lower confidence bound of each set's mean recall must reach the promised value.
pub(super) const MIN_RECALL_BOUND: f32 = 0.95;
/// The mean itself must reach this, which leaves a reserve for queries unlike all the sets.
const MIN_MEAN_RECALL: f32 = 0.96;
const STANDARD_ERROR_COUNT: f32 = 2.0;
/// Rows that a signal selects only approximate a hard topic, so their recall must be higher by this.
pub(super) const HARD_TOPIC_RESERVE: f32 = 0.02;
/// A subset of the rows is hard if it misses this many times as much as all of them.
const HARD_LOSS_RATIO: f32 = 2.0;
/// Data of low intrinsic dimension has the greatest margins. Beyond these, searches scan.
pub(super) const MIN_MARGIN: f32 = 1e-3;
pub(super) const MAX_MARGIN: f32 = 1e3;
/// A bisection ends when its bounds are within this factor.
const MARGIN_RESOLUTION: f32 = 1.01;

/// The result of searching for a set of queries.
pub(super) struct Evaluation {
    pub mean_width: f32,
    pub mean_recall: f32,
    standard_error: f32,
    recall_bound: f32,
}

impl Evaluation {
    pub fn new(curves: &[RecallCurve], margins: MarginProfile, max_width: f32) -> Self {
        raftvec_priority::yield_if_due();
        let (mut width_sum, mut loss_sum, mut squared_loss_sum) = (0.0, 0.0, 0.0);
        for curve in curves {
            let outcome = curve.replay_search(&margins, max_width);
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

    pub fn is_sufficient(&self) -> bool {
        self.mean_recall >= MIN_MEAN_RECALL && self.recall_bound >= MIN_RECALL_BOUND
    }

    /// Like `is_sufficient`, without the allowance for unseen losses, which few queries cannot meet.
    /// The recall must exceed the requirement by `reserve`.
    pub fn is_sufficient_for_small_group(&self, reserve: f32) -> bool {
        let required_recall = MIN_RECALL_BOUND + STANDARD_ERROR_COUNT * self.standard_error;
        self.mean_recall >= MIN_MEAN_RECALL.max(required_recall) + reserve
    }

    /// Like `is_sufficient_for_small_group`, for a subset of `all_rows`. If it loses much more than
    /// those, it overlaps a hard topic, which then loses more still. That calls for a reserve.
    pub fn is_sufficient_for_subset(&self, all_rows: &Self) -> bool {
        let is_hard = self.is_harder_than(all_rows);
        self.is_sufficient_for_small_group(if is_hard { HARD_TOPIC_RESERVE } else { 0.0 })
    }

    /// Like `is_sufficient_for_subset`, but the reserve is not added to the standard errors, because
    /// follow-ups already concentrate on the hard topic. It matters at a large k, where those are small.
    pub fn is_sufficient_for_follow_ups(&self, all_rows: &Self) -> bool {
        let has_reserve = self.mean_recall >= MIN_RECALL_BOUND + HARD_TOPIC_RESERVE;
        self.is_sufficient_for_small_group(0.0) && (has_reserve || !self.is_harder_than(all_rows))
    }

    fn is_harder_than(&self, all_rows: &Self) -> bool {
        1.0 - self.mean_recall > HARD_LOSS_RATIO * (1.0 - all_rows.mean_recall)
    }

    /// Returns whether the recall is under the requirement plus `reserve` by more than one standard
    /// error. In a group of a few dozen queries, a stricter test would react to single misses.
    pub fn is_clearly_insufficient(&self, reserve: f32) -> bool {
        self.mean_recall + self.standard_error < MIN_MEAN_RECALL + reserve
    }
}

/// Returns the least value from `low` to `MAX_MARGIN` that satisfies the monotonic `is_sufficient`.
pub(super) fn find_least_sufficient(
    mut low: f32,
    is_sufficient: impl Fn(f32) -> bool,
) -> Option<f32> {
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
