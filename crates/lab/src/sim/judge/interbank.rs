//! The second set of books for protocol version 7: registers, locks, messages and deadlines.

use std::collections::{BTreeMap, BTreeSet};

use keyturn_chain::{
    AccountId, Action, Agent, Amendment, AssetId, Body, Listing, Mailbox, Order, Outcome, Reason,
    Reference, Register, Row, Transfer,
};
use keyturn_crypto::{Domain, Hash};
use keyturn_ledger::State;

use super::clearing::{AssetName, name_of};
use super::{Books, Verdict, require};

#[derive(Clone, Default)]
pub struct Interbank {
    now: Standing,
    /// These are for the block that is being entered, which goes by how things stood before it.
    before: Standing,
    pub is_in_force: bool,
    pub earliest_ms: u64,
    time_ms: u64,
    beside: BTreeMap<Reference, Beside>,
}

#[derive(Clone, Default)]
struct Standing {
    rolls: BTreeMap<AssetName, Roll>,
    locked: BTreeSet<AccountId>,
}

/// One asset's register.
#[derive(Clone, Default)]
struct Roll {
    is_on: bool,
    /// Whether each is current.
    listings: BTreeMap<(Agent, AccountId), bool>,
    mailboxes: BTreeMap<AccountId, Mailbox>,
}

/// What its sender has signed beside a member of a dispatch.
#[derive(Clone, Copy, Default)]
pub struct Beside {
    pub deadline: Option<u64>,
    /// The key to which its message is sealed.
    key: Option<Hash>,
    pub ciphertext_bytes: usize,
}

impl Beside {
    /// The nth capsule is for the nth receiver of a message.
    pub fn of(dispatch: &Order, index: usize) -> Self {
        let receiver = |member: Order| match member.action {
            Action::Message(message) => Some(message.receiver),
            _ => None,
        };
        let mut seen = BTreeSet::new();
        let mut receivers = dispatch.members().filter_map(receiver).filter(|it| seen.insert(*it));
        let place =
            receiver(dispatch.member(index)).and_then(|own| receivers.position(|it| it == own));
        let key = place.zip(dispatch.as_dispatch()).map(|(place, it)| it.capsules()[place].key);
        let part = dispatch.item(index).part;
        Self {
            deadline: part.deadline,
            key,
            ciphertext_bytes: part.ciphertext.map_or(0, |it| it.len()),
        }
    }
}

impl Roll {
    fn lists(&self, account: &AccountId) -> bool {
        self.listings.iter().any(|((_, listed), is_current)| listed == account && *is_current)
    }

    /// Whether the amendment goes through. No run fills a register.
    fn amend(&mut self, amendment: &Amendment) -> bool {
        let own = |agent: &Agent, state: bool| {
            let all = self.listings.iter().filter(|((it, _), is)| it == agent && **is == state);
            Vec::from_iter(all.map(|(key, _)| key.clone()))
        };
        match amendment {
            Amendment::Add { agent, account, may_move } => {
                let (current, former) = (own(agent, true), own(agent, false));
                let is_listed = current.iter().any(|it| it.1 == *account);
                if !is_listed
                    && !may_move
                    && current.iter().chain(&former).any(|it| it.1 != *account)
                {
                    return false;
                }
                self.listings.extend(current.into_iter().map(|key| (key, false)));
                self.listings.insert((agent.clone(), *account), true);
                true
            }
            Amendment::Remove(agent) => {
                own(agent, true).pop().and_then(|key| self.listings.insert(key, false)).is_some()
            }
            Amendment::Forget(agent) => {
                let former = own(agent, false);
                for key in &former {
                    self.listings.remove(key);
                    if !self.lists(&key.1) {
                        self.mailboxes.remove(&key.1);
                    }
                }
                !former.is_empty()
            }
            Amendment::Start => {
                self.is_on = true;
                true
            }
        }
    }

    fn to_register(&self) -> Register {
        let listings = self.listings.iter().map(|((agent, account), &is_current)| {
            Row::Listing(Listing { agent: agent.clone(), account: *account, is_current })
        });
        let rows = listings.chain(self.mailboxes.values().cloned().map(Row::Mailbox));
        Register { is_on: self.is_on, rows: rows.collect() }
    }
}

impl Interbank {
    /// Begins the block with `body` that follows `before`. `signed` are its transfers with bulks whole.
    pub fn open_block(&mut self, before: &State, body: &Body, signed: &[Transfer]) {
        let (committee, height) = (before.committee(), before.height().next());
        let set_back = committee.lineage().and_then(|it| it.time_set_backs.get(&height));
        self.earliest_ms = before.time_ms().min(set_back.copied().unwrap_or(u64::MAX));
        self.time_ms = self.earliest_ms.max(body.clock_ms);
        (self.is_in_force, self.before) = (committee.version.0 >= 7, self.now.clone());
        self.beside.clear();
        let witnesses = super::references::witnesses(body);
        for (Transfer { order, .. }, witness) in signed.iter().zip(witnesses) {
            let keyturn_chain::Witness::Dispatch { dropped, .. } = witness else { continue };
            let listed = (0..order.member_count())
                .filter(|at| dropped.iter().all(|it| it.0 as usize != *at));
            self.beside.extend(listed.map(|at| (order.label(at).0, Beside::of(order, at))));
        }
    }

    /// For an order that the block lists.
    pub fn beside(&self, order: &Order) -> Beside {
        self.beside.get(&order.reference).copied().unwrap_or_default()
    }

    pub fn has_passed(&self, deadline: Option<u64>) -> bool {
        deadline.is_some_and(|deadline| deadline < self.time_ms)
    }

    pub fn was_locked(&self, account: &AccountId) -> bool {
        self.before.locked.contains(account)
    }
}

impl Books {
    fn roll_before(&self, account: &AccountId) -> Option<&Roll> {
        self.interbank.before.rolls.get(&self.accounts.get(account)?.asset)
    }

    pub fn was_member(&self, account: &AccountId) -> bool {
        self.roll_before(account).is_some_and(|roll| roll.is_on && roll.lists(account))
    }

    /// Whether `order` is a message that a block must drop for its key.
    pub fn is_sealed_amiss(&self, order: &Order, beside: Beside) -> bool {
        let Action::Message(message) = &order.action else { return false };
        let mailbox =
            self.roll_before(&order.sender).and_then(|it| it.mailboxes.get(&message.receiver));
        let key = mailbox.and_then(|it| it.key.as_ref());
        let present = key.map(|key| Hash::of(Domain::new("keyturn/1/message-key"), key));
        let is_late = beside.deadline.is_some_and(|it| it < self.interbank.earliest_ms);
        !is_late && (beside.key.is_none() || beside.key != present)
    }

    /// Holds a listed order against what only version 7 knows, and says whether it is late.
    pub(super) fn check_interbank(
        &self,
        order: &Order,
        outcome: Outcome,
    ) -> Result<bool, super::Finding> {
        let (beside, reference) = (self.interbank.beside(order), order.reference);
        require!(
            !self.is_sealed_amiss(order, beside),
            Money,
            "{reference} is delivered to another key"
        )?;
        let is_new = !matches!(order.since().0, ..7);
        require!(!is_new || self.interbank.is_in_force, Activation, "{reference} is of version 7")?;
        let is_late = self.interbank.has_passed(beside.deadline);
        let is_called_late =
            outcome == Outcome::Rejected(Reason::Late) && order.pledge(0).is_none();
        require!(
            is_late == is_called_late,
            Money,
            "{reference} is {outcome:?} by {:?}",
            beside.deadline
        )?;
        Ok(is_late)
    }

    /// Whether an order about a register or a lock goes through.
    pub(super) fn register(&mut self, order: &Order, is_issuer: bool) -> bool {
        let (sender, asset) = (order.sender, self.accounts[&order.sender].asset);
        let is_own = |account| self.accounts.get(account).is_some_and(|it| it.asset == asset);
        let Standing { rolls, locked } = &mut self.interbank.now;
        let roll = rolls.entry(asset).or_default();
        match &order.action {
            Action::Amend(amendment) if is_issuer => {
                !matches!(&**amendment, Amendment::Add { account, .. } if !is_own(account))
                    && roll.amend(amendment)
            }
            Action::Publish(new) if !locked.contains(&sender) => {
                let old = roll.mailboxes.get(&sender).map(|it| it.secret);
                let mailbox =
                    Mailbox { account: sender, secret: new.secret, key: Some(new.key.clone()) };
                let is_allowed = [None, Some(new.secret), new.replaces].contains(&old);
                roll.mailboxes.extend(is_allowed.then_some((sender, mailbox)));
                is_allowed
            }
            Action::Lock { account, is_locked: true } if is_issuer && is_own(account) => {
                roll.mailboxes.entry(*account).and_modify(|it| it.key = None);
                locked.insert(*account);
                true
            }
            Action::Lock { account, is_locked: false } if is_issuer && is_own(account) => {
                locked.remove(account);
                true
            }
            _ => false,
        }
    }

    pub(super) fn agree_on_registers(&self, state: &State) -> Verdict {
        let Standing { rolls, locked } = &self.interbank.now;
        for asset in (0..state.assets().len() as u16).map(AssetId) {
            let right = rolls.get(&name_of(asset, state.governance())).map(Roll::to_register);
            let right = self.interbank.is_in_force.then(|| right.unwrap_or_default());
            let kept = state.register(asset).map(|it| it.into_proof().register);
            require!(kept == right, Money, "the register is {kept:?}, not {right:?}")?;
        }
        self.accounts.keys().try_for_each(|id| {
            let is_locked = state.account(id).is_some_and(|it| it.standing.is_locked());
            require!(is_locked == locked.contains(id), Money, "{id} is locked: {is_locked}")
        })
    }
}
