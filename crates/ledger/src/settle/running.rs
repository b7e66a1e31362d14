//! Extends many accounts' running hashes side by side.
//!
//! One account's items must be hashed in turn. So accounts with about as many items go together, and
//! each step takes the next item of each.

use std::cmp::Reverse;
use std::io;

use borsh::BorshSerialize;
use keyturn_crypto::{Domain, Hash};

use crate::parallel;

/// The most and the fewest messages that the accelerator hashes at once.
const LANES: usize = 16;
const FEWEST_LANES: usize = 4;
/// So few that what they are made of stays in the cache between being fetched and being hashed.
const ITEMS_AT_A_TIME: usize = 512;
/// An account with this part of all items is a job of its own, or its company would be the longest job.
const BUSY_PART: usize = 64;

/// Stands for an item of one kind of running hash.
pub trait Link {
    /// The next hash is that of the last one and the item, in this domain.
    const DOMAIN: Domain;
    /// What all items of a block share.
    type Common: Copy + Sync;

    /// Brings into the cache what its item is made of. In a loop that does only this, the misses overlap.
    fn warm(&self);
    /// Encodes its item.
    fn write(&self, common: Self::Common, to: &mut impl io::Write) -> io::Result<()>;
}

/// The running hash of the account at a slot, and the links that it has yet to take in.
struct Chain<'a, L> {
    slot: u32,
    hash: Hash,
    links: &'a [L],
}

/// The slot and the new hash of each account that has any items, in any order. `owners` has the slot of each item, in
/// order, and `counts` says how many each slot has. `link` gives an item by its number, and `before` the
/// hash of a slot.
pub fn extend<L: Link>(
    common: L::Common,
    (counts, owners): (impl Iterator<Item = u32>, impl Iterator<Item = u32>),
    link: impl Fn(usize) -> L + Sync + Send,
    before: impl Fn(u32) -> Hash + Sync + Send,
) -> Vec<Vec<(u32, Hash)>> {
    let mut next = Vec::from_iter(counts);
    let slots = (0..).zip(&next).filter(|(_, count)| **count > 0);
    let mut slots = Vec::from_iter(slots.map(|(slot, count)| (slot, *count)));
    slots.sort_unstable_by_key(|(_, count)| Reverse(*count));
    let mut total = 0;
    for &(slot, count) in &slots {
        next[slot as usize] = total;
        total += count;
    }
    // This is on one thread, so it moves only numbers, which stay in the cache.
    let mut sorted = vec![0; total as usize];
    (0..).zip(owners).for_each(|(number, slot)| {
        sorted[next[slot as usize] as usize] = number;
        next[slot as usize] += 1;
    });
    parallel::map_longest_first(sorted.len(), jobs(&slots, &sorted), |(slots, numbers): Job<'_>| {
        let links = Vec::from_iter(numbers.iter().map(|number| link(*number as usize)));
        let mut links = &links[..];
        let chain = |&(slot, count): &(u32, u32)| {
            let links = links.split_off(..count as usize).expect("they were counted");
            Chain { slot, hash: before(slot), links }
        };
        let mut chains = Vec::from_iter(slots.iter().map(chain));
        run(common, &mut chains);
        Vec::from_iter(chains.iter().map(|chain| (chain.slot, chain.hash)))
    })
}

/// Some slots with their counts, and the numbers of their items.
type Job<'a> = (&'a [(u32, u32)], &'a [u32]);

/// Cuts `slots`, which have the busiest first, and their `items` into jobs.
fn jobs<'a>(mut slots: &'a [(u32, u32)], mut items: &'a [u32]) -> Vec<Job<'a>> {
    let (busy, mut jobs) = (ITEMS_AT_A_TIME.max(items.len() / BUSY_PART), Vec::new());
    while let Some(&(_, most)) = slots.first() {
        let together = ITEMS_AT_A_TIME.div_ceil(most as usize).next_multiple_of(LANES);
        let len = if most as usize > busy { 1 } else { together.min(slots.len()) };
        let own = slots.split_off(..len).expect("so many are left");
        let count = own.iter().map(|(_, count)| *count as usize).sum();
        jobs.push((own, items.split_off(..count).expect("they were counted")));
    }
    jobs
}

/// The longest of `chains` come first.
fn run<L: Link>(common: L::Common, mut chains: &mut [Chain<'_, L>]) {
    while let Some(shortest) = chains.last().map(|chain| chain.links.len()) {
        let steps = shortest.min(ITEMS_AT_A_TIME.div_ceil(chains.len()));
        chains.iter().for_each(|chain| chain.links[..steps].iter().for_each(L::warm));
        for _ in 0..steps {
            if chains.len() < FEWEST_LANES {
                for chain in &mut *chains {
                    chain.advance(Hash::of_short(L::DOMAIN, &Step(chain, common)));
                }
            } else {
                let hashes = Hash::of_each(L::DOMAIN, chains.iter().map(|it| Step(it, common)));
                chains.iter_mut().zip(hashes).for_each(|(chain, hash)| chain.advance(hash));
            }
        }
        let unfinished = chains.partition_point(|chain| !chain.links.is_empty());
        chains = &mut chains[..unfinished];
    }
}

impl<L> Chain<'_, L> {
    #[inline]
    fn advance(&mut self, hash: Hash) {
        (self.hash, self.links) = (hash, &self.links[1..]);
    }
}

/// It encodes as the hash of a chain and its next item, which is made in place.
struct Step<'a, L: Link>(&'a Chain<'a, L>, L::Common);

impl<L: Link> BorshSerialize for Step<'_, L> {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, to: &mut W) -> io::Result<()> {
        self.0.hash.serialize(to)?;
        self.0.links[0].write(self.1, to)
    }
}
