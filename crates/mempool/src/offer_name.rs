//! How admission, a lane and its peers name a transfer.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{AccountId, Height, Reference, Transfer};

/// Tells a transfer from the others that wait, more cheaply than its id does.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct OfferName(AccountId, Reference, Height);

impl OfferName {
    pub fn of(Transfer { order, .. }: &Transfer) -> Self {
        Self(order.sender, order.reference, order.last_valid)
    }
}
