//! Holds: money that is reserved for a receiver until it is accepted, is declined or expires.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::Hash;

use crate::{
    AccountId, Action, Amount, Details, Header, Height, Life, Order, Reference, Rejection,
    StateSummary, TransferId,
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
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hold {
    /// That of the order which made it.
    pub id: TransferId,
    pub pledge: Pledge,
    /// The last height at which it can be accepted or declined.
    pub until: Height,
    /// The digest of the terms to which it is bound.
    pub terms: Option<Hash>,
}

impl Hold {
    /// The sender of expiries. No keys give this id.
    pub const CHAIN: AccountId = AccountId([0; 32]);

    /// The most blocks for which money can be held.
    pub fn max_blocks(window_blocks: u64) -> u64 {
        Order::LONG_WINDOWS * window_blocks
    }

    /// The hold that `order` makes if it is held at `height`. `None` unless it asks for one.
    pub fn of(order: &Order, height: Height) -> Option<Self> {
        Self::with_id(order.id(), order, height)
    }

    /// As [`Self::of`], for a caller that has the order's `id`.
    pub fn with_id(id: TransferId, order: &Order, height: Height) -> Option<Self> {
        let Action::Hold { receiver, amount, blocks, ref terms } = order.action else {
            return None;
        };
        let (sender, reference, details) = (order.sender, order.reference, order.details.clone());
        let pledge = Pledge { sender, reference, receiver, amount, details };
        Some(Self {
            id,
            pledge,
            until: height + u64::from(blocks),
            terms: terms.as_deref().copied(),
        })
    }

    /// The order that a block lists if the hold expires. Its id finds that receipt.
    pub fn expiry(&self, window_blocks: u64) -> Order {
        let reference = Reference(*self.id.0.last_chunk().expect("an id is longer"));
        let last_valid = self.until + Order::LONG_WINDOWS * window_blocks;
        let order = Order::new(
            Self::CHAIN,
            reference,
            last_valid,
            Action::Expire(self.pledge.clone().into()),
        );
        Order { life: Life::Long, ..order }
    }
}

impl Order {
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
