//! Collecting the signatures of an account's holders, who sign apart and in any order.

use std::collections::BTreeMap;

use keyturn_api::Encoded;
use keyturn_chain::AccountId;
use keyturn_crypto::{Approval, Hash, Keyring, Owner, Signable, Signatures};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// By a holder's number, its signature on each of some statements.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Approvals(BTreeMap<String, Vec<Encoded<Signatures>>>);

/// Statements that the holders of `owner` are to sign.
pub struct Signing<'a, S> {
    pub owner: &'a Owner,
    pub network: Hash,
    pub statements: &'a [S],
}

/// Runs `work`, which signs with keys that may be in a token.
pub fn signed<T>(work: impl FnOnce() -> T) -> Result<T> {
    keyturn_crypto::try_signing(work).map_err(|error| Error::Unsigned(error.to_string()))
}

impl Approvals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The holders that have signed, each by the id in its own `account.json`.
    pub fn signers(&self, owner: &Owner) -> Vec<AccountId> {
        let holders = (0..).zip(owner.holders());
        let signed =
            holders.filter(|(number, _): &(u8, _)| self.0.contains_key(&number.to_string()));
        signed.map(|(_, keys)| AccountId::of(keys)).collect()
    }

    /// How many more holders must sign.
    pub fn lacking(&self, owner: &Owner) -> usize {
        owner.threshold().saturating_sub(self.signers(owner).len())
    }

    /// Each holder's approval of the statement at `place`, unless one lacks it.
    fn of(&self, place: usize) -> Option<Vec<Approval>> {
        let approval = |(holder, all): (&String, &Vec<Encoded<Signatures>>)| {
            Some(Approval { holder: holder.parse().ok()?, signatures: all.get(place)?.0.clone() })
        };
        self.0.iter().map(approval).collect()
    }
}

impl<S: Signable + Sync> Signing<'_, S> {
    /// Adds the signatures of each holder whose keys are in `keyring`, and says if there is one.
    pub fn sign(&self, approvals: &mut Approvals, keyring: &Keyring) -> Result<bool> {
        self.check(approvals)?;
        let mut is_holder = false;
        for (number, keys) in self.owner.holders().iter().enumerate() {
            let Ok(signer) = keyring.signer(keys) else { continue };
            let sign = |statement| match self.owner {
                Owner::Sole(_) => signer.sign(&self.network, statement),
                Owner::Joint(_) => {
                    let approval = signer.approve(self.owner, &self.network, statement);
                    approval.expect("it is a holder").signatures
                }
            };
            let each = self.statements.par_iter().map(|it| signed(|| Encoded(sign(it))));
            approvals.0.insert(number.to_string(), each.collect::<Result<_>>()?);
            is_holder = true;
        }
        Ok(is_holder)
    }

    /// The owner's signatures on each statement.
    pub fn join(&self, approvals: &Approvals) -> Result<Vec<Signatures>> {
        let each = self.check(approvals)?;
        if approvals.lacking(self.owner) > 0 {
            let (signed, needed) = (approvals.signers(self.owner).len(), self.owner.threshold());
            let remedy = "another adds theirs with `keyturn payment sign`";
            let cause =
                format!("{signed} of the {needed} holders that it takes have signed; {remedy}");
            return Err(Error::TooFewSignatures(cause));
        }
        let join = |mut all: Vec<Approval>| match self.owner {
            Owner::Sole(_) => Ok(all.remove(0).signatures),
            Owner::Joint(_) => self.owner.join(&all).map_err(Error::bad_input),
        };
        each.into_iter().map(join).collect()
    }

    /// The approvals of each statement, if all are valid.
    pub fn check(&self, approvals: &Approvals) -> Result<Vec<Vec<Approval>>> {
        let valid = |(place, statement)| {
            let is_valid = |it: &Approval| match self.owner {
                Owner::Sole(keys) => keys.verify(&self.network, statement, &it.signatures).is_ok(),
                Owner::Joint(_) => it.verify(self.owner, &self.network, statement).is_ok(),
            };
            approvals.of(place).filter(|all| all.iter().all(is_valid))
        };
        let each: Option<_> = self.statements.par_iter().enumerate().map(valid).collect();
        each.ok_or_else(|| Error::bad_input("the file was changed after a holder signed it"))
    }
}
