//! Compares every kernel with the definition of its operation.

use rand::prelude::*;

use super::*;
use crate::graph::entry::Status;
use crate::graph::visited_set::{AlignedList, TAG_SHIFT};
use crate::graph::{Edge, MAX_DEGREE};

const ROUND_COUNT: usize = 1000;

/// Calls `check` for each kernel with the same sequence of random numbers.
fn check_kernels(check: impl Fn(Kernel, &mut SmallRng)) {
    for kernel in [vec![Kernel::PORTABLE], Kernel::list_accelerated()].concat() {
        let mut rng = SmallRng::seed_from_u64(1);
        (0..ROUND_COUNT).for_each(|_| check(kernel, &mut rng));
    }
}

/// Returns up to `max_count` entries, of which some have equal distances or slots.
fn sample_entries(rng: &mut SmallRng, max_count: usize) -> Vec<Entry> {
    let count = rng.random_range(0..=max_count) >> rng.random_range(0..6);
    let sample_entry = |_| {
        let distance = rng.random_range(-200..200) as f32;
        let entry = Entry::new(rng.random_range(0..3), distance);
        Entry(entry.0 ^ rng.random_range(0..=Entry::STATUS_MASK))
    };
    (0..count).map(sample_entry).collect()
}

#[test]
fn partitions_divide_new_and_earlier_entries_at_the_limit() {
    check_kernels(|kernel, rng| {
        let values = [
            f32::NAN,
            -f32::NAN,
            f32::INFINITY,
            f32::NEG_INFINITY,
            -2.0,
            -0.0,
            0.0,
            1.5,
        ];
        let distances: [f32; 128] = std::array::from_fn(|_| *values.choose(rng).unwrap());
        let slots: [u32; 128] = std::array::from_fn(|_| rng.random_range(0..1 << 30));
        let slots = &slots[..rng.random_range(0..=slots.len())];
        let limit = Entry::new(1 << 29, *values[2..].choose(rng).unwrap());
        let (near, far) = (&mut sample_entries(rng, 20), &mut sample_entries(rng, 300));
        let mut expected = [near.clone(), Vec::new()];
        let pairs = slots.iter().zip(distances);
        let added = pairs.map(|(&slot, distance)| Entry::new(slot, distance.min(f32::INFINITY)));
        for entry in far.iter().copied().chain(added) {
            expected[usize::from(entry > limit)].push(entry);
        }
        kernel.extract_near_entries(Partition { limit, near, far });
        kernel.partition_slots(slots, &distances, Partition { limit, near, far });
        for (actual, mut expected) in [near, far].into_iter().zip(expected) {
            actual.sort_unstable();
            expected.sort_unstable();
            assert_eq!(*actual, expected, "{kernel:?}");
        }
    });
}

#[test]
fn merge_keeps_the_least_entry_of_each_identity() {
    check_kernels(|kernel, rng| {
        let identity_mask = *[Entry::DISTANCE_MASK, !Entry::STATUS_MASK]
            .choose(rng)
            .unwrap();
        let sort_distinct = |mut entries: Vec<Entry>| {
            entries.sort_unstable();
            entries.dedup_by_key(|entry| entry.0 & identity_mask);
            entries
        };
        let (mut beam, added) = (
            sort_distinct(sample_entries(rng, 600)),
            sample_entries(rng, 128),
        );
        let expected_count = beam.partition_point(|old| added.iter().all(|new| old < new));
        let expected = sort_distinct([&beam[..], &added].concat());
        let lower_count = kernel.merge_entries(&mut beam, &added, identity_mask);
        assert_eq!(
            (beam, lower_count),
            (expected, expected_count),
            "{kernel:?}"
        );
    });
}

#[test]
fn unexpanded_entries_are_found() {
    check_kernels(|kernel, rng| {
        let entries = sample_entries(rng, 64);
        let mask = kernel.find_unexpanded(&entries);
        for index in 0..64 {
            let expected = entries
                .get(index)
                .is_some_and(|entry| entry.has_status(Status::Unexpanded));
            assert_eq!(
                mask >> index & 1 == 1,
                expected,
                "{kernel:?}, index={index}"
            );
        }
    });
}

#[test]
fn kernels_mark_the_same_targets() {
    check_kernels(|kernel, rng| {
        // Few cells and tags make conflicts and hits frequent.
        let cells: [u16; 64] = std::array::from_fn(|_| rng.random_range(0..3));
        let list = AlignedList(std::array::from_fn(|_| {
            let edge = Edge::new(rng.random_range(0..3 << TAG_SHIFT), rng.random());
            AtomicU32::new(if rng.random_bool(0.8) { edge.0 } else { 0 })
        }));
        let [actual, expected] = [kernel, Kernel::PORTABLE].map(|kernel| {
            let (mut cells, mut slots) = (cells, vec![0; MAX_DEGREE]);
            let count = kernel.mark_targets(&mut cells, &list.0, &mut slots);
            slots.truncate(count);
            (cells, slots)
        });
        assert_eq!(actual, expected, "{kernel:?}");
    });
}
