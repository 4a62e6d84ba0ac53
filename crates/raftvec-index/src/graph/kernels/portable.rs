//! The scalar forms of the graph kernels.

use std::hint::select_unpredictable;
use std::sync::atomic::{AtomicU32, Ordering};

use super::{Partition, SORTING_STAGES, get_index_mask};
use crate::graph::MAX_DEGREE;
use crate::graph::entry::{Entry, Status};
use crate::graph::visited_set::{TAG_FACTOR, TAG_SHIFT};
use crate::kernels::KEYS_PER_VECTOR;

#[inline(always)]
pub(super) fn partition_slots(slots: &[u32], distances: &[f32], partition: Partition) {
    let (start, pairs) = (partition.far.len(), slots.iter().zip(distances));
    let entries = pairs.map(|(&slot, distance)| Entry::new(slot, distance.min(f32::INFINITY)));
    partition.far.extend(entries);
    extract_from_suffix(partition, start);
}

#[inline(always)]
pub(super) fn extract_near_entries(partition: Partition) {
    extract_from_suffix(partition, 0);
}

#[inline(always)]
fn extract_from_suffix(Partition { limit, near, far }: Partition, start: usize) {
    let mut end = far.len();
    // From the end, so that a removal moves no entry that is still to be removed.
    while end > start {
        let window_start = start.max(end.saturating_sub(u64::BITS as usize));
        let mut mask = find_matches(&far[window_start..end], |entry| entry <= limit);
        while let Some(offset) = mask.checked_ilog2() {
            near.push(far.swap_remove(window_start + offset as usize));
            mask ^= 1 << offset;
        }
        end = window_start;
    }
}

/// Returns a bit for each of at most 64 `entries` that satisfies `is_match`.
#[inline(always)]
fn find_matches(entries: &[Entry], is_match: impl Fn(Entry) -> bool) -> u64 {
    entries.iter().enumerate().fold(0, |mask, (index, &entry)| {
        mask | u64::from(is_match(entry)) << index
    })
}

#[inline(always)]
pub(super) fn merge_entries(beam: &mut Vec<Entry>, added: &[Entry], identity_mask: i64) -> usize {
    let mut lower_count = beam.len();
    for chunk in added.chunks(KEYS_PER_VECTOR) {
        let mut lanes = [Entry::MAX; KEYS_PER_VECTOR];
        for (index, lane) in lanes.iter_mut().enumerate() {
            let entry = chunk[index.min(chunk.len() - 1)];
            *lane = select_unpredictable(index < chunk.len(), entry, Entry::MAX);
        }
        let sorted = &sort_lanes(lanes)[..chunk.len()];
        lower_count = lower_count.min(insert_sorted(beam, sorted, identity_mask));
    }
    lower_count
}

#[inline(always)]
fn sort_lanes(mut lanes: [Entry; KEYS_PER_VECTOR]) -> [Entry; KEYS_PER_VECTOR] {
    for bits in SORTING_STAGES {
        for low in 0..KEYS_PER_VECTOR {
            let high = low ^ bits;
            if low < high {
                let (a, b) = (lanes[low].0, lanes[high].0);
                (lanes[low].0, lanes[high].0) = (a.min(b), a.max(b));
            }
        }
    }
    lanes
}

/// Like `merge_entries`, for 1 to `KEYS_PER_VECTOR` sorted entries. The binary searches precede all
/// moves, so they overlap, and each entry of the beam moves only once.
#[inline(always)]
pub(super) fn insert_sorted(beam: &mut Vec<Entry>, added: &[Entry], identity_mask: i64) -> usize {
    let mut indexes = [0; KEYS_PER_VECTOR];
    for (index, entry) in indexes.iter_mut().zip(added) {
        *index = beam.partition_point(|other| other < entry);
    }
    let (mut insertions, mut count) = ([(0, Entry::MAX); KEYS_PER_VECTOR], 0);
    let mut previous = Entry::MAX;
    for (&index, &entry) in indexes.iter().zip(added) {
        let is_duplicate = |other: &Entry| (other.0 ^ entry.0) & identity_mask == 0;
        let mut is_known = is_duplicate(&previous) | beam[..index].last().is_some_and(is_duplicate);
        if let Some(successor) = beam.get_mut(index).filter(|other| is_duplicate(other)) {
            (*successor, is_known) = (entry.min(*successor), true);
        }
        (insertions[count], previous) = ((index, entry), entry);
        count += usize::from(!is_known);
    }
    let mut end = beam.len();
    // A constant length avoids a loop.
    beam.extend_from_slice(&[Entry::MAX; KEYS_PER_VECTOR]);
    beam.truncate(end + count);
    for (lesser_count, &(index, entry)) in insertions[..count].iter().enumerate().rev() {
        beam.copy_within(index..end, index + lesser_count + 1);
        beam[index + lesser_count] = entry;
        end = index;
    }
    indexes[0]
}

#[inline(always)]
pub(super) fn find_unexpanded(entries: &[Entry]) -> u64 {
    find_matches(entries, |entry| entry.has_status(Status::Unexpanded))
}

/// All loads of cells precede the stores, so that none waits for a store to an unknown address.
#[inline(always)]
pub(super) fn mark_targets(cells: &mut [u16], words: &[AtomicU32], new_slots: &mut [u32]) -> usize {
    let (index_mask, mut count) = (get_index_mask(cells), 0);
    let (new_slots, mut updates) = (&mut new_slots[..MAX_DEGREE], [[0; 2]; MAX_DEGREE]);
    for (update, word) in updates.iter_mut().zip(&words[..MAX_DEGREE]) {
        let key = word.load(Ordering::Acquire) >> 1;
        let tag = key >> TAG_SHIFT;
        let hash = key.wrapping_add(tag.wrapping_mul(TAG_FACTOR) >> (u32::BITS - TAG_SHIFT));
        *update = [hash, tag];
        new_slots[count % MAX_DEGREE] = key.wrapping_sub(1);
        count += usize::from((cells[hash as usize & index_mask] != tag as u16) & (key != 0));
    }
    for &[hash, tag] in &updates {
        cells[hash as usize & index_mask] = tag as u16;
    }
    count
}
