//! The keys that a signing record or a guard speaks for.
//!
//! A record has all votes by keys that were made beside it, or that were there while it voted. Any
//! other key is *strange*: it may have taken the seat, and signed, on another machine.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::OpenOptions;
use keyturn_crypto::Hash;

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

    /// `None` until the list has [begun](Self::vouch_for). No key is strange before that.
    pub fn read(&self) -> io::Result<Option<Vec<Hash>>> {
        let parse =
            |bytes: Vec<u8>| String::from_utf8_lossy(&bytes).lines().flat_map(str::parse).collect();
        Ok(durable::if_present(fs_err::read(&self.0))?.map(parse))
    }

    /// Those of the `held` keys that are strange.
    pub fn strange(&self, held: &[Hash]) -> io::Result<Vec<Hash>> {
        let Some(known) = self.read()? else { return Ok(Vec::new()) };
        Ok(held.iter().copied().filter(|key| !known.contains(key)).collect())
    }

    /// The record votes beside the `held` keys.
    pub fn vouch_for(&self, held: &[Hash]) -> io::Result<()> {
        if self.0.exists() {
            return self.strange(held)?.into_iter().try_for_each(|key| self.add(key));
        }
        let lines = String::from_iter(held.iter().map(|key| format!("{key}\n")));
        durable::replace(&self.0, lines.as_bytes())
    }

    /// `key` was made just now.
    pub fn add(&self, key: Hash) -> io::Result<()> {
        let opened = OpenOptions::new().append(true).open(&self.0);
        let Some(mut file) = durable::if_present(opened)? else { return Ok(()) };
        // The last line may be torn.
        file.write_all(format!("\n{key}\n").as_bytes())?;
        file.sync_data()
    }
}
