//! Takes removed rows out of the cells and the graph, and frees their slots.
//!
//! The graph stores no reverse edges, so finding the edges into deleted nodes takes a pass over all
//! lists. Removed rows are therefore collected until they are a fixed fraction of the table.

use std::ops::Range;
use std::sync::Arc;

use hashbrown::HashSet;

use super::linking::add_entry_point;
use super::sweep_task::{DeletedSlots, SweepTask, TaskKind};
use super::{LIST_COST, Progress, Step, process_within_budget};
use crate::graph::{Edge, EntryPoints};
use crate::pin::GracePeriod;
use crate::slots::SlotState;
use crate::table::Table;
use crate::table_state::{SLOTS_PER_DEAD_SLOT, TableState};

/// A paced sweep is this many writes ahead, so that a small one runs without a pause.
const PACING_LEAD_WRITE_COUNT: usize = 1024;
/// A sweep is not paced if one slot in this many is dead. A load that interrupts a paced sweep
/// finds fewer.
const SLOTS_PER_URGENT_DEAD_SLOT: usize = 5;
/// The repair phase's share of the time of a sweep. The anchor phase takes the rest.
const REPAIR_SHARE: f64 = 0.75;
const SLOTS_PER_CELL_REMOVAL: usize = 256;

enum Phase {
    /// Marks the slots of these removed rows, once the captures that need them are dropped.
    Mark(HashSet<u64>),
    /// Waits for the threads that could still add an edge into a deleted node, or its slot to a cell.
    Drain,
    /// Hands out tasks, which any number of threads run at once.
    Parallel(TaskKind),
    /// Frees the slots, once no search or capture can reach them.
    Free,
}

pub(super) struct Sweep {
    /// The table's `append_count` at the start, unless the sweep is too urgent to be paced.
    paced_append_count: Option<u64>,
    phase: Phase,
    /// What the phase has not started yet: slots, or indexes into `deleted`.
    remaining: Range<u32>,
    /// The phase starts when these have ended.
    grace_periods: Vec<GracePeriod>,
    /// Shared with the running tasks.
    deleted: Arc<DeletedSlots>,
    /// This sweep's part of the table's `deleted_count`.
    dead_count: usize,
}

impl Sweep {
    pub fn start_if_due(table: &Table) -> Option<Self> {
        let mut state = table.state.lock();
        if !state.loaded_free_slots.is_empty() {
            // Few edges lead to these, so sweeping them alone costs little more than one pass.
            let mut deleted = DeletedSlots::default();
            for slot in std::mem::take(&mut state.loaded_free_slots) {
                deleted.add_slot(slot);
            }
            return Some(Self {
                paced_append_count: None,
                phase: Phase::Drain,
                remaining: 0..0,
                grace_periods: vec![state.pin.start_grace_period()],
                dead_count: deleted.slots.len(),
                deleted: deleted.into(),
            });
        }
        if state.get_dead_count() <= state.slot_count as usize / SLOTS_PER_DEAD_SLOT {
            return None;
        }
        let rows = std::mem::take(&mut state.removed_rows);
        state.deleted_count += rows.len();
        let is_paced = state.deleted_count < state.slot_count as usize / SLOTS_PER_URGENT_DEAD_SLOT;
        Some(Self {
            paced_append_count: is_paced.then_some(state.append_count),
            phase: Phase::Mark(rows),
            remaining: 0..state.slot_count,
            grace_periods: start_grace_periods(&mut state),
            deleted: Arc::default(),
            dead_count: state.deleted_count,
        })
    }

    /// A paced sweep of a tenant without writes never ends.
    pub fn stop_pacing(&mut self) {
        self.paced_append_count = None;
    }

    pub fn run_step(&mut self, table: &Table) -> Step<SweepTask> {
        if !self.grace_periods.iter().all(GracePeriod::has_ended) {
            return Step::Done(Progress::Blocked);
        }
        if let Phase::Parallel(kind) = self.phase
            && !self.remaining.is_empty()
        {
            if self.is_ahead_of_writes(kind, &table.state.lock()) {
                // The next write schedules the tenant again.
                return Step::Done(Progress::Idle);
            }
            let task = SweepTask::split_off(kind, &mut self.remaining, self.deleted.clone());
            return Step::Task(task);
        }
        let Some(deleted) = Arc::get_mut(&mut self.deleted) else {
            return Step::Done(Progress::Blocked);
        };
        let is_complete = match &self.phase {
            Phase::Mark(rows) => mark_slots(table, rows, &mut self.remaining, deleted),
            Phase::Drain | Phase::Parallel(_) => true,
            Phase::Free => free_slots(table, &mut self.remaining, deleted),
        };
        Step::Done(if is_complete {
            self.finish_phase(table)
        } else {
            Progress::Advanced
        })
    }

    /// Spreads a sweep over the writes until the next one is due. At full speed it would occupy the
    /// cores for seconds, also right after a restart, when linking the replayed rows is more urgent.
    fn is_ahead_of_writes(&self, kind: TaskKind, state: &TableState) -> bool {
        let Some(start_append_count) = self.paced_append_count else {
            return false;
        };
        let phase_fraction = f64::from(self.remaining.start) / f64::from(self.remaining.end);
        let completed_fraction = match kind {
            TaskKind::Repair => REPAIR_SHARE * phase_fraction,
            TaskKind::Anchor => REPAIR_SHARE + (1.0 - REPAIR_SHARE) * phase_fraction,
        };
        let append_count = (state.append_count - start_append_count) as usize;
        let write_count = append_count.max(state.removed_rows.len()) + PACING_LEAD_WRITE_COUNT;
        completed_fraction * f64::from(state.slot_count)
            > (write_count * SLOTS_PER_DEAD_SLOT) as f64
    }

    fn finish_phase(&mut self, table: &Table) -> Progress {
        let deleted = &*self.deleted;
        let indexes = 0..deleted.slots.len() as u32;
        if matches!(self.phase, Phase::Drain) {
            table.bulk_linker.remove_slots(&deleted.set);
            if let Some(cells) = table.cells.get() {
                // Writes wait for each call.
                for slots in deleted.slots.chunks(SLOTS_PER_CELL_REMOVAL) {
                    cells.remove_slots(slots);
                    raftvec_priority::yield_if_due();
                }
            }
        }
        let mut state = table.state.lock();
        (self.phase, self.remaining) = match self.phase {
            Phase::Mark(_) => {
                state
                    .link_queue
                    .retain(|&slot| !table.unlinked.remove_if_deleted(slot, &deleted.set));
                state.uncovered.remove_slots(&deleted.set, &table.unlinked);
                state.change_count += deleted.slots.len() as u64;
                self.grace_periods = vec![state.pin.start_grace_period()];
                (Phase::Drain, 0..0)
            }
            Phase::Drain if state.has_graph => {
                (Phase::Parallel(TaskKind::Repair), 0..state.slot_count)
            }
            Phase::Parallel(TaskKind::Repair) => {
                replace_entry_points(table, &mut state, deleted);
                (Phase::Parallel(TaskKind::Anchor), indexes)
            }
            Phase::Drain | Phase::Parallel(TaskKind::Anchor) => {
                self.grace_periods = start_grace_periods(&mut state);
                (Phase::Free, indexes)
            }
            Phase::Free => {
                // Reversed, so that appends fill the slots in ascending order.
                state.free_slots.extend(deleted.slots.iter().rev());
                state.deleted_count -= self.dead_count;
                return Progress::Finished;
            }
        };
        Progress::Advanced
    }
}

fn start_grace_periods(state: &mut TableState) -> Vec<GracePeriod> {
    vec![
        state.pin.start_grace_period(),
        state.capture_pin.start_grace_period(),
    ]
}

/// Returns whether `slots` is exhausted.
fn mark_slots(
    table: &Table,
    rows: &HashSet<u64>,
    slots: &mut Range<u32>,
    deleted: &mut DeletedSlots,
) -> bool {
    process_within_budget(slots, |slot| {
        let state = table.slots.get_state(slot);
        if state == SlotState::Deleted
            || (state.is_searchable() && rows.contains(&table.slots.get_row(slot)))
        {
            table.slots.set_state(slot, SlotState::Deleted);
            deleted.add_slot(slot);
        }
        1
    })
}

/// Returns whether `indexes` is exhausted.
fn free_slots(table: &Table, indexes: &mut Range<u32>, deleted: &DeletedSlots) -> bool {
    let has_graph = table.state.lock().has_graph;
    process_within_budget(indexes, |index| {
        let slot = deleted.slots[index as usize];
        if has_graph {
            table.adjacency.lock_list(slot).set_edges(&[]);
        }
        table.slots.set_state(slot, SlotState::Free);
        LIST_COST
    })
}

/// Replaces each deleted entry point with one of its neighbors.
fn replace_entry_points(table: &Table, state: &mut TableState, deleted: &DeletedSlots) {
    let slots = state.entry_points.get_slots().iter();
    let (lost, kept) = slots.partition(|&&slot| deleted.set.contains(slot));
    state.entry_points = EntryPoints::new(kept).into();
    for slot in lost {
        let mut neighbors = table.adjacency.iter_edges(slot).map(Edge::get_target);
        if let Some(neighbor) = neighbors.find(|&neighbor| table.slots.is_linked(neighbor)) {
            add_entry_point(table, state, neighbor);
        }
    }
}
