//! What a directory is for. Wallets, homes and signers all keep their keys in `keys/`, so one that
//! served two purposes would use, and in the end erase, the keys of the other.

use std::fmt;
use std::path::Path;

use crate::{FileError, KeyDir};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Wallet,
    Home,
    Signer,
    Reader,
}

impl Purpose {
    pub const ALL: [Self; 4] = [Self::Wallet, Self::Home, Self::Signer, Self::Reader];

    /// Whether `dir` holds a file that only a directory of this purpose has.
    pub fn is_of(self, dir: &Path) -> bool {
        let marks: &[&str] = match self {
            Self::Wallet => &["account.json"],
            Self::Home => &["config.toml", "signer.json", "data/signing.record"],
            Self::Signer => &["signing.record", "signing.copy", "fingerprints.json", "served.json"],
            Self::Reader => &[crate::reader::READER_FILE],
        };
        marks.iter().any(|mark| dir.join(mark).symlink_metadata().is_ok())
    }

    /// Refuses a directory that serves another purpose.
    pub fn require_no_other(self, dir: &Path) -> Result<(), FileError> {
        match Self::ALL.into_iter().find(|other| *other != self && other.is_of(dir)) {
            Some(other) => Err(FileError::at(dir)(format!(
                "it is {other}, and cannot be {self} too; give each a directory of its own"
            ))),
            None => Ok(()),
        }
    }
}

/// Whether `dir` has key files, or names a token that has its keys.
pub fn holds_keys(dir: &Path) -> Result<bool, FileError> {
    let has_files = !KeyDir::new(dir.join("keys"), None).paths()?.is_empty();
    Ok(has_files || dir.join("token.json").symlink_metadata().is_ok())
}

/// Refuses a wallet. Earlier releases let one share a directory with a validator, and a key with it.
pub fn require_no_wallet(dir: &Path) -> Result<(), FileError> {
    let cause = "it is also a wallet, which may need these keys. Copy it to a directory for the \
                 wallet, and then remove account.json from this one";
    if Purpose::Wallet.is_of(dir) { Err(FileError::at(dir)(cause)) } else { Ok(()) }
}

impl fmt::Display for Purpose {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Wallet => "a wallet",
            Self::Home => "a node's home",
            Self::Signer => "a signer's directory",
            Self::Reader => "a reader's directory",
        })
    }
}
