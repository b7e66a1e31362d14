//! The file in which a node or a client remembers its [`TrustAnchor`].

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use keyturn_chain::{Checkpoint, TrustAnchor};
use keyturn_crypto::Hash;

use crate::files;

/// One network's anchor. It only advances, however many processes share it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct AnchorFile {
    path: PathBuf,
    network: Hash,
}

#[derive(Debug, thiserror::Error)]
pub enum AnchorError {
    #[error("cannot use the anchor {}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    #[error(
        "the anchor {} is unusable: {cause}. Remove it, and give a checkpoint that you trust",
        path.display()
    )]
    Unusable { path: PathBuf, cause: String },
    #[error(
        "the anchor {} remembers block {remembered}, and block {offered} is of another history. \
         Find out which is true. If the anchor is wrong, remove it, and give a checkpoint that you \
         trust",
        path.display()
    )]
    Conflict { path: PathBuf, remembered: Checkpoint, offered: Checkpoint },
}

impl AnchorFile {
    /// The file in `dir` for the genesis hash `network`. This reads and creates nothing.
    pub fn new(dir: &Path, network: Hash) -> Self {
        Self { path: dir.join(format!("{network}.anchor")), network }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A damaged file is an error, since passing over it would mean trusting the oldest keys again.
    pub fn read(&self) -> Result<Option<TrustAnchor>, AnchorError> {
        if !self.path.try_exists().map_err(|cause| self.io(cause))? {
            return Ok(None);
        }
        let unusable = |cause| AnchorError::Unusable { path: self.path.clone(), cause };
        let bytes = files::read(&self.path).map_err(|error| unusable(error.cause))?;
        match TrustAnchor::from_bytes(&bytes) {
            Ok(anchor) if anchor.network == self.network => Ok(Some(anchor)),
            Ok(anchor) => Err(unusable(format!("it is of the network {}", anchor.network))),
            Err(rejection) => Err(unusable(rejection.to_string())),
        }
    }

    /// Durably replaces the anchor if `new` [advances](TrustAnchor::advances) it, and says whether
    /// it did. `includes` says whether an earlier anchor is of the same history as `new`.
    pub fn advance(
        &self,
        new: &TrustAnchor,
        includes: impl FnOnce(&TrustAnchor) -> bool,
    ) -> Result<bool, AnchorError> {
        assert_eq!(new.network, self.network, "an anchor is filed under its own network");
        let _lock = self.lock().map_err(|cause| self.io(cause))?;
        if let Some(old) = self.read()? {
            let is_rival = match old.committee.number.cmp(&new.committee.number) {
                std::cmp::Ordering::Less => !includes(&old),
                std::cmp::Ordering::Equal => old.committee != new.committee,
                std::cmp::Ordering::Greater => false,
            };
            if is_rival {
                return Err(self.conflict(old.block(), new.block()));
            }
            if !new.advances(&old) {
                return Ok(false);
            }
        }
        files::replace(&self.path, &new.to_bytes()).map_err(|cause| self.io(cause))?;
        Ok(true)
    }

    /// Fails if [`Self::advance`] would, for want of rights or room. It leaves no file behind.
    pub fn probe(&self) -> Result<(), AnchorError> {
        self.read()?;
        let write = || {
            match File::options().append(true).open(self.lock_path()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
            tempfile::tempfile_in(files::directory_of(&self.path))?.write_all(&[0])
        };
        write().map_err(|cause| self.io(cause))
    }

    /// The error for a certified block that contradicts the remembered one.
    pub fn conflict(&self, remembered: Checkpoint, offered: Checkpoint) -> AnchorError {
        AnchorError::Conflict { path: self.path.clone(), remembered, offered }
    }

    /// The anchor itself is replaced by each write, so the lock is on a file beside it.
    fn lock_path(&self) -> PathBuf {
        self.path.with_extension("lock")
    }

    fn lock(&self) -> io::Result<File> {
        files::create_directory(files::directory_of(&self.path), 0o777)?;
        let file = File::options().append(true).create(true).open(self.lock_path())?;
        file.lock().map(|()| file)
    }

    fn io(&self, cause: io::Error) -> AnchorError {
        AnchorError::Io { path: self.path.clone(), cause }
    }
}

#[cfg(test)]
mod tests {
    use keyturn_chain::{Allocation, Amount, Committee, Genesis, Height, Roster, decode};

    use super::*;

    /// The file checks no signature, so any committee will do.
    fn anchor(number: u32, branch: u64) -> TrustAnchor {
        let accounts = Allocation { count: 0, supply: Amount(0), root: Hash::default() };
        let first =
            Roster::clone(&Genesis::new(String::new(), 0, Vec::new(), accounts).committee());
        TrustAnchor {
            network: Hash::default(),
            header: decode(&[0; 244]).unwrap(),
            committee: Committee::new(Roster { number, first_height: Height(branch), ..first }),
            eras: Vec::new(),
            checkpoint: None,
        }
    }

    #[test]
    fn writers_that_race_leave_the_newest() {
        let dir = tempfile::tempdir().unwrap();
        let file = AnchorFile::new(&dir.path().join("new"), Hash::default());
        std::thread::scope(|scope| {
            for number in (1..=16).rev() {
                let file = &file;
                scope.spawn(move || file.advance(&anchor(number, 0), |_| true).unwrap());
            }
        });
        assert_eq!(file.read().unwrap(), Some(anchor(16, 0)));
    }

    #[test]
    fn another_history_or_damage_names_the_file_and_leaves_it() {
        let dir = tempfile::tempdir().unwrap();
        let file = AnchorFile::new(dir.path(), Hash::default());
        assert!(file.advance(&anchor(2, 0), |_| true).unwrap());
        for rival in [anchor(2, 1), anchor(3, 1)] {
            let error = file.advance(&rival, |_| false).unwrap_err().to_string();
            assert!(error.contains(file.path().to_str().unwrap()), "{error}");
        }
        assert_eq!(file.read().unwrap(), Some(anchor(2, 0)));

        std::fs::write(file.path(), b"KTANCHOR").unwrap();
        let error = file.advance(&anchor(3, 0), |_| true).unwrap_err();
        assert!(matches!(error, AnchorError::Unusable { .. }), "{error}");
    }
}
