//! A simulated machine's disk.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use keyturn_chain::{Ballot, Genesis, Height, SeatId, Statement, ValidatorId, Vote};
use keyturn_consensus::{SeatIds, Warrant};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_protocol::{Log, Record, Recovered};
use keyturn_signer::{Guard, GuardLog, Label};
use keyturn_storage::{BATCH_STAYS, BatchLog, MemoryChain, Pool};
use keyturn_store::{Found, Keeper};

pub struct Disk {
    pub log: MemoryLog,
    pub chain: MemoryChain,
}

/// A signing record. All that it holds is durable.
#[derive(Debug, Clone, Default)]
pub struct MemoryLog {
    pub held: Recovered,
    /// The files of batches, each with the open height that has last taken it.
    pub batch_files: [(Height, Vec<Arc<Batch>>); BATCH_STAYS as usize],
    /// The bytes that have ever been written to those, of each lane.
    pub batch_bytes: BTreeMap<ValidatorId, u32>,
    /// `None` while there is no file.
    label: Option<Label>,
    /// Whether the next start finds that it is a copy.
    pub is_copy: bool,
    /// The simulator's own list of the starts since it was made or copied.
    pub starts: Vec<SeatId>,
    pub discarded_below: Height,
    /// The next append to it or its batches fails, once it has written at most this many.
    pub tear_after: Option<usize>,
    /// The signatures that were written since the judge last looked.
    pub fresh: Vec<Vote>,
    /// What it was given by a signer's guard, which holds no blocks or certificates.
    pub merged: Vec<Statement>,
    /// What the other node of its signer had written down first.
    pub adopted: Vec<Statement>,
}

impl Disk {
    /// A disk with nothing on it, so a start finds its signing record lost.
    pub fn empty(genesis: &Genesis, references: &Pool) -> Self {
        let chain = MemoryChain::new(genesis);
        chain.share_log(references);
        Self { log: MemoryLog::lost(), chain }
    }

    /// Lets the writes that were set up to fail succeed after all.
    pub fn call_off_failures(&mut self) {
        self.log.tear_after = None;
        self.chain.fail_after(usize::MAX);
    }

    pub fn backup(&self) -> Self {
        let log = MemoryLog {
            held: self.log.held.clone(),
            batch_files: self.log.batch_files.clone(),
            label: self.log.label.clone(),
            is_copy: self.log.is_copy,
            starts: self.log.starts.clone(),
            merged: self.log.merged.clone(),
            adopted: self.log.adopted.clone(),
            ..MemoryLog::default()
        };
        Self { log, chain: self.chain.backup() }
    }
}

impl MemoryLog {
    pub fn lost() -> Self {
        Self { held: Recovered { lost: true, ..Recovered::default() }, ..MemoryLog::default() }
    }

    /// That of a validator whose keys have never signed.
    pub fn unused() -> Self {
        Self { label: Some(Label::default()), ..Self::default() }
    }

    /// What a node's start does to it.
    pub fn open_for_node(&mut self, keeper: Keeper, random: [u8; 16]) -> Recovered {
        let opened = self.find(random).open_for_node(keeper, random, Path::new("signing.record"));
        let (held, label) = opened.expect("a machine keeps its validator");
        (self.held, self.label) = (held.clone(), Some(label));
        held
    }

    /// Likewise a signer's.
    pub fn open_for_signer(mut self, random: [u8; 16]) -> Guard<Self> {
        let (held, label) =
            self.find(random).open_for_signer(None, random, Path::new("signing.record"));
        (self.held, self.label) = (held.clone(), Some(label.clone()));
        Guard::new(self, &held, label)
    }

    /// Only what a file holds outlasts a process.
    fn find(&mut self, random: [u8; 16]) -> Found {
        if self.is_copy {
            self.starts.clear();
        }
        self.starts.push(SeatId(random));
        let Recovered { records, lost, ids, .. } = std::mem::take(&mut self.held);
        let mut recovered = Recovered { records, lost, ids, ..Recovered::default() };
        recovered.add_batches(|named| self.batch_in_files(named.hash).cloned());
        // The new process writes over them, so nothing may rest on them any longer.
        self.batch_files = Default::default();
        Found { recovered, label: self.label.take(), is_copy: std::mem::take(&mut self.is_copy) }
    }

    fn batch_in_files(&self, hash: Hash) -> Option<&Arc<Batch>> {
        self.batch_files.iter().flat_map(|(_, batches)| batches).find(|it| it.hash() == hash)
    }

    /// Whether a start finds it lost.
    pub fn is_lost(&self) -> bool {
        self.held.lost || self.is_copy
    }

    /// Newest first.
    pub fn signed(&self) -> impl Iterator<Item = &Vote> {
        self.held.records.iter().rev().filter_map(|record| match record {
            Record::Signed(vote) => Some(vote),
            _ => None,
        })
    }

    pub fn holds(&self, statement: &Statement) -> bool {
        self.signed().any(|vote| vote.statement == *statement)
    }

    /// Whether it holds the prepare certificate behind a commit, or all the data behind a prepare or
    /// a proposal.
    pub fn backs(&self, statement: &Statement) -> bool {
        let records = || self.held.records.iter().rev();
        let holds_batch = |hash| {
            self.batch_in_files(hash).is_some()
                || records().any(|it| matches!(it, Record::Batch(_, held) if held.hash() == hash))
        };
        records().any(|record| match (statement.ballot, record) {
            (Ballot::Skip, _) => true,
            (Ballot::Commit(block), Record::Certificate(held)) => {
                held.statement == Statement { ballot: Ballot::Prepare(block), ..*statement }
            }
            (Ballot::Prepare(block) | Ballot::Propose { block, .. }, Record::Block(held)) => {
                held.header.hash() == block && held.batches.iter().all(|it| holds_batch(it.hash))
            }
            _ => false,
        })
    }
}

impl GuardLog for MemoryLog {
    fn set_label(&mut self, label: &Label) -> io::Result<()> {
        self.label = Some(label.clone());
        Ok(())
    }
}

impl BatchLog for MemoryLog {
    fn append_and_sync(&mut self, open: Height, batches: &[Arc<Batch>]) -> io::Result<()> {
        let (taken_at, held) = &mut self.batch_files[(open.0 % BATCH_STAYS) as usize];
        if std::mem::replace(taken_at, open) != open {
            held.clear();
        }
        let torn = self.tear_after.take();
        held.extend(batches.iter().take(torn.unwrap_or(batches.len())).cloned());
        batches.iter().for_each(|it| *self.batch_bytes.entry(it.lane()).or_default() += it.bytes());
        torn.map_or(Ok(()), |_| Err(io::ErrorKind::StorageFull.into()))
    }
}

impl Log for MemoryLog {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()> {
        let torn = self.tear_after.take();
        for record in records.iter().take(torn.unwrap_or(records.len())) {
            if let Record::Signed(vote) = record {
                self.fresh.push(vote.clone());
            }
            self.held.records.push(record.clone());
        }
        torn.map_or(Ok(()), |_| Err(io::ErrorKind::StorageFull.into()))
    }

    fn set_lost(&mut self, lost: bool) -> io::Result<()> {
        self.held.lost = lost;
        Ok(())
    }

    fn forget_earlier_ids(&mut self) -> io::Result<()> {
        self.held.ids.iter_mut().for_each(SeatIds::forget_earlier);
        Ok(())
    }

    fn note_use(&mut self, warrant: Warrant) {
        self.held.ids.iter_mut().for_each(|ids| _ = ids.note_use(warrant));
    }

    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()> {
        self.held.ids.iter_mut().for_each(|ids| _ = ids.note_offer(named));
        Ok(())
    }

    /// It discards at once, which is the least that a real record keeps.
    fn discard_below(&mut self, height: Height) -> io::Result<()> {
        self.discarded_below = self.discarded_below.max(height);
        self.held.records.retain(|record| record.height() >= height);
        Ok(())
    }
}
