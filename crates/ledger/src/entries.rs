//! Adds a block's statement entries to their accounts. Each core takes a share of the accounts, and
//! hashes many of them side by side. Senders' own orders enter their sent records in the same way.

use std::collections::VecDeque;

use keyturn_chain::{Amount, Entry, Memory, Order, Posting, Profile, Role, SentOrder};
use keyturn_crypto::{Hash, Rule};

use crate::accounts::Record;
use crate::parallel;
use crate::rules::Rules;
use crate::settle::Decided;
use crate::touched::Touched;

/// As many messages as the accelerator hashes at once.
const QUEUES: usize = 16;
/// An account with more than a sixteenth of all entries outruns the others. Its queue is hashed
/// alone at this size, so that it stays in the cache. The orders of a whole bulk must fit, or every
/// bulk would be hashed alone.
const LONGEST_QUEUE_BYTES: usize = 16 << 10;
const _: () = assert!(Order::MAX_MEMBERS * size_of::<SentOrder>() < LONGEST_QUEUE_BYTES);
const VACANT: u32 = u32::MAX;

/// How many members' accounts are fetched from memory together. They must then stay in the cache.
const LOOK_AHEAD: usize = 128;

/// Brings the postings of `touched` up to date with the open height's block. It hashes no entry if it is
/// given the postings that a body has `recorded`, and takes the running hashes from those.
pub fn post(
    rules: &Rules<'_>,
    recorded: Option<&[Posting]>,
    decided: &[Decided<'_>],
    touched: &mut Touched<'_>,
) {
    let Touched { records, tallies, posted, .. } = touched;
    // The shares have about as many entries each, however unevenly the accounts are used.
    let most = (2 * decided.len()).div_ceil(parallel::cores_for(decided.len()));
    let (mut shares, mut rest, mut first) = (Vec::new(), &mut records[..], 0);
    while !rest.is_empty() {
        let mut entries = 0;
        let len = tallies[first..].iter().position(|tally| {
            entries += tally.entries as usize;
            entries > most
        });
        let share = rest.split_off_mut(..len.map_or(rest.len(), |last| last + 1));
        let share = share.expect("each record has a tally");
        shares.push((std::mem::replace(&mut first, tallies.len() - rest.len()), share));
    }
    parallel::for_each(decided.len(), shares, |(first, share)| {
        let tallies = &tallies[first..];
        post_to(first as u32, share, rules, recorded.is_none(), decided);
        let mut both = share.iter().zip(tallies);
        debug_assert!(both.all(|((_, record), tally)| record.posting.balance == tally.balance));
    });
    for (&slot, posting) in posted.iter().zip(recorded.unwrap_or_default()) {
        records[slot as usize].1.posting.entries_hash = posting.entries_hash;
    }
}

/// Posts those entries that belong to `accounts`, whose slots start at `first`.
fn post_to(
    first: u32,
    accounts: &mut [(u32, Record)],
    rules: &Rules<'_>,
    hashes_entries: bool,
    decided: &[Decided<'_>],
) {
    let len = accounts.len();
    let own = |slot: u32| Some(slot.wrapping_sub(first) as usize).filter(|at| *at < len);
    let (mut entries, mut ours) = (Unhashed::new(), Vec::with_capacity(LOOK_AHEAD));
    let (height, has_profiles) = (rules.height, rules.has(Rule::LastingReferences));
    let mut orders = (rules.has(Rule::SentRecords) && !has_profiles).then(Unhashed::new);
    for (start, some) in (0..).step_by(LOOK_AHEAD).zip(decided.chunks(LOOK_AHEAD)) {
        let is_ours = |it: &Decided<'_>| own(it.sender).or(own(it.receiver)).is_some();
        ours.extend((start..).zip(some).filter(|(_, it)| is_ours(it)));
        for slot in ours.iter().flat_map(|(_, it)| [it.sender, it.receiver]) {
            accounts[own(slot).unwrap_or(0)].1.warm_hashes();
        }
        for (position, &Decided { member, sender, receiver, outcome }) in ours.drain(..) {
            let order = member.order();
            let sent = Entry::of_sender(height, position, (member.cleared.id, &order), outcome);
            let received = sent.of_receiver(order.sender);
            let mut post = |slot, mut entry: Entry| {
                let Some(slot) = own(slot) else { return };
                if let Some(orders) = &mut orders {
                    let sent = accounts[slot].1.start_sent();
                    if let Some(order) = SentOrder::of(&entry) {
                        sent.count(height);
                        orders.push(slot, order, accounts);
                    }
                } else if has_profiles {
                    let profile = accounts[slot].1.start_profile();
                    if entry.role != Role::Receiver {
                        remember(profile, entry.details.created, rules);
                    }
                }
                let posting = &mut accounts[slot].1.posting;
                let balance = (i128::from(posting.balance.0) + entry.change()).try_into();
                posting.balance = Amount(balance.expect("settlement has checked the funds"));
                posting.entries += 1;
                if hashes_entries {
                    entry.balance = posting.balance;
                    entries.push(slot, entry, accounts);
                }
            };
            post(sender, sent);
            if let Some(received) = received {
                post(receiver, received);
            }
        }
    }
    entries.finish(accounts);
    if let Some(orders) = orders {
        orders.finish(accounts);
    }
}

/// Takes an account's own order into its profile.
#[inline]
fn remember(profile: &mut Profile, created: Option<u64>, rules: &Rules<'_>) {
    match (created, &mut profile.memory) {
        (None, _) => profile.logged.add(rules.epoch, 1),
        (Some(created), Memory::Dated(floor)) => {
            floor.cover(created, rules.height, rules.window_blocks)
        }
        (Some(_), Memory::Lasting { .. }) => unreachable!("the gate drops such an order"),
    }
}

/// An item of one of an account's running hashes.
trait Chained: Sized + 'static {
    fn running_hash(record: &mut Record) -> &mut Hash;

    fn hash_after(&self, before: &Hash) -> Hash;

    fn hashes_after<'a>(each: impl Iterator<Item = (&'a Hash, &'a Self)>) -> Vec<Hash>;
}

impl Chained for Entry {
    #[inline]
    fn running_hash(record: &mut Record) -> &mut Hash {
        &mut record.posting.entries_hash
    }

    fn hash_after(&self, before: &Hash) -> Hash {
        Entry::hash_after(self, before)
    }

    fn hashes_after<'a>(each: impl Iterator<Item = (&'a Hash, &'a Self)>) -> Vec<Hash> {
        Entry::hashes_after(each)
    }
}

impl Chained for SentOrder {
    #[inline]
    fn running_hash(record: &mut Record) -> &mut Hash {
        &mut record.start_sent().hash
    }

    fn hash_after(&self, before: &Hash) -> Hash {
        SentOrder::hash_after(self, before)
    }

    fn hashes_after<'a>(each: impl Iterator<Item = (&'a Hash, &'a Self)>) -> Vec<Hash> {
        SentOrder::hashes_after(each)
    }
}

/// Links that are not hashed yet, in a queue for each of a few accounts. One account's must be
/// hashed in turn, so each step takes the first of every queue.
struct Unhashed<L> {
    /// The slot of each queue's account.
    owners: [u32; QUEUES],
    queues: [VecDeque<L>; QUEUES],
}

impl<L: Chained> Unhashed<L> {
    fn new() -> Self {
        Self { owners: [VACANT; QUEUES], queues: Default::default() }
    }

    /// Queues a link of the account at `slot` in `accounts`.
    #[inline]
    fn push(&mut self, slot: usize, link: L, accounts: &mut [(u32, Record)]) {
        let queue = loop {
            match self.queue_of(slot as u32).or_else(|| self.queue_of(VACANT)) {
                Some(queue) => break queue,
                None => self.hash_firsts(accounts),
            }
        };
        self.owners[queue] = slot as u32;
        self.queues[queue].push_back(link);
        if self.queues[queue].len() == LONGEST_QUEUE_BYTES / size_of::<L>() {
            self.hash_queue(queue, accounts);
        }
    }

    /// Hashes all that wait.
    fn finish(mut self, accounts: &mut [(u32, Record)]) {
        while self.owners.iter().filter(|owner| **owner != VACANT).count() > QUEUES / 2 {
            self.hash_firsts(accounts);
        }
        (0..QUEUES).for_each(|queue| self.hash_queue(queue, accounts));
    }

    /// It compares all at once, since a search that stops early is mispredicted.
    #[inline]
    fn queue_of(&self, owner: u32) -> Option<usize> {
        let bit = |queue: usize| u32::from(self.owners[queue] == owner) << queue;
        let matches = (0..QUEUES).fold(0, |all, queue| all | bit(queue));
        (matches != 0).then(|| matches.trailing_zeros() as usize)
    }

    fn hash_firsts(&mut self, accounts: &mut [(u32, Record)]) {
        let before = self.owners.map(|slot| {
            accounts.get_mut(slot as usize).map(|(_, record)| *L::running_hash(record))
        });
        let firsts = before.iter().zip(&self.queues);
        let hashes =
            L::hashes_after(firsts.filter_map(|(hash, queue)| hash.as_ref().zip(queue.front())));
        let owned = self.owners.iter_mut().zip(&mut self.queues).filter(|(at, _)| **at != VACANT);
        for ((owner, queue), hash) in owned.zip(hashes) {
            *L::running_hash(&mut accounts[*owner as usize].1) = hash;
            queue.pop_front();
            *owner = if queue.is_empty() { VACANT } else { *owner };
        }
    }

    fn hash_queue(&mut self, queue: usize, accounts: &mut [(u32, Record)]) {
        let slot = std::mem::replace(&mut self.owners[queue], VACANT) as usize;
        for link in self.queues[queue].drain(..) {
            let hash = L::running_hash(&mut accounts[slot].1);
            *hash = link.hash_after(hash);
        }
    }
}
