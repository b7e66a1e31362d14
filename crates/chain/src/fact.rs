//! The logged ends of holds, and proofs from the log that hold no account's record.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Domain, Hash};

use crate::{
    Header, Height, LogEntry, LogKey, Order, Outcome, Place, Pledge, ReasonCode, Rejection,
    StateSummary, TransferId, merkle,
};

/// How much of its pledge's hash a logged end has. The reason code fills the place of an id.
const PLEDGE_BYTES: usize = 28;

fn digest(pledge: &Pledge) -> Hash {
    Hash::of(Domain::new("keyturn/1/end"), pledge)
}

impl LogKey {
    /// No account's number has this bit, so no order can have a key with it.
    pub const END: u32 = 1 << 31;

    /// The key under which the end is logged of the hold that has this key.
    pub fn of_end(self) -> Self {
        Self { sender: self.sender | Self::END, ..self }
    }

    pub fn is_of_end(self) -> bool {
        self.sender & Self::END != 0
    }
}

impl LogEntry {
    /// The end of a hold whose sender has the number `payer`, by the transfer at this place.
    pub fn of_end(
        Place { height, position }: Place,
        (payer, pledge): (u32, &Pledge),
        outcome: Outcome,
        code: ReasonCode,
    ) -> Self {
        let Hash(mut bytes) = digest(pledge);
        bytes[PLEDGE_BYTES..].copy_from_slice(&code.to_bytes());
        let key = LogKey { sender: payer, reference: pledge.reference }.of_end();
        Self { key, height, position, transfer: TransferId(bytes), outcome }
    }

    /// Whether it records the end of the hold with this `pledge`.
    pub fn ends(&self, pledge: &Pledge) -> bool {
        self.key.is_of_end() && self.transfer.0[..PLEDGE_BYTES] == digest(pledge).0[..PLEDGE_BYTES]
    }

    /// Why its hold was declined, if it records that and a reason was given.
    pub fn reason_code(&self) -> ReasonCode {
        let bytes = self.transfer.0.last_chunk().filter(|_| self.key.is_of_end());
        bytes.and_then(|it| ReasonCode::from_bytes(*it).ok()).unwrap_or_default()
    }

    /// Rises along the log. A transfer's own entry comes before that of the hold which it ends.
    pub fn rank(&self) -> (Height, u32, bool) {
        (self.height, self.position, self.key.is_of_end())
    }
}

/// An entry's place in the log of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inclusion {
    pub entry: LogEntry,
    pub index: u64,
    pub path: Vec<Hash>,
    pub state: StateSummary,
}

/// What an entry of the log is about. Either names its accounts, so no record has to tie a number to an id.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    Order(Order),
    End(Pledge),
}

/// Shows either party what became of a lasting order or hold, also once its block is pruned.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogFact {
    /// Of the block whose state has the entry, which may be any from the transfer's on.
    pub header: Header,
    pub inclusion: Inclusion,
    pub fact: Fact,
}

impl Fact {
    /// It as `entry` records it, if that does. An order may be any attempt at the payment.
    pub fn as_in(&self, entry: &LogEntry) -> Option<Self> {
        match self {
            Self::Order(order) => entry.is_of(order).then(|| Self::Order(entry.attempt_at(order))),
            Self::End(pledge) => entry.ends(pledge).then(|| self.clone()),
        }
    }
}

impl LogFact {
    /// Checks that its header commits to the entry, and that to the fact. Evidence for that header
    /// completes the proof.
    pub fn check(&self) -> Result<(), Rejection> {
        let Inclusion { entry, index, path, state } = &self.inclusion;
        let log =
            state.log.filter(|_| state.root() == self.header.state).ok_or(Rejection::State)?;
        merkle::verify(merkle::leaf(entry), *index, log.size, path, &log.root)?;
        if self.fact.as_in(entry).as_ref() == Some(&self.fact) {
            return Ok(());
        }
        Err(Rejection::Malformed("the log's entry is of another order or hold".to_owned()))
    }
}
