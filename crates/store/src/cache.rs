//! Keeps large files out of the system's cache. No hint changes what is read, so its failure is ignored.
//!
//! A page that a virtual machine has not used lately can cost ten times as much as one that it has.
//! So large files are evicted as they are written, and the next write takes the same pages.

use std::io;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;
pub(crate) use system::{evict, read_ahead};

use crate::durable::MAX_UNSYNCED_BYTES;
use crate::frame::Head;

/// Writes that go around the cache are aligned to this, in memory and in the file.
const PAGE_BYTES: usize = 4096;

/// Writes and syncs `bytes` at `offset`, in rising order and a little at a time. Whole pages go
/// straight to the disk where the file system can, since the cache would need a fresh page and a
/// copy for each.
pub(crate) fn write_around(file: &File, mut bytes: Vec<u8>, offset: u64) -> io::Result<()> {
    let len = bytes.len();
    // A frame's head is never split between two writes.
    let start =
        ((offset + Head::BYTES as u64).next_multiple_of(PAGE_BYTES as u64) - offset) as usize;
    let start = start.min(len);
    bytes.resize(len + PAGE_BYTES, 0);
    let shift = bytes[start..].as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    bytes.copy_within(..len, shift);
    let (first, rest) = bytes[shift..][..len].split_at(start);
    let (pages, last) = rest.split_at(rest.len() / PAGE_BYTES * PAGE_BYTES);
    file.write_all_at(first, offset)?;
    let (direct, mut at) = (system::open_direct(file), offset + start as u64);
    for (index, step) in pages.chunks(MAX_UNSYNCED_BYTES as usize).enumerate() {
        if index > 0 {
            file.sync_data()?;
        }
        match direct.as_ref().unwrap_or(file).write_all_at(step, at) {
            // The disk's blocks are larger than a page.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                file.write_all_at(step, at)?
            }
            written => written?,
        }
        at += step.len() as u64;
    }
    file.write_all_at(last, at)?;
    file.sync_data()
}

pub(crate) fn evict_file(path: &std::path::Path) {
    if let Ok(file) = fs_err::File::open(path) {
        evict(&file, 0..file.metadata().map_or(0, |it| it.len()));
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::num::NonZeroU64;
    use std::ops::Range;

    use fs_err::os::unix::fs::OpenOptionsExt;
    use fs_err::{File, OpenOptions};
    use rustix::fs::{Advice, OFlags, fadvise};

    /// `None` if the file system has no direct writes.
    pub fn open_direct(file: &File) -> Option<File> {
        let direct = OFlags::DIRECT.bits().cast_signed();
        OpenOptions::new().write(true).custom_flags(direct).open(file.path()).ok()
    }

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
    pub fn open_direct(_: &fs_err::File) -> Option<fs_err::File> {
        None
    }

    pub fn read_ahead(_: &fs_err::File, _: std::ops::Range<u64>) {}

    pub fn evict(_: &fs_err::File, _: std::ops::Range<u64>) {}
}
