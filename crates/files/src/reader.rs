//! The keys of a closed network's reader.

use std::path::{Path, PathBuf};

use keyturn_chain::{Format, Reader};
use keyturn_crypto::{Keys, SecretKey, Signer, Suite};
use serde::{Deserialize, Serialize};

use crate::{FileError, KeyDir, Purpose, files, holds_keys};

pub(crate) const READER_FILE: &str = "reader.json";

/// The public file `reader.json`: all that a proposal needs to list the reader.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReaderFile {
    kind: Kind,
    format: Format,
    pub name: String,
    pub keys: Keys,
}

#[derive(Debug, Serialize, Deserialize)]
enum Kind {
    #[serde(rename = "keyturn-reader")]
    Reader,
}

impl ReaderFile {
    /// Reads the file `path`, or the one in the directory `path`.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let path = if path.is_dir() { &path.join(READER_FILE) } else { path };
        files::read_json(path, "a reader's file")
    }

    /// The reader as a committee lists it.
    pub fn listed(&self) -> Reader {
        Reader { name: self.name.clone(), keys: self.keys.fingerprint() }
    }
}

/// A directory with `reader.json`, and the private keys in `keys/` under any passphrase of the environment.
#[derive(Debug, Clone)]
pub struct ReaderDir(PathBuf);

impl ReaderDir {
    pub fn new(dir: &Path) -> Self {
        Self(dir.to_owned())
    }

    pub fn file(&self) -> PathBuf {
        self.0.join(READER_FILE)
    }

    /// Makes a reader with new keys.
    pub fn create(&self, name: String, suite: Suite) -> Result<ReaderFile, FileError> {
        let secrets = suite.schemes().iter().map(|&scheme| SecretKey::generate(scheme));
        self.create_with(name, &Signer::new(secrets).expect("it has one key of each scheme"))
    }

    pub fn create_with(&self, name: String, signer: &Signer) -> Result<ReaderFile, FileError> {
        Purpose::Reader.require_no_other(&self.0)?;
        if self.file().exists() || holds_keys(&self.0)? {
            return Err(FileError::at(&self.0)("it already holds keys"));
        }
        let keys = self.keys()?;
        signer.secrets().iter().try_for_each(|secret| keys.add(secret.clone()).map(drop))?;
        let file = ReaderFile { kind: Kind::Reader, format: Format, name, keys: signer.keys() };
        files::create_json(&self.file(), &file).map_err(FileError::at(&self.file()))?;
        Ok(file)
    }

    pub fn signer(&self) -> Result<Signer, FileError> {
        let keys = ReaderFile::read(&self.file())?.keys;
        self.keys()?.keyring()?.signer(&keys).map_err(FileError::at(&self.0))
    }

    fn keys(&self) -> Result<KeyDir, FileError> {
        KeyDir::from_environment(self.0.join("keys"))
    }
}
