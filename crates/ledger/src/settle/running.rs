//! Extends many accounts' running hashes side by side.

use std::collections::VecDeque;

use borsh::BorshSerialize;
use keyturn_crypto::{Domain, Hash};

use crate::accounts::Record;

/// As many messages as the accelerator hashes at once.
const QUEUES: usize = 16;
/// An account with more than a sixteenth of all items outruns the others. Its queue is hashed alone at
/// this length, while it is still in the cache. Several whole bulks fit.
const LONGEST_QUEUE: usize = 1024;
const VACANT: u32 = u32::MAX;

/// An item of one kind of running hash.
pub trait Chained: BorshSerialize {
    /// The next hash is that of the last one and the item, in this domain.
    const DOMAIN: Domain;

    fn running_hash(record: &mut Record) -> &mut Hash;
}

/// Items that are not hashed yet, in a queue for each of a few accounts. One account's must be
/// hashed in turn, so each step takes the first of every queue.
///
/// The queues hold whole items, since a busy account's orders have left the cache by its turn.
pub struct Unhashed<C> {
    /// The place of each queue's account.
    owners: [u32; QUEUES],
    queues: [VecDeque<C>; QUEUES],
}

impl<C: Chained> Unhashed<C> {
    pub fn new() -> Self {
        Self { owners: [VACANT; QUEUES], queues: Default::default() }
    }

    /// Queues an item of the account at `place` in `accounts`.
    #[inline]
    pub fn push(&mut self, place: usize, item: C, accounts: &mut [(u32, Record)]) {
        let queue = loop {
            match self.queue_of(place as u32).or_else(|| self.queue_of(VACANT)) {
                Some(queue) => break queue,
                None => self.hash_firsts(accounts),
            }
        };
        self.owners[queue] = place as u32;
        self.queues[queue].push_back(item);
        if self.queues[queue].len() == LONGEST_QUEUE {
            self.hash_queue(queue, accounts);
        }
    }

    /// Hashes all that wait.
    pub fn finish(mut self, accounts: &mut [(u32, Record)]) {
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
        let firsts = self.owners.iter().zip(&self.queues).filter_map(|(owner, queue)| {
            let item = queue.front()?;
            Some((*C::running_hash(&mut accounts[*owner as usize].1), item))
        });
        let hashes = Hash::of_each(C::DOMAIN, firsts);
        let owned = self.owners.iter_mut().zip(&mut self.queues).filter(|(at, _)| **at != VACANT);
        for ((owner, queue), hash) in owned.zip(hashes) {
            *C::running_hash(&mut accounts[*owner as usize].1) = hash;
            queue.pop_front();
            *owner = if queue.is_empty() { VACANT } else { *owner };
        }
    }

    fn hash_queue(&mut self, queue: usize, accounts: &mut [(u32, Record)]) {
        let place = std::mem::replace(&mut self.owners[queue], VACANT) as usize;
        for item in &self.queues[queue] {
            let hash = C::running_hash(&mut accounts[place].1);
            *hash = Hash::of(C::DOMAIN, &(*hash, item));
        }
        self.queues[queue].clear();
    }
}
