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

/// Asks Linux to back `values` with huge pages, which saves a TLB miss on most random accesses to a
/// large array. Like a prefetch, it changes no value, and can have no effect.
pub fn advise_huge_pages<T>(values: &[T]) {
    const HUGE_PAGE_BYTES: usize = 2 << 20;
    let bytes = values.as_ptr().cast::<u8>();
    let offset = bytes.align_offset(HUGE_PAGE_BYTES);
    let length = size_of_val(values).saturating_sub(offset) / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    #[cfg(target_os = "linux")]
    if length > 0 {
        /// Moves the pages at once, since Linux 6.1. Otherwise a kernel thread does it over minutes.
        const MADV_COLLAPSE: libc::c_int = 25;
        for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
            // SAFETY: the range lies within `values`, and neither advice changes its contents.
            unsafe { libc::madvise(bytes.add(offset).cast_mut().cast(), length, advice) };
        }
    }
}
