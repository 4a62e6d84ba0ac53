//! Software prefetching.

const LINE_BYTES: usize = 64;

/// Starts loading the cache lines of `value`.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    // A value that is not aligned can end in one more line than its size needs.
    let misalignment = start.addr() % LINE_BYTES;
    for offset in (0..misalignment + size_of_val(value)).step_by(LINE_BYTES) {
        let _address = start.wrapping_sub(misalignment).wrapping_add(offset);
        // SAFETY: every x86-64 processor has SSE, and a prefetch has no visible effect.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_address);
        }
    }
}

/// Starts loading the element at `index`, if there is one.
#[inline]
pub(crate) fn prefetch_element<T>(elements: &[T], index: usize) {
    elements
        .get(index)
        .inspect(|element| prefetch_value(*element));
}
