//! Control messages: how validators change the schedule.

use borsh::{BorshDeserialize, BorshSerialize};
use keyturn_crypto::{Signatures, Suite};

use crate::ValidatorId;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Control {
    pub validator: ValidatorId,
    pub sequence: u64,
    /// The suite in force at the height that includes it.
    pub suite: Suite,
    pub signatures: Signatures,
}

/// The outcome of a control message that was not dropped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ruling {
    Applied,
}
