//! A committed transfer, as a search finds it.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    AccountId, Entry, Height, LogEntry, Outcome, Reason, Receipt, Reference, SentOrder, TransferId,
};
use keyturn_names::Claim;

/// A committed transfer, proved by its receipt, the statement or its sender's sent record.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub id: TransferId,
    /// 0 if only the sent record proves the transfer, and no node has its block any more.
    pub height: Height,
    pub outcome: Outcome,
}

impl Record {
    pub fn proved_height(&self) -> Option<Height> {
        (self.height > Height::GENESIS).then_some(self.height)
    }

    pub fn logged(&LogEntry { height, transfer: id, outcome, .. }: &LogEntry) -> Self {
        Self { id, height, outcome }
    }

    pub fn of_entry(entry: &Entry) -> Self {
        Self { id: entry.transfer, height: entry.height, outcome: entry.outcome }
    }

    pub fn of(receipt: &Receipt) -> Self {
        let (id, height) = (receipt.transfer.order.id(), receipt.header.height);
        Self { id, height, outcome: receipt.outcome }
    }
}

/// A sender's entry, cut down to what a search needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Sent {
    pub reference: Reference,
    pub record: Record,
}

impl Sent {
    pub fn of(entry: &Entry) -> Option<Self> {
        let record = Record::of_entry(entry);
        entry.role.is_senders().then_some(Self { reference: entry.reference, record })
    }

    pub fn logged(entry: &LogEntry) -> Self {
        Self { reference: entry.key.reference, record: Record::logged(entry) }
    }

    /// Whether this order of `sender` only keeps others from a spelling of a transaction's name.
    pub fn is_claim(&self, sender: AccountId) -> bool {
        self.record.outcome == Outcome::Rejected(Reason::ZeroAmount)
            && Claim::lock(self.reference).is(sender, self.record.id)
    }

    pub fn link(self) -> SentOrder {
        let Self { reference, record } = self;
        SentOrder { transfer: record.id, reference, outcome: record.outcome }
    }
}
