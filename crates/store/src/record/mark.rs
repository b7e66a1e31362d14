//! The mark beside a signing record, which names the last frame that was synced.
//!
//! Every write of the record gets a new mark in a new file, and the mark names that file. A backup that is
//! written over both files in place so leaves a mark that names an earlier file. A mark is never synced. A
//! power cut can leave an earlier one in its own file, or an empty one, and neither counts against the record.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use fs_err::{File, OpenOptions};
use keyturn_crypto::Hash;

use crate::durable;
use crate::frame::{Head, Preamble};
use crate::label::FileId;

/// The mark of the record whose preamble has this `owner`, which tells it from those of other starts.
#[derive(Debug)]
pub(super) struct Mark {
    path: PathBuf,
    owner: Hash,
}

/// What a mark shows of its record.
#[derive(Debug, Default)]
pub(super) struct Marked {
    /// The number of a frame that was synced.
    pub synced: u64,
    pub is_copy: bool,
}

fn preamble() -> Preamble {
    Preamble::new(*b"sigm", Hash::default())
}

impl Mark {
    pub fn new(data: &Path, owner: Hash) -> Self {
        Self { path: data.join("signing.mark"), owner }
    }

    /// One that is missing, damaged or another record's shows nothing.
    pub fn read(&self) -> io::Result<Marked> {
        let bytes = durable::if_present(fs_err::read(&self.path))?.unwrap_or_default();
        if !preamble().starts(&self.path, &bytes)? {
            return Ok(Marked::default());
        }
        let mut rest = &bytes[Preamble::BYTES..];
        let mut next = || {
            let (_, payload) = preamble().framing().split(rest)?;
            rest = &rest[Head::BYTES + payload.len()..];
            payload.strip_prefix(&self.owner.0)
        };
        let synced = next().and_then(|it| borsh::from_slice(it).ok()).unwrap_or_default();
        // Releases up to 0.4.0 write only the first frame.
        let is_copy = match next().and_then(|it| borsh::from_slice(it).ok()) {
            Some(made_as) => FileId::is_another(made_as, &self.path)?,
            None => false,
        };
        Ok(Marked { synced, is_copy })
    }

    pub fn write(&self, synced: u64) -> io::Result<()> {
        let draft = self.path.with_added_extension(durable::DRAFT);
        let filled = File::create(&draft).and_then(|file| self.fill(&file, synced));
        filled.and_then(|()| fs_err::rename(&draft, &self.path)).or_else(|error| {
            // A signer goes on signing on a full disk, which has no room for a new file.
            durable::discard(&draft);
            let old = OpenOptions::new().write(true).open(&self.path);
            old.and_then(|file| self.fill(&file, synced)).map_err(|_| error)
        })
    }

    fn fill(&self, mut file: &File, synced: u64) -> io::Result<()> {
        let (mut bytes, framing) = (preamble().to_bytes(), preamble().framing());
        framing.push(&mut bytes, 0, &(self.owner, synced))?;
        framing.push(&mut bytes, 1, &(self.owner, FileId::of(file.path())?))?;
        file.write_all(&bytes)
    }
}
