//! A contiguous copy of what a graph's supplement reads of each group of a large table.
//!
//! It is three times as fast to read as the groups (journal 2160). Searches update it, and never wait for it.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{cast_slice, cast_slice_mut, must_cast_slice};
use memmap2::MmapMut;
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};

use super::blob::prefetch_values;
use super::directory::{Directory, GroupRoutes};
use super::lanes::Lanes;
use super::packing::map_huge_pages;

/// A table with this many groups has about 500,000 rows, so one huge page adds at most 1% to its index.
pub(super) const MIN_PACKED_GROUP_COUNT: usize = 128;
const FACTOR_BYTES: usize = size_of::<[Lanes; 4]>();
const PREFETCH_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct PackedRoutes {
    memory: Option<MmapMut>,
    group_bytes: usize,
    /// Like [`Directory::group_revisions`].
    revisions: Vec<u64>,
}

impl PackedRoutes {
    /// Copies the groups whose revisions differ. Returns `None` if the memory cannot be mapped.
    fn update_groups(&mut self, directory: &Directory) -> Option<()> {
        self.group_bytes = FACTOR_BYTES + size_of_val(&*directory.groups.first()?.codes);
        let byte_count = directory.groups.len() * self.group_bytes;
        if self.get_memory_bytes() < byte_count {
            self.memory = Some(map_huge_pages(byte_count)?);
            self.revisions.clear();
        }
        self.revisions.resize(directory.groups.len(), 0);
        let targets = self.memory.as_mut()?.chunks_exact_mut(self.group_bytes);
        for (index, (revision, target)) in self.revisions.iter_mut().zip(targets).enumerate() {
            if *revision != directory.group_revisions[index] {
                *revision = directory.group_revisions[index];
                let routes = directory.read_group(index).get_routes();
                let (factors, codes) = target.split_at_mut(FACTOR_BYTES);
                cast_slice_mut(factors).copy_from_slice(&[
                    *routes.squared_norms,
                    *routes.code_scales,
                    *routes.squared_radii,
                    *routes.row_counts,
                ]);
                codes.copy_from_slice(must_cast_slice(routes.codes));
            }
        }
        Some(())
    }

    /// Returns the routes of the group with `index`, and prefetches later ones.
    #[inline(always)]
    pub fn read_routes(&self, index: usize) -> GroupRoutes<'_> {
        let bytes = &self.memory.as_deref().unwrap_or_default()[index * self.group_bytes..];
        if let Some(later) = bytes.get(PREFETCH_BYTES..PREFETCH_BYTES + self.group_bytes) {
            prefetch_values(later);
        }
        let (factors, codes) = bytes[..self.group_bytes].split_at(FACTOR_BYTES);
        let factors: &[Lanes] = cast_slice(factors);
        GroupRoutes {
            squared_norms: &factors[0],
            code_scales: &factors[1],
            squared_radii: &factors[2],
            row_counts: &factors[3],
            codes: cast_slice(codes),
        }
    }

    fn get_memory_bytes(&self) -> usize {
        self.memory.as_ref().map_or(0, |memory| memory.len())
    }
}

/// Serves the directories of one writer.
#[derive(Default)]
pub(super) struct RouteCache {
    routes: RwLock<PackedRoutes>,
    memory_bytes: AtomicUsize,
}

impl RouteCache {
    /// Returns a copy of exactly `directory`, unless other searches are using or writing one of another.
    pub fn try_pin_routes(
        &self,
        directory: &Directory,
    ) -> Option<RwLockReadGuard<'_, PackedRoutes>> {
        let routes = self.routes.try_read()?;
        if routes.revisions == directory.group_revisions {
            return Some(routes);
        }
        drop(routes);
        let mut routes = self.routes.try_write()?;
        routes.update_groups(directory)?;
        self.memory_bytes.store(routes.get_memory_bytes(), Relaxed);
        Some(RwLockWriteGuard::downgrade(routes))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Relaxed)
    }
}
