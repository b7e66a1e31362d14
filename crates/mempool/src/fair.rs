//! The one rule by which lanes share a block, clients a node, and guests a lane (journal/fair-queue.md).
//!
//! Each party has a *share* of the room in each block. One that is left waiting keeps what it could not
//! use, so an item that is larger than any share gets its turn. One that takes more while others wait
//! owes the difference. Nothing is saved or owed while nobody waits.

use std::collections::BTreeMap;

use crate::REOFFER_BLOCKS;

/// A party that has asked for nothing in so many blocks has given up.
const MEMORY_BLOCKS: u64 = 2 * REOFFER_BLOCKS;

#[derive(Debug)]
pub struct FairQueue<K> {
    parties: BTreeMap<K, Party>,
    /// The parts of the room that were given beyond it in this block: to parties within their share, and
    /// to those that had saved up. They count apart, so that large items keep out no small one.
    reserves: [f64; 2],
}

#[derive(Debug, Default)]
struct Party {
    /// In shares of one block. It is negative for a debt.
    saved: f64,
    is_waiting: bool,
    silent_blocks: u64,
}

/// A request for room. Each figure is a part of the whole room.
#[derive(Debug, Clone, Copy)]
pub struct Ask {
    pub size: f64,
    /// What the party has already, and what all have.
    pub own: f64,
    pub all: f64,
}

impl<K> Default for FairQueue<K> {
    fn default() -> Self {
        Self { parties: BTreeMap::new(), reserves: [0.0; 2] }
    }
}

impl<K: Ord + Copy> FairQueue<K> {
    /// Sorts items that are all at hand, each with its party and its size in that party's shares. Those
    /// within one share come first, and a party's items keep their order.
    pub fn order<T>(&self, items: impl Iterator<Item = (K, f64, T)>) -> Vec<T> {
        let mut so_far = BTreeMap::<K, f64>::new();
        let mut ranked = Vec::from_iter(items.map(|(party, shares, item)| {
            let end = so_far.entry(party).or_default();
            *end += shares;
            let is_over = *end > 1.0;
            let saved = self.parties.get(&party).filter(|_| is_over).map_or(0.0, |it| it.saved);
            (is_over, *end - saved, item)
        }));
        ranked.sort_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
        ranked.into_iter().map(|(.., item)| item).collect()
    }

    /// Decides on an item that cannot wait for the others, among parties with equal shares. Anyone may
    /// fill the room. Beyond it, a party gets its share, or one larger item that it has saved up for.
    pub fn admits(&mut self, party: K, Ask { size, own, all }: Ask) -> bool {
        let saved = self.parties.entry(party).or_default().saved;
        let count = self.parties.len() as f64;
        let is_over = (own + size) * count > 1.0;
        let is_owed = !is_over || (own == 0.0 && size * count <= 1.0 + saved);
        let reserve = &mut self.reserves[usize::from(is_over)];
        let fits = if is_over { *reserve < 1.0 } else { (*reserve + size) as f32 <= 1.0 };
        let is_served = all < 1.0 || (is_owed && fits);
        if is_served && all >= 1.0 {
            *reserve += size;
        }
        self.note(party, if is_served { size * count } else { 0.0 }, !is_served);
        is_served
    }

    /// Whether [`Self::admits`] would refuse an item of any size. If so, that counts as its answer.
    pub fn refuses(&mut self, party: K, own: f64, all: f64) -> bool {
        let is_refused = all >= 1.0 && own * self.parties.len().max(1) as f64 >= 1.0;
        if is_refused {
            self.note(party, 0.0, true);
        }
        is_refused
    }

    /// Notes that `party` has got so many `shares`, and whether it was denied more.
    pub fn note(&mut self, party: K, shares: f64, is_waiting: bool) {
        let party = self.parties.entry(party).or_default();
        *party = Party { saved: party.saved - shares, is_waiting, silent_blocks: 0 };
    }

    /// Gives each party its share of the next block.
    pub fn advance(&mut self) {
        self.advance_freeing(f64::INFINITY);
    }

    /// The same where items outlast blocks, and this `part` of the room has come free. Only that much may be
    /// given beyond the room again, or ever new parties could hold ever more.
    pub fn advance_freeing(&mut self, part: f64) {
        self.reserves = self.reserves.map(|used| (used - part / 2.0).max(0.0));
        self.parties.retain(|_, party| party.silent_blocks < MEMORY_BLOCKS);
        // What all who wait have taken beyond their shares was room that nobody else wanted.
        let waiting = self.parties.values().filter(|party| party.is_waiting);
        let earned = waiting.map(|party| -party.saved).fold(f64::INFINITY, f64::min).max(1.0);
        for party in self.parties.values_mut() {
            let saved = party.saved + earned;
            party.saved = if party.is_waiting { saved } else { saved.min(0.0) };
            party.silent_blocks += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether lane 0's batch fits whole in blocks of 4,096 outcomes, each time that it is offered. That
    /// is once a `period`, beside one of `others` from each of 19 lanes of weight 10 in every block.
    fn gets_in(weight: f64, own: usize, others: usize, period: u64) -> Vec<bool> {
        let size = |lane| if lane == 0 { own } else { others };
        let share = |lane| 4096.0 * if lane == 0 { weight } else { 10.0 } / (190.0 + weight);
        let shares = |lane| size(lane) as f64 / share(lane);
        let (mut queue, mut offers) = (FairQueue::default(), Vec::new());
        for height in 0..600 {
            let (lanes, mut room) = (u8::from(height % period > 0)..20, 4096);
            for lane in queue.order(lanes.rev().map(|lane| (lane, shares(lane), lane))) {
                let fits = size(lane) <= room;
                room -= if fits { size(lane) } else { 0 };
                queue.note(lane, if fits { shares(lane) } else { 0.0 }, !fits);
                offers.extend((lane == 0).then_some(fits));
            }
            queue.advance();
        }
        offers
    }

    /// The most blocks that lane 0's batch waits, if it is offered again whenever it counts as lost.
    fn longest_wait(weight: f64, own: usize) -> usize {
        let offers = gets_in(weight, own, 256, REOFFER_BLOCKS);
        1 + REOFFER_BLOCKS as usize * offers.split(|is_in| *is_in).map(<[_]>::len).max().unwrap()
    }

    #[test]
    fn the_lane_that_is_furthest_over_its_share_gets_room_within_twelve_blocks() {
        let waits = [longest_wait(5.0, 256), longest_wait(10.0, 257)];
        assert!(waits.iter().all(|it| *it <= 12), "{waits:?}");
    }

    #[test]
    fn a_very_light_lanes_bulk_waits_only_as_long_as_its_share_needs_and_for_its_next_offer() {
        let wait = longest_wait(1.0, 256);
        assert!(wait <= 4 + 256 / (4096 / 191), "the bulk waits for {wait} blocks");
    }

    #[test]
    fn a_lane_within_its_share_always_gets_room() {
        assert!(!gets_in(10.0, 204, 4096, 1).contains(&false));
    }

    #[test]
    fn lanes_that_all_want_more_get_room_by_weight() {
        for weight in [1.0, 3.0, 10.0] {
            let got = gets_in(weight, 256, 256, 1).into_iter().filter(|it| *it).count() as f64;
            let due = 600.0 * 16.0 * weight / (190.0 + weight);
            assert!((got / due - 1.0).abs() < 0.1, "{got} of {due}");
        }
    }

    #[test]
    fn a_party_saves_nothing_while_it_gets_all_that_it_asks_for_or_asks_for_nothing() {
        let mut queue = FairQueue::default();
        queue.note("gone", 0.0, true);
        for _ in 0..20 {
            queue.note("modest", 0.1, false);
            queue.advance();
        }
        let items = [("gone", 3.0), ("modest", 2.5), ("new", 2.0)];
        let order = queue.order(items.into_iter().map(|(party, shares)| (party, shares, party)));
        assert_eq!(order, ["new", "modest", "gone"]);
    }
}
