//! The guard's two files.
//!
//! In one file, damage to the newest vote, a cut or an older copy looks like a write that a crash
//! interrupted. A vote leaves the signer only once it is in both, so either mends the other.

use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::{Result, ensure};
use keyturn_chain::Height;
use keyturn_storage::{Log, Record};
use keyturn_store::SigningRecord;

pub struct Mirrored([SigningRecord; 2]);

impl Mirrored {
    fn directories(dir: &Path) -> [PathBuf; 2] {
        [dir.to_owned(), dir.join("mirror")]
    }

    pub fn paths(dir: &Path) -> [PathBuf; 2] {
        Self::directories(dir).map(|dir| SigningRecord::path(&dir))
    }

    pub fn init(dir: &Path) -> io::Result<()> {
        Self::directories(dir).iter().try_for_each(|dir| SigningRecord::init(dir))
    }

    /// Gives all that either file holds, once both hold it. Release 0.2 wrote only the first.
    pub fn open(dir: &Path) -> Result<(Self, Vec<Record>)> {
        let [first, second] = Self::directories(dir).map(|dir| SigningRecord::open(&dir));
        let mut copies = [first?, second?];
        let [first, second] = Self::paths(dir).map(|path| path.display().to_string());
        ensure!(
            copies.iter().any(|(_, recovered)| !recovered.lost),
            "the guard, {first} and {second}, is missing or damaged; see \"A lost guard\" in \
             docs/signer.md"
        );
        let mut all = Vec::new();
        for record in copies.iter().flat_map(|(_, recovered)| &recovered.records) {
            if !all.contains(record) {
                all.push(record.clone());
            }
        }
        all.sort_by_key(Record::height);
        for (file, recovered) in &mut copies {
            let lacking = all.iter().filter(|record| !recovered.records.contains(record));
            file.append_and_sync(&Vec::from_iter(lacking.cloned()))?;
            if recovered.lost {
                file.set_lost(false)?;
            }
        }
        Ok((Self(copies.map(|(file, _)| file)), all))
    }
}

impl Log for Mirrored {
    /// Both syncs run at once, since a block waits for them.
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        let [first, second] = &mut self.0;
        thread::scope(|scope| {
            let write = || second.append_and_sync(records);
            let other = thread::Builder::new().spawn_scoped(scope, write)?;
            first.append_and_sync(records).and(other.join().expect("a write does not panic"))
        })
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.0.iter_mut().try_for_each(|file| file.set_lost(lost))
    }

    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.0.iter_mut().try_for_each(|file| file.discard_below(height))
    }
}
