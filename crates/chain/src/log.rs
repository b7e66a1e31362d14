//! The log of lasting references, and proofs from it that need no body.
//!
//! From protocol version 5, every outcome of an order with no `created` adds one entry. The state
//! commits to the tree over all of them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    AccountId, AccountProof, Header, Height, Life, Order, Outcome, Place, Reason, Reference,
    Rejection, TransferId, merkle,
};

/// A reference, and the number of the account that used it. No two entries have the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshDeserialize)]
pub struct LogKey {
    pub sender: u32,
    pub reference: Reference,
}

impl LogKey {
    pub const BYTES: usize = 20;

    #[inline]
    pub fn from_bytes(&[a, b, c, d, ref reference @ ..]: &[u8; Self::BYTES]) -> Self {
        Self { sender: u32::from_le_bytes([a, b, c, d]), reference: Reference(*reference) }
    }

    /// Its encoding.
    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::BYTES] {
        let mut bytes = [0; Self::BYTES];
        bytes[..4].copy_from_slice(&self.sender.to_le_bytes());
        bytes[4..].copy_from_slice(&self.reference.0);
        bytes
    }
}

/// As it would be derived, but in one write. A snapshot is mostly these when traffic is heavy.
impl BorshSerialize for LogKey {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.to_bytes())
    }
}

/// Words hash several times faster than bytes do.
impl std::hash::Hash for LogKey {
    #[inline]
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        (self.sender, u128::from_le_bytes(self.reference.0)).hash(hasher);
    }
}

/// The one use of a lasting reference, or from protocol version 7 the end of a lasting hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LogEntry {
    pub key: LogKey,
    pub height: Height,
    /// The transfer's place in its block.
    pub position: u32,
    /// It is also the digest of the payment: see [`Self::is_of`]. The [end of a hold](Self::of_end) has
    /// no id here.
    pub transfer: TransferId,
    pub outcome: Outcome,
}

impl LogEntry {
    /// The length of every entry's encoding.
    pub const BYTES: usize = LogKey::BYTES + 45;

    pub fn place(&self) -> Place {
        Place { height: self.height, position: self.position }
    }

    /// Whether `order`, which is no bulk, is an attempt at the payment that this entry records. The id
    /// shows how long that payment lived, which is all in which two attempts may differ.
    pub fn is_of(&self, order: &Order) -> bool {
        !self.key.is_of_end() && self.attempt_at(order).id() == self.transfer
    }

    pub(crate) fn attempt_at(&self, order: &Order) -> Order {
        let life = if self.transfer.is_long() { Life::Long } else { Life::Window };
        Order { last_valid: self.transfer.last_valid(), life, ..order.clone() }
    }
}

impl BorshSerialize for LogEntry {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let outcome = self.outcome.to_byte();
        (&self.key, self.height, self.position, &self.transfer, outcome).serialize(writer)
    }
}

impl BorshDeserialize for LogEntry {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (key, height, position, transfer) = BorshDeserialize::deserialize_reader(reader)?;
        let outcome = Outcome::from_byte(u8::deserialize_reader(reader)?)?;
        Ok(Self { key, height, position, transfer, outcome })
    }
}

/// What a state holds of the log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogSummary {
    /// The first height of protocol version 5. The log knows nothing of earlier blocks.
    pub since: Height,
    pub size: u64,
    pub root: Hash,
}

/// Shows what became of a lasting reference. Nothing shows that the log lacks one.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogProof {
    pub entry: LogEntry,
    pub index: u64,
    /// In the log of `sender`'s state.
    pub path: Vec<Hash>,
    /// Ties the entry's account number to an id.
    pub sender: AccountProof,
}

/// What a used reference means for an order that has it. Each is final.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// This payment has had its outcome.
    Own(Outcome),
    /// A `Cancel` has used the reference.
    Cancelled,
    /// Another payment has used the reference.
    Conflict,
}

impl LogProof {
    /// Checks that `header` commits to the entry. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        self.sender.check(header)?;
        self.check_entry()
    }

    /// The part of [`Self::check`] that remains once `sender` is checked.
    pub fn check_entry(&self) -> Result<(), Rejection> {
        let is_senders = self.entry.key.sender == self.sender.position;
        let log = self.sender.state.log.filter(|_| is_senders).ok_or(Rejection::State)?;
        merkle::verify(merkle::leaf(&self.entry), self.index, log.size, &self.path, &log.root)
    }

    pub fn sender_id(&self) -> AccountId {
        self.sender.account.posting.account
    }

    /// What it proves of `order`, which is no bulk. It proves nothing if the order has another sender
    /// or reference, or a `created`.
    pub fn fate_of(&self, order: &Order) -> Option<Fate> {
        let is_named =
            (order.sender, order.reference) == (self.sender_id(), self.entry.key.reference);
        (is_named && order.is_lasting(0)).then(|| match self.entry.outcome {
            Outcome::Rejected(Reason::Cancelled) => Fate::Cancelled,
            outcome if self.entry.is_of(order) => Fate::Own(outcome),
            _ => Fate::Conflict,
        })
    }
}

/// Stands in for the receipt of a transfer whose block is pruned. It does not prove that block's time.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogReceipt {
    /// Of the block whose state has the entry, which may be any from the transfer's on.
    pub header: Header,
    pub proof: LogProof,
    /// The log has only its id, so only someone who knows the payment can add it.
    pub order: Option<Order>,
}

impl LogReceipt {
    /// With the order that the entry records, if that is an attempt at `payment`.
    pub fn naming(self, payment: &Order) -> Self {
        let entry = &self.proof.entry;
        Self { order: entry.is_of(payment).then(|| entry.attempt_at(payment)), ..self }
    }

    /// Evidence for its header completes the proof.
    pub fn check(&self) -> Result<(), Rejection> {
        self.proof.check(&self.header)?;
        // No bulk has an entry's id, and an id covers the sender and the reference.
        match &self.order {
            Some(order) if order.id() != self.proof.entry.transfer => {
                Err(Rejection::Malformed("its order is not the one in the log".to_owned()))
            }
            _ => Ok(()),
        }
    }
}
