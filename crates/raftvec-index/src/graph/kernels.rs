//! The inner loops of a search's bookkeeping.
//!
//! Their scalar forms have an unpredictable branch or a dependent store for each element. AVX-512
//! replaces those with masks. AVX2 has neither a compression nor a 64-bit minimum, so it runs the
//! scalar forms. Their results differ only in the order of unsorted entries.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;
#[cfg(test)]
mod tests;

use std::sync::atomic::AtomicU32;

use super::entry::Entry;
use crate::kernels::Kernel;

/// A bitonic sorting network for one vector. A stage pairs the lanes whose indexes differ in its bits.
const SORTING_STAGES: [usize; 6] = [1, 3, 1, 7, 2, 1];

/// Defines methods that call the function of the same name for the kernel's instruction set.
macro_rules! define_dispatchers {
    ($($(#[$doc:meta])* fn $name:ident($($parameter:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        $(#[$doc])*
        #[inline(always)]
        pub(super) fn $name(self, $($parameter: $type),*) $(-> $result)? {
            #[cfg(target_arch = "x86_64")]
            if self.has_avx512() {
                // SAFETY: the CPU has the target features of the function.
                return unsafe { avx512::$name($($parameter),*) };
            }
            self.run_vectorized(#[inline(always)] move || portable::$name($($parameter),*))
        }
    )*};
}

/// Receives entries in any order: `near` those that are at most `limit`, and `far` the others.
pub(super) struct Partition<'a> {
    pub limit: Entry,
    pub near: &'a mut Vec<Entry>,
    pub far: &'a mut Vec<Entry>,
}

impl Kernel {
    define_dispatchers! {
        /// Appends an entry for each of `slots` to `partition`. `distances` is at least as long.
        /// A distance that is NaN becomes infinite.
        fn partition_slots(slots: &[u32], distances: &[f32], partition: Partition);

        /// Moves the entries of `partition.far` that belong to `partition.near` there.
        fn extract_near_entries(partition: Partition);

        /// Merges `added` into the sorted `beam`. Of the entries that have the same high bits in
        /// `identity_mask`, it keeps the least. Returns the number of entries below all of `added`.
        fn merge_entries(beam: &mut Vec<Entry>, added: &[Entry], identity_mask: i64) -> usize;

        /// Returns a bit for each of at most 64 `entries` that is unexpanded.
        fn find_unexpanded(entries: &[Entry]) -> u64;

        /// Stores the targets of a list in the `cells` of a visited set. Writes those that were
        /// absent before the call to `new_slots`, which has room for all, and returns their number.
        ///
        /// `words` is aligned to a cache line.
        fn mark_targets(cells: &mut [u16], words: &[AtomicU32], new_slots: &mut [u32]) -> usize;
    }
}

/// Returns the mask that reduces a hash to an index into `cells`.
#[inline(always)]
fn get_index_mask(cells: &[u16]) -> usize {
    assert!(
        (2..=1 << 32).contains(&(cells.len() as u64)) && cells.len().is_multiple_of(2),
        "cell_count is odd or out of range"
    );
    cells.len() - 1
}
