//! A test of whether the disk still takes writes.

use std::io;
use std::path::Path;

use fs_err::File;
use fs_err::os::unix::fs::FileExt;

use crate::durable;

/// A file with no name. It stays open, so a shortage of file descriptors cannot fail a test.
#[derive(Debug)]
pub struct DiskProbe(File);

impl DiskProbe {
    /// The data directory `data` must exist.
    pub fn new(data: &Path) -> io::Result<Self> {
        let path = data.join("probe").with_extension(durable::DRAFT);
        let file = File::create(&path)?;
        durable::discard(&path);
        Ok(Self(file))
    }

    /// Writes a byte and syncs it.
    pub fn test(&self) -> io::Result<()> {
        self.0.write_all_at(&[0], 0)?;
        self.0.sync_data()
    }
}
