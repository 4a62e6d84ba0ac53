//! mimalloc behind a per-thread cache of recently freed blocks.
//!
//! mimalloc uses all free blocks of a page before it reuses one. A search evicts those pages from
//! the core's caches, so almost every allocation of the next query is a cache miss. Reusing the
//! last freed block keeps a query's allocations in the same few cache lines (journal 091).

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the size of the smallest.
const BLOCK_ALIGNMENT: usize = 16;
const MAX_BLOCK_BYTES: usize = 8 << 10;
/// As in mimalloc, so that rounding up to a class wastes no further memory.
const CLASSES_PER_DOUBLING: usize = 4;
const CLASS_COUNT: usize = SizeClass::from_size(MAX_BLOCK_BYTES).0 + 1;
/// A thread's cache holds at most 0.8 MB.
const MAX_BLOCKS_PER_CLASS: usize = 16;

thread_local! {
    static CACHE: Cache = const { Cache([const { BlockStack::new() }; CLASS_COUNT]) };
}

/// Layouts whose blocks are interchangeable.
#[derive(Clone, Copy, PartialEq)]
struct SizeClass(usize);

impl SizeClass {
    /// Returns `None` if blocks of `layout` are not cached.
    #[inline]
    fn from_layout(layout: Layout) -> Option<Self> {
        (layout.size() <= MAX_BLOCK_BYTES && layout.align() <= BLOCK_ALIGNMENT)
            .then(|| Self::from_size(layout.size()))
    }

    #[inline]
    const fn from_size(size: usize) -> Self {
        let last_unit = size.saturating_sub(1) / BLOCK_ALIGNMENT;
        let shift = ((last_unit / CLASSES_PER_DOUBLING) | 1).ilog2() as usize;
        Self(shift * CLASSES_PER_DOUBLING + (last_unit >> shift))
    }

    /// Returns the layout with which mimalloc allocates every block of the class.
    #[inline]
    fn get_block_layout(self) -> Layout {
        let shift = (self.0 / CLASSES_PER_DOUBLING).saturating_sub(1);
        let unit_count = (self.0 - shift * CLASSES_PER_DOUBLING + 1) << shift;
        // SAFETY: the alignment is a power of two, and the size is at most `MAX_BLOCK_BYTES`.
        unsafe { Layout::from_size_align_unchecked(unit_count * BLOCK_ALIGNMENT, BLOCK_ALIGNMENT) }
    }
}

/// Owns the first `length` of `blocks`, which are unused.
struct BlockStack {
    length: Cell<usize>,
    blocks: [Cell<*mut u8>; MAX_BLOCKS_PER_CLASS],
}

impl BlockStack {
    const fn new() -> Self {
        Self {
            length: Cell::new(0),
            blocks: [const { Cell::new(ptr::null_mut()) }; MAX_BLOCKS_PER_CLASS],
        }
    }

    /// Returns false if the stack is full.
    #[inline]
    fn try_push(&self, block: *mut u8) -> bool {
        let Some(slot) = self.blocks.get(self.length.get()) else {
            return false;
        };
        slot.set(block);
        self.length.update(|length| length + 1);
        true
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let index = self.length.get().checked_sub(1)?;
        self.length.set(index);
        self.blocks.get(index).map(Cell::get)
    }
}

struct Cache([BlockStack; CLASS_COUNT]);

impl Drop for Cache {
    fn drop(&mut self) {
        for (index, stack) in self.0.iter().enumerate() {
            while let Some(block) = stack.pop() {
                // SAFETY: the stack owned the block, which has the layout of its class.
                unsafe { MiMalloc.dealloc(block, SizeClass(index).get_block_layout()) }
            }
        }
    }
}

/// A global allocator.
pub struct CachingAllocator;

// SAFETY: every block comes from mimalloc, with the layout of its class if it has one, and that
// layout covers all layouts of the class. A cached block is in one stack until it is reused.
unsafe impl GlobalAlloc for CachingAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if let Some(class) = SizeClass::from_layout(layout)
            && let Ok(Some(block)) = CACHE.try_with(|cache| cache.0[class.0].pop())
        {
            return block;
        }
        // SAFETY: the caller guarantees a nonzero size.
        unsafe { MiMalloc.alloc(get_block_layout(layout)) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        if let Some(class) = SizeClass::from_layout(layout)
            && CACHE.try_with(|cache| cache.0[class.0].try_push(block)) == Ok(true)
        {
            return;
        }
        // SAFETY: the caller owns `block`, which mimalloc allocated with this layout.
        unsafe { MiMalloc.dealloc(block, get_block_layout(layout)) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees a nonzero size, and a block has at least that size.
        unsafe {
            if SizeClass::from_layout(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout` and that the new layout is
        // valid. The copy stays within two distinct blocks.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(SizeClass::from_layout) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [class, new_class] if class == new_class => block,
                _ => {
                    let new_block = self.alloc(new_layout);
                    if !new_block.is_null() {
                        new_block.copy_from_nonoverlapping(block, layout.size().min(new_size));
                        self.dealloc(block, layout);
                    }
                    new_block
                }
            }
        }
    }
}

#[inline]
fn get_block_layout(layout: Layout) -> Layout {
    SizeClass::from_layout(layout).map_or(layout, SizeClass::get_block_layout)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static ALLOCATOR: CachingAllocator = CachingAllocator;

    #[test]
    fn every_size_has_the_smallest_class_that_covers_it() {
        for size in 1..=MAX_BLOCK_BYTES {
            let covers_size = |&index: &usize| SizeClass(index).get_block_layout().size() >= size;
            let expected_index = (0..CLASS_COUNT).find(covers_size);
            assert_eq!(Some(SizeClass::from_size(size).0), expected_index);
        }
    }

    #[test]
    fn freed_block_is_reused_first_and_zeroed_on_request() {
        let block = std::hint::black_box(vec![7_u8; 1_000]);
        let address = block.as_ptr().addr();
        drop(block);
        let block = std::hint::black_box(vec![0_u8; 990]);
        assert_eq!(block.as_ptr().addr(), address);
        assert!(block.iter().all(|&byte| byte == 0));
    }

    #[test]
    fn blocks_keep_their_contents_across_sizes_and_threads() {
        let mut blocks = vec![Vec::<u8>::new(); 200];
        for round in 1..=60 {
            let resize_blocks = || {
                for (value, block) in (0..).zip(&mut blocks) {
                    let size = (usize::from(value) * round * 7_919) % (4 << (round % 14));
                    block.resize(size, value);
                    block.shrink_to_fit();
                }
            };
            std::thread::scope(|scope| drop(scope.spawn(resize_blocks)));
            for (value, block) in (0..).zip(&blocks) {
                assert!(block.iter().all(|&byte| byte == value));
            }
        }
    }
}
