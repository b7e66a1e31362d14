//! A validator's signing record: what it has signed, and the data behind that.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Certificate, Height, SeatId, Statement, Vote};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Block};
use keyturn_verdict::{SeatIds, Warrant};

/// One entry of the signing record.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A vote or proposal of this validator.
    Signed(Vote),
    Certificate(Arc<Certificate>),
    Block(Arc<Block>),
    /// A batch that a block of this height names.
    Batch(Height, Arc<Batch>),
}

impl Record {
    pub fn vote(&self) -> Option<&Vote> {
        match self {
            Self::Signed(vote) => Some(vote),
            _ => None,
        }
    }

    pub fn height(&self) -> Height {
        match self {
            Self::Signed(vote) => vote.statement.height,
            Self::Certificate(certificate) => certificate.statement.height,
            Self::Block(block) => block.header.height,
            Self::Batch(height, _) => *height,
        }
    }
}

/// The signing record as a start finds it.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Recovered {
    /// In the order of writing. Some may be below the height that was last discarded to.
    pub records: Vec<Record>,
    /// A record that was missing, damaged or copied is marked as lost, durably, before it is handed over.
    pub lost: bool,
    /// While it holds no vote: the keys that were made with it, if it says nothing of others.
    pub fresh_keys: Vec<Hash>,
    /// The keys at hand that it is not known to speak for.
    pub strange_keys: Vec<Hash>,
    /// Those of the guard that signs for the node. A follower has none.
    pub ids: Option<SeatIds>,
}

impl Recovered {
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.records.iter().filter_map(Record::vote)
    }

    pub fn last_vote(&self) -> Option<Statement> {
        self.votes().map(|vote| vote.statement).max_by_key(|statement| statement.height)
    }
}

/// The durable signing record. Any error stops the node.
pub trait Log {
    fn append_and_sync(&mut self, records: &[Record]) -> io::Result<()>;

    /// Sets or clears the mark of a lost record, durably.
    fn set_lost(&mut self, lost: bool) -> io::Result<()>;

    /// Drops the seat ids of earlier starts, durably, if it stores any.
    fn forget_earlier_ids(&mut self) -> io::Result<()>;

    /// Applies [`SeatIds::note_use`] to any ids that it stores. The next append makes that durable.
    fn note_use(&mut self, warrant: Warrant);

    /// Applies [`SeatIds::note_offer`] to any ids that it stores, durably.
    fn note_offer(&mut self, named: Option<SeatId>) -> io::Result<()>;

    /// Allows the records below `height` to go, now or later.
    fn discard_below(&mut self, height: Height) -> io::Result<()>;
}
