//! A node's directory: `config.toml`, `genesis.json`, `keys/`, and all else under `data/`.

mod config;
mod keys;
mod running;

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

pub use config::{AddressError, Config, PeerAddress, Retention};
pub use keys::{KeyDir, KeyFile, PASSPHRASE_FILE_VARIABLE, PASSPHRASE_VARIABLE};
use keyturn_chain::Genesis;

/// A file that cannot be used, and why.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct HomeError {
    pub path: PathBuf,
    pub cause: String,
}

impl HomeError {
    fn at<E: fmt::Display>(path: &Path) -> impl FnOnce(E) -> Self {
        move |cause| Self { path: path.to_owned(), cause: cause.to_string() }
    }
}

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
        toml::from_str(&read_text(&path)?).map_err(HomeError::at(&path))
    }

    pub fn write_config(&self, config: &Config) -> Result<(), HomeError> {
        let path = self.config_path();
        replace(&path, toml::to_string_pretty(config).map_err(HomeError::at(&path))?.as_bytes())
    }

    /// Reads and checks the genesis.
    pub fn genesis(&self) -> Result<Genesis, HomeError> {
        read_genesis(&self.genesis_path())
    }

    pub fn write_genesis(&self, genesis: &Genesis) -> Result<(), HomeError> {
        write_json(&self.genesis_path(), genesis)
    }
}

/// Reads and checks a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis, HomeError> {
    let genesis: Genesis = serde_json::from_str(&read_text(path)?).map_err(HomeError::at(path))?;
    genesis.check().map_err(HomeError::at(path))?;
    Ok(genesis)
}

/// Writes a public JSON file atomically.
pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<(), HomeError> {
    let json = serde_json::to_string_pretty(value).map_err(HomeError::at(path))?;
    replace(path, (json + "\n").as_bytes())
}

fn read_text(path: &Path) -> Result<String, HomeError> {
    fs::read_to_string(path).map_err(HomeError::at(path))
}

fn replace(path: &Path, bytes: &[u8]) -> Result<(), HomeError> {
    write_durably(path, bytes, 0o644, |draft| draft.persist(path)).map_err(HomeError::at(path))
}

/// Writes a draft beside `path` for `publish` to rename, so that nobody reads half a file.
fn write_durably(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    publish: impl FnOnce(tempfile::NamedTempFile) -> Result<fs::File, tempfile::PersistError>,
) -> io::Result<()> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::create_dir_all(dir)?;
    let permissions = fs::Permissions::from_mode(mode);
    let mut draft = tempfile::Builder::new().permissions(permissions).tempfile_in(dir)?;
    draft.as_file_mut().write_all(bytes)?;
    draft.as_file().sync_all()?;
    publish(draft)?;
    fs::File::open(dir)?.sync_all()
}
