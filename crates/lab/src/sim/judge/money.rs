//! A second set of books, for the checks of exactly-once, of the account rules and of the supply.

use std::collections::BTreeMap;

use hashbrown::{HashMap, HashSet};
use keyturn_chain::control::AccountRules;
use keyturn_chain::{
    AccountId, Action, Amount, Body, Height, Order, Outcome, Purpose, Reference, Suspension,
    Transfer, TransferId,
};
use keyturn_crypto::{Keys, Owner};
use keyturn_ledger::State;

use super::clearing::{AssetName, Clearing};
use super::holders::is_small_enough;
use super::interbank::Interbank;
use super::schemes::Worth;
use super::{Verdict, require};

pub struct Books {
    pub(super) accounts: BTreeMap<AccountId, Account>,
    pub(super) clearing: Clearing,
    pub(super) interbank: Interbank,
    pub(super) window_blocks: u64,
    /// In the block that is being judged.
    worth: Worth,
    /// For each account of genesis: what it has opened once the common room was used up.
    quotas_used: BTreeMap<AccountId, usize>,
    /// Those of the last block that was judged.
    account_rules: AccountRules,
    /// What the accounts' owners have really signed. It and `outcomes` are only looked into, so their
    /// order decides nothing.
    authorized: HashSet<TransferId>,
    outcomes: HashMap<Reference, (Height, Outcome)>,
    /// The keys that each account has last given up.
    former_keys: BTreeMap<AccountId, Owner>,
}

#[derive(Clone)]
pub(super) struct Account {
    pub balance: u64,
    pub keys: Owner,
    pub asset: AssetName,
}

impl Books {
    pub fn new(funds: impl Iterator<Item = (Keys, Amount)>, window_blocks: u64) -> Self {
        let account = |(keys, Amount(balance))| {
            (AccountId::of(&keys), Account { balance, keys: keys.into(), asset: None })
        };
        let accounts: BTreeMap<_, _> = funds.map(account).collect();
        let mut clearing = Clearing::default();
        clearing.supplies.insert(None, accounts.values().map(|account| account.balance).sum());
        let quotas_used = accounts.keys().map(|id| (*id, 0)).collect();
        Self {
            accounts,
            clearing,
            interbank: Interbank::default(),
            window_blocks,
            worth: Worth::default(),
            quotas_used,
            account_rules: AccountRules::FIRST,
            authorized: HashSet::new(),
            outcomes: HashMap::new(),
            former_keys: BTreeMap::new(),
        }
    }

    pub fn authorize(&mut self, order: &Order) {
        self.authorized.extend(Order::ids(order.members()));
    }

    /// Clients never use a reference for two payments.
    pub fn outcome_of(&self, reference: &Reference) -> Option<(Height, Outcome)> {
        self.outcomes.get(reference).copied()
    }

    pub fn keys_of(&self, account: &AccountId) -> Option<&Owner> {
        self.accounts.get(account).map(|account| &account.keys)
    }

    /// The keys that must sign `order` now.
    pub fn signer_of<'a>(&'a self, order: &'a Order) -> Option<&'a Owner> {
        match &order.action {
            Action::Claim { keys, .. } => Some(keys),
            _ => self.keys_of(&order.sender),
        }
    }

    pub fn former_keys_of(&self, account: &AccountId) -> Option<&Owner> {
        self.former_keys.get(account)
    }

    /// Judges the block that follows the state `before`. `signed` are its transfers with bulks whole.
    pub fn enter(&mut self, before: &State, body: &Body, signed: &[Transfer]) -> Verdict {
        let height = before.height().next();
        self.check_new_quotas(before)?;
        self.open_block(before);
        self.interbank.open_block(before, body, signed);
        self.worth = Worth::of(before.governance());
        for (transfer, _) in body.ordered() {
            let Order { sender, reference, action, .. } = &transfer.order;
            let is_frozen = self.keys_of(sender).is_some_and(|keys| self.worth.is_frozen(keys))
                || self.interbank.was_locked(sender);
            let is_allowed = match action {
                Action::Claim { keys, .. } => is_frozen && self.worth.strength(keys) > 0,
                _ => !is_frozen,
            };
            require!(is_allowed, Money, "block {height} holds {reference}, against the freeze")?;
            let is_stopped = self.is_stopped(&transfer.order);
            require!(!is_stopped, Money, "block {height} holds {reference}, against a suspension")?;
        }
        for (transfer, outcome) in body.ordered() {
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
        }
        let (mut rest, mut atomic) =
            (body.ordered(), signed.iter().filter(|it| it.order.is_atomic()).peekable());
        while let Some((Transfer { order, .. }, outcome)) = rest.first() {
            let bulk = atomic.next_if(|it| it.order.reference == order.reference);
            let taken;
            (taken, rest) = rest.split_at(bulk.map_or(1, |it| it.order.member_count()));
            if bulk.is_some() {
                self.enter_atomic(taken)?;
                continue;
            }
            if self.check_interbank(order, *outcome)? {
                continue;
            }
            let due =
                self.clear(order, None).or_else(|| self.settle(order).then_some(Outcome::Settled));
            let is_right =
                due.map_or(matches!(outcome, Outcome::Rejected(_)), |due| due == *outcome);
            require!(is_right, Money, "{} is {outcome:?} at {height}", order.reference)?;
        }
        self.close_block(before, body.expiries())?;
        body.postings.iter().try_for_each(|posting| {
            let balance = self.accounts.get(&posting.account).map(|account| account.balance);
            let is_right = balance == Some(posting.balance.0);
            require!(is_right, Money, "block {height} posts a wrong balance")
        })
    }

    /// Whether the block that is being entered must drop `order`, since its sender's debits are stopped.
    pub fn is_stopped(&self, order: &Order) -> bool {
        let is_debit = match &order.action {
            Action::Message(message) => message.purpose != Purpose::Tell,
            Action::Pay { .. }
            | Action::Open { .. }
            | Action::Redeem { .. }
            | Action::Hold { .. } => true,
            _ => false,
        };
        is_debit && self.clearing.stops(&order.sender, Suspension::Debits)
    }

    /// Whether the order goes through. Owners make only well-formed keys and true proofs.
    pub(super) fn settle(&mut self, order: &Order) -> bool {
        let sender = &self.accounts[&order.sender];
        match &order.action {
            action if action.keys().is_some_and(|keys| !is_small_enough(keys)) => false,
            &Action::Pay { receiver, amount } => {
                let settles = amount.0 <= sender.balance
                    && self.may_receive(&order.sender, &receiver, amount);
                settles && self.pay(order.sender, receiver, amount)
            }
            Action::Message(it) if let Purpose::Pay(amount) = it.purpose => {
                let action = Action::Pay { receiver: it.receiver, amount };
                self.settle(&Order { action, ..order.clone() })
            }
            Action::Open { keys, amount, kind, asset } if *asset == sender.asset => {
                let id = AccountId::in_asset(*asset, *kind, keys);
                let rules = &self.account_rules.clone();
                let is_allowed = rules.openers.as_ref().is_none_or(|it| it.contains(&order.sender))
                    && self.worth.is_open(keys)
                    && self.accounts.len() < rules.max_accounts as usize;
                if !is_allowed || self.accounts.contains_key(&id) || amount.0 > sender.balance {
                    return false;
                }
                if !self.take_room(&order.sender, rules) {
                    return false;
                }
                self.accounts.insert(id, Account { balance: 0, keys: keys.clone(), asset: *asset });
                self.pay(order.sender, id, *amount)
            }
            Action::Rekey { keys, .. } | Action::Claim { keys, .. } => {
                let settles = self.worth.allows_rekey(&sender.keys, keys);
                if settles {
                    self.former_keys.insert(order.sender, sender.keys.clone());
                    self.accounts.entry(order.sender).and_modify(|it| it.keys = keys.clone());
                }
                settles
            }
            _ => false,
        }
    }

    /// From version 6, no lower limit and no end to the list of openers leaves a quota without its room.
    fn check_new_quotas(&mut self, before: &State) -> Verdict {
        let new = before.governance().account_rules();
        let is_wrong = self.is_overbooked_by(new);
        self.account_rules = new.clone();
        require!(!is_wrong, Money, "the quotas of {new:?} promise more room than is left")
    }

    /// Whether `new` rules are tighter than the last block's, and their quotas lack room after it.
    pub fn is_overbooked_by(&self, new: &AccountRules) -> bool {
        let old = &self.account_rules;
        let is_tighter = new.max_accounts < old.max_accounts || old.openers.is_some();
        let left = |used: &usize| self.quota(new).saturating_sub(*used);
        let promised: usize = self.quotas_used.values().map(left).sum();
        let room = (new.max_accounts as usize).saturating_sub(self.accounts.len());
        is_tighter && new.openers.is_none() && promised > room
    }

    fn quota(&self, rules: &AccountRules) -> usize {
        let first = self.quotas_used.len();
        (rules.max_accounts as usize).saturating_sub(first) / 4 * 3 / first
    }

    /// Whether the common room or its quota lets `opener` open an account. A simulated genesis is so
    /// small that each of its accounts has a quota of its own.
    fn take_room(&mut self, opener: &AccountId, rules: &AccountRules) -> bool {
        let (first, most) = (self.quotas_used.len(), rules.max_accounts as usize);
        let quota = self.quota(rules);
        let in_common = self.accounts.len() - self.quotas_used.values().sum::<usize>();
        if rules.openers.is_some() || in_common < most - quota * first {
            return true;
        }
        let own = self.quotas_used.get_mut(opener).filter(|used| **used < quota);
        own.map(|used| *used += 1).is_some()
    }

    fn pay(&mut self, from: AccountId, to: AccountId, Amount(amount): Amount) -> bool {
        *self.balance(&from) -= amount;
        *self.balance(&to) += amount;
        true
    }

    pub(super) fn balance(&mut self, account: &AccountId) -> &mut u64 {
        &mut self.accounts.get_mut(account).expect("the account is open").balance
    }

    /// `state` must be at the height of the last block entered.
    pub fn agree_with(&self, state: &State) -> Verdict {
        for (id, Account { balance, keys, .. }) in &self.accounts {
            let account = state.account(id);
            let held = account.as_ref().map(|account| account.posting.balance.0);
            require!(held == Some(*balance), Money, "{id} holds {held:?}, and is owed {balance}")?;
            let has_keys = account.is_some_and(|account| account.keys == *keys);
            require!(has_keys, Money, "{id} has other keys than its owner gave it")?;
        }
        self.agree_on_registers(state)?;
        self.agree_on_clearing(state)
    }
}
