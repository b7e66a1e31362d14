//! Lists of grants: the file, and a validator's claim from one.

use std::collections::HashMap;
use std::path::Path;

use anyhow::Context;
use keyturn_chain::control::{Author, Grant, Grants, Holder, ProposalId, Request};
use keyturn_crypto::{Hash, Keyring, Signer, Suite};

use super::{OperatorClient, Outcome, REFUSED};
use crate::failure::{BAD_INPUT, Result, USAGE, WithCode, failure};
use crate::table::{self, Columns, Row};

/// Reads a CSV file with the columns `holder`, `old_keys` and `new_keys`. A holder is an account's
/// id or a validator's, and keys are fingerprints. A validator has no old keys.
pub fn read(path: &Path) -> Result<Grants> {
    let columns = Columns { required: &["holder", "new_keys"], quantity: None };
    let mut lines = HashMap::new();
    let grants = table::read(path, columns, |row| {
        let grant = grant_of(row)?;
        match lines.insert(grant.holder, row.line) {
            Some(line) => Err(row.error(format_args!("{} is on line {line} too", grant.holder))),
            None => Ok(grant),
        }
    })?;
    Ok(Grants::new(grants))
}

fn grant_of(row: &Row) -> Result<Grant> {
    let new = row.get("new_keys")?;
    if row.text("holder").len() == 2 * size_of::<Hash>() {
        let holder = Holder::Account(row.get("holder")?);
        return Ok(Grant { holder, old: row.get("old_keys")?, new });
    }
    let neither = |_| row.error("holder is neither an account's id nor a validator's");
    let validator = row.text("holder").parse().map_err(neither)?;
    match row.text("old_keys") {
        "" => Ok(Grant::of_seat(validator, new)),
        _ => Err(row.error("only a validator with no keys can claim, so leave old_keys empty")),
    }
}

/// The keys of `suite` in `keyring` whose fingerprint is `wanted`.
fn signer_of(keyring: &Keyring, suite: Suite, wanted: Hash) -> Option<Signer> {
    let mut choices = vec![Vec::new()];
    for &scheme in suite.schemes() {
        let of_scheme = || keyring.0.iter().filter(|secret| secret.public().scheme == scheme);
        let extended = |chosen: &Vec<_>| {
            Vec::from_iter(of_scheme().map(|next| [chosen, std::slice::from_ref(next)].concat()))
        };
        choices = choices.iter().flat_map(extended).collect();
    }
    choices.into_iter().flat_map(Signer::new).find(|signer| signer.keys().fingerprint() == wanted)
}

impl OperatorClient {
    /// Claims the keys that `grants`, the list in force, gives this validator.
    pub async fn claim(&self, grants: &Grants) -> Result<Outcome> {
        let own = grants.iter().find(|grant| grant.holder == Holder::Validator(self.validator));
        let grant = own.context("the list grants it nothing").code(BAD_INPUT)?;
        let path = grants.path_of(grant).expect("it is from this list");
        let keyring = self.keys.keyring().code(BAD_INPUT)?;
        loop {
            let view = self.view().await?;
            let lacking = || format!("the home lacks the {} keys {}", view.suite, grant.new);
            let signer = signer_of(&keyring, view.suite, grant.new).with_context(lacking);
            let (signer, standing) = (signer.code("missing_key")?, self.standing(&view)?);
            if signer.keys().iter().all(|key| standing.state_of(key).is_some()) {
                return Ok(self.unchanged(&view));
            }
            if view.parameters.as_ref().is_none_or(|set| set.grants_root != grants.tree().root) {
                return Err(failure(REFUSED, "this list of grants is not the one in force"));
            }
            let request = Request::Claim(signer.keys(), path.clone());
            let Self { network, validator, .. } = *self;
            let author = Author {
                network,
                validator,
                sequence: standing.sequence,
                suite: view.suite,
                signer,
            };
            if let Some(outcome) = self.send(&author.sign(request)).await? {
                return Ok(outcome);
            }
        }
    }

    /// Checks that `list` is what `proposal` grants. Its root alone shows an approver nothing, and
    /// could hand any frozen account to anyone.
    pub async fn require_grants_of(
        &self,
        proposal: ProposalId,
        list: Option<&Grants>,
    ) -> Result<()> {
        let view = self.link.view_of(proposal).await?;
        let Some(live) = view.live(proposal) else { return Ok(()) };
        match (live.grants_root, list.map(|list| list.tree().root)) {
            (proposed, given) if proposed == given => Ok(()),
            (_, None) => Err(failure(
                USAGE,
                "it grants new keys: check its list, and give that with --grant-keys",
            )),
            (_, Some(_)) => {
                Err(failure(BAD_INPUT, "the proposal was not made from this list of grants"))
            }
        }
    }
}
