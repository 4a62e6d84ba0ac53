//! A mutable Vamana-style proximity graph over the slots of a table.
//!
//! Pruning alone can leave a node without incoming edges. Therefore every node that is not an entry
//! point is the target of an *anchor*: an edge, from a node that was reachable without it, that
//! pruning never removes.

mod adjacency;
mod beam;
mod entry;
mod entry_points;
mod frontier;
mod kernels;
mod link;
mod link_statistics;
mod prune;
mod repair;
mod slot_set;
mod visited_set;

use std::sync::Arc;

use arc_swap::Guard;

pub(crate) use adjacency::{Adjacency, Edge, MAX_DEGREE, iter_set_bits};
pub(crate) use beam::{BeamSearch, PossibleMatches, get_min_beam_width};
pub(crate) use entry_points::EntryPoints;
pub(crate) use frontier::Candidate;
pub(crate) use slot_set::SlotSet;

use crate::file::InPlaceView;
use crate::shared_state::SearchState;
use crate::slots::Slots;
use crate::table::Table;

/// Access to a table's graph for the duration of one operation.
pub(crate) struct Graph<'a> {
    pub slots: &'a Slots,
    pub adjacency: &'a Adjacency,
    state: Guard<Arc<SearchState>>,
}

impl<'a> Graph<'a> {
    /// `view` is a recent `in_place_view` of the table.
    pub fn new(table: &'a Table, view: Option<&'a InPlaceView>) -> Self {
        Self {
            slots: view.map_or(&table.slots, |view| &view.slots),
            adjacency: view.map_or(&table.adjacency, |view| &view.adjacency),
            state: table.state.pin_search_state(),
        }
    }

    fn get_entry_points(&self) -> &EntryPoints {
        &self.state.entry_points
    }
}
