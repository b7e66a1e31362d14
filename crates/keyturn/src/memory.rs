//! How the allocator uses the system's memory. Its own variables in the environment come first.

use std::env::var_os;

use mimalloc::option_set;
use mimalloc::sys::{mi_option_allow_thp, mi_option_purge_delay};

/// Every block frees megabytes that the next one needs again, and on a virtual machine a page that
/// was given back is dear to get. The allocator waits four times this long, so a minute.
pub fn keep_freed() {
    if var_os("MIMALLOC_PURGE_DELAY").is_none() {
        option_set(mi_option_purge_delay, 15_000);
    }
}

/// They would only raise the memory of any process but a node. The allocator asks for them before
/// `main`, and only then, so this comes first and a node takes it back.
pub fn forbid_huge_pages() {
    set_huge_pages(false);
}

/// A node then takes 5% less time to execute a block, and about 50 MB more memory
/// (journal/cheaper-payments.md).
pub fn allow_huge_pages() {
    set_huge_pages(true);
}

fn set_huge_pages(are_allowed: bool) {
    /// With this, the allocator gives back only whole huge pages.
    const KEPT_WHOLE: std::ffi::c_long = 2;
    if var_os("MIMALLOC_ALLOW_THP").is_some() {
        return;
    }
    option_set(mi_option_allow_thp, if are_allowed { KEPT_WHOLE } else { 0 });
    // It fails only on a system that has none.
    #[cfg(target_os = "linux")]
    rustix::thread::disable_transparent_huge_pages(!are_allowed).ok();
}
