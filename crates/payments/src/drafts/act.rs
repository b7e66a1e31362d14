//! A draft's line that is no payment: an opening, an order of an issuer, a hold, a hold's end, or a message key.

use keyturn_api::Encoded;
use keyturn_chain::{
    AccountId, AccountKind, Action, Agent, Amendment, Amount, AssetCode, Details, Pledge,
    Publication, Reference, Suspension,
};
use keyturn_crypto::{Hash, MessageKey, Owner};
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
    AddAgent {
        agent: Agent,
        may_move: bool,
    },
    RemoveAgent {
        agent: Agent,
    },
    ForgetAgent {
        agent: Agent,
    },
    StartRegister {},
    Publish {
        secret: Hash,
        key: MessageKey,
        replaces: Option<Hash>,
    },
    Lock {
        locked: bool,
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
            Action::Amend(amendment) => match Amendment::clone(amendment) {
                Amendment::Add { agent, may_move, .. } => Self::AddAgent { agent, may_move },
                Amendment::Remove(agent) => Self::RemoveAgent { agent },
                Amendment::Forget(agent) => Self::ForgetAgent { agent },
                Amendment::Start => Self::StartRegister {},
            },
            Action::Publish(it) => {
                Self::Publish { secret: it.secret, key: it.key.clone(), replaces: it.replaces }
            }
            Action::Lock { is_locked, .. } => Self::Lock { locked: *is_locked },
            _ => return None,
        })
    }

    pub(super) fn action(self, to: AccountId, amount: Amount) -> Action {
        let pledge = |sender, reference, Encoded(details)| {
            Pledge { sender, reference, receiver: to, amount, details }.into()
        };
        let amend = |amendment: Amendment| Action::Amend(amendment.into());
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
            Self::AddAgent { agent, may_move } => {
                amend(Amendment::Add { agent, account: to, may_move })
            }
            Self::RemoveAgent { agent } => amend(Amendment::Remove(agent)),
            Self::ForgetAgent { agent } => amend(Amendment::Forget(agent)),
            Self::StartRegister {} => amend(Amendment::Start),
            Self::Publish { secret, key, replaces } => {
                Action::Publish(Publication { secret, key, replaces }.into())
            }
            Self::Lock { locked } => Action::Lock { account: to, is_locked: locked },
        }
    }
}
