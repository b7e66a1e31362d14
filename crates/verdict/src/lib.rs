//! The last check before a vote is signed, and the ids that a signing record stores for it.
//!
//! A guard runs in the node's process or in a signer. It knows no chain, so the node tells it whom the
//! chain names, in a [`Warrant`]. The guard holds that against its own ids, and the statement against its
//! own votes.

mod ids;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::control::Word;
use keyturn_chain::{Height, SeatId, Statement};

pub use self::ids::{SeatIds, Title};

/// A node's ground for signing at one height. Each id is the one that the state before that height names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Warrant {
    /// The state names no id, and the restart rules of the earlier versions allow it.
    Vacant,
    /// The id is that of the guard's present start.
    Held(SeatId),
    /// The chain has stalled, and the id is that of an earlier start with the same record.
    Inherited(SeatId),
    /// The id is none of the guard's. The operator has resumed the node, whose validator counts as faulty
    /// meanwhile. Or the guard is a signer's, and the id that of the node's own record.
    Adopted(SeatId),
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Allowed {
    /// It must be on disk before its signature leaves.
    New,
    /// The guard has signed this very statement before.
    Repeat,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the seat belongs to {0}, which is not this guard")]
    AnothersSeat(SeatId),
    #[error("the guard has forgotten height {height}: it starts at {floor}")]
    Forgotten { height: Height, floor: Height },
    #[error("it conflicts with {0:?}")]
    Conflict(Statement),
}

/// Whether a guard may sign `statement`. `signed` is all that it has signed at its two newest heights.
pub fn verdict<'a>(
    ids: impl Into<Option<&'a SeatIds>>,
    signed: impl Iterator<Item = &'a Statement> + Clone,
    statement: &Statement,
    warrant: Warrant,
) -> Result<Allowed, Refusal> {
    match warrant {
        Warrant::Held(id) => require_title(ids.into(), id, Title::Current)?,
        Warrant::Inherited(id) => require_title(ids.into(), id, Title::Earlier)?,
        Warrant::Vacant | Warrant::Adopted(_) => {}
    }
    let floor = signed.clone().map(|own| own.height).max().unwrap_or_default().back(1);
    if statement.height < floor {
        return Err(Refusal::Forgotten { height: statement.height, floor });
    }
    if let Some(own) = signed.clone().find(|own| own.conflicts_with(statement)) {
        return Err(Refusal::Conflict(*own));
    }
    Ok(if signed.into_iter().any(|own| own == statement) { Allowed::Repeat } else { Allowed::New })
}

/// Whether a guard may sign a notice. It asks the chain to name no id but that of its present start.
pub fn notice_verdict(ids: Option<&SeatIds>, word: Word) -> Result<(), Refusal> {
    match word {
        Word::Seat { new: id, .. } | Word::Accept { seat: Some(id), .. } => {
            require_title(ids, id, Title::Current)
        }
        Word::Accept { seat: None, .. } | Word::Decline { .. } => Ok(()),
    }
}

/// The lowest height of which a record must keep all, once it holds a vote at `height`.
pub fn keeps_from(height: Height) -> Height {
    height.back(1)
}

fn require_title(ids: Option<&SeatIds>, id: SeatId, needed: Title) -> Result<(), Refusal> {
    ids.filter(|ids| ids.title(id) == needed).map(drop).ok_or(Refusal::AnothersSeat(id))
}
