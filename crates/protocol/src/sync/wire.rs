//! The requests and responses of sync.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    Ancestry, Certificate, Committee, Handover, Header, HeaderRun, Height, StoredHeader,
};
use keyturn_crypto::Hash;

use keyturn_storage::{Extent, LogSegment, Stock};

use super::PackedPiece;
use crate::Dialect;

/// A reply takes no further epoch, handover or body once it is this long.
pub const REPLY_BYTES: usize = 1 << 20;
/// A longer body is sent in pieces of this length.
pub(crate) const PIECE_BYTES: usize = 2 << 20;
/// The most epochs, handovers or bodies in one reply, and snapshots in [`Holdings`].
pub(crate) const MAX_ITEMS: usize = 64;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub id: u64,
    pub ask: Ask,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ask {
    /// Only the [`Holdings`].
    Holdings,
    /// The headers after `after`, for a node that knows `committees` committees. If they are at
    /// most `bodies`, their bodies too, so that a short way takes one round trip.
    Next { after: Height, committees: u32, bodies: u8 },
    /// The handovers from the one to committee `first` on, and then proof of the last header.
    Handovers { first: u32 },
    /// Whole epochs.
    Runs { first: u64, count: u8 },
    /// Bodies, the first of them from the byte `offset` on.
    Bodies { first: Height, count: u8, offset: u32, certificates: bool },
    /// One part of a snapshot.
    Part { height: Height, index: u32 },
    /// One block's own certificate.
    Certificate { height: Height },
    /// A header, and the committee that it names for the next height.
    NextCommittee { height: Height },
    /// All that it takes to go on from the start of this height's epoch.
    EpochStart { height: Height },
    /// Which bodies are held, and which are kept for good.
    Stock,
    /// As `Bodies`, but also those that lack their signatures. It goes only to a peer that has
    /// answered `Stock`.
    AnyBodies { first: Height, count: u8, offset: u32, certificates: bool },
    /// To read back these epochs, which the asker would prune. It too follows an answer to `Stock`.
    /// With a count of 0, it asks for the heights from `first` on whose certificates the peer does not
    /// need. Releases up to 0.4.0 answer that with none.
    Promise { first: u64, count: u8 },
    /// A segment of the log of references, as that stood with `size` entries. Only a chain of protocol
    /// version 5 has any, and every peer that has reached it can read this.
    LogSegment { number: u64, size: u64 },
    /// As `AnyBodies`, but one that is mostly signatures comes without them. It too needs protocol version 5.
    LeanBodies { first: Height, count: u8, offset: u32, certificates: bool },
    /// Any of the three requests for bodies, whose pieces may come packed.
    PackedBodies { copies: Copies, first: Height, count: u8, offset: u32, certificates: bool },
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response {
    pub id: u64,
    pub holdings: Holdings,
    pub reply: Reply,
}

/// What a node claims to hold.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Holdings {
    pub extent: Extent,
    pub snapshots: Vec<Height>,
}

/// A list holds the first items that were asked for, as many as fit.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Nothing,
    Next {
        #[borsh(deserialize_with = "short_list")]
        stretches: Vec<Stretch>,
        #[borsh(deserialize_with = "short_list")]
        pieces: Vec<Piece>,
    },
    Handovers {
        #[borsh(deserialize_with = "short_list")]
        handovers: Vec<Handover>,
        tip: Option<Box<(Header, Certificate)>>,
    },
    Runs(#[borsh(deserialize_with = "short_list")] Vec<HeaderRun>),
    Bodies(#[borsh(deserialize_with = "short_list")] Vec<Piece>),
    Part(Vec<u8>),
    Certificate(Certificate),
    NextCommittee(Box<(Header, Committee)>),
    EpochStart(Box<EpochStartProof>),
    Stock {
        held: Stock,
        kept_for_good: Stock,
    },
    /// What the sender keeps for good, and has just read back.
    Promise(Stock),
    LogSegment(LogSegment),
    PackedBodies(#[borsh(deserialize_with = "short_list")] Vec<PackedPiece>),
}

impl Ask {
    pub(crate) fn dialect(&self) -> Dialect {
        match self {
            Self::Holdings
            | Self::Next { .. }
            | Self::Handovers { .. }
            | Self::Runs { .. }
            | Self::Bodies { .. }
            | Self::Part { .. }
            | Self::Certificate { .. }
            | Self::NextCommittee { .. }
            | Self::EpochStart { .. }
            | Self::Stock
            | Self::AnyBodies { .. }
            | Self::Promise { .. }
            | Self::LogSegment { .. }
            | Self::LeanBodies { .. } => Dialect::Four,
            Self::PackedBodies { .. } => Dialect::Five,
        }
    }
}

impl Reply {
    pub(crate) fn is_confidential(&self) -> bool {
        match self {
            Self::Next { pieces, .. } => !pieces.is_empty(),
            Self::Bodies(_) | Self::PackedBodies(_) | Self::Part(_) | Self::LogSegment(_) => true,
            Self::Nothing | Self::Handovers { .. } | Self::Runs(_) | Self::Certificate(_) => false,
            Self::NextCommittee(_) | Self::EpochStart(_) => false,
            Self::Stock { .. } | Self::Promise(_) => false,
        }
    }

    pub(crate) fn dialect(&self) -> Dialect {
        match self {
            Self::Nothing
            | Self::Next { .. }
            | Self::Handovers { .. }
            | Self::Runs(_)
            | Self::Bodies(_)
            | Self::Part(_)
            | Self::Certificate(_)
            | Self::NextCommittee(_)
            | Self::EpochStart(_)
            | Self::Stock { .. }
            | Self::Promise(_)
            | Self::LogSegment(_) => Dialect::Four,
            Self::PackedBodies(_) => Dialect::Five,
        }
    }
}

/// An empty item takes twenty times the memory that it takes on the wire, so the count is checked first.
fn short_list<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Vec<T>> {
    let count = u32::deserialize_reader(reader)? as usize;
    if count > MAX_ITEMS {
        let cause = format!("a reply has {count} items, and may have {MAX_ITEMS}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, cause));
    }
    (0..count).map(|_| T::deserialize_reader(reader)).collect()
}

/// Proves where an epoch starts, to a node that trusts one of its headers.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochStartProof {
    /// The last header before the epoch, and the path from it to the trusted one.
    pub last: Header,
    pub ancestry: Ancestry,
    /// The epoch's own.
    pub committee: Committee,
}

/// Headers up to the end of their epoch, or to the sender's last.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stretch {
    pub headers: Vec<StoredHeader>,
    /// As the last header names it.
    pub next_committee: Hash,
    /// That committee, if it is new to the asker.
    pub committee: Option<Committee>,
    /// The commit certificate of the last header.
    pub certificate: Certificate,
}

/// A body's encoding, or `PIECE_BYTES` of it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Piece {
    pub bytes: Vec<u8>,
    pub is_last: bool,
    /// With a last piece, the block's own certificate, if it was asked for and is held.
    pub certificate: Option<Certificate>,
}

/// Which copies of a body will do.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Copies {
    #[default]
    Signed,
    /// Also one without its signatures, which gives receipts and the state, but fails an audit.
    Any,
    /// The same, and long signatures are left out.
    Lean,
}

impl Ask {
    pub(crate) fn for_bodies(
        copies: Copies,
        first: Height,
        count: u8,
        offset: u32,
        certificates: bool,
    ) -> Self {
        match copies {
            Copies::Signed => Self::Bodies { first, count, offset, certificates },
            Copies::Any => Self::AnyBodies { first, count, offset, certificates },
            Copies::Lean => Self::LeanBodies { first, count, offset, certificates },
        }
    }

    /// How it goes to a peer of `dialect`.
    pub(crate) fn packed_for(self, dialect: Dialect) -> Self {
        let (Self::Bodies { first, count, offset, certificates }
        | Self::AnyBodies { first, count, offset, certificates }
        | Self::LeanBodies { first, count, offset, certificates }) = self
        else {
            return self;
        };
        let packed =
            Self::PackedBodies { copies: self.copies(), first, count, offset, certificates };
        if packed.dialect() <= dialect { packed } else { self }
    }

    /// The part of it that a closed network answers for anyone. So a stranger gets a reply, and costs no
    /// read of what would not be sent.
    pub fn public_part(self) -> Self {
        match self {
            Self::Next { after, committees, .. } => Self::Next { after, committees, bodies: 0 },
            Self::Handovers { .. }
            | Self::Runs { .. }
            | Self::Certificate { .. }
            | Self::NextCommittee { .. }
            | Self::EpochStart { .. }
            | Self::Stock
            | Self::Promise { .. } => self,
            _ => Self::Holdings,
        }
    }

    /// What it asks for, whether or not that may come packed.
    pub fn plain(self) -> Self {
        match self {
            Self::PackedBodies { copies, first, count, offset, certificates } => {
                Self::for_bodies(copies, first, count, offset, certificates)
            }
            plain => plain,
        }
    }

    pub(crate) fn copies(&self) -> Copies {
        match self {
            Self::AnyBodies { .. } => Copies::Any,
            Self::LeanBodies { .. } => Copies::Lean,
            Self::PackedBodies { copies, .. } => *copies,
            _ => Copies::Signed,
        }
    }

    pub(crate) fn is_bulk(&self) -> bool {
        matches!(self, Self::Runs { .. } | Self::Part { .. } | Self::LogSegment { .. })
            || self.bodies().is_some()
    }

    pub(crate) fn bodies(&self) -> Option<Range<Height>> {
        let (Self::Bodies { first, count, .. }
        | Self::AnyBodies { first, count, .. }
        | Self::LeanBodies { first, count, .. }) = *self
        else {
            return None;
        };
        Some(first..first + count.into())
    }

    /// The byte of a body from which it asks.
    pub(crate) fn offset(&self) -> u32 {
        match *self {
            Self::Bodies { offset, .. }
            | Self::AnyBodies { offset, .. }
            | Self::LeanBodies { offset, .. } => offset,
            _ => 0,
        }
    }

    pub(crate) fn epochs(&self) -> Option<Range<u64>> {
        let Self::Runs { first, count } = *self else { return None };
        Some(first..first.saturating_add(count.into()))
    }
}
