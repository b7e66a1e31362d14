//! What each scheme is worth on a network that can retire them, worked out apart from the product.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::control::AccountStatus::{self, Frozen, Open};
use keyturn_chain::{Committee, encode};
use keyturn_crypto::{Keys, Owner, Scheme};
use keyturn_governance::Governance;

/// The retired schemes, and those whose accounts are closed or frozen, at one height.
#[derive(Debug, Clone, Default)]
pub struct Worth {
    retired: BTreeSet<Scheme>,
    statuses: BTreeMap<Scheme, AccountStatus>,
}

/// The highest NIST category among `schemes`.
fn category(schemes: impl IntoIterator<Item = Scheme>, retired: &BTreeSet<Scheme>) -> u8 {
    let of = |scheme: Scheme| match scheme.entry().map(|entry| entry.name) {
        _ if retired.contains(&scheme) => 0,
        Some("ed25519") => 0,
        Some("slh-dsa-sha2-128f" | "slh-dsa-sha2-128s") => 1,
        Some("ml-dsa-65") => 3,
        Some("ml-dsa-87") => 5,
        _ => panic!("the judge does not know {scheme}"),
    };
    schemes.into_iter().map(of).max().unwrap_or(0)
}

impl Worth {
    /// The check of handovers sees that these change only by a proposal.
    pub fn of(governance: &Governance) -> Self {
        // These are the stored parameters, and not the product's reading of them.
        let classical = (Scheme::ED25519, governance.account_rules().classical);
        let retired: BTreeMap<Scheme, AccountStatus> =
            borsh::from_slice(&encode(governance.statuses().retired)).expect("it is such a map");
        let statuses = retired.into_iter().chain([classical]);
        Self {
            retired: governance.committee().retired().clone(),
            statuses: statuses.filter(|(_, status)| *status != Open).collect(),
        }
    }

    /// The weakest holder counts.
    pub fn strength(&self, keys: &Owner) -> u8 {
        let of = |holder: &Keys| category(holder.iter().map(|key| key.scheme), &self.retired);
        keys.holders().iter().map(of).min().unwrap_or(0)
    }

    pub fn is_frozen(&self, keys: &Owner) -> bool {
        has_holder_with_only(keys, |scheme| self.statuses.get(&scheme) == Some(&Frozen))
    }

    pub fn is_open(&self, keys: &Owner) -> bool {
        !has_holder_with_only(keys, |scheme| self.statuses.contains_key(&scheme))
    }

    pub fn allows_rekey(&self, old: &Owner, new: &Owner) -> bool {
        let closes = self.is_open(old) && !self.is_open(new);
        self.strength(new) >= self.strength(old) && !closes && !self.is_frozen(new)
    }
}

fn has_holder_with_only(keys: &Owner, is_it: impl Fn(Scheme) -> bool) -> bool {
    keys.holders().iter().any(|holder| holder.iter().all(|key| is_it(key.scheme)))
}

/// Whether the suite and the retired schemes may go from those of `old` to those of `new`.
pub fn follows_ratchet(old: &Committee, new: &Committee) -> bool {
    let [from, to] = [old, new].map(|it| BTreeSet::from_iter(it.suite.schemes().iter().copied()));
    let (before, after) =
        (category(from.clone(), old.retired()), category(to.clone(), new.retired()));
    if old.retired() == new.retired() {
        (&from ^ &to).len() <= 1 && after >= before && (&to - &from).is_disjoint(new.retired())
    } else {
        from == to && old.retired().is_subset(new.retired()) && (before == 0 || after > 0)
    }
}
