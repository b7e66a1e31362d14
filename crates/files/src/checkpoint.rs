//! The checkpoint that lies beside a genesis file, and is trusted as that file is.

use std::path::{Path, PathBuf};

use keyturn_chain::{Header, ProofFile};
use keyturn_crypto::Hash;

use crate::{FileError, files};

/// `genesis.checkpoint` beside `genesis.json`, in the form that `keyturn checkpoint take` writes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckpointFile {
    path: PathBuf,
    network: Hash,
}

impl CheckpointFile {
    /// `network` is the hash of the genesis in `genesis_file`. This reads and creates nothing.
    pub fn beside(genesis_file: &Path, network: Hash) -> Self {
        Self { path: genesis_file.with_extension("checkpoint"), network }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A link that leads nowhere counts too, so that it fails to be read.
    pub fn exists(&self) -> bool {
        self.path.symlink_metadata().is_ok()
    }

    /// The checkpoint's header. An unusable file is an error, since passing over it would mean
    /// trusting the keys of genesis again.
    pub fn read(&self) -> Result<Option<Header>, FileError> {
        if !self.exists() {
            return Ok(None);
        }
        let unusable = |cause: String| {
            FileError::at(&self.path)(format!(
                "{cause}. Put back a good copy, from a source that you trust"
            ))
        };
        let file = ProofFile::from_bytes(&files::read(&self.path)?);
        let file = file.map_err(|cause| unusable(cause.to_string()))?;
        if file.network != self.network {
            return Err(unusable("it is of another network than the genesis beside it".to_owned()));
        }
        Ok(Some(file.subject.header().clone()))
    }

    pub fn write(&self, header: Header) -> Result<(), FileError> {
        let bytes = ProofFile::of_checkpoint(self.network, header).to_bytes();
        files::replace(&self.path, &bytes).map_err(FileError::at(&self.path))
    }
}
