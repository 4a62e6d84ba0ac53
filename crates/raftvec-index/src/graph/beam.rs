//! Best-first graph search that can be resumed with a wider beam.

mod linking;
mod margin;
mod norms;
mod starts;

use std::cell::RefCell;

use super::entry::{Entry, Status};
use super::frontier::{Extent, Frontier, MEAN_SAMPLE_COUNT, Neighborhood};
use super::visited_set::VisitedSet;
use super::{Graph, MAX_DEGREE};
use crate::calibration::QueryFeatures;
use crate::query::{EncodedQuery, Estimates};
use crate::record::Precision;
use crate::record_batch::{BATCH_LENGTH, RecordBatch};

/// The coarse plane suffices if its error bound, relative to the distances, is below this over the
/// square root of the code length. The squared rounding error is then a tenth of those distances.
const MAX_COARSE_ERROR: f32 = 1.5;
/// A beam of this width also visits the entry points from which the search did not start.
const ALL_ENTRY_POINTS_WIDTH: usize = 256;
/// A step expands one node per this many in the beam. More would often be wasted, because the
/// neighbors of the first displace them.
const WIDTH_PER_STEP_NODE: usize = 10;
/// The greatest number of nodes that one step expands.
const MAX_STEP_NODE_COUNT: usize = BATCH_LENGTH / MAX_DEGREE;
/// The least width of a beam, in percent of the number of nodes that are searched for.
const MIN_WIDTH_PERCENT: usize = 160;
/// A beam shrinks as nearer nodes are found, so it counts as too wide only once its limit divided by
/// this many nodes are expanded.
const MAX_WIDTH_PER_EXPANDED_NODE: usize = 4;
/// A thread keeps the buffers of a search only if they have room for at most this many entries.
const MAX_IDLE_ENTRY_COUNT: usize = 1 << 15;

/// Returns the narrowest beam for the nearest `rank` nodes.
pub(crate) fn get_min_beam_width(rank: usize) -> usize {
    rank.max(MEAN_SAMPLE_COUNT)
        .saturating_mul(MIN_WIDTH_PERCENT)
        / 100
}

thread_local! {
    /// A search for a mirror image runs inside another, so a thread needs two pairs.
    static IDLE_BUFFERS: RefCell<Vec<(VisitedSet, Frontier)>> = const { RefCell::new(Vec::new()) };
}

pub(crate) struct BeamSearch<'a> {
    graph: &'a Graph<'a>,
    query: &'a EncodedQuery,
    /// If there are any, the search starts from these nodes instead of the entry points.
    seeds: &'a [u32],
    precision: Precision,
    visited: VisitedSet,
    frontier: Frontier,
    neighborhood: Option<Neighborhood>,
    has_visited_entry_points: bool,
    /// The result of `assess_query`.
    features: Option<QueryFeatures>,
    /// See `reassess_tail`.
    tail_weight: f32,
    /// See `reassess_norms`.
    min_distance: Option<f32>,
    /// The last node whose mirror image was searched for.
    reflected_slot: Option<u32>,
}

/// The slots of a beam that [`BeamSearch::iter_match_indexes`] has not rejected.
pub(crate) struct PossibleMatches {
    pub accepted: Vec<u32>,
    pub untested: Vec<u32>,
}

impl<'a> BeamSearch<'a> {
    /// The search neither returns `excluded_slots` nor follows their edges.
    pub fn new(graph: &'a Graph, query: &'a EncodedQuery, excluded_slots: &[u32]) -> Self {
        let (visited, mut frontier) = IDLE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default();
        frontier.clear();
        frontier.skips_duplicates = false;
        excluded_slots.clone_into(&mut frontier.excluded_slots);
        Self {
            graph,
            query,
            seeds: &[],
            precision: query.get_min_precision(),
            visited,
            frontier,
            neighborhood: None,
            has_visited_entry_points: false,
            features: None,
            tail_weight: 0.0,
            min_distance: None,
            reflected_slot: None,
        }
    }

    /// Starts the search from `seeds`, unless there are none. Must precede the first expansion.
    pub fn set_seeds(&mut self, seeds: &'a [u32]) {
        self.seeds = seeds;
    }

    /// Keeps one entry per distance, so that copies of one vector cannot fill the beam.
    pub fn skip_duplicates(&mut self) {
        self.frontier.skips_duplicates = true;
    }

    /// Returns the number of nodes in the beam.
    pub fn get_width(&self) -> usize {
        self.frontier.beam.len()
    }

    /// Like `get_width`, but counts the copies of a vector once, as the expansions do.
    pub fn count_distinct(&self) -> usize {
        self.frontier.count_distinct()
    }

    /// Returns whether expansions have stopped because the beam has too many copies.
    pub fn has_excess_copies(&self) -> bool {
        self.frontier.has_excess_copies()
    }

    /// Makes the next expansions find enough copies of the nearest vectors for `rank` results.
    pub fn include_copies(&mut self, rank: usize) {
        self.frontier.include_copies(get_min_beam_width(rank));
    }

    /// Adds visited nodes to the beam until it has `width`, and expands none. `width` is positive.
    pub fn widen_beam(&mut self, width: usize) {
        self.frontier.set_extent(Extent {
            min_width: width,
            margin: None,
        });
    }

    /// Continues until the nearest `width` visited nodes are expanded, or the beam has too many
    /// copies. `width` is positive.
    pub fn expand_beam(&mut self, width: usize) {
        let extent = Extent {
            min_width: width,
            margin: None,
        };
        if self.neighborhood.is_some() {
            self.expand_extent(extent, usize::MAX);
            return;
        }
        let mut neighborhood = self.start_search(extent);
        let code_length = self.graph.slots.get_code_length() as f32;
        let max_error = MAX_COARSE_ERROR * (neighborhood.distance - neighborhood.ideal_distance);
        let is_precise = neighborhood.error * code_length.sqrt() <= max_error;
        if self.precision == Precision::Coarse && !is_precise {
            self.precision = Precision::Full;
            neighborhood = self.start_search(extent);
        }
        self.neighborhood = Some(neighborhood);
    }

    fn start_search(&mut self, extent: Extent) -> Neighborhood {
        self.visited.clear();
        self.frontier.clear();
        self.include_copies(1);
        self.frontier.set_extent(extent);
        if self.seeds.is_empty() {
            self.visit_near_entry_points();
        } else {
            self.visit_slots(self.seeds);
        }
        self.expand_nodes(usize::MAX);

        let nearest = &self.frontier.beam[..self.get_width().min(MEAN_SAMPLE_COUNT)];
        let (mut mean, weight) = (Neighborhood::default(), (nearest.len() as f32).recip());
        for entry in nearest {
            let record = self.graph.slots.get_record(entry.get_slot());
            mean.distance += weight * entry.get_distance();
            mean.ideal_distance += weight * self.query.compute_ideal_distance(record);
            mean.error += weight
                * self
                    .query
                    .bound_error(self.precision, entry.get_distance(), record.get_scale());
        }
        mean
    }

    fn expand_extent(&mut self, extent: Extent, max_width: usize) -> bool {
        self.frontier.set_extent(extent);
        let is_complete = self.expand_nodes(max_width);
        if !is_complete
            || self.has_visited_entry_points
            || self.get_width() < ALL_ENTRY_POINTS_WIDTH
        {
            return is_complete;
        }
        self.has_visited_entry_points = true;
        self.visit_slots(self.graph.get_entry_points().get_slots());
        self.expand_nodes(max_width)
    }

    /// Three groups of nodes are in progress at once, so that their cache misses overlap: the lists
    /// of one and the neighbors' records of another are prefetched while the neighbors of a third
    /// are compared.
    ///
    /// Returns false if the beam exceeds `max_width` or has too many copies.
    fn expand_nodes(&mut self, max_width: usize) -> bool {
        let (mut loading, mut loaded) = (&mut RecordBatch::default(), &mut RecordBatch::default());
        let (mut selected, mut selected_count) = ([0; MAX_STEP_NODE_COUNT], 0);
        let mut estimates = Estimates::default();
        loop {
            self.visited.insert_neighbors(
                self.graph.adjacency,
                &selected[..selected_count],
                loading,
            );
            let step_node_count =
                (self.get_width() / WIDTH_PER_STEP_NODE).clamp(1, MAX_STEP_NODE_COUNT);
            selected_count = self
                .frontier
                .take_unexpanded(&mut selected[..step_node_count]);
            if selected_count + loading.count + loaded.count == 0 {
                return !self.frontier.has_excess_copies();
            }
            self.graph.slots.locate_records(loading);
            // The lists come first, so that the records' address translations overlap theirs.
            for &slot in &selected[..selected_count] {
                self.graph.adjacency.prefetch_list(slot);
            }
            loading.prefetch_records(self.precision);
            self.compare_batch(loaded, &mut estimates);
            std::mem::swap(&mut loading, &mut loaded);
            if self.get_width() > max_width
                && self.frontier.cursor > max_width / MAX_WIDTH_PER_EXPANDED_NODE
            {
                return false;
            }
        }
    }

    fn visit_slots(&mut self, slots: &[u32]) {
        let (mut batch, mut estimates) = (RecordBatch::default(), Estimates::default());
        for slots in slots.chunks(BATCH_LENGTH) {
            self.visited.insert_slots(slots, &mut batch);
            self.graph.slots.load_records(&mut batch, self.precision);
            self.compare_batch(&batch, &mut estimates);
        }
    }

    /// Sets `estimates` to those of `batch`, and adds its slots to the frontier.
    fn compare_batch(&mut self, batch: &RecordBatch, estimates: &mut Estimates) {
        self.query
            .estimate_distances(self.precision, batch, estimates);
        self.frontier
            .add_entries(batch.get_slots(), &estimates.distances);
    }

    /// Returns the slots of the beam, nearest first.
    pub fn iter_slots(&self) -> impl Iterator<Item = u32> {
        self.frontier.beam.iter().map(|entry| entry.get_slot())
    }

    /// Returns the beam indexes of the nodes that satisfy `accepts`, in ascending order. `accepts`
    /// is evaluated lazily, and once per slot over all calls.
    pub fn iter_match_indexes(
        &mut self,
        accepts: impl Fn(u32) -> bool,
    ) -> impl Iterator<Item = usize> {
        let entries = self.frontier.beam.iter_mut().enumerate();
        entries.filter_map(move |(index, entry)| {
            if entry.has_status(Status::Expanded) {
                entry.set_status(if accepts(entry.get_slot()) {
                    Status::Accepted
                } else {
                    Status::Rejected
                });
            }
            entry.has_status(Status::Accepted).then_some(index)
        })
    }

    pub fn list_possible_matches(&self) -> PossibleMatches {
        let list_slots = |statuses: &[Status]| {
            let mut slots = Vec::with_capacity(self.get_width());
            let entries = self.frontier.beam.iter().copied();
            slots.extend(
                entries
                    .filter(|entry| statuses.iter().any(|&status| entry.has_status(status)))
                    .map(Entry::get_slot),
            );
            slots
        };
        PossibleMatches {
            accepted: list_slots(&[Status::Accepted]),
            // Unexpanded entries are copies, whose vector the rerank may find to be the nearest.
            untested: list_slots(&[Status::Expanded, Status::Unexpanded]),
        }
    }

    /// Returns the expanded nodes, which are the beam and the path that led to it.
    pub fn iter_expanded(&self) -> impl Iterator<Item = u32> {
        let entries = self.frontier.beam.iter().chain(&self.frontier.overflow);
        let expanded = entries.filter(|entry| !entry.has_status(Status::Unexpanded));
        expanded.map(|entry| entry.get_slot())
    }
}

impl Drop for BeamSearch<'_> {
    fn drop(&mut self) {
        let (visited, frontier) = (&mut self.visited, &mut self.frontier);
        if frontier.beam.capacity() + frontier.overflow.capacity() > MAX_IDLE_ENTRY_COUNT {
            return;
        }
        let buffers = (std::mem::take(visited), std::mem::take(frontier));
        IDLE_BUFFERS.with_borrow_mut(|idle_buffers| idle_buffers.push(buffers));
    }
}
