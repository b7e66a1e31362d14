//! A wallet's record of the references that it has signed, each written before its signature leaves.
//! It shows signatures that the chain cannot: those that an offline wallet has given, and those
//! that are dated ahead (journal/bug-drafter-gets-a-paid-row-signed.md).
//!
//! The record is every run in one directory. No file lists them, so putting back an older copy of
//! any file only repeats items.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Reference};
use keyturn_crypto::Hash;
use keyturn_files::DirectoryLock;
use keyturn_files::{FileError, files};

use super::Wanted;
use super::run::{Growing, Item, Run, RunName};

/// A signature. Another for its reference is safe only if it takes effect above the height `after`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attempt {
    pub reference: Reference,
    pub after: Height,
}

impl Item for Attempt {
    const PER_PAGE: usize = 169;

    fn reference(&self) -> Reference {
        self.reference
    }
}

impl Growing for Attempt {
    /// The first number is the format's version.
    fn file_name(name: RunName) -> String {
        format!("1-{:016x}-{}.run", name.id, name.count)
    }
}

/// The references that one wallet has signed for one network.
#[derive(Debug, Clone)]
pub struct Signed {
    pub(super) dir: PathBuf,
}

impl Signed {
    pub fn new(dir: &Path, network: Hash) -> Self {
        Self { dir: dir.join(network.to_string()) }
    }

    /// Adds `references` durably. Returns false if the wallet is read-only.
    pub fn add(
        &self,
        references: impl IntoIterator<Item = Reference>,
        after: Height,
    ) -> Result<bool, FileError> {
        let new = Vec::from_iter(references.into_iter().map(|it| Attempt { reference: it, after }));
        if new.is_empty() {
            return Ok(true);
        }
        let failed = |error: io::Error| match error.kind() {
            io::ErrorKind::PermissionDenied | io::ErrorKind::ReadOnlyFilesystem => Ok(false),
            _ => Err(self.unusable(&error)),
        };
        let add = || {
            files::create_directory(&self.dir, 0o700)?;
            let (_lock, mut runs) = self.open()?;
            let merged = Run::add(&self.dir, &mut runs, new)?;
            merged.iter().try_for_each(|run| fs::remove_file(&run.path))
        };
        add().map(|()| true).or_else(failed)
    }

    /// Every attempt under one of `references`.
    pub fn attempts(
        &self,
        references: impl IntoIterator<Item = Reference>,
    ) -> Result<Vec<Attempt>, FileError> {
        let wanted = Wanted::new(references.into_iter().map(|reference| (reference, 0)));
        let mut found = Vec::new();
        let mut read = || {
            if !self.dir.try_exists()? {
                return Ok(());
            }
            let (_lock, runs) = self.open()?;
            runs.iter().try_for_each(|run| run.find(&wanted.sorted, &mut found))
        };
        read().map_err(|error| self.unusable(&error))?;
        Ok(found)
    }

    /// The runs from large to small, and a lock that keeps other processes from merging them.
    fn open(&self) -> io::Result<(DirectoryLock, Vec<Run<Attempt>>)> {
        let lock = DirectoryLock::lock(&self.dir)?;
        let mut runs = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let file = entry?.file_name().to_string_lossy().into_owned();
            let Some(stem) = file.strip_suffix(".run") else { continue };
            let parse = || {
                let (id, count) = stem.strip_prefix("1-")?.split_once('-')?;
                Some(RunName { id: u64::from_str_radix(id, 16).ok()?, count: count.parse().ok()? })
            };
            let unknown = || io::Error::other(format!("{file} is of a newer release; use that"));
            runs.push(Run::open(&self.dir, parse().ok_or_else(unknown)?)?);
        }
        runs.sort_by_key(|run| std::cmp::Reverse(run.name.count));
        Ok((lock, runs))
    }

    fn unusable(&self, error: &io::Error) -> FileError {
        let remedy = match error.kind() {
            io::ErrorKind::InvalidData => {
                ". Restore that file from a backup, or move it away. Without it, sign only with \
                 nodes named, which find the payments that it lists"
            }
            _ => "",
        };
        FileError::at(&self.dir)(format!(
            "cannot use the record of signed references: {error}{remedy}"
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reference(number: u64) -> Reference {
        Reference(*Hash::raw(&number.to_le_bytes()).0.first_chunk().unwrap())
    }

    fn earliest(signed: &Signed, number: u64) -> Option<u64> {
        signed.attempts([reference(number)]).unwrap().iter().map(|attempt| attempt.after.0).min()
    }

    #[test]
    fn writers_that_race_lose_no_attempt_and_leave_few_files() {
        let dir = tempfile::tempdir().unwrap();
        let signed = &Signed::new(dir.path(), Hash::default());
        std::thread::scope(|scope| {
            for height in 0..16 {
                let references = (height * 100..height * 100 + 101).map(reference);
                scope.spawn(move || assert!(signed.add(references, Height(height)).unwrap()));
            }
        });
        assert!((1..=1600).all(|number| earliest(signed, number) == Some((number - 1) / 100)));
        assert_eq!(signed.attempts([reference(500)]).unwrap().len(), 2);
        assert_eq!(earliest(signed, 1601), None);
        assert!(fs::read_dir(&signed.dir).unwrap().count() <= 5);
    }

    #[test]
    fn the_record_of_format_1_is_read_whole() {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/signed-references");
        let signed = Signed { dir };
        assert!((0..200).all(|number| earliest(&signed, number) == Some(7)));
    }
}
