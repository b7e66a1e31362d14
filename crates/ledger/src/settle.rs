//! The rules that give a block's transfers their outcomes.

use std::hash::BuildHasher;

use hashbrown::hash_table::{self, HashTable};
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use keyturn_chain::{
    AccountId, Action, Amount, Entry, Height, Order, Outcome, Posting, Reason, Role, TransferId,
};
use keyturn_crypto::Keys;

use crate::State;
use crate::accounts::{AccountKeys, Accounts, Record};
use crate::clear::Cleared;
use crate::entries::Entries;
use crate::governance::Quotas;
use crate::references::Held;
use crate::rules::Rules;
use crate::touched::Touched;

/// How many members' accounts are fetched from memory together. They must then stay in the cache.
const LOOK_AHEAD: usize = 64;

/// What a block's transfers come to.
pub struct Settled {
    /// One for each member: `None` if it is not cleared, repeats one of this block, or finds no room.
    pub outcomes: Vec<Option<Outcome>>,
    /// One for each member with an outcome.
    pub used: Vec<Held>,
    pub ids: Vec<TransferId>,
    /// In order of first entry.
    pub postings: Vec<Posting>,
    /// The same accounts whole, in order of number.
    pub records: Vec<(u32, Record)>,
    pub quotas: Quotas,
}

impl State {
    /// Settles a block's `orders`. The lists in `cleared`, joined, have a place for each member.
    pub(crate) fn settle<'a>(
        &self,
        orders: impl Iterator<Item = &'a Order>,
        cleared: &[&[Option<Cleared>]],
    ) -> Settled {
        let mut settlement = Settlement::new(self, cleared);
        let mut outcomes = Vec::with_capacity(cleared.iter().map(|some| some.len()).sum());
        let mut groups = cleared.iter().flat_map(|some| some.chunks(LOOK_AHEAD));
        let (mut group, mut firsts) = ([].iter(), first_claimants(cleared).into_iter());
        for order in orders {
            for index in 0..order.member_count() {
                if group.len() == 0 {
                    group = groups.next().expect("each member has a place").iter();
                    settlement.touched.warm(accounts_of(group.as_slice()));
                }
                let member = group.next().and_then(Option::as_ref);
                outcomes.push(member.and_then(|member| {
                    let first = firsts.next().expect("each cleared member has a first claimant");
                    settlement.settle(&order.member(index), member, first)
                }));
            }
        }
        let Settlement { mut touched, entries, used, ids, quotas, .. } = settlement;
        entries.finish(&mut touched.records);
        let postings = touched.records.iter().map(|record| record.posting).collect();
        Settled { outcomes, used, ids, postings, records: touched.by_number(), quotas }
    }
}

/// The numbers of the senders and likely receivers.
#[inline]
fn accounts_of(members: &[Option<Cleared>]) -> impl Iterator<Item = u32> {
    let both = |it: &Cleared| [it.held.sender, it.receiver.unwrap_or(it.held.sender)];
    members.iter().flatten().flat_map(both)
}

/// For each cleared member, the place among them of the first with its sender and reference. It is
/// a pass of its own, so that its table stays in the cache.
fn first_claimants(cleared: &[&[Option<Cleared>]]) -> Vec<u32> {
    let members = cleared.iter().map(|some| some.len()).sum();
    let mut claims: Vec<&Held> = Vec::with_capacity(members);
    claims.extend(cleared.iter().copied().flatten().flatten().map(|member| &member.held));
    let (hasher, mut firsts) = (DefaultHashBuilder::default(), HashTable::with_capacity(members));
    let hash = |place: &u32| hasher.hash_one(claims[*place as usize]);
    let first = |place: u32| {
        let is_same = |other: &u32| claims[*other as usize] == claims[place as usize];
        match firsts.entry(hash(&place), is_same, hash) {
            hash_table::Entry::Occupied(first) => *first.get(),
            hash_table::Entry::Vacant(vacant) => *vacant.insert(place).get(),
        }
    };
    (0..claims.len() as u32).map(first).collect()
}

/// The accounts and references as the block's transfers so far leave them.
struct Settlement<'a> {
    before: &'a Accounts,
    height: Height,
    rules: Rules<'a>,
    touched: Touched<'a>,
    opened: HashMap<AccountId, u32>,
    quotas: Quotas,
    /// The numbers of the accounts that have claimed new keys.
    claimed: HashSet<u32>,
    used: Vec<Held>,
    ids: Vec<TransferId>,
    /// Whether each reference is in `used`, by its [first claimant](first_claimants).
    is_used: Vec<bool>,
    entries: Entries,
}

impl<'a> Settlement<'a> {
    fn new(state: &'a State, cleared: &[&[Option<Cleared>]]) -> Self {
        let members = cleared.iter().map(|some| some.len()).sum();
        Self {
            before: &state.accounts,
            height: state.height().next(),
            rules: Rules::of(&state.governance),
            touched: Touched::new(&state.accounts, cleared.iter().copied().flat_map(accounts_of)),
            opened: HashMap::new(),
            quotas: state.governance.quotas(),
            claimed: HashSet::new(),
            used: Vec::with_capacity(members),
            ids: Vec::with_capacity(members),
            is_used: vec![false; members],
            entries: Entries::new(),
        }
    }

    #[inline]
    fn settle(&mut self, order: &Order, member: &Cleared, first_claimant: u32) -> Option<Outcome> {
        if !self.has_room_for(order, member.held.sender)
            || std::mem::replace(&mut self.is_used[first_claimant as usize], true)
        {
            return None;
        }
        let sender = self.touched.touch(member.held.sender);
        let receiver = self.decide(order, member, sender);
        let outcome = receiver.map_or_else(Outcome::Rejected, |_| Outcome::Settled);
        let position = self.used.len() as u32;
        let entries = Entry::of_transfer(self.height, position, (member.id, order), outcome);
        entries.for_each(|(_, entry)| {
            let receiver = receiver.ok().filter(|_| entry.role == Role::Receiver);
            self.post(receiver.unwrap_or(sender), entry);
        });
        self.used.push(member.held);
        self.ids.push(member.id);
        Some(outcome)
    }

    fn has_room_for(&self, order: &Order, sender: u32) -> bool {
        let is_within_its_kind = match order.action {
            Action::Open { .. } => self.opened.len() < self.rules.max_openings,
            Action::Claim { .. } => !self.claimed.contains(&sender),
            _ => true,
        };
        is_within_its_kind && self.used.len() < self.rules.max_outcomes
    }

    /// Rejects the order with no change, or does all of it but move the money, and gives the slot
    /// of the account to which that goes.
    #[inline]
    fn decide(&mut self, order: &Order, member: &Cleared, sender: usize) -> Result<usize, Reason> {
        let require = |holds: bool, reason| holds.then_some(()).ok_or(reason);
        let balance = self.touched.records[sender].posting.balance;
        match &order.action {
            Action::Pay { receiver, amount } => {
                require(amount.0 > 0, Reason::ZeroAmount)?;
                let receiver = self.number(receiver, member).ok_or(Reason::UnknownReceiver)?;
                require(*amount <= balance, Reason::InsufficientFunds)?;
                Ok(self.touched.touch(receiver))
            }
            Action::Open { keys, amount } => {
                require(self.rules.lets_open(&order.sender), Reason::NotAnOpener)?;
                let (id, keys) = (AccountId::of(keys), self.usable(keys)?);
                require(self.rules.is_open_to(keys.suite()), Reason::ClassicalClosed)?;
                let exists = self.before.number(&id).is_some() || self.opened.contains_key(&id);
                require(!exists, Reason::AccountExists)?;
                let (opener, accounts) = (member.held.sender, self.count());
                require(self.rules.has_room_after(accounts), Reason::TooManyAccounts)?;
                require(self.quotas.allows(opener, accounts), Reason::NoQuota)?;
                require(*amount <= balance, Reason::InsufficientFunds)?;
                self.quotas.charge(opener, accounts);
                Ok(self.open(id, keys))
            }
            Action::Rekey { keys, .. } => {
                let keys = self.usable(keys)?;
                require(member.proved, Reason::BadProof)?;
                let present = &mut self.touched.records[sender].keys;
                require(
                    self.rules.allows_rekey(present.suite(), keys.suite()),
                    Reason::WeakerKeys,
                )?;
                *present = keys;
                Ok(sender)
            }
            Action::Claim { keys, .. } => {
                let record = &mut self.touched.records[sender];
                record.keys = AccountKeys::new(keys).expect("the gate lets no empty keys through");
                self.claimed.insert(member.held.sender);
                Ok(sender)
            }
            Action::Bulk { .. } => unreachable!("a bulk comes here as its members"),
        }
    }

    fn usable(&self, keys: &Keys) -> Result<AccountKeys, Reason> {
        keys.check(self.rules.version)
            .ok()
            .and_then(|()| AccountKeys::new(keys))
            .ok_or(Reason::BadKeys)
    }

    /// The number of a payment's `receiver`, if that is open by now.
    #[inline]
    fn number(&self, receiver: &AccountId, member: &Cleared) -> Option<u32> {
        let is_it =
            |at: &u32| self.touched.get(*at).is_some_and(|it| it.posting.account == *receiver);
        let look_up =
            || self.before.number(receiver).or_else(|| self.opened.get(receiver).copied());
        member.receiver.filter(is_it).or_else(look_up)
    }

    /// How many accounts there are by now.
    fn count(&self) -> u32 {
        self.before.records.len() + self.opened.len() as u32
    }

    fn open(&mut self, id: AccountId, keys: AccountKeys) -> usize {
        let number = self.count();
        self.opened.insert(id, number);
        self.touched.open(number, Record::new(id, keys, Amount(0)))
    }

    #[inline]
    fn post(&mut self, slot: usize, entry: Entry) {
        let posting = &mut self.touched.records[slot].posting;
        let balance = (i128::from(posting.balance.0) + entry.change()).try_into();
        posting.balance =
            Amount(balance.expect("funds were checked, and the supply fits an amount"));
        posting.entries += 1;
        let entry = Entry { balance: posting.balance, ..entry };
        self.entries.push(slot, entry, &mut self.touched.records);
    }
}
