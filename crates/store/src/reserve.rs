//! Room on a disk that is kept for a start, which has to make new files.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::File;
use rustix::fs::{FallocateFlags, fallocate, statvfs};

const MOST_BYTES: u64 = 4 << 20;
/// The file has only this. Its room lies beyond its end, so no backup copies that.
const NOTE: &[u8] = b"This file keeps room for a start on a full disk.\n";

/// The room is free for as long as this lives. A failure costs only the room, so none is reported.
#[derive(Debug)]
pub struct Reserve(PathBuf);

impl Reserve {
    /// The caller must be the only process that writes in `dir`.
    pub fn lend(dir: &Path) -> Self {
        let path = dir.join("reserve");
        fs_err::remove_file(&path).ok();
        Self(path)
    }

    /// It leaves half of what is free, since the new files have yet to grow.
    fn keep(&self) -> io::Result<()> {
        let mut file = File::create_new(&self.0)?;
        file.write_all(NOTE)?;
        let system = statvfs(&self.0)?;
        let bytes = MOST_BYTES.min(system.f_bavail.saturating_mul(system.f_frsize) / 2);
        Ok(fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes)?)
    }
}

impl Drop for Reserve {
    fn drop(&mut self) {
        self.keep().ok();
    }
}
