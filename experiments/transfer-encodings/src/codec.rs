//! Lossless encodings of one block.

use std::time::Instant;

use anyhow::{Result, ensure};
use rayon::prelude::*;

const BLOCK_BYTES: usize = 1 << 20;
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, Debug)]
pub enum Codec {
    Lz4,
    Zstd,
    /// Groups the bytes of 32-bit words by significance first, which isolates floats' exponents.
    BytePlaneZstd,
}

pub struct CodecResult {
    pub encoded_bytes: usize,
    pub encode_s: f64,
    pub decode_s: f64,
}

impl Codec {
    pub const ALL: [Self; 3] = [Self::Lz4, Self::Zstd, Self::BytePlaneZstd];

    fn encode_block(self, block: &[u8]) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Lz4 => lz4_flex::compress(block),
            Self::Zstd => zstd::bulk::compress(block, ZSTD_LEVEL)?,
            Self::BytePlaneZstd => Self::Zstd.encode_block(&split_planes(block))?,
        })
    }

    fn decode_block(self, encoded: &[u8]) -> Result<Vec<u8>> {
        Ok(match self {
            Self::Lz4 => lz4_flex::decompress(encoded, BLOCK_BYTES)?,
            Self::Zstd => zstd::bulk::decompress(encoded, BLOCK_BYTES)?,
            Self::BytePlaneZstd => join_planes(&Self::Zstd.decode_block(encoded)?),
        })
    }

    /// The times are the sums over all blocks, divided by the number of threads.
    pub fn measure_files(self, files: &[&[u8]]) -> Result<CodecResult> {
        let blocks = Vec::from_iter(files.iter().flat_map(|file| file.chunks(BLOCK_BYTES)));
        let measure_block = |block: &[u8]| {
            let start = Instant::now();
            let encoded = self.encode_block(block)?;
            let encode_s = start.elapsed().as_secs_f64();
            let decoded = self.decode_block(&encoded)?;
            let decode_s = start.elapsed().as_secs_f64() - encode_s;
            ensure!(decoded == block, "codec={self:?} is not lossless");
            Ok(CodecResult {
                encoded_bytes: encoded.len(),
                encode_s,
                decode_s,
            })
        };
        let results: Vec<_> = blocks
            .into_par_iter()
            .map(measure_block)
            .collect::<Result<_>>()?;
        let thread_count = rayon::current_num_threads() as f64;
        Ok(CodecResult {
            encoded_bytes: results.iter().map(|result| result.encoded_bytes).sum(),
            encode_s: results
                .iter()
                .map(|result| result.encode_s / thread_count)
                .sum(),
            decode_s: results
                .iter()
                .map(|result| result.decode_s / thread_count)
                .sum(),
        })
    }
}

fn split_planes(block: &[u8]) -> Vec<u8> {
    let (words, remainder) = block.as_chunks::<4>();
    let mut planes = Vec::with_capacity(block.len());
    for shift in [0, 8, 16, 24] {
        planes.extend(
            words
                .iter()
                .map(|&word| (u32::from_le_bytes(word) >> shift) as u8),
        );
    }
    planes.extend(remainder);
    planes
}

fn join_planes(planes: &[u8]) -> Vec<u8> {
    let word_count = planes.len() / 4;
    let slices = [0, 1, 2, 3].map(|index| &planes[index * word_count..][..word_count]);
    let words = Vec::from_iter((0..word_count).map(|index| slices.map(|plane| plane[index])));
    let mut block = words.into_flattened();
    block.extend(&planes[4 * word_count..]);
    block
}
