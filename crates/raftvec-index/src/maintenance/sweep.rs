//! Takes removed rows out of the graph and frees their slots.
//!
//! The graph stores no reverse edges, so finding the edges into deleted nodes takes a pass over all
//! lists. Removed rows are therefore collected until they are a fixed fraction of the table.

use std::ops::Range;

use hashbrown::HashSet;

use super::linking::add_entry_point;
use super::{LIST_COST, Progress, SEARCH_COST, process_within_budget};
use crate::graph::{Edge, EntryPoints, SlotSet};
use crate::slots::SlotState;
use crate::table::{GracePeriod, Table, TableState};

/// A sweep starts when one slot in this many is dead.
const SLOTS_PER_DEAD_SLOT: usize = 20;
/// Cost of replacing one edge, in the unit of `STEP_BUDGET`.
const REPAIR_COST: usize = 100;
/// A paced sweep is this many writes ahead, so that a small one runs without a pause.
const PACING_LEAD_WRITE_COUNT: usize = 2048;
/// A sweep is not paced if one slot in this many is dead.
const SLOTS_PER_URGENT_DEAD_SLOT: usize = 8;
/// The repair phase's share of the time of a sweep. The anchor phase takes the rest.
const REPAIR_SHARE: f64 = 0.75;

enum Phase {
    /// Marks the slots of the removed rows. Its grace period waits for saves that need those rows.
    Mark {
        rows: HashSet<u64>,
        slots: Range<u32>,
    },
    /// Replaces the edges into deleted nodes. Its grace period waits for threads that could still
    /// add such an edge.
    Repair { slots: Option<Range<u32>> },
    /// Replaces the anchors from deleted nodes, by index into `deleted_slots`.
    Anchor { indexes: Range<usize> },
    /// Frees the slots. Its grace period waits for searches that could still reach them.
    Free { indexes: Range<usize> },
}

/// Spreads a sweep over the writes until the next one is due. At full speed it would occupy a core
/// for seconds, also right after a restart, when linking the replayed rows is more urgent.
struct Pacing {
    start_append_count: u64,
}

impl Pacing {
    /// Returns whether the writes so far justify more than `completed_fraction` of the sweep.
    fn allows_step(&self, state: &TableState, completed_fraction: f64) -> bool {
        let append_count = (state.append_count - self.start_append_count) as usize;
        let write_count = append_count.max(state.removed_rows.len()) + PACING_LEAD_WRITE_COUNT;
        (write_count * SLOTS_PER_DEAD_SLOT) as f64
            >= completed_fraction * f64::from(state.slot_count)
    }
}

impl Phase {
    /// Returns 0 for the phases that are too cheap to pace.
    fn get_completed_fraction(&self) -> f64 {
        let divide = |start: usize, end: usize| start as f64 / end.max(1) as f64;
        match self {
            Self::Repair { slots: Some(slots) } => {
                REPAIR_SHARE * divide(slots.start as usize, slots.end as usize)
            }
            Self::Anchor { indexes } => {
                REPAIR_SHARE + (1.0 - REPAIR_SHARE) * divide(indexes.start, indexes.end)
            }
            _ => 0.0,
        }
    }
}

pub(super) struct Sweep {
    pacing: Option<Pacing>,
    phase: Phase,
    grace_period: GracePeriod,
    deleted_slots: Vec<u32>,
    deleted_set: SlotSet,
    /// This sweep's part of the table's `deleted_count`.
    dead_count: usize,
}

impl Sweep {
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        if !state.loaded_free_slots.is_empty() {
            // Few edges lead to these, so sweeping them alone costs little more than one pass.
            let deleted_slots = std::mem::take(&mut state.loaded_free_slots);
            return Some(Self {
                pacing: None,
                phase: Phase::Repair { slots: None },
                grace_period: state.start_grace_period(),
                deleted_set: deleted_slots.iter().copied().collect(),
                dead_count: deleted_slots.len(),
                deleted_slots,
            });
        }
        if state.get_dead_count() <= state.slot_count as usize / SLOTS_PER_DEAD_SLOT {
            return None;
        }
        let rows = std::mem::take(&mut state.removed_rows);
        state.deleted_count += rows.len();
        let is_paced = state.deleted_count < state.slot_count as usize / SLOTS_PER_URGENT_DEAD_SLOT;
        Some(Self {
            pacing: is_paced.then_some(Pacing {
                start_append_count: state.append_count,
            }),
            phase: Phase::Mark {
                rows,
                slots: 0..state.slot_count,
            },
            grace_period: state.start_grace_period(),
            deleted_slots: Vec::new(),
            deleted_set: SlotSet::default(),
            dead_count: state.deleted_count,
        })
    }

    pub fn run_step(&mut self, table: &Table) -> Progress {
        if !self.grace_period.has_ended() {
            return Progress::Blocked;
        }
        if let Some(pacing) = &self.pacing
            && !pacing.allows_step(&table.state.lock(), self.phase.get_completed_fraction())
        {
            // The next write schedules the tenant again.
            return Progress::Idle;
        }
        if !self.continue_phase(table) {
            return Progress::Advanced;
        }
        self.finish_phase(table)
    }

    /// Returns whether the phase is complete.
    fn continue_phase(&mut self, table: &Table) -> bool {
        let state = table.state.lock();
        let (has_graph, slot_count) = (state.has_graph, state.slot_count);
        drop(state);
        match &mut self.phase {
            Phase::Mark { rows, slots } => process_within_budget(slots, |slot| {
                let state = table.slots.get_state(slot);
                if state == SlotState::Deleted
                    || (state.is_searchable() && rows.contains(&table.slots.get_row(slot)))
                {
                    table.slots.set_state(slot, SlotState::Deleted);
                    self.deleted_slots.push(slot);
                    self.deleted_set.insert(slot);
                }
                1
            }),
            Phase::Repair { .. } | Phase::Anchor { .. } if !has_graph => true,
            Phase::Repair { slots } => {
                let graph = table.pin_graph();
                process_within_budget(slots.get_or_insert(0..slot_count), |slot| {
                    if self.deleted_set.contains(slot) {
                        return 1;
                    }
                    LIST_COST + REPAIR_COST * graph.repair_node(slot, &self.deleted_set)
                })
            }
            Phase::Anchor { indexes } => process_within_budget(indexes, |index| {
                LIST_COST + SEARCH_COST * replace_anchors(table, self.deleted_slots[index])
            }),
            Phase::Free { indexes } => process_within_budget(indexes, |index| {
                let slot = self.deleted_slots[index];
                if has_graph {
                    table.adjacency.lock_list(slot).set_edges(&[]);
                }
                table.slots.set_state(slot, SlotState::Free);
                LIST_COST
            }),
        }
    }

    fn finish_phase(&mut self, table: &Table) -> Progress {
        let indexes = 0..self.deleted_slots.len();
        let mut state = table.state.lock();
        match self.phase {
            Phase::Mark { .. } => {
                state
                    .link_queue
                    .retain(|&slot| !self.deleted_set.contains(slot));
                state.change_count += self.deleted_slots.len() as u64;
                self.grace_period = state.start_grace_period();
                self.phase = Phase::Repair { slots: None };
            }
            Phase::Repair { .. } => {
                let slots = state.entry_points.get_slots().iter();
                let (lost, kept) = slots.partition(|&&slot| self.deleted_set.contains(slot));
                state.entry_points = EntryPoints::new(kept).into();
                for slot in lost {
                    let mut neighbors = table.adjacency.iter_edges(slot).map(Edge::get_target);
                    if let Some(neighbor) =
                        neighbors.find(|&neighbor| table.slots.is_linked(neighbor))
                    {
                        add_entry_point(table, &mut state, neighbor);
                    }
                }
                self.phase = Phase::Anchor { indexes };
            }
            Phase::Anchor { .. } => {
                self.grace_period = state.start_grace_period();
                self.phase = Phase::Free { indexes };
            }
            Phase::Free { .. } => {
                // Reversed, so that appends fill the slots in ascending order.
                state.free_slots.extend(self.deleted_slots.iter().rev());
                state.deleted_count -= self.dead_count;
                return Progress::Finished;
            }
        }
        Progress::Advanced
    }
}

/// Anchors the nodes that `deleted_slot` anchored, and returns their number.
fn replace_anchors(table: &Table, deleted_slot: u32) -> usize {
    let anchors = table
        .adjacency
        .iter_edges(deleted_slot)
        .filter(|edge| edge.is_anchor());
    let mut count = 0;
    for slot in anchors
        .map(Edge::get_target)
        .filter(|&slot| table.slots.is_linked(slot))
    {
        if !table.pin_graph().anchor_node(slot) {
            add_entry_point(table, &mut table.state.lock(), slot);
        }
        count += 1;
    }
    count
}
