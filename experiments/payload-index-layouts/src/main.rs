//! Times listing and testing the rows whose value is in a range. See journal 064.

use std::hint::black_box;
use std::ops::Range;
use std::time::Instant;

use rand::prelude::*;
use roaring::RoaringBitmap;

const ROW_COUNT: u32 = 3_000_000;
const BLOCK_ROW_COUNT: usize = 1 << 16;
const QUERY_COUNT: u32 = 100;
/// The nodes that a graph search for k = 40 tests if a tenth of them match.
const TESTED_ROW_COUNT: u32 = 400;

trait Layout {
    fn list_rows(&self, values: Range<u16>) -> Vec<u32>;
    fn test_row(&self, row: u32, values: Range<u16>) -> bool;
    fn get_memory_bytes(&self) -> usize;
}

struct Column(Vec<u16>);

impl Layout for Column {
    fn list_rows(&self, values: Range<u16>) -> Vec<u32> {
        let (mut rows, value_count) = (Vec::new(), values.end - values.start);
        for (chunk, first_row) in self.0.as_chunks::<64>().0.iter().zip((0..).step_by(64)) {
            // The comparisons vectorize, and a multiplication gathers eight results into a byte.
            let flags = chunk.map(|value| u8::from(value.wrapping_sub(values.start) < value_count));
            let words = flags.as_chunks::<8>().0;
            let gather_flags = |index: usize| {
                (u64::from_le_bytes(words[index]).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
            };
            let mut mask = u64::from_le_bytes(std::array::from_fn(gather_flags));
            while mask != 0 {
                rows.push(first_row + mask.trailing_zeros());
                mask &= mask - 1;
            }
        }
        rows
    }

    fn test_row(&self, row: u32, values: Range<u16>) -> bool {
        values.contains(&self.0[row as usize])
    }

    fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }
}

struct Bitmaps(Vec<RoaringBitmap>);

impl Bitmaps {
    fn new(values: &[u16], value_count: u16) -> Self {
        let mut bitmaps = vec![RoaringBitmap::new(); value_count.into()];
        for (row, &value) in (0..).zip(values) {
            bitmaps[usize::from(value)].insert(row);
        }
        Self(bitmaps)
    }
}

impl Layout for Bitmaps {
    fn list_rows(&self, values: Range<u16>) -> Vec<u32> {
        values
            .flat_map(|value| &self.0[usize::from(value)])
            .collect()
    }

    fn test_row(&self, row: u32, mut values: Range<u16>) -> bool {
        values.any(|value| self.0[usize::from(value)].contains(row))
    }

    /// A lower bound, since it omits the headers of the containers in memory.
    fn get_memory_bytes(&self) -> usize {
        self.0.iter().map(RoaringBitmap::serialized_size).sum()
    }
}

struct Postings {
    column: Column,
    /// For each block, where each value's offsets start, and the offsets in order of value.
    blocks: Vec<(Vec<u32>, Vec<u16>)>,
}

impl Postings {
    fn new(values: &[u16], value_count: u16) -> Self {
        let blocks = values.chunks(BLOCK_ROW_COUNT).map(|block| {
            let get_value = |offset: &u16| block[usize::from(*offset)];
            let mut offsets = Vec::from_iter((0..=u16::MAX).take(block.len()));
            offsets.sort_by_key(get_value);
            let find_start =
                |value| offsets.partition_point(|offset| get_value(offset) < value) as u32;
            ((0..=value_count).map(find_start).collect(), offsets)
        });
        Self {
            column: Column(values.to_vec()),
            blocks: blocks.collect(),
        }
    }
}

impl Layout for Postings {
    fn list_rows(&self, values: Range<u16>) -> Vec<u32> {
        let mut rows = Vec::new();
        for ((starts, offsets), first_row) in self.blocks.iter().zip((0..).step_by(BLOCK_ROW_COUNT))
        {
            let [start, end] =
                [values.start, values.end].map(|value| starts[usize::from(value)] as usize);
            rows.extend(
                offsets[start..end]
                    .iter()
                    .map(|&offset| first_row + u32::from(offset)),
            );
        }
        rows
    }

    fn test_row(&self, row: u32, values: Range<u16>) -> bool {
        self.column.test_row(row, values)
    }

    fn get_memory_bytes(&self) -> usize {
        let sizes = self
            .blocks
            .iter()
            .map(|(starts, offsets)| size_of_val(&**starts) + size_of_val(&**offsets));
        self.column.get_memory_bytes() + sizes.sum::<usize>()
    }
}

/// Returns the mean nanoseconds of `run_query` on random ranges of `length` values.
fn time_queries(
    value_count: u16,
    length: u16,
    run_query: impl Fn(Range<u16>, &mut SmallRng),
) -> u128 {
    let (mut rng, start) = (SmallRng::seed_from_u64(length.into()), Instant::now());
    for _ in 0..QUERY_COUNT {
        let first = rng.random_range(0..=value_count - length);
        run_query(first..first + length, &mut rng);
    }
    (start.elapsed() / QUERY_COUNT).as_nanos()
}

fn measure_layout(name: &str, layout: &dyn Layout, values: &[u16], value_count: u16) {
    let mut rows = layout.list_rows(1..3);
    rows.sort_unstable();
    assert!(
        (0..ROW_COUNT)
            .filter(|&row| (1..3).contains(&values[row as usize]))
            .eq(rows)
    );
    let list_us = [1_000, 100].map(|divisor| {
        time_queries(value_count, value_count / divisor, |range, _| {
            drop(black_box(layout.list_rows(range)))
        }) / 1_000
    });
    let test_ns = time_queries(value_count, value_count / 10, |range, rng| {
        for _ in 0..TESTED_ROW_COUNT {
            black_box(layout.test_row(rng.random_range(0..ROW_COUNT), range.clone()));
        }
    }) / u128::from(TESTED_ROW_COUNT);
    let row_bytes = layout.get_memory_bytes() as f64 / f64::from(ROW_COUNT);
    println!(
        "{name:<9} list 0.1% and 1%: {list_us:?} µs; test 10%: {test_ns} ns; {row_bytes:.1} bytes per row"
    );
}

fn main() {
    let (mut rng, value_count) = (SmallRng::seed_from_u64(1), 1_000);
    let values = Vec::from_iter((0..ROW_COUNT).map(|_| rng.random_range(0..value_count)));
    let layouts: [(_, &dyn Layout); 3] = [
        ("column", &Column(values.clone())),
        ("bitmaps", &Bitmaps::new(&values, value_count)),
        ("postings", &Postings::new(&values, value_count)),
    ];
    for (name, layout) in layouts.repeat(3) {
        measure_layout(name, layout, &values, value_count);
    }
}
