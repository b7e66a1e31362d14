//! What nodes say to each other.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Certificate, Height, Rejection, Round, ValidatorId, Vote};
use keyturn_crypto::Hash;
use keyturn_ledger::{Batch, Bundle};
use keyturn_mempool::{Draft, OfferName, Peer};

use crate::{Answer, Block, Inquiry, Item, sync};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum To {
    One(Peer),
    /// Every linked validator, with `first` served before the others.
    Validators {
        first: Option<ValidatorId>,
    },
    Guests,
}

/// The set of messages that a peer reads. It closes a link on any other.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Dialect {
    /// That of releases 0.3 and 0.4, which every peer reads.
    #[default]
    Four,
    Five,
}

impl Dialect {
    pub const NEWEST: Self = Self::Five;
}

#[derive(Debug, Clone)]
pub struct Outgoing {
    pub to: To,
    pub message: Message,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// For the replica.
    Consensus(Consensus),
    /// For the sync server.
    Request(sync::Request),
    /// For the executor.
    Response(sync::Response),
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Consensus {
    Vote(Vote) = 0,
    Proposal(Proposal) = 1,
    /// Pushed by its own lane, or sent by anyone in answer to a [`Want`].
    Batch(Arc<Batch>) = 2,
    /// Asks the receiver to put these in its own lane.
    Forward(Bundle) = 3,
    /// Tells a leader which batches the sender holds, by the first bytes of their hashes.
    Holding {
        height: Height,
        batches: Vec<u64>,
    } = 4,
    Want(Want) = 5,
    Certificate(Arc<Certificate>) = 6,
    Block(Arc<Block>) = 7,
    Inquiry(Inquiry) = 8,
    Answer(Box<Answer>) = 9,
    /// The sender's last committed height, and whether it votes. A clean stop's goodbye is one.
    Presence {
        height: Height,
        voting: bool,
    } = 10,
    Draft(Draft) = 11,
    Feed(Feed) = 14,
    /// Items of the sender's column, all of one kind.
    Relayed(Arc<Vec<Item>>) = 15,
    /// Tells a coming leader which batches wait in the sender's lane, by the first bytes of their hashes.
    Vouch(Vec<u64>) = 16,
    /// The sender's wall clock, in milliseconds since 1970.
    Clock {
        wall_ms: u64,
    } = 17,
    /// From protocol version 6 on, asks for the receiver's wall clock. It holds the sender's monotonic one.
    AskClock {
        asked_ms: u64,
    } = 18,
    TimedClock {
        asked_ms: u64,
        wall_ms: u64,
    } = 19,
    /// Names to a coming leader the sender's batches that have missed a block. It follows them on their
    /// connection, so the leader asks for none that is still on its way there.
    Reminder(Vec<u64>) = 20,
    /// Asks for those of a reminder's batches that the sender lacks.
    Lacking(Vec<u64>) = 21,
    /// The sender's lane has no room for the forwarded transfers that begin with this one.
    Declined(OfferName) = 22,
    /// Asks for the mark of this number.
    AskMark(u32) = 30,
    /// It comes behind all the batches that its sender had for the receiver when it was asked.
    Mark(u32) = 31,
    /// The sender's word of that mark, which waits for no batch.
    MarkSent(u32) = 32,
    /// The sender relays for more than its share. It goes on until the receiver has chosen otherwise.
    Crowded = 33,
}

impl Consensus {
    fn dialect(&self) -> Dialect {
        match self {
            Self::Vote(_)
            | Self::Proposal(_)
            | Self::Batch(_)
            | Self::Forward(_)
            | Self::Holding { .. }
            | Self::Want(
                Want::Certificates { .. } | Want::Block(..) | Want::Batches(_) | Want::Drafted(_),
            )
            | Self::Certificate(_)
            | Self::Block(_)
            | Self::Inquiry(_)
            | Self::Answer(_)
            | Self::Presence { .. }
            | Self::Draft(_)
            | Self::Feed(
                Feed::Start | Feed::Own | Feed::Votes | Feed::Column { .. } | Feed::Nothing,
            )
            | Self::Relayed(_)
            | Self::Vouch(_)
            | Self::Clock { .. }
            | Self::AskClock { .. }
            | Self::TimedClock { .. } => Dialect::Four,
            Self::Feed(Feed::Heights) => Dialect::Five,
            Self::Reminder(_) | Self::Lacking(_) | Self::Declined(_) => Dialect::Five,
            Self::AskMark(_) | Self::Mark(_) | Self::MarkSent(_) | Self::Crowded => Dialect::Five,
        }
    }

    /// Asks for a sign of life. Every build answers a request for the certificates of a height that it
    /// has committed with its presence.
    pub(crate) fn ping() -> Self {
        Self::Want(Want::Certificates {
            height: Height::GENESIS,
            prepared: vec![],
            skipped: vec![],
        })
    }
}

/// Which items the sender wants from the receiver, from now on.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Feed {
    /// As `Own`, on a new link. It also says that the sender can relay.
    Start = 1,
    /// The receiver's own, with the votes that it has cast at its open height and its last commit.
    Own = 2,
    /// As `Own`, but with no batches: a relay brings those, or the receiver does not know `Heights`.
    Votes = 3,
    /// Those of the receiver's whole column, its own among them, for the block at `from` and later
    /// ones. The sender holds the batches `but` already.
    Column { from: Height, but: Vec<u64> } = 4,
    /// None, since a relay brings them.
    Nothing = 5,
    /// None, since sync brings the sender its blocks. It wants a presence now and after each block, as
    /// guests get.
    Heights = 6,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub vote: Vote,
    /// Right after a [`Draft`], it lacks its list of batches. That list grows with the committee and
    /// goes to all of it, and the header's hash shows whether the draft gave the right one.
    pub block: Arc<Block>,
    /// How long after its due time the leader sent this. It is unsigned, and only tunes the pace.
    pub late_us: u32,
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub enum Want {
    /// The certificates of `height`, but for the rounds whose certificate the asker holds.
    Certificates {
        height: Height,
        prepared: Vec<Round>,
        skipped: Vec<Round>,
    },
    /// With those of its batches that a draft named by these first bytes, and the asker lacks.
    Block(Hash, Vec<u64>),
    Batches(Vec<Hash>),
    /// Those of these batches of a draft that are of the receiver's column.
    Drafted(Vec<u64>),
}

/// The kinds of message that have a longest length of their own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cargo {
    /// A batch, or a bundle for one.
    Transfers,
    /// A certificate, an answer, or relayed items.
    Signatures,
    /// A response of sync.
    History,
    Other,
}

impl Cargo {
    /// By the tags that an encoded [`Message`] starts with, so that one which is too long can be
    /// refused before it is read or decoded.
    pub fn of(encoded: &[u8]) -> Self {
        match encoded {
            [0, 2 | 3, ..] => Self::Transfers,
            [0, 6 | 9 | 15, ..] => Self::Signatures,
            [2, ..] => Self::History,
            _ => Self::Other,
        }
    }
}

impl Message {
    /// As [`keyturn_chain::decode`], but it encodes no batch again to hash it.
    pub fn decode(bytes: &[u8]) -> Result<Self, Rejection> {
        Self::decode_with(bytes, Batch::decode_first)
    }

    /// The same for a vote connection. It decodes nothing that holds transfers or history.
    pub fn decode_among_votes(bytes: &[u8]) -> Result<Self, Rejection> {
        const MISPLACED: &str = "data has come on a vote connection";
        if matches!(Cargo::of(bytes), Cargo::Transfers | Cargo::History) {
            return Err(Rejection::Malformed(MISPLACED.to_owned()));
        }
        Self::decode_with(bytes, |_| Err(io::Error::other(MISPLACED)))
    }

    fn decode_with(
        bytes: &[u8],
        read_batch: fn(&mut &[u8]) -> io::Result<Batch>,
    ) -> Result<Self, Rejection> {
        let read_item = |rest: &mut &[u8]| match rest.strip_prefix(&[0]) {
            Some(batch) => {
                *rest = batch;
                read_batch(rest).map(|batch| Item::Batch(batch.into()))
            }
            None => Item::deserialize(rest),
        };
        let read = || {
            let (message, mut rest);
            match bytes {
                [0, 2, batch @ ..] => {
                    rest = batch;
                    message = Consensus::Batch(read_batch(&mut rest)?.into());
                }
                [0, 15, list @ ..] => {
                    rest = list;
                    let items = (0..u32::deserialize(&mut rest)?).map(|_| read_item(&mut rest));
                    message = Consensus::Relayed(Arc::new(items.collect::<io::Result<_>>()?));
                }
                _ => return borsh::from_slice(bytes),
            }
            <()>::try_from_slice(rest).map(|()| Self::Consensus(message))
        };
        let malformed = |error: io::Error| Rejection::Malformed(error.to_string());
        read().map_err(|error| error.downcast().unwrap_or_else(malformed))
    }

    /// Whether it takes a link's vote connection. Between the two connections no order holds.
    pub fn goes_with_votes(&self) -> bool {
        match self {
            Self::Consensus(Consensus::Relayed(items)) => {
                !items.iter().any(|item| matches!(item, Item::Batch(_)))
            }
            Self::Consensus(
                Consensus::Batch(_)
                | Consensus::Forward(_)
                | Consensus::Mark(_)
                | Consensus::Reminder(_),
            ) => false,
            Self::Consensus(_) => !self.is_bulk(),
            Self::Request(_) | Self::Response(_) => false,
        }
    }

    /// The oldest dialect that has it. A link of an older one goes without it.
    pub fn dialect(&self) -> Dialect {
        match self {
            Self::Consensus(message) => message.dialect(),
            Self::Request(request) => request.ask.dialect(),
            Self::Response(response) => response.reply.dialect(),
        }
    }

    /// Whether a closed network sends it only to validators and readers. All that takes a vote connection is
    /// public: a block there is its header and the hashes of its batches.
    pub fn is_confidential(&self) -> bool {
        use Consensus::*;
        match self {
            Self::Consensus(Batch(_) | Forward(_)) => true,
            Self::Consensus(Relayed(items)) => items.iter().any(|item| match item {
                Item::Batch(_) => true,
                Item::Draft(..) | Item::Proposal(_) | Item::Vote(_) => false,
            }),
            Self::Consensus(Vote(_) | Proposal(_) | Certificate(_) | Block(_) | Draft(_)) => false,
            Self::Consensus(Inquiry(_) | Answer(_) | Presence { .. } | Feed(_) | Want(_)) => false,
            Self::Consensus(Holding { .. } | Vouch(_) | Reminder(_) | Lacking(_)) => false,
            Self::Consensus(Declined(_) | AskMark(_) | Mark(_) | MarkSent(_) | Crowded) => false,
            Self::Consensus(Clock { .. } | AskClock { .. } | TimedClock { .. }) => false,
            Self::Request(_) => false,
            Self::Response(response) => response.reply.is_confidential(),
        }
    }

    /// What its sender says that it keeps for good, if it says so.
    pub fn kept_for_good_mut(&mut self) -> Option<&mut keyturn_storage::Stock> {
        let Self::Response(response) = self else { return None };
        match &mut response.reply {
            sync::Reply::Stock { kept_for_good: kept, .. } | sync::Reply::Promise(kept) => {
                Some(kept)
            }
            _ => None,
        }
    }

    /// Whether it is large and can wait, so that a link lets votes overtake it.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Response(_) | Self::Consensus(Consensus::Certificate(_)))
    }
}
