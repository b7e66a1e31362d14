//! The accounts that a block has changed so far.

use hashbrown::HashMap;

use crate::accounts::{Accounts, Record};

const NO_SLOT: u32 = u32::MAX;

/// Copies of accounts, each in a *slot*, which counts them in order of first entry.
pub struct Touched<'a> {
    before: &'a Accounts,
    pub records: Vec<Record>,
    expected: Ranks,
    /// The slot of each expected account, by its rank.
    slots: Vec<u32>,
    /// Those of new accounts, and of the few others that were not expected.
    other_slots: HashMap<u32, u32>,
}

impl<'a> Touched<'a> {
    /// `expected` are the numbers of the accounts that the block will most likely touch.
    pub fn new(before: &'a Accounts, expected: impl Iterator<Item = u32>) -> Self {
        let expected = Ranks::new(expected, before.records.len());
        let (records, slots) = (Vec::with_capacity(expected.len), vec![NO_SLOT; expected.len]);
        Self { before, records, expected, slots, other_slots: HashMap::new() }
    }

    /// Brings accounts into the cache, all at once.
    #[inline]
    pub fn warm(&self, numbers: impl Iterator<Item = u32>) {
        let records: Vec<_> = numbers.filter_map(|number| self.get(number)).collect();
        records.into_iter().for_each(Record::warm);
    }

    /// The account as it is by now.
    #[inline]
    pub fn get(&self, number: u32) -> Option<&Record> {
        let slot = match self.expected.rank(number) {
            Some(rank) => self.slots[rank],
            None => self.other_slots.get(&number).copied().unwrap_or(NO_SLOT),
        };
        self.records.get(slot as usize).or(self.before.records.get(number))
    }

    /// The slot of an account that is about to get an entry.
    #[inline]
    pub fn touch(&mut self, number: u32) -> usize {
        let slot = match self.expected.rank(number) {
            Some(rank) => &mut self.slots[rank],
            None => self.other_slots.entry(number).or_insert(NO_SLOT),
        };
        if *slot == NO_SLOT {
            *slot = self.records.len() as u32;
            self.records.push(self.before.record(number).clone());
        }
        *slot as usize
    }

    /// Adds a new account, and gives its slot.
    pub fn open(&mut self, number: u32, record: Record) -> usize {
        self.other_slots.insert(number, self.records.len() as u32);
        self.records.push(record);
        self.records.len() - 1
    }

    /// Each with its number, in order of number.
    pub fn by_number(&self) -> Vec<(u32, Record)> {
        let expected = self.expected.numbers().zip(self.slots.iter().copied());
        let mut places: Vec<_> = expected.filter(|(_, slot)| *slot != NO_SLOT).collect();
        places.extend(self.other_slots.iter().map(|(number, slot)| (*number, *slot)));
        // This sort takes one pass over what is in order already.
        places.sort();
        places.into_iter().map(|(at, slot)| (at, self.records[slot as usize].clone())).collect()
    }
}

/// A set of accounts' numbers, which tells each one's rank in it. At two bits an account it stays in
/// the cache, where a hash table of a large block's accounts does not.
struct Ranks {
    /// A bit for each of 32 numbers, and how many of the set come before those.
    words: Vec<(u32, u32)>,
    len: usize,
}

impl Ranks {
    /// Those of `numbers` that are below `end`.
    fn new(numbers: impl Iterator<Item = u32>, end: u32) -> Self {
        let mut numbers = numbers.filter(|number| *number < end).peekable();
        // An empty block does no work for the accounts.
        let words = numbers.peek().map_or(0, |_| end.div_ceil(u32::BITS));
        let (mut words, mut len) = (vec![(0_u32, 0); words as usize], 0);
        numbers.for_each(|at| words[(at / u32::BITS) as usize].0 |= 1 << (at % u32::BITS));
        for (bits, before) in words.iter_mut().filter(|(bits, _)| *bits != 0) {
            *before = len;
            len += bits.count_ones();
        }
        Self { words, len: len as usize }
    }

    #[inline]
    fn rank(&self, number: u32) -> Option<usize> {
        let (bits, before) = self.words.get((number / u32::BITS) as usize)?;
        let bit = 1 << (number % u32::BITS);
        (bits & bit != 0).then(|| (before + (bits & (bit - 1)).count_ones()) as usize)
    }

    fn numbers(&self) -> impl Iterator<Item = u32> {
        (0..).zip(&self.words).flat_map(|(word, &(mut bits, _))| {
            std::iter::from_fn(move || {
                let lowest = (bits != 0).then(|| bits.trailing_zeros())?;
                bits &= bits - 1;
                Some(word * u32::BITS + lowest)
            })
        })
    }
}
