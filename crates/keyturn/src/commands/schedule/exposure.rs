//! The accounts and the money that rest on classical or retired keys.

use std::collections::BTreeSet;
use std::fmt;

use keyturn_api::Supply;
use keyturn_chain::Amount;
use keyturn_chain::control::AccountStatus::Frozen;
use keyturn_chain::control::view::{GovernanceView, ProposalView};
use keyturn_crypto::{Scheme, Suite};
use serde::Serialize;

#[derive(Clone, Copy, Serialize)]
pub struct Exposure {
    accounts: u64,
    balance: Amount,
    supply: Amount,
}

impl Exposure {
    /// Of the accounts whose suite `counts`.
    pub fn of(supply: &Supply, counts: impl Fn(Suite) -> bool) -> Self {
        let holdings = supply.suites.iter().filter(|holding| counts(holding.suite));
        Self {
            accounts: holdings.clone().map(|it| it.accounts).fold(0, u64::saturating_add),
            balance: Amount(holdings.map(|it| it.balance.0).fold(0, u64::saturating_add)),
            supply: supply.total,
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
        let catches = |frozen: &BTreeSet<_>, suite: Suite| {
            suite.schemes().iter().all(|it| frozen.contains(it))
        };
        (!these.is_subset(those))
            .then(|| Exposure::of(supply, |suite| catches(these, suite) && !catches(those, suite)))
    };
    (only_under(&after, &before), only_under(&before, &after))
}

impl fmt::Display for Exposure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { accounts, balance, supply } = self;
        write!(f, "{accounts} accounts, which hold {balance} of the supply of {supply}")
    }
}
