//! A mutable Vamana-style proximity graph over the slots of a table.
//!
//! Pruning alone can leave a node without incoming edges. Therefore every node that is not an entry
//! point is the target of an *anchor*: an edge, from a node that was reachable without it, that
//! pruning never removes.

mod adjacency;
mod beam;
mod connect;
mod edge_delta;
mod entry;
mod entry_points;
mod frontier;
mod kernels;
mod link;
mod link_statistics;
mod prune;
mod repair;
mod saved_lists;
mod visited_set;

use std::sync::Arc;

use arc_swap::Guard;

pub(crate) use adjacency::{Adjacency, Edge, MAX_DEGREE};
pub(crate) use beam::{BeamSearch, PossibleMatches, get_min_beam_width};
pub(crate) use edge_delta::{BYTES_PER_WORD, EdgeDelta, EdgeDeltaReader};
pub(crate) use entry_points::EntryPoints;
pub(crate) use frontier::Candidate;
pub(crate) use saved_lists::SavedLists;

use crate::pin::Pin;
use crate::slots::Slots;

/// The entry points at one time. Holding it is holding a [`Pin`].
#[derive(Default)]
pub(crate) struct GraphState {
    pub pin: Pin,
    pub entry_points: Arc<EntryPoints>,
}

/// Access to a table's graph for the duration of one operation.
pub(crate) struct Graph<'a> {
    pub slots: &'a Slots,
    pub adjacency: &'a Adjacency,
    pub state: Guard<Arc<GraphState>>,
}

impl Graph<'_> {
    fn get_entry_points(&self) -> &EntryPoints {
        &self.state.entry_points
    }
}
