//! Reads and writes small files, for nodes and commands alike.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use keyturn_chain::Genesis;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, PersistError};

use super::FileError;

/// The longest file that is read whole.
pub const MAX_BYTES: u64 = 1 << 30;

pub fn read(path: &Path) -> Result<Vec<u8>, FileError> {
    let read = || {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        // With room for all of it, no copy of a key is left behind in a smaller buffer.
        let mut bytes = Vec::with_capacity(length.min(1 << 20) as usize + 1);
        // A pipe or a device has no length until it is read.
        let fits = length <= MAX_BYTES
            && file.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 <= MAX_BYTES;
        if fits { Ok(bytes) } else { Err(io::Error::other("it is longer than 1 GiB")) }
    };
    read().map_err(|error| FileError::at(path)(format!("cannot read it: {error}")))
}

/// A UTF-8 file's text, without a byte order mark.
pub fn read_text(path: &Path) -> Result<String, FileError> {
    let not_text = |_| FileError::at(path)("it is not UTF-8 text; save it as UTF-8");
    let mut text = String::from_utf8(read(path)?).map_err(not_text)?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Reads a JSON file. `kind` completes "it is not ...", as in "a genesis file".
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T, FileError> {
    let value = serde_json::from_str(&read_text(path)?);
    value.map_err(|error| FileError::at(path)(format!("it is not {kind}: {error}")))
}

/// Reads and checks a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    let genesis: Genesis = read_json(path, "a genesis file")?;
    genesis.check().map_err(FileError::at(path))?;
    Ok(genesis)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    replace(path, json_of(value)?.as_bytes())
}

/// As [`write_json`], but a file of the same length is written in place, which takes no room. A crash
/// can then leave a mix of the old bytes and the new.
pub fn overwrite_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let json = json_of(value)?;
    match File::options().write(true).open(path) {
        Ok(mut file) if file.metadata()?.len() == json.len() as u64 => {
            file.write_all(json.as_bytes()).and_then(|()| file.sync_data())
        }
        _ => replace(path, json.as_bytes()),
    }
}

/// As [`write_json`], but it never replaces a file.
pub fn create_json(path: &Path, value: &impl Serialize) -> io::Result<()> {
    let mut replacement = Replacement::new(path)?;
    replacement.write_all(json_of(value)?.as_bytes())?;
    replacement.publish_by(NamedTempFile::persist_noclobber)
}

fn json_of(value: &impl Serialize) -> io::Result<String> {
    Ok(serde_json::to_string_pretty(value)? + "\n")
}

/// Writes a file so that a crash leaves the old contents or the new ones.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut replacement = Replacement::new(path)?;
    replacement.write_all(bytes)?;
    replacement.publish()
}

/// Writes a new file that only its owner can read. It never replaces one.
pub fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut replacement = Replacement::with_mode(path, 0o600)?;
    replacement.write_all(bytes)?;
    replacement.publish_by(NamedTempFile::persist_noclobber)
}

/// As [`replace`], for a file that only its owner can read.
pub fn replace_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut replacement = Replacement::with_mode(path, 0o600)?;
    replacement.write_all(bytes)?;
    replacement.publish()
}

/// A file that is written in parts and then takes a path's place at once. If it is dropped first,
/// the path stays as it was.
#[derive(Debug)]
pub struct Replacement {
    path: PathBuf,
    file: NamedTempFile,
}

impl Replacement {
    pub fn new(path: &Path) -> io::Result<Self> {
        Self::with_mode(path, 0o644)
    }

    fn with_mode(path: &Path, mode: u32) -> io::Result<Self> {
        let directory = directory_of(path);
        create_directory(directory, 0o777)?;
        let mut builder = tempfile::Builder::new();
        let file = builder.permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        Ok(Self { path: path.to_owned(), file })
    }

    /// Puts it in place, durably.
    pub fn publish(self) -> io::Result<()> {
        self.publish_by(NamedTempFile::persist)
    }

    fn publish_by(
        self,
        rename: impl FnOnce(NamedTempFile, PathBuf) -> Result<File, PersistError>,
    ) -> io::Result<()> {
        self.file.as_file().sync_all()?;
        rename(self.file, self.path.clone())?;
        File::open(directory_of(&self.path))?.sync_all()
    }
}

impl Write for Replacement {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.as_file_mut().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

/// Makes a directory and any that are missing above it. A new directory survives a loss of power
/// only once its parent is synced.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    if path.is_dir() {
        return Ok(());
    }
    let parent = directory_of(path);
    if parent != path {
        create_directory(parent, mode)?;
    }
    fs::DirBuilder::new().recursive(true).mode(mode).create(path)?;
    File::open(parent)?.sync_all()
}

/// When a file was made, in nanoseconds since 1970, if its file system knows. One that does not may
/// give zero, as Btrfs of older kernels does after a power cut.
pub fn birth_ns(file: &fs::Metadata) -> Option<u128> {
    let since = file.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    (!since.is_zero()).then_some(since.as_nanos())
}

/// The directory that holds the file `path`.
pub fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
