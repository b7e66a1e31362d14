//! Puts batches in files of their own, each once, and mostly before a draft names it (journal/batch-files.md).
//!
//! A block's proposal or prepare vote is asked for only once its [`Ticket`] is served. One write is under
//! way at a time. So a slow disk builds no queue, and what a vote waits for goes next.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{io, mem};

use keyturn_chain::{Height, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_ledger::Batch;
use keyturn_mempool::BatchStore;
use keyturn_storage::{BATCH_SERVES, BatchLog};

use super::Context;
use super::tuning::RECORDED_AHEAD_BYTES;
use crate::Block;
use crate::effects::Effects;

/// Of a lane's bytes in blocks, about one in this many may be written ahead in vain.
const USED_TO_WASTED: usize = 32;

/// The number of the write that some batches wait for. It counts only at the height at which it was given.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

/// Batches for the disk.
#[derive(Debug)]
pub struct BatchWrite {
    ticket: Ticket,
    open: Height,
    batches: Vec<Arc<Batch>>,
}

/// Says that a [`BatchWrite`] is durable. Only [`BatchWrite::persist`] makes one.
#[derive(Debug)]
pub struct Written(Ticket);

impl BatchWrite {
    /// It waits for the disk.
    pub fn persist(self, log: &mut impl BatchLog) -> io::Result<Written> {
        log.append_and_sync(self.open, &self.batches)?;
        Ok(Written(self.ticket))
    }

    pub fn bytes(&self) -> usize {
        self.batches.iter().map(|batch| batch.bytes() as usize).sum()
    }
}

#[derive(Debug)]
struct Entry {
    ticket: Ticket,
    /// The open height of its write.
    open: Height,
    lane: ValidatorId,
    /// Its bytes, until a draft or block names it.
    ahead: usize,
}

#[derive(Debug, Default)]
pub struct Recording {
    open: Height,
    /// The batches that serve the open height, or will once their tickets are served.
    entries: HashMap<Hash, Entry>,
    /// What the next write must take.
    required: Vec<Arc<Batch>>,
    asked: Ticket,
    served: Ticket,
    /// At least the bytes that could be written ahead.
    arrived: usize,
    /// The bytes that were written in vain for each lane, less what its batches in blocks have made up for.
    /// Such a lane's batches wait for a draft, so an overload or a liar wastes little of the disk.
    debts: BTreeMap<ValidatorId, usize>,
}

impl Recording {
    pub fn has_served(&self, ticket: Ticket) -> bool {
        ticket <= self.served
    }

    pub fn on_arrival(&mut self, batch: &Batch) {
        self.arrived = self.arrived.saturating_add(batch.bytes() as usize);
    }

    pub fn on_written(&mut self, Written(ticket): Written) {
        self.served = ticket;
    }

    /// Has the batches of a draft or a block of the open height written, unless they have been.
    pub fn require(&mut self, batches: &[Arc<Batch>]) -> Ticket {
        let (ticket, open) = (self.next_ticket(), self.open);
        let require = |batch: &Arc<Batch>| {
            let entry = self.entries.entry(batch.hash()).or_insert_with(|| {
                self.required.push(batch.clone());
                Entry { ticket, open, lane: batch.lane(), ahead: 0 }
            });
            entry.ahead = 0;
            entry.ticket
        };
        batches.iter().map(require).max().unwrap_or_default()
    }

    fn next_ticket(&self) -> Ticket {
        Ticket(self.asked.0 + 1)
    }

    /// Writes what is required, or else waiting batches that have the least of the bytes `ahead`.
    fn write(
        &mut self,
        store: &BatchStore,
        ahead: Option<RangeInclusive<usize>>,
        fx: &mut Effects,
    ) {
        if self.served < self.asked {
            return;
        }
        let mut batches = mem::take(&mut self.required);
        if let Some(bytes) = ahead.filter(|it| batches.is_empty() && self.arrived >= *it.start()) {
            batches = self.take_ahead(store, bytes);
        }
        if !batches.is_empty() {
            self.asked = self.next_ticket();
            fx.ready.batches = Some(BatchWrite { ticket: self.asked, open: self.open, batches });
        }
    }

    /// No more than the most of `bytes` are on disk with nothing that names them.
    fn take_ahead(&mut self, store: &BatchStore, bytes: RangeInclusive<usize>) -> Vec<Arc<Batch>> {
        let room = bytes.end().saturating_sub(self.entries.values().map(|it| it.ahead).sum());
        self.arrived = 0;
        let is_taken = |batch: &&Arc<Batch>| {
            let is_taken = !self.entries.contains_key(&batch.hash())
                && !self.debts.contains_key(&batch.lane())
                && self.arrived + batch.bytes() as usize <= room;
            self.arrived += if is_taken { batch.bytes() as usize } else { 0 };
            is_taken
        };
        let batches = Vec::from_iter(store.waiting().filter(is_taken).cloned());
        if self.arrived < *bytes.start() {
            return Vec::new();
        }
        self.arrived = 0;
        let (ticket, open) = (self.next_ticket(), self.open);
        self.entries.extend(batches.iter().map(|it| {
            (it.hash(), Entry { ticket, open, lane: it.lane(), ahead: it.bytes() as usize })
        }));
        batches
    }

    pub fn advance(&mut self, open: Height, committed: Option<&Block>, store: &BatchStore) {
        (self.open, self.arrived) = (open, usize::MAX);
        for unwritten in self.required.drain(..) {
            self.entries.remove(&unwritten.hash());
        }
        for named in committed.iter().flat_map(|block| &block.batches) {
            self.entries.remove(&named.hash);
            if let Some(debt) = self.debts.get_mut(&named.lane) {
                *debt = debt.saturating_sub(named.bytes as usize / USED_TO_WASTED);
            }
        }
        let is_useless = |hash: &Hash, entry: &mut Entry| {
            entry.open + BATCH_SERVES <= open || store.get(hash).is_none()
        };
        for (_, entry) in self.entries.extract_if(is_useless) {
            // A block that sync has brought does not say which batches it took.
            if committed.is_some() {
                *self.debts.entry(entry.lane).or_default() += entry.ahead;
            }
        }
        self.debts.retain(|_, debt| *debt > 0);
    }
}

impl Context {
    /// Starts the next write, if one is due.
    pub(super) fn write_batches(&mut self) {
        let least = self.tuning.recorded_ahead.unwrap_or(RECORDED_AHEAD_BYTES);
        let ahead = self.core.is_voting().then_some(least..=self.limits.block);
        self.recording.write(&self.batch_store, ahead, &mut self.fx);
    }
}
