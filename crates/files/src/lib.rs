//! Small files that are written durably, and directories of key files. A node's home and a client's
//! wallet are both made of these.

mod anchor;
mod checkpoint;
pub mod files;
mod key_files;
mod keys;
mod lock;
mod purpose;
mod reader;

use std::fmt;
use std::path::{Path, PathBuf};

pub use anchor::{AnchorError, AnchorFile};
pub use checkpoint::CheckpointFile;
pub use key_files::{KeyFiles, Stamp, stamp};
pub use keys::{
    KeyDir, KeyFile, PASSPHRASE_FILE_VARIABLE, PASSPHRASE_VARIABLE, has_other_name, parse_key_name,
    passphrase_from_environment, piped_passphrase, read_private, read_private_json,
};
pub use lock::DirectoryLock;
pub use purpose::{Purpose, holds_keys, require_no_wallet};
pub use reader::{ReaderDir, ReaderFile};

/// A file that cannot be used, and why.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: String,
}

impl FileError {
    /// Turns a cause into an error about `path`, as `map_err` wants it.
    pub fn at<E: fmt::Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |cause| Self { path: path.to_owned(), cause: cause.to_string() }
    }
}
