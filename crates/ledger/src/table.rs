//! A hash table from 32-bit fingerprints to numbers, in which a search mostly reads one cache line.
//!
//! A general table leaves a tombstone for a removed key. With as many references released as taken,
//! those made its shards double (journal/ledger-cost.md).

use std::num::NonZeroU32;

const SLOTS: usize = 7;
const VACANT: u32 = 0;
/// It is rebuilt when a bucket holds more or fewer keys than these on average, in tenths.
const MOST_TENTHS: usize = 54;
const FEWEST_TENTHS: usize = 9;

#[derive(Debug, Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    fingerprints: [u32; SLOTS],
    /// How many keys found it full and lie further on. With none, a search ends here.
    passed: u32,
    numbers: [u32; SLOTS],
}

impl Bucket {
    /// The slots with this fingerprint. It compares all at once, with no branch to mispredict.
    #[inline]
    fn slots_with(&self, fingerprint: u32) -> impl Iterator<Item = usize> + use<> {
        let bit = |slot: usize| u32::from(self.fingerprints[slot] == fingerprint) << slot;
        let mut matches = (0..SLOTS).fold(0, |all, slot| all | bit(slot));
        std::iter::from_fn(move || {
            let slot = NonZeroU32::new(matches)?.trailing_zeros();
            matches &= matches - 1;
            Some(slot as usize)
        })
    }
}

/// Several keys may have one fingerprint.
#[derive(Debug, Clone)]
pub struct Table {
    buckets: Vec<Bucket>,
    len: usize,
}

impl Table {
    /// With room for `keys` and an eighth more, so that the next few do not make it grow. All tables
    /// take their sizes from one series, so those with different loads grow at different times.
    pub fn with_capacity(keys: usize) -> Self {
        let mut buckets: usize = 1;
        while MOST_TENTHS * buckets <= 10 * (keys + keys / 8) {
            buckets += buckets.div_ceil(2);
        }
        Self { buckets: vec![Bucket::default(); buckets], len: 0 }
    }

    /// With room for `keys` and a few more, in the least memory.
    pub fn fitting(keys: usize) -> Self {
        let buckets = 10 * (keys + keys / 32) / MOST_TENTHS + 1;
        Self { buckets: vec![Bucket::default(); buckets], len: 0 }
    }

    #[cfg(test)]
    pub fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..])
    }

    /// Brings into the cache where a search starts. In a loop that does only this, the processor
    /// overlaps the misses.
    #[inline]
    pub fn warm(&self, fingerprint: NonZeroU32) {
        std::hint::black_box(self.buckets[self.home(fingerprint)].passed);
    }

    /// The first number under `fingerprint` that `is_it`.
    #[inline]
    pub fn find(&self, fingerprint: NonZeroU32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(fingerprint, is_it).map(|(at, slot)| self.buckets[at].numbers[slot])
    }

    #[inline]
    pub fn insert(&mut self, fingerprint: NonZeroU32, number: u32) {
        if 10 * self.len >= MOST_TENTHS * self.buckets.len() {
            self.rebuild();
        }
        self.put(fingerprint, number);
    }

    /// # Panics
    /// If it is not there.
    #[inline]
    pub fn remove(&mut self, fingerprint: NonZeroU32, number: u32) {
        let found = self.search(fingerprint, |other| other == number);
        let (mut hole, slot) = found.expect("it was inserted");
        self.take(hole, slot);
        // Unless keys move back into the room, searches get six times as long as keys come and go.
        while self.buckets[hole].passed > 0 {
            let (at, slot) = self.find_one_that_passed(hole);
            let (fingerprint, number) = self.take(at, slot);
            self.put(fingerprint, number);
            hole = at;
        }
        if 10 * self.len < FEWEST_TENTHS * (self.buckets.len() - 1) {
            self.rebuild();
        }
    }

    /// It rises with the fingerprint, so a rebuild reads and writes in order.
    #[inline]
    fn home(&self, fingerprint: NonZeroU32) -> usize {
        ((u64::from(fingerprint.get()) * self.buckets.len() as u64) >> u32::BITS) as usize
    }

    #[inline]
    fn after(&self, at: usize) -> usize {
        if at + 1 == self.buckets.len() { 0 } else { at + 1 }
    }

    #[inline]
    fn search(
        &self,
        fingerprint: NonZeroU32,
        is_it: impl Fn(u32) -> bool,
    ) -> Option<(usize, usize)> {
        let mut at = self.home(fingerprint);
        // Only a full bucket has been passed, and some always has room.
        loop {
            let bucket = &self.buckets[at];
            let slot =
                bucket.slots_with(fingerprint.get()).find(|&slot| is_it(bucket.numbers[slot]));
            if slot.is_some() || bucket.passed == 0 {
                return slot.map(|slot| (at, slot));
            }
            at = self.after(at);
        }
    }

    #[inline]
    fn put(&mut self, fingerprint: NonZeroU32, number: u32) {
        let mut at = self.home(fingerprint);
        loop {
            let bucket = &mut self.buckets[at];
            if let Some(slot) = bucket.slots_with(VACANT).next() {
                (bucket.fingerprints[slot], bucket.numbers[slot]) = (fingerprint.get(), number);
                self.len += 1;
                return;
            }
            bucket.passed += 1;
            at = self.after(at);
        }
    }

    #[inline]
    fn take(&mut self, place: usize, slot: usize) -> (NonZeroU32, u32) {
        let taken = std::mem::replace(&mut self.buckets[place].fingerprints[slot], VACANT);
        let fingerprint = NonZeroU32::new(taken).expect("the slot holds a key");
        let mut at = self.home(fingerprint);
        while at != place {
            self.buckets[at].passed -= 1;
            at = self.after(at);
        }
        self.len -= 1;
        (fingerprint, self.buckets[place].numbers[slot])
    }

    fn find_one_that_passed(&self, passed: usize) -> (usize, usize) {
        let mut at = passed;
        loop {
            at = self.after(at);
            let behind = |from| if from <= at { at - from } else { at + self.buckets.len() - from };
            let has_passed = |held: &u32| {
                NonZeroU32::new(*held).is_some_and(|held| behind(self.home(held)) >= behind(passed))
            };
            if let Some(slot) = self.buckets[at].fingerprints.iter().position(has_passed) {
                return (at, slot);
            }
        }
    }

    #[cold]
    fn rebuild(&mut self) {
        let old = std::mem::replace(self, Self::with_capacity(self.len));
        let slots = old.buckets.iter().flat_map(|it| it.fingerprints.iter().zip(it.numbers));
        let keys = slots.filter_map(|(held, number)| Some((NonZeroU32::new(*held)?, number)));
        keys.for_each(|(fingerprint, number)| self.put(fingerprint, number));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_holds_just_what_was_inserted_and_not_removed_also_when_fingerprints_collide() {
        // The few highest fingerprints all have the last bucket as their home.
        for (seed, lowest) in (0..30).zip([1, u32::MAX - 3].into_iter().cycle()) {
            let (mut rng, mut table) = (StdRng::seed_from_u64(seed), Table::with_capacity(0));
            let (mut held, mut removed) = (Vec::new(), Vec::new());
            for number in 0..900 {
                let is_growing = number % 300 < 10 * seed as u32;
                if held.is_empty() || rng.random_bool(if is_growing { 0.8 } else { 0.4 }) {
                    let fingerprint = NonZeroU32::new(rng.random_range(lowest..=u32::MAX)).unwrap();
                    table.insert(fingerprint, number);
                    held.push((fingerprint, number));
                } else {
                    let (fingerprint, number) = held.swap_remove(rng.random_range(0..held.len()));
                    table.remove(fingerprint, number);
                    removed.push((fingerprint, number));
                }
                let has = |&(key, number): &_| table.find(key, |it| it == number).is_some();
                assert!(held.iter().all(has) && !removed.iter().rev().take(20).any(has));
            }
        }
    }

    #[test]
    fn its_memory_follows_its_keys_however_many_have_come_and_gone() {
        const HELD: usize = 10_000;
        let (mut rng, mut table) = (StdRng::seed_from_u64(0), Table::with_capacity(0));
        let mut held = VecDeque::new();
        for number in 0..30 * HELD as u32 {
            held.push_back((rng.random::<NonZeroU32>(), number));
            table.insert(held[held.len() - 1].0, number);
            if held.len() > HELD {
                held.pop_front()
                    .inspect(|&(fingerprint, number)| table.remove(fingerprint, number));
            }
            assert!(table.bytes() <= 18 * HELD);
        }
        assert!(
            table.buckets.iter().all(|it| it.passed == 0 || !it.fingerprints.contains(&VACANT))
        );
        held.into_iter().for_each(|(fingerprint, number)| table.remove(fingerprint, number));
        assert!(table.bytes() <= 2 * size_of::<Bucket>());
        assert!(table.buckets.iter().all(|bucket| bucket.passed == 0));
    }
}
