//! Money that is reserved for a receiver.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{
    AccountId, Amount, Header, Height, Hold, HoldProof, Pledge, Reference, Rejection, StateSummary,
    TransferId, merkle,
};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::joint::{PartialTree, siblings_in};
use crate::{DetailsRecord, Encoded};

/// The sender and the reference of the order that made a hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldName {
    #[schema(value_type = String)]
    pub sender: AccountId,
    #[schema(value_type = String)]
    pub reference: Reference,
}

/// A hold that is open after the block at `height`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HoldRecord {
    /// That of the order which made it.
    #[schema(value_type = String)]
    pub id: TransferId,
    #[serde(flatten)]
    pub name: HoldName,
    #[schema(value_type = String)]
    pub receiver: AccountId,
    #[schema(value_type = String)]
    pub amount: Amount,
    #[serde(flatten)]
    pub details: DetailsRecord,
    /// The last height at which it can be accepted or declined.
    pub until: Height,
    /// The digest of the terms to which it is bound.
    #[schema(value_type = Option<String>)]
    pub terms: Option<Hash>,
    /// The last time at which it can be accepted, in milliseconds since 1970.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub deadline: Option<u64>,
    pub height: Height,
    #[schema(value_type = String)]
    pub proof: Encoded<HoldProof>,
    /// The header that the proof leads to.
    #[schema(value_type = String)]
    pub header: Encoded<Header>,
}

impl HoldRecord {
    pub fn new(proof: HoldProof, header: Header) -> Self {
        let Hold {
            id,
            pledge: Pledge { sender, reference, receiver, amount, ref details },
            until,
            terms,
            deadline,
            ..
        } = proof.hold;
        let (name, height) = (HoldName { sender, reference }, header.height);
        Self {
            id,
            name,
            receiver,
            amount,
            details: details.into(),
            until,
            terms,
            deadline,
            height,
            proof: Encoded(proof),
            header: Encoded(header),
        }
    }
}

/// Holds that are open after the block of `header`, with one proof for all.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HoldProofs {
    pub header: Header,
    pub state: StateSummary,
    /// Each with its slot.
    pub holds: Vec<(u32, Hold)>,
    /// As those of [`JointReceipts`](crate::JointReceipts), in the tree over the slots.
    pub siblings: Vec<Hash>,
}

impl HoldProofs {
    /// `node` takes a level of that tree and a place in it. `None` if there are no `holds`.
    pub fn new(
        header: Header,
        state: StateSummary,
        holds: Vec<(u32, Hold)>,
        node: impl FnMut(usize, usize) -> Hash,
    ) -> Option<Self> {
        let size = state.books.filter(|_| !holds.is_empty())?.holds.size as usize;
        let siblings = siblings_in(size, node, holds.iter().map(|(slot, _)| *slot).collect());
        Some(Self { header, state, holds, siblings })
    }

    /// Checks that its header commits to every hold. Evidence for that header completes the proof.
    pub fn check(&self) -> Result<(), Rejection> {
        let books = self.state.books.filter(|_| self.state.root() == self.header.state);
        let leaves = merkle::leaves(self.holds.iter().map(|(_, hold)| Some(hold)));
        let leaves = self.holds.iter().map(|(slot, _)| *slot).zip(leaves).collect();
        PartialTree::check(books.ok_or(Rejection::State)?.holds, leaves, &self.siblings).map(drop)
    }
}
