//! The rules that give a block's transfers their outcomes.
//!
//! An outcome depends on those before it, so one thread decides them all, and does nothing else.
//! Fetching the accounts comes before that, and [their entries](crate::entries) after, on every core.

use std::hash::BuildHasher;

use hashbrown::hash_table::{self, HashTable};
use hashbrown::{DefaultHashBuilder, HashMap, HashSet};
use keyturn_chain::{
    AccountId, AccountKind, Action, Amount, LogEntry, LogKey, Order, Outcome, Profile, Reason,
    Standing,
};
use keyturn_crypto::{Owner, Rule};
use keyturn_governance::Quotas;

use crate::accounts::{AccountKeys, Accounts, Record};
use crate::clear::Cleared;
use crate::rules::Rules;
use crate::touched::Touched;
use crate::{State, parallel};

/// What a block's transfers come to.
pub struct Settled<'a> {
    /// One for each member with an outcome, in order.
    pub decided: Vec<Decided<'a>>,
    pub touched: Touched<'a>,
    pub quotas: Quotas,
}

/// The references that a block uses, and the entries that it adds to the log.
pub fn references_of(decided: &[Decided<'_>], rules: &Rules<'_>) -> (Vec<LogKey>, Vec<LogEntry>) {
    let used = decided.iter().map(|it| it.member.cleared.held).collect();
    let logged = if rules.has(Rule::LastingReferences) { decided } else { &[] };
    let entries = (0..).zip(logged).filter_map(|(position, &Decided { member, outcome, .. })| {
        let Cleared { id: transfer, held: key, log_room, .. } = *member.cleared;
        log_room.map(|_| LogEntry { key, height: rules.height, position, transfer, outcome })
    });
    (used, entries.collect())
}

/// What a block's orders are given as.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Form {
    Signed,
    /// As a committed body lists them, which does not show where one bulk ends.
    Listed,
}

/// A cleared member of a transfer.
#[derive(Clone, Copy)]
pub struct Member<'a> {
    whole: &'a Order,
    pub cleared: &'a Cleared,
    /// Its place in its transfer.
    index: u32,
    /// Its place among all the block's members, cleared or not.
    place: u32,
}

impl Member<'_> {
    #[inline]
    pub fn order(&self) -> Order {
        self.whole.member(self.index as usize)
    }

    #[inline]
    fn pays(&self) -> Option<(&AccountId, Amount)> {
        self.whole.pays(self.index as usize)
    }
}

/// A member's outcome, and the slots of its accounts.
pub struct Decided<'a> {
    pub member: Member<'a>,
    pub sender: u32,
    /// Who gets the second entry. That is the sender, if there is none.
    pub receiver: u32,
    pub outcome: Outcome,
}

/// The slots of a member's accounts, as far as they are known before any outcome is.
#[derive(Clone, Copy)]
struct Slots {
    sender: u32,
    receiver: Option<u32>,
}

impl State {
    /// Settles a block's `orders`. The lists in `cleared`, joined, have a place for each member, and
    /// so have the outcomes: `None` if it is not cleared, repeats one of this block, or finds no room.
    pub(crate) fn settle<'a>(
        &'a self,
        form: Form,
        orders: impl Iterator<Item = &'a Order>,
        cleared: &[&'a [Option<Cleared>]],
    ) -> (Vec<Option<Outcome>>, Settled<'a>) {
        let mut outcomes = vec![None; cleared.iter().map(|some| some.len()).sum()];
        let (mut members, mut places) =
            (Vec::with_capacity(outcomes.len()), (0..).zip(cleared.iter().copied().flatten()));
        for whole in orders {
            for index in 0..whole.member_count() as u32 {
                let (place, cleared) = places.next().expect("each member has a place");
                members.extend(cleared.as_ref().map(|cleared| Member {
                    whole,
                    cleared,
                    index,
                    place,
                }));
            }
        }
        let ((touched, slots), firsts) =
            parallel::join(members.len(), || self.fetch(&members), || first_claimants(&members));
        let mut settlement = Settlement::new(self, form, touched, members.len());
        for ((member, slots), first) in members.into_iter().zip(slots).zip(firsts) {
            outcomes[member.place as usize] = settlement.settle(member, slots, first);
        }
        let Settlement { decided, touched, quotas, .. } = settlement;
        (outcomes, Settled { decided, touched, quotas })
    }

    /// Copies the senders and the likely receivers, and finds out which of those are the true ones.
    fn fetch(&self, members: &[Member<'_>]) -> (Touched<'_>, Vec<Slots>) {
        let both = |Member { cleared: it, .. }: &Member<'_>| {
            [it.held.sender, it.receiver.unwrap_or(it.held.sender)]
        };
        let touched = Touched::new(&self.accounts, members.iter().flat_map(both));
        let slots = parallel::flat_map(members, parallel::ITEMS_A_JOB, |some| {
            let likely = |Member { cleared, .. }: &Member<'_>| Slots {
                sender: touched
                    .expected_slot(cleared.held.sender)
                    .expect("a sender has an account"),
                receiver: cleared.receiver.and_then(|number| touched.expected_slot(number)),
            };
            let mut slots: Vec<_> = some.iter().map(likely).collect();
            // A loop that does only this lets the processor overlap its cache misses.
            slots.iter().filter_map(|it| it.receiver).for_each(|slot| {
                std::hint::black_box((touched.id(slot).0[0], touched.id(slot).0[31]));
            });
            for (slots, member) in slots.iter_mut().zip(some) {
                let receiver = member.pays().map(|(receiver, _)| receiver);
                slots.receiver = slots.receiver.filter(|&slot| Some(touched.id(slot)) == receiver);
            }
            slots
        });
        (touched, slots)
    }
}

/// For each member, the place among them of the first with its sender and reference. It is a pass of
/// its own, so that its table stays in the cache.
fn first_claimants(members: &[Member<'_>]) -> Vec<u32> {
    let claim = |place: &u32| &members[*place as usize].cleared.held;
    let (hasher, mut firsts) =
        (DefaultHashBuilder::default(), HashTable::with_capacity(members.len()));
    let hash = |place: &u32| hasher.hash_one(claim(place));
    let first = |place: u32| match firsts.entry(
        hash(&place),
        |other| claim(other) == claim(&place),
        hash,
    ) {
        hash_table::Entry::Occupied(first) => *first.get(),
        hash_table::Entry::Vacant(vacant) => *vacant.insert(place).get(),
    };
    (0..members.len() as u32).map(first).collect()
}

/// The accounts and references as the block's transfers so far leave them.
struct Settlement<'a> {
    before: &'a Accounts,
    rules: Rules<'a>,
    form: Form,
    touched: Touched<'a>,
    opened: HashMap<AccountId, u32>,
    quotas: Quotas,
    /// The numbers of the accounts that have claimed new keys.
    claimed: HashSet<u32>,
    /// The newest long order, by the place of its first member, and whether it was taken.
    long_order: Option<(u32, bool)>,
    decided: Vec<Decided<'a>>,
    /// How many of those have no `created`.
    undated: usize,
    /// Whether each reference has got an outcome, by its [first claimant](first_claimants).
    is_used: Vec<bool>,
}

impl<'a> Settlement<'a> {
    fn new(state: &'a State, form: Form, touched: Touched<'a>, members: usize) -> Self {
        Self {
            before: &state.accounts,
            rules: Rules::of(state),
            form,
            touched,
            opened: HashMap::new(),
            quotas: state.governance.quotas(),
            claimed: HashSet::new(),
            long_order: None,
            decided: Vec::with_capacity(members),
            undated: 0,
            is_used: vec![false; members],
        }
    }

    #[inline]
    fn settle(&mut self, member: Member<'a>, slots: Slots, first_claimant: u32) -> Option<Outcome> {
        let order = member.whole;
        if (order.after().is_some() && !self.takes_long(member, slots))
            || !self.has_room_for(order, member.cleared, slots)
            || std::mem::replace(&mut self.is_used[first_claimant as usize], true)
        {
            return None;
        }
        let (sender, paid) = (slots.sender, self.decide(member, slots));
        if member.cleared.log_room.is_some() {
            self.touched.tallies[sender as usize].undated += 1;
            self.undated += 1;
        }
        let balance = self.touched.count_entry(sender);
        let mut receiver = sender;
        if let Ok(Some((slot, Amount(amount)))) = paid {
            // Funds were checked, and the supply fits an amount.
            balance.0 -= amount;
            self.touched.count_entry(slot).0 += amount;
            receiver = slot;
        }
        let outcome = paid.map_or_else(Outcome::Rejected, |_| Outcome::Settled);
        self.decided.push(Decided { member, sender, receiver, outcome });
        Some(outcome)
    }

    /// Whether the long order of `member` is taken. The gate saw that its sender had sent nothing
    /// else before this block. Its first outcome voids it, so it waits for room for all its members.
    fn takes_long(&mut self, member: Member<'_>, slots: Slots) -> bool {
        let first = member.place - member.index;
        if let Some((_, is_taken)) = self.long_order.filter(|(place, _)| *place == first) {
            return is_taken;
        }
        let is_void = self.touched.tallies[slots.sender as usize].undated > 0;
        let has_room = member.whole.member_count() <= self.rules.max_outcomes - self.decided.len();
        let is_taken = self.form == Form::Listed || (has_room && !is_void);
        self.long_order = Some((first, is_taken));
        is_taken
    }

    #[inline]
    fn has_room_for(&self, order: &Order, member: &Cleared, slots: Slots) -> bool {
        let is_within_its_kind = match order.action {
            Action::Open { .. } => self.opened.len() < self.rules.max_openings,
            Action::Claim { .. } => !self.claimed.contains(&member.held.sender),
            _ => true,
        };
        let fits_the_log = member.log_room.is_none_or(|room| {
            self.undated < self.rules.max_logged
                && self.touched.tallies[slots.sender as usize].undated < room
        });
        is_within_its_kind && fits_the_log && self.decided.len() < self.rules.max_outcomes
    }

    /// Rejects the order with no change, or does all of it but move the money. If that has a
    /// receiver, it gives its slot and the amount.
    #[inline]
    fn decide(
        &mut self,
        member: Member<'_>,
        slots: Slots,
    ) -> Result<Option<(u32, Amount)>, Reason> {
        let sender = slots.sender as usize;
        let require = |holds: bool, reason| holds.then_some(()).ok_or(reason);
        let balance = self.touched.tallies[sender].balance;
        let Member { whole: order, cleared, .. } = member;
        match &order.action {
            Action::Pay { .. } | Action::Bulk { .. } => {
                let (receiver, amount) = member.pays().expect("each of their members is a payment");
                require(amount.0 > 0, Reason::ZeroAmount)?;
                let receiver = slots.receiver.or_else(|| self.find(receiver));
                let receiver = receiver.ok_or(Reason::UnknownReceiver)?;
                require(amount <= balance, Reason::InsufficientFunds)?;
                Ok(Some((receiver, amount)))
            }
            Action::Open { keys, amount, kind } => {
                require(self.rules.lets_open(&order.sender), Reason::NotAnOpener)?;
                let (id, keys) = (AccountId::of_kind(*kind, keys), self.usable(keys)?);
                require(self.rules.is_open_to(keys.suite()), Reason::ClassicalClosed)?;
                let exists = self.before.number(&id).is_some() || self.opened.contains_key(&id);
                require(!exists, Reason::AccountExists)?;
                let (opener, accounts) = (cleared.held.sender, self.count());
                require(self.rules.has_room_after(accounts), Reason::TooManyAccounts)?;
                require(self.quotas.allows(opener, accounts), Reason::NoQuota)?;
                require(*amount <= balance, Reason::InsufficientFunds)?;
                self.quotas.charge(opener, accounts);
                Ok(Some((self.open(id, keys, *kind), *amount)))
            }
            Action::Rekey { keys, .. } => {
                let keys = self.usable(keys)?;
                require(cleared.proved, Reason::BadProof)?;
                let present = &mut self.touched.records[sender].1.keys;
                require(
                    self.rules.allows_rekey(present.suite(), keys.suite()),
                    Reason::WeakerKeys,
                )?;
                *present = keys;
                Ok(None)
            }
            Action::Claim { keys, .. } => {
                let (_, record) = &mut self.touched.records[sender];
                record.keys = AccountKeys::new(keys).expect("the gate lets no empty keys through");
                self.claimed.insert(cleared.held.sender);
                Ok(None)
            }
            Action::Cancel => Err(Reason::Cancelled),
        }
    }

    fn usable(&self, keys: &Owner) -> Result<AccountKeys, Reason> {
        self.rules.accept(keys).ok_or(Reason::BadKeys)
    }

    /// The slot of a payment's `receiver` that was not foreseen, if that is open by now.
    fn find(&mut self, receiver: &AccountId) -> Option<u32> {
        let number = self.before.number(receiver).or_else(|| self.opened.get(receiver).copied());
        number.map(|number| self.touched.slot(number))
    }

    /// How many accounts there are by now.
    fn count(&self) -> u32 {
        self.before.records.len() + self.opened.len() as u32
    }

    fn open(&mut self, id: AccountId, keys: AccountKeys, kind: AccountKind) -> u32 {
        let number = self.count();
        self.opened.insert(id, number);
        let mut record = Record::new(id, keys, Amount(0));
        if self.rules.has(Rule::LastingReferences) {
            record.standing = Standing::V5(Profile::new(kind));
        }
        self.touched.add(number, record)
    }
}
