//! The map from slots to cells and positions.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};

use super::layout::POSITION_COUNT;
use crate::column::Column;

/// A location fits a u32, in which 0 stands for none.
pub(super) const MAX_CELL_COUNT: usize = u32::MAX as usize / POSITION_COUNT;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location {
    pub cell_index: usize,
    pub position: usize,
}

#[inline(always)]
fn decode_location(entry: u32) -> Option<Location> {
    let index = entry.checked_sub(1)? as usize;
    Some(Location {
        cell_index: index / POSITION_COUNT,
        position: index % POSITION_COUNT,
    })
}

/// One thread writes it at a time. It is not part of a directory, so a search must check that
/// it has not changed since its directory was published.
pub(super) struct Locations {
    entries: Column<AtomicU32>,
    /// Grows before a position that a published directory uses is reassigned.
    revision: AtomicU64,
}

impl Locations {
    pub fn new() -> Self {
        Self {
            entries: Column::new(1),
            revision: AtomicU64::new(0),
        }
    }

    pub fn find_location(&self, slot: u32) -> Option<Location> {
        let is_reserved = slot < self.entries.get_reserved_count();
        decode_location(is_reserved.then(|| self.entries.get(slot)[0].load(Ordering::Relaxed))?)
    }

    /// Returns the locations of those of the ascending `slots` that have one, and overwrites `slots`. It
    /// reads all entries first, so that their cache misses overlap.
    pub fn find_locations(&self, slots: &mut [u32]) -> impl Iterator<Item = Location> {
        let (reserved_count, entries) =
            (self.entries.get_reserved_count(), self.entries.get_view());
        let length = slots.partition_point(|&slot| slot < reserved_count);
        for slot in &mut slots[..length] {
            *slot = entries.get(*slot)[0].load(Ordering::Relaxed);
        }
        slots[..length].iter().copied().filter_map(decode_location)
    }

    #[inline]
    pub fn set_location(&self, slot: u32, location: Option<Location>) {
        let encode = |at: Location| (at.cell_index * POSITION_COUNT + at.position + 1) as u32;
        if slot >= self.entries.get_reserved_count() {
            self.entries.reserve(slot + 1);
        }
        self.entries.get(slot)[0].store(location.map_or(0, encode), Ordering::Relaxed);
    }

    /// Returns the number of slots that have a location.
    pub fn count_slots(&self) -> usize {
        let chunks = self
            .entries
            .iter_chunks(0..self.entries.get_reserved_count());
        let entries = chunks.flat_map(|(_, entries)| entries);
        entries
            .filter(|entry| entry[0].load(Ordering::Relaxed) != 0)
            .count()
    }

    pub fn start_revision(&self) {
        self.revision.fetch_add(1, Ordering::Relaxed);
        fence(Ordering::Release);
    }

    /// The result covers every location that this thread has read before.
    pub fn get_revision(&self) -> u64 {
        fence(Ordering::Acquire);
        self.revision.load(Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.entries.get_reserved_count() as usize * self.entries.get_bytes_per_slot()
    }
}
