//! Reads and writes small files, for nodes and commands alike.

use std::fs::{self, File, Permissions};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use keyturn_chain::Genesis;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::{NamedTempFile, PersistError};

use super::FileError;

/// The longest file that is read whole.
const MAX_BYTES: u64 = 1 << 30;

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
    replace(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Writes a file so that a crash leaves the old contents or the new ones.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_durably(path, bytes, 0o644, |draft| draft.persist(path))
}

/// Writes a new file that only its owner can read. It never replaces one.
pub fn create_private(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_durably(path, bytes, 0o600, |draft| draft.persist_noclobber(path))
}

fn write_durably(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    publish: impl FnOnce(NamedTempFile) -> Result<File, PersistError>,
) -> io::Result<()> {
    let directory = directory_of(path);
    fs::create_dir_all(directory)?;
    let mut builder = tempfile::Builder::new();
    let mut draft = builder.permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
    draft.as_file_mut().write_all(bytes)?;
    draft.as_file().sync_all()?;
    publish(draft)?;
    File::open(directory)?.sync_all()
}

/// The directory that holds the file `path`.
pub fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
