//! Compares a sample of a table's graph searches with scans, so that the graph answers only the classes of
//! real queries for which it is verified to reach the promised recall (journal 1900).
//!
//! An audited query gets the scan's results, unless its audit is [deferred](deferred) or it
//! [repeats](crate::recent_searches) a search that the graph answered.

mod budget;
mod deferred;
mod miss_share;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub(crate) use budget::AuditBudget;
use budget::{AuditCharge, PrepaidAudit, Urgency};
pub(crate) use deferred::{AuditQueue, DeferredAudit, MatchingSlots};
use hashbrown::HashMap;
pub(crate) use miss_share::compute_miss_share;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::config::ResultCount;

/// Each audit adds its [miss share](compute_miss_share) to its class's *deficit*, and subtracts this.
const PERMITTED_MISS_SHARE: f32 = 0.04;
/// A new class scans until 13 audits have found no miss (journal 3605).
const INITIAL_DEFICIT: f32 = 3.0;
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
/// Above this exponent, the gain is lower. A lucky series of audits would otherwise lower a margin that is needed,
/// just when it has also made the audits rare.
const HIGH_MARGIN_EXPONENT: f32 = 0.5;
const HIGH_MARGIN_GAIN: f32 = 0.2;
/// The margin is multiplied by 2 to the power of the exponent, limited to 0 to 1. The ranges beyond those absorb
/// noise. Without the upper one, misses near the limit would be forgotten (journal 2201).
const MIN_MARGIN_EXPONENT: f32 = -0.6;
const MAX_MARGIN_EXPONENT: f32 = 1.6;
/// Routine audits that take longer are too rare to affect the p99 of a class's latency.
const SLOW_SCAN_TIME: Duration = Duration::from_millis(20);
const MAX_SLOW_AUDIT_PROBABILITY: f32 = 1.0 / 200.0;
const DISTANCE_CLASSES_PER_OCTAVE: f32 = 4.0;

/// Queries whose recall is verified together. Its fields are part of the file format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct AuditClass {
    /// Bits 0 to 2 have the range of `effective_k`, bit 3 whether there is a threshold, and the others the range of
    /// the factor by which the caller's selection raises the weight of the best row. Release 0.4.0 sets and
    /// looks up only the first three.
    count_class: u8,
    is_filtered: bool,
    /// Whether the beam stopped short of its margin, so that the calibration does not cover it.
    is_truncated: bool,
    /// A search that has missed a whole cluster, or the one near row, ends with more distant results.
    distance_class: i16,
}

impl AuditClass {
    /// `distance` is that of the graph's last result whose recall is promised.
    pub fn new(count: ResultCount, is_filtered: bool, is_truncated: bool, distance: f32) -> Self {
        let (effective_k, selection) = (count.effective_k, count.selection);
        let k_class = effective_k.ilog2().div_ceil(2).min(7) as u8;
        let weight_factor = selection.get_max_row_weight() * effective_k as f32;
        let weight_class = (weight_factor.log2().round() as u8).min(15);
        let has_threshold = selection.score_threshold.is_some();
        Self {
            count_class: k_class | u8::from(has_threshold) << 3 | weight_class << 4,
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
    /// Whether a restart could load the class as trusted, and no save is due because of that.
    #[serde(skip)]
    is_saved_as_trusted: bool,
}

impl ClassState {
    fn new(deficit: f32) -> Self {
        Self {
            deficit,
            margin_exponent: 0.0,
            unaudited_count: 0,
            is_saved_as_trusted: false,
        }
    }

    fn is_trusted(&self) -> bool {
        self.deficit <= MAX_TRUSTED_DEFICIT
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
        let (urgency, max_probability) = if !self.is_trusted {
            return None;
        } else if self.deficit > MAX_ROUTINE_DEFICIT && !are_queries_late {
            (Urgency::Urgent, 1.0)
        } else if scan_time < SLOW_SCAN_TIME {
            (Urgency::Routine, 1.0)
        } else {
            (Urgency::Routine, MAX_SLOW_AUDIT_PROBABILITY)
        };
        budget.try_charge_audit(urgency, max_probability, search_time, scan_time)
    }
}

/// The classes of an [`Audit`], in ascending order.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedAudit(Vec<(AuditClass, ClassState)>);

/// Only searches take its lock, and a save while it copies the classes.
#[derive(Default)]
pub(crate) struct Audit(Mutex<HashMap<AuditClass, ClassState>>);

impl Audit {
    /// Counts a query of `class`. Returns `None` if it must scan without an audit. For `trusts_calibration`,
    /// see [`Context`](crate::context::Context).
    pub fn plan_search(&self, class: AuditClass, trusts_calibration: bool) -> Option<SearchPlan> {
        let mut classes = self.0.lock();
        let initial_deficit = match trusts_calibration && !class.is_truncated {
            true => MAX_TRUSTED_DEFICIT / 2.0,
            false => INITIAL_DEFICIT,
        };
        let state = (classes.entry(class)).or_insert(ClassState::new(initial_deficit));
        state.unaudited_count = state.unaudited_count.saturating_add(1);
        let is_trusted = state.is_trusted();
        let searches_graph = state.deficit <= MAX_FULLY_AUDITED_DEFICIT
            || state.unaudited_count >= UNTRUSTED_AUDIT_INTERVAL;
        searches_graph.then(|| SearchPlan {
            class,
            margin_factor: state.margin_exponent.clamp(0.0, 1.0).exp2(),
            is_trusted,
            is_repeated: false,
            has_outdated_margin: false,
            deficit: state.deficit,
        })
    }

    /// `miss_share` is the result of [`compute_miss_share`] for the search of `plan`. If `max_row_weight` exceeds
    /// 1, misses are that much rarer and greater, so a verdict takes that many times as many audits.
    ///
    /// Returns whether the class has failed since a save that has it as trusted, once for each such save.
    pub fn record_audit(&self, plan: SearchPlan, miss_share: f32, max_row_weight: f32) -> bool {
        let mut classes = self.0.lock();
        let state = (classes.entry(plan.class)).or_insert(ClassState::new(INITIAL_DEFICIT));
        let step = max_row_weight.max(1.0).recip();
        state.unaudited_count = 0;
        state.deficit =
            (state.deficit + step * (miss_share - PERMITTED_MISS_SHARE)).clamp(0.0, MAX_DEFICIT);
        if !plan.has_outdated_margin {
            let gain = match state.margin_exponent > HIGH_MARGIN_EXPONENT {
                true => HIGH_MARGIN_GAIN,
                false => MARGIN_GAIN,
            };
            state.margin_exponent = (state.margin_exponent
                + step * gain * (miss_share - TARGET_MISS_SHARE))
                .clamp(MIN_MARGIN_EXPONENT, MAX_MARGIN_EXPONENT);
        }
        !state.is_trusted() && std::mem::take(&mut state.is_saved_as_trusted)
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
        let mut classes = Vec::from_iter(self.0.lock().iter_mut().map(|(&class, state)| {
            state.is_saved_as_trusted = state.is_trusted();
            (class, *state)
        }));
        classes.sort_unstable_by_key(|&(class, _)| class);
        SavedAudit(classes)
    }

    /// A class whose saved values are out of range stays new.
    pub fn restore_classes(&self, SavedAudit(mut classes): SavedAudit) {
        classes.retain(|(_, state)| {
            (0.0..=MAX_DEFICIT).contains(&state.deficit)
                && (MIN_MARGIN_EXPONENT..=MAX_MARGIN_EXPONENT).contains(&state.margin_exponent)
        });
        for (_, state) in &mut classes {
            state.is_saved_as_trusted = state.is_trusted();
        }
        self.0.lock().extend(classes);
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.0.lock().allocation_size()
    }
}
