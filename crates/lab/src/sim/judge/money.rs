//! A second set of books, for the checks of exactly-once and of the money supply.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{
    AccountId, Action, Amount, Body, Height, Order, Outcome, Reference, TransferId,
};
use keyturn_crypto::Keys;
use keyturn_ledger::State;

use super::{Verdict, require};

pub struct Books {
    balances: BTreeMap<AccountId, u64>,
    supply: u64,
    /// What the accounts' owners have really signed.
    authorized: BTreeSet<TransferId>,
    outcomes: BTreeMap<Reference, (Height, Outcome)>,
}

impl Books {
    pub fn new(funds: impl Iterator<Item = (Keys, Amount)>) -> Self {
        let balances: BTreeMap<_, _> =
            funds.map(|(keys, sum)| (AccountId::of(&keys), sum.0)).collect();
        let supply = balances.values().sum();
        Self { balances, supply, authorized: BTreeSet::new(), outcomes: BTreeMap::new() }
    }

    pub fn authorize(&mut self, order: &Order) {
        self.authorized.insert(order.id());
    }

    /// Clients never use a reference for two payments.
    pub fn outcome_of(&self, reference: &Reference) -> Option<(Height, Outcome)> {
        self.outcomes.get(reference).copied()
    }

    pub fn enter(&mut self, height: Height, body: &Body) -> Verdict {
        for (transfer, outcome) in &body.transfers {
            let order @ Order { reference, .. } = &transfer.order;
            let is_signed = self.authorized.contains(&order.id());
            require!(is_signed, Money, "block {height} holds the forged payment {reference}")?;
            require!(
                height <= order.last_valid,
                ExactlyOnce,
                "{reference} has expired at {height}"
            )?;
            let first = self.outcomes.insert(*reference, (height, *outcome));
            require!(
                first.is_none(),
                ExactlyOnce,
                "{reference} has {first:?}, and again at {height}"
            )?;
            let is_right = self.pay(order) == (*outcome == Outcome::Settled);
            require!(is_right, Money, "{reference} is {outcome:?} at {height}")?;
        }
        body.postings.iter().try_for_each(|posting| {
            let is_right = self.balances.get(&posting.account) == Some(&posting.balance.0);
            require!(is_right, Money, "block {height} posts a wrong balance")
        })
    }

    /// Whether the payment goes through.
    fn pay(&mut self, order: &Order) -> bool {
        let Action::Pay { receiver, amount } = order.action else { return false };
        let is_covered = (1..=self.balances[&order.sender]).contains(&amount.0);
        let settles = is_covered && self.balances.contains_key(&receiver);
        if settles {
            self.balances.entry(order.sender).and_modify(|balance| *balance -= amount.0);
            self.balances.entry(receiver).and_modify(|balance| *balance += amount.0);
        }
        settles
    }

    /// `state` must be at the height of the last block entered.
    pub fn agree_with(&self, state: &State) -> Verdict {
        for (id, &balance) in &self.balances {
            let held = state.account(id).map(|account| account.posting.balance.0);
            require!(held == Some(balance), Money, "{id} holds {held:?}, and is owed {balance}")?;
        }
        // The ledger's own total also covers any account that these books do not know.
        let supply: u64 = state.holdings().values().map(|holding| holding.money.0).sum();
        require!(supply == self.supply, Money, "the supply is {supply}")
    }
}
