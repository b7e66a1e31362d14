//! Brings the accounts up to date with a block's entries. Each core takes a share of the accounts.

use keyturn_chain::{Entry, Height, Memory, Order, Outcome, Place, TransferId};
use keyturn_crypto::{Domain, Hash, Rule};

use super::running::{Chained, Unhashed};
use super::settlement::Decided;
use super::touched::{Line, Tally, Touched};
use super::{Form, RunningHashes, early};
use crate::accounts::Record;
use crate::parallel;
use crate::rules::Rules;

/// How many entries' accounts are fetched from memory together. They must then stay in the cache.
const LOOK_AHEAD: usize = 256;

/// The accounts from the slot `first` on.
pub struct Share<'a> {
    first: u32,
    pub records: &'a mut [(u32, Record)],
    tallies: &'a [Tally],
}

pub fn post(
    rules: &Rules<'_>,
    form: Form<'_>,
    (decided, expired): (&[Decided<'_>], &[(TransferId, &Order)]),
    touched: &mut Touched<'_>,
) {
    let Touched { records, tallies, posted, lines, .. } = touched;
    let trusted = match form {
        Form::Listed(body, RunningHashes::Trusted) => Some(&body.postings),
        _ => None,
    };
    parallel::for_each(decided.len(), shares(records, tallies, lines.len()), |mut share| {
        if rules.has(Rule::LastingReferences) {
            share.update_profiles(rules, decided);
        } else if rules.has(Rule::SentRecords) {
            early::record_sent(&mut share, rules, decided);
        }
        for (Record { posting, .. }, tally) in share.posted() {
            posting.balance = tally.balance;
            posting.entries += u64::from(tally.entries);
        }
        if trusted.is_none() {
            share.hash(Entries { height: rules.height, decided, expired }, lines);
        }
    });
    for (&slot, posting) in posted.iter().zip(trusted.into_iter().flatten()) {
        records[slot as usize].1.posting.entries_hash = posting.entries_hash;
    }
}

/// The shares have about as many of the `entries` each, however unevenly the accounts are used.
fn shares<'a>(
    mut records: &'a mut [(u32, Record)],
    mut tallies: &'a [Tally],
    entries: usize,
) -> Vec<Share<'a>> {
    let most = entries.div_ceil(parallel::cores_for(entries / 2));
    let (mut shares, mut first) = (Vec::new(), 0);
    while !tallies.is_empty() {
        let mut taken = 0;
        let last = tallies.iter().position(|tally| {
            taken += tally.entries as usize;
            taken > most
        });
        let len = last.map_or(tallies.len(), |last| last + 1);
        let own = records.split_off_mut(..len).zip(tallies.split_off(..len));
        let (records, tallies) = own.expect("each record has a tally");
        shares.push(Share { first, records, tallies });
        first += len as u32;
    }
    shares
}

impl Share<'_> {
    /// Where it has the account at `slot`, if it does.
    #[inline]
    pub fn place_of(&self, slot: u32) -> Option<usize> {
        Some(slot.wrapping_sub(self.first) as usize).filter(|at| *at < self.records.len())
    }

    /// Those that have got entries.
    pub fn posted(&mut self) -> impl Iterator<Item = (&mut Record, &Tally)> {
        let records = self.records.iter_mut().map(|(_, record)| record);
        records.zip(self.tallies).filter(|(_, tally)| tally.entries > 0)
    }

    fn update_profiles(&mut self, rules: &Rules<'_>, decided: &[Decided<'_>]) {
        let mut has_dated = false;
        for (record, tally) in self.posted() {
            let profile = record.start_profile();
            has_dated |= matches!(profile.memory, Memory::Dated(_));
            if tally.undated > 0 {
                profile.logged.add(rules.epoch, tally.undated);
            }
        }
        for Decided { member, .. } in if has_dated { decided } else { &[] } {
            let Some(at) = self.place_of(member.sender) else { continue };
            let (_, details) = member.whole.label(member.index as usize);
            let memory = &mut self.records[at].1.start_profile().memory;
            if let (Some(created), Memory::Dated(floor)) = (details.created, memory) {
                floor.cover(created, rules.height, rules.window_blocks);
            }
        }
    }

    fn hash(&mut self, entries: Entries<'_>, lines: &[Line]) {
        let (mut unhashed, mut own) = (Unhashed::new(), Vec::with_capacity(LOOK_AHEAD));
        for some in lines.chunks(LOOK_AHEAD) {
            own.extend(some.iter().filter_map(|line| Some((self.place_of(line.slot)?, line))));
            own.iter().for_each(|&(at, _)| self.records[at].1.warm_hash());
            own.iter()
                .filter_map(|(_, line)| entries.decided.get(line.position as usize))
                .for_each(|it| it.member.warm());
            own.drain(..).for_each(|(at, line)| unhashed.push(at, entries.of(line), self.records));
        }
        unhashed.finish(self.records);
    }
}

impl Chained for Entry {
    const DOMAIN: Domain = Entry::DOMAIN;

    #[inline]
    fn running_hash(record: &mut Record) -> &mut Hash {
        &mut record.posting.entries_hash
    }
}

/// What makes a block's entries of their lines.
#[derive(Clone, Copy)]
struct Entries<'a> {
    height: Height,
    decided: &'a [Decided<'a>],
    expired: &'a [(TransferId, &'a Order)],
}

impl Entries<'_> {
    #[inline]
    fn of(&self, &Line { position, role, balance, .. }: &Line) -> Entry {
        let (listed, outcome) = match self.decided.get(position as usize) {
            Some(&Decided { member, outcome }) => {
                ((member.cleared.id, member.whole, member.index as usize), outcome)
            }
            None => {
                let (id, order) = self.expired[position as usize - self.decided.len()];
                ((id, order, 0), Outcome::Expired)
            }
        };
        Entry::of_member(Place { height: self.height, position }, listed, outcome, role, balance)
    }
}
