//! Reading and writing small files, with errors that name the file.

use std::fs::{self, File, Permissions};
use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, ensure};
use keyturn_chain::{FORMAT_VERSION, Genesis, ProofFile, Rejection};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::failure::{BAD_INPUT, Result, WithCode};

/// The longest file that a command reads whole.
const MAX_BYTES: u64 = 1 << 30;

fn read(path: &Path) -> Result<Vec<u8>> {
    let read = || -> Result<Vec<u8>> {
        let (file, mut bytes) = (File::open(path)?, Vec::new());
        // A pipe or a device has no length until it is read.
        let fits = file.metadata()?.len() <= MAX_BYTES
            && file.take(MAX_BYTES + 1).read_to_end(&mut bytes)? as u64 <= MAX_BYTES;
        ensure!(fits, "it is longer than 1 GiB");
        Ok(bytes)
    };
    read().with_context(|| format!("cannot read {}", path.display())).code(BAD_INPUT)
}

/// A UTF-8 file's text, without a byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let not_text = || format!("{} is not UTF-8 text; save it as UTF-8", path.display());
    let text = String::from_utf8(read(path)?).with_context(not_text).code(BAD_INPUT)?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}

/// Reads a receipt or another proof. It is not verified yet.
pub fn read_proof(path: &Path) -> Result<ProofFile> {
    let proof = ProofFile::from_bytes(&read(path)?);
    proof.with_context(|| path.display().to_string()).code(BAD_INPUT)
}

/// Reads a JSON file. `kind` completes "FILE is not ...", as in "a genesis file".
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let value = serde_json::from_str(&read_text(path)?);
    value.with_context(|| format!("{} is not {kind}", path.display())).code(BAD_INPUT)
}

/// Reads and checks a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    let genesis: Genesis = read_json(path, "a genesis file")?;
    genesis.check().with_context(|| path.display().to_string()).code(BAD_INPUT)?;
    Ok(genesis)
}

/// Refuses the file `path` unless this build reads its `format`.
pub fn check_format(path: &Path, format: u16) -> Result<()> {
    let known = (format == FORMAT_VERSION).then_some(()).ok_or(Rejection::UnknownFormat(format));
    known.with_context(|| path.display().to_string()).code(BAD_INPUT)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Writes a file so that a crash leaves the old contents or the new ones.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    write_durably(path, bytes, 0o644, |file| file.persist(path))
}

/// Writes a new file that only its owner can read. It never replaces one.
pub fn create_private(path: &Path, bytes: &[u8]) -> Result<()> {
    write_durably(path, bytes, 0o600, |file| file.persist_noclobber(path))
}

fn write_durably(
    path: &Path,
    bytes: &[u8],
    mode: u32,
    persist: impl FnOnce(tempfile::NamedTempFile) -> Result<File, tempfile::PersistError>,
) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let directory = directory_of(path);
        fs::create_dir_all(directory)?;
        let mut builder = tempfile::Builder::new();
        let mut file = builder.permissions(Permissions::from_mode(mode)).tempfile_in(directory)?;
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        persist(file)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// The directory that holds the file `path`.
pub fn directory_of(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}
