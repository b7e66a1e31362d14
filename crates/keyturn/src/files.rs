//! Small files, with errors that name the file and carry the command line's codes.

use std::io;
use std::path::Path;

use anyhow::Context;
use keyturn_chain::{Format, Genesis, Header, ProofFile};
use keyturn_crypto::Hash;
use keyturn_files::files;
pub use keyturn_files::files::directory_of;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::destination::Destination;
use crate::failure::{BAD_INPUT, Result, WithCode};

/// A UTF-8 file's text, without a byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    files::read_text(path).code(BAD_INPUT)
}

/// Reads a receipt or another proof. It is not verified yet.
pub fn read_proof(path: &Path) -> Result<ProofFile> {
    let proof = ProofFile::from_bytes(&files::read(path).code(BAD_INPUT)?);
    proof.with_context(|| path.display().to_string()).code(BAD_INPUT)
}

/// Writes a block's header alone, as a proof for whoever takes that block as a checkpoint.
pub fn write_block(path: &Path, network: Hash, header: Header) -> Result<()> {
    Destination::new(path)?.write(&ProofFile::of_checkpoint(network, header).to_bytes())
}

/// Reads a JSON file. `kind` completes "it is not ...", as in "a genesis file".
pub fn read_json<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    files::read_json(path, kind).code(BAD_INPUT)
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    format: Format,
    #[serde(flatten)]
    content: T,
}

/// Reads a [`versioned`] file. Another version is named before any field is misread.
pub fn read_versioned<T: DeserializeOwned>(path: &Path, kind: &str) -> Result<T> {
    let file: Versioned<serde_json::Value> = read_json(path, kind)?;
    let other = || format!("{} is not {kind}", path.display());
    T::deserialize(&file.content).with_context(other).code(BAD_INPUT)
}

/// A JSON object with the field `format` before its own.
pub fn versioned(content: impl Serialize) -> impl Serialize {
    Versioned { format: Format, content }
}

/// Reads and checks a genesis file.
pub fn read_genesis(path: &Path) -> Result<Genesis> {
    files::read_genesis(path).code(BAD_INPUT)
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    written(path, files::write_json(path, value))
}

/// Writes a file so that a crash leaves the old contents or the new ones.
pub fn replace(path: &Path, bytes: &[u8]) -> Result<()> {
    written(path, files::replace(path, bytes))
}

/// Writes a new file that only its owner can read. It never replaces one.
pub fn create_private(path: &Path, bytes: &[u8]) -> Result<()> {
    written(path, files::create_private(path, bytes))
}

fn written(path: &Path, result: io::Result<()>) -> Result<()> {
    result.with_context(|| format!("cannot write {}", path.display()))
}
