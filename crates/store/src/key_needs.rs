//! Remembers which files of keys a snapshot has named, since that snapshot may be damaged or absent
//! and then come back (journal/keeping-key-files.md).

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::Height;
use keyturn_crypto::Hash;

use crate::frame::Preamble;
use crate::small_files::ValueFile;

/// What has named a file, from the shortest need to the longest.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum NamedBy {
    Nothing,
    /// Snapshots or increments, of which none is above this height.
    UpTo(Height),
    /// The genesis accounts, which are never pruned.
    Genesis,
}

#[derive(Debug)]
pub(crate) struct KeyNeeds {
    record: ValueFile<BTreeMap<u32, NamedBy>>,
    recorded: BTreeMap<u32, NamedBy>,
    files: BTreeMap<u32, NamedBy>,
}

impl KeyNeeds {
    /// A record that cannot be read costs only room, since a file that it lacks counts as needed.
    pub fn open(data: &Path, network: Hash) -> Self {
        let record = ValueFile::new(data.join("key-files.cache"), Preamble::new(*b"kuse", network));
        let recorded: BTreeMap<_, _> = record.read().ok().flatten().unwrap_or_default();
        Self { record, files: recorded.clone(), recorded }
    }

    pub fn note_created(&mut self, file: u32) {
        self.files.insert(file, NamedBy::Nothing);
    }

    pub fn note_named(&mut self, files: &BTreeSet<u32>, height: Height) {
        let by = if height == Height::GENESIS { NamedBy::Genesis } else { NamedBy::UpTo(height) };
        for &file in files {
            self.files.entry(file).and_modify(|it| *it = by.max(*it)).or_insert(by);
        }
    }

    /// Any snapshot up to `tip` may have named one of the `present` files that it does not know.
    pub fn note_present(&mut self, present: BTreeSet<u32>, tip: Height) {
        for file in present {
            self.files.entry(file).or_insert(NamedBy::UpTo(tip));
        }
    }

    pub fn note_removed(&mut self, file: u32) {
        self.files.remove(&file);
    }

    /// The files that the genesis accounts have named, or any snapshot or increment from `height` on.
    pub fn needed_from(&self, height: Height) -> impl Iterator<Item = u32> {
        self.files.iter().filter(move |(_, by)| **by >= NamedBy::UpTo(height)).map(|it| *it.0)
    }

    pub fn save(&mut self) -> io::Result<()> {
        if self.files != self.recorded {
            self.record.write(&self.files)?;
            self.recorded.clone_from(&self.files);
        }
        Ok(())
    }
}
