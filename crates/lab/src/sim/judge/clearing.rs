//! The second set of books for issuers, suspensions, holds and atomic bulks.
//!
//! It tries an atomic bulk on a copy, where the ledger reasons ahead, and it keeps holds by name alone.

use std::collections::BTreeMap;

use keyturn_chain::{
    AccountId, Action, Amount, AssetCode, AssetId, Details, Height, Order, Outcome, Pledge,
    Purpose, Reference, Suspension, Transfer, TransferId, Verdict as Answer, encode,
};
use keyturn_crypto::{Domain, Hash};
use keyturn_governance::Governance;
use keyturn_ledger::State;

use super::lives::id_of;
use super::money::Account;
use super::{Books, Verdict, require};

/// `None` is the first asset.
pub type AssetName = Option<AssetCode>;

#[derive(Clone, Default)]
pub struct Clearing {
    pub supplies: BTreeMap<AssetName, u64>,
    holds: BTreeMap<(AccountId, Reference), OpenHold>,
    /// These three are for the block that is being entered.
    height: Height,
    issuers: BTreeMap<AssetName, AccountId>,
    suspensions: BTreeMap<AccountId, Suspension>,
    next_suspensions: BTreeMap<AccountId, Suspension>,
}

#[derive(Clone)]
struct OpenHold {
    id: TransferId,
    pledge: Pledge,
    until: Height,
    terms: Option<Hash>,
    deadline: Option<u64>,
    is_interbank: bool,
}

impl Clearing {
    pub fn stops(&self, account: &AccountId, direction: Suspension) -> bool {
        self.suspensions.get(account).is_some_and(|it| [direction, Suspension::Both].contains(it))
    }
}

pub fn name_of(asset: AssetId, governance: &Governance) -> AssetName {
    governance.asset_terms(asset).filter(|_| asset.0 > 0).map(|terms| terms.code)
}

/// The digest of the terms of the atomic bulk of `members`.
fn terms_of(members: &[(Transfer, Outcome)]) -> Hash {
    #[derive(borsh::BorshSerialize)]
    enum Leg {
        Pay(AccountId, Amount),
        Accept(AccountId, Reference, AccountId, Amount, Details),
    }
    let legs = members.iter().filter_map(|(member, _)| match &member.order.action {
        Action::Pay { receiver, amount } => Some(Leg::Pay(*receiver, *amount)),
        Action::Accept(it) => {
            Some(Leg::Accept(it.sender, it.reference, it.receiver, it.amount, it.details.clone()))
        }
        _ => None,
    });
    Hash::of(Domain::new("keyturn/1/terms"), &(members[0].0.order.sender, Vec::from_iter(legs)))
}

impl Books {
    /// Begins the block that follows `before`.
    pub(super) fn open_block(&mut self, before: &State) {
        let (governance, clearing) = (before.governance(), &mut self.clearing);
        let ids = (0..clearing.supplies.len() as u16).map(AssetId);
        clearing.issuers = ids
            .filter_map(|id| Some((name_of(id, governance), governance.asset_terms(id)?.issuer)))
            .collect();
        clearing.suspensions.append(&mut clearing.next_suspensions);
        clearing.height = before.height().next();
    }

    /// The outcome of an order of an issuer or about a hold, unless it is rejected. `terms` are those of
    /// its atomic bulk.
    pub(super) fn clear(&mut self, order: &Order, terms: Option<Hash>) -> Option<Outcome> {
        let (sender, height) = (order.sender, self.clearing.height);
        let Account { balance, asset, .. } = self.accounts[&sender];
        let is_issuer = self.clearing.issuers.get(&asset) == Some(&sender);
        let open = |pledge: &Pledge| {
            let hold = self.clearing.holds.get(&(pledge.sender, pledge.reference)).cloned();
            hold.filter(|hold| hold.pledge == *pledge && height <= hold.until)
        };
        // Version 7's orders stand for the earlier ones.
        let action = match &order.action {
            Action::Message(it) if let Purpose::Hold(amount) = it.purpose => {
                let blocks = 512 * self.window_blocks as u32;
                Action::Hold { receiver: it.receiver, amount, blocks, terms: None }
            }
            Action::End(end) if end.verdict == Answer::Accept => {
                Action::Accept(end.pledge.clone().into())
            }
            Action::End(end) => Action::Decline(end.pledge.clone().into()),
            other => other.clone(),
        };
        match action {
            Action::Message(it) if it.purpose == Purpose::Tell => return Some(Outcome::Delivered),
            Action::Amend(_) | Action::Publish(_) | Action::Lock { .. } => {
                self.register(order, is_issuer).then_some(())?
            }
            Action::Issue { amount } if is_issuer && self.may_receive(&sender, &sender, amount) => {
                let supply = self.clearing.supplies[&asset].checked_add(amount.0)?;
                self.clearing.supplies.insert(asset, supply);
                *self.balance(&sender) += amount.0;
            }
            Action::Redeem { amount } if is_issuer && (1..=balance).contains(&amount.0) => {
                *self.clearing.supplies.get_mut(&asset)? -= amount.0;
                *self.balance(&sender) -= amount.0;
            }
            Action::Suspend { account, suspension }
                if is_issuer && self.accounts.get(&account)?.asset == asset =>
            {
                self.clearing.next_suspensions.insert(account, suspension);
            }
            Action::Hold { receiver, amount, blocks, ref terms }
                if amount.0 <= balance
                    && blocks > 0
                    && self.may_receive(&sender, &receiver, amount) =>
            {
                let pledge = Pledge {
                    sender,
                    reference: order.reference,
                    receiver,
                    amount,
                    details: order.details.clone(),
                };
                let (id, until) = (TransferId(id_of(order)), height + u64::from(blocks));
                let (terms, deadline) =
                    (terms.as_deref().copied(), self.interbank.beside(order).deadline);
                let is_interbank = self.was_member(&sender) && self.was_member(&receiver);
                let hold = OpenHold { id, pledge, until, terms, deadline, is_interbank };
                self.clearing.holds.insert((sender, order.reference), hold);
                *self.balance(&sender) -= amount.0;
                return Some(Outcome::Held);
            }
            Action::Accept(ref pledge) => {
                let OpenHold { terms: bound, deadline, .. } = open(pledge)?;
                let may_accept =
                    if bound.is_some() { bound == terms } else { pledge.receiver == sender };
                let is_stopped = self.clearing.stops(&pledge.sender, Suspension::Debits)
                    || self.clearing.stops(&pledge.receiver, Suspension::Credits)
                    || self.interbank.has_passed(deadline)
                    || self.interbank.was_locked(&pledge.sender);
                (may_accept && !is_stopped).then(|| self.end(pledge, pledge.receiver))?;
            }
            Action::Decline(ref pledge) if open(pledge)?.pledge.receiver == sender => {
                self.end(pledge, pledge.sender);
                return Some(Outcome::Declined);
            }
            _ => return None,
        }
        Some(Outcome::Settled)
    }

    fn end(&mut self, pledge: &Pledge, to: AccountId) {
        self.clearing.holds.remove(&(pledge.sender, pledge.reference));
        *self.balance(&to) += pledge.amount.0;
    }

    pub(super) fn may_receive(&self, from: &AccountId, to: &AccountId, amount: Amount) -> bool {
        amount.0 > 0
            && self.accounts.get(to).is_some_and(|to| to.asset == self.accounts[from].asset)
            && !self.clearing.stops(to, Suspension::Credits)
    }

    pub(super) fn enter_atomic(&mut self, members: &[(Transfer, Outcome)]) -> Verdict {
        let (before, terms) = ((self.accounts.clone(), self.clearing.clone()), terms_of(members));
        let settles = members.iter().all(|(Transfer { order, .. }, _)| match order.action {
            Action::Pay { .. } => self.settle(order),
            _ => self.clear(order, Some(terms)).is_some(),
        });
        if !settles {
            (self.accounts, self.clearing) = before;
        }
        members.iter().try_for_each(|(Transfer { order, .. }, outcome)| {
            let is_right = if settles {
                *outcome == Outcome::Settled
            } else {
                matches!(outcome, Outcome::Rejected(_))
            };
            require!(is_right, Money, "{} of an atomic bulk is {outcome:?}", order.reference)
        })
    }

    /// Ends the block that follows `before`. No run has so many holds that one waits to expire.
    pub(super) fn close_block(
        &mut self,
        before: &State,
        expiries: &[(Transfer, Outcome)],
    ) -> Verdict {
        let height = self.clearing.height;
        let earliest_ms = self.interbank.earliest_ms;
        let is_due = |hold: &OpenHold| {
            hold.until == height || hold.deadline.is_some_and(|it| it < earliest_ms)
        };
        for (Transfer { order, .. }, _) in expiries {
            let is_its = |hold: &&OpenHold| {
                is_due(hold)
                    && (order.id().first_valid(self.window_blocks)..=order.last_valid)
                        .contains(&height)
                    && order.action == Action::Expire(hold.pledge.clone().into())
                    && encode(&(order.sender, order.reference))
                        == [&[0; 32], &hold.id.0[16..]].concat()
            };
            let hold = self.clearing.holds.values().find(is_its).cloned();
            require!(hold.is_some(), Money, "block {height} lets {:?} expire", order.action)?;
            hold.into_iter().for_each(|hold| self.end(&hold.pledge, hold.pledge.sender));
        }
        if let Some(new) = before.governance().new_asset() {
            let account = Account { balance: 0, keys: new.keys.clone(), asset: Some(new.code) };
            self.accounts.insert(new.terms().issuer, account);
            self.clearing.supplies.insert(Some(new.code), 0);
        }
        let overdue = self.clearing.holds.values().find(|hold| is_due(hold)).map(|it| &it.pledge);
        require!(overdue.is_none(), Money, "{overdue:?} has not expired at {height}")
    }

    /// The ledger's own sums also cover any account or hold that these books do not know.
    pub(super) fn agree_on_clearing(&self, state: &State) -> Verdict {
        let Clearing { supplies, holds, .. } = &self.clearing;
        let each = (0..).map(AssetId).zip(state.assets()).map(|(id, asset)| {
            let sum: u64 = state.holdings_of(id).values().map(|holding| holding.money.0).sum();
            (name_of(id, state.governance()), [sum, asset.supply.0])
        });
        let (found, right) =
            (BTreeMap::from_iter(each), supplies.iter().map(|(name, it)| (*name, [*it; 2])));
        require!(found == right.collect(), Money, "the supplies are {found:?}, not {supplies:?}")?;
        let is_kept = |hold: &OpenHold| {
            let kept = state.prove_hold(&hold.id).map(|proof| proof.hold);
            kept.is_some_and(|it| {
                (&it.pledge, it.until, it.terms) == (&hold.pledge, hold.until, hold.terms)
                    && (it.deadline, it.is_interbank) == (hold.deadline, hold.is_interbank)
            })
        };
        let are_kept = holds.len() == state.open_holds() as usize && holds.values().all(is_kept);
        require!(are_kept, Money, "other holds are open at {}", state.height())?;
        self.accounts.keys().try_for_each(|id| {
            let own = holds.values().filter(|hold| hold.pledge.sender == *id);
            let right = Amount(own.map(|hold| hold.pledge.amount.0).sum());
            let held = state.account(id).map(|account| account.standing.held());
            require!(held == Some(right), Money, "{id} has {held:?} in holds, not {right}")
        })
    }
}
