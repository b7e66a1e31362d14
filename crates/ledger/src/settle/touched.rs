//! The accounts that a block works on.

use hashbrown::HashMap;
use keyturn_chain::{AccountId, Amount, AssetId, Posting, Role, Suspension};

use crate::accounts::{Accounts, Record};
use crate::clear::Gist;
use crate::parallel;

/// Copies of accounts, each in a *slot*. The expected ones come first, in order of number.
pub struct Touched<'a> {
    before: &'a Accounts,
    /// With their numbers. Settlement changes their keys and profiles, and leaves their postings for later.
    pub records: Vec<(u32, Record)>,
    /// One for each record. They are kept apart, so that they stay in the cache.
    pub tallies: Vec<Tally>,
    /// The slots of those that have got entries, in order of first entry.
    pub posted: Vec<u32>,
    /// The block's entries, in order.
    pub lines: Vec<Line<'a>>,
    /// That of the transfer whose entries come next.
    pub position: u32,
    /// How many accounts there are by now.
    pub accounts: u32,
    expected: Ranks,
    /// Those of new accounts, and of the few others that were not expected.
    other_slots: HashMap<u32, u32>,
}

/// An account as the block's transfers so far leave it.
#[derive(Clone, Copy)]
pub struct Tally {
    pub balance: Amount,
    /// Those of this block.
    pub entries: u32,
    /// Its own lasting orders that have outcomes in this block. A long message counts as several.
    pub undated: u32,
    pub asset: AssetId,
    /// These two are as they were before the block.
    pub suspension: Suspension,
    pub is_locked: bool,
}

/// What an entry has beyond its transfer and outcome.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub slot: u32,
    pub position: u32,
    pub role: Role,
    pub balance: Amount,
    /// If it is of a plain payment that has settled, all the rest: the gist and the counterparty.
    pub paid: Option<(&'a Gist, &'a AccountId)>,
}

impl Tally {
    fn of((_, record): &(u32, Record)) -> Self {
        let (asset, suspension) = (record.standing.asset(), record.standing.suspension());
        Self {
            balance: record.posting.balance,
            entries: 0,
            undated: 0,
            asset,
            suspension,
            is_locked: record.standing.is_locked(),
        }
    }
}

impl<'a> Touched<'a> {
    /// `expected` are the numbers of the accounts that the block will most likely touch, with
    /// about this many `entries`.
    pub fn new(before: &'a Accounts, expected: impl Iterator<Item = u32>, entries: usize) -> Self {
        let expected = Ranks::new(expected, before.records.len());
        let mut numbers = Vec::with_capacity(expected.len);
        expected.numbers().for_each(|number| numbers.push(number));
        let records =
            parallel::map(&numbers, |&number| (number, before.record(number).to_record()));
        let (tallies, posted) =
            (parallel::map(&records, Tally::of), Vec::with_capacity(expected.len));
        Self {
            before,
            records,
            tallies,
            posted,
            lines: Vec::with_capacity(entries),
            position: 0,
            accounts: before.records.len(),
            expected,
            other_slots: HashMap::new(),
        }
    }

    /// The slot of the account `number`, if that was expected.
    #[inline]
    pub fn expected_slot(&self, number: u32) -> Option<u32> {
        self.expected.rank(number)
    }

    #[inline]
    pub fn id(&self, slot: u32) -> &AccountId {
        &self.records[slot as usize].1.posting.account
    }

    #[inline]
    pub fn tally(&self, slot: u32) -> &Tally {
        &self.tallies[slot as usize]
    }

    pub fn record_mut(&mut self, slot: u32) -> &mut Record {
        &mut self.records[slot as usize].1
    }

    /// The slot of any account that is open by now.
    pub fn slot(&mut self, number: u32) -> u32 {
        let known = self.expected.rank(number).or_else(|| self.other_slots.get(&number).copied());
        known.unwrap_or_else(|| self.add(number, self.before.record(number).to_record()))
    }

    /// Adds a new account, and gives its slot.
    pub fn open(&mut self, record: Record) -> u32 {
        self.accounts += 1;
        self.add(self.accounts - 1, record)
    }

    fn add(&mut self, number: u32, record: Record) -> u32 {
        let (slot, numbered) = (self.records.len() as u32, (number, record));
        self.other_slots.insert(number, slot);
        self.tallies.push(Tally::of(&numbered));
        self.records.push(numbered);
        slot
    }

    /// Gives the account at `slot` an entry, which leaves it with `balance`.
    #[inline(always)]
    pub fn enter(&mut self, slot: u32, role: Role, balance: Amount) {
        let tally = &mut self.tallies[slot as usize];
        if tally.entries == 0 {
            self.posted.push(slot);
        }
        (tally.entries, tally.balance) = (tally.entries + 1, balance);
        self.lines.push(Line { slot, position: self.position, role, balance, paid: None });
    }

    pub fn postings(&self) -> Vec<Posting> {
        parallel::map(&self.posted, |slot| self.records[*slot as usize].1.posting)
    }

    /// Those that are new or have got entries, in order of number.
    pub fn into_changed(self) -> Vec<(u32, Record)> {
        let (mut records, mut tallies) = (self.records, self.tallies.iter());
        if self.posted.len() < records.len() {
            records.retain(|(number, _)| {
                tallies.next().is_some_and(|tally| tally.entries > 0)
                    || *number >= self.before.records.len()
            });
        }
        if !self.other_slots.is_empty() {
            // This sort takes one pass over what is in order already.
            records.sort_by_key(|(number, _)| *number);
        }
        records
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
    fn rank(&self, number: u32) -> Option<u32> {
        let (bits, before) = self.words.get((number / u32::BITS) as usize)?;
        let bit = 1 << (number % u32::BITS);
        (bits & bit != 0).then(|| before + (bits & (bit - 1)).count_ones())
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
