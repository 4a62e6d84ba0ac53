//! Restricts the filter of a write that has applied on some shards of an earlier layout.

use crate::filter::Kind;
use crate::limits::MAX_RECENT_MOVE_COUNT;
use crate::{Filter, IdSlices};

/// One for each recent move, and one for a declaration.
const MAX_EXCLUSION_COUNT: usize = MAX_RECENT_MOVE_COUNT + 1;

impl Filter {
    /// Makes the filter match no id in `slices`. From cluster version 3, the conditions that this
    /// adds do not count toward the limits of a filter.
    pub fn exclude_slices(&mut self, slices: IdSlices) {
        let exclusion = !Self::in_id_slices(slices);
        match (self.count_exclusion_conditions(), &mut self.kind) {
            (1.., Some(Kind::And(list))) => list.filters.push(exclusion),
            _ => *self = Self::and([std::mem::take(self), exclusion]),
        }
    }

    /// Counts the conditions that [`Self::exclude_slices`] has added.
    pub(crate) fn count_exclusion_conditions(&self) -> usize {
        let is_exclusion = |filter: &Self| match &filter.kind {
            Some(Kind::Not(operand)) => matches!(operand.kind, Some(Kind::InIdSlices(_))),
            _ => false,
        };
        if let Some(Kind::And(list)) = &self.kind
            && let Some((_, exclusions @ [_, ..])) = list.filters.split_first()
            && exclusions.iter().all(is_exclusion)
        {
            return 1 + 2 * exclusions.len().min(MAX_EXCLUSION_COUNT);
        }
        0
    }
}
