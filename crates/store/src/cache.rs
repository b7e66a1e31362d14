//! Hints to the system's cache of files. None changes what is read, so a failure is ignored.

pub(crate) use system::{evict, read_ahead};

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
        fadvise(file.file(), bytes.start, NonZeroU64::new(bytes.end - bytes.start), advice).ok();
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn read_ahead(_: &fs_err::File, _: std::ops::Range<u64>) {}

    pub fn evict(_: &fs_err::File, _: std::ops::Range<u64>) {}
}
