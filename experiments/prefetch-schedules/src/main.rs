//! Times random reads with two prefetch schedules and two strides (journal 119).

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::hint::black_box;
use std::time::Instant;

use memmap2::{Advice, MmapMut};

const BATCH_LENGTH: usize = 64;
const READ_COUNT: usize = 1 << 20;
/// About as many instructions as a distance and its bookkeeping.
const OPERATIONS_PER_READ: u64 = 32;
const ROUND_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
enum Schedule {
    Burst,
    Interleaved,
}

fn prefetch_byte(bytes: &[u8], offset: usize) {
    // SAFETY: SSE is part of x86-64, and a prefetch accepts any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(bytes.as_ptr().wrapping_add(offset).cast()) };
}

fn process_byte(byte: u8) {
    for operand in 0..OPERATIONS_PER_READ {
        black_box(u64::from(byte) ^ operand);
    }
}

/// Returns nanoseconds per read. Each batch is prefetched while the previous one is processed.
fn measure_reads(bytes: &[u8], offsets: &[usize], schedule: Schedule) -> f64 {
    let start = Instant::now();
    for [current, next] in offsets.as_chunks::<BATCH_LENGTH>().0.array_windows() {
        match schedule {
            Schedule::Burst => {
                next.iter().for_each(|&offset| prefetch_byte(bytes, offset));
                current
                    .iter()
                    .for_each(|&offset| process_byte(bytes[offset]));
            }
            Schedule::Interleaved => {
                for (&offset, &next_offset) in current.iter().zip(next) {
                    prefetch_byte(bytes, next_offset);
                    process_byte(bytes[offset]);
                }
            }
        }
    }
    start.elapsed().as_secs_f64() * 1e9 / offsets.len() as f64
}

fn main() -> std::io::Result<()> {
    let hasher = BuildHasherDefault::<DefaultHasher>::default();
    for row_count in [125_000, 1_000_000, 8_000_000] {
        for stride in [128, 64] {
            let mut bytes = MmapMut::map_anon(row_count * stride)?;
            bytes.advise(Advice::HugePage)?;
            bytes.fill(1);
            let rows = (0..READ_COUNT).map(|index| hasher.hash_one(index) as usize % row_count);
            let offsets = Vec::from_iter(rows.map(|row| row * stride));
            print!("row_count={row_count} stride={stride}:");
            for schedule in [Schedule::Burst, Schedule::Interleaved].repeat(ROUND_COUNT) {
                print!(
                    " {schedule:?} {:.1} ns",
                    measure_reads(&bytes, &offsets, schedule)
                );
            }
            println!();
        }
    }
    Ok(())
}
