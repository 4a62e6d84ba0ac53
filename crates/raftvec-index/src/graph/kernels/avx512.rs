//! The graph kernels for AVX-512.

use std::arch::x86_64::*;
use std::sync::atomic::AtomicU32;

use super::{Partition, SORTING_STAGES, get_index_mask, portable};
use crate::graph::MAX_DEGREE;
use crate::graph::entry::{Entry, Status};
use crate::graph::visited_set::{TAG_FACTOR, TAG_SHIFT};
use crate::kernels::{KEYS_PER_VECTOR, LANE_COUNT};

/// Inserting one entry costs as much as rewriting this many.
const REWRITTEN_ENTRIES_PER_INSERTION: usize = 16;

/// Returns a mask of the lanes below `count`, or of all 16.
#[inline]
#[target_feature(enable = "bmi2")]
fn get_lane_mask(count: usize) -> u16 {
    _bzhi_u32(u32::MAX, count.min(LANE_COUNT) as u32) as u16
}

/// Returns up to a vector of the first `entries`, padded with `Entry::MAX`, and their lanes.
#[inline]
#[target_feature(enable = "avx512f,bmi2")]
fn load_entries(entries: &[Entry]) -> (__m512i, u8) {
    let (padding, lanes) = (
        _mm512_set1_epi64(Entry::MAX.0),
        get_lane_mask(entries.len()) as u8,
    );
    // SAFETY: `lanes` are inside `entries`, and the others are not accessed.
    let vector = unsafe { _mm512_mask_loadu_epi64(padding, lanes, entries.as_ptr().cast()) };
    (vector, lanes)
}

/// Stores the `lanes` of `vector` at index `count` of `entries`, and adds their number to `count`.
///
/// # Safety
///
/// A whole vector at that index must be writable.
#[inline]
#[target_feature(enable = "avx512f,popcnt")]
unsafe fn append_lanes(entries: *mut Entry, count: &mut usize, vector: __m512i, lanes: u8) {
    // A compression to memory takes over a hundred cycles on some processors.
    let compressed = _mm512_mask_compress_epi64(vector, lanes, vector);
    // SAFETY: the caller guarantees it.
    unsafe { _mm512_storeu_si512(entries.add(*count).cast(), compressed) };
    *count += lanes.count_ones() as usize;
}

/// The vector form of [`Entry::new`], which also makes NaN infinite.
#[inline]
#[target_feature(enable = "avx512vl")]
fn pack_entries(slots: __m256i, distances: __m256) -> __m512i {
    let bits = _mm256_castps_si256(_mm256_min_ps(distances, _mm256_set1_ps(f32::INFINITY)));
    let high = _mm256_xor_si256(bits, _mm256_srli_epi32::<1>(_mm256_srai_epi32::<31>(bits)));
    let low = _mm256_or_si256(
        _mm256_slli_epi32::<{ Entry::STATUS_BIT_COUNT }>(slots),
        _mm256_set1_epi32(Status::Unexpanded as i32),
    );
    let order = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
    _mm512_permutex2var_epi32(
        _mm512_castsi256_si512(low),
        order,
        _mm512_castsi256_si512(high),
    )
}

#[target_feature(enable = "avx512vl,bmi2,popcnt")]
pub(super) fn partition_slots(slots: &[u32], distances: &[f32], partition: Partition) {
    let Partition { limit, near, far } = partition;
    near.reserve(slots.len() + KEYS_PER_VECTOR);
    far.reserve(slots.len() + KEYS_PER_VECTOR);
    let (near_entries, mut near_count) = (near.as_mut_ptr(), near.len());
    let (far_entries, mut far_count) = (far.as_mut_ptr(), far.len());
    let distances = &distances[..slots.len()];
    // SAFETY: `lanes` are inside `slots` and `distances`. Each list has the capacity for all slots
    // and a further vector, and its entries below the new count are initialized.
    unsafe {
        for start in (0..slots.len()).step_by(KEYS_PER_VECTOR) {
            let lanes = get_lane_mask(slots.len() - start) as u8;
            let entries = pack_entries(
                _mm256_maskz_loadu_epi32(lanes, slots.as_ptr().add(start).cast()),
                _mm256_maskz_loadu_ps(lanes, distances.as_ptr().add(start)),
            );
            let is_near = _mm512_mask_cmple_epi64_mask(lanes, entries, _mm512_set1_epi64(limit.0));
            append_lanes(near_entries, &mut near_count, entries, is_near);
            append_lanes(far_entries, &mut far_count, entries, lanes ^ is_near);
        }
        near.set_len(near_count);
        far.set_len(far_count);
    }
}

#[target_feature(enable = "avx512f,bmi2,popcnt")]
pub(super) fn extract_near_entries(Partition { limit, near, far }: Partition) {
    let (mut near_count, mut far_count) = (near.len(), 0);
    // SAFETY: each list has the capacity for a vector after its count, and its entries below that
    // count are initialized. `far_count` is at most `start`, so only loaded entries are overwritten.
    unsafe {
        far.reserve(KEYS_PER_VECTOR);
        for start in (0..far.len()).step_by(KEYS_PER_VECTOR) {
            let (entries, lanes) = load_entries(&far[start..]);
            let is_near = _mm512_mask_cmple_epi64_mask(lanes, entries, _mm512_set1_epi64(limit.0));
            near.reserve(KEYS_PER_VECTOR);
            append_lanes(near.as_mut_ptr(), &mut near_count, entries, is_near);
            append_lanes(far.as_mut_ptr(), &mut far_count, entries, lanes ^ is_near);
            near.set_len(near_count);
        }
        far.set_len(far_count);
    }
}

#[target_feature(enable = "avx512f,bmi2,popcnt")]
pub(super) fn merge_entries(beam: &mut Vec<Entry>, added: &[Entry], identity_mask: i64) -> usize {
    let mut lower_count = beam.len();
    for chunk in added.chunks(KEYS_PER_VECTOR) {
        let sorted = sort_lanes(load_entries(chunk).0);
        let count = if beam.len() <= chunk.len() * REWRITTEN_ENTRIES_PER_INSERTION {
            merge_vector(beam, sorted, identity_mask)
        } else {
            let sorted: [Entry; KEYS_PER_VECTOR] = bytemuck::must_cast(sorted);
            portable::insert_sorted(beam, &sorted[..chunk.len()], identity_mask)
        };
        lower_count = lower_count.min(count);
    }
    lower_count
}

#[inline]
#[target_feature(enable = "avx512f")]
fn sort_lanes(mut vector: __m512i) -> __m512i {
    let lanes = _mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7);
    for bits in SORTING_STAGES {
        let partner_lanes = _mm512_xor_si512(lanes, _mm512_set1_epi64(bits as i64));
        let partners = _mm512_permutexvar_epi64(partner_lanes, vector);
        let is_upper = _mm512_cmpgt_epi64_mask(lanes, partner_lanes);
        let minima = _mm512_min_epi64(vector, partners);
        vector = _mm512_mask_max_epi64(minima, is_upper, vector, partners);
    }
    vector
}

/// Like `merge_entries`, for one sorted vector that is padded with `Entry::MAX`.
///
/// Entry `i` of the result is the least `max(beam[i - j], added[j - 1])` over all `j`. That needs no
/// search and no branch, and the vectors of the result do not depend on each other.
#[inline]
#[target_feature(enable = "avx512f,bmi2,popcnt")]
fn merge_vector(beam: &mut Vec<Entry>, added: __m512i, identity_mask: i64) -> usize {
    let (old_width, padding) = (beam.len(), _mm512_set1_epi64(Entry::MAX.0));
    beam.reserve(2 * KEYS_PER_VECTOR);
    let (entries, mut width, mut lower_count) = (beam.as_mut_ptr(), 0, 0);
    let [mut previous_old, mut previous_merged] = [_mm512_set1_epi64(i64::MIN); 2];
    let broadcast_lane = |lane: i64| _mm512_permutexvar_epi64(_mm512_set1_epi64(lane), added);
    for start in (0..old_width + KEYS_PER_VECTOR).step_by(KEYS_PER_VECTOR) {
        let lanes = get_lane_mask(old_width.saturating_sub(start)) as u8;
        // SAFETY: `start` is within the capacity, and `lanes` are within the length.
        let old = unsafe { _mm512_mask_loadu_epi64(padding, lanes, entries.add(start).cast()) };
        let mut merged = old;
        macro_rules! include_shifts {
            ($($shift:literal)*) => {$(
                let shifted = _mm512_alignr_epi64::<{ 8 - $shift }>(old, previous_old);
                let maxima = _mm512_max_epi64(shifted, broadcast_lane($shift - 1));
                merged = _mm512_min_epi64(merged, maxima);
            )*};
        }
        include_shifts!(1 2 3 4 5 6 7 8);
        let is_kept = _mm512_mask_test_epi64_mask(
            _mm512_cmpneq_epi64_mask(merged, padding),
            _mm512_xor_si512(merged, _mm512_alignr_epi64::<7>(merged, previous_merged)),
            _mm512_set1_epi64(identity_mask),
        );
        // SAFETY: `width` is at most `start`, so the vector is within the capacity, and overwrites
        // only entries that have been loaded.
        unsafe { append_lanes(entries, &mut width, merged, is_kept) };
        lower_count += _mm512_cmplt_epi64_mask(old, broadcast_lane(0)).count_ones() as usize;
        (previous_old, previous_merged) = (old, merged);
    }
    // SAFETY: the loop has initialized the entries below `width`.
    unsafe { beam.set_len(width) };
    lower_count
}

#[target_feature(enable = "avx512f,bmi2")]
pub(super) fn find_unexpanded(entries: &[Entry]) -> u64 {
    let mut result = 0;
    for start in (0..entries.len()).step_by(KEYS_PER_VECTOR) {
        let (vector, lanes) = load_entries(&entries[start..]);
        let statuses = _mm512_and_si512(vector, _mm512_set1_epi64(Entry::STATUS_MASK));
        let expected = _mm512_set1_epi64(Status::Unexpanded as i64);
        result |= u64::from(_mm512_mask_cmpeq_epi64_mask(lanes, statuses, expected)) << start;
    }
    result
}

/// Loads each of the first `MAX_DEGREE` `words` atomically, with acquire ordering.
#[inline]
#[target_feature(enable = "avx512f")]
fn load_list(words: &[AtomicU32]) -> [__m512i; MAX_DEGREE / LANE_COUNT] {
    let source = words[..MAX_DEGREE].as_ptr().cast::<__m128i>();
    assert!(source.is_aligned(), "words is not aligned");
    let load_part = |index: usize| {
        let part: __m128i;
        // SAFETY: the 16 bytes are inside `words`, and aligned. Processors with AVX load those
        // atomically, and every x86 load acquires. An intrinsic would be a data race.
        unsafe {
            std::arch::asm!(
                "vmovdqa {part}, [{address}]",
                part = out(xmm_reg) part,
                address = in(reg) source.add(index),
                options(nostack, preserves_flags),
            );
        }
        part
    };
    let load_vector = |first: usize| {
        let low = _mm256_setr_m128i(load_part(first), load_part(first + 1));
        let high = _mm256_setr_m128i(load_part(first + 2), load_part(first + 3));
        _mm512_inserti64x4::<1>(_mm512_castsi256_si512(low), high)
    };
    [load_vector(0), load_vector(4)]
}

#[target_feature(enable = "avx512f,popcnt")]
pub(super) fn mark_targets(cells: &mut [u16], words: &[AtomicU32], new_slots: &mut [u32]) -> usize {
    let (index_mask, one) = (
        _mm512_set1_epi32(get_index_mask(cells) as i32),
        _mm512_set1_epi32(1),
    );
    let (mut updates, mut count) = ([[one; 2]; MAX_DEGREE / LANE_COUNT], 0);
    for (update, edges) in updates.iter_mut().zip(load_list(words)) {
        let keys = _mm512_srli_epi32::<1>(edges);
        let tags = _mm512_srli_epi32::<TAG_SHIFT>(keys);
        let products = _mm512_mullo_epi32(tags, _mm512_set1_epi32(TAG_FACTOR as i32));
        let offsets = _mm512_srli_epi32::<{ u32::BITS - TAG_SHIFT }>(products);
        let indexes = _mm512_and_si512(_mm512_add_epi32(keys, offsets), index_mask);
        // SAFETY: the number of `cells` is even, so the pair that contains a cell is inside them.
        let pairs = unsafe {
            _mm512_i32gather_epi32::<4>(_mm512_srli_epi32::<1>(indexes), cells.as_ptr().cast())
        };
        let old_tags = _mm512_rorv_epi32(pairs, _mm512_slli_epi32::<4>(indexes));
        let is_new = _mm512_mask_test_epi32_mask(
            _mm512_test_epi32_mask(keys, keys),
            _mm512_xor_si512(old_tags, tags),
            _mm512_set1_epi32(u16::MAX.into()),
        );
        let slots = _mm512_mask_compress_epi32(keys, is_new, _mm512_sub_epi32(keys, one));
        new_slots[count..count + LANE_COUNT].copy_from_slice(bytemuck::must_cast_slice(&[slots]));
        count += is_new.count_ones() as usize;
        *update = [indexes, tags];
    }
    // There is no 16-bit scatter. The barrier makes the lanes come from memory, which is faster
    // than extracting them from registers.
    for update in std::hint::black_box(&updates) {
        let [indexes, tags]: &[[u32; LANE_COUNT]; 2] = bytemuck::must_cast_ref(update);
        for (&index, &tag) in indexes.iter().zip(tags) {
            // SAFETY: `index` is at most `index_mask`.
            unsafe { *cells.get_unchecked_mut(index as usize) = tag as u16 };
        }
    }
    count
}
