//! Compares a sample of a table's graph searches with scans, so that the graph answers only the classes of
//! real queries for which it is verified to reach the promised recall (journal 1900).
//!
//! An audited query gets the scan's results, unless its audit is [deferred](deferred) or it
//! [repeats](crate::recent_searches) a search that the graph answered.

mod budget;
mod deferred;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use budget::AuditBudget;
use budget::{AuditCharge, PrepaidAudit, Urgency};
pub(crate) use deferred::{AuditQueue, DeferredAudit, MatchingSlots};
use hashbrown::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::metric::{Metric, Neighbor};

/// Each audit adds the share of the results that the graph missed to its class's *deficit*, and subtracts this.
const PERMITTED_MISS_SHARE: f32 = 0.04;
/// A new class has urgent audits until about 20 of them have found no miss.
const INITIAL_DEFICIT: f32 = 1.25;
/// A new class of truncated beams scans until about 12 audits have found none.
const INITIAL_TRUNCATED_DEFICIT: f32 = 3.0;
/// Above this deficit, audits are urgent.
const MAX_ROUTINE_DEFICIT: f32 = 0.5;
/// Above this deficit, the class scans.
const MAX_TRUSTED_DEFICIT: f32 = 2.5;
/// Up to this deficit, the graph still answers a search that it has answered before. A class near the previous
/// limit crosses it often.
const MAX_REPEATED_DEFICIT: f32 = 3.5;
/// From here, the graph answers again after at least 100 audits. With fewer, chance would often readmit a class that fails.
const MAX_DEFICIT: f32 = 6.5;
/// A class that scans also searches the graph for each query, or above this deficit for one in the next number.
const MAX_FULLY_AUDITED_DEFICIT: f32 = 5.5;
const UNTRUSTED_AUDIT_INTERVAL: u32 = 4;
/// The margin is steered to miss at most this share, so that the deficit stays low wherever a margin suffices.
const TARGET_MISS_SHARE: f32 = 0.025;
/// The change of the margin's exponent per missed share above the target. The margin thus rises before the class scans.
const MARGIN_GAIN: f32 = 0.4;
/// The margin is multiplied by 2 to the power of the exponent, limited to 0 to 1. The ranges beyond those absorb
/// noise. Without the upper one, misses near the limit would be forgotten (journal 2201).
const MIN_MARGIN_EXPONENT: f32 = -0.6;
const MAX_MARGIN_EXPONENT: f32 = 1.6;
/// Routine audits that take longer are too rare to affect the p99 of a class's latency.
const SLOW_SCAN_TIME: Duration = Duration::from_millis(20);
const SLOW_AUDIT_INTERVAL: u32 = 200;
const DISTANCE_CLASSES_PER_OCTAVE: f32 = 4.0;

/// Queries whose recall is verified together. Its fields are part of the file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct AuditClass {
    k_class: u8,
    is_filtered: bool,
    /// Whether the beam stopped short of its margin, so that the calibration does not cover it.
    is_truncated: bool,
    /// A search that has missed a whole cluster, or the one near row, ends with more distant results.
    distance_class: i16,
}

impl AuditClass {
    /// `distance` is that of the graph's last result whose recall is promised.
    pub fn new(effective_k: usize, is_filtered: bool, is_truncated: bool, distance: f32) -> Self {
        Self {
            k_class: effective_k.ilog2().div_ceil(2) as u8,
            is_filtered,
            is_truncated,
            distance_class: (DISTANCE_CLASSES_PER_OCTAVE * distance.log2()).floor() as i16,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ClassState {
    deficit: f32,
    margin_exponent: f32,
    /// The queries since the last audit.
    #[serde(skip)]
    unaudited_count: u32,
}

impl ClassState {
    fn new(class: &AuditClass) -> Self {
        Self {
            deficit: match class.is_truncated {
                true => INITIAL_TRUNCATED_DEFICIT,
                false => INITIAL_DEFICIT,
            },
            margin_exponent: 0.0,
            unaudited_count: 0,
        }
    }
}

/// How a graph search continues once its class is known.
#[derive(Clone, Copy)]
pub(crate) struct SearchPlan {
    class: AuditClass,
    /// Multiplies the calibrated margin. At least 1.
    pub margin_factor: f32,
    /// If false, the search only serves an audit.
    pub is_trusted: bool,
    /// Whether the search has the margin of an earlier equal one, and must return the graph's results.
    pub is_repeated: bool,
    /// Whether `margin_factor` is not the class's, so that an audit says nothing about that.
    has_outdated_margin: bool,
    deficit: f32,
    unaudited_count: u32,
}

impl SearchPlan {
    /// Repeats a search that had `margin_factor`, if that is set and the class has not clearly failed since.
    pub fn with_margin_factor(mut self, margin_factor: Option<f32>) -> Self {
        if let Some(factor) = margin_factor.filter(|_| self.deficit <= MAX_REPEATED_DEFICIT) {
            self.is_repeated = true;
            self.has_outdated_margin = factor.to_bits() != self.margin_factor.to_bits();
            self.margin_factor = factor;
        }
        self
    }

    /// Returns a charge if a scan of about `scan_time` may audit the search, which took `search_time`. An
    /// untrusted search needs none.
    pub fn try_start_audit(
        self,
        budget: &AuditBudget,
        are_queries_late: bool,
        search_time: Duration,
        scan_time: Duration,
    ) -> Option<AuditCharge<'_>> {
        let urgency = if !self.is_trusted {
            return None;
        } else if self.deficit > MAX_ROUTINE_DEFICIT && !are_queries_late {
            Urgency::Urgent
        } else if scan_time < SLOW_SCAN_TIME || self.unaudited_count >= SLOW_AUDIT_INTERVAL {
            Urgency::Routine
        } else {
            return None;
        };
        budget.try_charge_audit(urgency, search_time, scan_time)
    }
}

/// The classes of an [`Audit`], in ascending order.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedAudit(Vec<(AuditClass, ClassState)>);

/// Only searches take its lock, and a save while it copies the classes.
#[derive(Default)]
pub(crate) struct Audit(Mutex<HashMap<AuditClass, ClassState>>);

impl Audit {
    /// Counts a query of `class`. Returns `None` if it must scan without an audit.
    pub fn plan_search(&self, class: AuditClass) -> Option<SearchPlan> {
        let mut classes = self.0.lock();
        let state = classes.entry(class).or_insert_with_key(ClassState::new);
        state.unaudited_count = state.unaudited_count.saturating_add(1);
        let is_trusted = state.deficit <= MAX_TRUSTED_DEFICIT;
        let searches_graph = state.deficit <= MAX_FULLY_AUDITED_DEFICIT
            || state.unaudited_count >= UNTRUSTED_AUDIT_INTERVAL;
        searches_graph.then(|| SearchPlan {
            class,
            margin_factor: state.margin_exponent.clamp(0.0, 1.0).exp2(),
            is_trusted,
            is_repeated: false,
            has_outdated_margin: false,
            deficit: state.deficit,
            unaudited_count: state.unaudited_count,
        })
    }

    /// `miss_share` is the result of [`compute_miss_share`] for the search of `plan`.
    pub fn record_audit(&self, plan: SearchPlan, miss_share: f32) {
        let mut classes = self.0.lock();
        let state = classes
            .entry(plan.class)
            .or_insert_with_key(ClassState::new);
        state.unaudited_count = 0;
        state.deficit = (state.deficit + miss_share - PERMITTED_MISS_SHARE).clamp(0.0, MAX_DEFICIT);
        if plan.has_outdated_margin {
            return;
        }
        state.margin_exponent = (state.margin_exponent
            + MARGIN_GAIN * (miss_share - TARGET_MISS_SHARE))
            .clamp(MIN_MARGIN_EXPONENT, MAX_MARGIN_EXPONENT);
    }

    /// Lowers a raised margin after the search of `plan` has given way to a scan. Such a search is never audited,
    /// so a class whose raised beams all cost more than a scan would otherwise scan forever (journal 2160).
    pub fn record_abandoned_search(&self, plan: SearchPlan) {
        if let Some(state) = self.0.lock().get_mut(&plan.class)
            && state.margin_exponent > 0.0
        {
            state.margin_exponent -= MARGIN_GAIN * TARGET_MISS_SHARE;
        }
    }

    pub fn capture_classes(&self) -> SavedAudit {
        let mut classes = Vec::from_iter(self.0.lock().clone());
        classes.sort_unstable_by_key(|&(class, _)| class);
        SavedAudit(classes)
    }

    /// A class whose saved values are out of range stays new.
    pub fn restore_classes(&self, SavedAudit(mut classes): SavedAudit) {
        classes.retain(|(_, state)| {
            (0.0..=MAX_DEFICIT).contains(&state.deficit)
                && (MIN_MARGIN_EXPONENT..=MAX_MARGIN_EXPONENT).contains(&state.margin_exponent)
        });
        self.0.lock().extend(classes);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.lock().allocation_size()
    }
}

/// Returns the share of `expected` that `actual` lacks. Both are sorted nearest first, and rows with equal
/// scores are interchangeable.
pub(crate) fn compute_miss_share(
    metric: Metric,
    actual: &[Neighbor],
    expected: &[Neighbor],
) -> f32 {
    let mut actual = actual.iter().peekable();
    let missed = expected.iter().filter(|expected| {
        (actual.next_if(|found| !metric.is_nearer(expected.score, found.score))).is_none()
    });
    missed.count() as f32 / expected.len().max(1) as f32
}
