//! Compares searches for new rows with a scan of those rows, and adds the edges that they lack.

use std::collections::VecDeque;

use hashbrown::HashSet;
use rand::prelude::*;

use super::probe::ProbeQuery;
use super::reachability::ensure_reachable;
use super::{SEARCH_COST, process_within_budget};
use crate::coverage::{MAX_CHECKED_ROW_COUNT, SCREENING_ROW_COUNT};
use crate::metric::Metric;
use crate::row_source::RowSource;
use crate::table::Table;
use crate::table_state::TableState;

/// A scan compares this many records per unit of `STEP_BUDGET`.
const RECORDS_PER_COST_UNIT: usize = 2;
/// A sample also gets the rows that waited for a screening or were linked during one, so that they
/// are checked although a bulk load has followed them.
const OLDEST_ROW_COUNT: usize = 2 * SCREENING_ROW_COUNT;
/// Bounds the cost of the components that a sample leads to.
const MAX_COMPONENT_SLOTS_PER_SLOT: usize = 2;

pub(super) struct EdgeCheck {
    /// Of unscreened rows, a sample in random order, followed by the oldest rows that it lacks.
    pub slots: Vec<u32>,
    /// The rest of `slots`, and of `component_slots` at the front.
    unchecked_slots: VecDeque<u32>,
    /// The neighbors of the rows that were in a separate component. They get new edges in any case: the
    /// first edges between two components make the searches for the other rows succeed, but only as long
    /// as those happen to start in their own component.
    component_slots: HashSet<u32>,
    /// The rows whose search ended in another component than that of their neighbors.
    pub disconnected_count: usize,
}

impl EdgeCheck {
    pub fn new(slots: Vec<u32>) -> Self {
        Self {
            unchecked_slots: slots.clone().into(),
            component_slots: HashSet::new(),
            slots,
            disconnected_count: 0,
        }
    }

    pub fn from_unscreened_rows(state: &TableState) -> Self {
        let rows = &state.uncovered.unscreened;
        let sampled_indexes = sample_indexes(state, rows.len());
        let indexes = sampled_indexes.chain(0..rows.len().min(OLDEST_ROW_COUNT));
        let mut listed_slots = HashSet::new();
        let slots = indexes.map(|index| rows[index].slot);
        Self::new(slots.filter(|&slot| listed_slots.insert(slot)).collect())
    }

    /// Returns whether all slots are checked.
    pub fn check_next_slots(&mut self, table: &Table, rows: &impl RowSource) -> bool {
        if self.unchecked_slots.is_empty() {
            return true;
        }
        let graph = table.pin_graph();
        let mut linked_slots = self.slots.clone();
        linked_slots.retain(|&slot| table.slots.is_linked(slot));
        let mut component_slots = Vec::new();
        let slots = &mut std::iter::from_fn(|| self.unchecked_slots.pop_front());
        process_within_budget(slots, |slot| {
            if !table.slots.is_linked(slot) {
                return 1;
            }
            let is_forced = self.component_slots.contains(&slot);
            let connectivity = graph.connect_node(slot, &linked_slots, is_forced);
            if !connectivity.is_reached {
                self.disconnected_count += usize::from(connectivity.has_missed_neighbors);
                ensure_reachable(table, slot);
            }
            component_slots.extend(connectivity.component_slots);
            let mut search_count = 1;
            if table.context.config.metric == Metric::Dot
                && let Some(query) = ProbeQuery::from_slot(table, rows, slot)
            {
                let query = table.quantizer.encode_query(&query.vector);
                graph.anchor_missed_result(&query, &linked_slots);
                search_count += 1;
            }
            search_count * (SEARCH_COST + linked_slots.len() / RECORDS_PER_COST_UNIT)
        });
        let max_count = MAX_COMPONENT_SLOTS_PER_SLOT * self.slots.len();
        for slot in component_slots {
            if self.component_slots.len() < max_count && self.component_slots.insert(slot) {
                self.unchecked_slots.push_front(slot);
            }
        }
        self.unchecked_slots.is_empty()
    }
}

/// Returns up to `MAX_CHECKED_ROW_COUNT` distinct indexes below `length`, in random order.
fn sample_indexes(state: &TableState, length: usize) -> impl Iterator<Item = usize> {
    let rng = &mut SmallRng::seed_from_u64(state.change_count);
    rand::seq::index::sample(rng, length, length.min(MAX_CHECKED_ROW_COUNT)).into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coverage::UncoveredRow;
    use crate::tests::fixture::Fixture;

    #[test]
    fn rows_that_waited_for_a_screening_are_all_checked_after_a_bulk_load() {
        let table = Fixture::build(Metric::Euclidean, vec![vec![1.0, 2.0]]).get_current_table();
        let mut state = TableState::default();
        for slot in 0..100_000 {
            let mut row = UncoveredRow::new(&table.slots, 0, 0);
            row.slot = slot;
            state.uncovered.unscreened.push_back(row);
        }
        let slots = EdgeCheck::from_unscreened_rows(&state).slots;
        let is_waiting = |&&slot: &&u32| (slot as usize) < SCREENING_ROW_COUNT;
        assert_eq!(slots.iter().filter(is_waiting).count(), SCREENING_ROW_COUNT);
        assert!(slots.len() <= MAX_CHECKED_ROW_COUNT + OLDEST_ROW_COUNT);
    }
}
