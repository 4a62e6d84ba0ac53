//! A mutable Vamana-style proximity graph over the slots of a table.
//!
//! Pruning alone can leave a node without incoming edges. Therefore every node that is not an entry
//! point is the target of an *anchor*: an edge, from a node that was reachable without it, that
//! pruning never removes.

mod adjacency;
mod beam;
mod entry_points;
mod frontier;
mod link;
mod prune;
mod repair;
mod slot_set;
mod visited_set;

use std::sync::Arc;

pub(crate) use adjacency::{Adjacency, Edge, MAX_DEGREE, iter_set_bits};
pub(crate) use beam::{BeamSearch, get_min_beam_width};
pub(crate) use entry_points::EntryPoints;
use frontier::Candidate;
pub(crate) use slot_set::SlotSet;

use crate::file::InPlaceView;
use crate::slots::Slots;
use crate::table::{Pin, Table, TableState};

/// Access to a table's graph for the duration of one operation.
pub(crate) struct Graph<'a> {
    pub slots: &'a Slots,
    pub adjacency: &'a Adjacency,
    entry_points: Arc<EntryPoints>,
    _pin: Pin,
}

impl<'a> Graph<'a> {
    /// `view` is the `in_place_view` of `state`.
    pub fn new(table: &'a Table, view: Option<&'a InPlaceView>, state: &TableState) -> Self {
        Self {
            slots: view.map_or(&table.slots, |view| &view.slots),
            adjacency: view.map_or(&table.adjacency, |view| &view.adjacency),
            entry_points: state.entry_points.clone(),
            _pin: state.pin.clone(),
        }
    }
}
