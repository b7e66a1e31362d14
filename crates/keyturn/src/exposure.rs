//! The accounts and the money that rest on classical or retired keys.

use std::collections::BTreeSet;
use std::fmt;

use keyturn_api::Supply;
use keyturn_chain::control::AccountStatus::Frozen;
use keyturn_chain::control::view::{GovernanceView, ProposalView};
use keyturn_chain::{Amount, AssetCode, AssetId};
use keyturn_crypto::{Scheme, Suite};
use serde::Serialize;

/// Some accounts, and their part of the first asset.
#[derive(Serialize)]
pub struct Exposure {
    accounts: u64,
    balance: Amount,
    supply: Amount,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_assets: Vec<Part>,
}

#[derive(Serialize)]
struct Part {
    code: AssetCode,
    balance: Amount,
    supply: Amount,
}

impl Exposure {
    /// Of the accounts that have a holder whose suite `counts`.
    pub fn with_a_holder(supply: &Supply, counts: impl Fn(Suite) -> bool) -> Self {
        Self::of(supply, |holders| holders.iter().copied().any(&counts))
    }

    fn of(supply: &Supply, counts: impl Fn(&[Suite]) -> bool) -> Self {
        let mut groups = supply.holders.clone();
        groups.retain(|group| counts(&group.suites));
        let balance = |asset| {
            let own = groups.iter().filter(|group| group.asset == asset);
            Amount(own.map(|group| group.balance.0).fold(0, u64::saturating_add))
        };
        let others = supply.assets.iter().filter(|asset| asset.id != AssetId::FIRST);
        let parts = others.filter_map(|asset| {
            Some(Part { code: asset.code?, balance: balance(asset.id), supply: asset.supply })
        });
        Self {
            accounts: groups.iter().map(|group| group.accounts).fold(0, u64::saturating_add),
            balance: balance(AssetId::FIRST),
            supply: supply.total,
            other_assets: parts.filter(|part| part.balance.0 > 0).collect(),
        }
    }
}

/// What `proposal` freezes, if it freezes a scheme, and what it unfreezes, if it unfreezes one.
pub fn effects(
    view: &GovernanceView,
    proposal: &ProposalView,
    supply: &Supply,
) -> (Option<Exposure>, Option<Exposure>) {
    let (mut before, mut after) = (BTreeSet::new(), BTreeSet::new());
    for entry in Scheme::known() {
        let now = view.statuses().map(|all| all.of_scheme(entry.scheme));
        let set = match entry.strength {
            0 => proposal.classical_accounts,
            _ => proposal.retired_accounts.get(&entry.scheme).copied(),
        };
        before.extend((now == Some(Frozen)).then_some(entry.scheme));
        after.extend((set.or(now) == Some(Frozen)).then_some(entry.scheme));
    }
    let only_under = |these: &BTreeSet<Scheme>, those: &BTreeSet<Scheme>| {
        let catches = |frozen: &BTreeSet<_>, holders: &[Suite]| {
            holders.iter().any(|suite| suite.schemes().iter().all(|it| frozen.contains(it)))
        };
        (!these.is_subset(those))
            .then(|| Exposure::of(supply, |all| catches(these, all) && !catches(those, all)))
    };
    (only_under(&after, &before), only_under(&before, &after))
}

impl fmt::Display for Exposure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accounts, balance, supply, other_assets } = self;
        let (noun, verb) = if *accounts == 1 { ("account", "holds") } else { ("accounts", "hold") };
        write!(f, "{accounts} {noun}, which {verb} {balance} of the supply of {supply}")?;
        other_assets.iter().try_for_each(|Part { code, balance, supply }| {
            write!(f, ", and {balance} of {code}'s supply of {supply}")
        })
    }
}
