//! Lists of grants: the file, and a validator's claim from one.

use std::collections::HashMap;
use std::path::Path;
use std::slice;

use anyhow::Context;
use keyturn_chain::control::view::{GovernanceView, KeyState, ProposalView};
use keyturn_chain::control::{Author, Grant, GrantPath, Grants, Holder, Request};
use keyturn_chain::{Epochs, Height};
use keyturn_crypto::{Hash, Keyring, SecretKey, Signer};
use keyturn_payments::csv::table::{self, Columns, Row};

use super::{OperatorClient, Outcome, REFUSED, signed};
use crate::failure::{BAD_INPUT, Result, WithCode, failure};

/// More than a control message takes from a node's API to a block, even past faulty leaders.
const APPROVALS_LAND_WITHIN_BLOCKS: u64 = 20;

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

fn grant_of(row: &Row) -> keyturn_payments::Result<Grant> {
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

/// The grant to `holder`, with its path.
pub fn find(grants: &Grants, holder: Holder) -> Result<(Grant, GrantPath)> {
    let own = grants.iter().find(|grant| grant.holder == holder);
    let grant = own.with_context(|| format!("the list grants {holder} nothing")).code(BAD_INPUT)?;
    Ok((*grant, grants.path_of(grant).expect("it is from this list")))
}

/// The keys in `keyring`, at most one of each scheme, whose fingerprint is `wanted`.
pub fn signer_of(keyring: &Keyring, wanted: Hash) -> Result<Signer> {
    let mut choices = vec![Vec::new()];
    for secret in &keyring.0 {
        let is_free = |chosen: &&Vec<SecretKey>| {
            chosen.iter().all(|key| key.public().scheme != secret.public().scheme)
        };
        let with_it =
            choices.iter().filter(is_free).map(|chosen| [chosen, slice::from_ref(secret)].concat());
        choices.extend(Vec::from_iter(with_it));
    }
    let found =
        choices.into_iter().flat_map(Signer::new).find(|it| it.keys().fingerprint() == wanted);
    found.with_context(|| format!("the keys {wanted} are not here")).code("missing_key")
}

impl OperatorClient {
    /// Claims the keys that `grants`, the list in force, gives this validator.
    pub async fn claim(&self, grants: &Grants) -> Result<Outcome> {
        let (grant, path) = find(grants, Holder::Validator(self.validator))?;
        let keys = signer_of(&self.keys.stored_keyring().code(BAD_INPUT)?, grant.new)?;
        loop {
            let view = self.view().await?;
            let (signer, standing) = (keys.clone(), self.standing(&view)?);
            if signer.keys().iter().all(|key| self.registration(&view, key).is_some()) {
                return self.until_safe(&keys, view.height).await.map(|()| self.unchanged(&view));
            }
            if view.parameters.as_ref().is_none_or(|set| set.grants_root != grants.tree().root) {
                return Err(failure(REFUSED, "this list of grants is not the one in force"));
            }
            // Its cut-off would take away keys that are not in the committee yet, and the grant with them.
            if let Some(step) = view.pending.as_ref().map(|pending| &pending.terms)
                && step.suite.schemes().len() > view.suite.schemes().len()
            {
                let cause = format!(
                    "the pending change to {} would erase these keys. Wait for its end; if it \
                     activates, run `keyturn key replace` again, for keys of that suite",
                    step.suite
                );
                return Err(failure(REFUSED, cause));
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
            let control = signed(|| author.sign_in(view.version, request))?;
            if let Some(outcome) = self.send(&author, &control).await? {
                return self.until_safe(&keys, outcome.height).await.map(|()| outcome);
            }
        }
    }

    /// Waits until no step can erase the `keys` that were claimed by the height `claimed`. Nodes take no
    /// further approval of such a step, but some may have been on their way.
    async fn until_safe(&self, keys: &Signer, claimed: Height) -> Result<()> {
        let key = keys.secrets()[0].public();
        let is_safe = |view: &GovernanceView| {
            let is_threat = |step: &&ProposalView| {
                step.suite.schemes().len() > view.suite.schemes().len()
                    && Epochs(view.epoch_blocks).cut_off_for(step.activation_height)
                        <= view.next_cut_off
                    && (step.has_quorum || view.height <= claimed + APPROVALS_LAND_WITHIN_BLOCKS)
            };
            let mut live = view.pending.iter().map(|pending| &pending.terms).chain(&view.open);
            match self.registration(view, key) {
                _ if view.height < claimed => Ok(None),
                Some(KeyState::Registered) => Ok(live.find(is_threat).is_none().then_some(())),
                Some(_) => Ok(Some(())),
                None => Err(failure(
                    REFUSED,
                    "a step that adds a scheme has erased the claimed keys; run `keyturn key replace` again, for keys of its suite",
                )),
            }
        };
        self.link.watch(is_safe).await
    }
}
