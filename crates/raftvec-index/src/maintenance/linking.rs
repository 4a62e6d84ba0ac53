//! Moves rows from the link queue into the graph.

use std::sync::atomic::Ordering;

use super::Progress;
use crate::coverage::UncoveredRow;
use crate::graph::EntryPoints;
use crate::metric::Metric;
use crate::slots::SlotState;
use crate::table::Table;
use crate::table_state::TableState;

const BATCH_SIZE: usize = 32;

/// Links the oldest queued rows.
pub(crate) fn link_batch(table: &Table) -> Progress {
    let has_session = table
        .bulk_linker
        .retain_active_session(table.as_linked_table());
    let state = table.state.lock();
    if state.link_queue.is_empty() && !has_session {
        return Progress::Idle;
    }
    if state.link_queue.is_empty() || is_first_batch_running(&state) {
        return Progress::Blocked;
    }
    let _pin = state.pin.clone();
    drop(state);
    if table.bulk_linker.prepare_batch(table.as_linked_table()) {
        return Progress::Advanced;
    }
    let dequeue_slots = |state: &mut TableState, count| take_batch(table, state, count);
    let Some(rows) =
        table
            .bulk_linker
            .take_hints(table.as_linked_table(), BATCH_SIZE, dequeue_slots)
    else {
        return Progress::Blocked;
    };
    let batch = Vec::from_iter(rows.iter().map(|&(slot, _)| slot));

    let mut graph = table.pin_graph();
    let refinement = &table.bulk_linker.refinement;
    for (index, (slot, hints)) in rows.into_iter().enumerate() {
        raftvec_priority::yield_if_due();
        let nearest = refinement.find_candidates(&graph, slot, &hints, index == 0);
        let is_anchored = graph.link_node(slot, &nearest);
        if table.slots.mark_linked(slot) && !is_anchored {
            add_entry_point(table, &mut table.state.lock(), slot);
            graph = table.pin_graph();
        }
    }

    table
        .context
        .link_count
        .fetch_add(batch.len() as u64, Ordering::Relaxed);
    let mut state = table.state.lock();
    state.linking_slots.retain(|slot| !batch.contains(slot));
    state.change_count += batch.len() as u64;
    for &slot in &batch {
        if table.slots.is_linked(slot) {
            let row = UncoveredRow::new(&table.slots, slot, state.change_count);
            state.uncovered.unscreened.push_back(row);
            if table.context.config.metric == Metric::Dot {
                state.norms.add_record(table.slots.get_record(slot));
                state.recent_norms.add_record(table.slots.get_record(slot));
            }
        } else {
            table.unlinked.remove(slot);
        }
    }
    if state.has_complete_cells {
        state.uncovered.limit_scanned_rows(&table.unlinked);
    }
    if let Some(&slot) = batch.last()
        && state.entry_points.get_slots().len() < state.get_node_count().isqrt() / 4
    {
        add_entry_point(table, &mut state, slot);
    }
    Progress::Advanced
}

/// Concurrent batches on an empty graph would each start a component of their own.
fn is_first_batch_running(state: &TableState) -> bool {
    state.entry_points.get_slots().is_empty() && !state.linking_slots.is_empty()
}

/// Rows that were removed while queued, as frequently replaced items are, are never linked.
fn take_batch(table: &Table, state: &mut TableState, count: usize) -> Vec<u32> {
    if is_first_batch_running(state) {
        return Vec::new();
    }
    let mut batch: Vec<u32> = state.link_queue.drain(..count).collect();
    if state.link_queue.is_empty() {
        state.link_queue.shrink_to(BATCH_SIZE);
    }
    let is_removed = |&mut slot: &mut u32| {
        table.slots.get_state(slot) != SlotState::Unlinked
            || state.removed_rows.contains(&table.slots.get_row(slot))
    };
    for slot in batch.extract_if(.., is_removed) {
        table.unlinked.remove(slot);
    }
    state.linking_slots.extend(&batch);
    batch
}

pub(super) fn add_entry_point(table: &Table, state: &mut TableState, slot: u32) {
    if table.slots.is_linked(slot) && !state.entry_points.get_slots().contains(&slot) {
        state.entry_points =
            EntryPoints::new([state.entry_points.get_slots(), &[slot]].concat()).into();
    }
}
