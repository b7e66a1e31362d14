//! The keys that a signing record or a guard speaks for.
//!
//! A record has all votes by keys that were made beside it, or that were there while it was known to hold
//! the seat. Any other key is *strange*: it may have taken a vacant seat, and signed, on another machine.

use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use fs_err::OpenOptions;
use fs_err::os::unix::fs::OpenOptionsExt;
use keyturn_crypto::Hash;
use rustix::fs::OFlags;

use crate::durable;

/// A fingerprint a line. A spoilt line only makes its key strange.
#[derive(Debug, Clone)]
pub struct KnownKeys(pub PathBuf);

impl KnownKeys {
    /// Those of the record in the directory `data`.
    pub fn beside(data: &Path) -> Self {
        Self(data.join("signing.keys"))
    }

    /// A list that is missing or cannot be read has no keys.
    pub fn read(&self) -> Vec<Hash> {
        let bytes = fs_err::read(&self.0).unwrap_or_default();
        String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).collect()
    }

    /// Those of the `held` keys that the list lacks.
    pub fn strange(&self, held: impl IntoIterator<Item = Hash>) -> Vec<Hash> {
        let known = self.read();
        held.into_iter().filter(|key| !known.contains(key)).collect()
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
