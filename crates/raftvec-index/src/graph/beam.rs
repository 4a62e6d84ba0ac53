//! Best-first graph search that can be resumed with a wider beam.

use std::cell::Cell;

use super::adjacency::iter_targets;
use super::{Graph, MAX_DEGREE, SlotSet};
use crate::quantizer::EncodedQuery;

/// Fraction of the beam width that must match. The remainder tolerates the dead nodes that
/// accumulate between sweeps.
const MIN_MATCH_FRACTION: f64 = 0.875;
/// Limits the effect of a selectivity that was estimated from few matches.
const MAX_CAPACITY_GROWTH: usize = 6;
/// The mean of fewer distances is too noisy to tell hard queries from easy ones.
const MIN_CONTRAST_MATCH_COUNT: usize = 10;
/// A search starts from one entry point per this many beam entries. Farther ones would leave the
/// beam before they are expanded.
const CAPACITY_PER_ENTRY_POINT: usize = 4;

/// A slot and its estimated distance from a query or node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub slot: u32,
    pub distance: f32,
}

#[derive(Clone, Copy)]
enum Status {
    Unexpanded = 0,
    Expanded = 1,
    Accepted = 2,
    Rejected = 3,
}

/// Distance (32 bits), slot (30 bits) and status (2 bits), ordered by distance as an integer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Entry(i64);

impl Entry {
    const STATUS_MASK: i64 = 3;

    #[inline(always)]
    fn new(slot: u32, distance: f32) -> Self {
        Self(i64::from(flip_negative_bits(distance.to_bits() as i32)) << 32 | i64::from(slot << 2))
    }

    fn get_slot(self) -> u32 {
        self.0 as u32 >> 2
    }

    fn get_distance_key(self) -> i32 {
        (self.0 >> 32) as i32
    }

    fn has_status(self, status: Status) -> bool {
        self.0 & Self::STATUS_MASK == status as i64
    }

    fn set_status(&mut self, status: Status) {
        self.0 = self.0 & !Self::STATUS_MASK | status as i64;
    }

    fn to_candidate(self) -> Candidate {
        let distance = f32::from_bits(flip_negative_bits(self.get_distance_key()) as u32);
        Candidate {
            slot: self.get_slot(),
            distance,
        }
    }
}

/// Maps the bits of a float to an integer with the same order. It is its own inverse.
#[inline(always)]
fn flip_negative_bits(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}

/// Removes the nearest `count` of `entries`, or all, and returns them nearest first.
fn drain_nearest(entries: &mut Vec<Entry>, count: usize) -> impl Iterator<Item = Entry> {
    let remaining_count = entries.len().saturating_sub(count);
    if remaining_count < entries.len() {
        entries.select_nth_unstable_by(remaining_count, |a, b| b.cmp(a));
    }
    entries[remaining_count..].sort_unstable();
    entries.drain(remaining_count..)
}

/// Every visited slot but the excluded one is in `beam` or `overflow`.
#[derive(Default)]
struct Buffers {
    visited: SlotSet,
    /// The nearest entries, sorted.
    beam: Vec<Entry>,
    /// The other entries, unsorted.
    overflow: Vec<Entry>,
    /// The entry points from which the search has not started, unsorted.
    unused_entry_points: Vec<Entry>,
}

thread_local! {
    static IDLE_BUFFERS: Cell<Buffers> = Cell::default();
}

pub(crate) struct BeamSearch<'a> {
    graph: &'a Graph<'a>,
    query: &'a EncodedQuery,
    excluded_slot: Option<u32>,
    skips_duplicates: bool,
    buffers: Buffers,
    capacity: usize,
    /// The fraction of the beam that matched in the last round of `find_matches`.
    selectivity: f64,
    /// All beam entries before this index are expanded.
    cursor: usize,
}

impl<'a> BeamSearch<'a> {
    /// The search neither returns `excluded_slot` nor follows its edges.
    pub fn new(graph: &'a Graph, query: &'a EncodedQuery, excluded_slot: Option<u32>) -> Self {
        let mut buffers = IDLE_BUFFERS.take();
        if let Some(slot) = excluded_slot {
            buffers.visited.insert(slot);
        }
        buffers
            .unused_entry_points
            .resize(graph.entry_points.get_slots().len(), Entry::default());
        let mut entries = buffers.unused_entry_points.iter_mut();
        graph.scan_entry_points(
            query,
            #[inline(always)]
            move |slot, distance| {
                if let Some(entry) = entries.next() {
                    *entry = Entry::new(slot, distance);
                }
            },
        );
        Self {
            graph,
            query,
            excluded_slot,
            skips_duplicates: false,
            buffers,
            capacity: 0,
            selectivity: 1.0,
            cursor: 0,
        }
    }

    /// Keeps one entry per distance, so that copies of one vector cannot fill the beam.
    pub fn skip_duplicates(&mut self) {
        self.skips_duplicates = true;
    }

    /// Continues until about `beam_width` entries, and at least `min_count`, satisfy `accepts`, and
    /// returns them nearest first. Returns `None` if the reachable nodes run out, or as soon as
    /// `is_affordable(expected_capacity, selectivity)` is false.
    ///
    /// Selectivity is measured on the beam, not on a sample of the table, because a filter or a
    /// deletion may be correlated with the query.
    pub fn find_matches(
        &mut self,
        beam_width: usize,
        min_count: usize,
        accepts: impl Fn(u32) -> bool,
        is_affordable: impl Fn(usize, f64) -> bool,
    ) -> Option<Vec<Candidate>> {
        loop {
            let expected_capacity = (beam_width as f64 / self.selectivity).ceil() as usize;
            if !is_affordable(expected_capacity, self.selectivity) {
                return None;
            }
            let min_capacity = beam_width.max(self.capacity + self.capacity.div_ceil(8));
            self.expand_beam(
                expected_capacity
                    .min(self.capacity * MAX_CAPACITY_GROWTH)
                    .max(min_capacity),
            );
            let matches = self.list_matches(&accepts);
            // Copies of one vector count once, because they explore only one point of the space.
            let distinct_count = matches.chunk_by(|a, b| a.distance == b.distance).count() as f64;
            self.selectivity = distinct_count.max(1.0) / self.capacity as f64;
            if distinct_count >= MIN_MATCH_FRACTION * beam_width as f64
                && matches.len() >= min_count
            {
                return Some(matches);
            }
            if self.buffers.overflow.is_empty() {
                return None;
            }
        }
    }

    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    /// Continues until the nearest `capacity` visited nodes are expanded. `capacity` is positive
    /// and does not decrease between calls.
    pub fn expand_beam(&mut self, capacity: usize) {
        self.capacity = capacity;
        let graph = self.graph;
        self.refill_beam(capacity);
        self.visit_entry_points(capacity);
        while let Some(slot) = self.take_nearest_unexpanded() {
            match graph.adjacency.find_saved_list(slot) {
                Some(words) => self.visit_slots(iter_targets(slot, words), capacity),
                None => self.visit_slots(
                    iter_targets(slot, graph.adjacency.iter_words(slot)),
                    capacity,
                ),
            }
        }
    }

    fn refill_beam(&mut self, capacity: usize) {
        let Buffers { beam, overflow, .. } = &mut self.buffers;
        let count = capacity - beam.len();
        beam.extend(drain_nearest(overflow, count));
    }

    fn visit_entry_points(&mut self, capacity: usize) {
        let unused = &mut self.buffers.unused_entry_points;
        let used_count = self.graph.entry_points.get_slots().len() - unused.len();
        let count = capacity.div_ceil(CAPACITY_PER_ENTRY_POINT) - used_count;
        let slots = Vec::from_iter(drain_nearest(unused, count).map(Entry::get_slot));
        for slots in slots.chunks(MAX_DEGREE) {
            self.visit_slots(slots.iter().copied(), capacity);
        }
    }

    fn take_nearest_unexpanded(&mut self) -> Option<u32> {
        let entries = self.buffers.beam.iter_mut().enumerate().skip(self.cursor);
        let mut unexpanded = entries.filter(|(_, entry)| entry.has_status(Status::Unexpanded));
        let (index, entry) = unexpanded.next()?;
        entry.set_status(Status::Expanded);
        self.cursor = index + 1;
        if let Some((_, next)) = unexpanded.next() {
            self.graph.adjacency.prefetch_list(next.get_slot());
        }
        Some(entry.get_slot())
    }

    /// `slots` has at most `MAX_DEGREE` items.
    #[inline(always)]
    fn visit_slots(&mut self, slots: impl Iterator<Item = u32>, capacity: usize) {
        let mut unvisited = [0; MAX_DEGREE];
        let mut count = 0;
        for slot in slots {
            unvisited[count] = slot;
            count += usize::from(self.buffers.visited.insert(slot));
        }
        let unvisited = &unvisited[..count];
        self.graph.slots.prefetch_records(unvisited);

        let mut entries = [Entry::default(); MAX_DEGREE];
        let mut unset_entries = entries.iter_mut();
        self.graph.slots.estimate_distances(
            self.query,
            unvisited,
            #[inline(always)]
            move |slot, _, distance| {
                if let Some(entry) = unset_entries.next() {
                    *entry = Entry::new(slot, distance);
                }
            },
        );
        for &entry in &entries[..count] {
            if self
                .buffers
                .beam
                .get(capacity - 1)
                .is_some_and(|&last| entry > last)
            {
                self.buffers.overflow.push(entry);
            } else {
                self.insert_entry(entry, capacity);
            }
        }
    }

    fn insert_entry(&mut self, entry: Entry, capacity: usize) {
        let Buffers { beam, overflow, .. } = &mut self.buffers;
        let index = beam.partition_point(|&other| other < entry);
        let mut adjacent = beam[index.saturating_sub(1)..].iter().take(2);
        if self.skips_duplicates
            && adjacent.any(|other| other.get_distance_key() == entry.get_distance_key())
        {
            overflow.push(entry);
            return;
        }
        beam.insert(index, entry);
        if beam.len() > capacity {
            overflow.extend(beam.pop());
        }
        if index <= self.cursor {
            self.cursor = index;
            self.graph.adjacency.prefetch_list(entry.get_slot());
        }
    }

    /// Returns the beam's entries that satisfy `accepts`, nearest first. Over all calls, `accepts`
    /// is evaluated once per slot.
    fn list_matches(&mut self, accepts: impl Fn(u32) -> bool) -> Vec<Candidate> {
        let mut matches = Vec::with_capacity(self.buffers.beam.len());
        for entry in &self.buffers.beam {
            self.graph.slots.prefetch_row(entry.get_slot());
        }
        for entry in &mut self.buffers.beam {
            if entry.has_status(Status::Expanded) {
                let is_accepted = accepts(entry.get_slot());
                entry.set_status(if is_accepted {
                    Status::Accepted
                } else {
                    Status::Rejected
                });
            }
            if entry.has_status(Status::Accepted) {
                matches.push(entry.to_candidate());
            }
        }
        matches
    }

    /// Returns the expanded nodes: the beam, and the path that led to it.
    pub fn iter_expanded(&self) -> impl Iterator<Item = Candidate> {
        let entries = self.buffers.beam.iter().chain(&self.buffers.overflow);
        entries
            .filter(|entry| !entry.has_status(Status::Unexpanded))
            .map(|entry| entry.to_candidate())
    }

    /// Returns how much nearer the first `k` of `matches` are than the last, on a scale from 0 to 1.
    /// A low value means that many nodes are about as near, so the search is hard.
    pub fn compute_contrast(&self, matches: &[Candidate], k: usize) -> f32 {
        let Some(last) = matches.last() else {
            return 0.0;
        };
        let nearest = &matches[..k.max(MIN_CONTRAST_MATCH_COUNT).min(matches.len())];
        let mean = nearest
            .iter()
            .map(|node| node.distance / nearest.len() as f32)
            .sum::<f32>();
        let ideal = self
            .query
            .compute_ideal_distance(self.graph.slots.get_record(last.slot));
        (last.distance - mean) / (last.distance - ideal).max(f32::MIN_POSITIVE)
    }
}

impl Drop for BeamSearch<'_> {
    fn drop(&mut self) {
        let mut buffers = std::mem::take(&mut self.buffers);
        let entries = buffers.beam.drain(..).chain(buffers.overflow.drain(..));
        entries
            .map(Entry::get_slot)
            .chain(self.excluded_slot)
            .for_each(|slot| buffers.visited.remove(slot));
        IDLE_BUFFERS.set(buffers);
    }
}
