//! Cache prefetch hints. Data that is used once per block has left the cache by its next use, and a
//! hint lets its cache misses overlap with each other and with other work.

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading `value` into the processor's cache.
#[inline]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    prefetch_range(std::ptr::from_ref(value).addr(), size_of_val(value));
}

/// Starts loading `byte_count` bytes at `address`, which need not be valid. It has no effect on
/// processors other than x86-64.
#[inline]
pub fn prefetch_range(address: usize, byte_count: usize) {
    let line_count = (address % CACHE_LINE_BYTES + byte_count).div_ceil(CACHE_LINE_BYTES);
    for index in 0..line_count {
        prefetch_line(address.wrapping_add(index * CACHE_LINE_BYTES));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: x86-64 includes SSE, and a prefetch does not fault on any address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) };
}

#[cfg(not(target_arch = "x86_64"))]
#[inline]
fn prefetch_line(_address: usize) {}
