//! The nearest slots of a scan, before any of them is tested.
//!
//! A scan that tests each slot as it becomes one of the nearest `k` makes about `k * ln(n / k)`
//! tests, each a chain of cache misses. Testing a shortlist, nearest first, makes about `k`.

use crate::kernels::visit_values_within;
use crate::query::Estimates;

struct Entry {
    slot: u32,
    lower_bound: f32,
    /// Not NaN.
    upper_bound: f32,
}

pub(crate) struct Shortlist {
    /// The number of entries whose upper bounds `cutoff` covers.
    length: usize,
    /// Every offered slot whose lower bound does not exceed this is in `entries`.
    pub cutoff: f32,
    entries: Vec<Entry>,
    /// The number of entries at which `cutoff` is lowered.
    capacity: usize,
}

impl Shortlist {
    /// The list suffices for the nearest `k` unless its tests reject over a quarter of it.
    pub fn new(k: usize) -> Self {
        let length = k + k / 3 + 8;
        Self {
            length,
            cutoff: f32::INFINITY,
            entries: Vec::with_capacity(8 * length),
            capacity: 2 * length,
        }
    }

    #[inline(always)]
    pub fn offer_slots(&mut self, slots: &[u32], estimates: &Estimates) {
        let lower_bounds = estimates.compute_lower_bounds();
        visit_values_within(&lower_bounds, slots.len(), self.cutoff, |index| {
            let upper_bound = estimates.distances[index] + estimates.errors[index];
            self.entries.push(Entry {
                slot: slots[index],
                lower_bound: lower_bounds[index],
                upper_bound: if upper_bound.is_finite() {
                    upper_bound
                } else {
                    f32::INFINITY
                },
            });
        });
        if self.entries.len() >= self.capacity {
            self.lower_cutoff();
        }
    }

    /// Returns the slots, nearest first, and a distance that all omitted slots exceed.
    pub fn into_slots(mut self) -> (Vec<u32>, f32) {
        if self.entries.len() > self.length {
            self.lower_cutoff();
        }
        self.entries
            .sort_unstable_by(|left, right| left.lower_bound.total_cmp(&right.lower_bound));
        (
            self.entries.iter().map(|entry| entry.slot).collect(),
            self.cutoff,
        )
    }

    fn lower_cutoff(&mut self) {
        let compare = |left: &Entry, right: &Entry| left.upper_bound.total_cmp(&right.upper_bound);
        self.cutoff = self
            .entries
            .select_nth_unstable_by(self.length - 1, compare)
            .1
            .upper_bound;
        self.entries
            .retain(|entry| entry.lower_bound <= self.cutoff || entry.lower_bound.is_nan());
        self.capacity = 2 * self.entries.len().max(self.length);
    }
}
