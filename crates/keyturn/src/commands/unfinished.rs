//! A wallet's notes of transfers with a drawn reference that have not reported their outcome. Running such
//! a command again may be another payment (journal/bugs/transfer-repeated-in-doubt.md).
//!
//! Each is an empty file, which its run keeps locked. So a run that goes on is not taken for one in doubt.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_chain::{AccountId, Amount, Reference};
use keyturn_client::Light;
use keyturn_files::{DirectoryLock, files};

use crate::failure::{BAD_INPUT, Result, failure};

/// The notes of one amount to one receiver.
pub struct Unfinished {
    /// The wallet's directory of notes, and then this machine's, for a wallet that cannot be written.
    dirs: Vec<PathBuf>,
    prefix: String,
}

impl Unfinished {
    pub fn new(
        light: &Light,
        wallet: &Path,
        sender: AccountId,
        to: AccountId,
        amount: Amount,
    ) -> Self {
        let mut dirs = vec![wallet.join("unfinished")];
        dirs.extend(light.state_dir("unfinished").map(|dir| dir.join(sender.to_string())));
        Self { dirs, prefix: format!("{}-{to}-{amount}-", light.network()) }
    }

    /// Fails if a run has left such a payment in doubt.
    pub fn require_none(&self) -> Result<()> {
        for dir in &self.dirs {
            let unread =
                || format!("a payment needs a --reference while {} cannot be read", dir.display());
            let left = self.left_in(dir).with_context(unread)?;
            if let Some(earlier) = left {
                let cause = format!(
                    "an earlier run of this payment did not report its outcome, so nothing is sent. \
                     Finish that one with --reference {earlier}, or give another reference to pay again"
                );
                return Err(failure("undecided", cause));
            }
        }
        Ok(())
    }

    /// Notes a new payment, unless a run has left one in doubt. It counts as running for as long as
    /// the file is open.
    pub fn begin(&self, reference: Reference) -> Result<File> {
        self.require_none()?;
        let mut causes = String::new();
        for dir in &self.dirs {
            match self.note_in(dir, reference) {
                Ok(note) => return Ok(note),
                Err(error) if error.kind() == ErrorKind::AlreadyExists && dir.is_dir() => {
                    let cause = "another run is making this very payment, so nothing is sent";
                    return Err(failure("undecided", cause));
                }
                Err(error) => causes += &format!("cannot use {}: {error}; ", dir.display()),
            }
        }
        let remedy = "a payment that cannot be noted needs a --reference, so nothing is sent";
        Err(failure(BAD_INPUT, causes + remedy))
    }

    /// If the note cannot be removed, a later run only asks to finish this payment again.
    pub fn end(&self, reference: Reference) {
        self.dirs.iter().for_each(|dir| _ = fs::remove_file(self.path(dir, reference)));
    }

    /// The reference of a note whose run is not seen to go on.
    fn left_in(&self, dir: &Path) -> io::Result<Option<String>> {
        use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
        let entries = match fs::read_dir(dir) {
            Err(it) if matches!(it.kind(), NotFound | NotADirectory) => return Ok(None),
            // As with a state directory in another user's home.
            Err(it) if it.kind() == PermissionDenied && !dir.exists() => return Ok(None),
            entries => entries?,
        };
        let _lock = DirectoryLock::lock(dir)?;
        let is_running = |note: File| matches!(note.try_lock(), Err(TryLockError::WouldBlock));
        for entry in entries {
            let entry = entry?;
            if let Some(earlier) = entry.file_name().to_string_lossy().strip_prefix(&self.prefix)
                && !File::open(entry.path()).is_ok_and(is_running)
                && entry.path().try_exists()?
            {
                return Ok(Some(earlier.to_owned()));
            }
        }
        Ok(None)
    }

    fn note_in(&self, dir: &Path, reference: Reference) -> io::Result<File> {
        files::create_directory(dir, 0o700)?;
        // Nobody may see a note before its run has locked it.
        let lock = DirectoryLock::lock(dir)?;
        let note = File::create_new(self.path(dir, reference))?;
        note.lock()?;
        drop(lock);
        File::open(dir)?.sync_all().map(|()| note)
    }

    fn path(&self, dir: &Path, reference: Reference) -> PathBuf {
        dir.join(format!("{}{reference}", self.prefix))
    }
}
