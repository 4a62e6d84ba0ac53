//! Rows of equal size in huge pages.

use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;

use anyhow::{Result, bail};
use memmap2::{Advice, MmapMut};
use rand::prelude::*;
use rayon::prelude::*;

/// The dimension must be a multiple of this.
pub const GROUP_LENGTH: usize = 128;

pub struct Matrix {
    pub bytes: MmapMut,
    pub row_bytes: usize,
}

impl Matrix {
    pub fn new(row_count: usize, row_bytes: usize) -> Self {
        let bytes = MmapMut::map_anon(row_count * row_bytes).expect("out of memory");
        bytes
            .advise(Advice::HugePage)
            .expect("the kernel has no transparent huge pages");
        Self { bytes, row_bytes }
    }

    /// Reads float32 vectors, and applies a fixed random rotation.
    pub fn read_rotated(path: &Path) -> Result<Self> {
        let file = npyz::NpyFile::new(BufReader::new(File::open(path)?))?;
        let (row_count, dimension) = match *file.shape() {
            [rows, columns] if columns % GROUP_LENGTH as u64 == 0 => {
                (rows as usize, columns as usize)
            }
            ref shape => {
                bail!("{path:?} has shape={shape:?}; expected a multiple of {GROUP_LENGTH} columns")
            }
        };
        let mut matrix = Self::new(row_count, dimension * size_of::<f32>());
        let values = bytemuck::cast_slice_mut(&mut matrix.bytes);
        values.copy_from_slice(&file.into_vec::<f32>()?);
        let signs: [bool; GROUP_LENGTH] = SmallRng::seed_from_u64(1).random();
        values
            .par_chunks_mut(GROUP_LENGTH)
            .for_each(|group| rotate_group(group, &signs));
        Ok(matrix)
    }

    pub fn get_row_count(&self) -> usize {
        self.bytes.len() / self.row_bytes
    }

    #[inline(always)]
    pub fn get_bytes(&self, row: u32) -> &[u8] {
        &self.bytes[row as usize * self.row_bytes..][..self.row_bytes]
    }

    #[inline(always)]
    pub fn get_vector(&self, row: u32) -> &[f32] {
        bytemuck::cast_slice(self.get_bytes(row))
    }

    #[inline]
    #[target_feature(enable = "sse")]
    pub fn prefetch_rows(&self, rows: &[u32]) {
        for line in rows.iter().flat_map(|&row| self.get_bytes(row).chunks(64)) {
            _mm_prefetch::<_MM_HINT_T0>(line.as_ptr().cast());
        }
    }
}

/// Flips signs and applies a Hadamard transform.
fn rotate_group(values: &mut [f32], signs: &[bool]) {
    for (value, &is_negated) in values.iter_mut().zip(signs) {
        *value *= if is_negated { -1.0 } else { 1.0 } / (GROUP_LENGTH as f32).sqrt();
    }
    for stride in (0..GROUP_LENGTH.ilog2()).map(|stage| 1 << stage) {
        for block in values.chunks_mut(2 * stride) {
            let (low, high) = block.split_at_mut(stride);
            for (a, b) in low.iter_mut().zip(high) {
                (*a, *b) = (*a + *b, *a - *b);
            }
        }
    }
}
