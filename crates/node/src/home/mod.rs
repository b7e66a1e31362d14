//! A node's directory: `config.toml`, `genesis.json`, `keys/`, and all else under `data/`.

mod addresses;
mod checkpoint;
mod config;
mod equivocations;
mod link_keys;
mod retention;
mod running;
mod stop;

use std::path::{Path, PathBuf};

pub(crate) use checkpoint::CheckpointWriter;
pub use config::{Config, Retention};
use keyturn_chain::Genesis;
pub use keyturn_files::{
    FileError as HomeError, KeyDir, KeyFile, PASSPHRASE_FILE_VARIABLE, PASSPHRASE_VARIABLE, files,
};
use keyturn_serve::server::TlsAcceptor;
use keyturn_serve::tls::{Certificate, read_tls};
pub(crate) use link_keys::Warrantors;
pub use link_keys::{certified_keys, certify};

/// Names the files of a home. None of them holds a path, so a home may be moved or copied.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Home(PathBuf);

impl Home {
    /// Reads and creates nothing.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    pub fn config_path(&self) -> PathBuf {
        self.0.join("config.toml")
    }

    pub fn genesis_path(&self) -> PathBuf {
        self.0.join("genesis.json")
    }

    /// All that a node writes. It can be fetched again from peers.
    pub fn data_dir(&self) -> PathBuf {
        self.0.join("data")
    }

    /// The key files, under the passphrase that the environment gives, if any.
    pub fn keys(&self) -> Result<KeyDir, HomeError> {
        KeyDir::from_environment(self.0.join("keys"))
    }

    pub fn config(&self) -> Result<Config, HomeError> {
        let path = self.config_path();
        let text = files::read_text(&path)?;
        toml::from_str(&text).map_err(|error| HomeError::at(&path)(describe(&error, &text)))
    }

    pub fn write_config(&self, config: &Config) -> Result<(), HomeError> {
        let path = self.config_path();
        let text = toml::to_string_pretty(config).map_err(HomeError::at(&path))?;
        files::replace(&path, text.as_bytes()).map_err(HomeError::at(&path))
    }

    /// What its API speaks TLS with, if it does.
    pub(crate) fn tls(
        &self,
        config: &Config,
    ) -> anyhow::Result<Option<(Certificate, TlsAcceptor)>> {
        let (chain, key) = match (&config.tls_certificate, &config.tls_key) {
            (None, None) => return Ok(None),
            (Some(chain), Some(key)) => (self.0.join(chain), self.0.join(key)),
            _ => anyhow::bail!(
                "config.toml must have both `tls_certificate` and `tls_key`, or neither"
            ),
        };
        Ok(Some((Certificate::read(&chain)?, read_tls(&chain, &key, None)?)))
    }

    /// Reads and checks the genesis.
    pub fn genesis(&self) -> Result<Genesis, HomeError> {
        files::read_genesis(&self.genesis_path())
    }

    pub fn write_genesis(&self, genesis: &Genesis) -> Result<(), HomeError> {
        let path = self.genesis_path();
        files::write_json(&path, genesis).map_err(HomeError::at(&path))
    }
}

/// The parser's own text quotes the line, and its message may quote a value. Either may be a URL
/// with a password.
fn describe(error: &toml::de::Error, text: &str) -> String {
    let mut message = error.message().to_owned();
    if let (Some(start), Some(end)) = (message.find(['"', '`', '\'']), message.rfind('@')) {
        message.replace_range(end.min(start + 1)..end, "…");
    }
    match error.span().and_then(|span| text.get(..span.start)) {
        Some(before) => format!("line {}: {message}", before.split('\n').count()),
        None => message,
    }
}
