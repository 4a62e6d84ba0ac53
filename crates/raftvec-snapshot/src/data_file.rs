//! The format of data files.
//!
//! Layout: content, one little-endian u64 checksum per block, trailer. The content starts at
//! offset 0, so it is aligned when the file is loaded. A checksum covers the block's bytes, its index
//! and the file's identity. A block can therefore be verified without any other part of the file,
//! and a block of another file or offset is rejected.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use raftvec_priority::yield_if_due;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Unit of verification and transfer. A file's last block may be shorter.
pub const BLOCK_BYTES: usize = 1 << 20;

/// Hashing this much takes about 100 µs.
const BYTES_PER_YIELD: usize = 256 << 10;
/// Largest content length, which keeps offset arithmetic from overflowing.
pub const MAX_CONTENT_BYTES: u64 = 1 << 40;
/// Length of a block's checksum.
pub const CHECKSUM_BYTES: usize = size_of::<u64>();
/// Magic and format version (little-endian u32).
pub const TRAILER: &[u8] = b"RVBLOCKS\x01\x00\x00\x00";

/// Identity of a data file, determined by its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef {
    /// First 128 bits of the content's BLAKE3 hash. Clients choose the content, so the hash must
    /// resist constructed collisions.
    pub hash: u128,
    /// Content length in bytes.
    pub length: u64,
}

impl FileRef {
    /// Computes the identity of the concatenation of `parts`.
    pub fn compute(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for chunk in parts.iter().flat_map(|part| part.chunks(BYTES_PER_YIELD)) {
            yield_if_due();
            hasher.update(chunk);
        }
        let mut hash = [0; 16];
        hasher.finalize_xof().fill(&mut hash);
        Self {
            hash: u128::from_be_bytes(hash),
            length: hasher.count(),
        }
    }

    /// Returns the length of a block, or 0 if `block_index` is past the end.
    pub fn get_block_length(&self, block_index: u64) -> usize {
        self.get_block_range(block_index).len()
    }

    /// Returns the length of the file on disk.
    pub fn get_stored_length(&self) -> u64 {
        self.get_trailer_offset() + TRAILER.len() as u64
    }

    /// Returns the number of blocks.
    pub fn get_block_count(&self) -> u64 {
        self.length.div_ceil(BLOCK_BYTES as u64)
    }

    /// Returns the offset of a block, or the content's length if `block_index` is past the end.
    pub fn get_block_offset(&self, block_index: u64) -> u64 {
        block_index
            .saturating_mul(BLOCK_BYTES as u64)
            .min(self.length)
    }

    fn get_block_range(&self, block_index: u64) -> Range<usize> {
        let end = self.get_block_offset(block_index.saturating_add(1));
        self.get_block_offset(block_index) as usize..end as usize
    }

    pub(crate) fn get_checksum_offset(&self, block_index: u64) -> u64 {
        self.length + block_index * CHECKSUM_BYTES as u64
    }

    pub(crate) fn get_trailer_offset(&self) -> u64 {
        self.get_checksum_offset(self.get_block_count())
    }

    pub(crate) fn compute_checksum(&self, block_index: u64, data: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut identity = [0; 32];
        identity[..16].copy_from_slice(&self.hash.to_le_bytes());
        identity[16..24].copy_from_slice(&self.length.to_le_bytes());
        identity[24..].copy_from_slice(&block_index.to_le_bytes());
        // Unlike `xxhash_rust`, `twox_hash` selects AVX2 at run time.
        xxh3_64_with_seed(&identity, XxHash3_64::oneshot(data)).to_le_bytes()
    }

    /// Verifies the bytes of a whole stored file in parallel, and names the first defect.
    pub(crate) fn verify_in_parallel(&self, stored: &[u8]) -> Result<(), Defect> {
        self.verify_stored_trailer(stored)?;
        (0..self.get_block_count())
            .into_par_iter()
            .map(|index| self.verify_stored_block(stored, index))
            .find_first(Result::is_err)
            .unwrap_or(Ok(()))
    }

    /// Like [`Self::verify_in_parallel`], but on the calling thread and so at its priority.
    pub(crate) fn verify_sequentially(&self, stored: &[u8]) -> Result<(), Defect> {
        self.verify_stored_trailer(stored)?;
        (0..self.get_block_count()).try_for_each(|index| self.verify_stored_block(stored, index))
    }

    fn verify_stored_trailer(&self, stored: &[u8]) -> Result<(), Defect> {
        let trailer = stored.get(self.get_trailer_offset() as usize..);
        verify_trailer(trailer.unwrap_or_default())
    }

    /// `stored` must have a valid trailer, which implies that it is long enough.
    fn verify_stored_block(&self, stored: &[u8], index: u64) -> Result<(), Defect> {
        yield_if_due();
        let data = &stored[self.get_block_range(index)];
        stored[self.get_checksum_offset(index) as usize..]
            .starts_with(&self.compute_checksum(index, data))
            .then_some(())
            .ok_or(Defect::Block(index))
    }
}

impl fmt::Display for FileRef {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}-{}", self.hash, self.length)
    }
}

/// One block of a data file, with its stored checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// Covers the block's bytes, its index and the file's identity.
    pub checksum: [u8; CHECKSUM_BYTES],
    /// The block's bytes. As the last field, they are serialized without a reallocation.
    pub data: Bytes,
}

impl Block {
    /// Returns whether this is block `block_index` of `file`.
    pub fn is_valid(&self, file: &FileRef, block_index: u64) -> bool {
        block_index < file.get_block_count()
            && self.data.len() == file.get_block_length(block_index)
            && self.checksum == file.compute_checksum(block_index, &self.data)
    }
}

/// Why a data file failed verification.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Defect {
    #[error("the trailer is missing or invalid")]
    Trailer,
    #[error("checksum mismatch at block_index={0}")]
    Block(u64),
    #[error("checksum mismatch in the bytes at offset={0}")]
    Range(u64),
    #[error("length={0} exceeds the maximum of {MAX_CONTENT_BYTES} bytes")]
    Length(u64),
}

/// Verifies the bytes at a file's trailer offset. Bytes after the trailer are never used.
pub(crate) fn verify_trailer(bytes: &[u8]) -> Result<(), Defect> {
    bytes
        .starts_with(TRAILER)
        .then_some(())
        .ok_or(Defect::Trailer)
}
