//! A range of addresses whose pages can be replaced while other threads read it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::ptr;

use libc::{c_int, c_void};
use rustix::fs::{Advice, fadvise};

use super::{check_status, get_last_error};
use crate::file_system::page_cache::fill_page_cache;

/// The size of a transparent huge page.
pub const HUGE_PAGE_BYTES: usize = 2 << 20;
/// The smallest page size of Linux.
const PAGE_BYTES: usize = 4096;
/// Linux fills the gaps between randomly read pages with small pages. With more gaps than this, reading
/// the whole file again into large ones takes less CPU time (journal 1940).
const MAX_FILLED_GAP_COUNT: usize = 4;

/// A memory mapping whose bytes never change once it is shared.
pub(super) struct Region {
    address: *mut c_void,
    length: usize,
}

// SAFETY: a mapping belongs to no thread.
unsafe impl Send for Region {}
// SAFETY: no method that takes `&self` changes the value of a byte.
unsafe impl Sync for Region {}

impl Region {
    /// Maps all of `file`, reads it and keeps its pages from being evicted, so no later read can
    /// cause a `SIGBUS`.
    ///
    /// # Safety
    ///
    /// The file must not change until the region is relocated or dropped.
    pub unsafe fn map_and_lock(file: &File) -> io::Result<Self> {
        let length = file.metadata()?.len() as usize;
        let region = Self::map(length, libc::PROT_READ, 0, file.as_raw_fd())?;
        // `mlock` populates under the lock of the address space, which other loading threads then
        // wait for. A page fault does not, but it reports an unreadable page as a `SIGBUS`.
        // `mlock` can retry such a page forever, so neither may be the one that reads the disk.
        let gap_count = region.count_uncached_ranges()?;
        if gap_count > MAX_FILLED_GAP_COUNT {
            _ = fadvise(file, 0, None, Advice::DontNeed);
        }
        if gap_count > 0 && (fill_page_cache(file).is_err() || region.count_uncached_ranges()? > 0)
        {
            return Err(io::Error::other(
                "cannot read the whole file into the page cache",
            ));
        }
        // SAFETY: the region owns the range.
        let status = unsafe { libc::mlock2(region.address, length, libc::MLOCK_ONFAULT) };
        check_status("mlock, which RLIMIT_MEMLOCK limits,", status)?;
        for byte in region.as_slice().iter().step_by(PAGE_BYTES) {
            std::hint::black_box(*byte);
        }
        Ok(region)
    }

    /// Returns the number of ranges of pages that are not in the page cache.
    fn count_uncached_ranges(&self) -> io::Result<usize> {
        let mut states = vec![1; self.length.div_ceil(PAGE_BYTES)];
        // SAFETY: the region owns the range, and `states` has a byte for each of its pages.
        let status = unsafe { libc::mincore(self.address, self.length, states.as_mut_ptr()) };
        check_status("mincore", status)?;
        let ranges = states.chunk_by(|left, right| left & 1 == right & 1);
        Ok(ranges.filter(|range| range[0] & 1 == 0).count())
    }

    pub fn as_slice(&self) -> &[u8] {
        // SAFETY: the range is readable and its bytes are constant while `self` exists.
        unsafe { std::slice::from_raw_parts(self.address.cast(), self.length) }
    }

    /// Replaces the pages with an anonymous copy, which unlocks and unmaps the file.
    ///
    /// # Safety
    ///
    /// After an error the range may be unmapped, so the process must end.
    pub unsafe fn relocate_pages(&self) -> io::Result<()> {
        let copy = Self::allocate(self.length)?;
        // SAFETY: `copy` is writable, unshared and as long as `self`. `mremap` holds the lock of the
        // address space while it replaces the pages, so a concurrent read either uses an old page
        // or faults, waits and uses a new one. Both have the same bytes.
        let address = unsafe {
            copy.address
                .copy_from_nonoverlapping(self.address, self.length);
            let flags = libc::MREMAP_MAYMOVE | libc::MREMAP_FIXED;
            libc::mremap(copy.address, self.length, self.length, flags, self.address)
        };
        if address == libc::MAP_FAILED {
            return Err(get_last_error("mremap"));
        }
        std::mem::forget(copy);
        Ok(())
    }

    /// Linux aligns an anonymous mapping for huge pages only if its length is a multiple of their
    /// size, so this maps such a length and then shrinks it.
    fn allocate(length: usize) -> io::Result<Self> {
        let mut region = Self::map(
            length.next_multiple_of(HUGE_PAGE_BYTES),
            libc::PROT_READ | libc::PROT_WRITE,
            libc::MAP_ANONYMOUS,
            -1,
        )?;
        // SAFETY: the region owns the range, and without flags the mapping does not move.
        if unsafe { libc::mremap(region.address, region.length, length, 0) } == libc::MAP_FAILED {
            return Err(get_last_error("mremap"));
        }
        region.length = length;
        Ok(region)
    }

    fn map(length: usize, protection: c_int, flags: c_int, descriptor: c_int) -> io::Result<Self> {
        let flags = flags | libc::MAP_PRIVATE;
        // SAFETY: the kernel chooses an unused range.
        let address =
            unsafe { libc::mmap(ptr::null_mut(), length, protection, flags, descriptor, 0) };
        if address == libc::MAP_FAILED {
            return Err(get_last_error("mmap"));
        }
        // SAFETY: the range is mapped, and the advice changes no byte. It fails only where the
        // kernel has no transparent huge pages.
        unsafe { libc::madvise(address, length, libc::MADV_HUGEPAGE) };
        Ok(Self { address, length })
    }
}

impl Drop for Region {
    fn drop(&mut self) {
        // SAFETY: the region owns the range, and no slice outlives it.
        unsafe { libc::munmap(self.address, self.length) };
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    /// Like an unreadable sector, a hole in tmpfs stays out of the page cache when it is read.
    #[test]
    fn file_with_a_page_that_cannot_be_cached_is_not_locked() {
        let file = File::from(memfd_create("sparse", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(PAGE_BYTES as u64).unwrap();
        // SAFETY: nothing else refers to the file.
        let result = unsafe { Region::map_and_lock(&file) };
        let error = result.err().expect("the file was locked");
        assert!(error.to_string().contains("page cache"), "{error}");
    }
}
