//! The keys that a signing record or a guard speaks for.
//!
//! A record has all votes by keys that were made beside it, or that were there while it was known to hold
//! the seat. Any other key is *strange*: it may have taken the seat, and signed, on another machine.

use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use fs_err::OpenOptions;
use fs_err::os::unix::fs::OpenOptionsExt;
use keyturn_crypto::Hash;
use rustix::fs::OFlags;

use crate::durable;

/// A fingerprint a line. A node and its operator's commands both append, and a spoilt line only
/// makes its key strange.
#[derive(Debug, Clone)]
pub struct KnownKeys(pub PathBuf);

impl KnownKeys {
    /// Those of the record in the directory `data`.
    pub fn beside(data: &Path) -> Self {
        Self(data.join("signing.keys"))
    }

    /// Earlier releases kept no list.
    pub fn read(&self) -> io::Result<Vec<Hash>> {
        let parse =
            |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).collect();
        Ok(durable::if_present(fs_err::read(&self.0))?.map(parse).unwrap_or_default())
    }

    pub fn add(&self, keys: &[Hash]) -> io::Result<()> {
        let mut file = OpenOptions::new()
            .append(true)
            .create(true)
            .custom_flags(OFlags::NOFOLLOW.bits() as i32)
            .open(&self.0)?;
        if let Some(data) = self.0.parent().map(Path::metadata).transpose()? {
            // Only root may do so, and only a file of root's would shut the node out.
            let _ = fchown(&file, Some(data.uid()), Some(data.gid()));
        }
        // The last line may be torn.
        file.write_all(String::from_iter(keys.iter().map(|key| format!("\n{key}\n"))).as_bytes())?;
        file.sync_data()?;
        durable::sync_name(&self.0)
    }
}
