//! Money that is reserved for a receiver.

use keyturn_chain::{
    AccountId, Amount, Header, Height, Hold, HoldProof, Pledge, Reference, TransferId,
};
use keyturn_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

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
            height,
            proof: Encoded(proof),
            header: Encoded(header),
        }
    }
}
