//! What a proposal does, worked out from its own bytes.
//!
//! An approval signs only a proposal's id, and a node can put any words beside an id. The id is the
//! hash of the proposal, so bytes that give it are the proposal, whichever node sent them.

use std::collections::BTreeSet;

use keyturn_api::HIDDEN_ACCOUNT;
use keyturn_chain::control::view::{GovernanceView, ProposalView};
use keyturn_chain::control::{Change, Grants, Proposal, ProposalId};
use keyturn_chain::{ValidatorId, decode};
use keyturn_crypto::{Hash, Keys};

use super::{NodeAccess, REFUSED};
use crate::failure::{BAD_INPUT, Result, USAGE, failure};

/// The id also covers the sequence number that opened the proposal, which no node keeps. It is
/// looked for among this many of the proposer's latest. An honest one uses about one an epoch.
const SEQUENCES_TRIED: u64 = 4096;

/// Stands in for the action of a proposal whose bytes a node does not give.
pub const UNKNOWN_ACTION: &str = "do what this node does not prove. Ask another";
const HIDDEN_ACTION: &str = "do what only validators and readers are shown. Give --as";

/// The proposal whose id `live` has, if `view` holds enough to find it.
pub fn derive(view: &GovernanceView, live: &ProposalView) -> Option<Proposal> {
    let proposal: Proposal = decode(&hex::decode(&live.encoded).ok()?).ok()?;
    let next = view.validator(live.proposer)?.sequence;
    let mut sequences = (next.saturating_sub(SEQUENCES_TRIED)..next).rev();
    sequences
        .any(|sequence| proposal.id(live.proposer, sequence) == live.proposal)
        .then_some(proposal)
}

/// Replaces what `view` says that its open and pending proposals do by what their bytes say.
pub fn correct(view: &mut GovernanceView) {
    let derived = Vec::from_iter(view.all_live().map(|live| derive(view, live)));
    for (live, proposal) in view.all_live_mut().zip(derived) {
        let Some(Proposal { change, activation, min_ready, deadline }) = proposal else {
            let action =
                if live.action.contains(HIDDEN_ACCOUNT) { HIDDEN_ACTION } else { UNKNOWN_ACTION };
            (live.action, live.grants_root) = (action.to_owned(), None);
            continue;
        };
        (live.action, live.min_ready, live.deadline) =
            (change.summary().to_string(), min_ready, deadline);
        (live.grants_root, live.classical_accounts) =
            (change.grants_root(), change.classical_accounts());
        live.retired_accounts = change.retired_accounts();
        live.suite = change.suite().unwrap_or(live.suite);
        // Its bytes give only the earliest height: it may have been postponed, and then lost its quorum.
        live.activation_height = live.activation_height.max(activation);
    }
    view.foretell();
}

/// The validators whose keys the pending proposal replaces, or an approved one that follows it.
pub fn replaced_next(view: &GovernanceView) -> Vec<ValidatorId> {
    let replaced = view.coming().filter_map(|coming| match derive(view, coming)?.change {
        Change::Keys(replacement) if coming.obstacle.is_none() => Some(replacement.validator),
        _ => None,
    });
    replaced.collect()
}

/// The keys that `change` gives to validators.
pub fn keys_in(change: &Change) -> Vec<&Keys> {
    match change {
        Change::Keys(replacement) => vec![&replacement.keys],
        Change::Members(members) => members.add.iter().map(|new| &new.keys).collect(),
        _ => Vec::new(),
    }
}

/// Checks that `change` gives just the keys whose fingerprints their holders have `confirmed`. A
/// request for keys is signed by those keys alone, so anyone can write one in another's name.
pub fn check_keys(change: &Change, confirmed: &[Hash]) -> Result<()> {
    let given = BTreeSet::from_iter(keys_in(change).into_iter().map(Keys::fingerprint));
    let readers = match change {
        Change::Access(access) => BTreeSet::from_iter(access.add.iter().map(|it| it.keys)),
        _ => BTreeSet::new(),
    };
    let named = BTreeSet::from_iter(confirmed.iter().copied());
    if named == given || (given.is_empty() && named == readers) {
        return Ok(());
    }
    if confirmed.is_empty() {
        let cause = "it gives new keys, and anyone can ask for that in an operator's name. Have that \
                     operator tell you their fingerprint over a channel that you trust, and give it \
                     with --keys";
        return Err(failure(USAGE, cause));
    }
    let action = change.summary();
    Err(failure(BAD_INPUT, format!("the proposal is to {action}, which is not what --keys names")))
}

/// What an approver has checked by other means, and so expects of a proposal.
pub struct Expected {
    /// The fingerprints of the keys that it gives.
    pub keys: Vec<Hash>,
    pub grants: Option<Grants>,
}

impl Expected {
    /// Of a proposal that has activated, a node has only its `action` in words. Nothing is signed for it.
    pub fn check_past(&self, action: &str) -> Result<()> {
        let root = self.grants.as_ref().map(|list| list.tree().root);
        let named = BTreeSet::from_iter(self.keys.iter().copied().chain(root));
        let words = action.split(|letter: char| !letter.is_ascii_hexdigit());
        if named.is_empty() || named == words.filter_map(|word| word.parse().ok()).collect() {
            return Ok(());
        }
        let cause =
            format!("the proposal has activated, and was to {action}, which is not what was named");
        Err(failure(BAD_INPUT, cause))
    }

    pub fn check(&self, change: &Change) -> Result<()> {
        check_keys(change, &self.keys)?;
        // A list's root alone shows an approver nothing, and could hand any frozen account to anyone.
        match (change.grants_root(), self.grants.as_ref().map(|list| list.tree().root)) {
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

impl NodeAccess {
    /// A view that holds the proposal `id`, and that proposal, unless it has closed.
    pub async fn proposal(&self, id: ProposalId) -> Result<(GovernanceView, Option<Proposal>)> {
        let view = self.view_of(id).await?;
        let Some(live) = view.live(id) else { return Ok((view, None)) };
        let proposal = derive(&view, live).ok_or_else(|| {
            let cause = format!(
                "{} does not prove what the proposal does. Name another with --node",
                self.node().url()
            );
            failure(REFUSED, cause)
        })?;
        Ok((view, Some(proposal)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_approval_must_name_all_the_keys_that_were_seated() {
        let [a, b] = [Hash([1; 32]), Hash([2; 32])];
        let action = format!("add alder (keys {a}) and birch (keys {b})");
        let passes = |keys| Expected { keys, grants: None }.check_past(&action).is_ok();
        assert_eq!([vec![], vec![a], vec![b, a]].map(passes), [true, false, true]);
    }
}
