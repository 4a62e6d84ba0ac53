//! The visited nodes of a search, ordered by distance, and the rule that selects those to expand.
//!
//! An entry with the distance of its predecessor is a *copy*. Copies of a vector explore only one
//! point, so they do not count toward widths and ranks, and only possible results are expanded.

use super::entry::{Entry, Status};
use super::kernels::Partition;
use crate::kernels::Kernel;

/// The number of distances that are averaged. The mean of fewer is too noisy for a stopping rule.
pub(super) const MEAN_SAMPLE_COUNT: usize = 10;
/// A query that was made from stored rows is much nearer to those than to its other results, which
/// would end its search early.
pub(super) const MAX_OUTLIER_COUNT: usize = 3;
/// A margin is at least this many error bounds, because the order within those is unreliable.
const MIN_MARGIN_ERROR_COUNT: f32 = 1.0;
/// A query may have the same distance from all nodes, as a zero vector has by inner product. Its
/// search would then put the whole graph in the beam, in quadratic time.
const MAX_COPY_COUNT: usize = 1 << 14;
/// The same limit for the copies that tie with the last possible result, which are all expanded.
const MAX_TIED_RESULT_COUNT: usize = 512;

/// A slot and its estimated distance from a query or node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub slot: u32,
    pub distance: f32,
}

/// Defines the beam: the nearest `min_width` entries, and all that are within `margin`.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    /// Positive.
    pub min_width: usize,
    pub margin: Option<Margin>,
}

/// A distance beyond the mean of the nearest `rank` entries, before [`Frontier::compute_decay`].
#[derive(Clone, Copy)]
pub(super) struct Margin {
    pub rank: usize,
    /// In the unit of [`Neighborhood::get_margin_unit`].
    pub factor: f32,
    /// From 0 to 1. Moves the start of the margin from the mean to the last of those entries.
    pub tail_weight: f32,
    /// The margin ends at this distance or beyond.
    pub min_distance: Option<f32>,
    pub neighborhood: Neighborhood,
}

/// Means over the nearest nodes after a search's first expansion.
#[derive(Clone, Copy, Default)]
pub(super) struct Neighborhood {
    pub distance: f32,
    /// The distance that they would have if they were perfect matches.
    pub ideal_distance: f32,
    pub error: f32,
}

impl Neighborhood {
    pub fn get_margin_unit(self, mean_distance: f32) -> f32 {
        (mean_distance.max(self.distance) - self.ideal_distance).max(f32::MIN_POSITIVE)
    }
}

#[derive(Default)]
pub(super) struct Frontier {
    /// The entries within `extent`, sorted.
    pub beam: Vec<Entry>,
    /// The other entries, unsorted. A slot may have several.
    pub overflow: Vec<Entry>,
    /// Keeps one entry per distance, so that copies of one vector cannot fill the beam.
    pub skips_duplicates: bool,
    /// Copies that are farther than the entry at this index are not expanded.
    copy_limit: usize,
    /// These never enter the beam.
    pub excluded_slots: Vec<u32>,
    /// Entries that are about to enter the beam.
    admitted: Vec<Entry>,
    extent: Extent,
    /// Greater entries are outside `extent`.
    limit: Entry,
    /// All beam entries before this index are expanded, or are copies beyond `copy_limit`.
    pub cursor: usize,
    expansion_count: usize,
}

impl Frontier {
    pub fn clear(&mut self) {
        self.beam.clear();
        self.overflow.clear();
        self.cursor = 0;
        self.expansion_count = 0;
        self.copy_limit = 0;
    }

    /// Makes the search find all copies of the first `count` entries. Their original vectors may
    /// differ, so any of them may be a result.
    pub fn include_copies(&mut self, count: usize) {
        self.cursor = self.cursor.min(self.copy_limit);
        self.copy_limit = self.copy_limit.max(count);
    }

    /// Moves the entries that `extent` includes to the beam.
    pub fn set_extent(&mut self, extent: Extent) {
        self.extent = extent;
        let initial_length = self.beam.len().saturating_sub(1);
        while let missing_count @ 1.. = extent.min_width.saturating_sub(self.count_distinct())
            && !self.overflow.is_empty()
        {
            // The selection is linear in `overflow`, so it must not be repeated for each copy.
            let missing_count = missing_count + count_copies(&self.beam[initial_length..]);
            let start = self.overflow.len().saturating_sub(missing_count);
            self.overflow.select_nth_unstable_by(start, |a, b| b.cmp(a));
            self.admitted.extend(self.overflow.drain(start..));
            self.append_admitted();
        }
        self.update_limit();
        Kernel::get_fastest().extract_near_entries(self.get_partition(self.limit));
        self.append_admitted();
    }

    #[inline(always)]
    fn get_partition(&mut self, limit: Entry) -> Partition<'_> {
        Partition {
            limit,
            near: &mut self.admitted,
            far: &mut self.overflow,
        }
    }

    /// No admitted entry is nearer than one of the beam.
    fn append_admitted(&mut self) {
        self.remove_excluded();
        self.admitted.sort_unstable();
        for entry in self.admitted.drain(..) {
            match self.beam.last_mut() {
                Some(last) if last.get_slot() == entry.get_slot() => *last = entry.min(*last),
                _ => self.beam.push(entry),
            }
        }
    }

    #[inline(always)]
    fn remove_excluded(&mut self) {
        if !self.excluded_slots.is_empty() {
            self.admitted
                .retain(|entry| !self.excluded_slots.contains(&entry.get_slot()));
        }
    }

    /// Adds an entry for each of `slots`. A slot has the same distance in every call.
    pub fn add_entries(&mut self, slots: &[u32], distances: &[f32]) {
        let kernel = Kernel::get_fastest();
        kernel.partition_slots(
            slots,
            distances,
            self.get_partition(self.limit.get_last_copy()),
        );
        self.remove_excluded();
        if self.admitted.is_empty() {
            return;
        }
        let identity_mask = if self.skips_duplicates {
            Entry::DISTANCE_MASK
        } else {
            !Entry::STATUS_MASK
        };
        let lower_count = kernel.merge_entries(&mut self.beam, &self.admitted, identity_mask);
        self.cursor = self.cursor.min(lower_count);
        self.admitted.clear();
        self.update_limit();
    }

    /// Also moves the entries beyond the new limit to `overflow`.
    fn update_limit(&mut self) {
        let Some(&last) = skip_distinct(&self.beam, self.extent.min_width - 1).first() else {
            self.limit = Entry::MAX;
            return;
        };
        let last = last.get_last_copy();
        self.limit = last;
        if let Some(Margin {
            rank,
            factor,
            tail_weight,
            min_distance,
            neighborhood,
        }) = self.extent.margin
        {
            let mut mean = self.compute_mean_distance(rank);
            if tail_weight > 0.0 {
                mean += tail_weight * (self.get_distance_at_rank(rank) - mean).max(0.0);
            }
            let margin = factor * self.compute_decay(rank) * neighborhood.get_margin_unit(mean);
            let distance = mean + margin.max(MIN_MARGIN_ERROR_COUNT * neighborhood.error);
            let distance = min_distance.map_or(distance, |limit| limit.max(distance));
            self.limit = last.max(Entry::new(0, distance));
        }
        while let Some(entry) = self.beam.pop_if(|entry| *entry > self.limit) {
            self.overflow.push(entry);
        }
        self.cursor = self.cursor.min(self.beam.len());
    }

    /// Returns the factor by which a margin for `rank` has shrunk: the fourth root of the work done.
    ///
    /// Where many nodes have similar distances, a small margin already includes enough of them. The
    /// factor never grows, so no entry of `overflow` is nearer than one of the beam.
    pub fn compute_decay(&self, rank: usize) -> f32 {
        let share = rank.max(MEAN_SAMPLE_COUNT) as f32 / self.expansion_count as f32;
        share.min(1.0).sqrt().sqrt()
    }

    /// Estimates the mean distance of the nearest `rank` entries, of which the first
    /// `MAX_OUTLIER_COUNT` count as the next one. The beam must not be empty.
    pub fn compute_mean_distance(&self, rank: usize) -> f32 {
        let rank = rank.max(MEAN_SAMPLE_COUNT).min(self.beam.len());
        let last = &self.beam[self.beam.len() - 1];
        let has_copies = count_copies(&self.beam[..rank]) > 0;
        let distances = (0..MEAN_SAMPLE_COUNT).map(|sample| {
            let index = MAX_OUTLIER_COUNT.max((2 * sample + 1) * rank / (2 * MEAN_SAMPLE_COUNT));
            let entry = if has_copies {
                skip_distinct(&self.beam, index).first()
            } else {
                self.beam.get(index)
            };
            entry.unwrap_or(last).get_distance()
        });
        distances.sum::<f32>() / MEAN_SAMPLE_COUNT as f32
    }

    /// Returns the greatest distance of the nearest `rank` distinct entries. `rank` is positive, and
    /// the beam must not be empty.
    pub fn get_distance_at_rank(&self, rank: usize) -> f32 {
        let entry = skip_distinct(&self.beam, rank - 1).first();
        entry
            .unwrap_or(&self.beam[self.beam.len() - 1])
            .get_distance()
    }

    /// Returns the number of beam entries that are not copies.
    pub fn count_distinct(&self) -> usize {
        self.beam.len() - count_copies(&self.beam)
    }

    /// Returns whether the beam has so many copies that no further entry is expanded.
    #[inline(always)]
    pub fn has_excess_copies(&self) -> bool {
        let last_tied = self
            .beam
            .get(self.copy_limit.saturating_add(MAX_TIED_RESULT_COUNT));
        last_tied.is_some_and(|entry| entry.has_same_distance(self.beam[self.copy_limit]))
            || (self.beam.len() > MAX_COPY_COUNT && count_copies(&self.beam) > MAX_COPY_COUNT)
    }

    /// Returns the beam entries that are not copies.
    pub fn iter_distinct(&self) -> impl Iterator<Item = Entry> {
        self.beam
            .chunk_by(|a, &b| a.has_same_distance(b))
            .map(|group| group[0])
    }

    /// Marks the nearest unexpanded entries of the beam as expanded, and writes their slots to
    /// `slots`, which is not empty. Returns their number.
    pub fn take_unexpanded(&mut self, slots: &mut [u32]) -> usize {
        if self.has_excess_copies() {
            return 0;
        }
        let (beam, mut count) = (self.beam.as_mut_slice(), 0);
        'windows: while self.cursor < beam.len() {
            let start = self.cursor;
            self.cursor = beam.len().min(start + u64::BITS as usize);
            let mut mask = Kernel::get_fastest().find_unexpanded(&beam[start..self.cursor]);
            while mask != 0 {
                let index = start + mask.trailing_zeros() as usize;
                mask &= mask - 1;
                if index > self.copy_limit
                    && beam[index].has_same_distance(beam[index - 1])
                    && !beam[index].has_same_distance(beam[self.copy_limit])
                {
                    continue;
                }
                beam[index].set_status(Status::Expanded);
                slots[count] = beam[index].get_slot();
                count += 1;
                if count == slots.len() {
                    self.cursor = index + 1;
                    break 'windows;
                }
            }
        }
        self.expansion_count += count;
        count
    }
}

#[inline(always)]
fn count_copies(entries: &[Entry]) -> usize {
    let pairs = entries.iter().zip(entries.get(1..).unwrap_or_default());
    pairs
        .map(|(a, &b)| usize::from(a.has_same_distance(b)))
        .sum()
}

/// Returns the entries after the first `count` distinct ones and their copies.
#[inline(always)]
fn skip_distinct(mut entries: &[Entry], mut count: usize) -> &[Entry] {
    while count > 0 {
        let Some(skipped) = entries.get(..=count) else {
            return &[];
        };
        (entries, count) = (&entries[count..], count_copies(skipped));
    }
    entries
}
