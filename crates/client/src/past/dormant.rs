//! Reads the directory `signed` of earlier releases. Those before 0.3 signed drafts that were dated
//! ahead, which no search of the chain finds (journal/bugs/drafter-gets-a-paid-row-signed.md).

use std::path::{Path, PathBuf};
use std::{fs, io};

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Reference};
use keyturn_crypto::Hash;
use keyturn_files::FileError;

use super::Wanted;
use super::run::{Item, Run, RunName};
use crate::{Error, Light, Result};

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

/// The references that earlier releases have signed with one wallet for one network.
#[derive(Debug, Clone)]
pub struct Signed {
    dir: PathBuf,
}

impl Signed {
    pub fn new(dir: &Path, network: Hash) -> Self {
        Self { dir: dir.join(network.to_string()) }
    }

    /// Every attempt under one of `references`.
    pub fn attempts(
        &self,
        references: impl IntoIterator<Item = Reference>,
    ) -> Result<Vec<Attempt>, FileError> {
        let read = || {
            let (runs, mut found) = (self.runs()?, Vec::new());
            if !runs.is_empty() {
                let wanted = Wanted::new(references.into_iter().map(|reference| (reference, 0)));
                runs.iter().try_for_each(|run| run.find(&wanted.sorted, &mut found))?;
            }
            Ok(found)
        };
        read().map_err(|error| self.unusable(&error))
    }

    fn runs(&self) -> io::Result<Vec<Run<Attempt>>> {
        let mut runs = Vec::new();
        if !self.dir.try_exists()? {
            return Ok(runs);
        }
        for entry in fs::read_dir(&self.dir)? {
            let file = entry?.file_name().to_string_lossy().into_owned();
            let Some(stem) = file.strip_suffix(".run") else { continue };
            let parse = || {
                let (id, count) = stem.strip_prefix("1-")?.split_once('-')?;
                Some(RunName { id: u64::from_str_radix(id, 16).ok()?, count: count.parse().ok()? })
            };
            let unknown = || io::Error::other(format!("{file} is of no known format"));
            runs.push(Run::open(self.dir.join(&file), parse().ok_or_else(unknown)?)?);
        }
        Ok(runs)
    }

    fn unusable(&self, error: &io::Error) -> FileError {
        let remedy = match error.kind() {
            io::ErrorKind::InvalidData => {
                ". Restore that file from a backup, or move it away if every draft that an \
                 earlier release has signed has expired"
            }
            _ => "",
        };
        FileError::at(&self.dir)(format!(
            "cannot use the record of signed references: {error}{remedy}"
        ))
    }
}

impl Light {
    /// Fails if a signature in `signed` for one of `references` is dated ahead. Before protocol
    /// version 5 it could take effect after a new signature has, and its hold has lapsed.
    pub async fn require_none_dormant(
        &self,
        signed: &Signed,
        references: impl IntoIterator<Item = Reference>,
    ) -> Result<()> {
        let latest = signed.attempts(references)?.into_iter().max_by_key(|it| it.after);
        let Some(Attempt { reference, after }) = latest.filter(|it| it.after > self.height())
        else {
            return Ok(());
        };
        match self.end_of_search(after.next()).await {
            Err(Error::SinceAboveTip { .. }) => Err(Error::SignedBefore { reference, after }),
            reached => reached.map(drop),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_record_of_format_1_is_read_whole() {
        let dir = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../golden/signed-references");
        let reference =
            |number: u64| Reference(*Hash::raw(&number.to_le_bytes()).0.first_chunk().unwrap());
        let attempts = Signed { dir }.attempts((0..300).map(reference)).unwrap();
        assert!(attempts.len() == 200 && attempts.iter().all(|it| it.after == Height(7)));
    }
}
