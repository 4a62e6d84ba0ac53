//! The scalar forms of the graph kernels.

use std::sync::atomic::{AtomicU32, Ordering};

use super::{Partition, get_index_mask};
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
    let (near_start, mut near_count) = (near.len(), 0);
    near.extend_from_slice(&far[start..]);
    let (near_suffix, far_suffix) = (&mut near[near_start..], &mut far[start..]);
    for index in 0..far_suffix.len() {
        let entry = far_suffix[index];
        (far_suffix[index - near_count], near_suffix[near_count]) = (entry, entry);
        near_count += usize::from(entry <= limit);
    }
    near.truncate(near_start + near_count);
    far.truncate(far.len() - near_count);
}

#[inline(always)]
pub(super) fn merge_entries(beam: &mut Vec<Entry>, added: &[Entry], identity_mask: i64) -> usize {
    let mut lower_count = beam.len();
    for chunk in added.chunks(KEYS_PER_VECTOR) {
        let sorted = &mut [Entry::MAX; KEYS_PER_VECTOR][..chunk.len()];
        sorted.copy_from_slice(chunk);
        sorted.sort_unstable();
        lower_count = lower_count.min(insert_sorted(beam, sorted, identity_mask));
    }
    lower_count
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
    entries.iter().enumerate().fold(0, |mask, (index, entry)| {
        mask | u64::from(entry.has_status(Status::Unexpanded)) << index
    })
}

/// All loads precede the stores, because a load waits for earlier stores to unknown addresses.
#[inline(always)]
pub(super) fn mark_targets(cells: &mut [u16], words: &[AtomicU32], new_slots: &mut [u32]) -> usize {
    let (index_mask, mut count) = (get_index_mask(cells), 0);
    let mut updates = [(0, 0, 0, false); MAX_DEGREE];
    for (update, word) in updates.iter_mut().zip(&words[..MAX_DEGREE]) {
        let key = word.load(Ordering::Acquire) >> 1;
        let tag = key >> TAG_SHIFT;
        let hash = key.wrapping_add(tag.wrapping_mul(TAG_FACTOR) >> (u32::BITS - TAG_SHIFT));
        let is_new = (cells[hash as usize & index_mask] != tag as u16) & (key != 0);
        *update = (key, hash, tag as u16, is_new);
    }
    for (key, hash, tag, is_new) in updates {
        cells[hash as usize & index_mask] = tag;
        new_slots[count] = key.wrapping_sub(1);
        count += usize::from(is_new);
    }
    count
}
