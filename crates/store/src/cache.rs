//! Hints to the system's page cache. None changes what is read, so its failure is ignored.
//!
//! A page that a virtual machine has not used lately can cost ten times as much as one that it has.
//! So large files are evicted as they are written, and the next write takes the same pages.

pub(crate) use system::{evict, read_ahead};

pub(crate) fn evict_file(path: &std::path::Path) {
    if let Ok(file) = fs_err::File::open(path) {
        evict(&file, 0..file.metadata().map_or(0, |it| it.len()));
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::num::NonZeroU64;
    use std::ops::Range;

    use fs_err::File;
    use rustix::fs::{Advice, fadvise};

    pub fn read_ahead(file: &File, bytes: Range<u64>) {
        advise(file, bytes, Advice::WillNeed);
    }

    pub fn evict(file: &File, bytes: Range<u64>) {
        advise(file, bytes, Advice::DontNeed);
    }

    fn advise(file: &File, bytes: Range<u64>, advice: Advice) {
        // No length would mean the whole file.
        if let Some(len) = NonZeroU64::new(bytes.end - bytes.start) {
            fadvise(file.file(), bytes.start, Some(len), advice).ok();
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn read_ahead(_: &fs_err::File, _: std::ops::Range<u64>) {}

    pub fn evict(_: &fs_err::File, _: std::ops::Range<u64>) {}
}
