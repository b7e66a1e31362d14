//! Which token holds a directory's keys, and which of the token's keys those are.
//!
//! Signers and wallets may share a token, so a key's label names its owner:
//! `keyturn/OWNER/SCHEME.N`. Release 0.2 wrote `keyturn/SCHEME.N`, which names none.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keyturn_crypto::{Keys, Scheme, Suite};
use keyturn_files::{KeyFile, files};
use serde::{Deserialize, Serialize};

use super::Token;
use crate::KeyStore;

const LABEL_PREFIX: &str = "keyturn/";
const FORMAT: u32 = 2;

/// `token.json`, which says that a directory's keys are in a token.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenSettings {
    /// The vendor's library.
    pub module: PathBuf,
    pub label: String,
    /// A directory of release 0.2 has none until it makes a key.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub keys: Option<Ownership>,
}

/// Which of a token's keys a directory uses.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Ownership {
    format: u32,
    #[serde(with = "hex")]
    pub(crate) owner: [u8; 8],
    /// Whether the directory is from release 0.2, so that some keys with no owner are its own.
    uses_unowned: bool,
}

impl TokenSettings {
    /// The settings of a new directory, which owns no key yet.
    pub fn new(module: PathBuf, label: String) -> Self {
        let keys = Ownership { format: FORMAT, owner: rand::random(), uses_unowned: false };
        Self { module, label, keys: Some(keys) }
    }

    pub(crate) fn path(dir: &Path) -> PathBuf {
        dir.join("token.json")
    }

    /// The settings of `dir`, if its keys are in a token.
    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let path = Self::path(dir);
        if path.symlink_metadata().is_err() {
            return Ok(None);
        }
        let settings: Self = files::read_json(&path, "a token's settings")?;
        let format = settings.keys.map_or(FORMAT, |keys| keys.format);
        ensure!(format == FORMAT, "{}: this build does not know format {format}", path.display());
        Ok(Some(settings))
    }

    pub(crate) fn write(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        files::write_json(&path, self).with_context(|| path.display().to_string())
    }

    /// As [`Self::write`], but it never replaces the file, which alone says whose keys are whose.
    pub(crate) fn create(&self, dir: &Path) -> Result<()> {
        let path = Self::path(dir);
        files::create_json(&path, self).with_context(|| path.display().to_string())
    }

    /// Makes keys of `suite` in the token, and notes in `dir` that its keys are there.
    pub fn generate(&self, dir: &Path, suite: Suite) -> Result<Keys> {
        let token = Token::open(self, dir, None)?;
        let make = |&scheme| Ok(token.generate(scheme)?.secret.public().clone());
        let keys = Keys::new(suite.schemes().iter().map(make).collect::<Result<Vec<_>>>()?)?;
        self.create(dir).map(|()| keys)
    }
}

impl Ownership {
    /// For a directory of release 0.2.
    pub(crate) fn inherited(owner: [u8; 8]) -> Self {
        Self { format: FORMAT, owner, uses_unowned: true }
    }

    pub(super) fn label(&self, scheme: Scheme, number: u32) -> String {
        format!("{}{scheme}.{number}", self.prefix())
    }

    /// The scheme and number in `label`, if the directory uses that key.
    pub(super) fn parse(&self, label: &str) -> Option<(Scheme, u32)> {
        let unowned = || label.strip_prefix(LABEL_PREFIX).filter(|_| self.uses_unowned);
        keyturn_files::parse_key_name(label.strip_prefix(&self.prefix()).or_else(unowned)?)
    }

    fn prefix(&self) -> String {
        format!("{LABEL_PREFIX}{}/", hex::encode(self.owner))
    }
}

/// Whether `key` is certainly its store's own. One that release 0.2 put in a token may belong to
/// any signer or wallet that shares the token, so it signs, but is never erased or given a new use.
pub fn has_known_owner(key: &KeyFile) -> bool {
    let unowned = format!("{LABEL_PREFIX}{}.{}", key.secret.public().scheme, key.number);
    !key.path.to_string_lossy().ends_with(&unowned)
}
