//! Software prefetching.

/// Starts loading the cache lines of `value`.
#[inline]
pub(crate) fn prefetch_value<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of_val(value)).step_by(64) {
        let _address = start.wrapping_add(offset);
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
