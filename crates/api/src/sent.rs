//! An account's own orders, for a wallet that lacks some.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_chain::{Height, Outcome, Reference, TransferId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Encoded;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SentQuery {
    /// The first height of the range.
    pub from: Height,
    /// The last height of the range, which must be committed.
    pub to: Height,
}

/// An account's orders under protocol version 4, from the blocks on this node's own disk. They
/// count only if they lead to the account's proved sent record.
#[derive(
    Debug, Clone, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize, ToSchema,
)]
pub struct SentPage {
    /// The first height of protocol version 4.
    pub activation: Height,
    /// The next page starts after this height.
    pub through: Height,
    #[schema(value_type = Vec<String>)]
    pub orders: Vec<Encoded<OwnOrder>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OwnOrder {
    pub reference: Reference,
    pub transfer: TransferId,
    pub height: Height,
    pub outcome: Outcome,
}
