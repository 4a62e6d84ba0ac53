//! A mutable Vamana-style proximity graph over the slots of a table.
//!
//! Pruning alone can leave a node without incoming edges. Therefore every node that is not an entry
//! point is the target of an *anchor*: an edge, from a node that was reachable without it, that
//! pruning never removes.

mod adjacency;
mod beam;
mod entry_points;
mod link;
mod prune;
mod repair;
mod slot_set;

use std::sync::Arc;

pub(crate) use adjacency::{Adjacency, Edge, MAX_DEGREE, iter_set_bits};
pub(crate) use beam::{BeamSearch, Candidate};
pub(crate) use entry_points::EntryPoints;
pub(crate) use slot_set::SlotSet;

use crate::file::InPlaceView;
use crate::quantizer::EncodedQuery;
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

    /// Passes each entry point and its estimated distance from `query` to `consume`.
    #[inline(always)]
    fn scan_entry_points(&self, query: &EncodedQuery, mut consume: impl FnMut(u32, f32)) {
        self.slots.estimate_record_distances(
            query,
            self.entry_points.iter_records(self.slots),
            #[inline(always)]
            move |slot, _, distance| consume(slot, distance),
        );
    }
}
