//! The frames inside a link's TLS stream: a kind byte, a 32-bit length, and that many bytes.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use keyturn_chain::pass::KeyProof;
use keyturn_chain::{Format, Height, ValidatorId, decode};
use keyturn_crypto::{Hash, Keys, Signatures};
use keyturn_protocol::{Cargo, Consensus, Dialect, Item, Message, Want};

use super::board::Condition;
use super::directory::Announcement;
use super::fault::Fault;
use super::heights::Question;
use super::identity::Proof;
use super::limits::{Allowance, MAX_SIGNAL_BYTES, PIECE_BYTES};
use super::process::ProcessProof;

pub const HEAD_BYTES: usize = 5;

/// What the two ends of a link say about the link itself.
///
/// The tag 0 was the hello of release 0.1.
#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Signal {
    Proof(Proof) = 1,
    Ping = 2,
    Pong = 3,
    /// The sender has moved to another link, and writes no more to this one.
    Done = 4,
    Hello(Hello) = 5,
    Condition(Condition) = 6,
    Address(Announcement) = 7,
    /// Asks for these validators' announcements, where they are later than the given time.
    WantAddresses(Vec<(ValidatorId, u64)>) = 8,
    /// The sender, which was loading its state at its hello, now wants votes and batches.
    Loaded = 9,
    AskHeight(Question) = 10,
    Height {
        nonce: u64,
        height: Height,
    } = 11,
    /// The validator that the sender would be, while it lacks a key to prove that with.
    LacksKey(Option<ValidatorId>) = 12,
    /// [`Self::WantAddresses`] from a guest that proves the keys which the pending proposal would seat.
    NewSeatWantsAddresses(Proof, Vec<(ValidatorId, u64)>) = 13,
    /// From dialect 5 on, asks the link's dialer to open a [vote connection](super::pairing).
    Invite = 14,
    /// The first frame of that connection, with its sender's tag.
    Join([u8; 32]) = 15,
    /// All further votes of the sender come on that connection.
    Moved = 16,
    /// From dialect 5 on: the network is closed, and this is whether the receiver gets more than its
    /// public part. It asks for the receiver's [link keys](super::clearance).
    Closed {
        may_read: bool,
    } = 20,
    /// With their signatures on this end of the link.
    LinkKeys(Keys, Signatures) = 21,
    /// For the last of those.
    Warrant(KeyProof) = 22,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub format: Format,
    pub network: Hash,
    /// The port on which the sender listens, which spares the receiver a second link to it.
    pub port: u16,
    pub proof: Option<Proof>,
    pub process: ProcessProof,
    pub is_loading: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Signal,
    Message,
    /// A part of a long message. Other frames may come between its parts.
    Piece,
    LastPiece,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Signal, Self::Message, Self::Piece, Self::LastPiece];

    pub fn head(self, length: usize) -> [u8; HEAD_BYTES] {
        let [a, b, c, d] = u32::try_from(length).expect("no message has 4 GiB").to_le_bytes();
        [self as u8, a, b, c, d]
    }
}

/// A message's place among the others that wait for a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Precedence {
    /// Keeps its order with all but bulk messages.
    InTurn,
    /// The same, in a frame of its own kind.
    Signal,
    /// A signal that goes before transfers where a vote would, and makes no vote wait for them.
    QuickSignal,
    /// The same for a request of sync, which rests on nothing that was sent before.
    Request,
    /// Goes before transfers.
    Vote,
    /// A batch, a bundle for one, or a mark behind those. On one connection, no draft comes before it.
    Transfers,
    /// Goes only while nothing else waits.
    Bulk,
}

impl Precedence {
    /// Whether a later vote waits for it.
    pub fn is_fixed(self) -> bool {
        matches!(self, Self::InTurn | Self::Signal | Self::Vote)
    }
}

/// A message that is encoded once, for any number of links.
#[derive(Debug, Clone)]
pub struct Encoded {
    pub(super) bytes: Bytes,
    pub(super) precedence: Precedence,
    /// Whether its answer may be long.
    pub(super) is_request: bool,
    pub(super) dialect: Dialect,
    pub(super) goes_with_votes: bool,
    pub(super) is_confidential: bool,
}

impl Encoded {
    pub fn new(message: &Message) -> Self {
        let precedence = match message {
            _ if message.is_bulk() => Precedence::Bulk,
            Message::Request(_) => Precedence::Request,
            Message::Consensus(Consensus::Vote(_)) => Precedence::Vote,
            Message::Consensus(Consensus::Relayed(items)) => match items.first() {
                Some(Item::Vote(_)) => Precedence::Vote,
                Some(Item::Batch(_)) => Precedence::Transfers,
                _ => Precedence::InTurn,
            },
            Message::Consensus(
                Consensus::Batch(_)
                | Consensus::Forward(_)
                | Consensus::Mark(_)
                | Consensus::Reminder(_),
            ) => Precedence::Transfers,
            _ => Precedence::InTurn,
        };
        let is_request = matches!(
            message,
            Message::Request(_)
                | Message::Consensus(Consensus::Want(Want::Block(..) | Want::Batches(_)))
        );
        let (dialect, goes_with_votes) = (message.dialect(), message.goes_with_votes());
        let is_confidential = message.is_confidential();
        Self {
            is_request,
            dialect,
            goes_with_votes,
            is_confidential,
            ..Self::with(message, precedence)
        }
    }

    /// Sends `value` in a message's place, whether or not it is one.
    pub fn of(value: &impl BorshSerialize, bulk: bool) -> Self {
        Self::with(value, if bulk { Precedence::Bulk } else { Precedence::InTurn })
    }

    pub fn ask_height(question: Question) -> Self {
        Self { goes_with_votes: true, ..Self::signal(&Signal::AskHeight(question)) }
    }

    pub fn tell_height(nonce: u64, height: Height) -> Self {
        Self { goes_with_votes: true, ..Self::signal(&Signal::Height { nonce, height }) }
    }

    pub(super) fn signal(signal: &Signal) -> Self {
        let is_quick = matches!(
            signal,
            Signal::Ping | Signal::Pong | Signal::AskHeight(_) | Signal::Height { .. }
        );
        Self::with(signal, if is_quick { Precedence::QuickSignal } else { Precedence::Signal })
    }

    pub(super) fn with(value: &impl BorshSerialize, precedence: Precedence) -> Self {
        let mut bytes = Vec::with_capacity(borsh::object_length(value).expect("it has a length"));
        value.serialize(&mut bytes).expect("a vector takes every write");
        Self {
            bytes: bytes.into(),
            precedence,
            is_request: false,
            dialect: Dialect::Four,
            goes_with_votes: false,
            is_confidential: false,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

#[derive(Debug)]
pub enum Incoming {
    Signal(Signal),
    /// With its cargo and the length of its encoding.
    Message(Message, Cargo, usize),
}

/// Turns a stream into messages. It holds memory only while one is unfinished.
#[derive(Debug, Default)]
pub struct Deframer {
    /// The start of a frame.
    partial: Vec<u8>,
    /// The pieces so far of a long message.
    bulk: Vec<u8>,
    refuses_data: bool,
}

impl Deframer {
    /// From now on the stream is a vote connection.
    pub fn refuse_data(&mut self) {
        self.refuses_data = true;
    }

    fn message(&self, bytes: &[u8]) -> Result<Incoming, Fault> {
        let decode = if self.refuses_data { Message::decode_among_votes } else { Message::decode };
        Ok(Incoming::Message(decode(bytes)?, Cargo::of(bytes), bytes.len()))
    }

    pub fn feed(&mut self, mut bytes: &[u8], into: &mut Vec<Incoming>) -> Result<(), Fault> {
        while !bytes.is_empty() {
            // Most frames arrive whole, and are decoded where they lie.
            if self.partial.is_empty()
                && let Some((kind, length)) = parse_head(bytes)?
                && let Some((body, rest)) = bytes[HEAD_BYTES..].split_at_checked(length)
            {
                self.finish(kind, body, into)?;
                bytes = rest;
                continue;
            }
            let length = parse_head(&self.partial)?.map_or(0, |(_, length)| length);
            // The peer may lie about the length, so at most one piece is reserved in advance.
            self.partial.reserve_exact(
                (HEAD_BYTES + length.min(PIECE_BYTES)).saturating_sub(self.partial.len()),
            );
            let wanted = HEAD_BYTES + length - self.partial.len();
            let (taken, rest) = bytes.split_at(wanted.min(bytes.len()));
            self.partial.extend_from_slice(taken);
            bytes = rest;
            if let Some((kind, length)) = parse_head(&self.partial)?
                && self.partial.len() == HEAD_BYTES + length
            {
                let frame = mem::take(&mut self.partial);
                self.finish(kind, &frame[HEAD_BYTES..], into)?;
            }
        }
        Ok(())
    }

    /// Refuses an unfinished message as soon as it is known to be too long for its cargo.
    pub fn check(&self, allowance: &Allowance) -> Result<(), Fault> {
        let declared = parse_head(&self.partial)?.map_or(0, |(_, length)| length);
        if let Some(begun @ [_, _, ..]) = self.partial.get(HEAD_BYTES..) {
            allowance.check(Cargo::of(begun), declared)?;
        }
        allowance.check(Cargo::of(&self.bulk), self.bulk.len())
    }

    /// Whether a part of a response of sync has come, and the rest has not.
    pub fn is_amid_history(&self) -> bool {
        let frame = self.partial.get(HEAD_BYTES..).filter(|_| self.bulk.is_empty());
        let is_signal = self.partial.first() == Some(&(Kind::Signal as u8));
        Cargo::of(frame.filter(|_| !is_signal).unwrap_or(&self.bulk)) == Cargo::History
    }

    pub fn unfinished_bytes(&self) -> usize {
        self.partial.len() + self.bulk.len()
    }

    fn finish(&mut self, kind: Kind, body: &[u8], into: &mut Vec<Incoming>) -> Result<(), Fault> {
        match kind {
            Kind::Signal => into.push(Incoming::Signal(decode(body)?)),
            Kind::Message => into.push(self.message(body)?),
            Kind::Piece | Kind::LastPiece if self.refuses_data => return Err(Fault::NotForVotes),
            Kind::Piece if body.len() < PIECE_BYTES => {
                return Err(Fault::Misbehaved("only a message's last piece may be short"));
            }
            Kind::Piece => self.bulk.extend_from_slice(body),
            Kind::LastPiece => {
                let mut whole = mem::take(&mut self.bulk);
                whole.extend_from_slice(body);
                into.push(self.message(&whole)?);
            }
        }
        Ok(())
    }
}

fn parse_head(bytes: &[u8]) -> Result<Option<(Kind, usize)>, Fault> {
    let Some(&[kind, a, b, c, d]) = bytes.first_chunk() else { return Ok(None) };
    let kind = *Kind::ALL.get(usize::from(kind)).ok_or(Fault::UnknownFrame(kind))?;
    let bytes = u32::from_le_bytes([a, b, c, d]) as usize;
    let limit = match kind {
        Kind::Signal => MAX_SIGNAL_BYTES,
        Kind::Piece | Kind::LastPiece => PIECE_BYTES,
        // Its limit depends on who the peer is, which the same read may only now be telling.
        Kind::Message => usize::MAX,
    };
    if bytes > limit { Err(Fault::TooLong { bytes, limit }) } else { Ok(Some((kind, bytes))) }
}
