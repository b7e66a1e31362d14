//! Who took up a grant of new keys. A proposal holds only the root of its list, so the chain names a
//! grant's holder when that is claimed.

use keyturn_chain::control::{Request, Ruling};
use keyturn_chain::{AccountId, Action, Body, Header, Height, Outcome, ValidatorId};
use keyturn_crypto::Hash;
use keyturn_governance::Governance;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub height: Height,
    pub time: u64,
    #[serde(flatten)]
    pub holder: Claimant,
    /// The fingerprint of the new keys.
    pub keys: Hash,
    /// The root of the list that granted them, as its proposal gives it.
    pub grants_root: Hash,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Claimant {
    Account(AccountId),
    Validator(ValidatorId),
}

impl Claim {
    /// Those that took effect in a block, given the governance `before` it.
    pub(crate) fn all_in(header: &Header, body: &Body, before: &Governance) -> Vec<Self> {
        let claim = |holder, keys| Self {
            height: header.height,
            time: header.time_ms,
            holder,
            keys,
            grants_root: before.view().parameters.map(|it| it.grants_root).unwrap_or_default(),
        };
        let seats = body.controls.iter().filter_map(|(control, ruling)| match &control.request {
            Request::Claim(keys, _) if *ruling == Ruling::Applied => {
                Some(claim(Claimant::Validator(control.validator), keys.fingerprint()))
            }
            _ => None,
        });
        let accounts =
            body.transfers.iter().filter_map(|(sent, outcome)| match &sent.order.action {
                Action::Claim { keys, .. } if *outcome == Outcome::Settled => {
                    Some(claim(Claimant::Account(sent.order.sender), keys.fingerprint()))
                }
                _ => None,
            });
        seats.chain(accounts).collect()
    }
}
