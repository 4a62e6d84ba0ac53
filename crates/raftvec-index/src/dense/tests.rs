use rand::prelude::*;

use super::*;
use crate::config::IndexConfig;
use crate::metric::Metric;
use crate::quantizer::Quantizer;
use crate::query::EncodedQuery;

/// Every fourth row is a copy of the first.
fn create_slots(dimension: usize, row_count: u32) -> (Slots, CodeMatrix) {
    let metric = Metric::Euclidean;
    let quantizer = Quantizer::new(IndexConfig { dimension, metric }, Vec::new());
    let slots = Slots::new(quantizer.get_record_word_count());
    slots.reserve_records(row_count);
    for slot in 0..row_count {
        let mut rng = StdRng::seed_from_u64((slot * (slot % 4).min(1)).into());
        let vector = Vec::from_iter((0..dimension).map(|_| rng.random_range(-1.0..1.0)));
        slots.store_record(slot, Record(&quantizer.encode_row(&vector)));
    }
    let mut matrix = CodeMatrix::default();
    matrix.load_slots(&slots, &Vec::from_iter(0..row_count));
    (slots, matrix)
}

fn estimate_distances(slots: &Slots, origin: u32, row_count: u32) -> Vec<f32> {
    let (query, mut distances) = (
        EncodedQuery::from_record(slots.get_record(origin)),
        Vec::new(),
    );
    slots.estimate_distances(&query, 0..row_count, |slots, estimates| {
        distances.extend(&estimates.distances[..slots.len()]);
    });
    distances
}

#[test]
fn dense_kernels_agree_with_each_other_and_with_record_distances() {
    const ROW_COUNT: u32 = 37;
    for dimension in [3, 128, 768, 4096] {
        let (slots, matrix) = create_slots(dimension, ROW_COUNT);
        let run_kernel = |kernel: Kernel| {
            let mut panel = Panel::default();
            panel.load_rows(&matrix, 0..LANE_COUNT);
            let rows = std::array::from_fn(|index| matrix.get_blocks(index));
            kernel.transpose_rows(&rows, panel.blocks.as_chunks_mut().0);
            let mut distances = vec![Lanes::default(); ROW_COUNT as usize];
            kernel.compute_distances(&panel, &matrix, &mut distances);
            let near = kernel
                .find_values_below(&distances, &distances[21], &mut Vec::new())
                .to_vec();
            let keys = kernel.find_minimum_keys(&distances[LANE_COUNT..], !31);
            let mut masks = [0; ROW_COUNT as usize];
            kernel.mask_values_below(&distances, &distances[21], masks.iter_mut());
            let mask_bit_count: u32 = masks.iter().map(|mask| mask.count_ones()).sum();
            assert_eq!(mask_bit_count as usize, near.len());
            (distances, (near, masks), keys)
        };
        let portable = run_kernel(Kernel::PORTABLE);
        for kernel in Kernel::list_accelerated() {
            assert_eq!(
                run_kernel(kernel),
                portable,
                "{kernel:?}, dimension={dimension}"
            );
        }
        for lane in 0..LANE_COUNT {
            for (lanes, expected) in
                portable
                    .0
                    .iter()
                    .zip(estimate_distances(&slots, lane as u32, ROW_COUNT))
            {
                assert_eq!(lanes[lane] == 0.0, expected == 0.0);
                assert!((lanes[lane] - expected).abs() < 1e-5 * dimension as f32);
            }
        }
    }
}

#[test]
fn nearest_sets_agree_with_sorting() {
    const ROW_COUNT: u32 = 500;
    let (slots, matrix) = create_slots(8, ROW_COUNT);
    for nearest_count in [1, 2, 24, 600] {
        let mut sets = NearestSets::scan_all(&matrix, nearest_count, &matrix);
        for (slot, labels) in (0..).zip(sets.iter_labels()) {
            let mut expected = estimate_distances(&slots, slot, ROW_COUNT);
            let actual = Vec::from_iter(labels.map(|label| expected[label as usize]));
            expected.sort_by(f32::total_cmp);
            assert_eq!(actual.len(), nearest_count.min(expected.len()));
            assert!(
                actual
                    .iter()
                    .zip(expected)
                    .all(|(actual, expected)| (actual - expected).abs() < 1e-4)
            );
        }
    }
}

#[test]
fn distinct_keys_are_sorted_at_every_length() {
    let mut rng = StdRng::seed_from_u64(1);
    for length in 0..140 {
        let mut expected = Vec::from_iter((0..length).map(|_| rng.random::<u64>()));
        let actual = Kernel::get_fastest().sort_distinct_keys(expected.clone());
        expected.sort_unstable();
        assert_eq!(actual, expected);
    }
}
