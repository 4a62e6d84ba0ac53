//! Compares each kernel that this CPU supports with the definitions.

use rand::prelude::*;

use super::*;
use crate::cells::encoding::SignTables;
use crate::kernels::Kernel;

fn list_kernels() -> Vec<Kernel> {
    [vec![Kernel::PORTABLE], Kernel::list_accelerated()].concat()
}

#[test]
fn sums_of_signs_equal_their_definition_also_for_the_greatest_entries() {
    let rng = &mut SmallRng::seed_from_u64(1);
    for (block_count, range) in [
        (1, -7..=7),
        (2, -7..=7),
        (6, -7..=7),
        (8, 7..=7),
        (9, -7..=-7),
        (32, -7..=7),
    ] {
        let mut blocks = vec![SignBlock::zeroed(); block_count];
        let mut tables = vec![SignTable::zeroed(); block_count + 1];
        let entries: &mut [i8] = bytemuck::cast_slice_mut(&mut tables);
        entries.fill_with(|| rng.random_range(range.clone()));
        for SignTable([low, _]) in &mut tables {
            // With 7 everywhere else, both sums have the magnitude `MAX_ENTRY_SUM`.
            for entry in low[..2].as_flattened_mut() {
                *entry += entry.signum() * (MAX_ENTRY_SUM - 7 * CHUNK_BYTES as i8);
            }
        }
        let mut expected = [0; LANE_COUNT];
        for (block, SignTable([low, high])) in blocks.iter_mut().zip(&tables) {
            for (lane, sum) in expected.iter_mut().enumerate() {
                let signs: [u8; CHUNK_BYTES] = rng.random();
                block.set_signs(lane, &signs);
                assert_eq!(block.get_signs(lane), signs);
                for (index, byte) in signs.map(usize::from).into_iter().enumerate() {
                    *sum += i32::from(low[index][byte % 16]) + i32::from(high[index][byte / 16]);
                }
            }
        }
        for kernel in list_kernels() {
            let actual = run_kernel!(kernel, |simd| simd.sum_signs(&blocks, &tables));
            assert_eq!(actual, expected, "{kernel:?}, block_count={block_count}");
        }
    }
}

fn check_code_products<const BITS: usize>(levels: &[u8], query: &[i8]) {
    let mut code = vec![0; levels.len() * BITS / 8];
    let (byte_count, mut expected) = (code.len(), 0);
    for (index, (&level, &component)) in levels.iter().zip(query).enumerate() {
        let level = level % (1 << BITS);
        code[index % byte_count] |= level << (index / byte_count * BITS);
        expected += i32::from(level) * i32::from(component);
    }
    for kernel in list_kernels() {
        let actual = run_kernel!(kernel, |simd| simd.multiply_code::<BITS>(&code, query));
        assert_eq!(actual, expected, "{kernel:?}, dimension={}", query.len());
    }
}

#[test]
fn products_of_codes_equal_their_definition_also_for_the_greatest_components() {
    let rng = &mut SmallRng::seed_from_u64(2);
    for dimension in [128, 256, 384, 768, 4096] {
        let random_levels = Vec::from_iter(rng.random_iter().take(dimension));
        let random_query = Vec::from_iter((0..dimension).map(|_| rng.random_range(-127..=127)));
        for (levels, query) in [
            (random_levels, random_query),
            (vec![u8::MAX; dimension], vec![127; dimension]),
            (vec![u8::MAX; dimension], vec![-127; dimension]),
        ] {
            check_code_products::<2>(&levels, &query);
            check_code_products::<4>(&levels, &query);
        }
    }
}

#[test]
fn comparisons_exclude_equal_values_and_nan() {
    let mut values = map_lanes(|lane| lane as f32);
    values[9] = f32::NAN;
    for kernel in list_kernels() {
        let actual = run_kernel!(kernel, |simd| simd.find_greater_lanes(&values, 3.0));
        assert_eq!(actual, 0b1111_1101_1111_0000, "{kernel:?}");
    }
}

#[test]
fn tables_of_any_vector_have_sums_that_fit_a_byte() {
    let rng = &mut SmallRng::seed_from_u64(3);
    for (magnitude, zero_share) in [
        (0.0, 0.0),
        (1e-35, 0.0),
        (1.0, 0.0),
        (1.0, 0.98),
        (1e7, 0.5),
    ] {
        for _ in 0..100 {
            let sample_value = |_| {
                f32::from(!rng.random_bool(zero_share)) * magnitude * rng.random_range(-1.0..1.0)
            };
            let vector = Vec::from_iter((0..2 * CHUNK_LENGTH).map(sample_value));
            for SignTable(nibbles) in SignTables::new(&vector).tables {
                for parity in 0..2 {
                    let tables = nibbles.as_flattened().iter().skip(parity).step_by(2);
                    let maxima = tables.map(|entries| {
                        entries
                            .map(|entry| i32::from(entry).abs())
                            .into_iter()
                            .max()
                    });
                    assert!(
                        maxima.flatten().sum::<i32>() <= MAX_ENTRY_SUM.into(),
                        "{vector:?}"
                    );
                }
            }
        }
    }
}
