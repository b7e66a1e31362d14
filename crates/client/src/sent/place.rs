//! Where an account's record lies, and what becomes of its damaged files.
//!
//! Nodes may prune, so a record can be the last copy of the account's orders. No file of it is
//! removed or replaced, except by one that holds all that it did (journal/bug-record-deleted.md).

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use keyturn_crypto::Hash;
use keyturn_files::files;

use super::cache;

/// Names the network whose record lies in the directory itself.
const OWNER: &str = "network";

/// The directory of the record for `network`. The first network that a wallet pays on has `top`
/// itself, and each other one a directory in it.
pub(super) fn of_network(top: &Path, network: Hash) -> io::Result<PathBuf> {
    let own = top.join(network.to_string());
    if own.try_exists()? {
        return Ok(own);
    }
    let (listed, named) = (cache::network_in(top)?, read_if_present(&top.join(OWNER))?);
    let name = |network: Hash| format!("{network}\n").into_bytes();
    let owner = match (listed.map(name), named) {
        (Some(owner), Some(_)) | (None, Some(owner)) => owner,
        (Some(owner), None) => {
            // The manifest says the same, so a read-only wallet can do without it.
            let _ = claim(top, &owner);
            owner
        }
        (None, None) => claim(top, &name(network))?,
    };
    Ok(if owner == name(network) { top.to_owned() } else { own })
}

/// Returns the owner, which is another if that came first.
fn claim(top: &Path, owner: &[u8]) -> io::Result<Vec<u8>> {
    files::create_directory(top, 0o700)?;
    match files::create_private(&top.join(OWNER), owner) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => fs::read(top.join(OWNER)),
        created => created.map(|()| owner.to_vec()),
    }
}

/// Only a file that is not there counts as absent.
pub(super) fn read_if_present(path: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// Moves `paths` into a new directory in `dir`, which nothing reads or removes.
pub(super) fn set_aside(dir: &Path, paths: &[PathBuf]) -> io::Result<()> {
    if paths.is_empty() {
        return Ok(());
    }
    let aside = dir.join(format!("damaged-{:016x}", rand::random::<u64>()));
    files::create_directory(&aside, 0o700)?;
    for path in paths {
        fs::rename(path, aside.join(path.file_name().expect("it is a file's path")))?;
    }
    File::open(aside)?.sync_all()
}
