//! Zeroed memory for the chunks of columns.
//!
//! Random reads are up to three times faster from huge pages, but most chunks are smaller than one.
//! The chunks of all tables therefore share regions of huge pages. In the heap, small chunks would also
//! keep the freed buffers around them resident.

use std::alloc::{Layout, handle_alloc_error};
use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use memmap2::{MmapMut, MmapRaw};
use parking_lot::Mutex;

/// Chunks of this size have a region of their own.
const MIN_UNSHARED_BYTES: usize = 4 << 20;
/// `RLIMIT_DATA` counts the unused part of a region, so a pool's regions double up to this size.
const MAX_SHARED_REGION_BYTES: usize = 32 << 20;

/// A pool per number of bytes per slot. A load writes only the narrow columns, and must not fault
/// in the pages of the wide ones with them.
static POOLS: Mutex<BTreeMap<usize, Pool>> = Mutex::new(BTreeMap::new());

/// A region and a byte offset in it. A region is unmapped when its last chunk is dropped.
type Address = (Weak<MmapRaw>, usize);

#[derive(Default)]
struct Pool {
    /// The start of the part of the newest region that was never allocated.
    unused: Address,
    /// Dropped chunks, by their size.
    dropped: BTreeMap<usize, Vec<Address>>,
}

impl Pool {
    fn take_dropped(&mut self, byte_count: usize) -> Option<(Arc<MmapRaw>, usize)> {
        let addresses = self.dropped.get_mut(&byte_count)?;
        std::iter::from_fn(|| addresses.pop())
            .find_map(|(region, offset)| Some((region.upgrade()?, offset)))
    }

    fn take_unused(&mut self, byte_count: usize) -> (Arc<MmapRaw>, usize) {
        let (region, offset) = match (self.unused.0.upgrade(), self.unused.1) {
            (Some(region), offset) if offset + byte_count <= region.len() => (region, offset),
            (previous, _) => {
                let region_bytes = previous.map_or(MIN_UNSHARED_BYTES, |region| 2 * region.len());
                (
                    map_region(region_bytes.min(MAX_SHARED_REGION_BYTES)).into(),
                    0,
                )
            }
        };
        self.unused = (Arc::downgrade(&region), offset + byte_count);
        (region, offset)
    }
}

/// The pages of a region are not resident until they are written.
fn map_region(byte_count: usize) -> MmapRaw {
    let region = MmapMut::map_anon(byte_count).unwrap_or_else(|_| {
        handle_alloc_error(Layout::array::<u8>(byte_count).expect("a chunk is under isize::MAX"))
    });
    // Fails on kernels without transparent huge pages, which costs only speed.
    #[cfg(target_os = "linux")]
    let _ = region.advise(memmap2::Advice::HugePage);
    region.into()
}

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
pub(crate) struct CacheLine([u8; 64]);

/// Memory that is initially zero and aligned to a cache line.
pub(crate) enum Chunk {
    Pooled(PooledChunk),
    Unshared(MmapRaw),
}

pub(crate) struct PooledChunk {
    region: Arc<MmapRaw>,
    offset: usize,
    byte_count: usize,
    bytes_per_slot: usize,
}

impl Chunk {
    pub fn new(slot_count: usize, bytes_per_slot: usize) -> Self {
        let byte_count = (slot_count * bytes_per_slot).next_multiple_of(size_of::<CacheLine>());
        if byte_count >= MIN_UNSHARED_BYTES {
            return Self::Unshared(map_region(byte_count));
        }
        let mut pools = POOLS.lock();
        let pool = pools.entry(bytes_per_slot).or_default();
        let (region, offset) = pool
            .take_dropped(byte_count)
            .unwrap_or_else(|| pool.take_unused(byte_count));
        Self::Pooled(PooledChunk {
            region,
            offset,
            byte_count,
            bytes_per_slot,
        })
    }

    pub fn as_mut_ptr(&mut self) -> *mut u8 {
        match self {
            Self::Pooled(chunk) => chunk.as_mut_ptr(),
            Self::Unshared(region) => region.as_mut_ptr(),
        }
    }
}

impl PooledChunk {
    fn as_mut_ptr(&mut self) -> *mut u8 {
        self.region.as_mut_ptr().wrapping_add(self.offset)
    }
}

impl Drop for PooledChunk {
    fn drop(&mut self) {
        // SAFETY: the range is inside the region, and no other chunk overlaps it.
        unsafe { self.as_mut_ptr().write_bytes(0, self.byte_count) };
        let mut pools = POOLS.lock();
        let pool = pools.entry(self.bytes_per_slot).or_default();
        let addresses = pool.dropped.entry(self.byte_count).or_default();
        addresses.push((Arc::downgrade(&self.region), self.offset));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regions_grow_with_the_use_of_their_pool() {
        let mut pool = Pool::default();
        let chunks = Vec::from_iter((0..40).map(|_| pool.take_unused(2 << 20)));
        let first_chunks = chunks.iter().filter(|(_, offset)| *offset == 0);
        let region_mibs = Vec::from_iter(first_chunks.map(|(region, _)| region.len() >> 20));
        assert_eq!(region_mibs, [4, 8, 16, 32, 32]);
    }
}
