//! A payment mostly waits for memory, so the ledger asks for what it needs ahead of time.

/// Starts to bring the line with the start of `value` into the processor's cache.
#[inline(always)]
pub fn prefetch<T: Clone>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    safe_arch::prefetch_t0(value);
    // A loop that only reads still overlaps its misses.
    #[cfg(not(target_arch = "x86_64"))]
    std::hint::black_box(value.clone());
}
