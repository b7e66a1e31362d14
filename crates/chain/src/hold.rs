//! Holds: money that is reserved for a receiver until it is accepted, is declined or expires.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    AccountId, Action, Amount, Details, Header, Height, Life, Order, Purpose, Reference, Rejection,
    StateSummary, TransferId, read_marked, write_marked,
};

/// Names a hold, and says what it is for. An order that ends the hold repeats all of this, so its
/// signer knows what it gets, and its receipt shows who was paid.
///
/// A sender, a reference and a `created` get one outcome at most, so no two holds ever have one pledge.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pledge {
    pub sender: AccountId,
    pub reference: Reference,
    pub receiver: AccountId,
    pub amount: Amount,
    pub details: Details,
}

impl Pledge {
    /// No two open holds have the same.
    pub fn name(&self) -> (AccountId, Reference) {
        (self.sender, self.reference)
    }
}

/// A hold as the state keeps it while it is open.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Hold {
    /// That of the order which made it.
    pub id: TransferId,
    pub pledge: Pledge,
    /// The last height at which it can be accepted or declined.
    pub until: Height,
    /// The digest of the terms to which it is bound.
    pub terms: Option<Hash>,
    /// The last time at which it can be accepted, in milliseconds since 1970.
    pub deadline: Option<u64>,
    /// Whether it was made from one member of a register to another. Those have a room of their own.
    pub is_interbank: bool,
}

/// Comes before what protocol version 7 adds to a hold. No option starts with it.
const V7_MARK: [u8; 1] = [0xfe];

impl BorshSerialize for Hold {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.id, &self.pledge, self.until).serialize(writer)?;
        let added = Some((self.deadline, self.is_interbank)).filter(|it| *it != (None, false));
        write_marked(writer, V7_MARK, added)?;
        self.terms.serialize(writer)
    }
}

impl BorshDeserialize for Hold {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, pledge, until) = BorshDeserialize::deserialize_reader(reader)?;
        let (added, terms) = read_marked(reader, V7_MARK)?;
        if added == Some((None, false)) {
            return Err(io::Error::other("a hold has version 7's form only if it needs that"));
        }
        let (deadline, is_interbank) = added.unwrap_or_default();
        Ok(Self { id, pledge, until, terms, deadline, is_interbank })
    }
}

impl Hold {
    /// The sender of expiries. No keys give this id.
    pub const CHAIN: AccountId = AccountId([0; 32]);

    /// The most blocks for which money can be held.
    pub fn max_blocks(window_blocks: u64) -> u64 {
        Order::LONG_WINDOWS * window_blocks
    }

    /// The hold that `order` makes if it is held at `height`, less what only its block knows: its deadline,
    /// and whether it is interbank. `None` unless it asks for one.
    pub fn of(order: &Order, height: Height, window_blocks: u64) -> Option<Self> {
        Self::of_member((order.id(), order, 0), height, window_blocks)
    }

    /// As [`Self::of`], for the member at `index` of `order`, which has this `id`.
    pub fn of_member(
        (id, order, index): (TransferId, &Order, usize),
        height: Height,
        window_blocks: u64,
    ) -> Option<Self> {
        let (&receiver, amount) = order.holds(index)?;
        let (blocks, terms) = match order.action_at(index) {
            Action::Hold { blocks, terms, .. } => (u64::from(*blocks), terms.as_deref().copied()),
            _ => (Self::max_blocks(window_blocks), None),
        };
        let (sender, (reference, details)) = (order.sender, order.label(index));
        let pledge = Pledge { sender, reference, receiver, amount, details: details.clone() };
        Some(Self {
            id,
            pledge,
            until: height + blocks,
            terms,
            deadline: None,
            is_interbank: false,
        })
    }

    /// The order that a block lists if the hold expires at `height`. Its id finds that receipt. Only a
    /// deadline ends a hold before its `until`.
    pub fn expiry(&self, height: Height, window_blocks: u64) -> Order {
        let reference = Reference(*self.id.0.last_chunk().expect("an id is longer"));
        let wait = if height < self.until { 0 } else { Self::max_blocks(window_blocks) };
        let expire = Action::Expire(self.pledge.clone().into());
        Order { life: Life::Long, ..Order::new(Self::CHAIN, reference, self.until + wait, expire) }
    }
}

impl Order {
    /// The receiver and the amount of the member at `index`, if that asks for a hold.
    #[inline]
    pub fn holds(&self, index: usize) -> Option<(&AccountId, Amount)> {
        match self.action_at(index) {
            Action::Hold { receiver, amount, .. } => Some((receiver, *amount)),
            Action::Message(it) if let Purpose::Hold(amount) = it.purpose => {
                Some((&it.receiver, amount))
            }
            _ => None,
        }
    }

    /// The details of the payment that it makes or ends. It must be no bulk.
    pub fn payers_details(&self) -> &Details {
        self.pledge(0).map_or(&self.details, |pledge| &pledge.details)
    }
}

/// Shows that a hold is open after the block whose header holds the root of `state`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldProof {
    pub hold: Hold,
    pub slot: u32,
    pub path: Vec<Hash>,
    pub state: StateSummary,
}

impl HoldProof {
    /// Checks that `header` commits to the hold. Evidence for that header completes the proof.
    pub fn check(&self, header: &Header) -> Result<(), Rejection> {
        let books = self.state.books.filter(|_| self.state.root() == header.state);
        books.ok_or(Rejection::State)?.holds.check(&Some(&self.hold), self.slot, &self.path)
    }
}
