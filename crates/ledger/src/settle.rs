//! The rules that give a block's transfers their outcomes.

use hashbrown::{HashMap, HashSet};
use keyturn_chain::{
    AccountId, Action, Amount, Entry, Height, Order, Outcome, Reason, Role, TransferId,
};
use keyturn_crypto::Keys;

use crate::State;
use crate::accounts::{AccountKeys, Accounts, Record};
use crate::entries::Entries;
use crate::references::Held;
use crate::rules::Rules;

/// How many transfers' accounts are fetched from memory together. They must then stay in the cache.
const LOOK_AHEAD: usize = 128;
/// So many that bulks of 16 have enough senders to hash side by side, and so few that their entries
/// stay in the cache.
const HASHED_AT_A_TIME: usize = 8 * LOOK_AHEAD;

/// A member of a transfer that its sender authorized, inside its window and with a reference that
/// no earlier block holds.
pub struct Cleared {
    pub order: Order,
    pub id: TransferId,
    pub sender: u32,
    /// Whether the new keys' proof is valid, if the order has one.
    pub proved: bool,
}

impl Cleared {
    /// The account that a payment goes to. Other orders need no look-up, and give their sender.
    fn receiver(&self) -> &AccountId {
        match &self.order.action {
            Action::Pay { receiver, .. } => receiver,
            _ => &self.order.sender,
        }
    }
}

/// The accounts and references as the block's transfers so far leave them.
pub struct Settlement<'a> {
    before: &'a Accounts,
    height: Height,
    rules: Rules<'a>,
    /// In order of first entry, each with its number.
    pub touched: Vec<(u32, Record)>,
    slots: HashMap<u32, usize>,
    opened: HashMap<AccountId, u32>,
    /// The `Open` orders so far of senders that may open accounts.
    openings: usize,
    /// The numbers of the accounts that have claimed new keys.
    claimed: HashSet<u32>,
    /// One for each transfer that was not dropped.
    pub used: Vec<Held>,
    seen: HashSet<Held>,
    entries: Entries,
}

impl<'a> Settlement<'a> {
    pub fn new(state: &'a State, transfers: usize) -> Self {
        Self {
            before: &state.accounts,
            height: state.height().next(),
            rules: Rules::of(&state.governance),
            touched: Vec::with_capacity(2 * transfers),
            slots: HashMap::with_capacity(2 * transfers),
            opened: HashMap::new(),
            openings: 0,
            claimed: HashSet::new(),
            used: Vec::with_capacity(transfers),
            seen: HashSet::with_capacity(transfers),
            entries: Entries::default(),
        }
    }

    /// The outcome of each member: `None` if it is not cleared, repeats one of this block, or finds
    /// no room.
    pub fn settle_all(
        &mut self,
        mut members: impl Iterator<Item = Option<Cleared>>,
    ) -> Vec<Option<Outcome>> {
        let (mut outcomes, mut group) = (Vec::with_capacity(self.used.capacity()), Vec::new());
        loop {
            group.extend(members.by_ref().take(LOOK_AHEAD));
            if group.is_empty() {
                break;
            }
            let cleared = group.iter().flatten();
            let mut receivers =
                self.before.numbers(cleared.clone().map(Cleared::receiver)).into_iter();
            let numbers = receivers.as_slice().iter().flatten().copied();
            self.before.warm(numbers.chain(cleared.map(|member| member.sender)));
            outcomes.extend(
                group.iter().map(|member| self.settle(member.as_ref()?, receivers.next()?)),
            );
            group.clear();
            if outcomes.len().is_multiple_of(HASHED_AT_A_TIME) {
                self.entries.hash_into(&mut self.touched);
            }
        }
        self.entries.hash_into(&mut self.touched);
        outcomes
    }

    /// `receiver` is the number that a payment's receiver had before the block.
    fn settle(&mut self, transfer: &Cleared, receiver: Option<u32>) -> Option<Outcome> {
        let Cleared { ref order, id, sender, proved } = *transfer;
        let held = Held { sender, reference: order.reference };
        if !self.has_room_for(transfer) || !self.seen.insert(held) {
            return None;
        }
        let sender = self.touch(sender);
        let receiver = self.decide(order, sender, receiver, proved);
        let outcome = receiver.map_or_else(Outcome::Rejected, |_| Outcome::Settled);
        let position = self.used.len() as u32;
        for (_, entry) in Entry::of_transfer(self.height, position, (id, order), outcome) {
            let receiver = receiver.ok().filter(|_| entry.role == Role::Receiver);
            self.post(receiver.unwrap_or(sender), entry);
        }
        self.used.push(held);
        Some(outcome)
    }

    fn has_room_for(&self, Cleared { order, sender, .. }: &Cleared) -> bool {
        let is_within_its_kind = match order.action {
            Action::Open { .. } => self.openings < self.rules.max_openings,
            Action::Claim { .. } => !self.claimed.contains(sender),
            _ => true,
        };
        is_within_its_kind && self.used.len() < self.rules.max_outcomes
    }

    /// Rejects the order with no change, or does all of it but move the money, and gives the slot
    /// of the account to which that goes.
    fn decide(
        &mut self,
        order: &Order,
        sender: usize,
        known: Option<u32>,
        proved: bool,
    ) -> Result<usize, Reason> {
        let require = |holds: bool, reason| holds.then_some(()).ok_or(reason);
        let balance = self.touched[sender].1.posting.balance;
        match &order.action {
            Action::Pay { receiver, amount } => {
                require(amount.0 > 0, Reason::ZeroAmount)?;
                let receiver = known.or_else(|| self.opened.get(receiver).copied());
                let receiver = receiver.ok_or(Reason::UnknownReceiver)?;
                require(*amount <= balance, Reason::InsufficientFunds)?;
                Ok(self.touch(receiver))
            }
            Action::Open { keys, amount } => {
                require(self.rules.lets_open(&order.sender), Reason::NotAnOpener)?;
                self.openings += 1;
                let (id, keys) = (AccountId::of(keys), self.usable(keys)?);
                require(self.rules.is_open_to(keys.suite()), Reason::ClassicalClosed)?;
                let exists = self.before.number(&id).is_some() || self.opened.contains_key(&id);
                require(!exists, Reason::AccountExists)?;
                require(self.rules.has_room_after(self.count()), Reason::TooManyAccounts)?;
                require(*amount <= balance, Reason::InsufficientFunds)?;
                Ok(self.open(id, keys))
            }
            Action::Rekey { keys, .. } => {
                let keys = self.usable(keys)?;
                require(proved, Reason::BadProof)?;
                let present = &mut self.touched[sender].1.keys;
                require(
                    self.rules.allows_rekey(present.suite(), keys.suite()),
                    Reason::WeakerKeys,
                )?;
                *present = keys;
                Ok(sender)
            }
            Action::Claim { keys, .. } => {
                let (number, record) = &mut self.touched[sender];
                record.keys = AccountKeys::new(keys).expect("the gate lets no empty keys through");
                self.claimed.insert(*number);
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

    /// The slot of an account that is about to get an entry.
    fn touch(&mut self, number: u32) -> usize {
        *self.slots.entry(number).or_insert_with(|| {
            self.touched.push((number, self.before.record(number).clone()));
            self.touched.len() - 1
        })
    }

    /// How many accounts there are by now.
    fn count(&self) -> u32 {
        self.before.records.len() + self.opened.len() as u32
    }

    fn open(&mut self, id: AccountId, keys: AccountKeys) -> usize {
        let (number, slot) = (self.count(), self.touched.len());
        self.opened.insert(id, number);
        self.slots.insert(number, slot);
        self.touched.push((number, Record::new(id, keys, Amount(0))));
        slot
    }

    fn post(&mut self, slot: usize, entry: Entry) {
        let posting = &mut self.touched[slot].1.posting;
        let balance = (i128::from(posting.balance.0) + entry.change()).try_into();
        posting.balance =
            Amount(balance.expect("funds were checked, and the supply fits an amount"));
        posting.entries += 1;
        self.entries.push(slot, Entry { balance: posting.balance, ..entry });
    }
}
