//! The copies of one account's files on one network.
//!
//! Each is named `SECONDS-HASH`: when it was sent or drafted, and the hash of its bytes. A copy from
//! the statement ends in `.HEIGHT` if the statement has been read without a gap up to that height.
//! None is ever renamed or removed, since other runs may be reading it.

use std::cmp::Reverse;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use keyturn_chain::Height;
use keyturn_crypto::Hash;
use keyturn_files::{FileError, files};

use super::compare::Earlier;
use crate::Result;

/// The wallet's directory and this machine's. Each gets every copy, if it can be written.
pub struct Copies(pub Vec<PathBuf>);

pub struct Stored {
    path: PathBuf,
    pub seconds: u64,
    pub hash: Hash,
    pub read_through: Option<Height>,
}

/// A copy's bytes: files, each with the seconds by which it is older than the copy.
pub fn encode(files: &[(u64, Earlier)]) -> Vec<u8> {
    borsh::to_vec(files).expect("memory takes any bytes")
}

impl Copies {
    /// Each copy once, under its newest name.
    pub fn list(&self) -> Result<Vec<Stored>> {
        let each = self.0.iter().map(|dir| list(dir).map_err(FileError::at(dir)));
        let all: Vec<_> = each.flatten_ok().try_collect()?;
        let newest_first =
            all.into_iter().sorted_by_key(|it| Reverse((it.seconds, it.read_through)));
        Ok(newest_first.unique_by(|it| it.hash).collect())
    }

    /// Fails unless a directory has taken the copy. Each first gets those of the other, since a height
    /// speaks for all the copies, and a wallet can move to another machine.
    pub fn add(&self, seconds: u64, read_through: Option<Height>, bytes: &[u8]) -> io::Result<()> {
        let ending = read_through.map(|height| format!(".{}", height.0)).unwrap_or_default();
        let (stored, hash) = (self.list().map_err(io::Error::other)?, Hash::raw(bytes));
        let add = |dir: &PathBuf| {
            files::create_directory(dir, 0o700)?;
            for copy in &stored {
                let path = dir.join(copy.path.file_name().expect("it was listed by its name"));
                if !path.exists() {
                    files::replace(&path, &fs::read(&copy.path)?)?;
                }
            }
            let path = dir.join(format!("{seconds}-{hash}{ending}"));
            match stored.iter().find(|it| it.hash == hash) {
                Some(same) if fs::hard_link(&same.path, &path).is_ok() => Ok(()),
                _ => files::replace(&path, bytes),
            }
        };
        self.0
            .iter()
            .map(add)
            .fold(Err(io::Error::other("there is no state directory")), Result::or)
    }
}

fn list(dir: &Path) -> io::Result<Vec<Stored>> {
    let stored = |entry: fs::DirEntry| {
        let path = entry.path();
        let (seconds, hash) = path.file_stem()?.to_str()?.split_once('-')?;
        let read_through = match path.extension() {
            Some(height) => Some(Height(height.to_str()?.parse().ok()?)),
            None => None,
        };
        Some(Stored {
            seconds: seconds.parse().ok()?,
            hash: hash.parse().ok()?,
            read_through,
            path,
        })
    };
    match fs::read_dir(dir) {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(Vec::new())
        }
        // As with a state directory in another user's home.
        Err(it) if it.kind() == ErrorKind::PermissionDenied && !dir.exists() => Ok(Vec::new()),
        entries => entries?.filter_map_ok(stored).collect(),
    }
}

impl Stored {
    /// Its files, each with its time in seconds.
    pub fn read(&self) -> Result<Vec<(u64, Earlier)>> {
        let bytes = files::read(&self.path)?;
        let files: Option<Vec<(u64, Earlier)>> =
            borsh::from_slice(&bytes).ok().filter(|_| Hash::raw(&bytes) == self.hash);
        let damaged = "this copy of a paid file is damaged. Restore it from a backup, or check your \
                       file against your own books and remove the copy";
        let files = files.ok_or_else(|| FileError::at(&self.path)(damaged))?;
        Ok(files.into_iter().map(|(age, file)| (self.seconds.saturating_sub(age), file)).collect())
    }
}
