//! A draft's line that is no payment: an opening, an order of an issuer, a hold, or a hold's end.

use keyturn_api::Encoded;
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, AssetCode, Details, Pledge, Reference, Suspension,
};
use keyturn_crypto::{Hash, Owner};
use serde::{Deserialize, Serialize};

/// What such a line has beyond its account and its amount.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
pub enum Act {
    Open {
        keys: Owner,
        kind: AccountKind,
        asset: Option<AssetCode>,
    },
    // Serde would ignore all further fields of a variant with no braces.
    Issue {},
    Redeem {},
    Suspend {
        suspension: Suspension,
    },
    Hold {
        blocks: u32,
        terms: Option<Hash>,
    },
    /// These two have the sender, the reference and the details of the hold.
    Accept {
        sender: AccountId,
        reference: Reference,
        details: Encoded<Details>,
    },
    Decline {
        sender: AccountId,
        reference: Reference,
        details: Encoded<Details>,
    },
}

impl Act {
    pub fn of(action: &Action) -> Option<Self> {
        Some(match action {
            Action::Open { keys, kind, asset, .. } => {
                Self::Open { keys: keys.clone(), kind: *kind, asset: *asset }
            }
            Action::Issue { .. } => Self::Issue {},
            Action::Redeem { .. } => Self::Redeem {},
            Action::Suspend { suspension, .. } => Self::Suspend { suspension: *suspension },
            Action::Hold { blocks, terms, .. } => {
                Self::Hold { blocks: *blocks, terms: terms.as_deref().copied() }
            }
            Action::Accept(hold) => Self::Accept {
                sender: hold.sender,
                reference: hold.reference,
                details: Encoded(hold.details.clone()),
            },
            Action::Decline(hold) => Self::Decline {
                sender: hold.sender,
                reference: hold.reference,
                details: Encoded(hold.details.clone()),
            },
            _ => return None,
        })
    }

    pub(super) fn action(self, to: AccountId, amount: Amount) -> Action {
        let pledge = |sender, reference, Encoded(details)| {
            Pledge { sender, reference, receiver: to, amount, details }.into()
        };
        match self {
            Self::Open { keys, kind, asset } => Action::Open { keys, amount, kind, asset },
            Self::Issue {} => Action::Issue { amount },
            Self::Redeem {} => Action::Redeem { amount },
            Self::Suspend { suspension } => Action::Suspend { account: to, suspension },
            Self::Hold { blocks, terms } => {
                Action::Hold { receiver: to, amount, blocks, terms: terms.map(Into::into) }
            }
            Self::Accept { sender, reference, details } => {
                Action::Accept(pledge(sender, reference, details))
            }
            Self::Decline { sender, reference, details } => {
                Action::Decline(pledge(sender, reference, details))
            }
        }
    }
}
