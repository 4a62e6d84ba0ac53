//! The visited nodes of a search, ordered by distance, and the rule that selects those to expand.

/// The number of distances that are averaged. The mean of fewer is too noisy for a stopping rule.
pub(super) const MEAN_SAMPLE_COUNT: usize = 10;
/// A margin is at least this many error bounds, because the order within those is unreliable.
const MIN_MARGIN_ERROR_COUNT: f32 = 1.5;

/// A slot and its estimated distance from a query or node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Candidate {
    pub slot: u32,
    pub distance: f32,
}

#[derive(Clone, Copy)]
pub(super) enum Status {
    Unexpanded = 0,
    Expanded = 1,
    Accepted = 2,
    Rejected = 3,
}

/// Distance (32 bits), slot (30 bits) and status (2 bits), ordered by distance as an integer.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(i64);

impl Entry {
    const MAX: Self = Self(i64::MAX);
    const STATUS_MASK: i64 = 3;

    #[inline(always)]
    pub fn new(slot: u32, distance: f32) -> Self {
        Self(i64::from(flip_negative_bits(distance.to_bits() as i32)) << 32 | i64::from(slot << 2))
    }

    pub fn get_slot(self) -> u32 {
        self.0 as u32 >> 2
    }

    pub fn get_distance(self) -> f32 {
        f32::from_bits(flip_negative_bits((self.0 >> 32) as i32) as u32)
    }

    pub fn has_status(self, status: Status) -> bool {
        self.0 & Self::STATUS_MASK == status as i64
    }

    pub fn set_status(&mut self, status: Status) {
        self.0 = self.0 & !Self::STATUS_MASK | status as i64;
    }
}

/// Maps the bits of a float to an integer with the same order. It is its own inverse.
#[inline(always)]
fn flip_negative_bits(bits: i32) -> i32 {
    bits ^ (bits >> 31 & i32::MAX)
}

/// Defines the beam: the nearest `min_width` entries, and all that are within `margin`.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    /// Positive.
    pub min_width: usize,
    pub margin: Option<Margin>,
}

/// A distance beyond the mean of the nearest `rank` entries.
#[derive(Clone, Copy)]
pub(super) struct Margin {
    pub rank: usize,
    /// In the unit of [`Neighborhood::get_margin_unit`].
    pub factor: f32,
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
    /// The other entries, unsorted.
    pub overflow: Vec<Entry>,
    /// Keeps one entry per distance, so that copies of one vector cannot fill the beam.
    pub skips_duplicates: bool,
    extent: Extent,
    /// Greater entries are outside `extent`.
    limit: Entry,
    /// All beam entries before this index are expanded.
    pub cursor: usize,
}

impl Frontier {
    pub fn clear(&mut self) {
        self.beam.clear();
        self.overflow.clear();
        self.cursor = 0;
    }

    /// Moves the entries that `extent` includes to the beam.
    pub fn set_extent(&mut self, extent: Extent) {
        self.extent = extent;
        let missing_count = extent.min_width.saturating_sub(self.beam.len());
        let remaining_count = self.overflow.len().saturating_sub(missing_count);
        if remaining_count < self.overflow.len() {
            self.overflow
                .select_nth_unstable_by(remaining_count, |a, b| b.cmp(a));
            self.append_overflow(remaining_count);
        }
        self.update_limit();
        // A partition without a branch, because the comparisons are unpredictable.
        let mut remaining_count = 0;
        for index in 0..self.overflow.len() {
            let is_remaining = self.overflow[index] > self.limit;
            self.overflow.swap(index, remaining_count);
            remaining_count += usize::from(is_remaining);
        }
        self.append_overflow(remaining_count);
    }

    fn append_overflow(&mut self, start: usize) {
        self.overflow[start..].sort_unstable();
        self.beam.extend(self.overflow.drain(start..));
    }

    #[inline(always)]
    pub fn is_within_extent(&self, entry: Entry) -> bool {
        entry <= self.limit
    }

    /// Adds an entry for each of `slots`, of which there are at most `N`.
    #[inline(always)]
    pub fn add_entries<const N: usize>(&mut self, slots: &[u32], distances: &[f32; N]) {
        let (mut near, mut near_count) = ([Entry::default(); N], 0);
        let start = self.overflow.len();
        self.overflow.extend_from_slice(&near);
        let far = &mut self.overflow[start..][..N];
        for (index, (&slot, &distance)) in slots.iter().zip(distances).enumerate() {
            let entry = Entry::new(slot, distance);
            (near[near_count % N], far[(index - near_count) % N]) = (entry, entry);
            near_count += usize::from(entry <= self.limit);
        }
        self.overflow.truncate(start + slots.len() - near_count);
        if near_count > 0 {
            self.insert_entries(&near[..near_count]);
        }
    }

    /// Adds entries that are within the extent.
    pub fn insert_entries(&mut self, entries: &[Entry]) {
        for &entry in entries {
            let index = self.beam.partition_point(|&other| other < entry);
            let mut adjacent = self.beam[index.saturating_sub(1)..].iter().take(2);
            if self.skips_duplicates
                && adjacent.any(|other| other.get_distance() == entry.get_distance())
            {
                continue;
            }
            self.beam.insert(index, entry);
            self.cursor = self.cursor.min(index);
        }
        self.update_limit();
    }

    /// Also moves the entries beyond the new limit to `overflow`.
    fn update_limit(&mut self) {
        let Some(&last) = self.beam.get(self.extent.min_width - 1) else {
            self.limit = Entry::MAX;
            return;
        };
        self.limit = last;
        if let Some(Margin {
            rank,
            factor,
            neighborhood,
        }) = self.extent.margin
        {
            let mean = self.compute_mean_distance(rank);
            let margin = factor * neighborhood.get_margin_unit(mean);
            let distance = mean + margin.max(MIN_MARGIN_ERROR_COUNT * neighborhood.error);
            self.limit = last.max(Entry::new(0, distance));
        }
        while let Some(entry) = self.beam.pop_if(|entry| *entry > self.limit) {
            self.overflow.push(entry);
        }
        self.cursor = self.cursor.min(self.beam.len());
    }

    /// Estimates the mean distance of the nearest `rank` entries. The beam must not be empty.
    pub fn compute_mean_distance(&self, rank: usize) -> f32 {
        let rank = rank.max(MEAN_SAMPLE_COUNT).min(self.beam.len());
        let distances = (0..MEAN_SAMPLE_COUNT).map(|sample| {
            self.beam[(2 * sample + 1) * rank / (2 * MEAN_SAMPLE_COUNT)].get_distance()
        });
        distances.sum::<f32>() / MEAN_SAMPLE_COUNT as f32
    }

    /// Returns the slot of the nearest unexpanded entry of the beam.
    #[inline(always)]
    pub fn find_unexpanded(&mut self) -> Option<u32> {
        while !self.beam.get(self.cursor)?.has_status(Status::Unexpanded) {
            self.cursor += 1;
        }
        Some(self.beam[self.cursor].get_slot())
    }

    /// Like `find_unexpanded`, and marks the entry as expanded.
    #[inline(always)]
    pub fn take_unexpanded(&mut self) -> Option<u32> {
        let slot = self.find_unexpanded()?;
        self.beam[self.cursor].set_status(Status::Expanded);
        self.cursor += 1;
        Some(slot)
    }
}
