//! Adds statement entries to their accounts' running hashes, many accounts side by side.

use std::collections::VecDeque;

use keyturn_chain::Entry;

use crate::accounts::Record;

/// As many messages as the accelerator hashes at once.
const QUEUES: usize = 16;
/// An account with more than a sixteenth of all entries outruns the others. Its queue is hashed
/// alone at this length, so that it stays in the cache.
const LONGEST_QUEUE: usize = 128;
const VACANT: u32 = u32::MAX;

/// Entries that are not hashed yet, in a queue for each of a few accounts. One account's must be
/// hashed in turn, so each step takes the first of every queue.
pub struct Entries {
    /// The slot of each queue's account.
    owners: [u32; QUEUES],
    queues: [VecDeque<Entry>; QUEUES],
}

impl Entries {
    pub fn new() -> Self {
        Self { owners: [VACANT; QUEUES], queues: Default::default() }
    }

    /// Queues an entry of the account at `slot` in `accounts`.
    #[inline]
    pub fn push(&mut self, slot: usize, entry: Entry, accounts: &mut [Record]) {
        let queue = loop {
            match self.queue_of(slot as u32).or_else(|| self.queue_of(VACANT)) {
                Some(queue) => break queue,
                None => self.hash_firsts(accounts),
            }
        };
        self.owners[queue] = slot as u32;
        self.queues[queue].push_back(entry);
        if self.queues[queue].len() == LONGEST_QUEUE {
            self.hash_queue(queue, accounts);
        }
    }

    /// Hashes all that wait.
    pub fn finish(mut self, accounts: &mut [Record]) {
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

    fn hash_firsts(&mut self, accounts: &mut [Record]) {
        let firsts = self.owners.iter().zip(&self.queues).filter_map(|(&slot, queue)| {
            queue.front().map(|entry| (&accounts[slot as usize].posting.entries_hash, entry))
        });
        let hashes = Entry::hashes_after(firsts);
        let owned = self.owners.iter_mut().zip(&mut self.queues).filter(|(at, _)| **at != VACANT);
        for ((owner, queue), hash) in owned.zip(hashes) {
            accounts[*owner as usize].posting.entries_hash = hash;
            queue.pop_front();
            *owner = if queue.is_empty() { VACANT } else { *owner };
        }
    }

    fn hash_queue(&mut self, queue: usize, accounts: &mut [Record]) {
        let slot = std::mem::replace(&mut self.owners[queue], VACANT) as usize;
        for entry in self.queues[queue].drain(..) {
            let hash = &mut accounts[slot].posting.entries_hash;
            *hash = entry.hash_after(hash);
        }
    }
}
