//! An epoch's headers under one certificate: the unit of archives, sync and audits.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    Certificate, EpochCursor, Epochs, Header, Height, History, Rejection, Schedule, StoredHeader,
    Verified,
};

/// The headers from an epoch's first one up to a certified one: the seal, if the epoch is over.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HeaderRun {
    pub epoch: u64,
    /// What the epoch claims of the chain before it. [`History::extend`] checks both.
    pub parent: Hash,
    pub earlier_epochs: Hash,
    pub headers: Vec<StoredHeader>,
    /// As the last header names it.
    pub next_committee: Hash,
    /// The commit certificate of the last header.
    pub certificate: Certificate,
}

/// A run whose certificate covers all of its headers.
#[derive(Debug, Clone)]
pub struct CheckedRun {
    start: EpochCursor,
    end: EpochCursor,
    last: Verified<Header>,
}

impl HeaderRun {
    /// Calls `visit` with each whole header and its hash, and returns the position after the last.
    /// It verifies nothing.
    pub fn expand(
        &self,
        epochs: Epochs,
        committee: Hash,
        mut visit: impl FnMut(Header, Hash),
    ) -> EpochCursor {
        let mut cursor = self.start(epochs);
        for (count, stored) in (1..).zip(&self.headers) {
            let next = if count == self.headers.len() { self.next_committee } else { committee };
            let header = cursor.expand(stored, committee, next);
            let hash = header.hash();
            cursor.push(hash);
            visit(header, hash);
        }
        cursor
    }

    /// Hashes every header and ties it to the certificate. Runs can be verified in any order.
    pub fn verify(&self, schedule: &Schedule) -> Result<CheckedRun, Rejection> {
        let epochs = schedule.epochs();
        let start = self.start(epochs);
        let first = start.next_height();
        if first + self.headers.len() as u64 > epochs.last(self.epoch).next() {
            return Err(Rejection::OtherEpoch);
        }
        let mut last = None;
        let committee = schedule.committee_at(first).hash();
        let end = self.expand(epochs, committee, |header, _| last = Some(header));
        let last = last.ok_or(Rejection::BrokenChain(first))?;
        Ok(CheckedRun { start, end, last: schedule.verify_commit(&last, &self.certificate)? })
    }

    fn start(&self, epochs: Epochs) -> EpochCursor {
        EpochCursor::new(epochs, self.epoch, self.parent, self.earlier_epochs)
    }
}

impl CheckedRun {
    pub fn first_height(&self) -> Height {
        self.start.next_height()
    }

    pub fn last(&self) -> &Verified<Header> {
        &self.last
    }

    /// The position after the last header.
    pub fn end(&self) -> &EpochCursor {
        &self.end
    }
}

impl History {
    /// Moves from the start of an epoch past `run`. If that ends the epoch, returns its root.
    ///
    /// The caller must see to it that the schedule holds the committee that the run's last header
    /// names, before it verifies a later run.
    pub fn extend(&mut self, run: &CheckedRun) -> Result<Option<Hash>, Rejection> {
        if run.start != *self.cursor() {
            return Err(Rejection::BrokenChain(self.cursor().next_height()));
        }
        Ok(self.move_to(run.end.clone()))
    }
}
