//! The files by which a node or an operator finds a signer, and each proves itself to the other.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};
use keyturn_files::{FileError, files};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// Names the file that commands use in place of a home's own credential.
pub const OPERATOR_CREDENTIAL_VARIABLE: &str = "KEYTURN_SIGNER_CREDENTIAL";

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Obtains votes, answers, link proofs, announcements of its address, and readiness.
    Node,
    /// Makes and erases keys, and obtains control messages and descriptors.
    Operator,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    /// The signer's `HOST:PORT`.
    pub address: String,
    pub role: Role,
    #[serde(with = "hex")]
    pub(crate) secret: [u8; 32],
}

impl Role {
    /// Its credential's file in a signer's directory.
    pub fn file_in(self, dir: &Path) -> PathBuf {
        dir.join(match self {
            Self::Node => "node.json",
            Self::Operator => "operator.json",
        })
    }
}

impl Credential {
    /// The file whose presence says that the keys of `home` are in a signer.
    pub fn file_in_home(home: &Path) -> PathBuf {
        home.join("signer.json")
    }

    /// The credential of `home`, if its keys are in a signer.
    pub fn of_home(home: &Path) -> Result<Option<Self>, FileError> {
        let path = Self::file_in_home(home);
        path.symlink_metadata().is_ok().then(|| Self::read(&path)).transpose()
    }

    /// Stands for the signer of `home`, if its keys are in one.
    pub fn signer_of(home: &Path) -> Result<Option<Hash>, FileError> {
        Ok(Self::of_home(home)?.map(|credential| credential.fingerprint()))
    }

    pub fn read(path: &Path) -> Result<Self, FileError> {
        keyturn_files::read_private_json(path, "a signer's credential")
    }

    /// Tells its signer from others, and gives nothing of the secret away.
    pub fn fingerprint(&self) -> Hash {
        Hash::of(Domain::new("keyturn/1/signer-credential"), &self.secret)
    }

    pub(crate) fn create(dir: &Path, role: Role, address: &str) -> Result<()> {
        let (address, path) = (address.to_owned(), role.file_in(dir));
        let text = Zeroizing::new(serde_json::to_vec_pretty(&Self {
            address,
            role,
            secret: rand::random(),
        })?);
        files::create_private(&path, &text).with_context(|| path.display().to_string())
    }
}
