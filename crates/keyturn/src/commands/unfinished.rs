//! A wallet's notes of transfers with no reference that have not reported their outcome. Running such
//! a command again would be another payment (journal/bug-transfer-repeated-in-doubt.md).
//!
//! Each is an empty file, which its run keeps locked. So runs side by side are no repeats.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Context;
use keyturn_chain::{AccountId, Amount, Reference};
use keyturn_crypto::Hash;
use keyturn_files::files;

use crate::failure::{Result, failure};

/// The notes of one amount to one receiver.
pub struct Unfinished {
    dir: PathBuf,
    prefix: String,
}

impl Unfinished {
    pub fn new(wallet: &Path, network: Hash, receiver: AccountId, amount: Amount) -> Self {
        Self { dir: wallet.join("unfinished"), prefix: format!("{network}-{receiver}-{amount}-") }
    }

    /// Notes a new payment, unless a run has left one in doubt. It counts as running for as long as
    /// the file is open. A read-only wallet keeps no notes.
    pub fn begin(&self, reference: Reference) -> Result<Option<File>> {
        let noted = match self.note(reference) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem
                ) =>
            {
                return Ok(None);
            }
            noted => noted.with_context(|| format!("cannot use {}", self.dir.display()))?,
        };
        noted.map(Some).map_err(|earlier| {
            let cause = format!(
                "an earlier run of this payment did not report its outcome, so nothing is sent. \
                 Finish that one with --reference {earlier}, or give another reference to pay again"
            );
            failure("undecided", cause)
        })
    }

    /// If the note cannot be removed, a later run only asks to finish this payment again.
    pub fn end(&self, reference: Reference) {
        let _ = fs::remove_file(self.path(reference));
    }

    /// The new note, or else the reference of one whose run has ended.
    fn note(&self, reference: Reference) -> io::Result<Result<File, String>> {
        files::create_directory(&self.dir, 0o700)?;
        // Nobody may see a note before its run has locked it.
        let dir = File::open(&self.dir)?;
        dir.lock()?;
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            if let Some(earlier) = entry.file_name().to_string_lossy().strip_prefix(&self.prefix)
                && let Ok(note) = File::open(entry.path())
                && note.try_lock().is_ok()
                && entry.path().try_exists()?
            {
                return Ok(Err(earlier.to_owned()));
            }
        }
        let note = File::create_new(self.path(reference))?;
        note.lock()?;
        dir.unlock()?;
        dir.sync_all().map(|()| Ok(note))
    }

    fn path(&self, reference: Reference) -> PathBuf {
        self.dir.join(format!("{}{reference}", self.prefix))
    }
}
