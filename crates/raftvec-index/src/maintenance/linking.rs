//! Moves rows from the link queue into the graph.

use std::sync::atomic::Ordering;

use super::Progress;
use crate::graph::EntryPoints;
use crate::link_queue::LinkQueue;
use crate::slots::SlotState;
use crate::table::{Table, TableState};

const BATCH_SIZE: usize = 32;
const SORT_BATCH_SIZE: usize = 128;
/// In a shorter backlog, too few rows share an entry point to pay for the sorting.
const MIN_SORTED_ROWS_PER_ENTRY_POINT: usize = 4;

/// Links a batch of queued rows, or sorts one if there is a backlog.
pub(crate) fn link_batch(table: &Table) -> Progress {
    let mut state = table.state.lock();
    if state.link_queue.len() == 0 {
        return Progress::Idle;
    }
    // Concurrent batches on an empty graph would each start a component of their own.
    if state.entry_points.get_slots().is_empty() && !state.linking_slots.is_empty() {
        return Progress::Blocked;
    }
    let _pin = state.pin.clone();
    if is_sorting_due(&state) {
        let batch = take_batch(table, &mut state, SORT_BATCH_SIZE, LinkQueue::pop_unsorted);
        drop(state);
        sort_slots(table, &batch);
    } else {
        let batch = take_batch(table, &mut state, BATCH_SIZE, LinkQueue::pop_next);
        drop(state);
        link_slots(table, &batch);
    }
    Progress::Advanced
}

/// A graph that grows one region at a time is poorly connected, so the sorted rows stay a small
/// fraction of the nodes.
fn is_sorting_due(state: &TableState) -> bool {
    let unsorted_count = state.link_queue.get_unsorted_count();
    unsorted_count > MIN_SORTED_ROWS_PER_ENTRY_POINT * state.entry_points.get_slots().len()
        && state.get_unlinked_count() < state.get_node_count() / 3
}

fn sort_slots(table: &Table, batch: &[u32]) {
    let graph = table.pin_graph();
    let keys = Vec::from_iter(
        batch
            .iter()
            .map(|&slot| graph.find_nearest_entry_points(slot)),
    );
    let mut state = table.state.lock();
    release_batch(&mut state, batch);
    for (&slot, entry_points) in batch.iter().zip(keys) {
        // A sweep may have deleted the slot and already purged the queue.
        if table.slots.get_state(slot) == SlotState::Unlinked {
            state.link_queue.push_sorted(slot, entry_points);
        }
    }
}

fn link_slots(table: &Table, batch: &[u32]) {
    let mut graph = table.pin_graph();
    for &slot in batch {
        let is_anchored = graph.link_node(slot);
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
    release_batch(&mut state, batch);
    state.change_count += batch.len() as u64;
    if let Some(&slot) = batch.last()
        && state.entry_points.get_slots().len() < state.get_node_count().isqrt() / 4
    {
        add_entry_point(table, &mut state, slot);
    }
}

/// Rows that were removed while queued, as frequently replaced items are, are never linked.
fn take_batch(
    table: &Table,
    state: &mut TableState,
    count: usize,
    pop_slot: fn(&mut LinkQueue) -> Option<u32>,
) -> Vec<u32> {
    let mut batch = Vec::from_iter((0..count).map_while(|_| pop_slot(&mut state.link_queue)));
    batch.retain(|&slot| {
        table.slots.get_state(slot) == SlotState::Unlinked
            && !state.removed_rows.contains(&table.slots.get_row(slot))
    });
    state.linking_slots.extend(&batch);
    batch
}

/// Removes `batch` from `linking_slots`, where it is contiguous.
fn release_batch(state: &mut TableState, batch: &[u32]) {
    if let Some(start) = state
        .linking_slots
        .iter()
        .position(|slot| Some(slot) == batch.first())
    {
        state.linking_slots.drain(start..start + batch.len());
    }
}

pub(super) fn add_entry_point(table: &Table, state: &mut TableState, slot: u32) {
    if table.slots.is_linked(slot) && !state.entry_points.get_slots().contains(&slot) {
        state.entry_points =
            EntryPoints::new([state.entry_points.get_slots(), &[slot]].concat()).into();
    }
}
