//! The guard's record, and a copy of its votes.
//!
//! A record that was cut, or put back from a backup, can look whole. The copy then has the votes that
//! it lacks. The copy is not synced, since a block would wait for that. So after a power cut it may
//! be behind, and it never stands in for a record that is known to be lost.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use keyturn_chain::{Height, SeatId, decode, encode};
use keyturn_consensus::{SeatIds, Warrant};
use keyturn_crypto::Hash;
use keyturn_storage::{Log, Record, Recovered};
use keyturn_store::{Label, SigningRecord};

use crate::guard::GuardLog;
use crate::{Credential, Role};

const FORMAT: u32 = 1;

pub struct Mirrored {
    dir: PathBuf,
    /// As [`Self::signer_in`] gave it at the start.
    signer: Option<Hash>,
    record: SigningRecord,
    copy: File,
    held: Recovered,
}

impl Mirrored {
    /// The record's file and the copy's.
    pub fn paths(dir: &Path) -> [PathBuf; 2] {
        [SigningRecord::path(dir), dir.join("signing.copy")]
    }

    /// What nodes know the signer by. A node's record stands in for a new guard only if no other signer
    /// has served it, so the label names this, and no two guards pass under one name.
    pub fn signer_in(dir: &Path) -> Option<Hash> {
        Credential::read(&Role::Node.file_in(dir)).ok().map(|it| it.fingerprint())
    }

    /// Gives all that either file holds, once both hold it, and how much that is.
    pub fn open(dir: &Path) -> Result<(Self, Recovered, Label)> {
        let [record_path, copy_path] = Self::paths(dir);
        SigningRecord::require_telling_disk(dir)?;
        let mut found = SigningRecord::find(dir)?;
        ensure!(
            !found.recovered.lost,
            "the guard {} is missing or damaged, or was sent away; see \"A lost guard\" in docs/signer.md",
            record_path.display()
        );
        let named = || copy_path.display().to_string();
        let copy = File::options().create(true).truncate(false).write(true).open(&copy_path);
        let (copy, held) = (copy.with_context(named)?, &mut found.recovered.records);
        let mut lacking = parse_copy(&std::fs::read(&copy_path).with_context(named)?);
        lacking.retain(|record| !held.contains(record));
        if !lacking.is_empty() {
            tracing::warn!("{} lacked votes that {} has", record_path.display(), named());
        }
        held.extend(lacking);
        let signer = Self::signer_in(dir);
        let (held, label) = found.open_for_signer(signer, rand::random(), &record_path);
        let record = SigningRecord::create(dir, &held, &label)?;
        let mut both = Self { dir: dir.to_owned(), signer, record, copy, held: held.clone() };
        both.append_and_sync(&[])?;
        Ok((both, held, label))
    }
}

impl GuardLog for Mirrored {
    fn set_label(&mut self, label: &Label) -> io::Result<()> {
        self.record = SigningRecord::create(
            &self.dir,
            &self.held,
            &Label { signer: self.signer, ..label.clone() },
        )?;
        Ok(())
    }

    fn try_label(&mut self, label: &Label) -> io::Result<()> {
        let path = SigningRecord::path(&self.dir);
        let before = path.metadata()?.ino();
        match self.set_label(label) {
            Err(error) if path.metadata()?.ino() == before => {
                tracing::warn!(%error, "cannot note whose votes the guard holds");
                Ok(())
            }
            done => done,
        }
    }
}

/// A damaged copy holds nothing. The end of an earlier and longer one may follow it.
fn parse_copy(mut bytes: &[u8]) -> Vec<Record> {
    match <(u32, Hash, Vec<u8>)>::deserialize(&mut bytes) {
        Ok((FORMAT, hash, records)) if hash == Hash::raw(&records) => {
            decode(&records).unwrap_or_default()
        }
        _ => Vec::new(),
    }
}

impl Log for Mirrored {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        self.record.append_and_sync(records)?;
        self.held.records.extend_from_slice(records);
        let held = encode(&self.held.records);
        self.copy.write_all_at(&encode(&(FORMAT, Hash::raw(&held), held)), 0)
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.record.set_lost(lost)
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        self.held.ids.iter_mut().for_each(SeatIds::forget_earlier);
        self.record.forget_earlier_ids()
    }

    fn note_use(&mut self, warrant: Warrant) {
        self.held.ids.iter_mut().for_each(|ids| _ = ids.note_use(warrant));
        self.record.note_use(warrant);
    }

    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()> {
        self.held.ids.iter_mut().for_each(|ids| _ = ids.note_offer(named));
        self.record.note_offer(named)
    }

    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.held.records.retain(|record| record.height() >= height);
        self.record.discard_below(height)
    }
}
